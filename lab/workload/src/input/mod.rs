//! The input of a run. Whatever is read from files is checked here, once: every host named by a row or a
//! fault exists, every size is one that the library accepts, and the trace is sorted.

mod faults;
mod phases;
#[cfg(test)]
mod tests;
mod topology;
mod trace;

use std::fs;
use std::path::{Path, PathBuf};

pub use faults::{Action, Fault, Target};
pub use phases::{Load, Phase};
pub use topology::{Host, Topology};
pub use trace::Row;

use crate::{FileError, scenarios};

const FILES: [&str; 4] = [topology::FILE, trace::FILE, phases::FILE, faults::FILE];

/// Which calls of a workload may end in an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tolerance {
    /// None.
    NoErrors,
    /// Only those that a kill, a pause or a cut touched.
    ErrorsNearFaults,
    /// Any: the load may be more than the links can carry.
    AnyErrors,
}

/// Everything that a run is asked to do.
#[derive(Clone, Debug, PartialEq)]
pub struct Workload {
    /// The racks and their links.
    pub topology: Topology,
    /// The calls, sorted by start. A row's number is its index.
    pub trace: Vec<Row>,
    /// Which stretches of time are unloaded and which loaded.
    pub phases: Vec<Phase>,
    /// What goes wrong, sorted by start.
    pub faults: Vec<Fault>,
    /// The name of the built-in scenario that this is, if it is one.
    pub built_in: Option<&'static str>,
    /// The folder that this was read from, if it was.
    pub folder: Option<PathBuf>,
}

impl Workload {
    /// A workload in which nothing happens yet.
    pub fn new(topology: Topology) -> Self {
        Self { topology, trace: vec![], phases: vec![], faults: vec![], built_in: None, folder: None }
    }

    /// The built-in scenario called `scenario`, or else the folder at that path.
    /// `seed` and `scale` apply to built-in scenarios alone: see [`scenarios::Scenario::build`].
    pub fn load(scenario: &str, seed: u64, scale: f64) -> Result<Self, FileError> {
        let folder = Path::new(scenario);
        match scenarios::find(scenario) {
            Some(built_in) => Ok(built_in.build(seed, scale)),
            None if folder.is_dir() => Self::read(folder),
            None => {
                let names: Vec<_> = scenarios::ALL.iter().map(|scenario| scenario.name).collect();
                let problem = format!("neither a folder nor a built-in scenario ({})", names.join(", "));
                Err(FileError::new(folder, problem))
            }
        }
    }

    /// Reads and checks the input files in `folder`.
    pub fn read(folder: &Path) -> Result<Self, FileError> {
        let topology = topology::read(folder)?;
        Ok(Self {
            trace: trace::read(folder, &topology)?,
            phases: phases::read(folder)?,
            faults: faults::read(folder, &topology)?,
            folder: Some(folder.to_owned()),
            ..Self::new(topology)
        })
    }

    /// Puts the input files into `dir`, which is made if need be. Files that were read are copied as they are.
    pub fn write(&self, dir: &Path) -> Result<(), FileError> {
        fs::create_dir_all(dir).map_err(|error| FileError::new(dir, error))?;
        if let Some(folder) = &self.folder {
            return copy_input(folder, dir);
        }
        topology::write(dir, &self.topology)?;
        trace::write(dir, &self.trace)?;
        phases::write(dir, &self.phases)?;
        faults::write(dir, &self.faults)
    }

    /// Which calls may end in an error without breaking a rule.
    pub fn tolerance(&self) -> Tolerance {
        self.built_in.and_then(scenarios::find).map_or(Tolerance::AnyErrors, |scenario| scenario.tolerance)
    }

    /// For a runner that cannot inflict `action`: fails, as bad input, if the workload has such a fault.
    /// `works_in` says where it does work.
    pub fn refuse(&self, action: Action, works_in: &str) -> Result<(), FileError> {
        match self.faults.iter().any(|fault| fault.action == action) {
            true => Err(self.unsupported(faults::FILE, action.name(), works_in)),
            false => Ok(()),
        }
    }

    /// For a runner whose switches cannot be limited: fails, as bad input, if `switch_packets_per_s` is set.
    pub fn refuse_switch_limit(&self, works_in: &str) -> Result<(), FileError> {
        match self.topology.switch_packets_per_s {
            Some(_) => Err(self.unsupported(topology::FILE, "switch_packets_per_s", works_in)),
            None => Ok(()),
        }
    }

    /// The error of a runner that cannot provide the value that this key of the topology has.
    pub fn refuse_key(&self, key: &str, works_in: &str) -> FileError {
        let error = self.unsupported(topology::FILE, key, works_in);
        FileError { problem: format!("this value of {}", error.problem), ..error }
    }

    /// Points at the first line of `file` that has `word`.
    fn unsupported(&self, file: &str, word: &str, works_in: &str) -> FileError {
        let path = self.folder.as_deref().unwrap_or(Path::new(self.built_in.unwrap_or_default())).join(file);
        let text = self.folder.as_ref().and_then(|_| fs::read_to_string(&path).ok()).unwrap_or_default();
        let line = text.lines().position(|line| line.contains(word)).map(|line| line as u64 + 1);
        FileError { path, line, problem: format!("`{word}` cannot work here. It works in {works_in}") }
    }

    /// Keeps what comes before the second lone phase, if there is one.
    pub fn keep_first_round(&mut self) {
        let second_lone = self.phases.iter().filter(|phase| phase.load == Load::Lone).nth(1);
        if let Some(end_ns) = second_lone.map(|phase| phase.start_ns) {
            self.trace.retain(|row| row.start_ns < end_ns);
            self.phases.retain(|phase| phase.start_ns < end_ns);
            self.faults.retain(|fault| fault.at_ns < end_ns);
        }
    }

    /// When the last row has started and the last fault is over.
    pub fn span_ns(&self) -> u64 {
        let last_start = self.trace.last().map_or(0, |row| row.start_ns);
        self.faults.iter().map(Fault::end_ns).fold(last_start, u64::max)
    }
}

fn copy_input(folder: &Path, dir: &Path) -> Result<(), FileError> {
    // Copying a file onto itself would empty it.
    if fs::canonicalize(folder).ok() == fs::canonicalize(dir).ok() {
        return Ok(());
    }
    for file in FILES {
        let (from, to) = (folder.join(file), dir.join(file));
        // An earlier run's copy may be read-only, or be of an optional file that this input lacks.
        let removed = if to.exists() { fs::remove_file(&to) } else { Ok(()) };
        let copied = removed.and_then(|()| if from.exists() { fs::copy(from, &to) } else { Ok(0) });
        copied.map_err(|error| FileError::new(&to, error))?;
    }
    Ok(())
}
