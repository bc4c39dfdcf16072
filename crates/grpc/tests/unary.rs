//! Unary calls for other languages. The tests of `go/lbgrpc` run this code too.

use std::net::SocketAddr;
use std::sync::mpsc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use http::HeaderMap;
use lanebreak::{Bytes, Endpoint, Key, Peer, ToPeer};
use lanebreak_grpc::unary::{self, Call};
use tokio::runtime::Builder;

/// Makes each new call cost its thread a millisecond, so that a flood saturates it on any machine.
struct Costly(SocketAddr);

impl ToPeer for Costly {
    fn to_peer(&self) -> Peer<'_> {
        sleep(Duration::from_millis(1));
        Peer::Address(self.0)
    }
}

#[test]
fn a_call_that_has_begun_outlasts_a_flood_of_new_calls_at_its_client() {
    let [serving, calling] =
        [(); 2].map(|()| Builder::new_multi_thread().worker_threads(1).enable_time().build().unwrap());
    let (arrive, arrivals) = mpsc::channel();
    let server = unary::serve(1 << 20, move |request| _ = arrive.send(request));
    let builder = || Endpoint::builder().keys(Key::from([7; 32]));
    let server = builder().handle(unary::METHOD, server.handler_on(serving.handle().clone()));
    let (server, client) = (server.bind("127.0.0.1:0").unwrap(), builder().bind("127.0.0.1:0").unwrap());
    let start = || {
        let (client, peer) = (client.clone(), Costly(server.address()));
        let (method, message) = ("/a.B/C".parse().unwrap(), Bytes::from_static(&[0; 5]));
        let call = Call { method, headers: HeaderMap::new(), message, deadline: None };
        calling.spawn(async move { call.make(&client, &peer).await })
    };

    let (first, mut request) = (start(), arrivals.recv().unwrap());
    drop(arrivals);
    (0..12_000).for_each(|_| drop(start()));
    // That is longer than the server bears silence.
    sleep(Duration::from_secs(6));
    request.responder.respond(HeaderMap::new(), "late".into(), HeaderMap::new());
    let answer = calling.block_on(first).unwrap();
    assert_eq!(answer.message, ["late"], "{:?}", answer.trailers);
}

#[tokio::test]
async fn slow_hedged_calls_share_the_pings_of_their_peer() {
    const CALLS: u64 = 300;
    let ((arrive, _unanswered), builder) = (mpsc::channel(), || Endpoint::builder().keys(Key::from([7; 32])));
    let [peer, backup] = [arrive.clone(), arrive].map(|arrive| {
        let server = unary::serve(1 << 20, move |request| _ = arrive.send(request));
        builder().handle(unary::METHOD, server.handler()).bind("127.0.0.1:0").unwrap()
    });
    let (client, addresses) = (builder().bind("127.0.0.1:0").unwrap(), [peer.address(), backup.address()]);
    // With such a deadline, each leg is one Lanebreak call, and one more to close it.
    let (method, deadline) = ("/a.B/C".parse().unwrap(), Some(Instant::now() + Duration::from_millis(1_800)));
    let call = Call { method, headers: HeaderMap::new(), message: Bytes::from_static(&[0; 5]), deadline };
    join_all((0..CALLS).map(|_| unary::hedge(&call, &client, &addresses[0], &addresses[1]))).await;
    let requests = peer.stats().counters.requests_dispatched;
    assert!((1..3 * CALLS).contains(&requests), "{requests}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_successor_with_both_addresses_does_not_repeat_a_hedged_call() {
    let ((arrive, mut arrivals), key) = (tokio::sync::mpsc::unbounded_channel(), Key::from([7; 32]));
    let serve = |port: u16| {
        let arrive = arrive.clone();
        let server = unary::serve(1 << 20, move |request| _ = arrive.send(request));
        Endpoint::builder()
            .keys(key.clone())
            .handle(unary::METHOD, server.handler())
            .bind(("0.0.0.0", port))
            .unwrap()
    };
    let (first, client) = (serve(0), Endpoint::builder().keys(key.clone()).bind("127.0.0.1:0").unwrap());
    let port = first.address().port();
    let [peer, backup] = [1, 2].map(|host| SocketAddr::from(([127, 0, 0, host], port)));
    let (method, deadline) = ("/a.B/C".parse().unwrap(), Some(Instant::now() + Duration::from_secs(5)));
    let call = Call { method, headers: HeaderMap::new(), message: Bytes::from_static(&[0; 5]), deadline };
    let restart = async {
        let request = arrivals.recv().await;
        first.close();
        (request, serve(port))
    };
    let (answer, _kept) = tokio::join!(unary::hedge(&call, &client, &peer, &backup), restart);
    assert!(arrivals.is_empty(), "the successor ran it too");
    assert_eq!(answer.trailers[lanebreak_grpc::OUTCOME_KEY], "unknown");
}
