use bytes::Bytes;
use lanebreak::{Endpoint, Handler, Key};

use super::*;
use crate::timing::SILENCE;

#[tokio::test]
async fn a_stream_whose_open_was_answered_late_counts_from_the_last_ping_of_its_neighbours() {
    let server = Handler::inline(|_| Ok(Bytes::new())).for_streams();
    let endpoint =
        Endpoint::builder().keys(Key::generate()).handle("talk", server).bind("127.0.0.1:0").unwrap();
    let (client, streams, began) =
        (Client::new(&endpoint, endpoint.address(), "talk"), Streams::default(), Instant::now());
    streams.ping(&client, vec![(StreamId(1), Arc::new(Contact::new(began)))]).await;

    let late = Arc::new(Contact::new(began - SILENCE));
    streams.add(StreamId(2), Member { contact: late.clone(), rests_until: began, end: oneshot::channel().0 });
    assert!(late.heard.when() >= began);
}
