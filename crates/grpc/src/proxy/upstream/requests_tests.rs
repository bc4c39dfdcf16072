use futures_util::FutureExt;
use lanebreak_stream::Sender;

use super::*;
use crate::body::Incoming;

/// Messages of two bytes and of none.
const MESSAGES: &[u8] = b"\0\0\0\0\x02ab\0\0\0\0\0";
const FIRST_BYTES: usize = 7;

/// Requests of which `data` has arrived, a byte at a time.
fn arrived(data: &'static [u8], has_ended: bool, budget: &Budget) -> (Sender, Requests) {
    let (mut sender, items) = lanebreak_stream::channel();
    sender.write(data.chunks(1).map(Bytes::from), has_ended.then(Bytes::new));
    (sender, Requests::new(Body::new(Incoming::request(items)), budget))
}

async fn read_to_end(requests: &mut Requests) -> Option<Vec<u8>> {
    let mut data = Vec::new();
    loop {
        let (piece, is_last) = requests.next().await.ok()?;
        data.extend(piece);
        if is_last {
            return Some(data);
        }
    }
}

#[tokio::test]
async fn requests_are_streamed_from_the_first_byte_of_a_second_message_and_holding_loses_nothing() {
    for length in 0..=MESSAGES.len() {
        let (_sender, mut requests) = arrived(&MESSAGES[..length], true, &Budget::new(100, 0));
        assert_eq!(matches!(requests.hold().await, Err(NotHeld::Streamed)), length > FIRST_BYTES);
        let is_whole = [0, FIRST_BYTES, MESSAGES.len()].contains(&length);
        assert_eq!(read_to_end(&mut requests).await.as_deref(), is_whole.then_some(&MESSAGES[..length]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_waits_between_messages_is_streaming_and_one_that_waits_within_its_first_is_not() {
    for length in 0..=FIRST_BYTES {
        let (_sender, mut requests) = arrived(&MESSAGES[..length], false, &Budget::new(100, 0));
        assert!(tokio::time::timeout(MAX_TIMEOUT * 9 / 10, requests.hold()).await.is_err());
        let held = tokio::time::timeout(MAX_TIMEOUT * 100, requests.hold()).await;
        assert_eq!(matches!(held, Ok(Err(NotHeld::Streamed))), [0, FIRST_BYTES].contains(&length));
    }
}

#[tokio::test]
async fn a_message_that_finds_no_room_is_not_held_but_can_still_be_streamed() {
    let budget = Budget::new(0, FIRST_BYTES);
    let (_sender, mut first) = arrived(&MESSAGES[..FIRST_BYTES], false, &budget);
    assert!(first.hold().now_or_never().is_none());
    let (_sender, mut second) = arrived(&MESSAGES[..FIRST_BYTES], true, &budget);
    assert!(matches!(second.hold().await, Err(NotHeld::NoRoom)));
    assert_eq!(read_to_end(&mut second).await.unwrap(), MESSAGES[..FIRST_BYTES]);

    first.next().await.unwrap();
    let (_sender, mut third) = arrived(&MESSAGES[..FIRST_BYTES], true, &budget);
    assert!(third.hold().await.is_ok(), "the first has not given its room back");
}
