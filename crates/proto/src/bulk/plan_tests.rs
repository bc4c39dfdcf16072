use proptest::prelude::*;

use super::*;

const MS: Duration = Duration::from_millis(1);

/// A megabyte a millisecond.
fn rate() -> Rate {
    Rate::from_gbps(8.0)
}

/// Messages that all began at time zero, each given as megabytes and a deadline in milliseconds.
fn plan(now_ms: u32, messages: &[(usize, u32)]) -> Plan<usize> {
    let claim = |(key, &(megabytes, deadline_ms)): (usize, &(usize, u32))| Claim {
        key,
        bytes: megabytes * 1_000_000,
        began: Time(0),
        deadline: Time(0) + MS * deadline_ms,
    };
    Plan::new(Time(0) + MS * now_ms, messages.iter().enumerate().map(claim))
}

fn urgencies(plan: &Plan<usize>) -> Vec<Urgency> {
    let mut by_key: Vec<_> = plan.urgencies(rate()).collect();
    by_key.sort_unstable();
    by_key.into_iter().map(|(_, urgency)| urgency).collect()
}

/// Rule A1.
#[test]
fn with_time_to_spare_the_shortest_goes_first_whatever_the_deadlines() {
    assert_eq!(urgencies(&plan(0, &[(50, 1_000), (1, 1_900)])), [Urgency::Relaxed; 2]);
    assert!(Urgency::Relaxed.rank(1_000_000, Time(9)) < Urgency::Relaxed.rank(50_000_000, Time(1)));
}

/// Rule A1.
#[test]
fn a_message_that_is_running_out_of_time_moves_up_with_all_that_are_due_before_it() {
    use Urgency::*;
    let messages = [(1, 950), (100, 1_000), (1, 1_900)];
    assert_eq!(urgencies(&plan(700, &messages)), [Pressed, Pressed, Relaxed]);
    assert_eq!(urgencies(&plan(890, &messages))[..2], [Critical, Critical]);
    assert!(Pressed.rank(100_000_000, Time(9)) < Relaxed.rank(1_000_000, Time(1)));
    assert!(Critical.rank(100_000_000, Time(9)) < Relaxed.rank(10_000, Time(1)));
}

/// Rule A2.
#[test]
fn a_message_that_cannot_fit_goes_last_and_presses_nobody() {
    let plan = plan(0, &[(256, 200), (1, 300)]);
    assert_eq!(urgencies(&plan), [Urgency::Deferred, Urgency::Relaxed]);
    assert_eq!(plan.misfits(rate()), [0]);
    assert!(Urgency::Relaxed.rank(256_000_000, Time(9)) < Urgency::Deferred.rank(1, Time(1)));
}

/// Rule A3.
#[test]
fn a_message_that_has_met_an_overload_gets_a_last_look_before_half_its_time_is_gone() {
    let refused = |now_ms, contested_ms| {
        plan(now_ms, &[(700, 2_000), (700, 2_000)]).misfits_at_last_look(
            rate(),
            Time(0) + MS * contested_ms,
            false,
        )
    };
    assert_eq!(refused(900, 2_000), [1]);
    assert!([refused(800, 2_000), refused(990, 2_000), refused(900, 1_999)].iter().all(Vec::is_empty));
}

/// Rule A3.
#[test]
fn the_last_look_refuses_the_longest_and_not_the_latest() {
    let plan = plan(900, &[(600, 1_990), (400, 1_995), (500, 1_997), (200, 2_000)]);
    assert_eq!(plan.misfits_at_last_look(rate().times(0.6), Time::NEVER, false), [2, 0]);
}

/// Rule A3.
#[test]
fn a_lane_leaves_its_shortest_misfit_to_a_busier_sibling_but_not_to_the_end_of_the_look() {
    let refused = |now_ms| {
        plan(now_ms, &[(600, 2_000), (500, 2_000)]).misfits_at_last_look(rate().times(0.1), Time::NEVER, true)
    };
    assert_eq!([refused(870), refused(930)], [vec![0], vec![1, 0]]);
}

proptest! {
    /// Rule A3.
    #[test]
    fn a_plan_knows_whether_all_fit_and_what_it_spares_does(
        messages in prop::collection::vec((1..150_usize, 1..1_950_u32), 0..30),
    ) {
        // Even sizes and odd deadlines, so that nothing hangs on rounding.
        let messages: Vec<_> = messages.into_iter().map(|(megabytes, deadline)| (megabytes * 2, deadline | 1)).collect();
        let all_fit = |messages: &[(usize, u32)]| {
            let due_by = |by| messages.iter().filter(|&&(_, deadline)| deadline <= by).map(|&(size, _)| size).sum::<usize>();
            messages.iter().all(|&(_, deadline)| due_by(deadline) < deadline as usize)
        };
        prop_assert_eq!(plan(0, &messages).fits(rate()), all_fit(&messages));
        let misfits = plan(0, &messages).misfits(rate());
        let kept: Vec<_> = (0..messages.len()).filter(|key| !misfits.contains(key)).map(|key| messages[key]).collect();
        prop_assert!(all_fit(&kept));
    }
}
