use http::HeaderValue;
use tonic::Code;

use super::*;

fn head() -> (Uri, HeaderMap) {
    let mut headers = HeaderMap::new();
    headers.append("te", HeaderValue::from_static("trailers"));
    headers.append("tag", HeaderValue::from_static("first"));
    headers.append("tag", "long".repeat(5_000).parse().unwrap());
    (Uri::from_static("http://example.com/a.B/C"), headers)
}

#[test]
fn heads_and_trailers_are_read_as_they_were_written() {
    let ((uri, headers), status) = (head(), StatusCode::NOT_FOUND);
    assert_eq!(decode_request_head(encode_request_head(&uri, &headers)).unwrap(), head());
    assert_eq!(decode_end(encode_trailers(&headers), MAX_HEAD_BYTES).unwrap().unwrap(), headers);
    assert_eq!(decode_response_head(encode_response_head(status, &headers)).unwrap(), (status, headers));
}

#[test]
fn a_failure_keeps_its_code_and_any_text() {
    let status = decode_end(encode_failure(&Status::aborted("100% \u{1f6a7}\n")), MAX_HEAD_BYTES)
        .unwrap()
        .unwrap_err();
    assert_eq!((status.code(), status.message()), (Code::Aborted, "100% \u{1f6a7}\n"));
}

#[test]
fn a_head_that_is_cut_is_malformed() {
    let whole = encode_request_head(&head().0, &head().1);
    assert!((0..whole.len()).all(|length| decode_request_head(whole.slice(..length)).is_err()));
}

#[test]
fn no_wrong_byte_makes_the_reader_panic() {
    let whole = encode_request_head(&head().0, &head().1);
    for (place, byte) in (0..64).flat_map(|place| (0..=255).map(move |byte| (place, byte))) {
        let mut spoilt = whole.to_vec();
        spoilt[place] = byte;
        let _ = decode_request_head(spoilt.into());
    }
}

/// The client would take the refusal of such an answer for proof that the handler ran.
#[test]
fn a_status_that_doubts_or_denies_that_the_handler_ran_is_too_short_for_a_server_to_refuse() {
    const NEVER_REFUSED_BYTES: usize = 256;
    const CHUNK_HEADER_BYTES: usize = 5;
    for why in ["a", " ", "\u{1f6a7}"].map(|text| text.repeat(1_000)) {
        for status in [crate::status::not_executed(&why), crate::status::unanswered(&why)] {
            assert!(CHUNK_HEADER_BYTES + encode_failure(&status).len() <= NEVER_REFUSED_BYTES);
        }
    }
}
