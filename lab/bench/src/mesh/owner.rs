//! The Tokio runtimes of a host: one with a worker for each core, or several *owners*.
//!
//! An owner is a single-threaded runtime with transport state of its own, so that its calls meet no other thread's.

use std::net::SocketAddr;
use std::{io, thread};

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use super::transport::PORTS_PER_OWNER;

/// Steps are spawned from another thread. By default an owner would run 31 of its own tasks before it took each.
const GLOBAL_QUEUE_INTERVAL: u32 = 2;

/// Which of a host's runtimes this is. A multi-threaded runtime is the only one of its host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Owner {
    /// Counted from 0.
    pub index: u16,
    pub count: u16,
}

impl Owner {
    /// Where this owner of the host at `address` is called. Each has ports of its own.
    pub fn address(self, address: SocketAddr) -> SocketAddr {
        SocketAddr::new(address.ip(), address.port() + PORTS_PER_OWNER * self.index)
    }

    /// Which of a server's `count` owners this owner of host number `host` calls. Callers are dealt evenly.
    pub fn dealt(self, host: u16, count: u16) -> Self {
        Self { index: (host % count + self.index) % count, count }
    }
}

/// A runtime that runs until this is dropped.
pub struct Runtime {
    pub handle: Handle,
    _stop: oneshot::Sender<()>,
}

impl Runtime {
    pub fn start(is_owner: bool) -> io::Result<Self> {
        let runtime = if is_owner {
            Builder::new_current_thread().global_queue_interval(GLOBAL_QUEUE_INTERVAL).enable_all().build()?
        } else {
            tokio::runtime::Runtime::new()?
        };
        let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        thread::Builder::new().name("owner".into()).spawn(move || runtime.block_on(stopped))?;
        Ok(Self { handle, _stop: stop })
    }

    /// Runs `task` on the runtime's own threads, and waits for it.
    pub fn run<T: Send + 'static>(
        &self,
        task: impl Future<Output = anyhow::Result<T>> + Send + 'static,
    ) -> anyhow::Result<T> {
        self.handle.block_on(self.handle.spawn(task))?
    }
}
