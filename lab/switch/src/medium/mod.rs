//! How real packets get into and out of a switch. A medium moves bytes, and decides nothing about them.

mod ipv4;
mod loopback;
mod readable;
mod sockets;
mod translation;
mod tun;

use std::io;
use std::ops::Range;
use std::time::{Duration, SystemTime};

pub(crate) use ipv4::Headers;
use lanebreak_udp::Doorbell;
pub(crate) use loopback::Loopback;
pub(crate) use tun::{Tun, namespaces};

use crate::Config;
use crate::model::{BitFlip, Ecn, Flow};

/// The room that [`Medium::receive`] needs: the longest IP packet, and a medium's own header.
pub(crate) const MAX_FRAME_BYTES: usize = (1 << 16) + 64;

/// Says how many batches the kernel has dropped so far on their way to a medium.
pub(crate) type DropCount = Box<dyn FnMut() -> u64>;

/// How one partition reads and sends.
pub(crate) trait Medium: Send + Sized {
    /// One for each of [`Config::partitions`], lane by lane.
    fn open(config: &Config) -> io::Result<Vec<Self>>;

    /// Reads one batch into `frame`, without blocking.
    fn receive(&mut self, frame: &mut [u8]) -> io::Result<Received>;

    /// Sleeps until a batch waits, `doorbell` rings, or `timeout` passes.
    fn wait(&self, doorbell: &Doorbell, timeout: Option<Duration>);

    /// Sends some packets of the batch in `frame` to their host, or to its switch if that is another.
    /// Leaves `frame` as it was.
    fn send(&mut self, arrival: &Arrival, frame: &mut [u8], run: &Run) -> io::Result<()>;

    /// The IP and transport headers that `run` has on a wire.
    fn headers(&self, arrival: &Arrival, frame: &[u8], run: &Run) -> Headers;

    /// Called once, for the monitor.
    fn kernel_drops(&mut self) -> DropCount;
}

pub(crate) enum Received {
    Nothing,
    /// Something that is not from one host to another through this switch.
    Stray,
    Batch(Arrival),
}

impl From<Option<Arrival>> for Received {
    fn from(arrival: Option<Arrival>) -> Self {
        arrival.map_or(Self::Stray, Self::Batch)
    }
}

/// All that the switch reads of a batch.
#[derive(Clone, Debug, Default)]
pub(crate) struct Arrival {
    pub(crate) flow: Flow,
    pub(crate) dscp: u8,
    pub(crate) ecn: Ecn,
    /// The IP and transport headers that each packet has on a wire.
    pub(crate) header_bytes: usize,
    /// Where the packets' payloads lie in the frame, back to back.
    pub(crate) payload: Range<usize>,
    /// The payload of each packet but the last. Never 0.
    pub(crate) segment_bytes: usize,
    /// When the kernel got it, if the medium can tell.
    pub(crate) stamp: Option<SystemTime>,
}

impl Arrival {
    pub(crate) fn packets(&self) -> usize {
        self.payload.len().div_ceil(self.segment_bytes).max(1)
    }

    /// Where the payloads of `packets` lie in the frame.
    pub(crate) fn payload_of(&self, packets: Range<usize>) -> Range<usize> {
        let offset = |packet: usize| self.payload.end.min(self.payload.start + packet * self.segment_bytes);
        offset(packets.start)..offset(packets.end)
    }
}

/// Consecutive packets of one batch that leave together.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Run {
    pub(crate) packets: Range<usize>,
    pub(crate) ecn: Ecn,
    /// Only a run of one packet has any.
    pub(crate) flip: Option<BitFlip>,
}
