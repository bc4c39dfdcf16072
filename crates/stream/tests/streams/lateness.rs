//! Handlers, callers and runtimes that are late.

use std::time::Instant;

use futures_util::FutureExt;

use crate::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_long_call_may_compute_before_its_first_await() {
    let (_endpoint, client) = serve(async |mut stream: Exchange| {
        tokio::task::block_in_place(|| std::thread::sleep(LONG));
        Ok(stream.responses.send("done").await?)
    });
    assert_eq!(client.call("").await.expect("both ends lived"), "done");
}

#[test]
fn a_long_call_may_begin_by_blocking_its_runtimes_only_thread() {
    for is_read_there in [false, true] {
        let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (own, server) = (
            runtime(),
            Server::new(async |mut stream: Exchange| {
                std::thread::sleep(LONG);
                Ok(stream.responses.send("done").await?)
            }),
        );
        let handler = match is_read_there {
            true => own.block_on(async { server.handler() }),
            false => server.handler_on(own.handle().clone()),
        };
        let serving = builder().handle("talk", handler).bind("127.0.0.1:0").unwrap();
        std::thread::spawn(move || own.block_on(std::future::pending::<()>()));
        runtime().block_on(async {
            let client = Client::new(&builder().bind("127.0.0.1:0").unwrap(), serving.address(), "talk");
            assert_eq!(client.call("").await.expect("both ends lived"), "done");
        });
    }
}

#[tokio::test]
async fn a_stream_lives_while_the_future_that_opens_it_is_not_polled_and_ends_when_that_is_dropped() {
    let pair = Pair::new();
    let client = pair.client();
    let (mut kept, mut dropped) = (Box::pin(client.stream("count")), Box::pin(client.stream("hang")));
    let opened = (&mut kept).now_or_never();
    assert!((&mut dropped).now_or_never().is_none());
    eventually(|| pair.counts.begun.load(SeqCst) == 2).await;
    drop(dropped);
    sleep(LONG).await;
    let opened = if let Some(opened) = opened { opened } else { kept.await };
    expect(&mut opened.unwrap(), 0..20).await;
    pair.keeps_nothing().await;
}

/// A server on a runtime that does nothing until it is told to. Each handler gives its deadline.
fn late_server() -> (tokio::runtime::Runtime, Endpoint, std::sync::mpsc::Receiver<Instant>) {
    let late = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (begins, begun) = std::sync::mpsc::channel();
    let server = Server::new(move |stream: Exchange| {
        begins.send(stream.deadline.unwrap()).unwrap();
        std::future::ready(Ok(()))
    });
    let handler = server.handler_on(late.handle().clone());
    (late, builder().handle("talk", handler).bind("127.0.0.1:0").unwrap(), begun)
}

fn run_briefly(runtime: tokio::runtime::Runtime) {
    let running = move || runtime.block_on(async { sleep(Duration::from_millis(200)).await });
    std::thread::spawn(running).join().unwrap();
}

#[tokio::test]
async fn a_handler_on_a_late_runtime_does_not_start_after_its_stream_has_timed_out() {
    let (late, endpoint, begun) = late_server();
    let client = Client::new(&endpoint, endpoint.address(), "talk").with_timeout(Duration::from_millis(300));
    client.call("").await.unwrap_err();
    sleep(Duration::from_millis(300)).await;
    run_briefly(late);
    assert!(begun.try_recv().is_err(), "the handler began");
}

#[tokio::test]
async fn a_handlers_deadline_counts_the_time_that_its_stream_has_waited() {
    const TIMEOUT: Duration = Duration::from_secs(60);
    const WAIT: Duration = Duration::from_millis(800);
    let (late, endpoint, begun) = late_server();
    let client = Client::new(&endpoint, endpoint.address(), "talk").with_timeout(TIMEOUT);
    let (before, mut call) = (Instant::now(), Box::pin(client.call("")));
    assert!((&mut call).now_or_never().is_none());
    let after = Instant::now();
    sleep(WAIT).await;
    run_briefly(late);
    let expected = before + TIMEOUT - WAIT / 2..after + TIMEOUT + WAIT / 2;
    assert!(expected.contains(&begun.try_recv().unwrap()));
}

/// The server's runtime never comes to the handler.
#[tokio::test]
async fn a_stream_that_is_cancelled_before_its_handler_has_begun_is_not_said_to_have_run() {
    let (late, endpoint, begun) = late_server();
    let (client, (sender, requests)) = (Client::new(&endpoint, endpoint.address(), "talk"), channel());
    let mut responses = client.open(requests).await.unwrap();
    drop(sender);
    let outcome = responses.recv().await.unwrap_err().outcome();
    assert_eq!((outcome, begun.try_recv().ok()), (Outcome::Unknown, None));
    late.shutdown_background();
}

/// As when the server's runtime shuts down between the two.
#[tokio::test]
async fn an_open_that_was_begun_and_dropped_does_not_show_that_its_streams_handler_ran() {
    let dropping = Handler::deferred(|_, responder| drop(responder)).for_streams();
    let endpoint = builder().handle("talk", dropping).bind("127.0.0.1:0").unwrap();
    let error = Client::new(&endpoint, endpoint.address(), "talk").call("").await.unwrap_err();
    assert_eq!(error.outcome(), Outcome::Unknown);
}

#[tokio::test]
async fn a_long_call_may_wait_behind_a_handler_that_blocks_the_only_thread() {
    let own = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (begun, release) = (Arc::<AtomicU64>::default(), Arc::new(std::sync::Barrier::new(2)));
    let (counted, released) = (begun.clone(), release.clone());
    let server = Server::new(move |mut stream: Exchange| {
        if counted.fetch_add(1, SeqCst) == 0 {
            released.wait();
        }
        async move { Ok(stream.responses.send("done").await?) }
    });
    let serving = builder().handle("talk", server.handler_on(own.handle().clone())).bind("127.0.0.1:0");
    let (serving, calling) = (serving.unwrap(), builder().bind("127.0.0.1:0").unwrap());
    std::thread::spawn(move || own.block_on(std::future::pending::<()>()));
    let client = Client::new(&calling, serving.address(), "talk");

    let (first, second) = tokio::join!(client.call(""), async {
        eventually(|| begun.load(SeqCst) == 1).await;
        let mut call = Box::pin(client.call(""));
        let early = timeout(4 * LONG, &mut call).await;
        release.wait();
        if let Ok(result) = early { result } else { call.await }
    });
    assert_eq!(first.unwrap(), "done");
    assert_eq!(client.call("").await.unwrap(), "done");
    assert_eq!(second.expect("both ends lived"), "done");
}

#[test]
fn a_stream_lives_while_its_clients_runtime_does_not_run() {
    let (servers, mut clients) =
        (tokio::runtime::Runtime::new().unwrap(), tokio::runtime::Builder::new_current_thread());
    let clients = clients.enable_all().build().unwrap();
    let server = Server::new(async |mut stream: Exchange| {
        sleep(Duration::from_secs(1)).await;
        Ok(stream.responses.send("done").await?)
    });
    let serving = servers.block_on(async { builder().handle("talk", server.handler()).bind("127.0.0.1:0") });
    let (serving, calling) = (serving.unwrap(), builder().bind("127.0.0.1:0").unwrap());
    let client = Client::new(&calling, serving.address(), "talk");
    clients.block_on(async {
        let mut open = client.stream("").await.unwrap();
        let (opening, ()) = tokio::join!(client.call(""), async { std::thread::sleep(2 * LONG) });
        assert_eq!(open.recv().await.expect("it was open").unwrap(), "done");
        assert_eq!(opening.expect("its `Open` had left"), "done");
    });
}

#[test]
fn a_stream_that_waits_for_its_servers_runtime_does_not_start_after_a_close() {
    let own = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let begun = Arc::<AtomicU64>::default();
    let counted = begun.clone();
    let server = Server::new(move |_: Exchange| {
        let counted = counted.clone();
        async move { (counted.fetch_add(1, SeqCst), Ok(())).1 }
    });
    let serving = builder().handle("talk", server.handler_on(own.handle().clone())).bind("127.0.0.1:0");
    let (serving, calling) = (serving.unwrap(), builder().bind("127.0.0.1:0").unwrap());
    let (client, clients) =
        (Client::new(&calling, serving.address(), "talk"), tokio::runtime::Runtime::new());
    let _open = clients.as_ref().unwrap().block_on(client.stream("")).unwrap();
    serving.close();
    own.block_on(async { sleep(Duration::from_millis(100)).await });
    assert_eq!(begun.load(SeqCst), 0);
}

/// The `Open` is in time. The stream's handler would start after its client's deadline, but before one that is counted from the
/// `Open`'s arrival.
#[tokio::test]
async fn a_handler_does_not_start_late_if_its_open_was_held_on_its_way() {
    let late = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let begun = Arc::<AtomicU64>::default();
    let counted = begun.clone();
    let server = Server::new(move |_| std::future::ready(Ok(_ = counted.fetch_add(1, SeqCst))));
    let relay = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let alias = relay.local_addr().unwrap();
    let serving = builder().alias(alias).handle("talk", server.handler_on(late.handle().clone()));
    let endpoint = serving.bind("127.0.0.1:0").unwrap();
    lanebreak_test_support::hold_a_request(relay, endpoint.address(), Duration::from_millis(300));
    let client = Client::new(&endpoint, alias, "talk").with_timeout(Duration::from_millis(500));
    client.call(vec![0; lanebreak_test_support::HELD_BYTES]).await.unwrap_err();
    sleep(Duration::from_millis(150)).await;
    run_briefly(late);
    assert_eq!(begun.load(SeqCst), 0);
}
