//! Runs a load at multiples of its rate, or after a burst, and prints its goodput.

use std::time::Duration;

use anyhow::ensure;
use clap::value_parser;

use super::loads::{Contender, Mesh, median};
use super::{Load, Report, Service, Stage, machine};

const MULTIPLES: [f64; 3] = [1.0, 2.0, 4.0];
const BURN_MICROSECONDS: u32 = 200;
/// Twice a call's deadline, so that a queue has reached its lasting length.
const WARM_UP_MILLISECONDS: u32 = 4_000;

/// The options that make a load too much.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "overload")]
pub struct Options {
    /// Run at these multiples of the rate, and print goodput [default for `overload`: 1,2,4]
    #[arg(long, value_delimiter = ',', value_parser = multiple)]
    times: Vec<f64>,
    /// The processor time that each handler takes [default for `overload`: 200]
    #[arg(long, value_parser = value_parser!(u32).range(1..=1_000_000))]
    burn_microseconds: Option<u32>,
    /// Give Lanebreak blocking handlers, and not async ones
    #[arg(long)]
    blocking: bool,
    /// Add a caller to `overload` that makes so many single calls a second, and count its losses apart
    #[arg(long, value_name = "RATE", value_parser = value_parser!(u32).range(1..))]
    pub light: Option<u32>,
    /// How long the load runs before it is measured [default for goodput: 4000]
    #[arg(long)]
    warm_up_milliseconds: Option<u32>,
    /// Multiply the rate by this during the warm-up, and print the time to recover
    #[arg(long, value_name = "TIMES", value_parser = multiple)]
    burst: Option<f64>,
}

fn multiple(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|it| (0.01..=100.0).contains(it)).ok_or("a multiple is from 0.01 to 100")
}

impl Options {
    pub fn check(&self, load: Load) -> anyhow::Result<()> {
        ensure!(load == Load::Overload || self.light.is_none(), "only `overload` has a light caller");
        let has_rate = !matches!(load, Load::Limit | Load::Saturated);
        ensure!(
            has_rate || !self.shows_goodput(load),
            "this load finds its own rate: leave out --times and --burst"
        );
        Ok(())
    }

    pub fn shows_goodput(&self, load: Load) -> bool {
        load == Load::Overload || !self.times.is_empty() || self.burst.is_some()
    }

    pub fn service(&self, load: Load) -> Service {
        let burn =
            self.burn_microseconds.unwrap_or(if load == Load::Overload { BURN_MICROSECONDS } else { 0 });
        Service { burn: Duration::from_micros(burn.into()), is_blocking: self.blocking }
    }

    pub fn warm_up(&self, load: Load) -> Stage {
        let usual = if self.shows_goodput(load) { WARM_UP_MILLISECONDS } else { 0 };
        let span = Duration::from_millis(self.warm_up_milliseconds.unwrap_or(usual).into());
        Stage { share: self.burst.unwrap_or(1.0), span }
    }

    fn multiples(&self) -> &[f64] {
        match (&self.times[..], self.burst) {
            ([], None) => &MULTIPLES,
            ([], Some(_)) => &[1.0],
            (times, _) => times,
        }
    }
}

/// `print` gets a line for each run, and then each contender's median goodput as a share of its best.
pub fn run(mesh: &Mesh, print: &mut dyn FnMut(String)) -> anyhow::Result<()> {
    let (contenders, multiples) = (mesh.options.contenders(), mesh.options.overload.multiples());
    print(format!("{:24} {}", "", Report::GOODPUT_HEADINGS));
    let mut goodputs = vec![vec![Vec::new(); multiples.len()]; contenders.len()];
    for _ in 0..mesh.options.runs {
        for (at, multiple) in multiples.iter().enumerate() {
            for (&contender, goodputs) in contenders.iter().zip(&mut goodputs) {
                goodputs[at].push(run_once(mesh, contender, multiple * mesh.rate, print)?);
            }
        }
    }
    for (contender, goodputs) in contenders.iter().zip(goodputs).filter(|_| multiples.len() > 1) {
        let medians = Vec::from_iter(goodputs.into_iter().map(median));
        let best = medians.iter().copied().fold(0.0, f64::max);
        let share = |(multiple, goodput)| format!("  {multiple}x {:.0}%", 100.0 * goodput / best);
        let shares = String::from_iter(multiples.iter().zip(medians).map(share));
        print(format!("{contender} keeps, of its best {best:.0} a second:{shares}"));
    }
    Ok(())
}

/// Returns the good calls a second.
fn run_once(
    mesh: &Mesh,
    contender: Contender,
    rate: f64,
    print: &mut dyn FnMut(String),
) -> anyhow::Result<f64> {
    let (options, mut reports) =
        (&mesh.options.overload, machine::run(&mesh.plans(contender, rate)?, mesh.options.pod)?);
    let light = options.light.and_then(|_| reports.pop());
    let mut report: Report = reports.into_iter().sum();
    print(format!("{contender:24} {}", report.goodput_row(light.as_ref(), options.burst.is_some())?));
    mesh.print_counters(contender, &report, print);
    Ok(report.good_per_second())
}
