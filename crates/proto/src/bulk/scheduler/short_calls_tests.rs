use super::*;
use crate::config::Config;
use crate::path::Path;
use crate::wire::Transmit;

fn send(calls: &ShortCalls, count: usize, has_head: bool) {
    let poll = Transmit::control(None, ([127, 0, 0, 1], 7400).into(), Path::FIRST, 100);
    (0..count).for_each(|_| calls.egress.as_ref().unwrap().count_heads(&Transmit { has_head, ..poll }));
}

#[test]
fn only_heads_that_no_long_message_explains_are_short_calls_and_only_for_a_while() {
    let egress = Egress::new(&Config::default());
    let mut calls = ShortCalls { egress: Some(egress.into()), ..ShortCalls::default() };
    send(&calls, 50, false);
    assert!(!calls.on_plan(Time(0)));

    calls.on_long_message();
    assert!(!calls.on_plan(Time(0)));
    send(&calls, 1, true);
    assert!(!calls.on_plan(Time(0)));

    send(&calls, 1, true);
    let later = [0, 1, 2].map(|halves| calls.on_plan(Time(0) + halves * FAIRNESS_AFTER / 2));
    assert_eq!(later, [true, true, false]);
}
