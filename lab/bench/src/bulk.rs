//! How fast one host pulls shards and pages from another, beside TLS and plain TCP, and how fast it pushes them.
//!
//! A *pass* fills a gigabyte with pieces of the [store](crate::store), so neither end finds them in a cache. The clock
//! then stops, and every byte is checked. Each pass puts other pieces in each place.

use std::mem::take;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::{Arc, LazyLock, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use lanebreak::{Bytes, Endpoint};
use lanebreak_peers::pipe::{self, Pipe};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

use crate::Remote;
use crate::cores::{self, Seat};
use crate::store::{GET, PUT, STORE, checksum, push_request, request};
use crate::subject::{Style, Subject};

/// A name, each call's length, and how many are open at a time. Each is pulled, and pushed. The far end answers a push with its checksum.
const LOADS: [(&str, usize, usize); 13] = [
    ("one message at a time", 64 << 20, 1),
    ("16 MB, 16 at a time", 16 << 20, 16),
    ("4 MB, 16 at a time", 4 << 20, 16),
    ("1 MB, 32 at a time", 1 << 20, 32),
    ("256 KB, 64 at a time", 256 << 10, 64),
    ("64 KB, 256 at a time", 64 << 10, 256),
    ("16 KB, 256 at a time", 16 << 10, 256),
    ("8 KB, 256 at a time", 8 << 10, 256),
    ("1 MB alone", 1 << 20, 1),
    ("256 KB alone", 256 << 10, 1),
    ("64 KB alone", 64 << 10, 1),
    ("16 KB alone", 16 << 10, 1),
    ("8 KB alone", 8 << 10, 1),
];
/// A pass of small calls ends sooner: after so many for each that is open at a time.
const MOST_ROUNDS: usize = 2_048;
/// A push of up to this length takes one write.
const FIRST_WRITE_BYTES: usize = 16 << 10;
/// As many as an endpoint has bulk threads at most.
const MOST_CONNECTIONS: usize = 8;

/// A range of the store, and the buffer for it. That of a push gets its checksum.
type Piece = (Range<usize>, Vec<u8>);
/// The pieces of a pass that nobody has asked for yet.
type Wanted = Arc<Mutex<Vec<Piece>>>;

pub fn run(remote: &Remote, span: Duration, print: &mut dyn FnMut(String)) -> anyhow::Result<()> {
    LazyLock::force(&STORE);
    for (direction, label) in [(Direction::Pull, "rate"), (Direction::Push, "push")].into_iter().take(1) {
        for (name, bytes, depth) in LOADS.into_iter().take(2) {
            let mut load = Load::new(remote, span, direction, bytes, depth);
            // TCP goes first, since it has no deadline to miss while the far end makes its store.
            let (tcp, tls, ours) = (load.by_tcp(false)?, load.by_tcp(true)?, load.by_calls()?);
            print(format!(
                "bulk {label},  {name:<22} {:6.1} Gbit/s {:7.1} us a call  {:4.2}x TLS  {:4.2}x TCP  CPU-s/GB {:.2} there, {:.2} here",
                ours.gbps,
                bytes as f64 * 8e-3 / ours.gbps,
                ours.gbps / tls.gbps,
                ours.gbps / tcp.gbps,
                ours.cpu_a_gb[0],
                ours.cpu_a_gb[1],
            ));
        }
    }
    Ok(())
}

#[derive(Clone, Copy, PartialEq)]
enum Direction {
    Pull,
    Push,
}

struct Load<'a> {
    remote: &'a Remote,
    span: Duration,
    direction: Direction,
    depth: usize,
    pieces: Vec<Piece>,
}

struct Figures {
    gbps: f64,
    /// In seconds, at the far end and at this one.
    cpu_a_gb: [f64; 2],
}

impl<'a> Load<'a> {
    fn new(remote: &'a Remote, span: Duration, direction: Direction, bytes: usize, depth: usize) -> Self {
        let count = (STORE.len() / bytes).min(MOST_ROUNDS * depth);
        let buffer_bytes = if direction == Direction::Pull { bytes } else { 0 };
        let pieces =
            Vec::from_iter((0..count).map(|at| (at * bytes..(at + 1) * bytes, vec![0; buffer_bytes])));
        Self { remote, span, direction, depth, pieces }
    }

    /// Both endpoints have the default settings.
    fn by_calls(&mut self) -> anyhow::Result<Figures> {
        let server = self.remote.show(Subject::Endpoint { style: Style::Sleeping, threads: 0 })?;
        let (runtime, direction, depth) = (Runtime::new()?, self.direction, self.depth);
        let _inside = runtime.enter();
        let endpoint = Endpoint::builder().keys(self.remote.keys.clone()).bind(self.remote.local())?;
        self.measure(|wanted| {
            let tasks = JoinSet::from_iter(
                (0..depth).map(|_| call(endpoint.clone(), server, direction, wanted.clone())),
            );
            runtime.block_on(tasks.join_all())
        })
    }

    /// The calls are pipelined on a connection for each core, with a pinned thread at each end. A call takes one connection.
    fn by_tcp(&mut self, has_tls: bool) -> anyhow::Result<Figures> {
        let cores = cores::count().max(self.remote.status()?.cores);
        let connections = cores.min(MOST_CONNECTIONS).min(self.depth);
        let (server, depth) =
            (self.remote.show(Subject::Store { connections, has_tls })?, self.depth / connections);
        let pipes = (0..connections).map(|_| pipe::connect(server, has_tls));
        let mut pipes = pipes.collect::<anyhow::Result<Vec<_>>>()?;
        let run = if self.direction == Direction::Pull { pull } else { push };
        self.measure(|wanted| {
            thread::scope(|scope| {
                let threads = Vec::from_iter(pipes.iter_mut().enumerate().map(|(index, pipe)| {
                    scope.spawn(move || {
                        Seat::Own(index).take();
                        run(&mut **pipe, depth, wanted)
                    })
                }));
                threads.into_iter().map(|thread| thread.join().expect("a puller does not panic")).collect()
            })
        })
    }

    /// The median pass. The first faults the buffers in, and does not count.
    fn measure(
        &mut self,
        mut pass: impl FnMut(&Wanted) -> Vec<anyhow::Result<Vec<Piece>>>,
    ) -> anyhow::Result<Figures> {
        let cpu = || anyhow::Ok([self.remote.status()?.cpu_time, cores::cpu_time()]);
        let (mut passes, mut spent) = (Vec::new(), Duration::ZERO);
        while spent < self.span {
            for (range, _) in &mut self.pieces {
                // This takes each place through every piece of the store, as a congruential generator of full period.
                let start = (range.start * 40_501 + range.len()) % STORE.len();
                *range = start..start + range.len();
            }
            let (wanted, before, began) = (Arc::new(take(&mut self.pieces).into()), cpu()?, Instant::now());
            let (got, time, after) = (pass(&wanted), began.elapsed(), cpu()?);
            got.into_iter().try_for_each(|pieces| pieces.map(|pieces| self.pieces.extend(pieces)))?;
            let is_right = |(range, got): &Piece| match self.direction {
                Direction::Pull => STORE[range.clone()] == **got,
                Direction::Push => checksum(&STORE[range.clone()]) == **got,
            };
            ensure!(self.pieces.iter().all(is_right), "a piece arrived wrong");
            let gb = self.pieces.iter().map(|(range, _)| range.len()).sum::<usize>() as f64 / 1e9;
            spent += if passes.is_empty() { Duration::ZERO } else { time };
            let cpu_a_gb = [0, 1].map(|end| (after[end] - before[end]).as_secs_f64() / gb);
            passes.push(Figures { gbps: 8.0 * gb / time.as_secs_f64(), cpu_a_gb });
        }
        passes.remove(0);
        passes.sort_by(|a, b| a.gbps.total_cmp(&b.gbps));
        Ok(passes.swap_remove(passes.len() / 2))
    }
}

fn next(wanted: &Wanted) -> Option<Piece> {
    wanted.lock().expect("nothing panics under this lock").pop()
}

async fn call(
    endpoint: Endpoint,
    server: SocketAddr,
    direction: Direction,
    wanted: Wanted,
) -> anyhow::Result<Vec<Piece>> {
    let mut got = Vec::new();
    while let Some((range, buffer)) = next(&wanted) {
        let buffer = match direction {
            Direction::Pull => {
                endpoint.call_into(server, GET, request(range.clone()).to_vec(), buffer).await?.0
            }
            Direction::Push => {
                endpoint.call(server, PUT, Bytes::from_static(&STORE[range.clone()])).await?.to_vec()
            }
        };
        got.push((range, buffer));
    }
    Ok(got)
}

/// Keeps between half of `depth` calls and all of them open, so that requests share writes.
fn pull(pipe: &mut dyn Pipe, depth: usize, wanted: &Wanted) -> anyhow::Result<Vec<Piece>> {
    let mut pieces = Vec::<Piece>::new();
    for got in 0.. {
        let asked = pieces.len();
        if asked - got <= depth / 2 {
            pieces.extend((asked..got + depth).map_while(|_| next(wanted)));
            pipe.write_all(&Vec::from_iter(
                pieces[asked..].iter().flat_map(|piece| request(piece.0.clone())),
            ))?;
        }
        let Some((_, buffer)) = pieces.get_mut(got) else { break };
        pipe.read_exact(buffer)?;
    }
    Ok(pieces)
}

/// Keeps up to `depth` pushes open. Their answers are so short that the far end never waits to write one.
fn push(pipe: &mut dyn Pipe, depth: usize, wanted: &Wanted) -> anyhow::Result<Vec<Piece>> {
    let mut pieces = Vec::<Piece>::new();
    for got in 0.. {
        for (range, _) in (pieces.len()..got + depth).map_while(|_| next(wanted)) {
            // The request shares a record and a packet with the first bytes.
            let (first, rest) = STORE[range.clone()].split_at(range.len().min(FIRST_WRITE_BYTES));
            pipe.write_all(&[&push_request(range.len()), first].concat())?;
            pipe.write_all(rest)?;
            pieces.push((range, vec![0; 8]));
        }
        let Some((_, sum)) = pieces.get_mut(got) else { break };
        pipe.flush()?;
        pipe.read_exact(sum)?;
    }
    Ok(pieces)
}
