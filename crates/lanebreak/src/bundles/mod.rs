//! The new express lane on Tokio. **It is not yet whole**, and only the benchmarks use it: `journal/decisions/the-new-lane.md`.
//!
//! A shard is two tasks, each with a socket: one calls and one serves. Shards that run on different threads share no lock.

mod calling;
mod serving;
mod socket;

#[cfg(test)]
mod tests;

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
pub use lanebreak_proto::bundles::Request;
use lanebreak_proto::bundles::{Acceptor, Caller, Directory, Server};
use lanebreak_proto::{Config, Counters, Failure, Keys, Method, Route, Status};
use lanebreak_udp::{Options, Socket, Sorting};
use tokio::task::JoinSet;

use self::calling::Calling;
use self::serving::Serving;
use self::socket::Reader;
use crate::clock::Clock;

/// Starts a call. Its future is first polled by the shard's own task, and becomes a task only if it has to wait.
pub type Handler = Arc<dyn Fn(Request) -> Responding + Send + Sync>;
/// A handler at work.
pub type Responding = Pin<Box<dyn Future<Output = Result<Bytes, Status>> + Send>>;

/// A call to start.
pub struct Call {
    /// The server's address.
    pub peer: SocketAddr,
    /// The handler to run.
    pub method: Method,
    /// The request.
    pub body: Bytes,
}

/// A shard that has its sockets, and has yet to be given a runtime.
pub struct Bound {
    clock: Clock,
    caller: (Caller<calling::Token>, Socket),
    server: (Server, Socket),
}

/// A running shard. Dropping it stops it at once.
pub struct Shard {
    calling: Arc<Calling>,
    serving: Arc<Serving>,
    _tasks: JoinSet<()>,
}

/// Binds an endpoint of 1, 2, 4 or 8 `shards`.
pub fn bind(address: SocketAddr, keys: &Keys, shards: usize) -> io::Result<Vec<Bound>> {
    if ![1, 2, 4, 8].contains(&shards) {
        return Err(io::Error::new(io::ErrorKind::InvalidInput, "an endpoint has 1, 2, 4 or 8 shards"));
    }
    let rule = |first_byte, shift, first| Sorting {
        first_byte,
        offset: Route::OFFSET,
        shift,
        sockets: first..first + shards,
    };
    let sorting = [
        rule(Some(Route::HELLO), Route::BITS, shards),
        rule(Some(Route::FROM_CALLER), Route::BITS, shards),
        rule(None, 0, 0),
    ];
    let options = Options { local_addresses: address.ip().is_unspecified(), ..Options::default() };
    let mut calling = Socket::bind_sorted(address, &options, &sorting)?;
    let serving = calling.split_off(shards);
    let files = crate::watermarks::take_over(serving[0].local_addr(), shards);
    // The first shard's file has the sessions too.
    let watermarks = files[..1].iter().chain(&files).cloned().collect();
    let (clock, directory) = (Clock::start(), Directory::new(seed()?));
    let acceptor =
        Acceptor::new(Config { partitions: shards, ..Config::default() }, keys.clone(), seed()?, watermarks);
    let bound = |(index, (calling, serving)): (usize, (Socket, Socket))| {
        serving.stamp_arrivals()?;
        let config = Config { partition: index as u8, ..Config::default() };
        let caller = Caller::new(config, keys.clone(), seed()?, directory.clone());
        Ok(Bound {
            clock,
            caller: (caller, calling),
            server: (Server::new(acceptor.clone(), index), serving),
        })
    };
    calling.into_iter().zip(serving).enumerate().map(bound).collect()
}

fn seed() -> io::Result<[u8; 32]> {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed).map_err(|error| io::Error::other(error.to_string()))?;
    Ok(seed)
}

impl Bound {
    /// The endpoint's address.
    pub fn address(&self) -> SocketAddr {
        self.server.1.local_addr()
    }

    /// Runs the shard on the current runtime.
    pub fn start(self, handler: Handler) -> io::Result<Shard> {
        let Self { clock, caller, server } = self;
        let (calling, serving) = (Arc::new(Calling::new(clock, caller.0)), Arc::new(Serving::new(server.0)));
        let mut tasks = JoinSet::new();
        tasks.spawn(calling.clone().run(Reader::new(clock, caller.1)?));
        tasks.spawn(serving.clone().run(Reader::new(clock, server.1)?, handler));
        Ok(Shard { calling, serving, _tasks: tasks })
    }
}

impl Shard {
    /// Makes the calls at once. The future gives their results in the same order, and dropping it cancels them.
    pub fn step<C: IntoIterator<Item = Call>>(
        &self,
        calls: C,
        timeout: Duration,
    ) -> impl Future<Output = Vec<Result<Bytes, Failure>>> + use<'_, C> {
        self.calling.step(calls, timeout)
    }

    /// The totals of its calling half and of its serving half.
    pub fn counters(&self) -> [Counters; 2] {
        [self.calling.counters(), self.serving.counters()]
    }
}

fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
