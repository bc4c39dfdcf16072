//! A history as files: `calls.csv`, `executions.csv` and `events.csv`.

use std::io::Write;
use std::path::Path;

use crate::table::{self, Field, OrEmpty};
use crate::{Action, CallRecord, Event, Execution, FileError, History, Outcome, Target, Workload};

const CALLS: (&str, [&str; 4]) = ("calls.csv", ["row", "issued_ns", "ended_ns", "outcome"]);
const EXECUTIONS: (&str, [&str; 5]) = ("executions.csv", ["row", "host", "incarnation", "at_ns", "intact"]);
const EVENTS: (&str, [&str; 4]) = ("events.csv", ["action", "target", "began_ns", "ended_ns"]);

impl History {
    /// Writes the calls, the executions and the events into `dir`.
    pub fn write(&self, dir: &Path) -> Result<(), FileError> {
        table::write(&dir.join(CALLS.0), &CALLS.1, self.calls.iter().enumerate(), |out, (row, call)| {
            write!(
                out,
                "{row},{},{},{}",
                OrEmpty(call.issued_ns),
                OrEmpty(call.ended_ns),
                call.outcome.name()
            )
        })?;
        table::write(&dir.join(EXECUTIONS.0), &EXECUTIONS.1, &self.executions, |out, execution| {
            let Execution { row, host, incarnation, at_ns, intact } = *execution;
            write!(out, "{row},{host},{incarnation},{at_ns},{}", u8::from(intact))
        })?;
        table::write(&dir.join(EVENTS.0), &EVENTS.1, &self.events, |out, event| {
            write!(out, "{},{},{},{}", event.action.name(), event.target, event.began_ns, event.ended_ns)
        })
    }

    /// Reads back what [`Self::write`] wrote for a run of `workload`.
    pub fn read(dir: &Path, workload: &Workload) -> Result<Self, FileError> {
        Ok(Self {
            calls: read_calls(dir, workload)?,
            executions: read_executions(dir, workload)?,
            events: read_events(&dir.join(EVENTS.0), workload)?,
            ..Self::default()
        })
    }
}

fn parse_row(field: Field, workload: &Workload) -> Result<usize, String> {
    let row = field.text().parse().ok().filter(|&row| row < workload.trace.len());
    row.ok_or_else(|| field.complain("the number of a row of the trace"))
}

fn read_calls(dir: &Path, workload: &Workload) -> Result<Vec<CallRecord>, FileError> {
    let path = dir.join(CALLS.0);
    let mut calls = vec![None; workload.trace.len()];
    table::read(&path, CALLS.1, |[row, issued, ended, outcome]| {
        let call = CallRecord {
            issued_ns: issued.optional(Field::whole)?,
            ended_ns: ended.optional(Field::whole)?,
            outcome: outcome.one_of(&Outcome::ALL, Outcome::name)?,
        };
        match calls[parse_row(row, workload)?].replace(call) {
            None => Ok(()),
            Some(_) => Err(row.complain("a row that no earlier line has")),
        }
    })?;
    let missing = |row| FileError::new(&path, format!("no line for row {row}"));
    calls.into_iter().enumerate().map(|(row, call)| call.ok_or_else(|| missing(row))).collect()
}

fn read_executions(dir: &Path, workload: &Workload) -> Result<Vec<Execution>, FileError> {
    table::read(&dir.join(EXECUTIONS.0), EXECUTIONS.1, |[row, host, incarnation, at, intact]| {
        Ok(Execution {
            row: parse_row(row, workload)?,
            host: workload.topology.parse_host(host)?,
            incarnation: incarnation.between(0, u32::MAX)?,
            at_ns: at.whole()?,
            intact: intact.between(0, 1)? == 1,
        })
    })
}

/// Reads a file in the form of `events.csv`.
pub fn read_events(path: &Path, workload: &Workload) -> Result<Vec<Event>, FileError> {
    table::read(path, EVENTS.1, |[action, target, began, ended]| {
        let action = action.one_of(&Action::ALL, Action::name)?;
        let target = Target::parse(target, action, &workload.topology)?;
        Ok(Event { action, target, began_ns: began.whole()?, ended_ns: ended.whole()? })
    })
}
