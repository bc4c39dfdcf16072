use lanebreak_proto::Time;

use super::*;
use crate::Endpoint;
use crate::base::callbacks::Deferral;

/// The first try of a call into eight bytes, and what a service would keep for another.
fn first_try() -> (Slot, Box<dyn Buffer>, Arc<dyn Lender>) {
    let endpoint = Endpoint::builder().without_keys().bind("127.0.0.1:0").unwrap();
    let slot = Slot::until(Time::NEVER);
    let first = Loan::begin([b'.'; 8], &slot, endpoint.lanes().workers.clone());
    let lender = slot.lender().unwrap();
    (slot, first, lender)
}

fn write_under_a_lock(buffer: &mut dyn Buffer, bytes: &[u8]) {
    let _deferral = Deferral::begin();
    buffer.write(0, bytes);
}

fn response(slot: &Slot) -> String {
    let (buffer, length) = Loan::<[u8; 8]>::reclaim(slot);
    String::from_utf8(buffer[..length].to_vec()).unwrap()
}

#[test]
fn a_response_has_no_byte_of_an_earlier_trys_head() {
    for is_deferred in [false, true] {
        let (slot, mut first, lender) = first_try();
        write_under_a_lock(&mut *first, b"AAAA");
        drop(first);
        let mut second = lender.lend(&slot).unwrap();
        match is_deferred {
            true => write_under_a_lock(&mut *second, b"BB"),
            false => second.write(0, b"BB"),
        }
        second.write(2, b"bbbbbb");
        second.finish(8);
        assert_eq!(response(&slot), "BBbbbbbb");
    }
}

#[test]
fn what_was_kept_aside_never_covers_a_later_write() {
    for is_shared in [false, true] {
        let (slot, mut first, _) = first_try();
        write_under_a_lock(&mut *first, b"AAAA");
        if is_shared {
            first = lanebreak_proto::borrow_runs(first);
        }
        first.write(2, b"bbbbbb");
        first.finish(8);
        assert_eq!(response(&slot), "AAbbbbbb");
    }
}

#[test]
fn a_try_whose_response_came_whole_too_late_gives_the_buffer_to_the_next() {
    let (slot, mut first, lender) = first_try();
    assert!(lender.clone().lend(&slot).is_none(), "two tries never have it at once");
    first.write(0, b"AAAAAAAA");
    first.finish(8);
    let mut second = lender.lend(&slot).expect("the buffer is back");
    second.write(0, b"BB");
    second.finish(2);
    assert_eq!(response(&slot), "BB");
}

#[test]
fn the_loan_ends_with_its_last_user() {
    let (slot, first, lender) = first_try();
    first.finish(0);
    let second = lender.lend(&slot);
    assert!(slot.lender().is_some());
    drop(second);
    assert!(slot.lender().is_none());
}
