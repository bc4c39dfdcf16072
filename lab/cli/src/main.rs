//! The whole `lanebreak` command: the operators' subcommands, and then those that measure and test.

mod bench;
mod check;
mod child;
mod figures;
mod fits;
mod generate;
mod host;
mod interrupt;
mod merge;
mod mesh;
mod recovery;
mod run;
mod scenario;
mod scoreboard;
mod sim;
mod survey;
mod swarm;
mod transport;

use std::process::ExitCode;

use lanebreak_runner::Interrupted;
use lanebreak_workload::FileError;

#[derive(clap::Subcommand)]
enum Command {
    #[command(flatten)]
    Operate(lanebreak_cli::Command),
    /// Run a scenario on real processes and a software rack, check the promises, and report
    Lab(run::Arguments),
    /// Run a scenario in virtual time, check the promises, and report
    Sim(sim::Arguments),
    /// Write a random workload that fits, for `lab` or `sim`
    Generate(generate::Arguments),
    /// Run many such workloads, and report the share with no error and how their steps compare
    Survey(survey::Arguments),
    /// Put short calls through outages and overloads, and say how they came back
    Recovery(recovery::Arguments),
    /// Simulate a thousand loads, and compare what they come to with another build's or a saved result
    Scoreboard(scoreboard::Arguments),
    /// Run the load of a finished run over kernel TCP, to learn whether it fits
    Fits(fits::Arguments),
    /// Simulate many small networks that seeds invent, with every kind of fault
    Swarm(swarm::Arguments),
    /// Be one host of a scenario, on a real network
    Host(host::Arguments),
    /// Join what `host` recorded on each machine, check the promises, and report
    Merge(merge::Arguments),
    /// Judge a finished run again
    Check(check::Arguments),
    /// Measure round trip, call rate and bulk rate with no switch, each beside a bare socket's
    Bench(bench::Arguments),
    /// Have many processes call each other, over Lanebreak and over TCP, and say what a call costs
    Mesh(mesh::Arguments),
    /// Make steps among 19,200 peers while some of their hosts die, and say what that costs
    #[command(after_help = "It needs iproute2, and root or `unshare -Ur`.")]
    DeadHosts(lanebreak_bench::dead_hosts::Options),
    /// Run Lanebreak and its rivals, or two builds, in turn, and write the tables and charts
    Figures(figures::Arguments),
    #[command(name = lanebreak_runner::Child::SUBCOMMAND, hide = true)]
    Child(child::Arguments),
}

fn main() -> ExitCode {
    lanebreak_cli::start::<Command>().run()
}

impl Command {
    fn run(self) -> ExitCode {
        let result = match self {
            Self::Lab(arguments) => arguments.run(),
            Self::Sim(arguments) => arguments.run(),
            Self::Generate(arguments) => arguments.run(),
            Self::Survey(arguments) => arguments.run(),
            Self::Recovery(arguments) => arguments.run(),
            Self::Scoreboard(arguments) => arguments.run(),
            Self::Fits(arguments) => arguments.run(),
            Self::Swarm(arguments) => arguments.run(),
            Self::Host(arguments) => arguments.run(),
            Self::Merge(arguments) => arguments.run(),
            Self::Check(arguments) => arguments.run(),
            Self::Bench(arguments) => arguments.run(),
            Self::Mesh(arguments) => arguments.run(),
            Self::DeadHosts(options) => {
                options.run(&mut |line| println!("{line}")).map(|()| ExitCode::SUCCESS)
            }
            Self::Figures(arguments) => arguments.run(),
            Self::Child(arguments) => arguments.run(),
            Self::Operate(command) => return command.run(),
        };
        result.unwrap_or_else(|error| lanebreak_cli::fail(&error, exit_code(&error)))
    }
}

fn exit_code(error: &anyhow::Error) -> ExitCode {
    if error.is::<FileError>() {
        FileError::EXIT_CODE.into()
    } else if error.is::<Interrupted>() {
        // As a shell reports a death by Ctrl-C.
        130.into()
    } else {
        ExitCode::FAILURE
    }
}
