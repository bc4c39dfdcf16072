//! No close hangs, nor any call that it meets. `scripts/check-closes` runs this for longer.

use std::pin::pin;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::maybe_done;
use lanebreak::{Bytes, CallError, Endpoint, Failure, Handler, Refusal};
use lanebreak_stream::{Client, Exchange, Sender, Server, channel};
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

fn rounds() -> u64 {
    std::env::var("CLOSES").map_or(100, |count| count.parse().unwrap())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_close_amid_short_and_long_calls_ends_them_all() {
    let pattern = Bytes::from_iter((0..2_000_000).map(|at| (at % 251) as u8));
    for round in 0..rounds() {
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
    let (pair, (mut sender, requests)) = (crate::Pair::new(), channel());
    sender.send("hang").await.unwrap();
    let _reading = pair.client().with_timeout(Duration::from_secs(60)).open(requests).await.unwrap();
    crate::eventually(|| pair.counts.begun.load(SeqCst) == 1).await;
    pair.serving.close();
    pair.keeps_nothing().await;
    assert_eq!(pair.counts.panicked.load(SeqCst), 0);
}

/// How far a stream has come when its endpoint closes.
#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    /// Nobody answers its `Open`.
    Unanswered,
    /// It is anywhere between its `Open` and its trunk.
    Opening,
    /// Both of its windows fill up.
    Open,
    Draining,
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_close_amid_a_stream_in_any_state_ends_every_wait_at_both_ends() {
    for round in 0..rounds().div_ceil(4) {
        for state in [State::Unanswered, State::Opening, State::Open, State::Draining] {
            let closing = close_amid_a_stream(state, Duration::from_micros(round % 25 * 300));
            timeout(Duration::from_secs(20), closing).await.unwrap_or_else(|_| panic!("{state:?} hangs"));
        }
    }
}

async fn close_amid_a_stream(state: State, after: Duration) {
    let (handed_over, mut served) = tokio::sync::mpsc::unbounded_channel();
    let server = Server::new(move |stream: Exchange| {
        let _ = handed_over.send(stream);
        std::future::pending()
    });
    let endpoint = builder().handle("talk", server.handler()).bind("127.0.0.1:0").unwrap();
    let deaf = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let peer = if state == State::Unanswered { deaf.local_addr().unwrap() } else { endpoint.address() };
    let (client, (sender, requests)) = (Client::new(&endpoint, peer, "talk"), channel());
    // As in C, where a thread that only sends never looks at the opening again.
    let mut opening = pin!(maybe_done(client.open(requests)));
    opening.as_mut().now_or_never();
    let mut waits = JoinSet::from_iter([fill(sender)]);
    if matches!(state, State::Open | State::Draining) {
        opening.as_mut().await;
        // On a machine that stalls, the stream may have failed before its handler began.
        if let Ok(Some(Exchange { requests, responses, .. })) = timeout(crate::LONG, served.recv()).await {
            waits.spawn(async move {
                let _unread = requests;
                fill(responses).await
            });
        }
    }
    if state == State::Draining {
        waits.spawn(async move { server.drain().await });
    }

    sleep(after).await;
    close(endpoint).await;
    waits.join_all().await;
    opening.as_mut().await;
    if let Some(Ok(mut responses)) = opening.take_output() {
        while responses.recv().await.is_ok_and(|item| item.is_some()) {}
        assert!(responses.recv().await.is_err());
    }
}

async fn fill(mut sender: Sender) {
    while sender.send(vec![0; 1 << 20]).await.is_ok() {}
}
