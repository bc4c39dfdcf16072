use std::future::poll_fn;
use std::pin::Pin;

use bytes::Bytes;
use futures_util::FutureExt;
use http_body::Body;
use lanebreak_test_support::expect_failure;
use tonic::Status;

use super::whole_messages::{self, WholeMessages};
use crate::body::Incoming;
use crate::budget::Budget;
use crate::wire;

/// A compressed message of two bytes, an empty one, and one of three.
const MESSAGES: &[u8] = b"\x01\0\0\0\x02ab\0\0\0\0\0\0\0\0\0\x03cde";
const BOUNDARIES: [usize; 4] = [0, 7, 12, 20];

#[tokio::test]
async fn wherever_a_response_breaks_off_its_client_gets_whole_messages_and_then_the_status() {
    for (length, piece_bytes) in
        (0..=MESSAGES.len()).flat_map(|length| [1, 3, 20].map(|piece| (length, piece)))
    {
        let ((mut sender, items), data) =
            (lanebreak_stream::channel(), MESSAGES[..length].chunks(piece_bytes));
        sender.write(data.map(Bytes::from), Some(wire::encode_failure(&Status::unknown("cut"))));
        let pipe = Incoming::new(items, |error| panic!("{error}"));
        let (mut body, mut passed) = (WholeMessages::new(Some(pipe), &whole_messages::budget()), Vec::new());
        let trailers = loop {
            match poll_fn(|context| Pin::new(&mut body).poll_frame(context))
                .await
                .unwrap()
                .unwrap()
                .into_data()
            {
                Ok(data) => passed.extend(data),
                Err(frame) => break frame.into_trailers().unwrap(),
            }
        };
        assert_eq!(passed, MESSAGES[..BOUNDARIES.into_iter().rfind(|&end| end <= length).unwrap()]);
        assert_eq!(trailers["grpc-message"], "cut");
    }
}

#[test]
fn a_failure_in_a_long_message_that_finds_no_room_leaves_its_client_no_part_of_it() {
    expect_failure("bug-a-failure-in-a-long-message-was-internal", "a part was passed on", || {
        let (mut sender, items) = lanebreak_stream::channel();
        sender.write([Bytes::from(&MESSAGES[..6])], Some(wire::encode_failure(&Status::unknown("cut"))));
        let used_up = Budget::new(5, 0);
        let mut body = WholeMessages::new(Some(Incoming::new(items, |error| panic!("{error}"))), &used_up);
        let first = poll_fn(|context| Pin::new(&mut body).poll_frame(context)).now_or_never();
        assert!(first.flatten().unwrap().unwrap().is_trailers(), "a part was passed on");
    });
}

/// A message's prefix is held with it.
#[test]
fn a_message_of_16_mib_needs_no_shared_room_wherever_it_is_cut() {
    let message = Bytes::from([&[0, 1, 0, 0, 0][..], &vec![0; 16 << 20]].concat());
    let (mut sender, items) = lanebreak_stream::channel();
    sender.write(message[..message.len() - 1].chunks(1 << 15).map(|part| message.slice_ref(part)), None);
    let used_up = Budget::new(whole_messages::ALLOWANCE_BYTES, 0);
    let mut body = WholeMessages::new(Some(Incoming::new(items, |error| panic!("{error}"))), &used_up);
    let first = poll_fn(|context| Pin::new(&mut body).poll_frame(context)).now_or_never();
    assert!(first.is_none(), "it found no room");
}
