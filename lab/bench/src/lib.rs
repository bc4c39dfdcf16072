//! `lanebreak bench`: round trip, call rate and bulk rate with no switch, each beside the bare socket's limit.
//!
//! The far end is a [`Stage`], in another process or on another machine. On request it puts up one subject at a
//! time: a bare socket, or an endpoint. So a limit and what is held against it run on the same cores, moments apart.

mod bulk;
mod call_rate;
mod cores;
mod crowd;
pub mod dead_hosts;
mod draws;
pub mod mesh;
mod peer;
mod peers;
mod round_trip;
mod stage;
mod store;
mod subject;
mod tally;

use std::time::Duration;

pub use peers::fleet;
pub use stage::{Remote, Stage};

/// One group of measurements.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Measure {
    /// One 100 B call at a time.
    RoundTrip,
    /// 100 B calls from many peers at once.
    CallRate,
    /// Shards and pages from one peer, beside TLS and TCP.
    Bulk,
    /// A mean host's load among thousands of peers and among a dozen, and a rush of hellos. Always on this machine.
    Peers,
    /// The hottest host's load among thousands of peers. Always on this machine.
    HotHost,
}

impl Measure {
    /// Takes the measurements, each for `span`, and gives `print` a line for each.
    pub fn run(self, remote: &Remote, span: Duration, print: &mut dyn FnMut(String)) -> anyhow::Result<()> {
        remote.clear()?;
        match self {
            Self::RoundTrip => round_trip::run(remote, span, print),
            Self::CallRate => call_rate::run(remote, span, print),
            Self::Peers => peers::run(&remote.keys, span, print),
            Self::HotHost => peers::run_hot(&remote.keys, span, print),
            Self::Bulk => bulk::run(remote, span, print),
        }
    }
}

/// The short call's length, each way.
const CALL_BYTES: usize = 100;
/// How many lane threads are compared with one.
const MANY_THREADS: usize = 4;

/// Bytes that differ from place to place, so that a misplaced one shows.
fn pattern(length: usize) -> Vec<u8> {
    (0..length).map(|i| (i.wrapping_mul(0x9e37_79b9) >> 15) as u8).collect()
}
