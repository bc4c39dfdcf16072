//! What one switch process is told.

use std::io;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::model::Flow;
use crate::{AddressPlan, HOST_PORTS};

/// The settings of one rack's switch. A switch that is started again with the same ones takes over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Config {
    /// The network, and the address of everything in it.
    pub plan: AddressPlan,
    /// The rack that this switch serves.
    pub rack: usize,
    /// The file of this rack's [`Panel`](crate::Panel), which must exist.
    pub panel: PathBuf,
    /// Decides which packets the faults hit.
    pub seed: u64,
    /// The threads that relay [`Lane::Express`].
    pub express: Threads,
    /// The threads that relay [`Lane::Bulk`].
    pub bulk: Threads,
    /// Whether express threads that poll help one another with a backlog. They then carry more, but take longer
    /// over a lone packet.
    pub helping: bool,
    /// A folder in which to write `rack-R-start-N.pcap`: the first 256 bytes of each packet that this switch
    /// delivers to a host, as it was before any corruption.
    pub pcap_folder: Option<PathBuf>,
    /// What is wrong with the switch for as long as it runs.
    pub flaws: Flaws,
}

/// Ways in which a switch may be badly set up. The default has none.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Flaws {
    /// It sets every packet's DSCP to 0. On loopback only.
    pub clears_dscp: bool,
    /// Of a host's fixed ports, a firewall closes all but the first so many.
    pub open_ports: Option<u16>,
}

impl Flaws {
    pub(crate) fn blocks(&self, flow: Flow) -> bool {
        let closed = self.open_ports.unwrap_or(HOST_PORTS)..HOST_PORTS;
        closed.contains(&flow.source_port) || closed.contains(&flow.destination_port)
    }
}

impl Config {
    /// A switch with one sleeping thread for each lane.
    pub fn new(plan: AddressPlan, rack: usize, panel: PathBuf) -> Self {
        let threads = Threads { count: 1, waiting: Waiting::Sleep };
        Self {
            plan,
            rack,
            panel,
            seed: 0,
            express: threads,
            bulk: threads,
            helping: false,
            pcap_folder: None,
            flaws: Flaws::default(),
        }
    }

    pub(crate) fn threads(&self, lane: Lane) -> Threads {
        match lane {
            Lane::Express => self.express,
            Lane::Bulk => self.bulk,
        }
    }

    /// The partitions of `lane`. Threads that help one another have several each.
    pub(crate) fn partitions(&self, lane: Lane) -> impl ExactSizeIterator<Item = Partition> + use<> {
        let Threads { count, waiting } = self.threads(lane);
        let can_help = self.helping && lane == Lane::Express && waiting == Waiting::Poll && count > 1;
        let each = if can_help { Partition::A_HELPING_THREAD } else { 1 };
        (0..count * each).map(move |number| Partition { lane, number })
    }

    pub(crate) fn validate(&self) -> io::Result<()> {
        let fabric = self.plan.fabric();
        let problem = if self.rack >= fabric.racks {
            format!("there is no rack {} in a network of {}", self.rack, fabric.racks)
        } else if fabric.link_bits_per_second == 0 || fabric.uplink_bits_per_second == 0 {
            "a link's rate must be at least 1 bit/s".to_owned()
        } else if fabric.paths == 0 || fabric.switch_packets_per_second == Some(0) {
            "a switch needs at least 1 path and 1 packet a second".to_owned()
        } else if Lane::ALL.iter().any(|&lane| !(1..=Threads::MAX).contains(&self.threads(lane).count)) {
            format!("each lane of a switch needs from 1 to {} threads", Threads::MAX)
        } else {
            return Ok(());
        };
        Err(io::Error::new(io::ErrorKind::InvalidInput, problem))
    }
}

/// The threads of one lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Threads {
    /// How many: from 1 to [`Threads::MAX`]. The packets of one flow go through one at a time.
    pub count: usize,
    /// What each does when it has no work.
    pub waiting: Waiting,
}

impl Threads {
    /// The most threads in one lane.
    pub const MAX: usize = 4;
}

/// What a thread does when it has no work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Waiting {
    /// Polls. For a thread with a core of its own.
    Poll,
    /// Polls, and yields the core between polls. For a core shared with other such threads.
    Yield,
    /// Sleeps until a packet arrives or is due to leave. For many switches on few cores.
    Sleep,
}

/// Which threads relay a packet, by the port that it goes to. Each lane has its own, so that a small
/// packet never waits for a copy of a large batch. Both lanes share every switch port.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// The port in the host's address, and every second one after it.
    Express,
    /// The ports between those.
    Bulk,
}

impl Lane {
    /// Both lanes.
    pub const ALL: [Self; 2] = [Self::Express, Self::Bulk];

    /// The lane of a port, counted from the one in a host's address.
    pub(crate) fn of_port(port: u16) -> Self {
        Self::ALL[usize::from(port % 2)]
    }

    /// This lane's first port, counted likewise.
    pub(crate) fn first_port(self) -> u16 {
        self as u16
    }

    pub(crate) fn role(self, thread: usize) -> Role {
        match self {
            Self::Express => Role::Express(thread),
            Self::Bulk => Role::Bulk(thread),
        }
    }
}

/// What a thread of the switch does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Relays the express lane.
    Express(usize),
    /// Relays the bulk lane.
    Bulk(usize),
    /// Wakes every few milliseconds to write statistics. It should keep off the other threads' cores.
    Monitor,
}

/// A share of one lane's flows, with sockets, buffers and counters of its own. One thread at a time relays it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Partition {
    pub(crate) lane: Lane,
    pub(crate) number: usize,
}

impl Partition {
    /// More make every poll slower: see `journal/decisions/a-rack-for-everyone-to-everyone.md`.
    const A_HELPING_THREAD: usize = 2;
    pub(crate) const MAX_IN_LANE: usize = Self::A_HELPING_THREAD * Threads::MAX;
    /// The most partitions in a switch.
    pub(crate) const MAX: usize = Lane::ALL.len() * Self::MAX_IN_LANE;

    /// A number below [`Partition::MAX`] that no other partition of the switch has.
    pub(crate) fn index(self) -> usize {
        self.lane as usize * Self::MAX_IN_LANE + self.number
    }
}
