use super::*;

const SEND: Duration = Duration::from_micros(20);

/// The budget after `sends`, one each `gap`, and the time then.
fn after(sends: u32, gap: Duration) -> (SendBudget, Instant) {
    let start = Instant::now();
    let budget = (0..sends).fold(SendBudget::default(), |budget, nth| budget.spend(start + nth * gap, SEND));
    (budget, start + sends * gap)
}

#[test]
fn a_thread_that_sends_seldom_or_one_wide_step_never_corks() {
    for (budget, now) in [after(10_000, 10 * SEND), after(36, SEND)] {
        assert!(!budget.is_spent(now));
    }
}

#[test]
fn a_thread_that_keeps_sending_corks_until_it_has_rested() {
    let (budget, now) = after(10_000, 4 * SEND);
    assert!(budget.is_spent(now));
    assert!(!budget.is_spent(now + 2 * SAVINGS));
}

#[test]
fn streams_cork_only_just_after_a_send_of_their_own_thread() {
    let sent_at = Instant::now();
    let corks = |after| this_thread_has_just_sent(sent_at + after);
    on_send(sent_at, Duration::ZERO);
    assert_eq!([BURST / 2, BURST].map(corks), [true, false]);
    std::thread::scope(|scope| assert!(!scope.spawn(|| corks(Duration::ZERO)).join().unwrap()));
}
