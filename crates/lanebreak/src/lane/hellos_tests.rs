use std::net::UdpSocket;

use lanebreak_proto::{Config, Keys, MAX_BATCH_BYTES};
use lanebreak_udp::{Doorbell, Options, wait};

use super::*;

/// Sends a hello from a new caller, and returns that caller's socket.
fn greet(server: &Socket, seed: u8) -> UdpSocket {
    let (mut caller, mut buffer) =
        (Express::new(Config::default(), Keys::none(), [seed; 32]), [0; MAX_BATCH_BYTES]);
    caller.connect(Time(0), server.local_addr(), ());
    let bytes = caller.poll_transmit(&mut buffer).unwrap().bytes;
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.send_to(&buffer[..bytes], server.local_addr()).unwrap();
    socket
}

#[test]
fn hellos_are_answered_in_order_and_one_at_a_time_even_if_the_lane_is_never_idle() {
    let mut hellos = Hellos::new(Socket::bind("127.0.0.1:0".parse().unwrap(), &Options::default()).unwrap());
    let callers = [1, 2, 3].map(|seed| greet(hellos.socket(), seed));
    let (mut server, mut buffer) =
        (Express::<()>::new(Config::default(), Keys::none(), [0; 32]), [0; MAX_BATCH_BYTES]);
    for (turn, caller) in (1..).zip(callers) {
        let now = Time(0) + LOOK_EVERY * turn;
        wait(hellos.socket(), None, &Doorbell::new().unwrap(), false, Some(Duration::from_secs(10)));
        assert!(hellos.look(now, false) && hellos.answer(now, &mut server));
        assert!(!hellos.look(now, false) && !hellos.answer(now, &mut server));
        let welcomed = std::iter::from_fn(|| server.poll_transmit(&mut buffer)).map(|welcome| welcome.to);
        assert_eq!(Vec::from_iter(welcomed), [caller.local_addr().unwrap()]);
    }
}
