//! The `lanebreak` command. Each subcommand is one file, with its `Arguments` and a `run`.
//!
//! This is a library only so that the lab can add its subcommands. Its interface may change in any release.

mod cache;
mod clean;
mod cp;
mod doctor;
mod id;
mod keys;
mod network;
mod ping;
mod proxy;
mod serve;
mod service;
mod signals;

use std::ffi::OsString;
use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use lanebreak_log as log;

pub use self::keys::from_environment as keys_from_environment;

/// The subcommands that operators use.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Serve an in-memory cache of large values, which LMCache can use
    Cache(cache::Arguments),
    /// Print a new cluster key. Put it in a file on every host, and name that in LANEBREAK_KEY_FILE
    Keygen(keys::Arguments),
    /// List the roles and fingerprints of a key file, as the metric lanebreak_key_info shows them
    Keys(keys::List),
    /// Comment a key out of a key file. Endpoints that follow the file shut its holders out within a second
    Revoke(keys::Revoke),
    /// Copy a file or a folder to or from a served folder. Run it again to resume, unless another push has come since
    Cp(cp::Arguments),
    /// Print the ID of a folder's contents, so that `cp -r --version ID` takes nothing else
    Id(id::Arguments),
    /// Serve a folder for `cp`
    Serve(serve::Arguments),
    /// Remove the hidden drafts of copies that were given up, and leave those of running copies
    Clean(clean::Arguments),
    /// Time calls to any running endpoint
    Ping(ping::Arguments),
    /// Examine the path to any running endpoint, and say what to change
    Doctor(doctor::Arguments),
    /// Carry gRPC over Lanebreak, with a sidecar beside the client and another beside the server
    #[command(subcommand)]
    Proxy(proxy::Arguments),
}

impl Command {
    /// Runs the subcommand, and reports any error.
    pub fn run(self) -> ExitCode {
        let result = match self {
            Self::Cache(arguments) => arguments.run(),
            Self::Keygen(arguments) => arguments.run(),
            Self::Keys(arguments) => arguments.run(),
            Self::Revoke(arguments) => arguments.run(),
            Self::Cp(arguments) => arguments.run(),
            Self::Id(arguments) => arguments.run(),
            Self::Serve(arguments) => arguments.run(),
            Self::Clean(arguments) => arguments.run(),
            Self::Doctor(arguments) => arguments.run(),
            Self::Ping(arguments) => arguments.run(),
            Self::Proxy(arguments) => arguments.run(),
        };
        let code = result.unwrap_or_else(|error| fail(&error, ExitCode::FAILURE));
        log::flush(Duration::from_secs(1));
        code
    }
}

/// Sets the process up, and reads one of the subcommands `C` from its command line.
pub fn start<C: clap::Subcommand>() -> C {
    start_with(std::env::args_os())
}

/// Likewise, from a command `line` that begins with the program's name.
pub fn start_with<C: clap::Subcommand>(line: impl IntoIterator<Item = OsString>) -> C {
    /// An RPC transport in which short calls pass large transfers, and the tools that show it.
    #[derive(Parser)]
    #[command(name = "lanebreak", version)]
    struct CommandLine<C: clap::Subcommand> {
        #[command(subcommand)]
        command: C,
    }
    exit_if_printing_fails();
    log_if_asked();
    CommandLine::parse_from(line).command
}

/// Reports `error`, and returns `code`.
pub fn fail(error: &anyhow::Error, code: ExitCode) -> ExitCode {
    log::say(format_args!("lanebreak: {error:#}"));
    code
}

/// Printing panics if the disk is full, or once its reader has gone, as in `lanebreak bench | head`. Letting SIGPIPE end
/// the process instead would also end a proxy whose client hangs up.
fn exit_if_printing_fails() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let message = panic.payload().downcast_ref::<String>().map_or("", String::as_str);
        if message.starts_with("failed printing to") && message.contains("Broken pipe") {
            // As a shell reports a death by SIGPIPE.
            std::process::exit(141);
        } else if message.starts_with("failed printing to") {
            log::say(format_args!("lanebreak: {message}"));
            std::process::exit(1);
        }
        report(panic);
    }));
}

/// `LANEBREAK_LOG=lanebreak=debug` prints each call and handler as it ends.
fn log_if_asked() {
    match log::wanted().map(|wanted| log::filter(&wanted)) {
        Some(Ok(filter)) => log::print(filter),
        Some(Err(why)) => log::say(format_args!("lanebreak: {why}")),
        None => {}
    }
}
