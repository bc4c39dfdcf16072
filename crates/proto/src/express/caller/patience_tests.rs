use super::*;

const US: Duration = Duration::from_micros(1);

fn first_wait_after(lessons: impl IntoIterator<Item = Lesson>) -> Duration {
    let mut patience = Patience::new(None, 1);
    lessons.into_iter().for_each(|lesson| patience.learn(lesson));
    patience.before_probe(Rtt::new(10 * US), 0)
}

/// Rule R5.
#[test]
fn no_probe_goes_before_two_round_trips() {
    for rtt in [10 * US, 1_000 * US, 10_000 * US] {
        assert!(Patience::new(None, 1).before_probe(Rtt::new(rtt), 0) >= 2 * rtt);
    }
}

/// Rule R5.
#[test]
fn waits_grow_up_to_a_limit_and_differ_between_callers() {
    let waits = |seed| {
        let mut patience = Patience::new(None, seed);
        (0..1_000).map(|probes| patience.before_probe(Rtt::new(10 * US), probes)).collect::<Vec<_>>()
    };
    let (ours, theirs) = (waits(0x1234_5678), waits(0x8765_4321));
    assert!(ours[..6].is_sorted() && ours[20] >= MAX_BACKOFF);
    assert!(ours.iter().all(|&wait| wait < 2 * MAX_BACKOFF));
    assert_ne!(ours, theirs);
}

/// Rule R5.
#[test]
fn needless_probes_teach_patience_and_a_few_real_losses_undo_it() {
    let needless = || [Lesson::NeedlessProbe; 1_000].into_iter();
    assert!(first_wait_after(needless()) > first_wait_after([]));
    assert!(first_wait_after(needless().chain([Lesson::Loss; 20])) < first_wait_after([]));
}

/// Rule R5.
#[test]
fn a_host_that_was_far_behind_is_not_waited_for_longer_than_any_path_takes() {
    let mut rtt = Rtt::new(10 * US);
    (0..3).for_each(|_| rtt.sample(10 * MAX_RTT));
    assert!(rtt.upper() > 2 * MAX_RTT);
    assert_eq!(Patience::new(None, 1).before_probe(rtt, 0), MAX_RTT);
}

/// Rule R5.
#[test]
fn only_a_long_estimate_starts_again_and_only_from_an_answer_in_under_half_of_it() {
    let smoothed_after = |estimate, took| {
        let mut rtt = Rtt::new(estimate);
        restart_if_stale(&mut rtt, took);
        rtt.smoothed()
    };
    assert_eq!(smoothed_after(MAX_RTT, 100 * US), 100 * US);
    assert_eq!(smoothed_after(30_000 * US, 35_000 * US), 30_000 * US);
    assert_eq!(smoothed_after(10_000 * US, 100 * US), 10_000 * US);
}
