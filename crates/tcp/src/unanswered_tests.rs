use std::time::Duration;

use super::*;

fn at(ms: u64) -> Time {
    Time(0) + Duration::from_millis(ms)
}

fn port(number: u16) -> SocketAddr {
    ([10, 0, 0, 1], number).into()
}

#[test]
fn a_port_that_leaves_four_spaced_sends_unanswered_is_silent() {
    let table = Unanswered::default();
    let silent = Vec::from_iter((0..300).filter(|&ms| table.on_sent(at(ms), port(7401))));
    assert_eq!(silent, [120, 241]);
}

#[test]
fn a_last_packet_that_needs_no_answer_makes_no_port_silent_however_long_the_rest_after_it() {
    for rest in [1, 39, 40, 200, 499, 500, 60_000] {
        let table = Unanswered::default();
        for ms in (0..100).map(|message| message * rest) {
            assert!(!table.on_sent(at(ms), port(7401)));
            table.on_heard(port(7401));
            assert!(!table.on_sent(at(ms), port(7401)));
        }
    }
}

#[test]
fn a_port_that_answers_does_not_hide_a_silent_one_in_its_slot() {
    let (table, silent) = (Unanswered::default(), port(7401));
    let shares = |&other: &SocketAddr| std::ptr::eq(table.slot_of(other).0, table.slot_of(silent).0);
    let live = (7402..).map(port).find(shares).unwrap();
    let is_found = (0..200).any(|ms| {
        assert!(!table.on_sent(at(ms), live));
        table.on_heard(live);
        ms % 47 == 0 && table.on_sent(at(ms), silent)
    });
    assert!(is_found);
}

#[test]
fn sends_count_however_rare_they_are() {
    let table = Unanswered::default();
    assert_eq!(
        [0, 700, 5_000, 60_000].map(|ms| table.on_sent(at(ms), port(7401))),
        [false, false, false, true]
    );
}
