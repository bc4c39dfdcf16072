//! No close hangs, nor any call that it meets. `scripts/check-closes` runs this for longer.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use lanebreak::{Bytes, CallError, Endpoint, Failure, Handler, Refusal};
use lanebreak_stream::{Client, Server};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

use crate::{builder, repeat};

/// Which end closes first.
#[derive(Clone, Copy, Debug, PartialEq)]
enum First {
    /// The caller is its own server.
    Both,
    Caller,
    Server,
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_close_amid_short_and_long_calls_ends_them_all() {
    let rounds = std::env::var("CLOSES").map_or(100, |count| count.parse().unwrap());
    let pattern = Bytes::from_iter((0..2_000_000).map(|at| (at % 251) as u8));
    for round in 0..rounds {
        for first in [First::Both, First::Caller, First::Server] {
            let closing = close_amid_calls(first, Duration::from_micros(round % 50 * 300), &pattern);
            timeout(Duration::from_secs(60), closing).await.unwrap_or_else(|_| panic!("{first:?} hangs"));
        }
    }
}

async fn close_amid_calls(first: First, after: Duration, pattern: &Bytes) {
    let server = (builder().handle("long", Server::new(repeat).handler()))
        .handle("echo", Handler::tokio(async |request: lanebreak::Request| Ok(request.body().clone())));
    let server = server.bind("127.0.0.1:0").unwrap();
    let caller = if first == First::Both { server.clone() } else { builder().bind("127.0.0.1:0").unwrap() };
    let (mut calls, peer) = (JoinSet::new(), server.address());
    for length in [100, 300_000, pattern.len()] {
        let caller = caller.clone();
        calls.spawn(until_closed(pattern.slice(..length), move |request| {
            let call = caller.call_into(peer, "echo", request, vec![0; length]);
            async { Ok(call.await?.0.into()) }
        }));
    }
    let client = Client::new(&caller, peer, "long");
    calls.spawn(until_closed(pattern.slice(..300_000), move |request| {
        let client = client.clone();
        async move { client.call(request).await }
    }));

    sleep(after).await;
    if first == First::Server {
        close(server.clone()).await;
    }
    close(caller).await;
    calls.join_all().await;
    close(server).await;
}

async fn until_closed<F: Future<Output = Result<Bytes, CallError>>>(
    request: Bytes,
    call: impl Fn(Bytes) -> F,
) {
    loop {
        match call(request.clone()).await {
            Ok(response) => assert!(response == request),
            Err(error) if error.failure == Failure::NotExecuted(Refusal::Closed) => return,
            Err(_) => {}
        }
    }
}

async fn close(endpoint: Endpoint) {
    spawn_blocking(move || endpoint.close()).await.unwrap();
}

#[tokio::test]
async fn a_close_drops_the_handlers_of_its_streams_and_none_panics() {
    let (pair, (mut sender, requests)) = (crate::Pair::new(), lanebreak_stream::channel());
    sender.send("hang").await.unwrap();
    let _reading = pair.client().with_timeout(Duration::from_secs(60)).open(requests).await.unwrap();
    crate::eventually(|| pair.counts.begun.load(SeqCst) == 1).await;
    pair.serving.close();
    pair.keeps_nothing().await;
    assert_eq!(pair.counts.panicked.load(SeqCst), 0);
}
