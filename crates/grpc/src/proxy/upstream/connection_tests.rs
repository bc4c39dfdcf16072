use std::sync::atomic::AtomicUsize;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::advance;

use super::*;
use crate::proxy::frame::{
    ACK, DATA, END_HEADERS, END_STREAM, HEAD_BYTES, HEADERS, Head, PREFACE_BYTES, SETTINGS,
};

const PING: u8 = 6;
const STATUS_200: &[u8] = b"\x88";
const EMPTY_MESSAGE: &[u8] = &[0; 5];
/// With their frames they are 420 KB.
const MESSAGES: usize = 30_000;

fn data_frame(stream: u32, data: &[u8]) -> Vec<u8> {
    let mut frame = Vec::new();
    Head { length: data.len(), kind: DATA, flags: 0, stream }.put(data, &mut frame);
    frame
}

/// A call whose response has begun, and the server's end of its connection.
async fn answered_call() -> (Connection, TcpStream, SendStream<Bytes>, h2::RecvStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let greeting = async {
        let (mut server, _) = listener.accept().await.unwrap();
        server
            .write_all(&[0, ACK].map(|flags| [0, 0, 0, SETTINGS, flags, 0, 0, 0, 0]).concat())
            .await
            .unwrap();
        server
    };
    let descriptor = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
    let (connection, mut server) =
        tokio::join!(Connection::open(&address, descriptor, Arc::default()), greeting);
    let (connection, mut head) = (connection.unwrap(), Vec::new());
    let (response, request) = connection.start(Request::post("http://a/b").body(()).unwrap()).unwrap();
    tokio::task::yield_now().await;
    Head { length: 1, kind: HEADERS, flags: END_HEADERS, stream: 1 }.put(STATUS_200, &mut head);
    server.write_all(&head).await.unwrap();
    (connection, server, request, response.await.unwrap().into_body())
}

/// Reads a response that has waited in the socket, as after a pause of this process, and ahead of any answer to a probe.
/// Other tasks take `between_turns`. Returns the most messages of one turn, and whether the server was given up.
fn read_backlog(between_turns: Duration) -> (usize, bool) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().event_interval(1).build();
    runtime.unwrap().block_on(async {
        let (connection, mut server, _request, mut body) = answered_call().await;
        server.write_all(&data_frame(1, EMPTY_MESSAGE).repeat(MESSAGES)).await.unwrap();
        tokio::time::pause();
        let (mut left, mut most) = (MESSAGES, 0);
        while left > 0 {
            advance(between_turns).await;
            let messages = std::iter::from_fn(|| Some(body.data().now_or_never()?.unwrap().unwrap())).count();
            (left, most) = (left - messages, most.max(messages));
        }
        (most, connection.probing.is_given_up())
    })
}

#[test]
fn a_backlog_of_short_messages_does_not_keep_other_tasks_from_their_turns() {
    let (most, _) = read_backlog(Duration::ZERO);
    assert!(most <= MESSAGES / 10, "it read {most} in one turn");
}

#[test]
fn a_server_whose_backlog_is_still_being_read_is_not_given_up() {
    assert!(!read_backlog(PROBE_INTERVAL).1);
}

/// The ping's answer is written after the first turn, and the server's kernel refuses it.
#[tokio::test]
async fn a_response_that_had_all_come_when_its_server_closed_the_connection_is_whole() {
    let (_connection, mut server, _request, mut body) = answered_call().await;
    let (data, mut frames) = ([0; 1_000], Vec::new());
    Head { length: 8, kind: PING, flags: 0, stream: 0 }.put(&[0; 8], &mut frames);
    frames.extend(data_frame(1, &data).repeat(30));
    Head { length: 0, kind: DATA, flags: END_STREAM, stream: 1 }.put(&[], &mut frames);
    server.set_nodelay(true).unwrap();
    server.write_all(&frames).await.unwrap();
    drop(server);

    let mut bytes = 0;
    while let Some(piece) = body.data().await {
        bytes += piece.unwrap().len();
    }
    assert_eq!(bytes, 30 * data.len());
}

/// Opens connections that take turns, to a server that answers the probes of all but those that are `frozen`. Gives the count
/// of probes too.
async fn taking_turns(count: usize, frozen: fn(usize) -> bool) -> (Vec<Connection>, Arc<Probed>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, probed) = (listener.local_addr().unwrap().to_string(), Arc::<Probed>::default());
    let (turns, descriptors, mut all) =
        (Arc::<Turns>::default(), Arc::new(Semaphore::new(count)), Vec::new());
    for nth in 0..count {
        let opening =
            Connection::open(&address, descriptors.clone().try_acquire_owned().unwrap(), turns.clone());
        let accepting = async {
            tokio::spawn(acknowledge(listener.accept().await.unwrap().0, frozen(nth), probed.clone()));
        };
        all.push(tokio::join!(opening, accepting).0.unwrap());
    }
    (all, probed)
}

#[derive(Default)]
struct Probed {
    count: AtomicUsize,
    has_frozen: AtomicBool,
    /// Those of the connections that are to freeze.
    count_of_doomed: AtomicUsize,
}

async fn acknowledge(mut socket: TcpStream, freezes: bool, probed: Arc<Probed>) -> io::Result<()> {
    socket.write_all(&[0, 0, 0, SETTINGS, 0, 0, 0, 0, 0]).await?;
    socket.read_exact(&mut [0; PREFACE_BYTES]).await?;
    loop {
        let mut head = [0; HEAD_BYTES];
        socket.read_exact(&mut head).await?;
        let head = Head::read(&head).unwrap();
        socket.read_exact(&mut vec![0; head.length]).await?;
        if head.kind == SETTINGS && !head.has(ACK) && !(freezes && probed.has_frozen.load(Relaxed)) {
            probed.count.fetch_add(1, Relaxed);
            probed.count_of_doomed.fetch_add(freezes.into(), Relaxed);
            socket.write_all(&[0, 0, 0, SETTINGS, ACK, 0, 0, 0, 0]).await?;
        }
    }
}

/// The clock moves only in steps, between which the sockets are served. Longer steps would make each timer late by up to a step,
/// depending on when the clock was paused.
async fn pass(length: Duration) {
    const STEP: Duration = Duration::from_millis(1);
    for _ in 0..length.div_duration_f64(STEP) as u32 {
        advance(STEP).await;
        for _ in 0..20 {
            tokio::task::yield_now().await;
        }
    }
}

#[tokio::test]
async fn many_idle_calls_take_turns_and_all_of_a_frozen_process_end_within_two_seconds() {
    const COUNT: usize = 6 * PROBES_PER_INTERVAL;
    let is_frozen = |nth| nth % 8 == 0;
    let (connections, probed) = taking_turns(COUNT, is_frozen).await;
    tokio::time::pause();
    pass(2 * PROBE_INTERVAL).await;
    probed.count.store(0, Relaxed);
    pass(10 * PROBE_INTERVAL).await;
    assert!((9..=11).contains(&(probed.count.load(Relaxed) / PROBES_PER_INTERVAL)));

    probed.has_frozen.store(true, Relaxed);
    let given_up = || Vec::from_iter((0..COUNT).filter(|&nth| connections[nth].probing.is_given_up()));
    pass(Duration::from_millis(1_300)).await;
    assert_eq!(given_up(), []);
    pass(Duration::from_millis(600)).await;
    assert_eq!(given_up(), Vec::from_iter((0..COUNT).filter(|&nth| is_frozen(nth))));
}

/// It freezes just after its turn.
#[tokio::test]
async fn the_only_call_of_a_frozen_process_among_many_ends_within_two_seconds() {
    let (connections, probed) = taking_turns(6 * PROBES_PER_INTERVAL, |nth| nth == 0).await;
    tokio::time::pause();
    pass(2 * PROBE_INTERVAL).await;
    probed.count_of_doomed.store(0, Relaxed);
    while probed.count_of_doomed.load(Relaxed) == 0 {
        pass(Duration::from_millis(10)).await;
    }
    probed.has_frozen.store(true, Relaxed);
    pass(Duration::from_secs(2)).await;
    lanebreak_test_support::expect_failure(
        "bug-a-frozen-worker-among-busy-ones-is-found-late",
        "is still waited for",
        || {
            assert!(connections[0].probing.is_given_up(), "it is still waited for");
        },
    );
}
