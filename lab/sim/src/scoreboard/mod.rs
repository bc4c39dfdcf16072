//! The scoreboard: many seeded loads, each boiled down to a [`Card`], and two builds' cards side by side.
//!
//! A load's name, such as `crowds:17` or `recovery/deep-800:0`, always means the same workload and options. So cards
//! that one build has saved can be compared with another's. That holds only while a family draws the same things in
//! the same order, and the simulator models the same things.

mod card;
mod draw;
mod long_messages;
mod named;
mod short_calls;
mod storms;
mod table;
#[cfg(test)]
mod tests;

use std::fmt;
use std::str::FromStr;

use lanebreak_proto::ConfigError;
use lanebreak_workload::scenarios::RESERVED_SEEDS;
use lanebreak_workload::{Action, History, MS, Row, Workload};

pub use self::card::Card;
use self::draw::Draw;
pub use self::table::Table;
use crate::Options;
use crate::script::{Hold, OneWayCut, Script};

/// A quick run has one in so many of a drawn family's loads.
const QUICK_SHARE: u64 = 3;

/// The lane whose controller a family presses on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Short calls.
    Express,
    /// Long messages.
    Bulk,
}

/// Loads of one kind.
#[derive(Debug)]
pub struct Family {
    /// Its name on the command line.
    pub name: &'static str,
    /// What its loads are, in a line.
    pub about: &'static str,
    /// `None` if it presses on both.
    lane: Option<Lane>,
    source: Source,
}

#[derive(Debug)]
enum Source {
    /// A full run has so many seeds.
    Drawn(u64, fn(&mut Draw)),
    /// Each member has a name, and runs on one seed. A quick run has those marked `true`.
    Named(fn() -> Vec<(String, bool)>, fn(&mut Draw, &str)),
}

const fn drawn(
    name: &'static str,
    lane: Option<Lane>,
    seeds: u64,
    draw: fn(&mut Draw),
    about: &'static str,
) -> Family {
    Family { name, about, lane, source: Source::Drawn(seeds, draw) }
}

const EXPRESS: Option<Lane> = Some(Lane::Express);
const BULK: Option<Lane> = Some(Lane::Bulk);

/// Every family, in the order of the tables.
#[rustfmt::skip]
pub const FAMILIES: &[Family] = &[
    drawn("fitting", EXPRESS, 150, short_calls::fitting, "one caller's steps amid distance, jitter, loss and a brief outage"),
    drawn("outages", EXPRESS, 60, short_calls::outages, "a server with many callers is paused, cut off or killed"),
    drawn("meshes", EXPRESS, 36, short_calls::meshes, "all call all across busy uplinks, through an outage"),
    drawn("storms", EXPRESS, 30, storms::storms, "all call all, while each host has outages and weather of its own"),
    drawn("mixed-storms", EXPRESS, 30, storms::mixed_storms, "those with calls of up to 40 KB, and slow handlers"),
    drawn("slow-peers", EXPRESS, 60, short_calls::slow_peers, "a new caller's steps meet one peer with jitter and bursts of loss"),
    drawn("late-callers", EXPRESS, 60, short_calls::late_callers, "a mesh on busy cores, or with a CPU quota"),
    drawn("port-overloads", EXPRESS, 75, short_calls::port_overloads, "up to four times what one port carries, beside bystanders"),
    drawn("uplink-overloads", EXPRESS, 30, short_calls::uplink_overloads, "steps offer up to four times the uplinks, beside bystanders"),
    Family { name: "recovery", about: "the cases of `lanebreak recovery`", lane: EXPRESS, source: Source::Named(named::recovery_cases, named::recovery_case) },
    drawn("crowds", BULK, 210, long_messages::crowds, "long messages at once, on any link, amid loss, jitter and late threads"),
    drawn("pages", BULK, 45, long_messages::pages, "batches of small long messages fill up to 80% of a link"),
    drawn("steady", BULK, 30, long_messages::steady, "one long message passes shorter ones that nearly fill the link"),
    drawn("tcp-neighbours", BULK, 90, long_messages::tcp_neighbours, "an incast beside CUBIC streams"),
    drawn("shared-ports", BULK, 60, long_messages::shared_ports, "two to eight endpoints of one machine each have an incast"),
    drawn("shared-uplinks", BULK, 45, long_messages::shared_uplinks, "receivers on several machines share an uplink"),
    drawn("all-to-all", BULK, 15, long_messages::all_to_all, "every host receives long messages from all the others"),
    drawn("late-threads", BULK, 75, long_messages::late_threads, "an incast on busy cores, or with a CPU quota"),
    drawn("long-overloads", BULK, 15, long_messages::overloads, "more long messages than can end in time, beside steps"),
    Family { name: "scenarios", about: "the built-in scenarios, each for its first round", lane: BULK, source: Source::Named(named::scenarios, named::scenario) },
    drawn("generated", None, 45, named::generated, "the loads of `lanebreak generate`"),
    drawn("hardships", None, 75, named::hardships, "those with slow handlers, pages, jitter, loss or pauses"),
];

/// Which loads to run.
#[derive(Clone, Debug, Default)]
pub struct Selection {
    /// The loads whose names begin with one of these, or all if there is none.
    pub prefixes: Vec<String>,
    /// Only the families that press on this lane.
    pub lane: Option<Lane>,
    /// Only the first of each family's loads.
    pub quick: bool,
    /// The seeds that are kept for deciding, in place of those for tuning.
    pub held_out: bool,
    /// Multiplies the number of seeds.
    pub times: u64,
}

impl Selection {
    /// The loads, family by family.
    pub fn names(&self) -> Vec<Name> {
        let first_seed = if self.held_out { RESERVED_SEEDS.start } else { 0 };
        let mut names = Vec::new();
        for family in FAMILIES.iter().filter(|it| self.lane.zip(it.lane).is_none_or(|(a, b)| a == b)) {
            let (members, seeds) = match family.source {
                Source::Drawn(seeds, _) => (vec![None], if self.quick { seeds / QUICK_SHARE } else { seeds }),
                Source::Named(members, _) => {
                    let wanted = members().into_iter().filter(|&(_, is_quick)| is_quick || !self.quick);
                    (wanted.map(|(member, _)| Some(member)).collect(), 1)
                }
            };
            for member in members {
                let seeds = first_seed..first_seed + seeds * self.times;
                names.extend(seeds.map(|seed| Name { family, member: member.clone(), seed }));
            }
        }
        let is_wanted = |name: &Name| self.prefixes.iter().any(|it| name.to_string().starts_with(it));
        names.retain(|name| self.prefixes.is_empty() || is_wanted(name));
        names
    }
}

/// One load, written `FAMILY:SEED` or `FAMILY/MEMBER:SEED`.
#[derive(Clone, Debug)]
pub struct Name {
    family: &'static Family,
    member: Option<String>,
    seed: u64,
}

impl Name {
    /// Draws the load.
    pub fn load(&self) -> Load {
        let mut draw = Draw::new(self.family.name, self.seed);
        match self.family.source {
            Source::Drawn(_, fill) => fill(&mut draw),
            Source::Named(_, fill) => fill(&mut draw, self.member.as_deref().unwrap_or_default()),
        }
        draw.finish()
    }
}

impl fmt::Display for Name {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match &self.member {
            Some(member) => write!(out, "{}/{member}:{}", self.family.name, self.seed),
            None => write!(out, "{}:{}", self.family.name, self.seed),
        }
    }
}

impl FromStr for Name {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || {
            let (path, seed) = text.split_once(':')?;
            let (family, member) = path.split_once('/').map_or((path, None), |(a, b)| (a, Some(b)));
            let family = FAMILIES.iter().find(|it| it.name == family)?;
            let exists = match family.source {
                Source::Drawn(..) => member.is_none(),
                Source::Named(members, _) => members().iter().any(|(name, _)| Some(name.as_str()) == member),
            };
            let seed = seed.parse().ok().filter(|&seed| exists && seed < RESERVED_SEEDS.end)?;
            Some(Self { family, member: member.map(String::from), seed })
        };
        parse().ok_or_else(|| "name a load such as crowds:17 or recovery/deep-800:0".into())
    }
}

/// A workload, how to run it, and what is asked of it.
pub struct Load {
    /// What to run.
    pub workload: Workload,
    /// How to run it.
    pub options: Options,
    /// By row: whether the call meets an overload or a dead peer, and so may fail.
    pub exposed: Vec<bool>,
    /// Whether the rest of such a call's step may fail with it.
    sheds_whole_steps: bool,
    /// These two are faults that a workload's files cannot express.
    one_way_cuts: Vec<OneWayCut>,
    holds: Vec<Hold>,
}

impl Load {
    /// Simulates the load.
    pub fn play(&self) -> Result<History, ConfigError> {
        let (one_way_cuts, holds) = (self.one_way_cuts.clone(), self.holds.clone());
        crate::play(&Script { one_way_cuts, holds, ..Script::new(&self.workload, self.options) }, |_| ())
    }

    /// Whether any of its conditions is beyond the ordinary ones of `lab/sim/README.md`.
    fn is_rare(&self) -> bool {
        let Workload { topology, trace, faults, .. } = &self.workload;
        let worst =
            |action| faults.iter().filter(|it| it.action == action).map(|it| it.value).fold(0.0, f64::max);
        let uplink_gbps = if topology.racks > 1 { topology.uplink_gbps } else { f64::INFINITY };
        // Loads of short calls stand for faster links: the link and the load are shrunk alike, to be quick to simulate.
        let least_gbps = if trace.iter().all(|row| row.size() <= 4 * Row::SHORT_BYTES) { 0.01 } else { 1.0 };
        4 * topology.delay_ns.unwrap_or(0) > 10 * MS
            || topology.link_gbps.min(uplink_gbps) < least_gbps
            || worst(Action::Jitter) > 50_000.0
            || worst(Action::Loss) > 5.0
    }
}
