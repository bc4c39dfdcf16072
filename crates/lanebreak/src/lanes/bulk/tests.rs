use lanebreak_udp::{Ecn, Envelope, Inbox, Options, Socket};

use super::capacity_bytes;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use crate::Endpoint;

/// So neither can a reader that has stopped hold up the scheduler.
#[test]
fn reading_the_stats_does_not_take_the_scheduler() {
    let endpoint = Endpoint::builder().without_keys().bind("127.0.0.1:0").unwrap();
    let (reader, (tell, told)) = (endpoint.clone(), mpsc::channel());
    let scheduler = endpoint.lanes().bulk.shared.scheduler.lock().unwrap();
    thread::spawn(move || tell.send(reader.stats()).is_ok());
    let stats = told.recv_timeout(Duration::from_secs(10)).expect("the reader hung");
    assert_eq!(stats.credit_cap_bytes, scheduler.cap_bytes());
}

/// Rule B4. The thread is behind, so all of the credit waits in its socket, and each batch that it reads frees another.
#[test]
fn a_socket_whose_reader_is_behind_holds_all_of_its_credit() {
    let bind = || Socket::bind(([127, 0, 0, 1], 0).into(), &Options::default()).unwrap();
    let (sender, socket, mut inbox) = (bind(), bind(), Inbox::new(1));
    let envelope =
        Envelope { to: socket.local_addr(), from: None, segment_bytes: 1_400, dscp: 0, ecn: Ecn::NotEct };
    let (batch, credit_bytes, mut waiting_bytes) = ([0; 30 * 1_400], capacity_bytes(&socket), 0);
    for _ in 0..4 * credit_bytes / batch.len() {
        while waiting_bytes + batch.len() > credit_bytes && socket.kernel_drops() == 0 {
            socket.receive(&mut inbox).unwrap();
            waiting_bytes -= inbox.iter_mut().map(|batch| batch.bytes.len()).sum::<usize>();
        }
        sender.send(&envelope, &batch).unwrap();
        waiting_bytes += batch.len();
    }
    assert_eq!(socket.kernel_drops(), 0);
}
