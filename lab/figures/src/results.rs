//! An experiment's runs as Markdown tables and a chart. A figure is the median of the runs, with their range. A ratio
//! is of two such medians, with the range of that ratio between runs that were made in the same round.

use std::fmt;

use lanebreak_workload::figures::Time;
use lanebreak_workload::{Comparison, Standing};

use crate::experiments::{Experiment, Ratio};
use crate::measures::{Measure, Measures};

/// What the tables call this build's Lanebreak, and another build's.
pub(crate) const NEW: &str = "lanebreak";
pub(crate) const OLD: &str = "old";

/// The runs of one experiment. It prints as Markdown.
#[derive(Debug)]
pub struct Results<'a> {
    pub(crate) experiment: Experiment<'a>,
    pub(crate) flags: String,
    pub(crate) quick: bool,
    pub(crate) has_steps: bool,
    /// Each entrant's name, and its runs in order.
    pub(crate) runs: Vec<(String, Vec<Measures>)>,
}

impl Results<'_> {
    /// The name by which an [`Entrant`](crate::Entrant) is known to be another build of Lanebreak.
    pub const OLD: &'static str = OLD;

    /// How many runs every entrant has had.
    pub fn rounds(&self) -> usize {
        self.runs.iter().map(|(_, runs)| runs.len()).min().unwrap_or(0)
    }

    /// The chart, as an SVG file, if short calls were timed in a flood.
    pub fn chart(&self) -> Option<String> {
        let standing = |name: &str| {
            let time = |measure| median(&self.values(name, measure)).map(Time);
            Standing {
                name: name.to_owned(),
                lone_median: time(Measure::LoneP50),
                quiet_p99: time(Measure::QuietP99),
                loaded_p99: time(Measure::FloodP99),
                worst_p99: self.values(name, Measure::FloodP99).into_iter().reduce(f64::max).map(Time),
                goodput_gbps: median(&self.values(name, Measure::Gbps)),
                warned: self.total(name, Measure::Warned) > 0.0,
            }
        };
        let standings = Vec::from_iter(self.runs.iter().map(|(name, _)| standing(name)));
        let link_gbps = self.runs.first()?.1.first()?.get(Measure::LinkGbps)?;
        let timed = if self.has_steps { "Steps" } else { "Short calls" };
        let title =
            format!("{timed} in {} at {link_gbps} Gbit/s ({})", self.experiment.name, self.rounds_in_words());
        let is_timed =
            self.experiment.columns.contains(&Measure::FloodP99) && standings[0].loaded_p99.is_some();
        is_timed.then(|| Comparison { title, link_gbps, standings }.chart())
    }

    /// `document` with these tables between its lines `<!-- figures NAME -->` and `<!-- end -->`, if it has them.
    pub fn put_into(&self, document: &str) -> Option<String> {
        let marker = format!("<!-- figures {} -->\n", self.experiment.name);
        let (before, rest) = document.split_once(&marker)?;
        Some(format!("{before}{marker}{self}{}", &rest[rest.find("<!-- end -->")?..]))
    }

    pub(crate) fn one_line(experiment: &Experiment, entrant: &str, round: u32, run: &Measures) -> String {
        let figure =
            |&measure: &Measure| Some(format!("{} {}", measure.words().0, number(run.get(measure)?)));
        let figures = Vec::from_iter(experiment.columns.iter().filter_map(figure));
        format!("{}, {entrant}, run {round}: {}", experiment.name, figures.join("; "))
    }

    /// Runs of a round that some entrant has yet to make are left out.
    pub(crate) fn values(&self, entrant: &str, measure: Measure) -> Vec<f64> {
        let runs =
            self.runs.iter().filter(|(name, _)| name == entrant).flat_map(|(_, runs)| &runs[..self.rounds()]);
        runs.filter_map(|run| run.get(measure)).collect()
    }

    pub(crate) fn total(&self, entrant: &str, measure: Measure) -> f64 {
        self.values(entrant, measure).iter().sum()
    }

    fn rounds_in_words(&self) -> String {
        match self.rounds() {
            1 => "one run".into(),
            rounds => format!("median of {rounds} runs"),
        }
    }

    fn figure(&self, entrant: &str, measure: Measure) -> Option<String> {
        let values = self.values(entrant, measure);
        let middle = median(&values)?;
        Some(match measure {
            Measure::Failed => {
                format!("{} of {}", self.total(entrant, measure), self.total(entrant, Measure::Calls))
            }
            _ => with_range(middle, &values),
        })
    }

    fn ratio(&self, entrant: &str, ratio: Ratio) -> Option<String> {
        let values = self.values(entrant, ratio.measure);
        let bases = self.values(ratio.rival.unwrap_or(entrant), ratio.base);
        // A baseline made of errors must not flatter anything.
        let divide = |value: f64, base: f64| if base.is_normal() { value / base } else { f64::NAN };
        let by_round = Vec::from_iter(values.iter().zip(&bases).map(|(&value, &base)| divide(value, base)));
        Some(with_range(divide(median(&values)?, median(&bases)?), &by_round))
    }

    /// A line for each measure, and a column for each entrant.
    fn figures_table(&self) -> Table {
        let names = Vec::from_iter(self.runs.iter().map(|(name, _)| name.as_str()));
        let has_both_builds = names.contains(&NEW) && names.contains(&OLD);
        let mut table = Table::new(names.iter().copied().chain(has_both_builds.then_some("new over old")));
        for &measure in self.experiment.columns {
            let change = Some(Ratio { measure, rival: Some(OLD), base: measure })
                .filter(|_| !matches!(measure, Measure::Failed | Measure::Steal))
                .and_then(|ratio| self.ratio(NEW, ratio));
            let (words, unit) = measure.words();
            let label = if unit.is_empty() { words.to_owned() } else { format!("{words}, {unit}") };
            let cells = names.iter().map(|name| self.figure(name, measure));
            table.add(label, cells.chain(has_both_builds.then_some(change)));
        }
        table
    }

    fn ratios_table(&self) -> Table {
        let builds =
            Vec::from_iter([NEW, OLD].into_iter().filter(|it| self.runs.iter().any(|(name, _)| name == it)));
        let mut table = Table::new(builds.iter().copied());
        for &ratio in self.experiment.ratios {
            let whose = ratio.rival.map_or("its own".into(), |rival| format!("{rival}'s"));
            let base = if ratio.base == ratio.measure { "" } else { ratio.base.words().0 };
            let label = format!("{} over {whose} {base}", ratio.measure.words().0).trim().to_owned();
            table.add(label, builds.iter().map(|build| self.ratio(build, ratio)));
        }
        table
    }
}

impl fmt::Display for Results<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Experiment { name, about, .. } = self.experiment;
        let quick = if self.quick { ", first round only" } else { "" };
        writeln!(out, "**{name}**: {about} (`{}`; {}{quick}).\n", self.flags, self.rounds_in_words())?;
        write!(out, "{}{}", self.figures_table(), self.ratios_table())?;
        for (measure, what) in
            [(Measure::Broken, "broke a promise"), (Measure::Warned, "carry a warning about the machine")]
        {
            let counts = self.runs.iter().map(|(name, _)| (name, self.total(name, measure)));
            let counts = Vec::from_iter(
                counts.filter(|&(_, runs)| runs > 0.0).map(|(name, runs)| format!("{name} {runs}")),
            );
            if !counts.is_empty() {
                writeln!(out, "Runs that {what}: {}.\n", counts.join(", "))?;
            }
        }
        Ok(())
    }
}

/// Lines of cells, of which the first is the heading. One with nothing under its heading prints as nothing.
struct Table(Vec<Vec<String>>);

impl Table {
    fn new<'a>(headings: impl Iterator<Item = &'a str>) -> Self {
        Self(vec![[""].into_iter().chain(headings).map(String::from).collect()])
    }

    /// A line with no figure is left out.
    fn add(&mut self, label: String, cells: impl Iterator<Item = Option<String>>) {
        let cells = Vec::from_iter(cells);
        if cells.iter().any(Option::is_some) {
            self.0
                .push([label].into_iter().chain(cells.into_iter().map(Option::unwrap_or_default)).collect());
        }
    }
}

impl fmt::Display for Table {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let [headings, lines @ ..] = &self.0[..] else { return Ok(()) };
        if lines.is_empty() {
            return Ok(());
        }
        writeln!(out, "| {} |\n|{}", headings.join(" | "), "---|".repeat(headings.len()))?;
        lines.iter().try_for_each(|cells| writeln!(out, "| {} |", cells.join(" | ")))?;
        writeln!(out)
    }
}

pub(crate) fn median(values: &[f64]) -> Option<f64> {
    let mut sorted = values.to_vec();
    sorted.sort_by(f64::total_cmp);
    Some(sorted.get(sorted.len() / 2)?.midpoint(sorted[(sorted.len() - 1) / 2]))
}

fn with_range(middle: f64, values: &[f64]) -> String {
    let [least, most] = [f64::min, f64::max].map(|pick| number(values.iter().copied().fold(f64::NAN, pick)));
    if values.len() > 1 { format!("{} ({least} to {most})", number(middle)) } else { number(middle) }
}

pub(crate) fn number(value: f64) -> String {
    match value {
        _ if value.is_nan() => "no base".into(),
        f64::INFINITY => "never".into(),
        _ if value >= 100.0 || value == 0.0 => format!("{value:.0}"),
        10.0.. => format!("{value:.1}"),
        _ => format!("{value:.2}"),
    }
}

#[cfg(test)]
#[path = "results_tests.rs"]
mod tests;
