use super::*;

const MS: Duration = Duration::from_millis(1);

/// Gives the thread these spells of work and of sleep, in turn. Returns whether it ever asked for another thread.
fn asks_for_help(spells: impl IntoIterator<Item = (Duration, Duration)>) -> bool {
    let (mut load, mut now) = (ThreadLoad::default(), Time(0));
    spells.into_iter().any(|(work, sleep)| {
        let began = now + sleep;
        now = began + work;
        load.is_too_much(began, now)
    })
}

#[test]
fn a_thread_that_is_nearly_always_at_work_asks_for_another_within_50_ms() {
    assert!(asks_for_help([(MS * 8 / 10, MS * 2 / 10); 50]));
}

#[test]
fn a_thread_that_works_half_of_the_time_never_does() {
    assert!(!asks_for_help([(MS / 2, MS / 2); 1_000]));
}

#[test]
fn nor_does_one_that_loses_its_core_now_and_then() {
    let mostly_idle = |nth| (if nth % 100 == 0 { 50 * MS } else { MS / 10 }, MS);
    assert!(!asks_for_help((0..1_000).map(mostly_idle)));
}
