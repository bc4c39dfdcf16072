//! What Lanebreak must achieve in an experiment, and whether it did. Failures are summed over the runs, and every other
//! figure is their median.

use std::fmt;

use crate::experiments::DSCP;
use crate::measures::Measure;
use crate::results::{NEW, OLD, Results, median, number};

/// The first lines of the table whose rows are [`Results::verdicts`].
pub const VERDICTS_HEADING: &str = "| Experiment | Must | Lanebreak | Old | TCP |\n|---|---|---|---|---|\n";

/// A bound on one of Lanebreak's figures.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Must {
    measure: Measure,
    is_ceiling: bool,
    factor: f64,
    base: Base,
}

/// What a bound is a multiple of.
#[derive(Clone, Copy, Debug)]
enum Base {
    One,
    Link,
    Tcp,
}

impl Must {
    pub const NO_FAILURE: Self = Self::at_most(Measure::Failed, 0.0);

    pub const fn at_most(measure: Measure, factor: f64) -> Self {
        Self { measure, is_ceiling: true, factor, base: Base::One }
    }

    pub const fn at_least(measure: Measure, factor: f64) -> Self {
        Self { is_ceiling: false, ..Self::at_most(measure, factor) }
    }

    pub const fn of_the_link(self) -> Self {
        Self { base: Base::Link, ..self }
    }

    pub const fn of_tcps(self) -> Self {
        Self { base: Base::Tcp, ..self }
    }

    fn figure(self, results: &Results, entrant: &str) -> Option<f64> {
        let middle = median(&results.values(entrant, self.measure))?;
        Some(if self.measure == Measure::Failed { results.total(entrant, self.measure) } else { middle })
    }

    /// A build's figure, and whether it missed the bound. It has a question mark if TCP was needed and did not run.
    fn cell(self, results: &Results, build: &str) -> Option<String> {
        let base = match self.base {
            Base::One => Some(1.0),
            Base::Link => median(&results.values(build, Measure::LinkGbps)),
            Base::Tcp => self.figure(results, DSCP),
        };
        let figure = self.figure(results, build)?;
        let holds =
            |bound| figure.is_finite() && if self.is_ceiling { figure <= bound } else { figure >= bound };
        let verdict = base.map_or("?", |base| if holds(self.factor * base) { "" } else { " MISS" });
        Some(self.show(figure) + verdict)
    }

    fn show(self, figure: f64) -> String {
        if self.measure == Measure::Failed { figure.to_string() } else { number(figure) }
    }
}

impl fmt::Display for Must {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let ((words, unit), sign) = (self.measure.words(), if self.is_ceiling { "<=" } else { ">=" });
        let factor = (100.0 * self.factor).round() / 100.0;
        let bound = match self.base {
            Base::One => factor.to_string(),
            Base::Link => format!("{factor} of the link"),
            Base::Tcp if factor == 1.0 => "TCP's".into(),
            Base::Tcp => format!("{factor} of TCP's"),
        };
        write!(out, "{words}{}{unit} {sign} {bound}", if unit.is_empty() { "" } else { ", " })
    }
}

impl Results<'_> {
    /// A row of Markdown for each thing that Lanebreak must achieve here.
    pub fn verdicts(&self) -> String {
        let names = [self.experiment.name].into_iter().chain(std::iter::repeat(""));
        String::from_iter(self.experiment.musts.iter().zip(names).map(|(must, name)| {
            let [new, old] = [NEW, OLD].map(|build| must.cell(self, build).unwrap_or_default());
            let tcp = must.figure(self, DSCP).map(|figure| must.show(figure)).unwrap_or_default();
            format!("| {name} | {must} | {new} | {old} | {tcp} |\n")
        }))
    }
}
