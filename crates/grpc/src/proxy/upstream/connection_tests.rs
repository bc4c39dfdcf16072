use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::advance;

use super::*;
use crate::proxy::frame::{ACK, END_HEADERS, HEADERS, Head, SETTINGS};
use crate::proxy::upstream::socket::data_frame;

const STATUS_200: &[u8] = b"\x88";
const EMPTY_MESSAGE: &[u8] = &[0; 5];
/// With their frames they are 420 KB.
const MESSAGES: usize = 30_000;

/// Reads a response that has waited in the socket, as after a pause of this process, and ahead of any answer to a probe.
/// Other tasks take `between_turns`. Returns the most messages of one turn, and whether the server was given up.
fn read_backlog(between_turns: Duration) -> (usize, bool) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().event_interval(1).build();
    runtime.unwrap().block_on(async {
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
        let (connection, mut server) = tokio::join!(Connection::open(&address, descriptor), greeting);
        let (connection, mut head) = (connection.unwrap(), Vec::new());
        let (response, _request) = connection.start(Request::post("http://a/b").body(()).unwrap()).unwrap();
        tokio::task::yield_now().await;
        Head { length: 1, kind: HEADERS, flags: END_HEADERS, stream: 1 }.put(STATUS_200, &mut head);
        server.write_all(&head).await.unwrap();
        let mut body = response.await.unwrap().into_body();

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
