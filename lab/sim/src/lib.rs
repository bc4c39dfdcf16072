//! Runs a workload in virtual time, on the real protocol and the real port model.
//!
//! Nothing here reads a clock or the system's randomness, so a workload and a seed always give the same
//! history. [`simulate`] runs one workload; the [`swarm`] lets a seed invent one, with every kind of trouble.
//! `docs/simulator.md` says what is modelled and what is not.

#![forbid(unsafe_code)]

mod agenda;
#[cfg(test)]
mod agenda_tests;
mod host;
mod network;
mod recorder;
mod region;
mod script;
pub mod swarm;
mod world;

use lanebreak_proto::ConfigError;
use lanebreak_workload::{History, Workload};

use crate::script::Script;
use crate::world::World;

/// How to run a workload.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// Decides the payloads, the keys, and which packets the faults hit.
    pub seed: u64,
    /// Open the sessions before time zero.
    pub warm: bool,
    /// Make every port one FIFO.
    pub no_priorities: bool,
    /// Do not tell the endpoints their link's rate.
    pub no_link_rate: bool,
    /// Have no port mark packets, whatever the topology's threshold.
    pub no_ecn: bool,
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
/// Fails if the protocol cannot work on the topology.
pub fn simulate(
    workload: &Workload,
    options: Options,
    progress: impl FnMut(usize),
) -> Result<History, ConfigError> {
    let script = Script::new(workload, options);
    script.hosts[0].config.validate()?;
    let mut world = World::new(&script);
    world.play(progress);
    Ok(world.into_history().0)
}
