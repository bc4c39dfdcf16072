use std::time::Duration;

use super::{Cause, News};
use crate::units::{Seq, Time};

const WAIT: Duration = Duration::from_nanos(100);

#[test]
fn a_call_waits_while_those_before_it_are_answered_but_not_once_it_is_overtaken() {
    let mut news = News::default();
    news.hear(Time(1_000), Seq(3), Cause::FirstCopy);
    assert!(news.is_queued(Time(1_050), Seq(9), WAIT));
    assert!(!news.is_queued(Time(1_050), Seq(2), WAIT));
}

#[test]
fn talk_of_old_calls_does_not_keep_the_last_one_waiting() {
    let mut news = News::default();
    news.hear(Time(1_000), Seq(3), Cause::FirstCopy);
    news.hear(Time(1_090), Seq(3), Cause::FirstCopy);
    assert!(!news.is_queued(Time(1_100), Seq(9), WAIT));
}

#[test]
fn a_silent_server_gets_a_few_probes_and_then_one_in_each_wait() {
    let mut news = News::default();
    let mut allowed = |at| (0..100).filter(|&seq| news.allow_probe(Time(at), Seq(seq), WAIT)).count();
    assert_eq!([allowed(1_000), allowed(1_050), allowed(1_100)], [4, 0, 1]);
}

#[test]
fn calls_that_were_held_back_are_released_oldest_first_unless_they_have_had_news() {
    let mut news = News::default();
    (0..7).for_each(|seq| _ = news.allow_probe(Time(1_000), Seq(seq), WAIT));
    news.hear(Time(1_010), Seq(5), Cause::FirstCopy);
    assert_eq!([news.release(), news.release(), news.release()], [Some(Seq(4)), Some(Seq(6)), None]);
}

#[test]
fn news_of_a_call_that_was_lost_is_no_sign_of_a_moving_queue() {
    let mut news = News::default();
    news.hear(Time(1_000), Seq(3), Cause::Recovery);
    assert!(!news.is_queued(Time(1_050), Seq(9), WAIT));
}
