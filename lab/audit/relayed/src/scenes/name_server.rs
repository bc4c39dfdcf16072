//! A name server on loopback, which is as slow as each name asks it to be.

use std::net::UdpSocket;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use lanebreak::Endpoint;

const HEADER_BYTES: usize = 12;
const NO_SUCH_NAME: u8 = 3;
const ASKS_FOR_IPV4: [u8; 4] = [0, 1, 0, 1];
const LOOPBACK_RECORD: [u8; 16] = [0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 60, 0, 4, 127, 0, 0, 1];

/// A name for `server` that nobody has used. It takes so many milliseconds to resolve, or else does not exist.
pub fn new_name(server: &Endpoint, milliseconds: Option<u64>) -> String {
    static NEXT: AtomicU32 = AtomicU32::new(0);
    let delay = milliseconds.map_or("none".into(), |delay| delay.to_string());
    format!("{delay}.n{}.test:{}", NEXT.fetch_add(1, Relaxed), server.address().port())
}

pub fn start() -> anyhow::Result<()> {
    let socket = &*Box::leak(Box::new(UdpSocket::bind("127.0.0.1:53")?));
    rustix::net::sockopt::set_socket_recv_buffer_size(socket, 4 << 20)?;
    thread::spawn(move || {
        let mut buffer = [0; 512];
        while let Ok((length, asker)) = socket.recv_from(&mut buffer) {
            let (delay, answer) = answer(&buffer[..length]);
            thread::spawn(move || {
                thread::sleep(delay);
                socket.send_to(&answer, asker)
            });
        }
    });
    Ok(())
}

fn answer(question: &[u8]) -> (Duration, Vec<u8>) {
    let label = &question[HEADER_BYTES + 1..][..usize::from(question[HEADER_BYTES])];
    let milliseconds = String::from_utf8_lossy(label).parse().ok();
    let mut answer = question.to_vec();
    (answer[2], answer[3]) = (0x81, 0x80 | if milliseconds.is_none() { NO_SUCH_NAME } else { 0 });
    if milliseconds.is_some() && question.ends_with(&ASKS_FOR_IPV4) {
        answer[7] = 1;
        answer.extend(LOOPBACK_RECORD);
    }
    (Duration::from_millis(milliseconds.unwrap_or(0)), answer)
}
