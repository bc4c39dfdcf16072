//! Runs a workload in virtual time, on the real protocol and the real port model.
//!
//! Nothing here reads a clock or the system's randomness, so a workload and a seed always give the same
//! history. [`simulate`] runs one workload; the [`swarm`] lets a seed invent one, with every kind of trouble.
//! `lab/sim/README.md` says what is modelled and what is not.

#![forbid(unsafe_code)]

mod agenda;
#[cfg(test)]
mod agenda_tests;
mod host;
mod network;
mod recorder;
mod region;
pub mod scoreboard;
mod script;
pub mod swarm;
mod world;

use std::path::Path;

use lanebreak_proto::ConfigError;
use lanebreak_workload::{History, Workload, conclude};

use crate::script::Script;
use crate::world::World;

/// The promise Moves: no message goes this long without a new byte.
const STALL_MS: f64 = 500.0;

/// What kind of host runs the protocol. Tests of the protocol want hosts whose times follow from arithmetic, so the
/// default here is not the command line's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Hosts {
    /// The library's defaults, called from Tokio, on `host_cores` cores. It is told no link rate, and its threads pay
    /// for wakings, system calls, bytes and page faults.
    Plain,
    /// Each of `lane_threads` pairs of threads polls on cores of its own, and pays only `packet_cost_ns`. A host that
    /// is the target of a `busy` fault has no cores to spare, and so is a plain one that is told its link's rate.
    #[default]
    Tuned,
}

/// How to run a workload.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// Decides the payloads, the keys, and which packets the faults hit.
    pub seed: u64,
    /// What kind of host runs the protocol.
    pub hosts: Hosts,
    /// Open the sessions before time zero.
    pub warm: bool,
    /// Have every call end at once if its peer is suspect.
    pub fail_fast: bool,
    /// Make every port one FIFO.
    pub no_priorities: bool,
    /// Do not tell tuned hosts their link's rate.
    pub no_link_rate: bool,
    /// Have no port mark packets, whatever the topology's threshold.
    pub no_ecn: bool,
    /// Have a host that restarts find no watermarks, as after a reboot.
    pub no_watermarks: bool,
    /// Use Homa's default settings.
    pub classic: bool,
    /// Use checksums in place of keys, and do not keep or compare the bytes of long messages. Packets keep their
    /// true sizes. A run of more than [`Options::STAND_INS_ABOVE_HOSTS`] hosts always does this.
    pub stand_ins: bool,
}

impl Options {
    /// More hosts than this would hold tens of gigabytes in keys and half-received messages.
    pub const STAND_INS_ABOVE_HOSTS: u32 = 512;
}

/// Runs `workload` to its end. Now and then `progress` is told how many calls have ended.
///
/// Fails if the protocol cannot work on the topology. If the variable `FAILED_LOADS` names a folder, a run with an error
/// or a stall is also written there, for `lanebreak fits`.
pub fn simulate(
    workload: &Workload,
    options: Options,
    progress: impl FnMut(usize),
) -> Result<History, ConfigError> {
    play(&Script::new(workload, options), progress)
}

fn play(script: &Script, progress: impl FnMut(usize)) -> Result<History, ConfigError> {
    script.hosts[0].config.validate()?;
    let mut world = World::new(script);
    world.play(progress);
    let history = world.into_history().0;
    std::env::var_os("FAILED_LOADS").inspect(|dir| keep_if_failed(Path::new(dir), script.workload, &history));
    Ok(history)
}

/// Writes a run that had an error or a stall to a folder in `dir`, whose name follows from the run.
fn keep_if_failed(dir: &Path, workload: &Workload, history: &History) {
    let errors = history.calls.iter().filter(|call| call.outcome.is_error()).count();
    let stall_ms = history.counters.longest_stall_ms.unwrap_or(0.0);
    if errors > 0 || stall_ms >= STALL_MS {
        let (calls, seed) = (history.calls.len(), history.setup.seed);
        let dir = dir.join(format!("{errors}-of-{calls}-stall-{stall_ms:.0}-seed-{seed}"));
        conclude(&dir, workload, history).expect("FAILED_LOADS names a folder that can be written");
    }
}
