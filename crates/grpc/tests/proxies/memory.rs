//! What a client or a server can make the proxies hold. Each test that measures has a process of its own.

use std::future::{pending, poll_fn};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join_all, select_all};
use futures_util::{FutureExt, stream};
use lanebreak_grpc::{Channel, METHOD, ResponseBody};
use lanebreak_grpc_testbed::eventually;
use lanebreak_test_support::{in_own_process, skip};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};
use tonic::body::Body;
use tonic::{Code, Status};
use tower::ServiceExt;

use crate::raw::{self, DATA, HEADERS, NEWEST_ENTRY, frame};
use crate::support::{
    Frames, block_on, builder, channel_to, get, h2_client, h2_server, message, next_frame, post, proxy_in,
    proxy_out, reader, serve, soon, verdict,
};

fn peak_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
}

fn assert_takes_under(mib: u64, test: impl Future<Output = ()>) {
    in_own_process(|| {
        let before = peak_mib();
        block_on(test);
        let grown = peak_mib() - before;
        assert!(grown < mib, "it took {grown} MiB");
    });
}

/// 1,000 calls on four connections, each with nearly 1 MiB of metadata in 300 bytes.
#[test]
fn compressed_metadata_takes_little_memory() {
    assert_takes_under(400, async {
        let upstream = h2_server(async |request, reply| (pending::<()>().await, request.into_body(), reply));
        let proxy = proxy_out(upstream.await);
        let (inlet, mut clients) = (proxy_in(&proxy).await, Vec::new());
        for _ in 0..4 {
            let mut client = raw::Client::connect(inlet).await;
            client.write(&raw::open(3, "/", &raw::long_entry())).await;
            for id in raw::others(250).skip(1) {
                client.write(&raw::open(id, "/", &[NEWEST_ENTRY; 265])).await;
            }
            clients.push(client);
        }
        sleep(Duration::from_secs(2)).await;
    });
}

async fn open_with_path(channel: &Channel, bytes: usize) -> Result<ResponseBody, Status> {
    get(channel, &format!("/open?{}", "x".repeat(bytes))).await
}

#[tokio::test]
async fn long_paths_share_a_budget_at_the_server_until_their_calls_end() {
    let server = serve(reader());
    let (channel, mut open) = (channel_to(&server), Vec::new());
    let refusal = loop {
        match open_with_path(&channel, 60_000).await {
            Ok(call) => open.push(call),
            Err(status) => break status,
        }
        assert!(open.len() < 1_000, "there is no bound");
    };
    assert_eq!(verdict(&refusal), (Code::Unavailable, "not-executed"));
    open_with_path(&channel, 7_000).await.expect("usual metadata was refused");
    open.clear();
    eventually("there is room again", async || open_with_path(&channel, 60_000).await.is_ok()).await;
}

#[test]
fn the_inlet_takes_only_so_many_connections() {
    in_own_process(|| {
        if setrlimit(Resource::Nofile, Rlimit { current: Some(9_000), ..getrlimit(Resource::Nofile) })
            .is_err()
        {
            return skip("it needs 9,000 file descriptors");
        }
        block_on(async {
            let server = serve(reader());
            let (inlet, mut open) = (proxy_in(&server).await, Vec::new());
            loop {
                let mut socket = TcpStream::connect(inlet).await.unwrap();
                if soon(socket.read_u8()).await.is_err() {
                    break;
                }
                let _ = socket.write_all(&raw::preface()).await;
                open.push(socket);
                assert!(open.len() <= 4_096, "there is no bound");
            }
            open.truncate(4_000);
            let is_taken = async || TcpStream::connect(inlet).await.unwrap().read_u8().await.is_ok();
            eventually("there is room again", is_taken).await;
        });
    });
}

/// Each malformed call is answered with a reset, and this client reads none.
#[test]
fn a_client_that_asks_and_never_reads_is_made_to_wait() {
    assert_takes_under(100, async {
        let (server, socket) = (serve(reader()), TcpSocket::new_v4().unwrap());
        socket.set_recv_buffer_size(4_096).unwrap();
        let mut socket = socket.connect(proxy_in(&server).await).await.unwrap();
        socket.write_all(&raw::preface()).await.unwrap();
        let mut ids = raw::others(5_000_000).peekable();
        while ids.peek().is_some() {
            let calls: Vec<_> =
                ids.by_ref().take(1_000).flat_map(|id| raw::open(id, "/", b"\0\x02te\x01x")).collect();
            let Ok(written) = timeout(Duration::from_millis(500), socket.write_all(&calls)).await else {
                return;
            };
            written.expect("the connection was ended");
        }
        panic!("it never had to wait");
    });
}

async fn send(stream: &mut h2::SendStream<Bytes>, data: Bytes) -> Option<()> {
    stream.reserve_capacity(data.len());
    while stream.capacity() < data.len() {
        poll_fn(|context| stream.poll_capacity(context)).await?.ok()?;
    }
    stream.send_data(data, false).ok()
}

/// A token lies in the same read buffer as 16 KB of the other upload.
#[test]
fn an_upload_that_nobody_reads_holds_none_of_anothers_bytes() {
    assert_takes_under(100, async {
        let server = serve(reader());
        let socket = TcpStream::connect(proxy_in(&server).await).await.unwrap();
        let mut client = h2_client(socket, &h2::client::Builder::new()).await;
        let (_unanswered, mut tokens) = client.send_request(post("/hold"), false).unwrap();
        client = client.ready().await.unwrap();
        let ((_answer, mut bulk), long) =
            (client.send_request(post("/read"), false).unwrap(), message(&[1; 16_000]));
        for _ in 0..30_000 {
            soon(send(&mut bulk, long.clone())).await.unwrap();
            soon(send(&mut tokens, message(&[1; 10]))).await.unwrap();
            tokio::task::yield_now().await;
        }
    });
}

/// Likewise, if the two responses are on one connection.
#[test]
fn a_response_that_nobody_reads_holds_none_of_anothers_bytes() {
    assert_takes_under(100, async {
        let (opened, mut streams) = tokio::sync::mpsc::unbounded_channel();
        let upstream = h2_server(move |_, mut reply| {
            std::future::ready(opened.send(reply.send_response(http::Response::new(()), false).unwrap()))
        });
        let proxy = proxy_out(upstream.await);
        let channel = channel_to(&proxy);
        let (_unread, mut read) = (get(&channel, "/").await.unwrap(), get(&channel, "/").await.unwrap());
        tokio::spawn(async move { while let Some(Ok(_)) = next_frame(&mut read).await {} });
        let (mut tokens, mut bulk) = (streams.recv().await.unwrap(), streams.recv().await.unwrap());
        let long = message(&[1; 16_000]);
        for _ in 0..30_000 {
            soon(send(&mut bulk, long.clone())).await.unwrap();
            soon(send(&mut tokens, message(&[1; 10]))).await.unwrap();
            tokio::task::yield_now().await;
        }
    });
}

/// The server writes frames of one byte, as many as the window of each of twelve streams takes.
#[test]
fn short_frames_of_responses_that_nobody_reads_take_little_memory_and_end_no_call() {
    assert_takes_under(200, async {
        let (listener, address) = crate::support::listener().await;
        let (written, mut all_written) = tokio::sync::mpsc::unbounded_channel();
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(flood_each_stream(socket, written.clone()));
            }
        });
        let proxy = proxy_out(address);
        let channel = channel_to(&proxy);
        let mut unread = soon(join_all((0..12).map(async |_| get(&channel, "/").await.unwrap()))).await;
        for _ in &unread {
            soon(all_written.recv()).await;
        }
        sleep(Duration::from_millis(200)).await;
        let endings =
            unread.iter_mut().map(|body| async { while let Some(Ok(_)) = next_frame(body).await {} }.boxed());
        assert!(timeout(Duration::from_millis(500), select_all(endings)).await.is_err(), "a call was ended");
    });
}

async fn flood_each_stream(
    mut socket: TcpStream,
    written: tokio::sync::mpsc::UnboundedSender<()>,
) -> std::io::Result<()> {
    socket.write_all(&frame(raw::SETTINGS, 0, 0, &[])).await?;
    socket.read_exact(&mut [0; 24]).await?;
    let (mut head, mut floods) = ([0; 9], Vec::new());
    loop {
        // A probe is answered between two parts of a flood.
        if floods.is_empty() || socket.peek(&mut head).now_or_never().is_some() {
            socket.read_exact(&mut head).await?;
            socket.read_exact(&mut vec![0; usize::from(u16::from_be_bytes([head[1], head[2]]))]).await?;
            let stream = u32::from_be_bytes(*head.last_chunk().unwrap());
            match (head[3], head[4]) {
                (raw::SETTINGS, 0) => socket.write_all(&frame(raw::SETTINGS, 1, 0, &[])).await?,
                (HEADERS, _) => {
                    socket.write_all(&frame(HEADERS, raw::END_HEADERS, stream, &[0x88])).await?;
                    floods.extend([stream; 450]);
                }
                _ => {}
            }
        } else if let Some(stream) = floods.pop() {
            socket.write_all(&frame(DATA, 0, stream, &[0]).repeat(1_000)).await?;
            tokio::task::yield_now().await;
            if !floods.contains(&stream) {
                let _ = written.send(());
            }
        }
    }
}

/// As any member can make a call: a stream of its own, with this head and this trailer.
async fn call_by_hand(head: Vec<u8>, trailer: Vec<u8>) -> Option<Bytes> {
    let server = serve(reader());
    let client =
        lanebreak_stream::Client::new(&builder().bind("127.0.0.1:0").unwrap(), server.address(), METHOD);
    let (mut sender, requests) = lanebreak_stream::channel();
    sender.write([head.into()], Some(trailer.into()));
    let mut responses = client.open(requests).await.ok()?;
    loop {
        match soon(responses.recv()).await {
            Ok(Some(_)) => {}
            Ok(None) => return responses.trailer(),
            Err(error) => return assert_no_panic(&error),
        }
    }
}

fn assert_no_panic(error: &lanebreak::CallError) -> Option<Bytes> {
    assert_ne!(error.failure, lanebreak::Failure::Executed(lanebreak::Fault::Panicked));
    None
}

/// The byte 0 is `content-type: application/grpc`, and 255 ends the headers.
#[test]
fn headers_of_one_byte_each_take_little_memory() {
    assert_takes_under(40, async {
        let many = [vec![0; 1_000_000], vec![255]].concat();
        call_by_hand([b"\x01/", &many[..]].concat(), Vec::new()).await;
        call_by_hand(b"\x01/\xff".into(), [&[0], &many[..]].concat()).await;
    });
}

#[test]
fn a_head_that_is_too_long_is_not_joined() {
    // The client's copy is never touched, and so takes no memory.
    assert_takes_under(60, async { _ = call_by_hand(vec![0; 200 << 20], Vec::new()).await });
}

#[tokio::test]
async fn a_status_whose_details_are_not_base64_causes_no_panic() {
    call_by_hand(b"\x01/\xff".into(), b"\x01\x02\xfe\x17grpc-status-details-bin\x01!\xff".into()).await;

    let server = serve(crate::support::answering(|| {
        let response =
            http::Response::builder().header("grpc-status", "2").header("grpc-status-details-bin", "!");
        response.body(Frames::of(stream::empty())).unwrap()
    }));
    let status = channel_to(&server).oneshot(post("/").map(|()| Body::empty())).await.err().unwrap();
    assert_eq!(verdict(&status), (Code::Unknown, "unknown"));
}
