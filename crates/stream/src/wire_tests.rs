use super::*;

fn open() -> Ask {
    let pieces = ["", "abcd"].into_iter().flat_map(|item| Piece::all_of(item.into())).collect();
    Ask::Open(Some(Duration::from_secs(60)), Chunk { pieces, end: Some(Ok("trailer".into())) })
}

fn encoded(ask: &Ask) -> Bytes {
    ask.encode(StreamId(7)).pieces().concat().into()
}

#[test]
fn every_ask_is_read_as_it_was_written() {
    let (offset, long) =
        (Offset::default().plus(9), Piece::all_of(vec![7; 3 * PIECE_BYTES].into()).collect());
    let (push, pull) = (Ask::Push(offset, "a part".into()), Ask::Pull(Wanted { offset, most_bytes: 5 }));
    let long = Ask::Open(None, Chunk { pieces: long, end: None });
    let patient = Ask::OpenPatiently(Some(Duration::from_secs(60)), Chunk::default());
    for ask in [open(), patient, Ask::Open(None, Chunk::default()), long, push, pull, Ask::Ping, Ask::Close] {
        assert_eq!(Ask::decode(encoded(&ask)).unwrap(), (StreamId(7), ask));
    }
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
        let chunk = Chunk::failing(failure);
        assert_eq!(Chunk::decode(&chunk.encode()).unwrap(), chunk);
    }
}

#[test]
fn a_message_that_is_cut_anywhere_but_between_pieces_is_malformed() {
    let whole = encoded(&open());
    let readable = (0..whole.len()).filter(|&length| Ask::decode(whole.slice(..length)).is_ok());
    assert!(readable.eq([whole.len() - 12, whole.len() - 8]));
}

#[test]
fn a_chunk_of_more_pieces_than_a_client_would_send_is_malformed() {
    let empties =
        |count| Chunk { pieces: (0..count).flat_map(|_| Piece::all_of(Bytes::new())).collect(), end: None };
    assert!(Chunk::decode(&empties(CHUNK_BYTES / PIECE_OVERHEAD_BYTES).encode()).is_ok());
    assert!(Chunk::decode(&empties(CHUNK_BYTES / PIECE_OVERHEAD_BYTES + 1).encode()).is_err());
}

#[test]
fn no_wrong_byte_makes_the_reader_panic() {
    let whole = encoded(&open());
    for (place, byte) in (0..whole.len()).flat_map(|place| (0..=255).map(move |byte| (place, byte))) {
        let mut spoilt = whole.to_vec();
        spoilt[place] = byte;
        let _ = Ask::decode(spoilt.into());
    }
}

#[test]
fn the_streams_of_an_endpoint_are_of_one_run_and_its_successors_of_another() {
    let numbers = || {
        let endpoint = Endpoint::builder().keys(lanebreak::Key::generate()).bind("127.0.0.1:0").unwrap();
        let [first, second] = [endpoint.urgent(), endpoint].map(|handle| StreamId::next(&handle));
        assert_eq!(second.0, first.0.wrapping_add(1));
        first
    };
    assert_ne!(numbers().0 >> 32, numbers().0 >> 32);
}

#[test]
fn a_ping_or_its_answer_that_names_millions_of_streams_is_no_more_work_than_a_full_one() {
    let long = vec![PING; 16 << 20];
    assert_eq!([pinged(&long).count(), decode_streams(&long).count()], [STREAMS_IN_A_PING; 2]);
}
