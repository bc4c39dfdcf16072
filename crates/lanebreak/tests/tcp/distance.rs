//! UDP is blocked, and a relay gives TCP a long round trip.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc;

use lanebreak_test_support::expect_failure;

use super::*;

const BUG: &str = "bug-the-fallback-to-tcp-is-slow-at-long-round-trips";
const BEHIND_THE_RELAY: &str = "127.0.0.4:7400";

/// Passes each byte on `one_way` after it came, counting from `opens_at` for those that came earlier.
fn delay(mut from: TcpStream, mut to: TcpStream, one_way: Duration, opens_at: Instant) {
    let (line, arrivals) = mpsc::channel();
    to.set_nodelay(true).unwrap();
    thread::spawn(move || {
        let mut bytes = vec![0; 1 << 16];
        while let Ok(count @ 1..) = from.read(&mut bytes) {
            _ = line.send((Instant::now().max(opens_at) + one_way, bytes[..count].to_vec()));
        }
    });
    thread::spawn(move || {
        for (due, bytes) in arrivals {
            thread::sleep(due - Instant::now());
            _ = to.write_all(&bytes);
        }
    });
}

/// A server at [`SERVER`], and a caller that has not called it yet. A connection's first bytes wait one round trip more, as for a SYN.
fn distant_pair(round_trip: Duration) -> (Endpoint, Endpoint) {
    block(&[ALL_UDP]);
    let server = serving(builder()).tcp(true).alias(SERVER.parse().unwrap()).bind(BEHIND_THE_RELAY).unwrap();
    let listener = TcpListener::bind(SERVER).unwrap();
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let (far, opens_at) =
                (TcpStream::connect(BEHIND_THE_RELAY).unwrap(), Instant::now() + round_trip);
            delay(near.try_clone().unwrap(), far.try_clone().unwrap(), round_trip / 2, opens_at);
            delay(far, near, round_trip / 2, opens_at);
        }
    });
    (server, builder().bind(CALLER).unwrap())
}

#[test]
fn a_first_call_falls_back_within_a_second_at_a_round_trip_of_100_ms() {
    in_own_network(|| {
        let (_server, caller) = distant_pair(Duration::from_millis(100));
        let (began, result) = (Instant::now(), call(&caller, 100));
        let took = began.elapsed();
        eventually(|| call(&caller, 100).is_ok());
        expect_failure(BUG, "it took", || {
            assert!(result.is_ok() && took < Duration::from_secs(1), "it took {took:?}: {result:?}");
        });
    });
}

#[test]
fn a_first_long_response_survives_the_fallback_at_a_round_trip_of_200_ms() {
    in_own_network(|| {
        let (_server, caller) = distant_pair(Duration::from_millis(200));
        let pull = || caller.call(SERVER, "page", "").wait().map(drop);
        let first = pull();
        eventually(|| pull().is_ok());
        expect_failure(BUG, "the first failed", || first.expect("the first failed"));
    });
}
