//! A batch arrives as the packets that were sent, with their addresses and marks.

use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::Duration;

use lanebreak_udp::{Doorbell, Ecn, Envelope, Inbox, Options, Socket, any_readable, wait_to_read};

const SEGMENT_BYTES: usize = 1_000;

fn any_port() -> SocketAddr {
    ([127, 0, 0, 1], 0).into()
}

fn envelope(to: &Socket) -> Envelope {
    Envelope { to: to.local_addr(), from: None, segment_bytes: SEGMENT_BYTES, dscp: 46, ecn: Ecn::Ect0 }
}

/// Reads so many packets, and checks that they came as `sender` sent them, and that no more wait.
fn receive(receiver: &Socket, sender: &Socket, count: usize) -> Vec<Vec<u8>> {
    let (mut inbox, mut packets) = (Inbox::new(1), Vec::new());
    while packets.len() < count {
        let readable =
            wait_to_read([receiver.as_fd()], &Doorbell::new().unwrap(), Some(Duration::from_secs(60)));
        assert_eq!((readable, receiver.receive(&mut inbox).unwrap()), (1, 1));
        for batch in inbox.iter_mut() {
            assert_eq!((batch.from, batch.dscp, batch.ecn), (sender.local_addr(), 46, Ecn::Ect0));
            packets.extend(batch.bytes.chunks(batch.segment_bytes).map(<[u8]>::to_vec));
        }
    }
    assert!(!any_readable([receiver.as_fd()]));
    assert!(receiver.receive(&mut inbox).unwrap() == 0 && inbox.emptied_socket());
    packets
}

fn carries_batches_of_any_length(sender: &Socket, receiver: &Socket) {
    for length in [1, SEGMENT_BYTES, 3_500, 70_001] {
        let bytes = Vec::from_iter((0..length).map(|at| (at / 7) as u8));
        sender.send(&envelope(receiver), &bytes).unwrap();
        assert_eq!(
            receive(receiver, sender, length.div_ceil(SEGMENT_BYTES)),
            Vec::from_iter(bytes.chunks(SEGMENT_BYTES))
        );
    }
}

#[test]
fn the_kernels_sockets_carry_batches_of_any_length() {
    let [sender, receiver] = [(); 2].map(|()| Socket::bind(any_port(), &Options::default()).unwrap());
    carries_batches_of_any_length(&sender, &receiver);
}
