//! `lanebreak dead-hosts`: one caller makes steps among a fleet's worth of peers, and some of their hosts die or pause.
//!
//! Two processes stand for the fleet, on the loopback of a network namespace. Their endpoints are bound to the wildcard, and so
//! answer at every host's address. One has the hosts that live, and the other the eight ports of each that is to die.

use std::io::{self, BufRead, BufReader, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use lanebreak::{Bytes, Endpoint, Handler, Hedged, Key};
use lanebreak_switch::Namespace;
use rustix::process::{Pid, Signal, kill_process};

use crate::pattern;
use crate::tally::Tally;

const PORTS_PER_HOST: u16 = 8;
const LIVE_PORT: u16 = 7_000;
const FIRST_DOOMED_PORT: u16 = 7_100;
const STEP_CALLS: usize = 36;
/// Most peers have been called by then, and the later half of it is the baseline.
const WARM_UP: Duration = Duration::from_secs(10);
/// A step that takes longer has waited for a deadline.
const STALLED: Duration = Duration::from_secs(1);
/// The end of a run, by when the caller has long known of the death.
const LATE: Duration = Duration::from_secs(5);

/// The load and the fault.
#[derive(clap::Args)]
pub struct Options {
    /// How many hosts die. A rack has 40
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(0..=2_000))]
    hosts: u32,
    /// How many endpoints the fleet has, with those
    #[arg(long, default_value_t = 19_200, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    peers: u32,
    /// Calls a second, in steps of 36
    #[arg(long, default_value_t = 5_625, value_parser = clap::value_parser!(u32).range(36..))]
    rate: u32,
    /// For how long to call after the fault
    #[arg(long, default_value_t = 11, value_parser = clap::value_parser!(u64).range(6..=3_600))]
    seconds: u64,
    /// Only pause the hosts, for so long
    #[arg(long, value_name = "MILLISECONDS")]
    pause: Option<u64>,
    /// Give each call a backup on a host that lives
    #[arg(long)]
    backups: bool,
    /// Have calls wait for a suspect
    #[arg(long)]
    wait_for_ready: bool,
    /// Serve at these ports for the parent process
    #[arg(long, hide = true, num_args = 1..)]
    serve: Vec<u16>,
}

struct Step {
    due: Duration,
    took: Duration,
    /// Of its calls to the hosts that live, and to the others.
    failed: [u64; 2],
}

impl Options {
    /// Gives `print` a line of results.
    pub fn run(&self, print: &mut dyn FnMut(String)) -> anyhow::Result<()> {
        if !self.serve.is_empty() {
            return serve(&self.serve);
        }
        let doomed_ports = Vec::from_iter((0..PORTS_PER_HOST).map(|nth| FIRST_DOOMED_PORT + 2 * nth));
        let at = |net: u32, host: u32, port| {
            SocketAddr::from((Ipv4Addr::from_bits((127 << 24) + (net << 20) + 1 + host), port))
        };
        let mut peers = Vec::from_iter(
            (0..self.hosts).flat_map(|host| doomed_ports.iter().map(move |&port| at(2, host, port))),
        );
        let doomed = peers.len();
        ensure!(doomed < self.peers as usize, "--hosts leaves none of --peers alive");
        peers.extend((0..self.peers - doomed as u32).map(|host| at(1, host, LIVE_PORT)));

        let (namespace, key) = (Namespace::new()?, Key::generate());
        namespace.run("ip", "link set lo mtu 1500 up")?;
        let (_live, victim, caller) = namespace.within(|| {
            let caller =
                Endpoint::builder().keys(key.clone()).bind("127.0.0.1:8000").map_err(io::Error::other)?;
            Ok((Servers::spawn(&key, &[LIVE_PORT])?, Servers::spawn(&key, &doomed_ports)?, caller))
        })?;
        let caller = if self.wait_for_ready { caller.clone() } else { caller };
        let (steps, hellos) = self.call(&caller, (&peers, doomed), &victim)?;
        print(self.summary(&steps, hellos));
        Ok(())
    }

    /// Returns the steps, and how many hellos a second went unanswered late in the run.
    fn call(
        &self,
        caller: &Endpoint,
        (peers, doomed): (&[SocketAddr], usize),
        victim: &Servers,
    ) -> anyhow::Result<(Vec<Step>, u64)> {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let (end, pool) = (WARM_UP + Duration::from_secs(self.seconds), Bytes::from(pattern(4_096)));
        let mut signals = match self.pause {
            Some(ms) => vec![(WARM_UP + Duration::from_millis(ms), Signal::CONT), (WARM_UP, Signal::STOP)],
            None => vec![(WARM_UP, Signal::KILL)],
        };
        let unanswered = || {
            let counters = caller.stats().counters;
            counters.hellos_sent - counters.sessions_opened - counters.sessions_confirmed
        };
        let (start, mut due, mut tasks, mut unanswered_before) =
            (Instant::now(), Duration::ZERO, Vec::new(), None);
        while due < end {
            std::thread::sleep(due.saturating_sub(start.elapsed()));
            if let Some((_, signal)) = signals.pop_if(|(at, _)| due >= *at) {
                kill_process(Pid::from_child(&victim.0), signal)?;
            }
            if due >= end - LATE {
                unanswered_before.get_or_insert_with(unanswered);
            }
            let calls = Vec::from_iter((0..STEP_CALLS).map(|_| {
                let (peer, offset) = (fastrand::usize(..peers.len()), fastrand::usize(..2_048));
                // A server does not take a call's second leg if it has the first.
                let backup =
                    (self.backups && peer < doomed).then(|| peers[fastrand::usize(doomed..peers.len())]);
                (
                    Hedged { peer: peers[peer], backup },
                    pool.slice(offset..offset + fastrand::usize(100..=2_048)),
                    peer < doomed,
                )
            }));
            let caller = caller.clone();
            tasks.push(runtime.spawn(async move {
                let results =
                    caller.step(calls.iter().map(|(to, body, _)| (*to, "echo", body.clone()))).await;
                let mut step = Step { due, took: start.elapsed() - due, failed: [0; 2] };
                for ((_, body, is_doomed), result) in calls.iter().zip(results) {
                    ensure!(
                        result.as_ref().ok().is_none_or(|response| response == body),
                        "a response was wrong"
                    );
                    step.failed[usize::from(*is_doomed)] += u64::from(result.is_err());
                }
                Ok(step)
            }));
            due += Duration::from_secs_f64(
                -(1.0 - fastrand::f64()).ln() * STEP_CALLS as f64 / f64::from(self.rate),
            );
        }
        let hellos = unanswered().saturating_sub(unanswered_before.unwrap_or_default()) / LATE.as_secs();
        let steps = tasks.into_iter().map(|task| runtime.block_on(task)?).collect::<anyhow::Result<_>>()?;
        Ok((steps, hellos))
    }

    fn summary(&self, steps: &[Step], hellos: u64) -> String {
        let end = WARM_UP + Duration::from_secs(self.seconds);
        let within =
            |span: std::ops::Range<Duration>| steps.iter().filter(move |step| span.contains(&step.due));
        let [before, after, late] = [WARM_UP / 2..WARM_UP, WARM_UP..end, end - LATE..end].map(|span| {
            let mut tally = Tally::default();
            within(span).for_each(|step| tally.add(step.took, 0));
            format!("{:.1}/{:.1}", tally.percentile_us(50) / 1e3, tally.percentile_us(99) / 1e3)
        });
        let stalled = Vec::from_iter(within(WARM_UP..end).filter(|step| step.took > STALLED));
        let last = stalled.last().map_or(Duration::ZERO, |step| step.due - WARM_UP).as_secs_f64();
        let [live, dead] = [0, 1].map(|kind| steps.iter().map(|step| step.failed[kind]).sum::<u64>());
        format!(
            "stalled {} of {} steps, the last at {last:.1} s; P50/P99 ms before {before}, after {after}, late {late}; \
             failed {live} to live hosts, {dead} to others; {hellos} vain hellos/s",
            stalled.len(),
            within(WARM_UP..end).count()
        )
    }
}

/// A process that serves, and is killed when this is dropped.
struct Servers(Child);

impl Servers {
    fn spawn(key: &Key, ports: &[u16]) -> io::Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["dead-hosts", "--serve"]).args(ports.iter().map(u16::to_string));
        let mut servers = Self(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?);
        writeln!(servers.0.stdin.as_mut().expect("it is piped"), "{}", key.to_hex())?;
        match BufReader::new(servers.0.stdout.as_mut().expect("it is piped")).read_line(&mut String::new())? {
            0 => Err(io::Error::other("a server has ended")),
            _ => Ok(servers),
        }
    }
}

impl Drop for Servers {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Reads a key, prints an empty line once it listens, and serves until its input ends.
fn serve(ports: &[u16]) -> anyhow::Result<()> {
    let mut lines = io::stdin().lines();
    let key: Key = lines.next().context("the parent process has ended")??.parse()?;
    let echo = Handler::inline(|request| Ok(request.into_body()));
    let bind = |&port| {
        Endpoint::builder()
            .keys(key.clone())
            .handle("echo", echo.clone())
            .bind(SocketAddr::from((Ipv4Addr::UNSPECIFIED, port)))
    };
    let _endpoints = ports.iter().map(bind).collect::<Result<Vec<_>, _>>()?;
    println!();
    lines.for_each(drop);
    Ok(())
}
