//! Unary calls for other languages. The tests of `go/lbgrpc` run this code too.

use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, mpsc};
use std::thread::sleep;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use http::HeaderMap;
use lanebreak::{Bytes, Endpoint, Key, Peer, ToPeer};
use lanebreak_grpc::Server;
use lanebreak_grpc::unary::{self, Call};
use tokio::runtime::Builder;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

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
    // With such a deadline, each leg is one Lanebreak call, and one more to close it. A new server refuses each leg once, and
    // so tells its name.
    for (is_new, calls_per_leg) in [(false, 2), (true, 3)] {
        let (arrive, mut arrivals) = unbounded_channel();
        let [peer, backup] = [(); 2].map(|()| serve(("127.0.0.1", 0), &arrive));
        let client = builder().bind("127.0.0.1:0").unwrap();
        let addresses = [peer.address(), backup.address()];
        if !is_new {
            answered_hedge(&client, [addresses[0]; 2], &mut arrivals).await;
        }
        let earlier = peer.stats().counters.requests_dispatched;
        let call = call_within(Duration::from_millis(1_800));
        join_all((0..CALLS).map(|_| unary::hedge(&call, &client, &addresses[0], &addresses[1]))).await;
        let requests = peer.stats().counters.requests_dispatched - earlier;
        assert!((1..(calls_per_leg + 1) * CALLS).contains(&requests), "{requests}, is_new: {is_new}");
    }
}

/// Gives its requests to `arrive`.
fn serve(address: (&str, u16), arrive: &UnboundedSender<unary::Request>) -> Endpoint {
    let arrive = arrive.clone();
    let server = unary::serve(1 << 20, move |request| _ = arrive.send(request));
    builder().handle(unary::METHOD, server.handler()).bind(address).unwrap()
}

fn builder() -> lanebreak::Builder {
    Endpoint::builder().keys(Key::from([7; 32]))
}

fn call_within(timeout: Duration) -> Call {
    let (method, deadline) = ("/a.B/C".parse().unwrap(), Some(Instant::now() + timeout));
    Call { method, headers: HeaderMap::new(), message: Bytes::from_static(&[0; 5]), deadline }
}

/// Makes a hedged call to 127.0.0.1 and 127.0.0.2. Its server is at `ip` until it has the request, and then gives way to one at both.
/// The `blocker` is given the port, and what it returns is kept until then.
async fn hedge_across_a_restart<T>(ip: &str, blocker: impl FnOnce(u16) -> T) {
    let (arrive, mut arrivals) = unbounded_channel();
    let (first, client) = (serve((ip, 0), &arrive), builder().bind("127.0.0.3:0").unwrap());
    let port = first.address().port();
    let ([peer, backup], blocker) =
        ([1, 2].map(|host| SocketAddr::from(([127, 0, 0, host], port))), blocker(port));
    let call = call_within(Duration::from_secs(5));
    let restart = async {
        let request = arrivals.recv().await;
        first.close();
        drop(blocker);
        (request, serve(("0.0.0.0", port), &arrive))
    };
    let (answer, _kept) = tokio::join!(unary::hedge(&call, &client, &peer, &backup), restart);
    assert!(arrivals.is_empty(), "the successor ran it too");
    assert_eq!(answer.trailers[lanebreak_grpc::OUTCOME_KEY], "unknown");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_successor_with_both_addresses_does_not_repeat_a_hedged_call() {
    hedge_across_a_restart("0.0.0.0", drop).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_successor_does_not_run_a_late_first_leg_whose_second_has_run() {
    hedge_across_a_restart("127.0.0.2", |port| UdpSocket::bind(("127.0.0.1", port)).unwrap()).await;
}

/// A server of the format before this one ran a leg whichever server that named, so its successor could not know of the run.
#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_ignores_the_names_of_legs_runs_none() {
    let runs = Arc::new(AtomicUsize::new(0));
    let counter = runs.clone();
    let careless = Server::new(tower::service_fn(move |_| {
        counter.fetch_add(1, SeqCst);
        async { Err::<http::Response<tonic::body::Body>, _>(tonic::Status::aborted("it ran")) }
    }));
    let old = builder().handle("lanebreak.grpc.unary.2", careless.handler()).bind("127.0.0.1:0").unwrap();
    let (client, call) = (builder().bind("127.0.0.1:0").unwrap(), call_within(Duration::from_secs(20)));
    let answer = unary::hedge(&call, &client, &old.address(), &old.address()).await;
    assert_eq!(runs.load(SeqCst), 0);
    assert_eq!(answer.trailers[lanebreak_grpc::OUTCOME_KEY], "not-executed");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_peer_runs_a_first_leg_whose_backup_is_down() {
    let ((arrive, mut arrivals), client) = (unbounded_channel(), builder().bind("127.0.0.1:0").unwrap());
    let silent = UdpSocket::bind("127.0.0.1:0").unwrap();
    let (backup, mut port) = (silent.local_addr().unwrap(), 0);
    for _ in 0..2 {
        let server = serve(("127.0.0.2", port), &arrive);
        port = server.address().port();
        assert_eq!(
            answered_hedge(&client, [server.address(), backup], &mut arrivals).await.message,
            ["done"]
        );
        server.drain().await;
        server.close();
    }
}

async fn answered_hedge(
    client: &Endpoint,
    [peer, backup]: [SocketAddr; 2],
    arrivals: &mut UnboundedReceiver<unary::Request>,
) -> unary::Answer {
    let (call, mut success) = (call_within(Duration::from_secs(20)), HeaderMap::new());
    success.insert("grpc-status", 0.into());
    let respond = async {
        while let Some(mut request) = arrivals.recv().await {
            request.responder.respond(HeaderMap::new(), "done".into(), success.clone());
        }
    };
    tokio::select! {
        answer = unary::hedge(&call, client, &peer, &backup) => answer,
        () = respond => unreachable!("the test keeps a sender"),
    }
}

#[tokio::test]
async fn a_quick_call_with_no_deadline_is_one_lanebreak_call() {
    const CALLS: u64 = 300;
    let server = unary::serve(1 << 20, |mut request| {
        request.responder.respond(HeaderMap::new(), "done".into(), HeaderMap::new());
    });
    let server = builder().handle(unary::METHOD, server.handler()).bind("127.0.0.1:0").unwrap();
    let (client, call) =
        (builder().bind("127.0.0.1:0").unwrap(), Call { deadline: None, ..call_within(Duration::ZERO) });
    for answer in join_all((0..CALLS).map(|_| call.make(&client, &server.address()))).await {
        assert_eq!(answer.message, ["done"]);
    }
    server.drain().await;
    // A few more tell the server, for many calls at once, that their answers have arrived.
    let requests = server.stats().counters.requests_dispatched;
    assert!((CALLS..CALLS * 3 / 2).contains(&requests), "{requests}");
}
