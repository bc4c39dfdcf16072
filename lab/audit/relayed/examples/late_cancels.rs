//! Cancels calls with responses of 2 to 8 KB at about the time when they are answered, on links that lose and delay.
//!
//! Each must end within two seconds, with a true outcome. One call in five is left alone, and must succeed
//! unless the link carries only small packets. There a caller hears of its answer, and never gets it.

use std::collections::BTreeMap;
use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use fastrand::Rng;
use lanebreak::{Bytes, CallError, Endpoint, Handler, Key, Method, Outcome, Request};
use tokio::time::{sleep, timeout};

const CALLS: u64 = 3000;
const LIMIT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
struct Link {
    lose: f64,
    delay_ms: f64,
    jitter_ms: f64,
    only_small_packets: bool,
}

struct Ended {
    result: Result<Bytes, CallError>,
    took: Duration,
    is_cancelled: bool,
}

fn main() -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(3).enable_time().build()?;
    let mut kept = true;
    for (lose, delay_ms, jitter_ms, only_small_packets) in [
        (0.0, 2.0, 0.0, false),
        (0.05, 1.0, 5.0, false),
        (0.1, 20.0, 5.0, false),
        (0.3, 1.0, 1.0, false),
        (0.05, 1.0, 1.0, true),
    ] {
        kept &= runtime.block_on(trial(Link { lose, delay_ms, jitter_ms, only_small_packets }))?;
    }
    anyhow::ensure!(kept, "a promise was broken");
    Ok(())
}

async fn trial(link: Link) -> anyhow::Result<bool> {
    let (key, runs) = (Key::generate(), Arc::new(Vec::from_iter((0..CALLS).map(|_| AtomicU8::new(0)))));
    let counted = runs.clone();
    let handler = Handler::tokio(move |request: Request| {
        let runs = counted.clone();
        async move {
            let Method(id) = request.method();
            runs[(id - 1) as usize].fetch_add(1, Relaxed);
            if id % 3 == 0 {
                sleep(Duration::from_millis(2)).await;
            }
            Ok(response(id))
        }
    });
    let socket = &*Box::leak(Box::new(UdpSocket::bind("127.0.0.1:0")?));
    let peer = socket.local_addr()?;
    let server =
        Endpoint::builder().keys(key.clone()).alias(peer).handle_others(handler).bind("127.0.0.1:0")?;
    let client = Endpoint::builder().keys(key).bind("127.0.0.1:0")?;
    relay(socket, client.address(), server.address(), link)?;

    let mut calls = Vec::new();
    for id in 1..=CALLS {
        calls.push(tokio::spawn(call(client.clone(), peer, id, link)));
        sleep(Duration::from_micros(500)).await;
    }
    sleep(LIMIT + Duration::from_millis(200)).await; // For calls that might run late.

    let (mut counts, mut longest) = (BTreeMap::<_, u32>::new(), Duration::ZERO);
    for (id, call) in (1..).zip(calls) {
        let ended = timeout(LIMIT, call).await??;
        longest = longest.max(ended.took);
        *counts.entry(judge(id, &ended, runs[(id - 1) as usize].load(Relaxed), link)).or_default() += 1;
    }
    println!("{link:?}: longest {longest:.3?}, {counts:#?}");
    Ok(counts.keys().all(|verdict| !verdict.starts_with("BROKEN")))
}

fn response(id: u64) -> Bytes {
    let mut rng = Rng::with_seed(id);
    let mut bytes = vec![0; rng.usize(2049..=8192)];
    rng.fill(&mut bytes);
    bytes.into()
}

async fn call(client: Endpoint, peer: SocketAddr, id: u64, link: Link) -> Ended {
    let round_trip_ms = 2.0 * (link.delay_ms + link.jitter_ms);
    let patience = Duration::from_secs_f64(Rng::with_seed(!id).f64() * 1.5 * round_trip_ms / 1e3);
    let (began, mut call) = (Instant::now(), client.call(peer, Method(id), "hello"));
    let early = if id.is_multiple_of(5) { Ok((&mut call).await) } else { timeout(patience, &mut call).await };
    let (result, is_cancelled) = match early {
        Ok(result) => (result, false),
        Err(_) => {
            call.cancel();
            (call.await, true)
        }
    };
    Ended { result, took: began.elapsed(), is_cancelled }
}

fn judge(id: u64, ended: &Ended, runs: u8, link: Link) -> String {
    let is_true = match &ended.result {
        Ok(bytes) => runs == 1 && *bytes == response(id),
        Err(_) if !ended.is_cancelled && !link.only_small_packets => false,
        Err(error) => match error.outcome() {
            Outcome::NotExecuted => runs == 0,
            Outcome::Executed => runs == 1,
            Outcome::Unknown => runs <= 1,
        },
    };
    let verdict = if is_true && ended.took <= LIMIT { "kept" } else { "BROKEN" };
    let result = ended.result.as_ref().map(|_| ()).map_err(|error| &error.failure);
    format!("{verdict}: cancelled {}, {result:?}, {runs} runs", ended.is_cancelled)
}

/// Carries the express lane alone, since no message is long.
fn relay(
    socket: &'static UdpSocket,
    client: SocketAddr,
    server: SocketAddr,
    link: Link,
) -> std::io::Result<()> {
    rustix::net::sockopt::set_socket_recv_buffer_size(socket, 4 << 20)?;
    let delayed = &*Box::leak(Box::new(Mutex::new(BTreeMap::new())));
    thread::spawn(move || {
        let (mut rng, mut buffer) = (Rng::with_seed(1), [0; 65_536]);
        while let Ok((length, from)) = socket.recv_from(&mut buffer) {
            let delay = Duration::from_secs_f64((link.delay_ms + rng.f64() * link.jitter_ms) / 1e3);
            let packet = (if from == client { server } else { client }, buffer[..length].to_vec());
            if rng.f64() >= link.lose && !(link.only_small_packets && from == server && length > 500) {
                delayed.lock().unwrap().insert(Instant::now() + delay, packet);
            }
        }
    });
    thread::spawn(move || {
        loop {
            let due = delayed
                .lock()
                .unwrap()
                .first_entry()
                .filter(|first| *first.key() <= Instant::now())
                .map(|first| first.remove());
            match due {
                Some((to, bytes)) => _ = socket.send_to(&bytes, to),
                None => thread::sleep(Duration::from_micros(200)),
            }
        }
    });
    Ok(())
}
