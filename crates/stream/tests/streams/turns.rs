//! A task that never has to wait for its stream still gives way to the other tasks of its runtime.

use futures_util::FutureExt;

use crate::*;

/// Far more than Tokio's budget, and less than a window.
const ITEMS: usize = 2_000;

#[tokio::test]
async fn a_reader_that_always_has_an_item_gives_way() {
    let ((mut sender, mut items), other) = (channel(), tokio::spawn(async {}));
    sender.write(vec![Bytes::new(); ITEMS], Some(Bytes::new()));
    while items.recv().await.unwrap().is_some() {}
    assert!(other.is_finished());
}

#[tokio::test]
async fn a_writer_that_always_has_room_gives_way() {
    let ((mut sender, _items), other) = (channel(), tokio::spawn(async {}));
    for _ in 0..ITEMS {
        sender.send("").await.unwrap();
    }
    assert!(other.is_finished());
}

/// Each of its polls ends because its task's budget has run out.
async fn busy(mut stream: Exchange, _running: Running) -> Result<(), HandlerError> {
    stream.responses.send("begun").await?;
    loop {
        tokio::task::coop::consume_budget().await;
    }
}

#[tokio::test]
async fn a_handler_that_is_always_busy_is_dropped_by_a_cancellation_and_by_a_drains_limit() {
    let counts = Arc::<Counts>::default();
    let counted = counts.clone();
    let server = Server::new(move |stream| busy(stream, Running(counted.clone())));
    let endpoint = builder().handle("talk", server.handler()).bind("127.0.0.1:0").unwrap();
    let client = Client::new(&endpoint, endpoint.address(), "talk");
    let begun = || client.stream_once_answered("").map(Result::unwrap);
    drop(begun().await);
    eventually(|| counts.ended.load(SeqCst) == 1).await;
    let _kept = begun().await;
    assert!(!server.drain_within(Duration::ZERO).await);
    eventually(|| counts.ended.load(SeqCst) == 2).await;
}
