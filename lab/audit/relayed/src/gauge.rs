//! Measures what the relay can carry to one host, with plain UDP and none of the library.
//!
//! The packets are as large and as random as a flood's, and take the same path through the relay. A window keeps the relay's thread
//! busy without overflowing its socket. The sink never waits on its socket, so the relay spends no time on waking it.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use fastrand::Rng;
use rustix::net::sockopt::{set_socket_recv_buffer_size, socket_recv_buffer_size};

use crate::relay::{BUFFER_BYTES, DATA};

/// Stands where a long message's tag does.
pub const TAG: [u8; 8] = *b"a gauge.";
/// What an MTU of 1,500 leaves for UDP's payload.
const PACKET_BYTES: usize = 1_472;
/// More than such a packet takes of a socket's buffer.
const PACKET_CHARGE: usize = 4_096;
const MEASURE_FOR: Duration = Duration::from_millis(400);
const NAP: Duration = Duration::from_micros(50);

/// The packets a second that reach `sink`, when `source` sends as many to `relay` as it will take.
pub fn packets_per_second(source: SocketAddr, relay: SocketAddr, sink: SocketAddr) -> io::Result<f64> {
    let (source, sink) = (UdpSocket::bind(source)?, UdpSocket::bind(sink)?);
    set_socket_recv_buffer_size(&sink, BUFFER_BYTES)?;
    sink.set_nonblocking(true)?;
    let window = socket_recv_buffer_size(&sink)? / PACKET_CHARGE;
    let mut packet = [&[DATA, 0][..], &TAG].concat();
    // The run's own seed would give the payloads' bytes, which must never be seen on the wire.
    let (header_bytes, mut rng) = (packet.len(), Rng::with_seed(!crate::setting::<u64>("SEED")));
    packet.resize(PACKET_BYTES, 0);

    let (arrived, began) = (AtomicUsize::new(0), Instant::now());
    let goes_on = || began.elapsed() < MEASURE_FOR;
    thread::scope(|scope| {
        scope.spawn(|| {
            let mut sent = 0;
            while goes_on() {
                if sent < arrived.load(Relaxed) + window && source.send_to(&packet, relay).is_ok() {
                    sent += 1;
                    rng.fill(&mut packet[header_bytes..]);
                } else {
                    thread::sleep(NAP);
                }
            }
        });
        let mut buffer = [0; PACKET_BYTES];
        while goes_on() {
            match sink.recv(&mut buffer) {
                Ok(_) => _ = arrived.fetch_add(1, Relaxed),
                Err(_) => thread::sleep(NAP),
            }
        }
    });
    Ok(arrived.into_inner() as f64 / MEASURE_FOR.as_secs_f64())
}
