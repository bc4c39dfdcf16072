//! What concerns both of an endpoint's lanes: their start, their keys, their statistics and their close.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock, Weak};

use lanebreak_proto::{Keys, ToExpress, bulk_address};
use lanebreak_udp::{Inert, Process};

use crate::base::clock::Clock;
use crate::base::closable::Closable;
use crate::base::thread_group::ThreadGroup;
use crate::base::workers::Workers;
use crate::lanes::bulk::{BulkLane, BulkPort};
use crate::lanes::express::{self, Command, ExpressLane, Lanes, Port};
use crate::lanes::health::Health;
use crate::lanes::memory::MessageMemory;
use crate::lanes::roles::Keyring;
use crate::lanes::serve::{Accounting, HandlerPool, Routes};
use crate::lanes::settings::Settings;
use crate::lanes::slow_steps::SlowSteps;
use crate::lanes::tcp::Tcp;
use crate::{BindError, Fallback, Handler, Stats};

/// How many free ports to try for one that has the next free too.
const BIND_TRIES: usize = 64;

impl Lanes {
    /// Binds the ports and starts the threads, which run until [`Self::close`].
    pub fn start(
        address: SocketAddr,
        mut settings: Settings,
        keys: &Keys,
        routes: &Routes,
    ) -> Result<Arc<Self>, BindError> {
        let (ports, bulk_port, tcp) =
            if address.port() == 0 { bind_anywhere(address, &settings) } else { bind(address, &settings) }?;
        let (address, clock) = (ports[0].address, Clock::start());
        settings.carrier = Arc::default();
        settings.config.ports = [address, bulk_address(address)].map(|lane| lane.port());
        let inert =
            Inert::new().map(Closable::new).map_err(|reason| BindError::Socket { address, reason })?;
        let workers = Workers::start(settings.on_thread_start.clone()).map_err(BindError::Threads)?;
        let handler_pool =
            HandlerPool::new(settings.cores, workers.clone(), settings.on_thread_start.clone())
                .map_err(BindError::Threads)?;
        let accounting = Arc::new(Accounting::new(&settings.config, settings.handler_queue));
        let memory = MessageMemory::new(settings.config.memory_bytes / 2, workers.clone());
        let express = ExpressLane::new(ports, &settings, keys, (routes, &accounting), (clock, &memory))
            .map_err(BindError::Threads)?;
        let (thread_group, way_back) = (ThreadGroup::new(), Arc::new(OnceLock::new()));
        let reports = Reports(way_back.clone());
        let bulk = BulkLane::start(bulk_port, &settings, clock, thread_group, memory, move |batch| {
            reports.pass_on(batch)
        })?;
        let lanes = Arc::new(Self {
            keyring: Keyring::new(keys.clone(), settings.policy.clone(), clock),
            health: Health::default(),
            layers: Default::default(),
            #[cfg(feature = "admin")]
            admin: OnceLock::new(),
            address,
            settings,
            clock,
            thread_group,
            express,
            bulk,
            tcp,
            inert,
            workers,
            handler_pool,
            service_times: Default::default(),
            one_way_handlers: 0.into(),
            receipts: Default::default(),
            accounting,
            slow_steps: SlowSteps::default(),
            operations: Arc::default(),
            key_reloads: OnceLock::new(),
            process: Process::current(),
        });
        way_back.get_or_init(|| Arc::downgrade(&lanes));
        lanes
            .tcp
            .start(&lanes)
            .and_then(|()| express::start(&lanes))
            .inspect_err(|_| lanes.close())
            .map_err(BindError::Threads)?;
        routes.handlers().for_each(|handler| lanes.read_for(handler));
        lanes.fallbacks().into_iter().for_each(Fallback::warn);
        Ok(lanes)
    }

    /// Has requests read where `handler` runs, if that is a Tokio runtime and no other reads them yet.
    #[cfg_attr(not(feature = "tokio"), expect(unused_variables))]
    pub fn read_for(self: &Arc<Self>, handler: &Handler) {
        #[cfg(feature = "tokio")]
        if let Some(runtime) = handler.runtime().filter(|_| !self.express.polls())
            && self.servers().filter(|partition| express::read_on(partition, runtime)).count() > 0
        {
            let partitions = self.partitions_worth(runtime.metrics().num_workers());
            self.servers().take(1).for_each(|first| first.submit(Command::DealAmong(partitions)));
        }
    }

    pub fn stats(self: &Arc<Self>) -> Stats {
        let mut sum = self.express_stats();
        sum += &self.bulk.stats();
        sum
    }

    pub fn fallbacks(&self) -> BTreeSet<Fallback> {
        self.express.fallbacks().chain(self.bulk.fallbacks()).collect()
    }

    pub fn set_keys(self: &Arc<Self>, keys: &Keys) {
        crate::base::key_paths::note_keys(keys);
        let keys = self.keyring.replace(keys.clone());
        self.partitions().for_each(|each| each.submit(Command::SetKeys(Box::new(keys.clone()))));
    }

    /// Returns once every call has ended, and the ports and descriptors are free. A thread that the lanes' threads wait for,
    /// or that is one of them, only begins that.
    pub fn close(self: &Arc<Self>) {
        if self.process.is_an_ancestor() {
            // To drop the lanes would wait for threads that are not here.
            return std::mem::forget(self.clone());
        }
        self.layers.begin_close();
        self.receipts.finish();
        self.slow_steps.set_listener(None);
        #[cfg(feature = "admin")]
        if let Some(admin) = self.admin.get() {
            admin.stop();
        }
        self.express.threads.ask_to_stop();
        let join = || {
            self.express.threads.join();
            self.settings.carrier.close();
            self.bulk.close(&self.inert);
        };
        let has_joined = self.thread_group.try_join(join);
        // Only now, or a caller that a lane had just rejected would think that we have no certificate.
        self.keyring.close();
        if !has_joined {
            self.bulk.ask_to_stop();
        }
        if has_joined {
            self.inert.close();
        }
    }
}

fn bind_anywhere(address: SocketAddr, settings: &Settings) -> Result<(Vec<Port>, BulkPort, Tcp), BindError> {
    (1..BIND_TRIES).find_map(|_| bind(address, settings).ok()).map_or_else(|| bind(address, settings), Ok)
}

fn bind(address: SocketAddr, settings: &Settings) -> Result<(Vec<Port>, BulkPort, Tcp), BindError> {
    let failed = |reason| BindError::Socket { address, reason };
    let mut ports =
        Port::bind_all(address, ExpressLane::partitions_for(settings), settings.offloads).map_err(failed)?;
    let address = ports[0].address;
    if address.port() == u16::MAX {
        return Err(failed(std::io::ErrorKind::AddrNotAvailable.into()));
    }
    let (bulk_port, tcp) = (BulkPort::bind(address, settings)?, Tcp::bind(address, settings.tcp)?);
    if tcp.carries {
        Port::serving(&mut ports).iter_mut().try_for_each(Port::expect_connections).map_err(failed)?;
    }
    Ok((ports, bulk_port, tcp))
}

/// The bulk lane's way to the express lane. If the bulk lane fails it drops this, and the endpoint closes.
struct Reports(Arc<OnceLock<Weak<Lanes>>>);

impl Reports {
    fn lanes(&self) -> Option<Arc<Lanes>> {
        self.0.get()?.upgrade()
    }

    fn pass_on(&self, reports: Vec<ToExpress>) {
        if let Some(lanes) = self.lanes() {
            lanes.report(reports);
        }
    }
}

impl Drop for Reports {
    fn drop(&mut self) {
        self.lanes().inspect(|lanes| lanes.express.threads.ask_to_stop());
    }
}
