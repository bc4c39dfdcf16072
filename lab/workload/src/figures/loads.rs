//! Which load a call started under. A flood phase that has waves counts as flood only while one lasts.

use super::Wave;
use crate::{Host, Load, Phase};

/// A [`Load`], or none of them.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stage {
    Lone,
    Quiet,
    Between,
    Flood,
}

pub(super) struct Loads<'a> {
    /// Sorted by start, each with whether a wave overlaps it.
    phases: Vec<(Phase, bool)>,
    /// The stage of a time that is in no phase. In a trace that names no flood, that is where the load is.
    unlabelled: Stage,
    waves: &'a [Wave],
}

impl<'a> Loads<'a> {
    pub fn new(phases: &[Phase], waves: &'a [Wave]) -> Self {
        let has_wave =
            |phase: &Phase| waves.iter().any(|w| w.start_ns < phase.end_ns && phase.start_ns < w.end_ns);
        let unlabelled =
            if phases.iter().any(|phase| phase.load == Load::Flood) { Stage::Between } else { Stage::Flood };
        let mut phases: Vec<_> = phases.iter().map(|phase| (*phase, has_wave(phase))).collect();
        phases.sort_by_key(|(phase, _)| phase.start_ns);
        Self { phases, unlabelled, waves }
    }

    pub fn at(&self, at_ns: u64) -> Stage {
        let begun = &self.phases[..self.phases.partition_point(|(phase, _)| phase.start_ns <= at_ns)];
        let Some(&(phase, has_waves)) = begun.last().filter(|(phase, _)| at_ns < phase.end_ns) else {
            return self.unlabelled;
        };
        match phase.load {
            Load::Lone => Stage::Lone,
            Load::Quiet => Stage::Quiet,
            Load::Flood if has_waves && !self.waves.iter().any(|wave| wave.covers(at_ns)) => Stage::Between,
            Load::Flood => Stage::Flood,
        }
    }

    /// Like [`Self::at`], but a flood counts only while one of `hosts` is receiving a wave.
    pub fn at_wave_receiver(&self, at_ns: u64, hosts: &[Host]) -> Option<Stage> {
        let is_hit = || self.waves.iter().any(|wave| wave.covers(at_ns) && hosts.contains(&wave.receiver));
        Some(self.at(at_ns)).filter(|&stage| matches!(stage, Stage::Lone | Stage::Quiet) || is_hit())
    }
}
