use std::net::UdpSocket;

use lanebreak_udp::{Options, Socket};

use super::*;

#[test]
fn packets_behind_the_first_that_is_read_after_a_pause_have_waited_too() {
    const PAUSE: Duration = Duration::from_millis(50);
    let socket = Socket::bind("127.0.0.1:0".parse().unwrap(), &Options::default()).unwrap();
    let (mut inbox, mut staleness) = (Inbox::new(4), Staleness::new(Time(0)));
    socket.receive(&mut inbox).unwrap();
    staleness.on_read(Time(0), &inbox);

    let (peer, arrived) = (UdpSocket::bind("127.0.0.1:0").unwrap(), SystemTime::now() - PAUSE);
    (0..8).for_each(|_| _ = peer.send_to(b"waits", socket.local_addr()).unwrap());
    while socket.receive(&mut inbox).unwrap() == 0 {}
    let woken = Time(0) + PAUSE;
    staleness.on_read(woken, &inbox);

    assert_eq!(staleness.waits(woken)(Some(arrived)), PAUSE);
}
