//! One host's process: it serves what comes, issues its own rows on time, and writes both into the ledger.
//!
//! A `plain` host calls and serves from Tokio, and a `tuned` one from threads that poll. Either has an issuer, which
//! keeps the `schedule`, and three threads that mostly sleep: the `meter`, a `checker` for long messages, and a
//! `timer` for service times.

mod checker;
mod meter;
mod pending;
mod plain;
mod plan;
mod schedule;
mod server;
mod timer;
mod tuned;

use std::convert::Infallible;
use std::fs::File;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::{io, thread};

use anyhow::Context;
use lanebreak_workload::Host;
use tokio::runtime::Handle;

pub use plan::{HostPlan, Timing, Tuned};
pub use server::Server;

use crate::Seat;
use crate::ledger::{Ledger, Page, Stage};
use crate::transport::Transport;
use checker::Checker;
use schedule::Schedule;

/// Where a host makes its calls.
#[derive(Clone, Copy)]
enum Caller {
    Plain(&'static Handle),
    Tuned(&'static Seat),
}

impl Caller {
    fn start(plan: &'static HostPlan) -> io::Result<Self> {
        let Some(tuned) = &plan.tuned else { return plain::start_runtime().map(Self::Plain) };
        lanebreak_udp::tighten_timers();
        Ok(Self::Tuned(&tuned.issuer))
    }

    fn start_transport<T: Transport>(self, plan: &HostPlan, server: &'static Server) -> anyhow::Result<T> {
        let _in_runtime = if let Self::Plain(runtime) = self { Some(runtime.enter()) } else { None };
        T::start(plan, server)
    }

    fn run<T: Transport>(self, transport: &'static T, wait_for_zero: impl FnOnce() -> &'static Schedule) {
        match self {
            Self::Plain(runtime) => plain::run(wait_for_zero(), transport, runtime),
            Self::Tuned(seat) => {
                seat.take();
                tuned::run(wait_for_zero(), transport, seat.waiting);
            }
        }
    }
}

impl HostPlan {
    /// Is this host until the lab kills the process. Returns only if it cannot start.
    pub fn run<T: Transport>(self) -> anyhow::Result<Infallible> {
        self.network.enter(Host(self.host))?;
        if self.private_memory {
            crate::process::make_shared_memory_private()
                .context("`private_memory` needs root, or `unshare -Ur`")?;
        }
        self.play::<T>(Ledger::open(&File::from(io::stdin().as_fd().try_clone_to_owned()?))?)
    }

    /// Goes through the stages as `ledger` announces them. Returns only if it cannot start.
    pub(crate) fn play<T: Transport>(self, ledger: &'static Ledger) -> anyhow::Result<Infallible> {
        let plan: &'static Self = Box::leak(Box::new(self));
        plan.pool.take();
        let caller = Caller::start(plan)?;
        let page = &ledger.pages[plan.host as usize];
        ledger.fault_in(page);
        let checker = Checker::start(ledger, plan.checker.clone())?;
        let server = Server::start(ledger, page, plan.incarnation, checker.clone())?;

        // A successor is made ready while the host is still down, so that it comes back on time.
        page.status.prepared.raise(plan.incarnation);
        page.status.admitted.wait_for(plan.incarnation);
        let started = caller.start_transport::<T>(plan, server);
        let transport =
            &*Box::leak(Box::new(started.with_context(|| format!("host {} cannot start", plan.host))?));
        page.status.finished.raise(Stage::Start);

        ledger.notices.stage.wait_for(Stage::Warm);
        if plan.warm && plan.incarnation == 0 {
            transport.connect(&plan.peers(ledger, page)).context("cannot open sessions ahead")?;
        }
        page.status.finished.raise(Stage::Warm);

        let for_issuer = checker.clone();
        thread::Builder::new().name("issuer".into()).spawn(move || {
            caller.run(transport, || Schedule::wait_for_zero(plan, ledger, for_issuer));
            page.status.finished.raise(Stage::Run);
            // Ending a thread unmaps memory, which would interrupt the others.
            sleep_for_ever()
        })?;
        meter::publish_until_stop(ledger, page, &plan.timing, transport);
        checker.finish();
        page.status.finished.raise(Stage::Stop);
        sleep_for_ever()
    }

    /// The hosts that this one calls.
    fn peers(&self, ledger: &Ledger, page: &Page) -> Vec<SocketAddr> {
        let mut peers =
            Vec::from_iter(page.rows.iter().flat_map(|&number| ledger.row(number as usize).servers()));
        peers.sort_unstable();
        peers.dedup();
        peers.into_iter().map(|peer| self.address_of(peer)).collect()
    }
}

fn sleep_for_ever() -> ! {
    loop {
        thread::park();
    }
}
