//! What was cut short never looks complete.

use std::sync::{Mutex, mpsc};

use futures_util::{FutureExt, TryFutureExt};
use tokio::runtime::{self, Handle};
use tokio::sync::Notify;

use crate::*;

/// The start of an item.
const HALF: &[u8] = &[7; forged::GRANULE];
const EARLY: Duration = Duration::from_millis(500);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_handler_that_has_finished_its_responses_runs_to_its_end_before_its_client_is_told() {
    let stored = Arc::<AtomicU64>::default();
    let store = stored.clone();
    let (_endpoint, client) = serve(move |Exchange { mut requests, responses, .. }| {
        let store = store.clone();
        async move {
            responses.finish();
            while requests.recv().await?.is_some() {
                sleep(Duration::from_millis(5)).await;
                store.fetch_add(1, SeqCst);
            }
            Ok(())
        }
    });
    let (mut sender, requests) = channel();
    sender.write((0..20).map(|_| "a record".into()), Some(Bytes::new()));
    assert_eq!(client.open(requests).await.unwrap().recv().await, Ok(None));
    assert_eq!(stored.load(SeqCst), 20);
}

#[tokio::test]
async fn a_handlers_error_or_panic_after_its_trailer_reaches_the_client_after_the_items() {
    let (_endpoint, client) = serve(async |mut stream: Exchange| {
        stream.responses.write(["all there is".into()], Some("a trailer".into()));
        assert!(stream.responses.send("one too many").await.is_err());
        stream.responses.write(["another".into()], Some("another".into()));
        // The client must have the item before it says how this is to end.
        match &stream.requests.recv().await?.unwrap()[..] {
            b"succeed" => Ok(()),
            b"fail" => Err(Status::new(13, "the commit failed").into()),
            _ => std::panic::resume_unwind(Box::new("as the test intends")),
        }
    });
    let failed = Fault::Handler(Status::new(13, "the commit failed"));
    for (order, fault) in [("succeed", None), ("fail", Some(failed)), ("panic", Some(Fault::Panicked))] {
        let (mut sender, requests) = channel();
        let mut responses = client.open(requests).await.unwrap();
        assert_eq!(responses.recv().await.unwrap().unwrap(), "all there is");
        let _ = sender.send(order).await;
        let trailer = fault.is_none().then(|| Bytes::from("a trailer"));
        let expected = fault.map_or(Ok(None), |fault| Err(Failure::Executed(fault)));
        assert_eq!(responses.recv().await.map_err(|error| error.failure), expected);
        assert_eq!(responses.trailer(), trailer);
    }
}

/// gRPC relies on this, for headers that are also trailers.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn items_that_are_written_with_a_trailer_just_before_the_handler_returns_arrive_with_it() {
    let go = Arc::<Notify>::default();
    let told = go.clone();
    let (_endpoint, client) = serve(move |mut stream: Exchange| {
        let told = told.clone();
        async move {
            told.notified().await;
            stream.responses.write(["head".into()], Some("trailer".into()));
            tokio::task::block_in_place(|| std::thread::sleep(Duration::from_millis(50)));
            Ok(())
        }
    });
    let (_sender, requests) = channel();
    let mut responses = client.open(requests).await.unwrap();
    go.notify_one();
    assert_eq!(responses.recv().await.unwrap().unwrap(), "head");
    assert_eq!(responses.trailer().unwrap(), "trailer");
}

#[tokio::test]
async fn an_item_stays_whole_when_its_receiver_is_passed_on_after_a_recv_was_dropped() {
    // The first answer has the start of an item, and the next its rest and the end.
    let may_go_on = Arc::<std::sync::atomic::AtomicBool>::default();
    let gate = may_go_on.clone();
    let stream = AtomicU64::new(0);
    let source = forged::server(Handler::inline(move |call| {
        Ok(match call.body()[0] {
            OPEN => {
                stream.store(forged::stream_of(call.body()), SeqCst);
                forged::frame(0, &[(forged::CONTINUES, HALF)]).into()
            }
            FETCH if gate.load(SeqCst) => {
                let rest = forged::frame(HALF.len(), &[(0, b" way"), forged::FINISHED]);
                forged::fetched(&forged::batch(stream.load(SeqCst), &rest))
            }
            FETCH => forged::fetched(&[]),
            _ => forged::answer(&[]),
        })
    }));
    let (_sink, sink) = serve(repeat);
    let mut items = Client::new(&source, source.address(), "talk").stream("").await.unwrap();
    // As a `timeout` or a `select!` does, when only the first piece is here.
    assert!(items.recv().now_or_never().is_none());
    may_go_on.store(true, SeqCst);
    assert_eq!(sink.open(items).await.unwrap().recv().await.unwrap().unwrap(), [HALF, b" way"].concat());
}

#[tokio::test]
async fn the_rest_of_an_item_that_was_too_long_is_not_passed_on() {
    let (_sink, sink) = serve(repeat);
    let (mut sender, mut items) = channel();
    sender.write([vec![0; lanebreak::MAX_MESSAGE_BYTES + 2 * PIECE_BYTES].into()], Some(Bytes::new()));
    items.recv().await.unwrap_err();
    assert_eq!(sink.open(items).await.unwrap_err().outcome(), Outcome::NotExecuted);
}

#[tokio::test]
async fn a_direction_that_ends_in_the_middle_of_an_item_ends_with_an_error() {
    let (cut, (endpoint, _)) =
        (forged::frame(0, &[(forged::CONTINUES, HALF), forged::FINISHED]), serve(repeat));
    let open = forged::open(1, &cut);
    let answer = endpoint.for_streams().call(endpoint.address(), "talk", open).await.unwrap();
    assert!(String::from_utf8_lossy(&answer).contains("malformed"), "the handler read a clean end");

    let broken = Handler::inline(move |_| Ok(cut.clone().into())).for_streams();
    let endpoint = builder().handle("talk", broken).bind("127.0.0.1:0").unwrap();
    let mut responses = Client::new(&endpoint, endpoint.address(), "talk").stream("").await.unwrap();
    assert!(responses.recv().await.is_err() && responses.trailer().is_none());
}

/// A runtime, and a way for one of its tasks to shut it down. That returns once another task has been dropped, as a producer
/// would be. The rest are dropped later, as when there are many, and until then the task's worker goes on.
fn doomed_runtime() -> (Handle, impl Fn() + Clone + Send + Sync) {
    struct Producer(Arc<Mutex<Option<mpsc::Sender<()>>>>);

    impl Drop for Producer {
        fn drop(&mut self) {
            if self.0.lock().unwrap().take().is_some() {
                std::thread::sleep(Duration::from_millis(200));
            }
        }
    }

    let runtime = runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let (handle, (sender, produced)) = (runtime.handle().clone(), mpsc::channel());
    let sender = Arc::new(Mutex::new(Some(sender)));
    // Tokio drops the oldest task of some shard first.
    for producer in (0..100).map(|_| Producer(sender.clone())) {
        runtime.spawn(async move { (std::future::pending::<()>().await, producer) });
    }
    let parts = Arc::new(Mutex::new(Some((runtime, produced))));
    (handle, move || {
        let (runtime, produced) = parts.lock().unwrap().take().unwrap();
        runtime.shutdown_background();
        produced.recv().unwrap_err();
    })
}

#[tokio::test]
async fn responses_that_stop_because_their_runtime_shuts_down_do_not_look_complete() {
    let (runtime, shut_down) = doomed_runtime();
    let server = Server::new(move |_| {
        let shut_down = shut_down.clone();
        async move {
            sleep(Duration::from_millis(20)).await;
            shut_down();
            Ok(())
        }
    });
    let endpoint = builder().handle("talk", server.handler_on(runtime)).bind("127.0.0.1:0").unwrap();
    let ending = Client::new(&endpoint, endpoint.address(), "talk").call("").await;
    assert_eq!(ending.map_err(|error| error.outcome()), Err(Outcome::Unknown));
}

#[tokio::test]
async fn requests_that_stop_because_their_runtime_shuts_down_do_not_look_complete() {
    let (ends, mut ended) = tokio::sync::mpsc::unbounded_channel();
    let (_endpoint, client) = serve(move |mut stream: Exchange| {
        let ends = ends.clone();
        // On a task, which outlives the handler.
        tokio::spawn(async move { ends.send(stream.requests.recv().await) });
        async move {
            stream.responses.send("begun").await?;
            std::future::pending().await
        }
    });
    let ((runtime, shut_down), (sender, requests)) = (doomed_runtime(), channel());
    runtime.spawn(async move {
        let mut responses = client.open(requests).await.unwrap();
        // A stream that is closed before its handler has begun never starts it.
        responses.recv().await.unwrap();
        sleep(Duration::from_millis(20)).await;
        shut_down();
        sender.finish();
        std::future::pending::<()>().await
    });
    assert!(ended.recv().await.unwrap().is_err(), "the handler read a clean end");
}

#[tokio::test]
async fn requests_that_stop_because_their_runtime_shuts_down_open_no_stream() {
    let ((_endpoint, client), (runtime, shut_down)) = (serve(repeat), doomed_runtime());
    let opening = runtime.spawn(async move {
        shut_down();
        client.stream("all that there was").now_or_never()
    });
    assert_eq!(opening.await.unwrap().unwrap().unwrap_err().outcome(), Outcome::NotExecuted);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_handler_that_stops_at_its_deadline_does_not_end_its_stream_cleanly() {
    let (_endpoint, client) = serve(async |stream: Exchange| {
        let left = stream.deadline.unwrap() - std::time::Instant::now();
        tokio::task::block_in_place(|| std::thread::sleep(left));
        Ok(())
    });
    // On a trunk the client's timer has a tick of a millisecond, in which the end could come.
    for _ in 0..50 {
        let (_sender, requests) = channel();
        if let Ok(mut responses) = client.clone().with_timeout(Duration::from_millis(30)).open(requests).await
        {
            assert_eq!(responses.recv().await.unwrap_err().failure, Failure::Unknown(Doubt::TimedOut));
        }
    }
}

/// A bundle states the earliest deadline of its calls, up to 15 ms before that of another. This relay makes that `EARLY`.
async fn expect_a_timeout_from(handler: Handler) {
    let serving = builder().handle("talk", handler).bind("127.0.0.1:0").unwrap();
    let onward = builder().bind("127.0.0.1:0").unwrap().for_streams();
    let (onward, server) = (onward.with_timeout(lanebreak::MAX_TIMEOUT - EARLY), serving.address());
    let relay = forged::server(Handler::tokio(move |request: lanebreak::Request| {
        onward.call(server, request.method(), request.into_body()).err_into()
    }));
    let client = Client::new(&builder().bind("127.0.0.1:0").unwrap(), relay.address(), "talk");
    let error = client.with_timeout(LONG).call("").await.unwrap_err();
    assert_eq!(error.failure, Failure::Unknown(Doubt::TimedOut));
}

#[tokio::test]
async fn a_stream_times_out_though_its_handler_stops_at_a_deadline_before_its_clients() {
    let server = Server::new(async |stream: Exchange| {
        tokio::time::sleep_until(stream.deadline.unwrap().into()).await;
        Ok(())
    });
    expect_a_timeout_from(server.handler()).await;
}

#[tokio::test]
async fn a_stream_times_out_though_its_server_finds_it_too_late_to_start_before_its_client_does() {
    let late = runtime::Builder::new_current_thread().build().unwrap();
    let handler = Server::new(async |_| std::future::pending().await).handler_on(late.handle().clone());
    let (_stop, stopped) = tokio::sync::oneshot::channel::<()>();
    std::thread::spawn(move || {
        std::thread::sleep(LONG - EARLY / 2);
        late.block_on(stopped)
    });
    expect_a_timeout_from(handler).await;
}

/// Two other streams' ends put the drop and the finish between the trunk's reading of its news and its next batch.
#[tokio::test]
async fn requests_that_are_finished_after_their_responses_were_dropped_do_not_look_complete() {
    let (ends, mut ended) = tokio::sync::mpsc::unbounded_channel();
    let (_endpoint, client) = serve(move |Exchange { mut requests, mut responses, .. }| {
        let ends = ends.clone();
        // On a task, which outlives the handler.
        tokio::spawn(async move {
            while let Ok(Some(item)) = requests.recv().await {
                let _ = responses.send(item).await;
            }
            ends.send(requests.recv().await)
        });
        std::future::pending()
    });
    let on_a_trunk = async || {
        let (mut sender, requests) = channel();
        let mut responses = client.open(requests).await.unwrap();
        for _ in 0..2 {
            sender.send("item").await.unwrap();
            responses.recv().await.unwrap();
        }
        (sender, responses)
    };
    let (upload, first, second) = (on_a_trunk().await, on_a_trunk().await, on_a_trunk().await);
    sleep(Duration::from_millis(100)).await;
    let upload = Arc::new(Mutex::new(Some(upload)));
    let writing = upload.clone();
    let _last = when_stopped(&second.0, move || {
        let (sender, responses) = upload.lock().unwrap().take().unwrap();
        drop(responses);
        sender.finish();
    });
    let _sooner = when_stopped(&first.0, move || {
        writing.lock().unwrap().as_mut().unwrap().0.write(["a part".into()], None);
        drop(second.1);
    });
    drop(first.1);
    for _ in 0..3 {
        assert!(ended.recv().await.unwrap().is_err(), "the handler read a clean end");
    }
}
