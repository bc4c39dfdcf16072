//! `faults.csv`: what goes wrong, where, and for how long.

use std::fmt;
use std::io::Write;
use std::ops::Range;
use std::path::Path;

use crate::table::{self, Field, Microseconds};
use crate::{FileError, Host, Topology};

pub(super) const FILE: &str = "faults.csv";

const COLUMNS: [&str; 5] = ["at_us", "action", "target", "duration_us", "value"];
/// Of one `neighbour`.
const MAX_STREAMS: u32 = 256;

/// What a fault does while it lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// The host is dead. Then it starts again at the same address.
    Kill,
    /// The host does not run.
    Pause,
    /// The host's port passes nothing, either way.
    Isolate,
    /// The host's port loses some packets, each way.
    Loss,
    /// The host's port sends some packets twice.
    Duplicate,
    /// The host's port holds some packets back.
    Reorder,
    /// The host's port damages some packets.
    Corrupt,
    /// The rack's switch is dead. Then it starts again.
    KillSwitch,
    /// Other threads want `value` percent of each of the host's cores.
    Busy,
    /// The host may use `value` percent of one core, as under a container's limit: see [`Quota`](crate::Quota).
    Quota,
    /// The host's port adds from 0 to `value` microseconds to its delay, and keeps order.
    Jitter,
    /// `value` endless CUBIC streams from other hosts fill the host's port, at DSCP 0.
    Neighbour,
    /// One path of the rack's uplink loses some packets, each way.
    PathLoss,
}

impl Action {
    /// Every action.
    pub const ALL: [Self; 13] = [
        Self::Kill,
        Self::Pause,
        Self::Isolate,
        Self::Loss,
        Self::Duplicate,
        Self::Reorder,
        Self::Corrupt,
        Self::KillSwitch,
        Self::Busy,
        Self::Quota,
        Self::Jitter,
        Self::Neighbour,
        Self::PathLoss,
    ];

    /// How it is written in files.
    pub fn name(self) -> &'static str {
        match self {
            Self::Kill => "kill",
            Self::Pause => "pause",
            Self::Isolate => "isolate",
            Self::Loss => "loss",
            Self::Duplicate => "duplicate",
            Self::Reorder => "reorder",
            Self::Corrupt => "corrupt",
            Self::KillSwitch => "kill_switch",
            Self::Busy => "busy",
            Self::Quota => "quota",
            Self::Jitter => "jitter",
            Self::Neighbour => "neighbour",
            Self::PathLoss => "path_loss",
        }
    }

    /// Whether it silences its hosts altogether, rather than hinder them by a [`Fault::value`].
    pub fn is_outage(self) -> bool {
        matches!(self, Self::Kill | Self::Pause | Self::Isolate | Self::KillSwitch)
    }

    /// Whether its targets are racks, rather than hosts.
    pub fn hits_racks(self) -> bool {
        matches!(self, Self::KillSwitch | Self::PathLoss)
    }

    fn possible_targets(self, topology: &Topology) -> u32 {
        if self.hits_racks() { topology.racks } else { topology.hosts() }
    }
}

/// Whom a fault hits: hosts, unless [`Action::hits_racks`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// Every one.
    All,
    /// The one with this number.
    One(u32),
}

impl Target {
    /// The numbers of the hosts, or racks, that `action` hits.
    pub fn numbers(self, action: Action, topology: &Topology) -> Range<u32> {
        match self {
            Self::All => 0..action.possible_targets(topology),
            Self::One(number) => number..number + 1,
        }
    }

    /// The hosts that suffer from `action`: for a switch or a path, those of its rack.
    pub fn hosts(self, action: Action, topology: &Topology) -> impl Iterator<Item = Host> + use<> {
        let numbers = self.numbers(action, topology);
        let each = if action.hits_racks() { topology.hosts_per_rack } else { 1 };
        (numbers.start * each..numbers.end * each).map(Host)
    }

    pub(crate) fn parse(field: Field, action: Action, topology: &Topology) -> Result<Self, String> {
        if field.text() == "all" {
            return Ok(Self::All);
        }
        let number = field.between(0, action.possible_targets(topology) - 1);
        number.map(Self::One).map_err(|problem| problem + ", or `all`")
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::All => f.write_str("all"),
            Self::One(number) => number.fmt(f),
        }
    }
}

/// One fault, as planned.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Fault {
    /// When it begins.
    pub at_ns: u64,
    /// What it does.
    pub action: Action,
    /// Whom it hits.
    pub target: Target,
    /// How long it lasts.
    pub duration_ns: u64,
    /// How hard it hits: a percentage of packets, unless the [`Action`] says otherwise. An outage ignores it.
    pub value: f64,
}

impl Fault {
    /// A kill, pause or cut of the host, or the switch, numbered `target`.
    pub fn outage(at_ns: u64, action: Action, target: u32, duration_ns: u64) -> Self {
        Self { at_ns, action, target: Target::One(target), duration_ns, value: 0.0 }
    }

    /// When it is over.
    pub fn end_ns(&self) -> u64 {
        self.at_ns + self.duration_ns
    }
}

pub(super) fn read(folder: &Path, topology: &Topology) -> Result<Vec<Fault>, FileError> {
    let mut faults = table::read(&folder.join(FILE), COLUMNS, |[at, action, target, duration, value]| {
        let action = action.one_of(&Action::ALL, Action::name)?;
        Ok(Fault {
            at_ns: at.microseconds()?,
            action,
            target: Target::parse(target, action, topology)?,
            duration_ns: duration.microseconds()?,
            value: parse_value(value, action, topology)?,
        })
    })?;
    faults.sort_by_key(|fault| fault.at_ns);
    Ok(faults)
}

fn parse_value(field: Field, action: Action, topology: &Topology) -> Result<f64, String> {
    let up_to = |most: f64, expected: &str| {
        let value = field.text().parse().ok().filter(|value| (0.0..=most).contains(value));
        value.ok_or_else(|| field.complain(expected))
    };
    match action {
        _ if action.is_outage() => Ok(0.0),
        Action::Quota => up_to(6_400.0, "a percentage of one core, from 0 to 6400"),
        Action::Jitter => up_to(1e6, "microseconds from 0 to 1000000"),
        Action::Neighbour if topology.machine_of(Host(0)).end == topology.hosts() => {
            Err("a neighbour's streams need a second host, on another machine".into())
        }
        Action::Neighbour => field.between(0, MAX_STREAMS).map(f64::from),
        Action::PathLoss if topology.racks == 1 => Err("an uplink needs a second rack".into()),
        _ => up_to(100.0, "a percentage from 0 to 100"),
    }
}

pub(super) fn write(dir: &Path, faults: &[Fault]) -> Result<(), FileError> {
    table::write(&dir.join(FILE), &COLUMNS, faults, |out, fault| {
        let (at, duration) = (Microseconds(fault.at_ns), Microseconds(fault.duration_ns));
        write!(out, "{at},{},{},{duration},{}", fault.action.name(), fault.target, fault.value)
    })
}
