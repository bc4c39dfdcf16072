//! The frames that `proxy out` sends to a stand-in for gRPC's C core, with and without the interceptor.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{FutureExt, Stream, StreamExt, stream};
use http::Request;
use http_body::Frame;
use lanebreak_grpc::proxy::Upstream;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tonic::body::Body;
use tonic::{Code, Status};
use tower::ServiceExt;

use crate::raw::{DATA, END_HEADERS, END_STREAM, HEADERS, RST_STREAM, SETTINGS, frame};
use crate::support::{Frames, Process, listener, message, post, soon, verdict};

const ACK: u8 = 1;
const WINDOW_UPDATE: u8 = 8;
const STATUS_200: &[u8] = b"\x88";
const C_CORES_SETTING: &[u8] = b"\xfe\x03\0\0\0\x01";
/// Frames of 4 MiB, which is also what a C core with `grpc.http2.true_binary` off allows.
const LONG_FRAMES: &[u8] = b"\0\x05\0\x40\0\0";
const INTERCEPTOR: &[u8] = b"uploads are checked";

/// The server's end of a connection. It answers the proxy's `SETTINGS` only while it reads.
struct Core(TcpStream);

#[derive(Debug, PartialEq)]
enum Ending {
    EndStream,
    Reset(h2::Reason),
    Closed,
}

const RESET: Ending = Ending::Reset(h2::Reason::INTERNAL_ERROR);

impl Core {
    async fn accept(listener: &TcpListener) -> Self {
        Self::accept_with(listener, C_CORES_SETTING).await
    }

    async fn accept_with(listener: &TcpListener, settings: &[u8]) -> Self {
        let (mut socket, _) = soon(listener.accept()).await.unwrap();
        socket.set_nodelay(true).unwrap();
        socket.read_exact(&mut [0; 24]).await.unwrap();
        socket.write_all(&frame(SETTINGS, 0, 0, settings)).await.unwrap();
        Self(socket)
    }

    /// The kind, flags, stream and payload of the next frame that is on a stream.
    async fn next(&mut self) -> Option<(u8, u8, u32, Vec<u8>)> {
        let began = Instant::now();
        loop {
            assert!(began.elapsed() < Duration::from_secs(20), "the proxy sends only probes");
            let mut head = [0; 9];
            soon(self.0.read_exact(&mut head)).await.ok()?;
            let mut payload = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
            self.0.read_exact(&mut payload).await.ok()?;
            match (head[3], head[4], u32::from_be_bytes(*head.last_chunk()?)) {
                (SETTINGS, 0, 0) => _ = self.0.write_all(&frame(SETTINGS, ACK, 0, &[])).await,
                (_, _, 0) => {}
                (kind, flags, stream) => return Some((kind, flags, stream, payload)),
            }
        }
    }

    /// The data that is left of a request, and how the request ended.
    async fn read_request(&mut self) -> (Vec<u8>, Ending) {
        let mut data = Vec::new();
        while let Some((kind, flags, stream, payload)) = self.next().await {
            if kind == RST_STREAM {
                return (data, Ending::Reset(u32::from_be_bytes(payload.try_into().unwrap()).into()));
            }
            if kind == DATA && !payload.is_empty() {
                let length = (payload.len() as u32).to_be_bytes();
                let _ = self
                    .0
                    .write_all(&[0, stream].map(|id| frame(WINDOW_UPDATE, 0, id, &length)).concat())
                    .await;
                data.extend(payload);
            }
            if flags & END_STREAM != 0 {
                return (data, Ending::EndStream);
            }
        }
        (data, Ending::Closed)
    }

    async fn answer(&mut self, stream: u32, response: &[u8], code: Code) {
        let code = (code as i32).to_string();
        let trailers = [b"\0\x0bgrpc-status", &[code.len() as u8][..], code.as_bytes()].concat();
        let frames = [
            frame(HEADERS, END_HEADERS, stream, STATUS_200),
            frame(DATA, 0, stream, &if response.is_empty() { Bytes::new() } else { message(response) }),
            frame(HEADERS, END_HEADERS | END_STREAM, stream, &trailers),
        ];
        self.0.write_all(&frames.concat()).await.unwrap();
    }

    async fn answer_probe(&mut self, stream: u32, response: &[u8], code: Code) {
        assert_eq!(self.read_request().await, (message(b"").into(), Ending::EndStream));
        self.answer(stream, response, code).await;
    }

    /// Answers the first probe with `UNIMPLEMENTED`.
    async fn lack_probe(&mut self, words: &str) {
        assert_eq!(self.read_request().await, (message(b"").into(), Ending::EndStream));
        let fields = b"\0\x0bgrpc-status\x0212\0\x0cgrpc-message";
        let block = [STATUS_200, fields, &[words.len() as u8], words.as_bytes()].concat();
        self.0.write_all(&frame(HEADERS, END_HEADERS | END_STREAM, 1, &block)).await.unwrap();
    }
}

fn guarded(server: SocketAddr) -> Upstream {
    Upstream::new(&server.to_string()).unwrap()
}

/// A request with `data`, which has already arrived, and then `rest`.
fn upload(data: &[u8], rest: impl Stream<Item = Result<Bytes, Status>> + Send + 'static) -> Request<Body> {
    let pieces = stream::iter([Ok(Bytes::copy_from_slice(data))]).chain(rest);
    post("/upload").map(|()| Body::new(Frames::of(pieces.map(|piece| piece.map(Frame::data)))))
}

fn unary() -> Request<Body> {
    upload(&message(b"one"), stream::empty())
}

fn two_messages() -> Bytes {
    [message(b"one"), message(b"two")].concat().into()
}

#[tokio::test]
async fn the_server_gets_end_stream_only_if_the_client_sent_it_wherever_the_upload_stops() {
    let (listener, address) = listener().await;
    for (length, way) in
        (0..=two_messages().len()).flat_map(|n| ["ends", "fails", "is dropped"].map(|way| (n, way)))
    {
        let (data, (stop, stopped)) = (two_messages().slice(..length), oneshot::channel());
        let rest = stopped.into_stream().filter_map(async |ending| ending.unwrap());
        let call = tokio::spawn(guarded(address).oneshot(upload(&data, rest)));
        let mut core = Core::accept(&listener).await;
        core.answer_probe(1, INTERCEPTOR, Code::Ok).await;
        assert_eq!(core.next().await.unwrap().0, HEADERS);
        match way {
            "ends" => stop.send(None).unwrap(),
            "fails" => stop.send(Some(Err(Status::cancelled("")))).unwrap(),
            _ => call.abort(),
        }
        let (got, ending) = core.read_request().await;
        if way == "ends" && length % message(b"one").len() == 0 {
            assert_eq!((got, ending), (data.into(), Ending::EndStream));
        } else {
            assert!(
                data.starts_with(&got) && ending == RESET,
                "it {way} after {length}: {got:?}, {ending:?}"
            );
        }
    }
}

#[tokio::test]
async fn the_shutdown_of_the_proxys_runtime_sends_no_end_stream_and_no_false_byte() {
    let (listener, address) = listener().await;
    // The long one outruns the server's window, so the shutdown comes within it.
    for data in [two_messages(), message(&[7; 1_000_000])] {
        let proxy = Process::start();
        let call = proxy.runtime.spawn(guarded(address).oneshot(upload(&data, stream::pending())));
        let mut core = Core::accept(&listener).await;
        core.answer_probe(1, INTERCEPTOR, Code::Ok).await;
        assert_eq!(core.next().await.unwrap().0, HEADERS);
        drop(proxy);
        let _ = call.await;
        let (got, ending) = core.read_request().await;
        assert!(data.starts_with(&got) && [Ending::Closed, RESET].contains(&ending), "{ending:?}");
    }
}

#[tokio::test]
async fn only_the_interceptors_own_answer_lets_requests_stream() {
    let (listener, address) = listener().await;
    for (response, code) in [(&b""[..], Code::Unimplemented), (b"", Code::Ok), (b"an echo", Code::Ok)] {
        let call = tokio::spawn(guarded(address).oneshot(upload(&two_messages(), stream::empty())));
        let mut core = Core::accept(&listener).await;
        core.answer_probe(1, response, code).await;
        let refusal = soon(call).await.unwrap().unwrap_err();
        assert_eq!(verdict(&refusal), (Code::FailedPrecondition, "not-executed"));
        assert!(refusal.message().contains("lanebreak.grpc.Interceptor()"), "{refusal}");
        assert!(refusal.message().ends_with("--server-checks-uploads"), "{refusal}");
        while let Some((kind, ..)) = core.next().await {
            assert_ne!(kind, HEADERS, "the call was started");
        }
    }
}

#[tokio::test]
async fn a_server_that_was_too_busy_for_the_probe_is_asked_again() {
    let (listener, address) = listener().await;
    let upstream = guarded(address);
    let call = || tokio::spawn(upstream.clone().oneshot(upload(&two_messages(), stream::empty())));
    let (first, mut core) = (call(), Core::accept(&listener).await);
    core.answer_probe(1, b"", Code::ResourceExhausted).await;
    assert_eq!(verdict(&soon(first).await.unwrap().unwrap_err()), (Code::Unavailable, "not-executed"));

    let _second = call();
    core.answer_probe(3, INTERCEPTOR, Code::Ok).await;
    assert_eq!(core.read_request().await, (two_messages().into(), Ending::EndStream));
}

#[tokio::test]
async fn a_request_of_one_message_goes_only_to_a_server_that_is_known_to_report_cuts() {
    for (settings, words, is_sound) in [
        (C_CORES_SETTING, "Method not found!", false),
        (LONG_FRAMES, "Method not found!", false),
        (LONG_FRAMES, "", false),
        (b"", "Method not found!", false),
        (C_CORES_SETTING, "unknown service lanebreak.Proxy", false),
        (LONG_FRAMES, "unknown service lanebreak.Proxy", true),
        (b"", "Method not found: lanebreak.Proxy/CheckInterceptor", true),
    ] {
        let (listener, address) = listener().await;
        let call = tokio::spawn(guarded(address).oneshot(unary()));
        let mut core = Core::accept_with(&listener, settings).await;
        core.lack_probe(words).await;
        if is_sound {
            assert_eq!(core.read_request().await, (message(b"one").into(), Ending::EndStream), "{words}");
        } else {
            let refusal = soon(call).await.unwrap().unwrap_err();
            assert_eq!(verdict(&refusal), (Code::FailedPrecondition, "not-executed"), "{words}");
            assert_eq!(core.next().await, None, "{words}");
        }
    }
}

#[tokio::test]
async fn a_server_that_greets_as_grpc_go_and_tonic_do_is_not_probed() {
    let (listener, address) = listener().await;
    let _call = tokio::spawn(guarded(address).oneshot(unary()));
    let mut server = Core::accept_with(&listener, b"\0\x05\0\0\x40\0").await;
    assert_eq!(server.read_request().await, (message(b"one").into(), Ending::EndStream));
}

#[tokio::test]
async fn the_cancellation_of_a_unary_call_waits_for_nothing() {
    let (listener, address) = listener().await;
    let (call, mut core) = (tokio::spawn(guarded(address).oneshot(unary())), Core::accept(&listener).await);
    core.answer_probe(1, INTERCEPTOR, Code::Ok).await;
    core.read_request().await;
    call.abort();
    // The server answers no more `SETTINGS`.
    let _ = soon(core.0.read_to_end(&mut Vec::new())).await;
    assert_eq!(core.next().await, None);
}

#[tokio::test]
async fn a_tonic_server_is_given_calls_whatever_the_size_of_its_frames() {
    let call = async |frame_bytes: u32| {
        let (listener, address) = listener().await;
        let server = tonic::transport::Server::builder().max_frame_size(frame_bytes);
        let service =
            lanebreak_grpc_testbed::talk_server::TalkServer::new(lanebreak_grpc_testbed::Witness::default());
        tokio::spawn(
            server.serve_with_incoming(service, tonic::transport::server::TcpIncoming::from(listener)),
        );
        soon(guarded(address).oneshot(unary())).await.err()
    };
    assert!(call(1 << 14).await.is_none());
    assert!(call(1 << 20).await.is_none());
}
