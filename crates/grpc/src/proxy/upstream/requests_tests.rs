use lanebreak_stream::Sender;

use super::*;
use crate::body::Incoming;

/// Messages of two bytes and of none.
const MESSAGES: &[u8] = b"\0\0\0\0\x02ab\0\0\0\0\0";
const FIRST_BYTES: usize = 7;

/// Requests of which `data` has arrived, a byte at a time.
fn arrived(data: &'static [u8]) -> (Sender, Requests) {
    let (mut sender, items) = lanebreak_stream::channel();
    sender.write(data.chunks(1).map(Bytes::from), Some(Bytes::new()));
    (sender, Requests::new(Body::new(Incoming::request(items))))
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
async fn requests_end_cleanly_only_after_a_whole_message() {
    for length in 0..=MESSAGES.len() {
        let (_sender, mut requests) = arrived(&MESSAGES[..length]);
        let is_whole = [0, FIRST_BYTES, MESSAGES.len()].contains(&length);
        assert_eq!(read_to_end(&mut requests).await.as_deref(), is_whole.then_some(&MESSAGES[..length]));
    }
}
