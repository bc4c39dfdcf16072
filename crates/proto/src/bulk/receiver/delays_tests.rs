use super::*;

const US: Duration = Duration::from_micros(1);

/// Rule G7.
#[test]
fn a_silent_sender_is_waited_for_longer_each_time_up_to_a_limit() {
    let (delays, base) = (Delays::new(None), 20 * US);
    let waits: Vec<_> = (0..100).map(|strikes| delays.silence(Some(base), strikes)).collect();
    assert!(waits.is_sorted() && waits[0] > base && waits[0] < waits[1] && waits[99] <= base + MAX_SILENCE);
}

/// Rule G7.
#[test]
fn slow_answers_lengthen_the_wait_but_are_not_taken_for_distance() {
    let (mut delays, base) = (Delays::new(None), 20 * US);
    delays.on_answer(base, base, base);
    (0..100).for_each(|_| delays.on_answer(3_000 * US, 3_000 * US, base));
    assert!(delays.silence(Some(base), 0) >= 2_990 * US);
    assert!(delays.first_base(3_000 * US, 3_000 * US) < 100 * US);
}

/// Rule B2.
#[test]
fn a_path_first_seen_through_a_queue_is_hardly_longer_than_its_session_found_it() {
    let delays = Delays::new(None);
    assert!(delays.first_base(800 * US, 20 * US) < 200 * US);
    assert_eq!(delays.first_base(5_000 * US, 5_000 * US), 5_000 * US);
}

/// Rule G6.
#[test]
fn reordering_lengthens_the_wait_for_a_gap_and_real_loss_shortens_it_again() {
    let mut delays = Delays::new(None);
    let first = delays.reorder();
    (0..10).for_each(|_| delays.on_reordering());
    assert!(delays.reorder() > first);
    (0..1_000).for_each(|_| delays.on_loss());
    assert!(delays.reorder() <= first);
}

/// Rule G7.
#[test]
fn silence_means_nothing_while_higher_levels_keep_the_port_busy() {
    let (mut delays, now, level) = (Delays::new(None), Time(1_000_000_000), Priority::TOP_SCHEDULED);
    delays.on_data(now, level);
    assert!(delays.is_starved(now, level.lowered(1), 500 * US));
    assert!(!delays.is_starved(now, level, 500 * US));
    assert!(!delays.is_starved(now + 500 * US, level.lowered(1), 500 * US));
}
