//! Starts and stops the lanes' threads. If any one of them ends, all do.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::{self, JoinHandle};

use lanebreak_proto::{Keys, ToExpress};

use super::express::ExpressLane;
use super::{Command, ExpressShard, Lanes, Mailbox, sockets};
use crate::builder::Settings;
use crate::bulk::BulkLane;
use crate::clock::Clock;
use crate::serve::{Ledger, Routes};
use crate::workers::Workers;
use crate::{BindError, Role};

/// The running threads. They stop when this is dropped.
pub(crate) struct Threads {
    lanes: Arc<Lanes>,
    handles: Mutex<Vec<JoinHandle<()>>>,
}

impl Threads {
    /// Returns once the threads have ended and the ports are free. A lane that calls this cannot wait for
    /// itself.
    pub fn stop(&self) {
        self.lanes.close();
        let handles = std::mem::take(&mut *self.handles.lock().unwrap_or_else(PoisonError::into_inner));
        for handle in handles.into_iter().filter(|handle| handle.thread().id() != thread::current().id()) {
            // A lane that panicked has said so already.
            let _ = handle.join();
        }
        self.lanes.bulk.close();
    }

    fn spawn(
        &mut self,
        name: &str,
        role: Role,
        run: impl FnOnce() + Send + 'static,
    ) -> Result<(), BindError> {
        /// If one lane fails, the endpoint closes: its calls end, rather than hang.
        struct CloseAfter(Arc<Lanes>);
        impl Drop for CloseAfter {
            fn drop(&mut self) {
                self.0.close();
            }
        }
        let lanes = CloseAfter(self.lanes.clone());
        let handle = thread::Builder::new().name(name.into()).spawn(move || {
            (lanes.0.settings.on_thread_start)(role);
            lanebreak_udp::tighten_timers();
            run();
            drop(lanes);
        });
        self.handles
            .get_mut()
            .unwrap_or_else(PoisonError::into_inner)
            .push(handle.map_err(BindError::Threads)?);
        Ok(())
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.stop();
    }
}

/// Binds the sockets and starts the threads.
pub(crate) fn start(
    address: SocketAddr,
    settings: Settings,
    keys: &Keys,
    routes: &Routes,
) -> Result<(Arc<Lanes>, Threads), BindError> {
    let sockets = sockets::bind(address, &settings)?;
    let workers = Workers::start(settings.on_thread_start.clone()).map_err(BindError::Threads)?;
    let (clock, express) = (Clock::start(), shards(settings.express_threads, ExpressShard::new)?);
    let mailboxes = Mailboxes(express.iter().map(|shard| shard.mailbox.clone()).collect());
    let bulk = BulkLane::start(sockets.bulk, &settings, clock, workers.clone(), move |report| {
        mailboxes.post(report)
    })?;
    let ledger = Arc::new(Ledger::new(&settings.config));
    let lanes = Arc::new(Lanes {
        address: sockets.express[0].0.local_addr(),
        express,
        bulk,
        settings,
        clock,
        workers,
        queue: Arc::default(),
        ledger,
    });
    let mut threads = Threads { lanes: lanes.clone(), handles: Mutex::default() };
    for (index, sockets) in sockets.express.into_iter().enumerate() {
        let express = ExpressLane::new(lanes.clone(), index, sockets, keys.clone(), routes.clone());
        threads.spawn("lb-express", Role::Express(index), move || express.run())?;
    }
    Ok((lanes, threads))
}

/// The bulk lane's way to the express threads. If that lane fails it drops this, and the endpoint closes.
struct Mailboxes(Vec<Arc<Mailbox<Command>>>);

impl Mailboxes {
    fn post(&self, report: ToExpress) {
        self.0[lanebreak_udp::shard_of(report.peer, self.0.len())].post(Command::FromBulk(report));
    }
}

impl Drop for Mailboxes {
    fn drop(&mut self) {
        self.0.iter().for_each(|mailbox| mailbox.close());
    }
}

fn shards<T>(count: usize, new: fn() -> io::Result<T>) -> Result<Vec<T>, BindError> {
    (0..count).map(|_| new().map_err(BindError::Threads)).collect()
}
