use std::future::poll_fn;
use std::pin::Pin;

use bytes::Bytes;
use http_body::Body;
use tonic::Status;

use super::whole_messages::WholeMessages;
use crate::body::Incoming;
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
        let (mut body, mut passed) = (WholeMessages::new(Some(pipe)), Vec::new());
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
