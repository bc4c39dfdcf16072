//! A server that closes as soon as it has drained still lets its caller ask again for the last answer.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::channel;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use lanebreak::{Bytes, Handler};

use super::{bind, echoing};

const ROUNDS: u64 = 40;
/// Its length tells this answer's packet from the server's others.
const ANSWER: [u8; 1000] = [7; 1000];

pub fn a_drain_outlasts_a_lost_answer(spoilt: bool) -> Result<String> {
    let rounds =
        (0..ROUNDS).map(|n| thread::spawn(move || round(Duration::from_millis(20 + n * 23), spoilt)));
    let errors =
        Vec::from_iter(Vec::from_iter(rounds).into_iter().filter_map(|one| one.join().unwrap().err()));
    ensure!(errors.is_empty(), "{} of {ROUNDS} failed: {}", errors.len(), errors[0]);
    Ok(format!("{ROUNDS} lost answers were sent again"))
}

fn round(service: Duration, skips_the_drain: bool) -> Result<()> {
    let (begin, begun) = channel();
    let slow = Handler::blocking(move |_| {
        _ = begin.send(());
        thread::sleep(service);
        Ok(Bytes::from_static(&ANSWER))
    });
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    let relay = socket.local_addr()?;
    let (server, caller) = (bind(echoing().alias(relay).handle("slow", slow))?, bind(echoing())?);
    let was_lost = lose_the_first_answer(socket, caller.address(), server.address())?;
    let call = caller.call(relay, "slow", "");
    begun.recv_timeout(Duration::from_secs(2))?;
    if !skips_the_drain {
        server.drain().wait();
    }
    server.close();
    ensure!(call.wait()? == ANSWER[..] && was_lost.load(Relaxed), "nothing was lost, or the answer is wrong");
    Ok(())
}

fn lose_the_first_answer(
    socket: UdpSocket,
    caller: SocketAddr,
    server: SocketAddr,
) -> Result<Arc<AtomicBool>> {
    let was_lost = Arc::new(AtomicBool::new(false));
    let report = was_lost.clone();
    socket.set_read_timeout(Some(Duration::from_secs(2)))?;
    thread::spawn(move || {
        let mut buffer = [0; 2048];
        while let Ok((length, from)) = socket.recv_from(&mut buffer) {
            if from != server || length < ANSWER.len() || was_lost.swap(true, Relaxed) {
                _ = socket.send_to(&buffer[..length], if from == server { caller } else { server });
            }
        }
    });
    Ok(report)
}
