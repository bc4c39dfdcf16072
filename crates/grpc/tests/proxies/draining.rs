//! The inlet, once it has been told to stop.

use std::time::Duration;

use futures_util::future::join_all;
use futures_util::stream;
use http::Response;
use http_body::Frame;
use lanebreak_grpc::proxy::Inlet;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::raw;
use crate::support::{
    Frames, Process, answering, channel_to, h2_client, listener, message, post, reader, serve, soon,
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
