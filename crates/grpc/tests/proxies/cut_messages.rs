//! A response that fails in the middle of a message, and a request that is cancelled before its own.

use std::io::ErrorKind;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, stream};
use http::Response;
use http_body::Frame;
use lanebreak_grpc_testbed::talk_client::TalkClient;
use lanebreak_grpc_testbed::{Ending, Note, Record, Witness, eventually};
use lanebreak_test_support::expect_failure;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;
use tonic::{Code, Status};
use tower::{Service, ServiceExt};

use crate::raw::{DATA, END_HEADERS, END_STREAM, HEADERS, RST_STREAM, SETTINGS, frame};
use crate::support::{
    Frames, Process, answering, block_on, listener, message, plain, post, proxy_in, serve, soon,
};

const STATUS_200: &[u8] = b"\x88";
const WINDOW_UPDATE: u8 = 8;
/// The prefix of the false message with which an upload to a C core is cut.
const CUT: &[u8] = b"\x01\0\0\0\x10";

#[tokio::test]
async fn a_failure_in_a_message_of_40_mib_reaches_the_client_as_it_is() {
    let server = serve(answering(|| {
        let prefix = Bytes::from_static(&[0, 3, 0, 0, 0]);
        let data = std::iter::once(prefix).chain(vec![Bytes::from(vec![0; 1 << 20]); 40]);
        Response::new(Frames::of(stream::iter(
            data.map(Frame::data).map(Ok).chain([Err(Status::unknown("cut"))]),
        )))
    }));
    let mut client = TalkClient::new(plain(proxy_in(&server).await)).max_decoding_message_size(usize::MAX);
    let status = soon(client.say(Note::default())).await.unwrap_err();
    assert_eq!((status.code(), status.message()), (Code::Unknown, "cut"));
}

/// The kind and the flags of the next frame that is on a stream.
async fn next_of_a_call(socket: &mut TcpStream) -> (u8, u8) {
    loop {
        let mut head = [0; 9];
        socket.read_exact(&mut head).await.unwrap();
        let length = u32::from_be_bytes([0, head[0], head[1], head[2]]);
        socket.read_exact(&mut vec![0; length as usize]).await.unwrap();
        if head[5..] != [0; 4] {
            return (head[3], head[4]);
        }
    }
}

/// Takes a connection, and reads its first request.
async fn greet_as_a_c_core(listener: &TcpListener) -> TcpStream {
    const C_CORES_SETTING: &[u8] = b"\xfe\x03\0\0\0\x01";
    let (mut socket, _) = listener.accept().await.unwrap();
    socket.read_exact(&mut [0; 24]).await.unwrap();
    let greeting = [frame(SETTINGS, 0, 0, C_CORES_SETTING), frame(SETTINGS, 1, 0, &[])];
    socket.write_all(&greeting.concat()).await.unwrap();
    while next_of_a_call(&mut socket).await != (DATA, END_STREAM) {}
    socket
}

/// grpcio's asyncio server takes a head and a reset for a whole upload of no messages.
#[tokio::test]
async fn a_whole_request_that_is_cancelled_as_it_starts_reaches_a_c_core_before_its_reset() {
    let (listener, address) = listener().await;
    let mut upstream = plain(address);
    let mut call =
        || upstream.call(post("/upload").map(|()| tonic::body::Body::new("\0\0\0\0\0".to_string())));

    // The first call leaves a connection, on which the second starts at its first poll.
    let serving = async {
        let mut socket = greet_as_a_c_core(&listener).await;
        socket.write_all(&frame(HEADERS, END_HEADERS | END_STREAM, 1, STATUS_200)).await.unwrap();
        socket
    };
    let (first, mut socket) = soon(async { tokio::join!(call(), serving) }).await;
    drop(first.unwrap());
    assert!(call().now_or_never().is_none());
    for expected in [(HEADERS, END_HEADERS), (DATA, END_STREAM), (RST_STREAM, 0)] {
        assert_eq!(soon(next_of_a_call(&mut socket)).await, expected);
    }
}

/// A call to a server that has the C core's setting, which has read all of the request. The server answers no probe.
async fn call_a_c_core() -> (impl Future, TcpStream) {
    let (listener, address) = listener().await;
    let request = post("/upload").map(|()| tonic::body::Body::new("\0\0\0\0\0".to_string()));
    let mut call = plain(address).call(request);
    tokio::select! {
        _ = &mut call => unreachable!("nobody has answered"),
        socket = soon(greet_as_a_c_core(&listener)) => (call, socket),
    }
}

/// Reads what the proxy has written, and returns whether it has closed the connection.
fn is_closed(socket: &TcpStream) -> bool {
    loop {
        match socket.try_read(&mut [0; 1 << 10]) {
            Ok(1..) => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => return false,
            _ => return true,
        }
    }
}

/// The core notices a closed connection before it has read what came earlier. Only the answer to a probe shows that it has.
#[tokio::test]
async fn a_cancelled_calls_connection_stays_while_a_c_core_that_is_behind_says_other_things() {
    let (call, mut socket) = call_a_c_core().await;
    drop(call);
    for _ in 0..10 {
        let _ = socket.write_all(&frame(WINDOW_UPDATE, 0, 0, &[0, 0, 0, 1])).await;
        sleep(Duration::from_millis(50)).await;
    }
    assert!(!is_closed(&socket));
}

/// If it woke to a closed connection, the core would fail a read that was waiting.
#[tokio::test]
async fn a_cancelled_calls_connection_stays_however_long_a_c_core_is_frozen() {
    let (call, socket) = call_a_c_core().await;
    drop(call);
    tokio::time::pause();
    sleep(Duration::from_secs(3_600)).await;
    assert!(!is_closed(&socket));
}

/// On a runtime with several workers the connection's task can outlive the upload's by chance. Here it is on another runtime.
#[tokio::test]
async fn an_upload_whose_runtime_shuts_down_does_not_look_complete() {
    let (server, proxy, witness) = (Process::start(), Process::start(), Witness::default());
    let mut client = TalkClient::new(plain(server.serve(&witness, tonic::transport::Server::builder())));
    client.say(Witness::request(1, Note::default())).await.unwrap();

    let upload = stream::iter([Note::new(2, 0, 10)]).chain(stream::pending());
    proxy.runtime.spawn(async move { client.gather(Witness::request(2, upload)).await });
    let has_read = |record: &Record| record.call == 2 && record.notes_read == 1;
    eventually("the handler reads", async || witness.records().iter().any(has_read)).await;
    drop(proxy);
    assert_ne!(witness.ending(2).await, Ending::Finished);
}

/// The data that a C core gets of an upload with no standby, whose runtime shuts down once `first` has begun to arrive. With it
/// is whether the stream was reset.
fn upload_until_shutdown(first: Bytes) -> (Vec<u8>, bool) {
    const UPLOAD: u32 = 3;
    block_on(soon(async {
        let ((listener, address), proxy) = (listener().await, Process::start());
        let frames = Frames::of(stream::iter([Ok(Frame::data(first))]).chain(stream::pending()));
        let request = post("/upload").map(|()| tonic::body::Body::new(frames));
        let call = proxy.runtime.spawn(plain(address).oneshot(request));
        // The first request asks which compression it has.
        let mut socket = greet_as_a_c_core(&listener).await;
        socket.write_all(&frame(HEADERS, END_HEADERS | END_STREAM, 1, STATUS_200)).await.unwrap();
        while next_of_a_call(&mut socket).await.0 != HEADERS {}

        let (mut proxy, mut data, mut head) = (Some((proxy, call)), Vec::new(), [0; 9]);
        while socket.read_exact(&mut head).await.is_ok() {
            let mut payload = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
            match (socket.read_exact(&mut payload).await, head[3]) {
                (Ok(_), DATA) => data.extend(payload),
                (Ok(_), RST_STREAM) => return (data, true),
                _ => continue,
            }
            if let Some((proxy, call)) = proxy.take() {
                drop(proxy);
                let _ = call.await;
                let windows = [0, UPLOAD].map(|stream| frame(WINDOW_UPDATE, 0, stream, &[0, 16, 0, 0]));
                let _ = socket.write_all(&windows.concat()).await;
            }
        }
        (data, false)
    }))
}

#[test]
fn with_no_standby_an_upload_whose_runtime_shuts_down_between_messages_is_cut() {
    let (data, is_reset) = upload_until_shutdown(message(b"ab"));
    assert!(data.starts_with(&[&message(b"ab"), CUT].concat()) && is_reset, "it got {}", data.escape_ascii());
}

/// It is longer than the server's first window.
fn long_message() -> Bytes {
    message(&[7; 100_000])
}

#[test]
fn a_runtimes_shutdown_puts_no_cut_within_a_message() {
    let ((data, _), message) = (upload_until_shutdown(long_message()), long_message());
    assert!(message.starts_with(&data) || data.starts_with(&message));
}

#[test]
fn with_no_standby_an_upload_whose_runtime_shuts_down_within_a_message_is_cut() {
    expect_failure("bug-grpcio-took-a-cut-upload-for-a-whole-one", "its connection only closed", || {
        let (data, is_reset) = upload_until_shutdown(long_message());
        assert!(data.starts_with(&[&long_message(), CUT].concat()) && is_reset, "its connection only closed");
    });
}
