//! No client of `proxy out` stalls or ends another's call.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use lanebreak::Endpoint;
use lanebreak_grpc_testbed::talk_client::TalkClient;
use lanebreak_grpc_testbed::{Note, Witness, eventually};
use lanebreak_test_support::{expect_failure, in_own_process};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tonic::transport::Server;
use tonic::transport::server::TcpIncoming;

use crate::support::{Process, block_on, channel_to, listener, notes, proxy_out, soon};

async fn assert_answers_another_client(proxy: &Endpoint) {
    soon(TalkClient::new(channel_to(proxy)).say(Note::default())).await.unwrap();
}

/// Returns once they have filled every window on their way.
async fn start_uploads_that_nobody_reads(proxy: &Endpoint) {
    let taken = Arc::new(AtomicUsize::new(0));
    for _ in 0..2 {
        let taken = taken.clone();
        let rest = stream::iter(1..).map(|number| Note::new(0, number, 50_000));
        let rest = rest.inspect(move |_| _ = taken.fetch_add(1, SeqCst));
        let upload = stream::iter([Note::new(0, 0, 1).delayed(1_000_000)]).chain(rest);
        let mut client = TalkClient::new(channel_to(proxy));
        tokio::spawn(async move { client.gather(upload).await });
    }
    eventually("the uploads stand still", async || {
        let before = taken.load(SeqCst);
        sleep(Duration::from_millis(500)).await;
        before > 0 && taken.load(SeqCst) == before
    })
    .await;
}

#[tokio::test]
async fn handlers_that_stop_reading_hold_up_no_other_call() {
    let (process, witness) = (Process::start(), Witness::default());
    let proxy = proxy_out(process.serve(&witness, Server::builder()));
    start_uploads_that_nobody_reads(&proxy).await;
    assert_answers_another_client(&proxy).await;
}

#[test]
fn handlers_that_stop_reading_hold_up_no_call_that_shares_their_connection() {
    in_own_process(|| {
        let limit = |files| Rlimit { current: Some(files), ..getrlimit(Resource::Nofile) };
        block_on(async {
            let process = Process::start();
            let server = process.serve(&Witness::default(), Server::builder());
            // This leaves the proxy one connection.
            setrlimit(Resource::Nofile, limit(129)).unwrap();
            let proxy = proxy_out(server);
            setrlimit(Resource::Nofile, limit(400)).unwrap();
            assert_answers_another_client(&proxy).await;
            start_uploads_that_nobody_reads(&proxy).await;
            let mut client = TalkClient::new(channel_to(&proxy));
            let answer = timeout(Duration::from_secs(1), client.say(Note::new(0, 0, 50_000))).await;
            expect_failure("bug-calls-that-share-a-connection-stall-each-other", "held up", || {
                answer.expect("another client's call was held up").unwrap();
            });
        });
    });
}

#[test]
fn a_call_that_must_share_a_connection_gets_one_that_is_not_stalled() {
    in_own_process(|| {
        let limit = |files| Rlimit { current: Some(files), ..getrlimit(Resource::Nofile) };
        block_on(async {
            let process = Process::start();
            let server =
                process.serve(&Witness::default(), Server::builder().initial_stream_window_size(4 << 20));
            // This leaves the proxy three connections.
            setrlimit(Resource::Nofile, limit(131)).unwrap();
            let proxy = proxy_out(server);
            setrlimit(Resource::Nofile, limit(400)).unwrap();
            let mut client = TalkClient::new(channel_to(&proxy));
            let _idle = client.converse(stream::pending::<Note>()).await.unwrap();
            start_uploads_that_nobody_reads(&proxy).await;
            for _ in 0..6 {
                soon(client.say(Note::new(0, 0, 900_000))).await.unwrap();
            }
        });
    });
}

#[tokio::test]
async fn one_clients_streams_do_not_use_up_the_servers_limit() {
    let process = Process::start();
    let proxy = proxy_out(process.serve(&Witness::default(), Server::builder().max_concurrent_streams(10)));
    let (mut client, mut open) = (TalkClient::new(channel_to(&proxy)), Vec::new());
    for _ in 0..10 {
        open.push(client.converse(stream::pending::<Note>()).await.unwrap());
    }
    assert_answers_another_client(&proxy).await;
}

#[tokio::test]
async fn calls_that_time_out_in_a_short_pause_of_the_server_end_no_other() {
    let process = Process::start();
    let proxy = proxy_out(process.serve(&Witness::default(), Server::builder()));
    let ((sender, notes), hasty) = (notes(), TalkClient::new(channel_to(&proxy)));
    let mut answers = TalkClient::new(channel_to(&proxy)).converse(notes).await.unwrap().into_inner();
    hasty.clone().say(Note::default()).await.unwrap();

    let _pause = process.pause(Duration::from_millis(500)).await;
    join_all((0..30).map(async |_| {
        let mut request = tonic::Request::new(Note::default());
        request.set_timeout(Duration::from_millis(100));
        hasty.clone().say(request).await
    }))
    .await;
    sleep(Duration::from_millis(600)).await;
    let _ = sender.send(Note::default());
    soon(answers.message()).await.expect("another client's stream was ended").unwrap();
}

async fn assert_takes_streams(proxy: &Endpoint, count: usize) {
    let client = TalkClient::new(channel_to(proxy));
    let opening = (0..count).map(async |_| client.clone().converse(stream::pending::<Note>()).await.unwrap());
    let _open = soon(join_all(opening)).await;
    assert_answers_another_client(proxy).await;
}

#[test]
fn calls_share_connections_when_the_proxy_is_short_of_descriptors() {
    in_own_process(|| {
        let limit = |files| Rlimit { current: Some(files), ..getrlimit(Resource::Nofile) };
        block_on(async {
            let process = Process::start();
            let server = process.serve(&Witness::default(), Server::builder());
            setrlimit(Resource::Nofile, limit(160)).unwrap();
            let proxy = proxy_out(server);
            // The server and the clients, which are in this process too, need some of their own.
            setrlimit(Resource::Nofile, limit(400)).unwrap();
            let _first =
                TalkClient::new(channel_to(&proxy)).converse(stream::pending::<Note>()).await.unwrap();
            assert_takes_streams(&proxy, 300).await;
        });
    });
}

#[tokio::test]
async fn calls_share_connections_when_the_server_takes_no_more() {
    let (process, witness, (listener, address)) = (Process::start(), Witness::default(), listener().await);
    let server = process.serve(&witness, Server::builder());
    tokio::spawn(async move {
        let (mut only, mut onward) = (listener.accept().await?.0, TcpStream::connect(server).await?);
        tokio::io::copy_bidirectional(&mut only, &mut onward).await
    });
    let proxy = proxy_out(address);
    let _first = TalkClient::new(channel_to(&proxy)).converse(stream::pending::<Note>()).await.unwrap();
    let client = TalkClient::new(channel_to(&proxy));
    let hasty_call_succeeds = async || {
        let mut request = tonic::Request::new(Note::default());
        request.set_timeout(Duration::from_millis(500));
        client.clone().say(request).await.is_ok()
    };
    eventually("a call that cannot wait for a connection succeeds", hasty_call_succeeds).await;
    assert_takes_streams(&proxy, 100).await;
}

#[tokio::test]
async fn cancelled_calls_leave_no_port_taken() {
    let witness = Witness::default();
    let (listener, address) = listener().await;
    let incoming = TcpIncoming::from(listener).with_nodelay(Some(true));
    tokio::spawn(Server::builder().add_service(witness.service()).serve_with_incoming(incoming));
    let proxy = proxy_out(address);
    let mut client = TalkClient::new(channel_to(&proxy));
    for _ in 0..20 {
        drop(soon(client.converse(stream::pending::<Note>())).await.unwrap());
    }
    let server = format!("0100007F:{:04X}", address.port());
    eventually("no socket to the server is left, in `TIME_WAIT` or otherwise", async || {
        let sockets = std::fs::read_to_string("/proc/net/tcp").unwrap();
        sockets.lines().all(|socket| socket.split_whitespace().nth(2) != Some(&server))
    })
    .await;
}
