use std::net::UdpSocket;
use std::time::{Duration, Instant};

use super::*;

const MS: Duration = Duration::from_millis(1);

#[test]
fn a_packet_has_waited_since_its_stamp_but_not_since_before_its_socket_was_empty() {
    let (wall_clock, now) = (SystemTime::UNIX_EPOCH + 9_000 * MS, Time(0) + 5_000 * MS);
    let waited = |stamp| now - arrival_time(stamp, wall_clock, now - 80 * MS..=now);
    assert_eq!(waited(Some(wall_clock - 50 * MS)), 50 * MS);
    assert_eq!(waited(Some(wall_clock - 3_000 * MS)), 80 * MS);
    assert_eq!([waited(Some(wall_clock + MS)), waited(None)], [Duration::ZERO; 2]);
}

#[test]
fn a_step_back_of_the_wall_clock_shortens_no_wait() {
    let (wall_clock, now) = (SystemTime::UNIX_EPOCH + 9_000_000 * MS, Time(0) + 5_000 * MS);
    let waited = |step_back, stamp| {
        Some(
            now - arrival_across(
                (step_back, Duration::ZERO),
                Some(stamp),
                wall_clock,
                now - 4_000 * MS..=now,
            )?,
        )
    };
    let (hour, three_seconds) = (3_600_000 * MS, 3_000 * MS);
    assert_eq!(waited(hour, wall_clock + hour - 3_900 * MS), Some(3_900 * MS));
    assert_eq!(waited(hour, wall_clock - 5 * MS), Some(5 * MS));
    // Either 3.9 s ago and before the step, or 0.9 s ago and after it.
    assert_eq!(waited(three_seconds, wall_clock - 900 * MS), None);
    assert_eq!(waited(Duration::ZERO, wall_clock - 900 * MS), Some(900 * MS));
}

/// Rule D4. The socket has been empty for 20 s.
#[test]
fn a_step_forward_of_the_wall_clock_lengthens_no_wait() {
    let (wall_clock, now) = (SystemTime::UNIX_EPOCH + 9_000_000 * MS, Time(0) + 50_000 * MS);
    let waited = |step_forward, stamp| {
        Some(
            now - arrival_across(
                (Duration::ZERO, step_forward),
                Some(stamp),
                wall_clock,
                now - 20_000 * MS..=now,
            )?,
        )
    };
    for step in [3_000 * MS, 3_600_000 * MS] {
        assert_eq!(waited(step, wall_clock - step - 5 * MS), None);
        assert_eq!(waited(step, wall_clock - 5 * MS), Some(5 * MS));
    }
}

/// The socket is never found empty after the step, as under a steady load.
#[test]
fn a_step_forward_of_the_wall_clock_costs_no_packet_that_comes_after_it_was_seen() {
    const LATER: usize = 20;
    let endpoint = crate::Endpoint::builder().without_keys().bind("127.0.0.1:0").unwrap();
    let ports = Port::bind_all("127.0.0.1:0".parse().unwrap(), 1, false).unwrap();
    let (lanes, port, peer) = (endpoint.lanes(), &ports[0], UdpSocket::bind("127.0.0.1:0").unwrap());
    let (mut inbox, mut later, began) = (Inbox::eager(1), 0, Instant::now());
    let mut read = || {
        let mut arrivals = port.read(lanes.clock, &mut inbox, lanes.clock.now());
        arrivals.for_each(&lanes.settings, |_, _, packet| later += usize::from(packet.len() == 41));
        later
    };
    let send = |bytes| peer.send_to(&vec![0; bytes], port.address).unwrap();
    read();
    port.wall_ahead.iter().for_each(|ns| _ = ns.fetch_sub(5_000_000, Relaxed));
    send(40);
    std::thread::sleep(10 * MS);
    read();
    (0..LATER).for_each(|_| _ = send(41));
    std::thread::sleep(20 * MS);
    while read() < LATER {
        assert!(began.elapsed() < Duration::from_secs(20), "only {} of {LATER} were taken", read());
    }
}

#[test]
fn hellos_wait_in_a_socket_of_their_own_and_hold_up_no_call() {
    let ports = Port::bind_all("127.0.0.1:0".parse().unwrap(), 1, false).unwrap();
    let (peer, mut inbox) = (UdpSocket::bind("127.0.0.1:0").unwrap(), Inbox::eager(1));
    for kind in [Route::HELLO, Route::HELLO, Route::FROM_CALLER] {
        peer.send_to(&[kind; 88], ports[0].address).unwrap();
    }
    let began = Instant::now();
    for (port, kind) in [(1, Route::FROM_CALLER), (2, Route::HELLO), (2, Route::HELLO)] {
        while ports[port].socket.get().unwrap().receive(&mut inbox).unwrap_or(0) == 0 {
            assert!(began.elapsed() < Duration::from_secs(60), "socket {port} got nothing");
            std::thread::yield_now();
        }
        assert_eq!(inbox.iter_mut().next().unwrap().bytes[0], kind);
    }
}
