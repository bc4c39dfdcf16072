//! Notes how some peers' packets arrive. While nobody is watched, it costs a lane one load for each batch.

use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use lanebreak_proto::Route;
use lanebreak_udp::{Batch, Socket};
use rustc_hash::FxBuildHasher;

use crate::Lane;

const NOBODY: u64 = 0;
/// A longer packet of the bulk lane is a chunk.
const MAX_CONTROL_BYTES: usize = 256;

const SLOTS: usize = u64::BITS as usize;
/// An inspection that has lasted this long has lost its inspector.
const ABANDONED_AFTER: Duration = Duration::from_secs(60);

pub(crate) struct Watch {
    /// One bit for each slot that is in use.
    used: AtomicU64,
    /// When each of those was taken. Slots change hands only under this lock.
    taken_at: Mutex<[Option<Instant>; SLOTS]>,
    slots: [Slot; SLOTS],
}

impl Default for Watch {
    fn default() -> Self {
        Self {
            used: 0.into(),
            taken_at: [None; SLOTS].into(),
            slots: std::array::from_fn(|_| Slot::default()),
        }
    }
}

impl Watch {
    /// If no slot is free, it takes the oldest.
    pub(crate) fn begin(&self, peer: SocketAddr) {
        self.change(|taken_at| {
            let oldest = (0..SLOTS).min_by_key(|&index| taken_at[index]);
            let index = self.slot_of(peer).or(oldest).expect("there are slots");
            taken_at[index] = Some(Instant::now());
            self.slots[index].turn_to(fingerprint(peer, Lane::Express));
        });
    }

    /// What each lane has seen, unless the peer has lost its slot.
    pub(crate) fn end(&self, peer: SocketAddr) -> Option<[SocketView; 2]> {
        self.change(|taken_at| {
            let index = self.slot_of(peer)?;
            taken_at[index].take().map(|_| self.slots[index].turn_to(NOBODY))
        })
    }

    #[inline]
    pub fn see(&self, lane: Lane, socket: &Socket, batch: &Batch<'_>) {
        let mut used = self.used.load(Relaxed);
        while used != 0 {
            self.slots[used.trailing_zeros() as usize].see(lane, socket, batch);
            used &= used - 1;
        }
    }

    fn slot_of(&self, peer: SocketAddr) -> Option<usize> {
        let peer = fingerprint(peer, Lane::Express);
        self.slots.iter().position(|slot| slot.peer.load(Relaxed) == peer)
    }

    fn change<T>(&self, change: impl FnOnce(&mut [Option<Instant>; SLOTS]) -> T) -> T {
        let mut taken_at = self.taken_at.lock().unwrap_or_else(PoisonError::into_inner);
        let result = change(&mut taken_at);
        *taken_at = taken_at.map(|at| at.filter(|at| at.elapsed() < ABANDONED_AFTER));
        self.used.store(taken_at.iter().rfold(0, |used, at| used << 1 | u64::from(at.is_some())), Relaxed);
        result
    }
}

#[derive(Default)]
struct Slot {
    /// The watched peer's [`fingerprint`].
    peer: AtomicU64,
    /// For each lane. A lane only ever tries these locks.
    sockets: [Mutex<ByPath>; 2],
}

/// Any other port of the peer's IP address may be a neighbour's, so those count only if nothing, or no chunk, came from the peer's own.
#[derive(Default)]
struct ByPath {
    /// What arrived before this and is only read now may come from an earlier endpoint at the peer's address.
    since: Option<SystemTime>,
    first: SocketView,
    others: SocketView,
    /// For each of those two. Chunks may have left the path by which grants still come.
    has_chunks: [bool; 2],
}

impl ByPath {
    fn best(self) -> SocketView {
        let is_elsewhere = self.has_chunks == [false, true];
        if self.first.dscps == 0 || is_elsewhere { self.others } else { self.first }
    }
}

impl Slot {
    fn see(&self, lane: Lane, socket: &Socket, batch: &Batch<'_>) {
        let watched = self.peer.load(Relaxed);
        if watched != NOBODY
            // Tests of the path are marked otherwise than calls are.
            && !matches!(batch.bytes.first(), Some(&(Route::TEST | Route::TESTED)))
            && let from = fingerprint(batch.from, lane)
            && from >> u16::BITS == watched >> u16::BITS
            && let Ok(mut seen) = self.sockets[lane as usize].try_lock()
            && batch.arrived.is_none_or(|arrived| Some(arrived) >= seen.since)
        {
            seen.has_chunks[usize::from(from != watched)] |=
                lane == Lane::Bulk && batch.segment_bytes.min(batch.bytes.len()) > MAX_CONTROL_BYTES;
            let socket_view = if from == watched { &mut seen.first } else { &mut seen.others };
            socket_view.add(socket, batch);
        }
    }

    /// Returns what was seen until now.
    fn turn_to(&self, peer: u64) -> [SocketView; 2] {
        self.peer.store(peer, Relaxed);
        let afresh = || ByPath { since: Some(SystemTime::now()), ..ByPath::default() };
        let take = |mut seen: MutexGuard<'_, ByPath>| std::mem::replace(&mut *seen, afresh()).best();
        self.sockets
            .each_ref()
            .map(|socket_view| take(socket_view.lock().unwrap_or_else(PoisonError::into_inner)))
    }
}

/// A hash of the IP address, and then the port. It is the same for both of an endpoint's lanes.
fn fingerprint(from: SocketAddr, lane: Lane) -> u64 {
    (FxBuildHasher.hash_one(from.ip().to_canonical()) | 1) << u16::BITS
        | u64::from(from.port().wrapping_sub(lane as u16))
}

impl SocketView {
    fn add(&mut self, socket: &Socket, batch: &Batch<'_>) {
        if self.dscps == 0 {
            self.receive_buffer_bytes = socket.receive_buffer_bytes() as u64;
            self.kernel_drops = socket.kernel_drops();
        }
        self.dscps |= 1 << batch.dscp;
        self.ecns |= 1 << batch.ecn as u8;
        self.largest_batch = self.largest_batch.max(batch.bytes.len().div_ceil(batch.segment_bytes) as u64);
        self.largest_payload = self.largest_payload.max(batch.segment_bytes.min(batch.bytes.len()) as u64);
        self.sends_batches = socket.max_segments() > 1;
    }
}

/// What one socket saw of a peer's packets. All is zero if none came.
#[derive(Clone, Copy, Debug, Default)]
#[non_exhaustive]
pub struct SocketView {
    /// One bit for each DSCP that they had.
    pub dscps: u64,
    /// One bit for each value of the ECN field that they had.
    pub ecns: u64,
    /// The most that arrived at once. More than one shows that receive offload works.
    pub largest_batch: u64,
    /// The longest UDP payload among them.
    pub largest_payload: u64,
    /// Whether the socket's own segmentation offload works.
    pub sends_batches: bool,
    /// What the kernel has given the socket.
    pub receive_buffer_bytes: u64,
    /// How many packets, from anyone, have ever found the socket full.
    pub kernel_drops: u64,
}
