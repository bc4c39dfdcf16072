use std::cell::Cell;

use lanebreak_proto::Time;

use super::*;

fn waiting(packets: u8) -> Unopened {
    let (unopened, address) = (Unopened::default(), ([127, 0, 0, 1], 7400).into());
    (0..packets).for_each(|nth| unopened.push(Arrival { from: address, to: address, at: Time(0) }, &[nth]));
    unopened
}

#[test]
fn a_turn_opens_a_few_packets_however_late_it_is_and_more_only_while_it_has_time() {
    let (unopened, looks) = (waiting(100), Cell::new(0));
    let take = |has_time: &dyn Fn() -> bool| Vec::from_iter(unopened.take(has_time).map(|(_, it)| it[0]));
    assert_eq!(take(&|| false), Vec::from_iter(0..16));
    assert_eq!(take(&|| looks.replace(looks.get() + 1) < 4), Vec::from_iter(16..36));
    assert_eq!(take(&|| true), Vec::from_iter(36..100));
}

#[test]
fn a_packet_that_has_just_been_read_passes_none_that_waits() {
    assert!(waiting(1).must_keep(0, || true));
    assert!(!waiting(0).must_keep(0, || false) && !waiting(0).must_keep(1_000, || true));
    assert!(waiting(0).must_keep(FEW_PACKETS, || false));
}
