//! The threads that a peer runs on: Tokio runtimes for short calls, and one for bulk.

use std::hint::black_box;
use std::net::SocketAddr;
use std::ops::Index;
use std::{future, io, thread};

use bytes::Bytes;
use lanebreak_runner::{HostPlan, Request, Seat, Server, Waiting};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// A busy host may spread a lane over this many threads.
const BUSY_THREADS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    Express,
    Bulk,
}

impl Lane {
    pub const ALL: [Self; 2] = [Self::Express, Self::Bulk];

    pub fn of(request: &Request) -> Self {
        if request.short { Self::Express } else { Self::Bulk }
    }

    /// This lane of the host at `address`. As in Lanebreak, bulk has the next port.
    pub fn at(self, address: SocketAddr) -> SocketAddr {
        SocketAddr::new(address.ip(), address.port() + self as u16)
    }
}

/// The runtimes of each lane. They run until the process ends.
#[derive(Clone)]
pub struct Lanes([Vec<Handle>; 2]);

impl Lanes {
    /// With as many threads for short calls as Lanebreak has.
    pub fn start(plan: &HostPlan, server: &Server) -> io::Result<Self> {
        let express = plan
            .express
            .iter()
            .map(|seat| single_runtime(seat.clone(), server))
            .collect::<io::Result<_>>()?;
        Ok(Self([express, vec![bulk_runtime(plan)?]]))
    }

    /// For a transport whose calls cost so much that polling cannot help a busy caller. Such a host
    /// gets an ordinary Tokio runtime.
    pub fn start_wide(plan: &HostPlan, server: &Server) -> io::Result<Self> {
        if !plan.busy_caller {
            return Self::start(plan, server);
        }
        Ok(Self([vec![wide_runtime(&plan.express, &plan.pool, BUSY_THREADS)?], vec![bulk_runtime(plan)?]]))
    }

    /// Every runtime, with its lane.
    pub fn all(&self) -> impl Iterator<Item = (Lane, &Handle)> {
        Lane::ALL
            .into_iter()
            .flat_map(|lane| self.0[lane as usize].iter().map(move |runtime| (lane, runtime)))
    }

    /// The runtime for the traffic with `peer` in this lane.
    pub fn toward(&self, peer: SocketAddr, lane: Lane) -> &Handle {
        let runtimes = &self.0[lane as usize];
        &runtimes[lanebreak_udp::shard_of(peer, runtimes.len())]
    }
}

/// A lane's first runtime, for what belongs to no one peer.
impl Index<Lane> for Lanes {
    type Output = Handle;

    fn index(&self, lane: Lane) -> &Handle {
        &self.0[lane as usize][0]
    }
}

fn single_runtime(seat: Seat, server: &Server) -> io::Result<Handle> {
    let run_due = (seat.waiting != Waiting::Sleeps).then(|| server.take_over_timer()).flatten();
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    thread::Builder::new().name("express".into()).spawn(move || {
        seat.take();
        if seat.waiting != Waiting::Sleeps {
            warm_heap();
        }
        runtime.block_on(idle(seat.waiting, run_due));
    })?;
    Ok(handle)
}

/// As Lanebreak's polling lanes do, so that a backlog does not wait for fresh pages. The allocator keeps them.
fn warm_heap() {
    drop((0..128).map(|_| black_box(vec![1_u8; 16 << 10])).collect::<Vec<_>>());
}

/// Never ends. A task that is always ready makes its runtime poll the sockets, rather than sleep on them.
async fn idle(waiting: Waiting, run_due: Option<impl Fn()>) {
    loop {
        run_due.iter().for_each(|run_due| run_due());
        match waiting {
            Waiting::Polls => {}
            Waiting::Yields => thread::yield_now(),
            Waiting::Sleeps => future::pending().await,
        }
        tokio::task::yield_now().await;
    }
}

fn bulk_runtime(plan: &HostPlan) -> io::Result<Handle> {
    wide_runtime(&plan.bulk, &plan.pool, if plan.bulk[0] == plan.pool { 1 } else { BUSY_THREADS })
}

/// Its threads may use the pool as well as the lane's own cores, which is more than Lanebreak may.
fn wide_runtime(own: &[Seat], pool: &Seat, threads: usize) -> io::Result<Handle> {
    let seat = Seat {
        cores: own.iter().chain([pool]).flat_map(|seat| seat.cores.clone()).collect(),
        waiting: Waiting::Sleeps,
    };
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(threads).on_thread_start(move || seat.take());
    Ok(Box::leak(Box::new(builder.enable_all().build()?)).handle().clone())
}

/// The host's handler, as a future. Tokio's own timers are too coarse for service times.
pub async fn answer(server: &Server, row: usize, request: Bytes) -> Bytes {
    if server.answers_at_once() {
        return server.answer(row, request);
    }
    let (respond, response) = oneshot::channel();
    server.answer_in_time(row, request, |response| _ = respond.send(response));
    response.await.expect("every request is answered")
}
