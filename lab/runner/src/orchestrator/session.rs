//! Takes a cluster through the stages of a run. No wait here is without a limit, whatever the hosts do.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use lanebreak_workload::{Action, Event, MS, SECOND, US, Workload};

use super::Interrupted;
use super::cluster::Cluster;
use super::faults::Faults;
use super::switches::Switch;
use crate::clock::{TraceClock, monotonic_ns};
use crate::ledger::{HUNG_AFTER_NS, Stage};
use crate::placement::KeepAwake;

/// How often the lab looks at its processes, and at the short requests that they have copied out.
const LOOK_EVERY: Duration = Duration::from_millis(20);
const COMPARE_EVERY: Duration = Duration::from_millis(1);
/// How often it looks at a host that has a CPU quota. Linux does at each of its ticks.
const QUOTA_EVERY: Duration = Duration::from_millis(1);
/// How often it looks at a process whose restart is due.
const REVIVE_EVERY: Duration = Duration::from_micros(100);
/// The longest that starting, warming or stopping may take.
const STAGE_LIMIT: Duration = Duration::from_secs(120);
/// The run goes on this long after its last call for the sake of faults that are not over.
const FAULTS_MAY_LINGER_NS: u64 = 5 * SECOND;

struct Session<'a> {
    cluster: &'a mut Cluster,
    interrupt: &'a AtomicBool,
    bar: ProgressBar,
}

/// Starts the hosts, plays the trace, and returns the faults as they happened.
pub fn run(
    workload: &Workload,
    cluster: &mut Cluster,
    keep_awake: Option<KeepAwake>,
    interrupt: &AtomicBool,
) -> anyhow::Result<Vec<Event>> {
    let style = ProgressStyle::with_template("{msg:9} {bar:40} {percent:>3}%")?;
    let bar =
        ProgressBar::new(workload.span_ns().max(1)).with_style(style).with_finish(ProgressFinish::AndClear);
    let ledger = cluster.ledger;
    let mut session = Session { cluster, interrupt, bar };
    session.start(workload)?;
    drop(keep_awake);
    thread::scope(|scope| {
        let (_running, ended) = mpsc::channel::<()>();
        scope.spawn(move || {
            while ended.recv_timeout(COMPARE_EVERY) == Err(RecvTimeoutError::Timeout) {
                ledger.compare_copies();
            }
        });
        let events = session.play(workload)?;
        session.stop()?;
        Ok(events)
    })
}

impl Session<'_> {
    fn start(&mut self, workload: &Workload) -> anyhow::Result<()> {
        self.bar.set_message("starting");
        self.wait_until("the switches to start", |cluster| {
            cluster.rack.switches().iter().all(Switch::is_ready)
        })?;
        self.cluster.connect_neighbours(workload).context("cannot open a neighbour's stream")?;
        while !self.interrupt.load(Relaxed) && self.cluster.spawn_one_host().context("cannot start a host")? {
        }
        self.wait_until("the hosts to start", |cluster| cluster.has_finished(Stage::Start))?;
        self.cluster.ledger.notices.stage.raise(Stage::Warm);
        self.wait_until("the hosts to open sessions", |cluster| cluster.has_finished(Stage::Warm))
    }

    fn play(&mut self, workload: &Workload) -> anyhow::Result<Vec<Event>> {
        // Every host has to wake and read the zero before it comes.
        let clock =
            TraceClock { zero_ns: monotonic_ns() + 50 * MS + 100 * US * self.cluster.hosts.len() as u64 };
        self.cluster.ledger.notices.zero_ns.store(clock.zero_ns, Relaxed);
        self.cluster.rack.switches().iter().for_each(|switch| switch.panel.measure_lag_from(clock.zero_ns));
        self.cluster.ledger.notices.stage.raise(Stage::Run);
        self.bar.set_message("running");
        thread::sleep(clock.until(0));

        let mut faults = Faults::new(workload, clock);
        let (mut next_look, mut calls_over_ns) = (Instant::now(), None);
        loop {
            faults.advance(self.cluster).context("cannot begin or end a fault")?;
            if Instant::now() >= next_look {
                self.look()?;
                let now_ns = clock.now_ns();
                self.bar.set_position(now_ns);
                if self.cluster.has_no_calls_left(now_ns) || self.calls_hang(workload, now_ns) {
                    let over_ns = *calls_over_ns.get_or_insert(now_ns);
                    if faults.next_ns().is_none_or(|next_ns| next_ns > over_ns + FAULTS_MAY_LINGER_NS) {
                        return Ok(faults.into_events());
                    }
                }
                next_look = Instant::now() + LOOK_EVERY;
            }
            let quotas =
                self.cluster.hosts.iter_mut().filter_map(|host| host.enforce_quota().then_some(QUOTA_EVERY));
            let longest_sleep = quotas.fold(LOOK_EVERY, Duration::min);
            if !self.cluster.spawn_one_host().context("cannot start a host again")? {
                let until_fault = faults.next_ns().map_or(LOOK_EVERY, |next_ns| clock.until(next_ns));
                thread::sleep(if until_fault.is_zero() {
                    REVIVE_EVERY
                } else {
                    until_fault.min(longest_sleep)
                });
            }
        }
    }

    /// Whether every call still open has had all the time that it could need.
    fn calls_hang(&self, workload: &Workload, now_ns: u64) -> bool {
        let long_ago = |at_ns: u64| at_ns + HUNG_AFTER_NS < now_ns;
        let pauses = workload.faults.iter().filter(|fault| fault.action == Action::Pause);
        workload.trace.last().is_none_or(|row| long_ago(row.start_ns))
            && pauses.map(|pause| pause.end_ns()).all(long_ago)
            && self.cluster.ledger.pages.iter().filter_map(|page| page.last_issued_ns()).all(long_ago)
    }

    fn stop(&mut self) -> anyhow::Result<()> {
        self.bar.set_message("stopping");
        for host in &mut self.cluster.hosts {
            host.set_quota(0.0);
            host.set_paused(false);
        }
        // Leaves time for a request that is still on its way to be executed, and recorded.
        thread::sleep(LOOK_EVERY);
        self.cluster.ledger.notices.stage.raise(Stage::Stop);
        self.wait_until("the hosts to stop", |cluster| cluster.has_finished(Stage::Stop))
    }

    fn wait_until(&mut self, what: &str, done: impl Fn(&mut Cluster) -> bool) -> anyhow::Result<()> {
        let began = Instant::now();
        while !done(self.cluster) {
            self.look()?;
            if began.elapsed() > STAGE_LIMIT {
                bail!("waited {STAGE_LIMIT:?} for {what}");
            }
            thread::sleep(LOOK_EVERY);
        }
        Ok(())
    }

    fn look(&mut self) -> anyhow::Result<()> {
        if self.interrupt.load(Relaxed) {
            bail!(Interrupted);
        }
        self.cluster.check()
    }
}
