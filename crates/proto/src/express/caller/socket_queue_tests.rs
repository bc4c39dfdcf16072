use std::time::Duration;

use super::*;
use crate::wire::frame::Stamp;

fn at(ms: u64) -> Time {
    Time(0) + Duration::from_millis(ms)
}

/// The server reads a try, and answers at once.
fn read(queue: &mut SocketQueue, sent_ms: u64, read_ms: u64) {
    let waited = (at(read_ms) - at(sent_ms)).min(Echo::MAX_WAITED);
    queue.on_echo(at(read_ms), Echo { stamp: Stamp::of(at(sent_ms)), waited, ..Echo::default() });
}

#[test]
fn each_answer_to_an_older_try_restarts_the_wait() {
    let mut queue = SocketQueue::default();
    read(&mut queue, 100, 900);
    assert_eq!(queue.holds_until(at(500)), at(1_150));
    read(&mut queue, 300, 1_100);
    assert_eq!(queue.holds_until(at(500)), at(1_350));
}

#[test]
fn a_try_that_a_newer_one_has_overtaken_is_not_held() {
    let mut queue = SocketQueue::default();
    read(&mut queue, 300, 900);
    read(&mut queue, 100, 910);
    assert_eq!(queue.holds_until(at(200)), at(200));
}

#[test]
fn a_queue_is_believed_for_twice_its_length() {
    let mut queue = SocketQueue::default();
    read(&mut queue, 100, 130);
    assert_eq!(queue.holds_until(at(1_000)), at(190));
}

fn backlog_after(waits_ms: &[u64]) -> u128 {
    let mut backlog = PauseBacklog::default();
    waits_ms.iter().for_each(|&ms| backlog.on_wait(Duration::from_millis(ms)));
    backlog.get().as_millis()
}

#[test]
fn a_wait_is_a_pauses_backlog_if_it_begins_long_and_does_not_grow() {
    assert_eq!(backlog_after(&[0, 700, 500, 550]), 500);
    assert_eq!(backlog_after(&[0, 50, 150, 700]), 0);
    assert_eq!(backlog_after(&[0, 700, 500, 750, 400]), 0);
}

#[test]
fn a_second_pause_counts_if_the_first_backlog_has_nearly_drained() {
    assert_eq!(backlog_after(&[0, 700, 300, 70, 850, 800]), 800);
}
