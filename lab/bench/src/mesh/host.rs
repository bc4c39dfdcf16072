//! One host of a mesh. It serves from Tokio, and spawns a task there for each of its steps.
//!
//! The load is open: steps fall due as a Poisson process, whatever became of earlier ones. Tokio's timer is a
//! millisecond coarse, so a thread keeps the schedule.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use lanebreak::Keys;
use serde::{Deserialize, Serialize};
use tokio::runtime::Runtime;

use super::messages::Question;
use super::transport::Client;
use super::{Report, Transport, Turn};
use crate::cores;
use crate::draws::Arrivals;

/// The load rises by these stages, while memory is first touched. Failures count, and times do not.
const RAMP: [f64; 4] = [0.25, 0.5, 0.75, 1.0];
const RAMP_STAGE: Duration = Duration::from_millis(250);
const BURST: Duration = Duration::from_millis(100);
const LATE_AFTER: Duration = Duration::from_secs(2);
const CONNECT_WITHIN: Duration = Duration::from_secs(60);
const POLL_EVERY: Duration = Duration::from_millis(20);

/// What one host is to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    /// The same for all hosts.
    pub transport: Transport,
    /// Where each host listens.
    pub addresses: Vec<SocketAddr>,
    /// This host's place among `addresses`.
    pub host: u16,
    /// The hosts that it calls, each as often as any other.
    pub servers: Vec<u16>,
    /// How many calls it makes a second.
    pub rate: f64,
    /// How many calls a step has.
    pub step_calls: usize,
    /// How long it is measured.
    pub span: Duration,
    /// Whether 100 ms at twice the rate follow. Their failures count, and their times do not.
    pub bursts: bool,
    /// Steps that fall due in another mesh's turn are left out.
    pub turn: Turn,
}

/// A host that serves until this is dropped.
pub struct Host {
    plan: Plan,
    shared: Arc<Shared>,
    runtime: Runtime,
}

/// Each open step holds a reference to this.
struct Shared {
    client: Client,
    report: Mutex<Report>,
}

impl Plan {
    /// Starts to serve, and returns once it has connected to every host.
    pub fn start(self, keys: Keys) -> anyhow::Result<Host> {
        let address = *self.addresses.get(usize::from(self.host)).context("the host has no address")?;
        ensure!(!self.servers.is_empty(), "a mesh needs at least two hosts");
        let (runtime, began) = (Runtime::new()?, Instant::now());
        let mut client = runtime.block_on(async { self.transport.bind(self.host, address, keys) })?;
        for &peer in &self.addresses {
            while let Err(error) = runtime.block_on(client.connect(peer)) {
                ensure!(began.elapsed() < CONNECT_WITHIN, "cannot connect to {peer}: {error}");
                thread::sleep(POLL_EVERY);
            }
        }
        Ok(Host { plan: self, shared: Arc::new(Shared { client, report: Mutex::default() }), runtime })
    }
}

impl Host {
    /// Makes its calls from `start` on, and returns when all have ended.
    pub fn run(&self, start: SystemTime) -> anyhow::Result<Report> {
        let Self { plan, shared, .. } = self;
        thread::sleep(start.duration_since(SystemTime::now()).unwrap_or_default());
        lanebreak_udp::tighten_timers();
        RAMP.into_iter().for_each(|share| self.issue(share, RAMP_STAGE, false));
        let others_cpu_time = || cores::cpu_time().saturating_sub(cores::thread_cpu_time());
        let (counts_before, cpu_before) = (shared.client.counts()?, others_cpu_time());
        self.issue(1.0, plan.span, true);
        let (cpu_time, mut counts) = (others_cpu_time().saturating_sub(cpu_before), shared.client.counts()?);
        if plan.bursts {
            self.issue(2.0, BURST, false);
        }
        // The last steps that are timed meet the same load as the others.
        self.issue(1.0, RAMP_STAGE, false);
        while Arc::strong_count(shared) > 1 {
            thread::sleep(POLL_EVERY);
        }
        counts.iter_mut().for_each(|(name, count)| *count -= counts_before[name]);
        // Hosts on loopback share a network namespace, so the first reports TCP's counts for all.
        if plan.transport.is_tcp() && plan.host > 0 && plan.addresses[0].ip().is_loopback() {
            counts.clear();
        }
        let steps = std::mem::take(&mut *shared.report.lock().expect("no step panics"));
        Ok(Report { span: plan.span, cpu_time, busiest_cpu_time: cpu_time, counts, ..steps })
    }

    /// Issues steps for `span`, at this share of the plan's rate.
    fn issue(&self, share: f64, span: Duration, is_timed: bool) {
        let (Plan { servers, rate, step_calls, turn, .. }, end) = (&self.plan, Instant::now() + span);
        let arrivals = Arrivals::new(share * rate / *step_calls as f64, span).skip(1);
        for due in arrivals.filter(|&due| turn.includes(due)) {
            let draw = |_| Question::draw(servers[fastrand::usize(..servers.len())]);
            let questions = (0..*step_calls).map(draw).collect();
            thread::sleep(due.saturating_duration_since(Instant::now()));
            self.runtime.spawn(self.shared.clone().step(questions, due, is_timed.then(Instant::now)));
        }
        thread::sleep(end.saturating_duration_since(Instant::now()));
    }
}

impl Shared {
    async fn step(self: Arc<Self>, questions: Vec<Question>, due: Instant, timed_from: Option<Instant>) {
        let (responses, ended) = (self.client.step(&questions).await, Instant::now());
        let (mut answered, mut wrong) = (0, 0);
        for (question, response) in questions.iter().zip(responses) {
            answered += u64::from(response.is_some());
            wrong += u64::from(response.is_some_and(|response| !question.is_answered_by(&response)));
        }
        let (mut report, calls) = (self.report.lock().expect("no step panics"), questions.len() as u64);
        report.wrong += wrong;
        report.late += if ended - due > LATE_AFTER { answered } else { 0 };
        report.steps.errors += calls - answered;
        if let Some(spawned) = timed_from {
            report.calls += calls;
            report.steps.add(ended - spawned, 0);
        }
    }
}
