use bytes::Bytes;
use lanebreak::{Doubt, Failure, Fault, Refusal, Status};

use super::*;
use crate::flow::Incoming;
use crate::frame::{GRANULE_BYTES, NO_PLACE, Piece, failing};

fn frame_of(pieces: impl Iterator<Item = Piece>) -> Bytes {
    let mut out = Writer::default();
    out.put_frame(0, 0, Vec::from_iter(pieces).iter());
    out.finish().joined()
}

fn open() -> Vec<u8> {
    let open = Open { stream: StreamId(7), timeout: Some(Duration::from_secs(9)), terms: Terms::PATIENT };
    let pieces = Piece::all_of("item".into()).chain(Piece::all_of_end(&Ok("trailer".into())));
    let whole = [&open.header()[..], &frame_of(pieces)].concat();
    assert_eq!(Open::decode(&whole).unwrap().0, open);
    whole
}

#[test]
fn a_failure_keeps_what_is_known_of_its_handler() {
    for failure in [
        Failure::Executed(Fault::Handler(Status::new(10, "100% \u{1f6a7}\n"))),
        Failure::Executed(Fault::Panicked),
        Failure::NotExecuted(NO_PLACE),
        Failure::NotExecuted(Refusal::Draining),
        Failure::NotExecuted(Refusal::TooLarge),
        Failure::Unknown(Doubt::SessionLost),
    ] {
        let end = failing(failure);
        let mut frame = decode_first(&frame_of(Piece::all_of_end(&end))).unwrap();
        assert_eq!(Incoming::default().accept(&mut frame, None), Ok(Some(end)));
    }
}

#[test]
fn a_message_that_is_cut_anywhere_is_malformed() {
    let whole = open();
    assert!((0..whole.len()).all(|length| Open::decode(&whole[..length]).is_err()));
    let batch = [&[0; size_of::<StreamId>()], &whole[HEADER_BYTES..]].concat();
    assert!((1..=batch.len()).filter(|&length| decode_batch(&batch[..length]).is_ok()).eq([batch.len()]));
}

#[test]
fn a_frame_of_more_pieces_than_a_peer_would_send_is_malformed() {
    let empties = |count| frame_of((0..count).flat_map(|_| Piece::all_of(Bytes::new())));
    assert!(decode_first(&empties(BATCH_WEIGHT / GRANULE_BYTES - 1)).is_ok());
    assert!(decode_first(&empties(BATCH_WEIGHT / GRANULE_BYTES)).is_err());
}

#[test]
fn no_wrong_byte_makes_the_reader_panic() {
    let (header, hold) = (Header::default(), Duration::ZERO);
    let fetch = header.fetch(Fetch { slot: Slot::FIRST, number: 1, received: 0, most_bytes: 9, hold });
    let others = [fetch, header.tell(&[(Chore::Close, StreamId(1))])].map(|it| it.finish().joined().to_vec());
    for whole in others.into_iter().chain([open()]) {
        for (place, byte) in (0..whole.len()).flat_map(|place| (0..=255).map(move |byte| (place, byte))) {
            let mut spoilt = whole.clone();
            spoilt[place] = byte;
            let _ = Header::decode(&spoilt);
            let _ = Open::decode(&spoilt).map(|(_, mut frame)| Incoming::default().accept(&mut frame, None));
        }
    }
}

#[test]
fn the_streams_of_an_endpoint_are_of_one_run_and_its_successors_of_another() {
    let (numbers, of_successor) = (Numbers::default(), Numbers::default());
    let first = numbers.next();
    assert_eq!(numbers.next(), first + 1);
    assert_ne!(first >> 32, of_successor.next() >> 32);
}
