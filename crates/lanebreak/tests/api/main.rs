//! The public API, between real endpoints on loopback.

#[path = "../common/address.rs"]
mod address;
mod addresses;
mod admin;
mod callbacks;
mod calls;
mod deadlines;
mod dual_stack;
mod failover;
mod fairness;
mod forks;
mod giving_way;
mod handlers;
mod key_files;
mod lifecycle;
mod memory;
mod metadata;
mod observing;
mod one_way;
mod operating;
mod paths;
mod pieces;
mod queues;
mod readers;
mod readiness;
mod roles;
mod send_errors;
mod send_threads;
mod slow_steps;
mod steps;
mod stripes;
mod taking_over;

use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use lanebreak::{Builder, Bytes, Endpoint, Handler, Key};

fn builder() -> Builder {
    Endpoint::builder().keys(Key::from([7; 32]))
}

fn echo_builder() -> Builder {
    builder().handle("echo", Handler::inline(|request| Ok(request.into_body())))
}

fn bind(builder: Builder) -> Endpoint {
    builder.bind("127.0.0.1:0").unwrap()
}

/// An address where nobody answers, which stays ours for as long as the socket is kept.
fn silent_peer() -> (UdpSocket, SocketAddr) {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = socket.local_addr().unwrap();
    (socket, address)
}

fn payload(length: usize) -> Bytes {
    (0..length).map(|i| (i.wrapping_mul(0x9e37_79b9) >> 13) as u8 ^ length as u8).collect()
}

/// Waits for something that another thread is about to do.
fn eventually(what: &str, happened: impl Fn() -> bool) {
    let began = Instant::now();
    while !happened() {
        assert!(began.elapsed() < Duration::from_secs(10), "never happened: {what}");
        std::thread::sleep(Duration::from_millis(1));
    }
}
