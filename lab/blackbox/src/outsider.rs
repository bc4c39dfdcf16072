//! Somebody without the key, who sees every packet: it looks for plain text, replays hellos and forges resets.

use std::collections::HashSet;
use std::net::{SocketAddr, UdpSocket};
use std::sync::{LazyLock, Mutex};
use std::thread::sleep;
use std::time::Duration;

use fastrand::Rng;

use crate::plan::POOL;
use crate::relay::count;

const HELLO: u8 = 0x01;
const RESET: u8 = 0x04;
const FROM_CALLER: u8 = 0x05;
const RESET_BYTES: usize = 112;
/// Any stretch of a payload that is a word longer than this holds a landmark.
const LANDMARK_SPACING: usize = 512;

static HELLOS: Mutex<Vec<(SocketAddr, Vec<u8>)>> = Mutex::new(Vec::new());
static LANDMARKS: LazyLock<HashSet<&[u8]>> =
    LazyLock::new(|| POOL.chunks_exact(LANDMARK_SPACING).map(|chunk| &chunk[..8]).collect());

/// Returns what to send back in the name of `to`, if anything.
pub fn overhear(packet: &[u8], to: SocketAddr, rng: &mut Rng) -> Option<Vec<u8>> {
    if packet.len() > 2 * LANDMARK_SPACING && rng.u8(..) == 0 {
        let is_plain = packet.windows(8).any(|word| LANDMARKS.contains(word));
        count(if is_plain { "plain" } else { "sealed" });
    }
    match packet.first() {
        Some(&HELLO) => HELLOS.lock().unwrap().push((to, packet.to_vec())),
        Some(&FROM_CALLER) if rng.u8(..) == 0 => {
            count("forged resets");
            let mut reset = [&[RESET], &packet[1..9]].concat();
            reset.resize(RESET_BYTES, 0);
            return Some(reset);
        }
        _ => {}
    }
    None
}

/// Every other second, sends some 15,000 old hellos again, from 500 addresses of its own.
pub fn start_rushes(mut rng: Rng) {
    LazyLock::force(&LANDMARKS);
    let sockets = Vec::from_iter((0..500).map(|_| UdpSocket::bind("127.0.0.1:0").unwrap()));
    std::thread::spawn(move || {
        loop {
            sleep(Duration::from_secs(1));
            let hellos = HELLOS.lock().unwrap().clone();
            for _ in 0..500 {
                for (to, hello) in Vec::from_iter((0..30).filter_map(|_| rng.choice(&hellos))) {
                    _ = sockets[rng.usize(..sockets.len())].send_to(hello, to);
                    count("copied hellos");
                }
                sleep(Duration::from_millis(2));
            }
        }
    });
}
