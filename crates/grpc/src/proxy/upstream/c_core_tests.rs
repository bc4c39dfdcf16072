use std::process::Command;

use lanebreak_test_support::{expect_failure, may_fail};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::*;
use crate::body::Incoming;
use crate::budget::Budget;
use crate::proxy::frame::{DATA, HEAD_BYTES, HEADERS, Head, PING, PREFACE_BYTES, RST_STREAM, SETTINGS};
use crate::proxy::upstream::pool::Lease;
use crate::proxy::upstream::socket::Socket;
use crate::wire;

const SHORT: &[u8] = b"\0\0\0\0\x02ab";
const LONG: &[u8] = b"\0\0\0\0\x06cdefgh";
const PART: &[u8] = LONG.split_at(8).0;

/// With the server's end, of which the preface has been read.
async fn connect() -> (Arc<Pool>, Lease, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let pool = Arc::new(Pool::new(listener.local_addr().unwrap().to_string().parse().unwrap()));
    let greeting = async {
        let (mut server, _) = listener.accept().await.unwrap();
        server.write_all(&[0, 0, 0, SETTINGS, 0, 0, 0, 0, 0]).await.unwrap();
        server.read_exact(&mut [0; PREFACE_BYTES]).await.unwrap();
        server
    };
    let (lease, server) = tokio::join!(pool.lend(), greeting);
    (pool, lease.unwrap(), server)
}

/// Its kind and its payload.
async fn read_frame(server: &mut TcpStream) -> (u8, Vec<u8>) {
    let mut bytes = [0; HEAD_BYTES];
    server.read_exact(&mut bytes).await.unwrap();
    let head = Head::read(&bytes).unwrap();
    let mut payload = vec![0; head.length];
    server.read_exact(&mut payload).await.unwrap();
    (head.kind, payload)
}

async fn read_to_a_requests_head(server: &mut TcpStream) {
    while read_frame(server).await.0 != HEADERS {}
}

/// Another thread may write for the connection at once, and the head starts the handler.
#[tokio::test]
async fn an_uploads_head_is_not_written_before_the_standby_has_the_upload() {
    let ((pool, lease, mut server), standby) = (connect().await, Arc::new(Standby::new(Command::new("cat"))));
    let reserve = || Reservation::new(standby.clone(), &pool, lease.connection());
    let reservation = reserve().unwrap();
    let (_response, stream) =
        lease.connection().start(Request::post("http://a/b").body(()).unwrap()).unwrap();
    let mut reading = std::pin::pin!(read_to_a_requests_head(&mut server));
    assert!(tokio::time::timeout(Duration::from_millis(50), &mut reading).await.is_err(), "it was written");

    reservation.hand_over(stream.stream_id().as_u32(), None);
    tokio::time::timeout(Duration::from_secs(20), reading).await.unwrap();
    assert!(reserve().is_err(), "a second upload would take the standby from the first");
}

/// The data that a server gets before the reset, of an upload that breaks off after [`SHORT`] and `long`, for which there is no room.
#[tokio::main(flavor = "current_thread")]
async fn data_of_an_upload_that_finds_no_room(long: &'static [u8], has_standby: bool) -> Vec<u8> {
    let ((pool, lease, mut server), standby) = (connect().await, Arc::new(Standby::new(Command::new("cat"))));
    let connection = lease.connection();
    let reservation = has_standby.then(|| Reservation::new(standby, &pool, connection).unwrap());
    let (_response, stream) = connection.start(Request::post("http://a/b").body(()).unwrap()).unwrap();
    reservation.into_iter().for_each(|each| each.hand_over(stream.stream_id().as_u32(), None));

    let (mut sender, items) = lanebreak_stream::channel();
    let (fitting, rest) = long.split_at(PART.len() - 1);
    let pieces = [SHORT, fitting].into_iter().chain(rest.chunks(1)).map(Bytes::from);
    sender.write(pieces, Some(wire::encode_failure(&Status::unknown("cut"))));
    let body = Incoming::new(items, |error| panic!("{error}"));
    let budget = Budget::new(5, 2);
    let (body, (wanted, _keeping)) = (WholeMessages::new(Some(body), &budget), watch::channel(()));
    let (tap, probing) = (connection.tap.clone(), connection.probing.clone());
    tokio::spawn(send_or_cut(body, stream, wanted, Arc::default(), tap, probing));

    let mut data = Vec::new();
    loop {
        match read_frame(&mut server).await {
            (DATA, payload) => data.extend(payload),
            (RST_STREAM, _) => break,
            _ => {}
        }
    }
    assert!(budget.open().raise_to(5 + 2), "it keeps its room from other calls");
    data
}

#[test]
fn an_upload_is_cut_before_a_message_that_finds_no_room() {
    let data = data_of_an_upload_that_finds_no_room(PART, true);
    assert!(data.starts_with(&[SHORT, FALSE_MESSAGE_START].concat()), "it got {}", data.escape_ascii());
}

#[test]
fn with_no_standby_an_upload_that_breaks_off_in_a_message_that_finds_no_room_is_cut() {
    expect_failure("bug-grpcio-took-a-cut-upload-for-a-whole-one", "a plain reset", || {
        let data = data_of_an_upload_that_finds_no_room(PART, false);
        assert!(data.starts_with(&[SHORT, FALSE_MESSAGE_START].concat()), "it got a plain reset");
    });
}

#[test]
fn a_long_message_passes_whatever_room_other_calls_have_taken() {
    expect_failure("bug-grpcio-took-a-cut-upload-for-a-whole-one", "it was refused", || {
        let data = data_of_an_upload_that_finds_no_room(LONG, true);
        assert!(data.starts_with(&[SHORT, LONG].concat()), "it was refused");
    });
}

#[tokio::test]
async fn a_ping_follows_a_reset_that_is_written_behind_another_frame_and_none_follows_data_that_looks_like_it()
 {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut socket = Socket::new(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
    let (mut server, _) = listener.accept().await.unwrap();
    socket.write_all(&[0; PREFACE_BYTES]).await.unwrap();
    server.read_exact(&mut [0; PREFACE_BYTES]).await.unwrap();

    let reset = and_reset(Vec::new(), 1);
    let data = data_frame(3, &reset);
    socket.tap.ping_after_reset(1);
    socket.write_all(&[&data[..], &reset, &data].concat()).await.unwrap();
    assert_eq!(read_frame(&mut server).await, (DATA, reset));
    assert_eq!(read_frame(&mut server).await.0, RST_STREAM);
    assert_eq!(read_frame(&mut server).await.0, PING);
}

/// Whether a server that reads only afterwards finds a reset for each of `uploads`, whose socket is dropped as with its runtime.
#[tokio::main(flavor = "current_thread")]
async fn are_cut_as_their_socket_is_dropped(uploads: &[StreamId], is_full: bool) -> bool {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut socket = Socket::new(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
    let ((mut server, _), mut bytes) = (listener.accept().await.unwrap(), Vec::new());
    socket.write_all(&[0; PREFACE_BYTES]).await.unwrap();
    uploads.iter().for_each(|&stream| socket.tap.follow_upload(stream));
    if is_full {
        let frames =
            data_frame(uploads[0], &[&[0, 0, 0, 0x3f, 0xf3][..], &[0; 0x3ff3]].concat()).repeat(4_000);
        let _ = tokio::time::timeout(Duration::from_millis(100), socket.write_all(&frames)).await;
    }
    drop(socket);
    let _ = server.read_to_end(&mut bytes).await;
    let mut resets = uploads.iter().map(|&stream| and_reset(Vec::new(), stream));
    resets.all(|reset| bytes.windows(reset.len()).any(|each| each == reset))
}

#[test]
fn with_no_standby_a_shutdown_cuts_each_upload_on_a_shared_connection() {
    assert!(are_cut_as_their_socket_is_dropped(&[1], false));
    expect_failure("bug-grpcio-took-a-cut-upload-for-a-whole-one", "one got no cut", || {
        assert!(are_cut_as_their_socket_is_dropped(&[1, 3], false), "one got no cut");
    });
}

#[test]
fn with_no_standby_a_shutdown_cuts_an_upload_whose_server_is_behind() {
    may_fail("bug-grpcio-took-a-cut-upload-for-a-whole-one", || {
        assert!(are_cut_as_their_socket_is_dropped(&[1], true), "it got no cut");
    });
}
