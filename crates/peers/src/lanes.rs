//! The threads that a peer runs on: one Tokio runtime for short calls, and one for bulk.

use std::net::SocketAddr;
use std::ops::Index;
use std::{future, io, thread};

use bytes::Bytes;
use lanebreak_lab::{HostPlan, Request, Seat, Server, Waiting};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// A host that moves much bulk may spread it over this many threads.
const BUSY_BULK_THREADS: usize = 4;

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

/// A runtime for each lane. They run until the process ends.
pub struct Lanes([Handle; 2]);

impl Lanes {
    pub fn start(plan: &HostPlan) -> io::Result<Self> {
        Ok(Self([express_runtime(plan.express[0].clone())?, bulk_runtime(plan)?]))
    }
}

impl Index<Lane> for Lanes {
    type Output = Handle;

    fn index(&self, lane: Lane) -> &Handle {
        &self.0[lane as usize]
    }
}

fn express_runtime(seat: Seat) -> io::Result<Handle> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    thread::Builder::new().name("express".into()).spawn(move || {
        seat.take();
        runtime.block_on(idle(seat.waiting));
    })?;
    Ok(handle)
}

/// Never ends. A task that is always ready makes its runtime poll the sockets, rather than sleep on them.
async fn idle(waiting: Waiting) {
    loop {
        match waiting {
            Waiting::Polls => {}
            Waiting::Yields => thread::yield_now(),
            Waiting::Sleeps => future::pending().await,
        }
        tokio::task::yield_now().await;
    }
}

/// A busy host's threads may use the pool as well as its own bulk core, which is more than Lanebreak may.
fn bulk_runtime(plan: &HostPlan) -> io::Result<Handle> {
    let threads = if plan.bulk[0] == plan.pool { 1 } else { BUSY_BULK_THREADS };
    let seat = Seat { cores: [&plan.bulk[0].cores[..], &plan.pool.cores].concat(), waiting: Waiting::Sleeps };
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(threads).thread_name("bulk").on_thread_start(move || seat.take());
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
