use std::time::Duration;

use super::Inquiry;
use crate::units::{Round, Time};

/// Rule R2.
#[test]
fn only_the_first_probe_of_a_round_may_cost_a_copy_however_many_follow() {
    let mut inquiry = Inquiry::default();
    assert_eq!(inquiry.ask(Time(0)), (Round(0), true));
    assert!((1..1_000).all(|at| inquiry.ask(Time(at)) == (Round(0), false)));
}

/// Rule R2.
#[test]
fn each_round_is_ended_once_and_allows_one_more_copy_even_when_the_numbers_wrap() {
    let mut inquiry = Inquiry::default();
    for round in (0..=u8::MAX).chain(0..2).map(Round) {
        assert_eq!(inquiry.ask(Time(0)), (round, true));
        assert!(inquiry.end_round(Time(0), round).is_some());
        assert_eq!(inquiry.end_round(Time(0), round), None);
    }
}

/// Rule R2.
#[test]
fn an_answer_of_an_earlier_round_allows_no_copy() {
    let mut inquiry = Inquiry::default();
    inquiry.ask(Time(0));
    inquiry.end_round(Time(10), Round(0));
    inquiry.ask(Time(20));
    assert_eq!(inquiry.end_round(Time(30), Round(0)), None);
    assert_eq!(inquiry.ask(Time(40)), (Round(1), false));
}

#[test]
fn probes_that_found_the_server_working_do_not_use_up_the_copy() {
    let mut inquiry = Inquiry::default();
    inquiry.ask(Time(0));
    inquiry.allow_copy();
    assert_eq!(inquiry.ask(Time(10)), (Round(0), true));
}

#[test]
fn an_answer_is_timed_from_the_first_probe_that_only_asked_if_there_was_one() {
    let took = |probes_at: &[u64]| {
        let mut inquiry = Inquiry::default();
        probes_at.iter().for_each(|&at| _ = inquiry.ask(Time(at)));
        inquiry.end_round(Time(1_000), Round(0))
    };
    assert_eq!(took(&[100]), Some(Duration::from_nanos(900)));
    assert_eq!(took(&[100, 200]), Some(Duration::from_nanos(800)));
    assert_eq!(took(&[100, 200, 300]), Some(Duration::from_nanos(800)));
}
