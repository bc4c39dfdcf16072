//! Services, between real endpoints on loopback.

mod calls;
mod dns;
mod families;
mod files;
mod floating_addresses;
mod forks;
mod former_members;
mod idempotent;
mod keys;
mod lookups;
mod name_server;
mod reused_addresses;
mod roles;
mod sharing;
mod srv;

use std::net::{SocketAddr, ToSocketAddrs, UdpSocket};
use std::time::{Duration, Instant};

use lanebreak::{Builder, CallError, Endpoint, Handler, Key, Service, Target};

fn builder() -> Builder {
    Endpoint::builder().keys(Key::from([7; 32]))
}

fn caller() -> Endpoint {
    builder().bind("127.0.0.1:0").unwrap()
}

/// Its method `who` answers with `title`.
fn server_at(address: impl ToSocketAddrs, title: &'static str) -> Endpoint {
    builder().handle("who", Handler::inline(move |_| Ok(title.into()))).bind(address).unwrap()
}

/// A server is known to be older than a lookup only to within a round trip, which a busy machine can make long.
fn old_server_at(address: impl ToSocketAddrs, title: &'static str) -> Endpoint {
    let server = server_at(address, title);
    std::thread::sleep(Duration::from_secs(2));
    server
}

fn server(title: &'static str) -> Endpoint {
    server_at("127.0.0.1:0", title)
}

fn who(caller: &Endpoint, member: impl Target) -> Result<String, CallError> {
    caller.call(member, "who", "").wait().map(|title| String::from_utf8_lossy(&title).into())
}

/// An address where nobody answers, which stays ours for as long as the socket is kept.
fn silent_peer() -> (UdpSocket, SocketAddr) {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = socket.local_addr().unwrap();
    (socket, address)
}

fn key_of(service: &Service, owner: impl ToString) -> String {
    let mut keys = (0..10_000).map(|number| number.to_string());
    keys.find(|key| service.members_for(key, 1) == [owner.to_string()]).unwrap()
}

/// Waits for something that another thread is about to do.
fn eventually(what: &str, happened: impl Fn() -> bool) {
    let began = Instant::now();
    while !happened() {
        assert!(began.elapsed() < Duration::from_secs(10), "never happened: {what}");
        std::thread::sleep(Duration::from_millis(1));
    }
}
