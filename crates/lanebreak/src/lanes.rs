//! All that an endpoint's threads and the application's share: the two lanes, the clock and the workers.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, OnceLock, Weak};

use lanebreak_proto::{Keys, Payload, ToExpress, bulk_address};
use lanebreak_udp::Inert;

use crate::bulk::{BulkLane, BulkPort};
use crate::clock::Clock;
use crate::closable::Closable;
use crate::crew::Crew;
use crate::error::out_of_reach;
use crate::express::{self, Command, ExpressLane, Port};
use crate::health::Health;
use crate::roles::Keyring;
use crate::serve::{Accounting, Routes};
use crate::settings::Settings;
use crate::slot::Ending;
use crate::slow_steps::SlowSteps;
use crate::workers::Workers;
use crate::{BindError, Fallback, Handler, Stats, callbacks};

/// How many free ports to try for one that has the next free too.
const BIND_TRIES: usize = 64;

/// A request to read the key file now. It is told whether the file's keys are in use.
pub(crate) type Reload = Box<dyn FnOnce(Result<(), BindError>) + Send>;

/// Every call counts a reference to this. The alignment keeps that count off the cache lines that are read.
#[repr(align(128))]
pub(crate) struct Lanes {
    pub address: SocketAddr,
    pub settings: Settings,
    pub clock: Clock,
    pub crew: Crew,
    pub express: ExpressLane,
    pub bulk: BulkLane,
    /// Takes the place of each socket at the close.
    pub inert: Closable<Inert>,
    pub workers: Workers,
    /// The handlers of one-way messages that are running. They have been answered, so the protocol has forgotten them.
    pub one_way_handlers: AtomicUsize,
    pub accounting: Arc<Accounting>,
    pub slow_steps: SlowSteps,
    /// To the thread that follows the key file, if one does.
    pub key_reloads: OnceLock<std::sync::mpsc::Sender<Reload>>,
    pub keyring: Keyring,
    pub health: Health,
    #[cfg(feature = "admin")]
    pub admin: OnceLock<crate::admin::http::Server>,
}

impl Lanes {
    /// Binds the ports and starts the threads, which run until [`Self::close`].
    pub fn start(
        address: SocketAddr,
        mut settings: Settings,
        keys: &Keys,
        routes: &Routes,
    ) -> Result<Arc<Self>, BindError> {
        let (ports, bulk_port) =
            if address.port() == 0 { bind_anywhere(address, &settings) } else { bind(address, &settings) }?;
        let (address, clock) = (ports[0].address, Clock::start());
        settings.config.ports = [address, bulk_address(address)].map(|lane| lane.port());
        let inert =
            Inert::new().map(Closable::new).map_err(|reason| BindError::Socket { address, reason })?;
        let workers = Workers::start(settings.on_thread_start.clone()).map_err(BindError::Threads)?;
        let accounting = Arc::new(Accounting::new(&settings.config, settings.handler_queue));
        let express = ExpressLane::new(ports, &settings, keys, (routes, &accounting), clock)
            .map_err(BindError::Threads)?;
        let (crew, way_back) = (Crew::new(), Arc::new(OnceLock::new()));
        let reports = Reports(way_back.clone());
        let bulk = BulkLane::start(bulk_port, &settings, clock, crew, workers.clone(), move |batch| {
            reports.pass_on(batch)
        })?;
        let lanes = Arc::new(Self {
            keyring: Keyring::new(keys.clone(), settings.policy.clone()),
            health: Health::default(),
            #[cfg(feature = "admin")]
            admin: OnceLock::new(),
            address,
            settings,
            clock,
            crew,
            express,
            bulk,
            inert,
            workers,
            one_way_handlers: 0.into(),
            accounting,
            slow_steps: SlowSteps::default(),
            key_reloads: OnceLock::new(),
        });
        way_back.get_or_init(|| Arc::downgrade(&lanes));
        express::start(&lanes).inspect_err(|_| lanes.close()).map_err(BindError::Threads)?;
        routes.handlers().for_each(|handler| lanes.read_for(handler));
        lanes.fallbacks().into_iter().for_each(Fallback::warn);
        Ok(lanes)
    }

    /// Has requests read where `handler` runs, if that is a Tokio runtime and no other reads them yet.
    #[cfg_attr(not(feature = "tokio"), expect(unused_variables))]
    pub fn read_for(self: &Arc<Self>, handler: &Handler) {
        #[cfg(feature = "tokio")]
        if let Some(runtime) = handler.runtime().filter(|_| !self.express.polls()) {
            self.servers().for_each(|partition| _ = express::read_on(&partition, runtime));
        }
    }

    /// Notes a call's peer, and returns the address to dial. If there is none, the call is ended instead.
    pub fn address_call(&self, peer: SocketAddr, ending: Ending) -> Option<(SocketAddr, Ending)> {
        let peer = dialled(peer);
        ending.slot().set_peer(Some(peer));
        if self.can_reach(peer) {
            return Some((peer, ending));
        }
        ending.end(Err(out_of_reach(&peer.to_string(), peer, self.address)));
        None
    }

    /// Whether our sockets speak `peer`'s IP version, and its port can be the first of a pair.
    pub fn can_reach(&self, peer: SocketAddr) -> bool {
        let dual_stack = self.address.is_ipv6() && self.address.ip().is_unspecified();
        (dual_stack || peer.is_ipv4() == self.address.is_ipv4()) && (1..u16::MAX).contains(&peer.port())
    }

    /// A message of the application's, in the form in which the lanes may have it.
    pub fn guard_message(&self, message: Payload) -> Payload {
        callbacks::guard_message(message, self.settings.config.tuning.short_bytes)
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
        self.hand_out(&self.keyring.replace(keys.clone()));
    }

    /// Gives every partition what the keyring has returned for a change.
    pub fn hand_out(self: &Arc<Self>, keys: &Keys) {
        self.partitions().for_each(|each| each.submit(Command::SetKeys(Box::new(keys.clone()))));
    }

    pub fn call_as(
        self: &Arc<Self>,
        role: &str,
        peers: impl IntoIterator<Item = SocketAddr>,
    ) -> crate::RoleGuard {
        let (role, weak) = (Arc::from(role), Arc::downgrade(self));
        self.hand_out(&self.keyring.bind(&role, &Vec::from_iter(peers.into_iter().map(dialled))));
        crate::RoleGuard::new(move || {
            if let Some(lanes) = weak.upgrade() {
                lanes.hand_out(&lanes.keyring.unbind(&role));
            }
        })
    }

    pub fn is_closed(&self) -> bool {
        self.express.threads.is_stopping()
    }

    /// Returns once every call has ended, and the ports and descriptors are free. A thread that the lanes' threads wait for,
    /// or that is one of them, only begins that.
    pub fn close(&self) {
        self.slow_steps.set_listener(None);
        #[cfg(feature = "admin")]
        if let Some(admin) = self.admin.get() {
            admin.stop();
        }
        self.express.threads.ask_to_stop();
        let join = || {
            self.express.threads.join();
            self.bulk.close(&self.inert);
        };
        let has_joined = self.crew.try_join(join);
        if !has_joined {
            self.bulk.ask_to_stop();
        }
        if has_joined {
            self.inert.close();
        }
    }
}

/// The address by which to call `peer`.
pub(crate) fn dialled(mut peer: SocketAddr) -> SocketAddr {
    // The kernel takes a wildcard for this host. A hello has to name the address at which it arrives.
    peer.set_ip(match peer.ip().to_canonical() {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED) => Ipv4Addr::LOCALHOST.into(),
        IpAddr::V6(Ipv6Addr::UNSPECIFIED) => Ipv6Addr::LOCALHOST.into(),
        ip => ip,
    });
    peer
}

fn bind_anywhere(address: SocketAddr, settings: &Settings) -> Result<(Vec<Port>, BulkPort), BindError> {
    (1..BIND_TRIES).find_map(|_| bind(address, settings).ok()).map_or_else(|| bind(address, settings), Ok)
}

fn bind(address: SocketAddr, settings: &Settings) -> Result<(Vec<Port>, BulkPort), BindError> {
    let failed = |reason| BindError::Socket { address, reason };
    let ports =
        Port::bind_all(address, ExpressLane::partitions_for(settings), settings.offloads).map_err(failed)?;
    let address = ports[0].address;
    if address.port() == u16::MAX {
        return Err(failed(std::io::ErrorKind::AddrNotAvailable.into()));
    }
    Ok((ports, BulkPort::bind(address, settings)?))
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
