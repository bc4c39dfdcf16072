//! Metadata that two C cores take, and HTTP/2's libraries may not.

use std::net::SocketAddr;

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use http::{HeaderMap, HeaderName, HeaderValue, Response};
use lanebreak_grpc::Server;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tonic::Code;

use crate::raw::{self, CONTINUATION, DATA, END_HEADERS, END_STREAM, HEADERS, SETTINGS, frame};
use crate::support::{
    block_on, channel_to, get, h2_client, h2_server, listener, message, next_frame, post, proxy_in,
    proxy_out, read_all, serve, soon, verdict,
};

/// With the plain ones, these are all the ways to write each.
const CODED_FORBIDDEN: [(&str, &[u8]); 7] = [
    ("connection", b"\x40\x87\x21\xea\xa8\xa4\x49\x8f\x57\x011"),
    ("keep-alive", b"\x40\x88\xea\x52\xd6\xb0\xe8\x37\x72\xff\x011"),
    ("proxy-connection", b"\x40\x8c\xae\xc3\xf9\xf4\xb1\x0f\x55\x45\x22\x4c\x7a\xbf\x011"),
    ("transfer-encoding", b"\x40\x8c\x4d\x83\xa9\x12\x96\xc5\x8b\x51\x0f\x21\xaa\x9b\x011"),
    ("upgrade", b"\x40\x85\xb6\xb9\xac\x1c\x85\x011"),
    ("transfer-encoding", b"\x79\x011"),
    ("transfer-encoding", b"\xb9"),
];

#[tokio::test]
async fn a_request_with_a_forbidden_name_is_told_so_and_is_not_executed() {
    let outlet = proxy_out(listener().await.1);
    let inlet = proxy_in(&outlet).await;
    for (name, coded) in CODED_FORBIDDEN {
        for field in [coded, &[&[0, name.len() as u8], name.as_bytes(), b"\x011"].concat()] {
            // h2 would not write this request, so it only reads the response.
            let (reader, mut writer) = TcpStream::connect(inlet).await.unwrap().into_split();
            let (mut client, connection) =
                h2::client::handshake(tokio::io::join(reader, tokio::io::sink())).await.unwrap();
            let (response, _) = client.send_request(post("/m"), true).unwrap();
            tokio::spawn(connection);
            client.ready().await.unwrap();
            writer.write_all(&[raw::preface(), raw::open(1, "/m", field)].concat()).await.unwrap();
            let status = soon(read_all(response)).await.expect("it was reset").1.unwrap();
            assert_eq!(verdict(&status), (Code::InvalidArgument, "not-executed"));
            assert!(status.message().contains(&format!("'{name}'; give it another name")), "{status}");
        }
    }
}

/// A server that answers its first call with these `frames`.
async fn answering_with(frames: Vec<u8>) -> SocketAddr {
    let (listener, server) = listener().await;
    tokio::spawn(async move {
        let (mut socket, _) = listener.accept().await.unwrap();
        socket.write_all(&frame(SETTINGS, 0, 0, &[])).await.unwrap();
        socket.read_exact(&mut [0; 24]).await.unwrap();
        let mut head = [0; 9];
        while socket.read_exact(&mut head).await.is_ok() {
            socket.read_exact(&mut vec![0; head[2].into()]).await.unwrap();
            if head[3] == HEADERS {
                socket.write_all(&frames).await.unwrap();
            }
        }
    });
    server
}

#[tokio::test]
async fn a_response_with_a_forbidden_name_is_explained() {
    let response = frame(HEADERS, END_HEADERS | END_STREAM, 1, b"\x88\0\x07upgrade\x011");
    let outlet = proxy_out(answering_with(response).await);
    let socket = TcpStream::connect(proxy_in(&outlet).await).await.unwrap();
    let (response, _) = h2_client(socket, &Default::default()).await.send_request(post("/m"), true).unwrap();
    let status = soon(read_all(response)).await.unwrap().1.unwrap();
    assert_eq!(verdict(&status), (Code::Unknown, "unknown"));
    assert!(status.message().ends_with("'upgrade' or 'connection' does"), "{status}");
}

#[tokio::test]
async fn binary_headers_and_trailers_may_have_a_mebibyte_before_they_are_encoded() {
    // The first pattern is all `+` in Base64, which has the longest code.
    for (pattern, length) in [(b"\xfb\xef\xbe", 1_048_000), (b"abc", 1_048_000), (b"abc", 1_049_000)] {
        let value = HeaderValue::try_from(STANDARD_NO_PAD.encode(pattern.repeat(length / 3))).unwrap();
        let fields = HeaderMap::from_iter([(HeaderName::from_static("long-bin"), value)]);
        let sent = fields.clone();
        let server = h2_server(move |_, mut reply| {
            let mut response = Response::new(());
            *response.headers_mut() = sent.clone();
            std::future::ready(reply.send_response(response, false).unwrap().send_trailers(sent.clone()))
        });
        let outlet = proxy_out(server.await);
        let socket = TcpStream::connect(proxy_in(&outlet).await).await.unwrap();
        let mut client = h2_client(socket, &Default::default()).await;
        let mut response = soon(client.send_request(post("/m"), true).unwrap().0).await.unwrap();
        if length < 1 << 20 {
            assert!(*response.headers() == fields, "{:?}", response.headers().get("grpc-message"));
            assert!(soon(response.body_mut().trailers()).await.unwrap() == Some(fields));
        } else {
            let status = tonic::Status::from_header_map(response.headers()).unwrap();
            assert!(status.message().contains("over 1 MiB"), "{status}");
        }
    }
}

#[tokio::test]
async fn a_call_has_all_of_its_trailers_or_fails() {
    for (count, arrives) in [(16_000, true), (25_000, false)] {
        let fields = (0..count).flat_map(|nth| format!("\0\x05{nth:05}\0").into_bytes());
        let trailers = Vec::from_iter(b"\0\x0bgrpc-status\x010".iter().copied().chain(fields));
        let mut frames = frame(HEADERS, END_HEADERS, 1, b"\x88");
        for (nth, part) in trailers.chunks(16_000).enumerate() {
            let (kind, flags) = if nth == 0 { (HEADERS, END_STREAM) } else { (CONTINUATION, 0) };
            frames.extend(frame(kind, flags, 1, part));
        }
        frames.extend(frame(CONTINUATION, END_HEADERS, 1, &[]));
        let outlet = proxy_out(answering_with(frames).await);
        let socket = TcpStream::connect(proxy_in(&outlet).await).await.unwrap();
        let mut client = h2_client(socket, &Default::default()).await;
        let status =
            soon(read_all(client.send_request(post("/m"), true).unwrap().0)).await.unwrap().1.unwrap();
        if arrives {
            assert_eq!((status.code(), status.metadata().len()), (Code::Ok, count));
        } else {
            assert_eq!(verdict(&status), (Code::Unknown, "unknown"));
            assert!(status.message().contains("over 16384 names"), "{status}");
        }
    }
}

/// As a gateway passes on, from the HTTP request that it serves.
#[tokio::test]
async fn a_requests_content_length_is_metadata_like_any_other() {
    let (seen, mut all_seen) = tokio::sync::mpsc::unbounded_channel();
    let server = serve(Server::new(tower::service_fn(move |request: http::Request<_>| {
        seen.send(Vec::from_iter(request.headers().get_all("content-length").iter().cloned())).unwrap();
        std::future::ready(Ok::<_, tonic::Status>(Response::new(tonic::body::Body::empty())))
    })));
    let inlet = proxy_in(&server).await;
    let spellings: [(&[u8], &[&str]); 4] = [
        (b"\x0f\x0d\x0277", &["77"]),
        (b"\x5c\x0277\xbe\x9c", &["77", "77", ""]),
        (b"\0\x0econtent-length\x04long", &["long"]),
        (b"\0\x8a\x21\xea\x49\x6a\x4a\xd4\x16\xa9\x93\x3f\x011", &["1"]),
    ];
    for (fields, values) in spellings {
        let mut socket = TcpStream::connect(inlet).await.unwrap();
        let request = [raw::preface(), raw::open(1, "/m", fields), frame(DATA, END_STREAM, 1, &message(b""))];
        socket.write_all(&request.concat()).await.unwrap();
        assert_eq!(soon(all_seen.recv()).await.unwrap(), values);
    }
}

#[test]
fn a_responses_content_length_is_metadata_like_any_other() {
    let status = block_on(async {
        let headers = frame(HEADERS, END_HEADERS, 1, b"\x88\x0f\x0d\x0277");
        let trailers = frame(HEADERS, END_HEADERS | END_STREAM, 1, b"\0\x0bgrpc-status\x010");
        let outlet = proxy_out(answering_with([headers, trailers].concat()).await);
        let mut body = get(&channel_to(&outlet), "/m").await?;
        next_frame(&mut body).await.expect("it has an end").map(drop)
    });
    let bug = "bug-proxy-out-fails-a-response-with-content-length";
    lanebreak_test_support::expect_failure(bug, "metadata named 'content-length'", || status.unwrap());
}
