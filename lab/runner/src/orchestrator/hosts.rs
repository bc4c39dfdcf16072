//! A host as the lab sees it: a succession of processes, of which at most one holds its address.
//!
//! A killed host's successor is started at once, and waits, ready, to be admitted. So the time that it takes to
//! start a process is not added to the outage.

use std::fs::File;
use std::io;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::bail;
use lanebreak_workload::Quota;
use rustix::process::Signal;

use crate::child::{Child, Part, Surroundings};
use crate::clock::monotonic_ns;
use crate::host::HostPlan;
use crate::ledger::{Page, Stage};
use crate::process::Process;

pub struct HostProcess {
    pub page: &'static Page,
    plan: HostPlan,
    /// The newest incarnation, unless it has yet to be started.
    process: Option<Process>,
    /// The one before it, from its kill until its successor is admitted.
    killed: Option<Process>,
    paused: bool,
    quota: Option<Quota>,
    /// Whether it is stopped because it has used up its quota.
    throttled: bool,
    peak_rss_bytes: u64,
}

impl HostProcess {
    pub fn new(plan: HostPlan, page: &'static Page) -> Self {
        Self {
            page,
            plan,
            process: None,
            killed: None,
            paused: false,
            quota: None,
            throttled: false,
            peak_rss_bytes: 0,
        }
    }

    /// The cores on which the host's work is done.
    pub fn cores(&self) -> Vec<usize> {
        self.plan.cores()
    }

    pub fn needs_process(&self) -> bool {
        self.process.is_none()
    }

    pub fn spawn(&mut self, ledger: &File, surroundings: Surroundings) -> io::Result<()> {
        self.process = Some(Child::spawn(Part::Host(self.plan.clone()), ledger, surroundings)?);
        Ok(())
    }

    pub fn is_down(&self) -> bool {
        self.killed.is_some()
    }

    pub fn has_finished(&self, stage: Stage) -> bool {
        !self.is_down() && self.page.status.finished.has_reached(stage)
    }

    pub fn kill(&mut self) {
        if !self.is_down() {
            self.peak_rss_bytes = self.peak_rss_bytes();
            self.signal(Signal::KILL);
            self.killed = self.process.take();
            self.plan.incarnation += 1;
        }
    }

    /// Whether the address is free, and a successor is ready to bind it.
    pub fn can_admit(&mut self) -> bool {
        self.killed.as_mut().is_none_or(|killed| killed.exit_status().is_some())
            && self.page.status.prepared.has_reached(self.plan.incarnation)
    }

    /// Lets the successor serve, and take up the host's rows from `now_ns` on.
    pub fn admit(&mut self, now_ns: u64) {
        if self.killed.take().is_some() {
            self.set_paused(self.paused);
            self.page.status.finished.reset();
            self.page.status.admitted_ns.store(now_ns, Relaxed);
            self.page.status.admitted.raise(self.plan.incarnation);
        }
    }

    /// A host that is down is paused from its admission on.
    pub fn set_paused(&mut self, paused: bool) {
        self.paused = paused;
        if !self.is_down() {
            self.signal(if paused || self.throttled { Signal::STOP } else { Signal::CONT });
        }
    }

    /// Limits the host to `percent` of one core. 0 ends the limit.
    pub fn set_quota(&mut self, percent: f64) {
        self.quota = Quota::new(percent, monotonic_ns(), self.cpu_ns());
        self.enforce_quota();
    }

    /// Stops or resumes the host as its quota says. Returns whether it has one, and so needs this again soon.
    pub fn enforce_quota(&mut self) -> bool {
        let cpu_ns = if self.quota.is_some() { self.cpu_ns() } else { 0 };
        let throttled =
            self.quota.as_mut().and_then(|quota| quota.stops_until(monotonic_ns(), cpu_ns)).is_some();
        if std::mem::replace(&mut self.throttled, throttled) != throttled {
            self.set_paused(self.paused);
        }
        self.quota.is_some()
    }

    fn cpu_ns(&self) -> u64 {
        self.process.as_ref().and_then(Process::cpu_ns).unwrap_or(0)
    }

    /// Sends the signal to the newest incarnation.
    pub fn signal(&mut self, signal: Signal) {
        self.process.iter_mut().for_each(|process| process.signal(signal));
    }

    /// Over all incarnations.
    pub fn peak_rss_bytes(&self) -> u64 {
        self.process.iter().map(Process::peak_rss_bytes).fold(self.peak_rss_bytes, u64::max)
    }

    /// Fails if the process has ended without being killed.
    pub fn check(&mut self) -> anyhow::Result<()> {
        match self.process.as_mut().and_then(Process::exit_status) {
            Some(status) => bail!("host {} died ({status})", self.plan.host),
            None => Ok(()),
        }
    }
}
