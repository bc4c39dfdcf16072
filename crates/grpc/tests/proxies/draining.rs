//! The inlet, once it has been told to stop.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{FutureExt, StreamExt, stream};
use http::Response;
use http_body::Frame;
use lanebreak_grpc::proxy::Inlet;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep};

use crate::raw;
use crate::support::{
    Frames, Process, answering, channel_to, h2_client, listener, message, post, read_all, reader, serve, soon,
};

/// It waits for seconds, so the three cases run side by side.
#[tokio::test]
async fn a_drain_waits_for_a_client_that_has_yet_to_read_and_for_no_silent_connection() {
    let silent = join_all([Vec::new(), raw::preface()].map(ends_beside_a_connection_that_has_said));
    tokio::join!(silent, waits_for_a_paused_client());
}

async fn ends_beside_a_connection_that_has_said(said: Vec<u8>) {
    let (server, (listener, address)) = (serve(reader()), listener().await);
    let mut silent = TcpStream::connect(address).await.unwrap();
    silent.write_all(&said).await.unwrap();
    soon(Inlet::new(listener, channel_to(&server)).serve_with_shutdown(sleep(Duration::from_millis(200))))
        .await;
}

/// The whole response fits in the inlet's socket, and not in the client's.
async fn waits_for_a_paused_client() {
    const LENGTH: usize = 100_000;
    let server = serve(answering(|| {
        let late =
            async { (sleep(Duration::from_millis(300)).await, Ok(Frame::data(message(&[1; LENGTH])))).1 };
        Response::new(Frames::of(stream::once(late)))
    }));
    let ((listener, address), (stop, stopped)) = (listener().await, oneshot::channel::<()>());
    let inlet = tokio::spawn(
        Inlet::new(listener, channel_to(&server)).serve_with_shutdown(async { _ = stopped.await }),
    );
    let (client, (answered, is_answered)) = (Process::start(), oneshot::channel());
    let reading = client.runtime.spawn(async move {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4_096).unwrap();
        let mut windows = h2::client::Builder::new();
        windows.initial_window_size(1 << 20).initial_connection_window_size(1 << 20);
        let mut client = h2_client(socket.connect(address).await.unwrap(), &windows).await;
        let mut body = client.send_request(post("/"), true).unwrap().0.await.unwrap().into_body();
        let (_, mut length) = (answered.send(()), 0);
        while let Some(data) = body.data().await {
            length += data.expect("the end of the response was lost").len();
        }
        length
    });
    is_answered.await.unwrap();
    let _pause = client.pause(Duration::from_millis(7_500)).await;
    drop(stop);
    assert_eq!(soon(reading).await.unwrap(), 5 + LENGTH);
    soon(inlet).await.unwrap();
}

/// The short response fits in the inlet's socket. The long one is held up by the client's window, or by the socket.
#[tokio::test]
async fn a_drain_does_not_wait_for_a_paused_client_past_its_deadline() {
    let cases = [(100_000, 1 << 20), (10_000_000, 1 << 16), (10_000_000, 1 << 30)];
    join_all(cases.map(|(length, window)| ends_beside_a_paused_client(length, window))).await;
}

async fn ends_beside_a_paused_client(length: usize, window_bytes: u32) {
    let (pausing, paused) = watch::channel(false);
    let calls = Arc::new(AtomicUsize::new(0));
    let server = serve(answering(move || {
        let (mut paused, nth) = (paused.clone(), calls.fetch_add(1, SeqCst));
        let late = async move {
            paused.wait_for(|&is_paused| is_paused).await.unwrap();
            Ok(Frame::data(message(&vec![1; length])))
        };
        Response::new(Frames::of(stream::once(late).take(nth)))
    }));
    let ((listener, address), (stop, stopped)) = (listener().await, oneshot::channel::<()>());
    let inlet =
        tokio::spawn(Inlet::new(listener, channel_to(&server)).serve_with_shutdown(stopped.map(drop)));
    let client = Process::start();
    let calling = client.runtime.spawn(async move {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4_096).unwrap();
        let mut windows = h2::client::Builder::new();
        windows.initial_window_size(window_bytes).initial_connection_window_size(window_bytes);
        let mut client = h2_client(socket.connect(address).await.unwrap(), &windows).await;
        // A call with no deadline is no reason to wait once it has been read.
        read_all(client.send_request(post("/"), true).unwrap().0).await.unwrap();
        let mut request = post("/");
        request.headers_mut().insert("grpc-timeout", "3S".parse().unwrap());
        (client.send_request(request, true).unwrap().0.await.unwrap(), client)
    });
    let _call = soon(calling).await.unwrap();
    let _pause = client.pause(Duration::from_secs(3_600)).await;
    pausing.send_replace(true);
    drop(stop);
    soon(inlet).await.unwrap();
}

#[tokio::test]
async fn an_idle_connection_that_does_not_answer_holds_up_a_drain_for_under_two_seconds() {
    let (server, (listener, address), (stop, stopped)) =
        (serve(reader()), listener().await, oneshot::channel::<()>());
    let inlet =
        tokio::spawn(Inlet::new(listener, channel_to(&server)).serve_with_shutdown(stopped.map(drop)));
    let (mut idle, mut heard) = (TcpStream::connect(address).await.unwrap(), Vec::new());
    idle.write_all(&raw::preface()).await.unwrap();
    while !heard.ends_with(&raw::frame(raw::SETTINGS, 1, 0, &[])) {
        heard.push(soon(idle.read_u8()).await.unwrap());
    }
    tokio::time::pause();
    let began = Instant::now();
    drop(stop);
    soon(inlet).await.unwrap();
    assert!(began.elapsed() < Duration::from_secs(2), "{:?}", began.elapsed());
}
