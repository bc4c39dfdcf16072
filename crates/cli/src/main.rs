//! The `lanebreak` command. Each subcommand is one file, with its `Arguments` and a `run`.

mod bench;
mod cache;
mod check;
mod cp;
mod doctor;
mod figures;
mod host;
mod interrupt;
mod keys;
mod lab;
mod lab_child;
mod merge;
mod network;
mod ping;
mod proxy;
mod scenario;
mod serve;
mod service;
mod sim;
mod swarm;
mod transport;

use std::process::ExitCode;

use clap::Parser;
use lanebreak_runner::Interrupted;
use lanebreak_workload::FileError;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::FmtSpan;
use tracing_subscriber::prelude::*;

/// An RPC transport in which short calls do not notice an incast, and the tools that show it.
#[derive(Parser)]
#[command(name = "lanebreak", version)]
enum Command {
    /// Run a scenario on real processes and a software rack, check the promises, and report
    Lab(lab::Arguments),
    /// Run a scenario in virtual time, check the promises, and report
    Sim(sim::Arguments),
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
    /// Serve an in-memory cache of large values, which LMCache can use
    Cache(cache::Arguments),
    /// Print a new cluster key. Put it in a file on every host, and name that in LANEBREAK_KEY_FILE
    Keygen(keys::Arguments),
    /// Run Lanebreak and its rivals, or two builds, in turn, and write the tables and charts
    Figures(figures::Arguments),
    /// Copy a file to or from a served folder. Run it again to resume
    Cp(cp::Arguments),
    /// Serve a folder for `cp`
    Serve(serve::Arguments),
    /// Time calls to any running endpoint
    Ping(ping::Arguments),
    /// Examine the path to any running endpoint, and say what to change
    Doctor(doctor::Arguments),
    /// Carry gRPC over Lanebreak, with a sidecar beside the client and another beside the server
    #[command(subcommand)]
    Proxy(proxy::Arguments),
    #[command(name = lanebreak_runner::Child::SUBCOMMAND, hide = true)]
    LabChild(lab_child::Arguments),
}

fn main() -> ExitCode {
    exit_quietly_on_a_broken_pipe();
    log_if_asked();
    let result = match Command::parse() {
        Command::Lab(arguments) => arguments.run(),
        Command::Sim(arguments) => arguments.run(),
        Command::Swarm(arguments) => arguments.run(),
        Command::Host(arguments) => arguments.run(),
        Command::Merge(arguments) => arguments.run(),
        Command::Check(arguments) => arguments.run(),
        Command::Bench(arguments) => arguments.run(),
        Command::Cache(arguments) => arguments.run(),
        Command::Keygen(arguments) => arguments.run(),
        Command::Figures(arguments) => arguments.run(),
        Command::Cp(arguments) => arguments.run(),
        Command::Serve(arguments) => arguments.run(),
        Command::Doctor(arguments) => arguments.run(),
        Command::Ping(arguments) => arguments.run(),
        Command::Proxy(arguments) => arguments.run(),
        Command::LabChild(arguments) => arguments.run(),
    };
    result.unwrap_or_else(|error| {
        eprintln!("lanebreak: {error:#}");
        exit_code(&error)
    })
}

/// Printing panics once its reader has gone, as in `lanebreak bench | head`. Letting SIGPIPE end the process instead
/// would also end a proxy whose client hangs up.
fn exit_quietly_on_a_broken_pipe() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let message = panic.payload().downcast_ref::<String>().map_or("", String::as_str);
        if message.starts_with("failed printing to") && message.contains("Broken pipe") {
            // As a shell reports a death by SIGPIPE.
            std::process::exit(141);
        }
        report(panic);
    }));
}

/// `LANEBREAK_LOG=lanebreak=debug` prints each call and handler as it ends.
fn log_if_asked() {
    if let Some(filter) = std::env::var("LANEBREAK_LOG").ok().and_then(|text| text.parse::<Targets>().ok()) {
        let printer =
            tracing_subscriber::fmt::layer().with_span_events(FmtSpan::CLOSE).with_writer(std::io::stderr);
        tracing_subscriber::registry().with(printer).with(filter).init();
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
