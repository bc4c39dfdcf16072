//! All that is decided before a run: the workload, and the kinds of trouble that its files cannot express.

use std::ops::Range;
use std::time::Duration;

use lanebreak_proto::{Config, Key, Keys, Rate, Time, Tuning, driver, partitions_for};
use lanebreak_workload::{Action, Host, SECOND, Setup, Topology, Workload};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::host::link::SharedLink;
use crate::{Hosts, Options};

/// With stand-ins, a message longer than this is compared by its length alone. No head is longer.
pub(crate) const STAND_IN_BYTES: usize = 64 << 10;
/// A world of more hosts than this has enough work in each cable's delay to share among cores.
const SPLIT_ABOVE_HOSTS: u32 = 512;
const DEFAULT_DELAY_NS: u64 = 1_000;

pub(crate) struct Script<'a> {
    pub workload: &'a Workload,
    pub options: Options,
    pub keys: Keys,
    pub hosts: Vec<HostScript>,
    /// By row. Most rows have none.
    pub quirks: FxHashMap<usize, Quirk>,
    pub one_way_cuts: Vec<OneWayCut>,
    pub holds: Vec<Hold>,
    /// With any, every nonce is checked too.
    pub middleboxes: Vec<Middlebox>,
    pub replay: Option<Replay>,
    /// A process that is killed closes its endpoint first, unless it is paused.
    pub says_goodbye: bool,
    /// All clocks run at the true rate, so no request may be given any time beyond its caller's deadline to start.
    pub checks_deadlines: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct HostScript {
    pub config: Config,
    pub socket_bytes: usize,
    pub clock: Clock,
    /// The counters that it shares with the other endpoints of its machine.
    pub link: Option<SharedLink>,
    /// Whether its threads sleep, share cores, and pay for all that they do.
    pub is_plain: bool,
}

/// A host's own clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    /// What it shows when the simulation begins.
    pub origin_ns: u64,
    /// How many of its nanoseconds pass in 1,024 true ones.
    pub ticks: u64,
}

/// What is unusual about one call.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Quirk {
    Timeout(Duration),
    CancelledAfter { ns: u64 },
    HandlerFails,
    NoHandler,
}

/// Nothing gets from one host to another, while the way back stays open.
#[derive(Clone, Debug)]
pub(crate) struct OneWayCut {
    pub from: Host,
    pub to: Host,
    pub span_ns: Range<u64>,
}

/// Half of a host's packets, each way, are delayed by up to [`Hold::LONGEST_NS`]. The others pass them.
#[derive(Clone, Debug)]
pub(crate) struct Hold {
    pub host: Host,
    pub span_ns: Range<u64>,
}

impl Hold {
    pub const LONGEST_NS: u64 = 3 * SECOND;
}

/// Something on a host's link that drops some packets in silence, both ways, from some time on.
#[derive(Clone, Debug)]
pub(crate) struct Middlebox {
    pub host: Host,
    pub from_ns: u64,
    pub drops: Drops,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Drops {
    Over {
        ip_bytes: u32,
    },
    /// Those with a DSCP or ECN.
    Marked,
}

/// Some packets are delivered a second time, up to minutes later.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Replay {
    pub share: f64,
    pub latest_ns: u64,
}

impl<'a> Script<'a> {
    /// The workload as it stands, on like hosts with true clocks.
    pub fn new(workload: &'a Workload, mut options: Options) -> Self {
        let topology = &workload.topology;
        options.stand_ins |= topology.hosts() > Options::STAND_INS_ABOVE_HOSTS;
        options.no_link_rate |= options.hosts == Hosts::Plain && !topology.link_rate_known;
        let config = Config {
            mtu: topology.mtu as usize,
            link: (!options.no_link_rate).then(|| Rate::from_gbps(topology.link_gbps)),
            tuning: if options.classic { Tuning::classic() } else { Tuning::default() },
            ..Config::default()
        };
        let busy =
            workload.faults.iter().filter(|fault| matches!(fault.action, Action::Busy | Action::Quota));
        let busy = FxHashSet::from_iter(busy.flat_map(|fault| fault.target.hosts(fault.action, topology)));
        let links = SharedLink::of_each_host(topology);
        let host = |number| {
            let link = links[number as usize].clone();
            let is_plain = options.hosts == Hosts::Plain || busy.contains(&Host(number));
            let socket_bytes = topology.socket_buffer_bytes as usize;
            HostScript { config: config.clone(), socket_bytes, clock: Clock::TRUE, link, is_plain }
        };
        let mut key = [0; 32];
        fastrand::Rng::with_seed(options.seed).fill(&mut key);
        Self {
            workload,
            options,
            keys: if options.stand_ins { Keys::none() } else { Key::from(key).into() },
            hosts: (0..topology.hosts()).map(host).collect(),
            quirks: FxHashMap::default(),
            one_way_cuts: Vec::new(),
            holds: Vec::new(),
            middleboxes: Vec::new(),
            replay: None,
            says_goodbye: false,
            checks_deadlines: false,
        }
    }

    /// Of every cable.
    pub fn delay_ns(&self) -> u64 {
        self.workload.topology.delay_ns.unwrap_or(DEFAULT_DELAY_NS)
    }

    /// Whether each rack is a region of its own.
    pub fn is_split(&self) -> bool {
        let topology = &self.workload.topology;
        topology.hosts() > SPLIT_ABOVE_HOSTS && topology.racks > 1 && self.delay_ns() > 0
    }

    pub fn quirk(&self, row: usize) -> Option<Quirk> {
        self.quirks.get(&row).copied()
    }

    /// How the run is described in its report.
    pub fn setup(&self) -> Setup {
        let Options {
            seed,
            hosts,
            warm,
            fail_fast,
            no_priorities,
            no_link_rate,
            no_ecn,
            no_watermarks,
            classic,
            stand_ins,
        } = self.options;
        let notes = [
            (true, "Simulated. A host's memory is the most that it held in messages at once."),
            (stand_ins, "Stand-ins: checksums in place of keys, and long messages compared by length alone."),
            (
                hosts == Hosts::Plain,
                "Plain hosts, which pay for wakings, system calls, bytes and page faults.",
            ),
            (no_link_rate, "The endpoints were not told their link's rate."),
            (no_ecn, "No port marked packets."),
            (no_watermarks, "Hosts that restarted had lost their watermarks."),
            (fail_fast, "Calls to suspects failed fast."),
        ];
        let notes = notes.into_iter().filter(|(applies, _)| *applies).map(|(_, note)| note.into()).collect();
        let transport = if classic { "classic" } else { "lanebreak" }.into();
        Setup {
            runner: "sim".into(),
            hosts: if hosts == Hosts::Plain { "plain" } else { "tuned" }.into(),
            transport,
            seed,
            warm,
            no_priorities,
            warnings: Vec::new(),
            notes,
        }
    }
}

impl HostScript {
    /// Of each kind: one for each thread that may read a socket.
    pub fn express_partitions(&self, topology: &Topology) -> usize {
        driver::express_partitions(
            (if self.is_plain { topology.host_cores } else { topology.lane_threads }) as usize,
        )
    }

    /// The endpoint's own. Where the application's workers read, one is enough.
    pub fn express_threads(&self, topology: &Topology) -> usize {
        if self.is_plain { 1 } else { self.express_partitions(topology).min(topology.lane_threads as usize) }
    }

    pub fn bulk_threads(&self, topology: &Topology) -> u64 {
        if self.is_plain {
            partitions_for(topology.host_cores as usize) as u64
        } else {
            topology.lane_threads
        }
    }
}

impl Clock {
    pub const TRUE: Self = Self { origin_ns: 0, ticks: 1024 };

    pub fn read(self, now_ns: u64) -> Time {
        Time(self.origin_ns + now_ns * self.ticks / Self::TRUE.ticks)
    }

    /// The first true instant at which it shows `time`.
    pub fn when(self, time: Time) -> u64 {
        time.0.saturating_sub(self.origin_ns).saturating_mul(Self::TRUE.ticks).div_ceil(self.ticks)
    }
}
