use super::Input::*;
use super::Reading::*;
use super::*;

const MS: Duration = Duration::from_millis(1);

fn at(ms: u32) -> Time {
    Time(0) + ms * MS
}

#[test]
fn a_reader_that_leaves_work_waiting_through_its_lease_and_its_grace_is_taken_over_until_it_reads() {
    let script = [
        (0, Read(LEASE), Leased(at(16))),
        (3, Read(LEASE), Leased(at(16))),
        (5, Read(LEASE), Leased(at(21))),
        (20, FoundWork(GRACE), Leased(at(21))),
        (21, FoundWork(GRACE), Overdue(at(23))),
        (22, FoundWork(GRACE), Overdue(at(23))),
        (23, FoundWork(GRACE), Background),
        (24, FoundNoWork, Background),
        (25, Read(LEASE), Leased(at(41))),
        (41, FoundNoWork, Idle),
    ];
    script.into_iter().fold(Background, |state, (ms, input, expected)| {
        assert_eq!(state.next(at(ms), input), expected, "at {ms} ms");
        expected
    });
}

#[test]
fn a_lone_call_leaves_no_check_behind() {
    let state = Idle.next(at(0), FoundWork(GRACE)).next(at(1), LoneRead);
    assert_eq!((state, state.check_at()), (Idle, Time::NEVER));
}

#[test]
fn a_pause_of_the_whole_process_is_no_reason_for_a_takeover() {
    assert_eq!(Leased(at(16)).next(at(100), FoundWork(GRACE)), Overdue(at(102)));
}

#[test]
fn a_thread_that_only_calls_shortens_a_lease_and_never_lengthens_one() {
    assert_eq!(Leased(at(250)).next(at(10), Shorten(LEASE)), Leased(at(26)));
    for state in [Background, Idle, Leased(at(12)), Overdue(at(12))] {
        assert_eq!(state.next(at(10), Shorten(LEASE)), state);
    }
}

#[test]
fn a_reader_that_is_always_late_is_given_longer_up_to_a_limit() {
    let patience = |lag_ms| lease(true, lag_ms * MS, LEASE, Duration::ZERO) + grace(lag_ms * MS);
    assert_eq!([0_u32, 10, 1_000].map(patience), [18 * MS, 160 * MS, 500 * MS]);
}

#[test]
fn the_denser_the_traffic_the_sooner_a_blocked_reader_is_noticed() {
    let lease = |gap_us| lease(true, Duration::ZERO, Duration::from_micros(gap_us), Duration::ZERO);
    assert_eq!([100, 3_000, 12_000].map(lease), [2 * MS, 9 * MS, 16 * MS]);
}
