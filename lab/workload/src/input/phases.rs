//! `phases.csv`, which is optional: when the network is unloaded, and when it is not.

use std::io::Write;
use std::path::Path;

use serde::Serialize;

use crate::FileError;
use crate::table::{self, Microseconds};

pub(super) const FILE: &str = "phases.csv";

const COLUMNS: [&str; 3] = ["start_us", "end_us", "phase"];

/// How loaded the network is during a phase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Load {
    /// One call or step at a time: the unloaded baseline.
    Lone,
    /// Short calls, and no bulk.
    Quiet,
    /// Short calls and bulk.
    Flood,
}

impl Load {
    /// Every load, lightest first.
    pub const ALL: [Self; 3] = [Self::Lone, Self::Quiet, Self::Flood];

    /// How it is written in files.
    pub fn name(self) -> &'static str {
        match self {
            Self::Lone => "lone",
            Self::Quiet => "quiet",
            Self::Flood => "flood",
        }
    }
}

/// A stretch of time under one load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Phase {
    /// Its first instant.
    pub start_ns: u64,
    /// The first instant after it.
    pub end_ns: u64,
    /// The load.
    pub load: Load,
}

pub(super) fn read(folder: &Path) -> Result<Vec<Phase>, FileError> {
    let path = folder.join(FILE);
    if !path.exists() {
        return Ok(Vec::new());
    }
    table::read(&path, COLUMNS, |[start, end, phase]| {
        let (start_ns, end_ns) = (start.microseconds()?, end.microseconds()?);
        if end_ns < start_ns {
            return Err(end.complain("no earlier than start_us"));
        }
        Ok(Phase { start_ns, end_ns, load: phase.one_of(&Load::ALL, Load::name)? })
    })
}

pub(super) fn write(dir: &Path, phases: &[Phase]) -> Result<(), FileError> {
    table::write(&dir.join(FILE), &COLUMNS, phases, |out, phase| {
        write!(out, "{},{},{}", Microseconds(phase.start_ns), Microseconds(phase.end_ns), phase.load.name())
    })
}
