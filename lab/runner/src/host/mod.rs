//! One host's process: it serves what comes, issues its own rows on time, and writes both into the ledger.
//!
//! Beside the transport's threads it has an issuer, on a seat of its own, and three threads that sleep:
//! this one, a checker for long messages, and a timer for service times.

mod checker;
mod issuer;
mod pending;
mod server;
mod timer;

use std::convert::Infallible;
use std::fs::File;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{io, thread};

use anyhow::Context;
use lanebreak_workload::Host;
use serde::{Deserialize, Serialize};

pub use server::Server;

use crate::Network;
use crate::ledger::{Ledger, Page, Stage};
use crate::placement::Seat;
use crate::transport::Transport;
use checker::Checker;
use issuer::Issuer;

/// A host that is killed takes at most this much of its counters with it.
const PUBLISH_EVERY: Duration = Duration::from_millis(250);

/// All that a host's process is told, beside the ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostPlan {
    /// The host's number.
    pub host: u32,
    /// How many times it has been started before.
    pub incarnation: u32,
    /// The transport, by its name on the command line.
    pub transport: String,
    /// Whether to open sessions before time zero.
    pub warm: bool,
    /// The network.
    pub network: Network,
    /// The run's secret, from which each transport makes its keys.
    pub secret: [u8; 32],
    /// Whether it issues tens of thousands of calls a second.
    pub busy_caller: bool,
    /// How much memory to keep ready for arriving messages.
    pub reserve_bytes: usize,
    /// One for each thread that carries short calls.
    pub express: Vec<Seat>,
    /// One for each thread that carries long messages.
    pub bulk: Vec<Seat>,
    /// For the thread that issues calls and times them.
    pub issuer: Seat,
    /// For the thread that compares long messages.
    pub checker: Seat,
    /// For all other threads.
    pub pool: Seat,
}

impl HostPlan {
    /// The address that this host binds.
    pub fn address(&self) -> SocketAddr {
        self.network.bind_address(Host(self.host))
    }

    /// The address at which this host reaches `peer`.
    pub fn address_of(&self, peer: Host) -> SocketAddr {
        self.network.peer_address(Host(self.host), peer)
    }

    /// Is this host until the lab kills the process. Returns only if it cannot start.
    pub fn run<T: Transport>(&self) -> anyhow::Result<Infallible> {
        self.network.enter(Host(self.host))?;
        self.play::<T>(Ledger::open(&File::from(io::stdin().as_fd().try_clone_to_owned()?))?)
    }

    /// Goes through the stages as `ledger` announces them. Returns only if it cannot start.
    pub(crate) fn play<T: Transport>(&self, ledger: &'static Ledger) -> anyhow::Result<Infallible> {
        self.pool.take();
        lanebreak_udp::tighten_timers();
        let page = &ledger.pages[self.host as usize];
        ledger.fault_in(page);
        let checker = Checker::start(ledger, self.checker.clone())?;
        let server = Server::start(ledger, page, self.incarnation, checker.clone(), &self.pool)?;

        // A successor is made ready while the host is still down, so that it comes back on time.
        page.status.prepared.raise(self.incarnation);
        page.status.admitted.wait_for(self.incarnation);
        let transport = T::start(self, server).with_context(|| format!("host {} cannot start", self.host))?;
        page.status.reports_stalls.store(T::REPORTS_STALLS.into(), Relaxed);
        page.status.finished.raise(Stage::Start);

        ledger.notices.stage.wait_for(Stage::Warm);
        if self.warm && self.incarnation == 0 {
            transport.connect(&self.peers(ledger, page)).context("cannot open sessions ahead")?;
        }
        page.status.finished.raise(Stage::Warm);

        thread::scope(|scope| {
            thread::Builder::new().name("issuer".into()).spawn_scoped(scope, || {
                self.issuer.take();
                Issuer::new(self, ledger, &transport, &checker).run();
                page.status.finished.raise(Stage::Run);
                // Ending a thread unmaps memory, which would interrupt the lanes.
                sleep_for_ever()
            })?;
            publish_counters_until_stop(ledger, page, &transport);
            page.write_counts(&transport.counts());
            checker.finish();
            page.status.finished.raise(Stage::Stop);
            sleep_for_ever()
        })
    }

    /// The hosts that this one calls.
    fn peers(&self, ledger: &Ledger, page: &Page) -> Vec<SocketAddr> {
        let mut peers: Vec<u32> = page.rows.iter().map(|&number| ledger.row(number as usize).dst.0).collect();
        peers.sort_unstable();
        peers.dedup();
        peers.into_iter().map(|peer| self.address_of(Host(peer))).collect()
    }
}

fn publish_counters_until_stop(ledger: &Ledger, page: &Page, transport: &impl Transport) {
    let earlier_drops = page.status.kernel_drops.load(Relaxed);
    let mut stopping = false;
    while !stopping {
        stopping = ledger.notices.stage.wait_briefly_for(Stage::Stop, PUBLISH_EVERY);
        page.status.kernel_drops.store(earlier_drops + transport.kernel_drops(), Relaxed);
    }
}

fn sleep_for_ever() -> ! {
    loop {
        thread::park();
    }
}
