//! The judgement of a run: as `report.json`, as a page, and as a few lines for the terminal.

mod comparison;
mod html;
mod summary;
#[cfg(test)]
mod tests;

use std::fs;
use std::path::Path;

use serde::{Deserialize, Serialize};

pub use comparison::{Comparison, Standing};

use crate::figures::Figures;
use crate::promises::{self, Status, Verdict};
use crate::{Counters, FileError, History, Setup, Workload, scenarios};

const JSON_FILE: &str = "report.json";
const HTML_FILE: &str = "report.html";

/// What a report carries over from the run, because the CSV files do not hold it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Facts {
    /// The scenario's name, or its folder.
    pub scenario: String,
    /// Whether the scenario is a built-in one.
    pub built_in: bool,
    /// How the run was made.
    pub setup: Setup,
    /// Its totals.
    #[serde(flatten)]
    pub counters: Counters,
}

/// The verdicts and figures of a run. Its `Display` is the summary, which opens with the main figure.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// What was run, and what was counted.
    #[serde(flatten)]
    pub facts: Facts,
    /// The five promises in order, then the rule against errors.
    pub verdicts: Vec<Verdict>,
    /// What was measured.
    pub figures: Figures,
}

impl Report {
    /// Judges and measures a run.
    pub fn new(workload: &Workload, history: &History) -> Self {
        let folder = workload.folder.as_ref().map(|folder| folder.display().to_string());
        let facts = Facts {
            scenario: workload.built_in.map(String::from).or(folder).unwrap_or_default(),
            built_in: workload.built_in.is_some(),
            setup: history.setup.clone(),
            counters: history.counters.clone(),
        };
        let figures = Figures::new(workload, history);
        let mut verdicts = promises::rules(workload, history);
        verdicts.insert(3, promises::fast(&figures));
        Self { facts, verdicts, figures }
    }

    /// 1 if a rule is broken, else 0.
    pub fn exit_code(&self) -> u8 {
        self.verdicts.iter().any(|verdict| verdict.status == Status::Broken).into()
    }
}

/// Judges a finished run, and writes all of its files into `dir`: the input, the history and the reports.
pub fn conclude(dir: &Path, workload: &Workload, history: &History) -> Result<Report, FileError> {
    workload.write(dir)?;
    history.write(dir)?;
    let report = Report::new(workload, history);
    let json = serde_json::to_string_pretty(&report).expect("every key of a report is a string");
    for (file, text) in [(JSON_FILE, json + "\n"), (HTML_FILE, html::page(&report, workload, history))] {
        let path = dir.join(file);
        fs::write(&path, text).map_err(|error| FileError::new(&path, error))?;
    }
    Ok(report)
}

/// Judges the run in `dir` again from its raw files, trusting none of its earlier verdicts or figures.
pub fn check(dir: &Path) -> Result<Report, FileError> {
    let facts = read_facts(&dir.join(JSON_FILE))?;
    let built_in = scenarios::find(&facts.scenario).filter(|_| facts.built_in).map(|scenario| scenario.name);
    let workload = Workload { built_in, ..Workload::read(dir)? };
    let history = History { setup: facts.setup, counters: facts.counters, ..History::read(dir, &workload)? };
    Ok(Report::new(&workload, &history))
}

/// A history that some other tool recorded has no report, and can be judged all the same.
fn read_facts(path: &Path) -> Result<Facts, FileError> {
    if !path.exists() {
        return Ok(Facts::default());
    }
    let text = fs::read_to_string(path).map_err(|error| FileError::new(path, error))?;
    serde_json::from_str(&text).map_err(|error| FileError::in_json(path, &error))
}
