//! A drain tells its handlers, and may have a limit.

use crate::*;

#[tokio::test]
async fn a_subscription_that_heeds_the_drain_ends_cleanly() {
    let server = Server::new(async |mut stream: Exchange| {
        assert!(!stream.client.is_draining());
        stream.responses.send("subscribed").await?;
        stream.client.draining().await;
        Ok(stream.responses.send("goodbye").await?)
    });
    let endpoint = builder().handle("talk", server.handler()).bind("127.0.0.1:0").unwrap();
    let mut events = Client::new(&endpoint, endpoint.address(), "talk").stream("").await.unwrap();
    assert_eq!(events.recv().await.unwrap().unwrap(), "subscribed");
    assert!(server.drain_within(100 * LONG).await);
    assert_eq!((events.recv().await, events.recv().await), (Ok(Some("goodbye".into())), Ok(None)));
}

#[tokio::test]
async fn at_its_limit_a_drain_cuts_short_a_stuck_handler_and_one_whose_reader_has_stopped() {
    let pair = Pair::new();
    let (mut stuck, mut unread) =
        (pair.client().stream("hang").await.unwrap(), pair.client().stream("count").await.unwrap());
    eventually(|| pair.counts.sent.load(SeqCst) > 16).await;
    assert!(!pair.server.drain_within(Duration::from_millis(50)).await);
    eventually(|| pair.counts.ended.load(SeqCst) == 2).await;
    assert_eq!(stuck.recv().await.unwrap_err().outcome(), Outcome::Unknown);
    pair.serving.drain().await;
    expect_until_broken(&mut unread, 0).await;
}

#[tokio::test]
async fn a_stream_that_opens_as_a_drain_begins_is_not_told_of_an_overload() {
    for _ in 0..20 {
        let pair = Pair::new();
        let opening = async {
            loop {
                if let Err(error) = pair.client().call("echo").await {
                    break error.failure;
                }
            }
        };
        let draining =
            async { (eventually(|| pair.counts.begun.load(SeqCst) > 2).await, pair.server.drain().await) };
        assert_eq!(tokio::join!(opening, draining).0, Failure::NotExecuted(Refusal::Draining));
    }
}
