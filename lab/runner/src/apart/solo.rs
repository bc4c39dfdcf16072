//! One host on a machine of its own. It is the lab's host, unchanged, with a thread beside it that does what
//! the lab would: calls each stage when its time comes, and compares the short requests.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};
use std::{fs, process, thread};

use anyhow::{bail, ensure};
use lanebreak_workload::{FileError, SECOND, Workload};

use super::records::{Cover, Label, Records, Run};
use crate::clock::{TraceClock, monotonic_ns};
use crate::ledger::{HUNG_AFTER_NS, Ledger, Page, Stage};
use crate::process::{abort_on_panic, peak_rss_bytes};
use crate::{HostPlan, Hosts, Network, Seat, Timing, Transport, Tuned, Waiting};

const LOOK_EVERY: Duration = Duration::from_millis(5);
/// Sessions are opened this long before zero. Every host should be up by then.
const WARM_AHEAD_NS: u64 = 3 * SECOND;

/// One host's part in a run on separate machines.
#[derive(Clone, Debug)]
pub struct Solo {
    /// Which host to be.
    pub host: u32,
    /// Every host's address.
    pub addresses: Vec<SocketAddr>,
    /// The trace's zero.
    pub start_at: SystemTime,
    /// The folder for the records. A host that is started again goes on with those that it finds there.
    pub out: PathBuf,
    /// The transport's name, for the report.
    pub transport: String,
    /// How the host is set up.
    pub hosts: Hosts,
    /// Decides the payloads.
    pub seed: u64,
    /// Open the sessions before time zero.
    pub warm: bool,
    /// End each call at once if its peer is suspect.
    pub fail_fast: bool,
    /// The same for all hosts.
    pub secret: [u8; 32],
}

impl Solo {
    /// Serves, and issues the host's rows from now on. Returns when the trace is over.
    pub fn run<T: Transport>(&self, workload: Workload) -> anyhow::Result<()> {
        let hosts = workload.topology.hosts();
        ensure!(self.host < hosts, "the scenario has no host {}, only 0 to {}", self.host, hosts - 1);
        ensure!(self.addresses.len() >= hosts as usize, "the scenario needs {hosts} addresses");
        abort_on_panic();
        let (ledger, cover) = self.open_ledger(&workload)?;
        let (span_ns, timing) = (workload.span_ns(), Timing::of(&workload));
        drop(workload);
        let clock = TraceClock { zero_ns: cover.zero_ns(self.zero_by_wall_clock_ns())? };
        ledger.notices.zero_ns.store(clock.zero_ns, Relaxed);
        ensure!(clock.now_ns() <= span_ns, "the trace is over: give a later start");

        let (plan, page) =
            (self.plan(cover.logbook.starts(), clock, timing)?, &ledger.pages[self.host as usize]);
        page.status.finished.reset();
        page.status.admitted.raise(plan.incarnation);
        let host = thread::Builder::new().name("host".into()).spawn(move || plan.play::<T>(ledger))?;
        let mut steward = Steward { page, cover, clock, host, running_since_ns: None };
        if steward.conduct(ledger, span_ns).is_some() {
            return Ok(());
        }
        match steward.host.join() {
            Ok(Err(error)) => Err(error),
            Err(_) => bail!("the host panicked"),
        }
    }

    fn open_ledger(&self, workload: &Workload) -> anyhow::Result<(&'static Ledger, &'static Cover)> {
        let mut ledger = Ledger::map(&Ledger::create(workload, self.seed)?)?;
        let run = Run {
            fingerprint: ledger.fingerprint(),
            transport: self.transport.clone(),
            hosts: self.hosts.name().into(),
            warm: self.warm,
            start_at_ns: self.start_at.duration_since(SystemTime::UNIX_EPOCH)?.as_nanos() as u64,
        };
        let Records { cover, page, .. } = Records::keep(&self.out, Label { host: self.host, run }, &ledger)?;
        ledger.pages[self.host as usize] = page;
        Ok((Box::leak(Box::new(ledger)), cover))
    }

    /// On a machine that was booted after the start, this is before its monotonic clock's own zero, and wraps.
    fn zero_by_wall_clock_ns(&self) -> u64 {
        match self.start_at.duration_since(SystemTime::now()) {
            Ok(ahead) => monotonic_ns() + ahead.as_nanos() as u64,
            Err(past) => monotonic_ns().wrapping_sub(past.duration().as_nanos() as u64),
        }
    }

    /// Every thread sleeps when it has no work, wherever the kernel puts it, as a service's do. A tuned host
    /// differs only in doing without Tokio.
    fn plan(&self, incarnation: u32, clock: TraceClock, timing: Timing) -> anyhow::Result<HostPlan> {
        let allowed = rustix::thread::sched_getaffinity(None)?;
        let cores = (0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
        let seat = Seat { cores, waiting: Waiting::Sleeps };
        Ok(HostPlan {
            host: self.host,
            incarnation,
            transport: self.transport.clone(),
            warm: self.warm && clock.now_ns() == 0,
            fail_fast: self.fail_fast,
            link_rate_known: false,
            private_memory: false,
            network: Network::Real(self.addresses.clone()),
            secret: self.secret,
            tuned: (self.hosts == Hosts::Tuned).then(|| Tuned {
                busy_caller: false,
                express: vec![seat.clone()],
                bulk: vec![seat.clone()],
                issuer: seat.clone(),
            }),
            timing,
            checker: seat.clone(),
            pool: seat,
        })
    }
}

/// Does for one host what the lab does for all.
struct Steward<H> {
    page: &'static Page,
    cover: &'static Cover,
    clock: TraceClock,
    host: thread::JoinHandle<H>,
    /// Without a pause. `None` until the host serves.
    running_since_ns: Option<u64>,
}

impl<H> Steward<H> {
    /// Takes the host through its stages. `None` if its thread ended, which it does only for an error.
    fn conduct(&mut self, ledger: &Ledger, span_ns: u64) -> Option<()> {
        self.tend_until(ledger, |steward| steward.has_finished(Stage::Start))?;
        let now_ns = self.clock.now_ns();
        self.page.status.admitted_ns.store(now_ns, Relaxed);
        self.cover.logbook.start(now_ns);
        self.running_since_ns = Some(now_ns);

        self.tend_until(ledger, |steward| steward.clock.until(0) <= Duration::from_nanos(WARM_AHEAD_NS))?;
        ledger.notices.stage.raise(Stage::Run);
        // Others may still be calling, and a call of its own that is open by then hangs.
        self.tend_until(ledger, |steward| {
            let since_ns = steward.running_since_ns.unwrap_or(0);
            steward.clock.now_ns() > span_ns.max(since_ns) + HUNG_AFTER_NS
        })?;
        ledger.notices.stage.raise(Stage::Stop);
        self.tend_until(ledger, |steward| steward.has_finished(Stage::Stop))?;
        self.cover.peak_rss_bytes.fetch_max(peak_rss_bytes(process::id()).unwrap_or(0), Relaxed);
        Some(())
    }

    fn has_finished(&self, stage: Stage) -> bool {
        self.page.status.finished.has_reached(stage)
    }

    fn tend_until(&mut self, ledger: &Ledger, done: impl Fn(&Self) -> bool) -> Option<()> {
        loop {
            self.running_since_ns =
                self.running_since_ns.map(|_| self.cover.logbook.sign(self.clock.now_ns()));
            self.page.compare_copies(|row, bytes| ledger.is_request(row, bytes));
            if done(self) {
                return Some(());
            }
            if self.host.is_finished() {
                return None;
            }
            thread::sleep(LOOK_EVERY);
        }
    }
}

/// Reads a file with one `name:port` or `address:port` on each line: host 0's first.
pub fn read_addresses(path: &Path) -> Result<Vec<SocketAddr>, FileError> {
    let bad = |line, problem| FileError { path: path.to_owned(), line, problem };
    let text = fs::read_to_string(path).map_err(|error| bad(None, error.to_string()))?;
    let look_up = |(number, line): (_, &str)| {
        let mut found =
            line.trim().to_socket_addrs().map_err(|error| bad(Some(number), error.to_string()))?;
        found.find(SocketAddr::is_ipv4).ok_or_else(|| bad(Some(number), "it has no IPv4 address".into()))
    };
    (1..).zip(text.lines()).map(look_up).collect()
}
