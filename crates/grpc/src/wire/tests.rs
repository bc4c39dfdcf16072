use http::HeaderValue;
use tonic::Code;

use super::*;

fn open() -> Ask {
    let mut headers = HeaderMap::new();
    headers.append("te", HeaderValue::from_static("trailers"));
    headers.append("tag", HeaderValue::from_static("first"));
    headers.append("tag", "long".repeat(5_000).parse().unwrap());
    let head = Some(Head { headers, ..Head::default() });
    let chunk = Chunk { head, data: vec!["abcd".into()], end: Some(Ok(HeaderMap::new())) };
    Ask::Open(Uri::from_static("http://example.com/a.B/C"), chunk)
}

#[test]
fn every_ask_is_read_as_it_was_written() {
    let turn = Turn::default().next();
    for ask in [open(), Ask::Push(turn, Chunk::default()), Ask::Pull(turn), Ask::Ping, Ask::Close] {
        let read = Ask::decode(ask.encode(StreamId(7))).unwrap();
        assert_eq!(format!("{read:?}"), format!("{:?}", (StreamId(7), ask)));
    }
}

#[test]
fn a_failure_keeps_its_code_and_any_text() {
    let chunk = Chunk::decode(Chunk::failing(Status::aborted("100% \u{1f6a7}\n")).encode()).unwrap();
    let status = chunk.end.unwrap().unwrap_err();
    assert_eq!((status.code(), status.message()), (Code::Aborted, "100% \u{1f6a7}\n"));
}

#[test]
fn a_message_cut_before_its_data_is_malformed() {
    let whole = open().encode(StreamId(7));
    assert!((0..whole.len() - "abcd".len()).all(|length| Ask::decode(whole.slice(..length)).is_err()));
}

#[test]
fn no_wrong_byte_makes_the_reader_panic() {
    let whole = open().encode(StreamId(7));
    for (place, byte) in (0..64).flat_map(|place| (0..=255).map(move |byte| (place, byte))) {
        let mut spoilt = whole.to_vec();
        spoilt[place] = byte;
        let _ = Ask::decode(spoilt.into());
    }
}
