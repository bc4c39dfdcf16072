//! The built-in scenarios, and random ones. A name, a seed and a scale always give the same workload.

mod apart;
mod builder;
mod failures;
mod fleet;
mod generated;
mod paths;
mod pressure;
mod rounds;
#[cfg(test)]
mod tests;

use builder::{Builder, Direction};
pub use generated::{RESERVED_SEEDS, generate};

use crate::Tolerance::{AnyErrors, ErrorsNearFaults, NoErrors};
use crate::{MS, SECOND, Tolerance, Workload};

/// A workload that is known by name.
pub struct Scenario {
    /// Its name on the command line.
    pub name: &'static str,
    /// Which of its calls may fail.
    pub tolerance: Tolerance,
    recipe: fn(&mut Builder),
}

impl Scenario {
    /// Draws the workload. A `scale` below 1 shrinks the links, the shards and the rates of calls by that
    /// factor for a small machine, and leaves the timeline as it is.
    pub fn build(&self, seed: u64, scale: f64) -> Workload {
        let mut builder = Builder::new(seed, scale);
        (self.recipe)(&mut builder);
        Workload { built_in: Some(self.name), ..builder.finish() }
    }
}

const fn scenario(name: &'static str, tolerance: Tolerance, recipe: fn(&mut Builder)) -> Scenario {
    Scenario { name, tolerance, recipe }
}

/// Every built-in scenario. `lab/workload/README.md` describes them.
pub const ALL: &[Scenario] = &[
    scenario("incast", NoErrors, |b| rounds::incast(b, Direction::Push, 10.0)),
    scenario("incast-pull", NoErrors, |b| rounds::incast(b, Direction::Pull, 10.0)),
    scenario("steps", NoErrors, |b| rounds::steps(b, 10.0)),
    scenario("starve", NoErrors, pressure::starve),
    scenario("crash", AnyErrors, failures::crash),
    scenario("overload", AnyErrors, |b| pressure::overload(b, Direction::Push)),
    scenario("fleet", NoErrors, |b| fleet::fleet(b, 60, 100.0)),
    scenario("steps-few", NoErrors, rounds::steps_few),
    scenario("relapse", NoErrors, failures::relapse),
    scenario("incast-25g", NoErrors, |b| rounds::incast(b, Direction::Push, 25.0)),
    scenario("incast-pull-25g", NoErrors, |b| rounds::incast(b, Direction::Pull, 25.0)),
    scenario("steps-25g", NoErrors, |b| rounds::steps(b, 25.0)),
    scenario("mixed", NoErrors, pressure::mixed),
    scenario("saturate", NoErrors, pressure::saturate),
    scenario("uplink", NoErrors, pressure::uplink),
    scenario("neighbours", NoErrors, pressure::neighbours),
    scenario("overload-pull", AnyErrors, |b| pressure::overload(b, Direction::Pull)),
    scenario("scatter", NoErrors, pressure::scatter),
    scenario("shuffle", NoErrors, pressure::shuffle),
    scenario("backlog", NoErrors, pressure::backlog),
    scenario("incast-loss", NoErrors, failures::incast_loss),
    scenario("cut", NoErrors, failures::cut),
    scenario("frozen", NoErrors, failures::frozen),
    scenario("steps-kill", ErrorsNearFaults, failures::steps_kill),
    scenario("steps-backups", NoErrors, failures::steps_backups),
    scenario("steps-no-backups", ErrorsNearFaults, failures::steps_no_backups),
    scenario("steps-path-cut", NoErrors, |b| paths::steps(b, 100.0)),
    scenario("steps-path-loss", NoErrors, |b| paths::steps(b, 10.0)),
    scenario("uplink-path-cut", NoErrors, |b| paths::uplink(b, 100.0)),
    scenario("uplink-path-loss", NoErrors, |b| paths::uplink(b, 10.0)),
    scenario("chaos", ErrorsNearFaults, failures::chaos),
    scenario("barrier", NoErrors, fleet::barrier),
    scenario("fleet-600", NoErrors, |b| fleet::fleet(b, 15, 100.0)),
    scenario("fleet-10k", NoErrors, |b| fleet::fleet(b, 250, 100.0)),
    scenario("fleet-400g", NoErrors, |b| fleet::fleet(b, 60, 400.0)),
    scenario("fleet-light", ErrorsNearFaults, fleet::light),
    scenario("fleet-peak", ErrorsNearFaults, fleet::peak),
    scenario("rack-loss", ErrorsNearFaults, |b| fleet::rack_loss(b, 20 * MS, 10 * MS)),
    scenario("rack-loss-long", ErrorsNearFaults, |b| fleet::rack_loss(b, 6 * SECOND, 3 * SECOND)),
    scenario("machines-incast", NoErrors, |b| apart::incast(b, Direction::Push)),
    scenario("machines-incast-pull", NoErrors, |b| apart::incast(b, Direction::Pull)),
    scenario("machines-steps-8", NoErrors, |b| apart::steps(b, 8)),
    scenario("machines-steps-16", NoErrors, |b| apart::steps(b, 16)),
    scenario("machines-steps-32", NoErrors, |b| apart::steps(b, 32)),
    scenario("machines-steps-51", NoErrors, |b| apart::steps(b, 51)),
    scenario("machines-main", NoErrors, apart::main_job),
    scenario("machines-mesh-51", ErrorsNearFaults, |b| apart::mesh(b, 51)),
    scenario("machines-mesh-200", ErrorsNearFaults, |b| apart::mesh(b, 200)),
    scenario("machines-mesh-256", ErrorsNearFaults, |b| apart::mesh(b, 256)),
    scenario("machines-endure", ErrorsNearFaults, apart::endure),
];

/// The built-in scenario called `name`.
pub fn find(name: &str) -> Option<&'static Scenario> {
    ALL.iter().find(|scenario| scenario.name == name)
}
