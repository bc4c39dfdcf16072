use super::*;

fn ms(ms: u64) -> Time {
    Time(ms * 1_000_000)
}

#[test]
fn neither_silence_nor_a_top_answer_alone_shuts_the_levels() {
    let mut gate = Gate::default();
    gate.on_top_answer(ms(100));
    gate.on_silence(ms(100));
    gate.on_top_answer(ms(105));
    gate.on_silence(ms(500));
    assert!(!gate.is_shut());
    gate.on_top_answer(ms(501));
    assert!(gate.is_shut());
    gate.open();
    assert!(!gate.is_shut());
}

#[test]
fn tries_grow_rarer_with_the_time_shut_and_not_with_an_outage_before_it() {
    let mut gate = Gate::default();
    gate.on_silence(ms(0));
    gate.on_top_answer(ms(1_000));
    gate.on_try(ms(1_000));
    assert_eq!(gate.next_try(), ms(1_000) + MIN_TRY_GAP);
    gate.on_try(ms(3_000));
    assert_eq!(gate.next_try(), ms(3_000) + MAX_TRY_GAP);
}
