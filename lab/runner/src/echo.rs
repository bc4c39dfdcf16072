//! The floor under every latency that the lab reports: a bare UDP echo on loopback, both ends polling.

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use crate::placement::Seat;

const MESSAGE_BYTES: usize = 100;
const MEASURE_FOR: Duration = Duration::from_millis(100);

/// The median round trip of 100 bytes between a thread on each seat.
pub fn median_round_trip(caller_seat: &Seat, server_seat: &Seat) -> io::Result<Option<Duration>> {
    let (caller, server) = (polling_socket()?, polling_socket()?);
    caller.connect(server.local_addr()?)?;
    server.connect(caller.local_addr()?)?;
    let over = AtomicBool::new(false);
    let mut round_trips = thread::scope(|scope| {
        scope.spawn(|| {
            server_seat.take();
            serve(&server, &over)
        });
        let calling = scope.spawn(|| {
            caller_seat.take();
            call(&caller)
        });
        let round_trips = calling.join().expect("the echo's caller does not panic");
        over.store(true, Relaxed);
        round_trips
    })?;
    round_trips.sort_unstable();
    Ok(round_trips.get(round_trips.len() / 2).copied())
}

fn polling_socket() -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

fn serve(socket: &UdpSocket, over: &AtomicBool) -> io::Result<()> {
    let mut message = [0; MESSAGE_BYTES];
    while receive(socket, &mut message, || over.load(Relaxed))? {
        socket.send(&message)?;
    }
    Ok(())
}

fn call(socket: &UdpSocket) -> io::Result<Vec<Duration>> {
    let mut message = [0; MESSAGE_BYTES];
    let mut round_trips = Vec::new();
    let end = Instant::now() + MEASURE_FOR;
    loop {
        let sent = Instant::now();
        socket.send(&message)?;
        if !receive(socket, &mut message, || Instant::now() > end)? {
            return Ok(round_trips);
        }
        round_trips.push(sent.elapsed());
    }
}

/// Polls for one message; false if it was time to give up first.
fn receive(socket: &UdpSocket, message: &mut [u8], give_up: impl Fn() -> bool) -> io::Result<bool> {
    while !give_up() {
        match socket.recv(message) {
            Ok(_) => return Ok(true),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
    }
    Ok(false)
}
