//! Promises of the Rust API that take a scene of their own.
//!
//! Each scene says what it saw, as an error if its promise was broken. It is played again `spoilt`, so that the promise
//! cannot hold, and must then fail. They need a network namespace whose name server is 127.0.0.1, as `part.py` makes.

mod drain;
mod name_server;
mod names;
mod stats;

use anyhow::{Result, ensure};
use lanebreak::{Builder, Endpoint, Handler};

type Scene = fn(bool) -> Result<String>;

const SCENES: [(&str, Scene); 8] = [
    ("new_names_pass_blocked_handlers", names::new_names_pass_blocked_handlers),
    ("bad_names_end_and_never_run", names::bad_names_end_and_never_run),
    ("a_lookup_counts_against_the_limit", names::a_lookup_counts_against_the_limit),
    ("a_lookup_can_be_given_up", names::a_lookup_can_be_given_up),
    ("a_close_ends_a_lookup", names::a_close_ends_a_lookup),
    ("a_transfer_gives_up_its_lookup", names::a_transfer_gives_up_its_lookup),
    ("a_drain_outlasts_a_lost_answer", drain::a_drain_outlasts_a_lost_answer),
    ("stats_are_fresh", stats::stats_are_fresh),
];

pub fn run() -> Result<()> {
    name_server::start()?;
    let mut kept = true;
    for (name, scene) in SCENES {
        let (seen, caught) = (scene(false), scene(true).is_err());
        kept &= seen.is_ok() && caught;
        let seen = seen.map_or_else(|error| format!("BROKEN ({error})"), |seen| format!("kept ({seen})"));
        println!("{name}: {seen}; spoiling {}", if caught { "caught" } else { "MISSED" });
    }
    ensure!(kept, "a scene failed");
    Ok(())
}

fn echoing() -> Builder {
    Endpoint::builder().without_keys().handle("echo", Handler::blocking(|request| Ok(request.body().clone())))
}

fn bind(builder: Builder) -> Result<Endpoint> {
    Ok(builder.bind("127.0.0.1:0")?)
}
