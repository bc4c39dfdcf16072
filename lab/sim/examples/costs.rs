//! Measures on this machine what the simulator charges a plain host. Run it on an idle machine.
//!
//!     taskset -c 0-3 cargo run --release -p lanebreak-sim --example costs

use std::io;
use std::net::UdpSocket;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use lanebreak_udp::{Ecn, Envelope, HUGE_PAGE_BYTES, Options, Socket, prefer_huge_pages, shorten_time_slice};

const SAMPLES: usize = 3_000;
const QUANTILES: [f64; 10] = [0.0, 0.1, 0.5, 0.7, 0.8, 0.9, 0.95, 0.99, 0.999, 1.0];
const SEGMENT_BYTES: usize = 1_472;

fn main() -> io::Result<()> {
    println!("{:<36}{}", "us, at quantile", String::from_iter(QUANTILES.map(|at| format!("{at:>9}"))));
    wakings("a waking")?;
    beside_busy_loops(|| {
        wakings("a waking on busy cores")?;
        shorten_time_slice();
        wakings("the same with a short time slice")
    })?;
    for bytes in [100, 44 * SEGMENT_BYTES] {
        system_calls(bytes)?;
    }
    page_faults("first touch of a page of 4 KiB", 4_096, 50_000);
    page_faults("first touch of a page of 2 MiB", HUGE_PAGE_BYTES, 200);
    Ok(())
}

fn print(what: &str, mut samples: Vec<Duration>) {
    samples.sort_unstable();
    let us = |at: f64| samples[(at * (samples.len() - 1) as f64) as usize].as_secs_f64() * 1e6;
    let mean_us = samples.iter().sum::<Duration>().as_secs_f64() * 1e6 / samples.len() as f64;
    println!(
        "{what:<36}{}  mean {mean_us:.1}",
        String::from_iter(QUANTILES.map(|at| format!("{:>9.1}", us(at))))
    );
}

fn timed<T>(work: impl FnOnce() -> T) -> Duration {
    let began = Instant::now();
    work();
    began.elapsed()
}

fn beside_busy_loops(measure: impl FnOnce() -> io::Result<()> + Send) -> io::Result<()> {
    let (cores, is_over) = (thread::available_parallelism()?.get(), AtomicBool::new(false));
    thread::scope(|scope| {
        for _ in 0..cores {
            scope.spawn(|| std::iter::repeat_with(|| is_over.load(Relaxed)).any(|is_over| is_over));
        }
        let result = scope.spawn(measure).join();
        is_over.store(true, Relaxed);
        result.expect("measuring does not panic")
    })
}

/// A thread that has slept for about a millisecond is woken by a packet that says when it was sent.
fn wakings(what: &str) -> io::Result<()> {
    let (sender, sleeper) = (UdpSocket::bind("127.0.0.1:0")?, UdpSocket::bind("127.0.0.1:0")?);
    sender.connect(sleeper.local_addr()?)?;
    let (zero, is_over) = (Instant::now(), AtomicBool::new(false));
    thread::scope(|scope| {
        let sending = scope.spawn(|| {
            let sends = std::iter::from_fn(|| {
                thread::sleep(Duration::from_micros(800));
                let send = || sender.send(&(zero.elapsed().as_nanos() as u64).to_le_bytes());
                (!is_over.load(Relaxed)).then(|| timed(send))
            });
            sends.collect()
        });
        let mut sent_ns = [0; 8];
        let wait = |_| {
            sleeper.recv(&mut sent_ns)?;
            let wait = zero.elapsed() - Duration::from_nanos(u64::from_le_bytes(sent_ns));
            // About the work of serving a few calls.
            let woken = Instant::now();
            while woken.elapsed() < Duration::from_micros(30) {}
            Ok(wait)
        };
        let waits: io::Result<_> = (0..SAMPLES).map(wait).collect();
        is_over.store(true, Relaxed);
        print(what, waits?);
        print("  the send that causes it", sending.join().expect("the sender does not panic"));
        Ok(())
    })
}

/// One thread sends a batch to itself and reads it, so nobody is woken. A pause between batches cools the caches.
fn system_calls(bytes: usize) -> io::Result<()> {
    let socket = Socket::bind(([127, 0, 0, 1], 0).into(), &Options::default())?;
    let envelope = Envelope {
        to: socket.local_addr(),
        from: None,
        segment_bytes: SEGMENT_BYTES,
        dscp: 0,
        ecn: Ecn::NotEct,
    };
    let mut buffer = vec![1; 1 << 16];
    let (mut sends, mut reads) = (Vec::new(), Vec::new());
    for sample in 0..SAMPLES {
        if sample % 10 == 0 {
            thread::sleep(Duration::from_micros(800));
        }
        sends.push(timed(|| socket.send(&envelope, &buffer[..bytes]).expect("the socket is empty")));
        reads.push(timed(|| socket.receive_into(&mut buffer).expect("the socket is open").is_some()));
    }
    print(&format!("a send of {bytes} B"), sends);
    print(&format!("a read of {bytes} B"), reads);
    Ok(())
}

fn page_faults(what: &str, page_bytes: usize, pages: usize) {
    let mut memory = vec![0_u8; (pages + 2) * page_bytes];
    if page_bytes == HUGE_PAGE_BYTES {
        prefer_huge_pages(&mut memory);
    }
    let pages = memory.iter_mut().step_by(page_bytes).skip(1).take(pages);
    print(what, pages.map(|byte| timed(|| *std::hint::black_box(byte) = 1)).collect());
    std::hint::black_box(memory);
}
