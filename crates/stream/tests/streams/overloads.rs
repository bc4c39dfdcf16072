//! Servers that have no room for a stream's calls.

use std::sync::Mutex;

use crate::*;

type Hoard = Arc<Mutex<Vec<Box<dyn Send>>>>;

/// A stream outlasts `length`, for which the server's handler "hoard" keeps a request of `bytes`.
async fn outlast(server: Builder, hoarder: fn(Hoard) -> Handler, bytes: usize, length: Duration) {
    let hoard = Hoard::default();
    let serving =
        server.handle("talk", Server::new(repeat).handler()).handle("hoard", hoarder(hoard.clone()));
    let (serving, calling) = (serving.bind("127.0.0.1:0").unwrap(), builder().bind("127.0.0.1:0").unwrap());
    let (mut sender, requests) = channel();
    let mut responses = Client::new(&calling, serving.address(), "talk").open(requests).await.unwrap();

    // The stream's own calls may have the room for a moment.
    let hoarding = async || calling.call(serving.address(), "hoard", vec![1; bytes]).await.unwrap_err();
    while hoarding().await.outcome() == Outcome::NotExecuted {}
    sender.send(item(7)).await.unwrap();
    let early = timeout(length, responses.recv()).await;
    assert!(early.is_err(), "during the overload the stream gave {:?}", early.unwrap().map(drop));

    hoard.lock().unwrap().clear();
    expect(&mut responses, 7..8).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stream_waits_out_half_a_minute_in_which_its_server_has_no_memory_or_a_full_queue() {
    const LENGTH: Duration = Duration::from_secs(30);
    let holding_memory =
        |hoard: Hoard| Handler::deferred(move |_, responder| hoard.lock().unwrap().push(Box::new(responder)));
    let filling_the_queue =
        |hoard: Hoard| Handler::queued(move |job| hoard.lock().unwrap().push(Box::new(job)));
    tokio::join!(
        outlast(builder().memory_bytes(8_000_000), holding_memory, 4_100_000, LENGTH),
        outlast(builder().handler_queue(1), filling_the_queue, 0, LENGTH),
    );
}
