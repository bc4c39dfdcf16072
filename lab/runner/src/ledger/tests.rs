use lanebreak_workload::{Outcome, Topology};

use super::*;

/// Host 1 calls host 0, once with each length.
fn ledger(lengths: &[u32]) -> (File, &'static Ledger) {
    let trace = lengths.iter().map(|&length| Row::new(0, Host(1), Host(0), length, 1)).collect();
    let file =
        Ledger::create(&Workload { trace, ..Workload::new(Topology::new(1, 2, 1.0, 1.0)) }, 7).unwrap();
    let ledger = Ledger::open(&file).unwrap();
    (file, ledger)
}

fn execute(page: &Page, row: usize, request: &[u8]) {
    let (slot, copy) = page.begin_execution();
    copy.expect("a copy is free").write(request);
    slot.write(row, 0, 0, Integrity::Copied);
}

#[test]
fn one_wrong_missing_or_extra_byte_in_a_short_request_is_caught() {
    let lengths = [1, 8, 9, 100, 2047];
    let (_file, ledger) = ledger(&lengths);
    let page = &ledger.pages[0];
    for row in 0..lengths.len() {
        let right = ledger.payloads.request(row, &ledger.row(row)).to_vec();
        let mut flipped = right.clone();
        *flipped.last_mut().unwrap() ^= 1;
        for request in [&right[..], &flipped, &right[1..], &[&right[..], &[0]].concat()] {
            execute(page, row, request);
        }
        ledger.compare_copies();
    }
    let intact = page.executions().iter().map(|slot| slot.read(Host(0)).unwrap().intact);
    assert_eq!(Vec::from_iter(intact), [true, false, false, false].repeat(lengths.len()));
}

#[test]
fn a_copy_is_not_handed_out_again_before_it_has_been_compared() {
    let (_file, ledger) = ledger(&[4, 4]);
    let page = &ledger.pages[0];
    (0..2).for_each(|row| execute(page, row, b"oops"));
    let (slot, copy) = page.begin_execution();
    assert!(copy.is_none());
    slot.write(0, 0, 0, Integrity::Uncompared);
    ledger.compare_copies();
    assert!(page.begin_execution().1.is_some());
}

#[test]
fn a_slot_left_half_written_by_a_kill_hides_none_after_it() {
    let (_file, ledger) = ledger(&[4, 4]);
    let page = &ledger.pages[0];
    page.begin_execution();
    execute(page, 1, b"oops");
    ledger.compare_copies();
    let read = Vec::from_iter(page.executions().iter().filter_map(|slot| slot.read(Host(0))));
    assert_eq!(Vec::from_iter(read.iter().map(|execution| (execution.row, execution.intact))), [(1, false)]);
}

#[test]
fn another_mapping_sees_each_call_as_far_as_it_got() {
    let (file, ledger) = ledger(&[1, 1, 1]);
    let calls = ledger.pages[1].calls;
    calls[0].issue(5);
    calls[0].end(9, Outcome::NotExecuted);
    calls[1].issue(0);
    let seen = Ledger::open(&file).unwrap().pages[1].calls.iter().map(CallSlot::read);
    assert_eq!(
        Vec::from_iter(seen.map(|call| (call.issued_ns, call.ended_ns, call.outcome))),
        [
            (Some(5), Some(9), Outcome::NotExecuted),
            (Some(0), None, Outcome::Hung),
            (None, None, Outcome::Hung)
        ]
    );
}
