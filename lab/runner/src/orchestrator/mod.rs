//! The lab's own process, from an empty machine to a history. It sleeps in the pool throughout, so that it
//! disturbs nothing that is being timed.

mod busy;
mod cluster;
mod faults;
mod history;
mod hosts;
mod neighbours;
mod rack;
mod session;
mod switches;

use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::time::Duration;
use std::{fmt, io, panic, thread};

use lanebreak_workload::{Action, History, Setup, Workload};

use crate::placement::{Load, Placement, Seat, Thread, Waiting, nearest_first};
use crate::process::lay_out_children_alike;
use crate::{Machine, echo};
use cluster::Cluster;
pub use rack::RackKind;

/// How to run a workload.
#[derive(Clone, Debug)]
pub struct Options {
    /// The transport's name, which is passed on to the hosts and written in the report.
    pub transport: String,
    /// Variables that the transport wants in each host's environment.
    pub host_environment: &'static [(&'static str, &'static str)],
    /// Decides the payloads, and which packets the faults hit.
    pub seed: u64,
    /// Open the sessions before time zero.
    pub warm: bool,
    /// Have every call end at once if its peer is suspect.
    pub fail_fast: bool,
    /// Make every port one FIFO.
    pub no_priorities: bool,
    /// The kernel rack drops all UDP.
    pub no_udp: bool,
    /// What joins the hosts.
    pub rack: RackKind,
    /// On the process rack, give the hosts TUN ports, which carry TCP as well as UDP, rather than addresses on loopback.
    pub tun: bool,
    /// Whether the transport sends bulk in small batches, so that the switches need more threads to keep up.
    pub small_batches: bool,
    /// Whether the transport gains nothing from a step's calls to one host being made together.
    pub separate_calls: bool,
    /// How many threads each lane of a busy tuned host has.
    pub lane_threads: usize,
    /// How the hosts are set up.
    pub hosts: Hosts,
    /// Where each switch writes a capture of the packets that it delivers.
    pub pcap_folder: Option<PathBuf>,
}

impl Options {
    /// Whether the lab's own switches carry TCP, be it only a neighbour's.
    fn needs_tun(&self, workload: &Workload) -> bool {
        let has_neighbours = workload.faults.iter().any(|fault| fault.action == Action::Neighbour);
        self.rack == RackKind::Process && (self.tun || has_neighbours)
    }
}

/// How hosts are set up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hosts {
    /// As the README's program is: with the defaults, calling and serving from Tokio.
    Plain,
    /// As an operator with spare cores would.
    Tuned,
}

impl Hosts {
    /// As on the command line.
    pub fn name(self) -> &'static str {
        match self {
            Self::Plain => "plain",
            Self::Tuned => "tuned",
        }
    }
}

/// The error of a run that was asked to stop. All its processes have ended.
#[derive(Debug)]
pub struct Interrupted;

impl fmt::Display for Interrupted {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("interrupted")
    }
}

impl std::error::Error for Interrupted {}

/// Runs the workload, and returns what happened. Setting `interrupt` ends it early, with [`Interrupted`].
///
/// The hosts and switches are started as this same program: see [`Child`](crate::Child).
pub fn run(
    workload: &Workload,
    machine: &Machine,
    options: &Options,
    interrupt: &AtomicBool,
) -> anyhow::Result<History> {
    options.rack.check(workload)?;
    // On a thread of its own, so that the caller keeps its affinity.
    thread::scope(|scope| scope.spawn(|| conduct(workload, machine, options, interrupt)).join())
        .unwrap_or_else(|panic| panic::resume_unwind(panic))
}

fn conduct(
    workload: &Workload,
    machine: &Machine,
    options: &Options,
    interrupt: &AtomicBool,
) -> anyhow::Result<History> {
    keep_program_in_memory();
    let cores = machine.cores();
    let mut load = Load::of(workload, cores.len());
    load.widen_busy_hosts(options.lane_threads);
    if options.needs_tun(workload) || options.small_batches {
        load.widen_switches();
    }
    if options.separate_calls {
        load.count_each_call_as_a_visit();
    }
    if options.rack == RackKind::Kernel {
        load.leave_out_switches();
    }
    let (placement, keep_awake) = match options.hosts {
        Hosts::Plain if machine.can_poll() => {
            (Placement::plain(cores, machine.occupied_cores(), &mut load, true), None)
        }
        Hosts::Plain => (Placement::plain_unclaimed(cores, &mut load), None),
        Hosts::Tuned if machine.can_poll() => {
            let (cores, keep_awake) = nearest_first(cores);
            (Placement::new(&cores, machine.occupied_cores(), &load), Some(keep_awake))
        }
        Hosts::Tuned => (Placement::all_sleeping(cores), None),
    };
    let mut warnings = machine_warnings(workload, machine, placement.crowded_threads(&load));
    let bare_echo = if machine.can_poll() { bare_echo(workload, cores, &placement)? } else { None };
    placement.pool().take();
    lanebreak_udp::tighten_timers();
    lay_out_children_alike();

    let mut cluster = Cluster::new(workload, options, &load, &placement)?;
    let events = session::run(workload, &mut cluster, keep_awake, interrupt)?;
    let mut history = history::gather(workload, cluster, events)?;

    history.counters.bare_echo_us = bare_echo.map(|echo| echo.as_secs_f64() * 1e6);
    warnings.append(&mut history.setup.warnings);
    let Options { transport, seed, warm, no_priorities, .. } = options.clone();
    let fail_fast = Vec::from_iter(options.fail_fast.then(|| "Calls to suspects failed fast.".to_owned()));
    let notes = [history.setup.notes, placement.describe(), fail_fast].concat();
    let hosts = options.hosts.name().into();
    history.setup =
        Setup { runner: "lab".into(), hosts, transport, seed, warm, no_priorities, warnings, notes };
    Ok(history)
}

/// A kernel may drop code that has not run for a while, and a lane that needs it then waits for the disk. The children
/// share these pages. A user who may not lock so much goes without.
fn keep_program_in_memory() {
    let _ = rustix::mm::mlockall(rustix::mm::MlockAllFlags::CURRENT);
}

/// Measured between the cores of the first short call's two hosts, where they have their own.
fn bare_echo(workload: &Workload, cores: &[usize], placement: &Placement) -> io::Result<Option<Duration>> {
    let first = workload.trace.iter().find(|row| row.is_short() && row.src != row.dst);
    let seats = first
        .map(|row| [row.src, row.dst].map(|host| placement.seat(Thread::Express(host.index(), 0)).clone()));
    let last_two =
        || [1, 2].map(|nth| Seat { cores: vec![cores[cores.len() - nth]], waiting: Waiting::Polls });
    let own = |seats: &[Seat; 2]| seats.iter().all(|seat| seat.waiting == Waiting::Polls);
    let [caller, server] = seats.filter(own).unwrap_or_else(last_two);
    echo::median_round_trip(&caller, &server)
}

fn machine_warnings(workload: &Workload, machine: &Machine, crowded_threads: usize) -> Vec<String> {
    let mut warnings = Vec::from_iter(machine.warning());
    if workload.built_in.is_some() && machine.scale() < 1.0 {
        warnings.push(format!("The links and the load were scaled down to {:.0}%.", 100.0 * machine.scale()));
    }
    if machine.can_poll() && crowded_threads > 0 {
        warnings.push(format!(
            "This machine is too small for the trace: {crowded_threads} busy threads share cores."
        ));
    }
    warnings
}
