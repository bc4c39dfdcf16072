//! What the two lanes share of one session: where its bulk packets may go (rules V4 and V5), and on what terms (section T).
//!
//! A *flow* is the packets between one of a caller's ports and the port that it calls. Only the caller opens one. A server
//! sends on it only to an address that has been validated, and speaks first only while firewalls are sure to remember it.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use crate::crypto::TokenKey;
use crate::own_addresses::OwnAddresses;
use crate::path::Path;
use crate::units::Time;
use crate::wire::terms::Terms;

/// How long after its last packet a flow counts as open. Linux tracks an idle UDP flow for three times as long, and other
/// firewalls for at least this.
const OPEN_FOR: Duration = Duration::from_secs(10);
/// A flow that leaves grants unanswered for this long may have been rebound. It is over the longest that a grant is held.
const UNANSWERED_FOR: Duration = Duration::from_millis(100);

/// A stripe takes a path for this long after an answer by it. One that has given none is tried this often.
const ANSWER_LASTS: Duration = Duration::from_millis(100);
/// How long stripes avoid a path that loses chunks. Each try of it cuts the window that all stripes share.
const REST_FOR: Duration = Duration::from_secs(1);

/// Chunks count as arriving if one came within this time, in which a waiting message usually gets several.
const CHUNKS_WITHIN: Duration = Duration::from_millis(200);

/// A burst is no reason to wait, since the bulk lane keeps each of its messages moving. A crowd that stands this long is (rule R8).
pub(crate) const CROWD_STANDS_AFTER: Duration = Duration::from_millis(150);

/// One session's flows in the bulk lane. They last from its first long message to its end.
#[derive(Debug)]
pub(crate) struct Flows {
    pub end: End,
    /// The grants that this end has sent, and that are in no [tally](crate::Tally) yet.
    pub grants_sent: AtomicU64,
    /// Set by the express lane.
    packet_bytes: AtomicU16,
    is_marked: AtomicBool,
    holds_back: AtomicBool,
    /// When a chunk last arrived.
    chunk_at: AtomicU64,
    /// Set by the scheduler.
    is_crowded: AtomicBool,
    is_link_full: AtomicBool,
    has_overflowed: AtomicBool,
    least_round_trip_ns: AtomicU64,
    /// At a server: a router gives the caller other ports than its own, and may change them.
    is_translated: bool,
    by_path: Mutex<[Flow; Path::COUNT]>,
}

/// Which end of the session this is, and what that end validates addresses with.
#[derive(Debug)]
pub(crate) enum End {
    Caller {
        /// The server's bulk port.
        server: SocketAddr,
        own_addresses: Arc<OwnAddresses>,
        /// Whether the server sees our ports as they are.
        keeps_ports: AtomicBool,
    },
    Server(TokenKey),
}

#[derive(Clone, Copy, Debug, Default)]
struct Flow {
    /// At a server, the caller's validated address.
    address: Option<SocketAddr>,
    heard_at: Option<Time>,
    /// When the first grant since then left.
    asked_at: Option<Time>,
    /// Its caller has fallen silent since, behind a router that translates ports.
    may_be_rebound: bool,
    /// Until when stripes may take it, and when it may next be tried for that (rule G10).
    answers_until: Time,
    try_at: Time,
    rests_until: Time,
}

impl Flows {
    /// At a server, `first` is the caller's address on the first path, if the handshake has validated that.
    pub fn new(end: End, first: Option<SocketAddr>, terms: Terms) -> Self {
        let mut by_path = [Flow::default(); Path::COUNT];
        by_path[Path::FIRST.index()].address = first;
        let (packet_bytes, is_marked) = (terms.packet_bytes.into(), terms.is_marked.into());
        Self {
            is_translated: matches!(end, End::Server(_)) && first.is_none(),
            end,
            grants_sent: 0.into(),
            packet_bytes,
            is_marked,
            chunk_at: 0.into(),
            least_round_trip_ns: u64::MAX.into(),
            is_crowded: false.into(),
            is_link_full: false.into(),
            has_overflowed: false.into(),
            holds_back: false.into(),
            by_path: by_path.into(),
        }
    }

    pub fn terms(&self) -> Terms {
        Terms { packet_bytes: self.packet_bytes.load(Relaxed), is_marked: self.is_marked.load(Relaxed) }
    }

    pub fn set_terms(&self, terms: Terms) {
        self.packet_bytes.store(terms.packet_bytes, Relaxed);
        self.is_marked.store(terms.is_marked, Relaxed);
    }

    /// Takes a chunk other than a message's last, which may be short enough to pass where no other does.
    pub fn on_full_chunk(&self, now: Time) {
        self.chunk_at.store(now.0, Relaxed);
    }

    /// Whether such chunks are arriving.
    pub fn has_chunks(&self, now: Time) -> bool {
        let at = Time(self.chunk_at.load(Relaxed));
        at > Time(0) && now < at + CHUNKS_WITHIN
    }

    /// Whether one has ever arrived.
    pub fn has_had_chunks(&self) -> bool {
        self.chunk_at.load(Relaxed) > 0
    }

    /// Whether this host had more messages than cores for them, when one of this session last began or ended (rule R8).
    pub fn is_crowded(&self) -> bool {
        self.is_crowded.load(Relaxed)
    }

    pub fn set_crowded(&self, is_crowded: bool) {
        self.is_crowded.store(is_crowded, Relaxed);
    }

    /// Whether the network was then bringing this host all that it could.
    pub fn is_link_full(&self) -> bool {
        self.is_link_full.load(Relaxed)
    }

    pub fn set_link_full(&self, is_full: bool) {
        self.is_link_full.store(is_full, Relaxed);
    }

    /// Whether losses had then just cut this host's window (rule E5).
    pub fn has_overflowed(&self) -> bool {
        self.has_overflowed.load(Relaxed)
    }

    pub fn set_overflowed(&self, has_overflowed: bool) {
        self.has_overflowed.store(has_overflowed, Relaxed);
    }

    /// Whether this server was asking its callers to hold pushes back, when one of this session last began (rule R8).
    pub fn holds_back(&self) -> bool {
        self.holds_back.load(Relaxed)
    }

    pub fn set_holds_back(&self, holds_back: bool) {
        self.holds_back.store(holds_back, Relaxed);
    }

    /// Takes a grant's round trip in the network, and returns the least that the session has had.
    pub fn least_round_trip(&self, latest: Duration) -> Duration {
        latest
            .min(Duration::from_nanos(self.least_round_trip_ns.fetch_min(latest.as_nanos() as u64, Relaxed)))
    }

    /// Where packets on `path` go, if anywhere yet.
    pub fn address(&self, path: Path) -> Option<SocketAddr> {
        match self.end {
            End::Caller { server, .. } => Some(server),
            End::Server(_) => self.by_path()[path.index()].address,
        }
    }

    /// The same, or an address that leads nowhere.
    pub fn destination(&self, path: Path) -> SocketAddr {
        self.address(path).unwrap_or((Ipv4Addr::UNSPECIFIED, 0).into())
    }

    /// Whether a packet from `source` needs no validation. A caller answers only the address that it dialled.
    pub fn is_known(&self, path: Path, source: SocketAddr) -> bool {
        matches!(self.end, End::Caller { .. }) || self.address(path) == Some(source)
    }

    /// Takes an authentic packet from a known source.
    pub fn on_packet(&self, now: Time, path: Path) {
        let flow = &mut self.by_path()[path.index()];
        (flow.heard_at, flow.asked_at, flow.may_be_rebound) = (Some(now), None, false);
    }

    pub fn on_validated(&self, now: Time, path: Path, address: SocketAddr) {
        self.by_path()[path.index()].address = Some(address);
        self.on_packet(now, path);
    }

    /// Takes a message whose probes go unanswered. A router rebinds all of its flows together (rule V5).
    pub fn on_silent_message(&self) {
        if self.is_translated {
            self.by_path().iter_mut().for_each(|flow| flow.may_be_rebound = true);
        }
    }

    /// Takes the answer to a grant or probe of a message that may be striped.
    pub fn on_answer(&self, now: Time, path: Path) {
        self.by_path()[path.index()].answers_until = now + ANSWER_LASTS;
    }

    /// Takes the timeout of such grants.
    pub fn on_silence(&self, now: Time, path: Path) {
        let flow = &mut self.by_path()[path.index()];
        (flow.answers_until, flow.try_at) = (now, now + ANSWER_LASTS);
    }

    /// Keeps stripes off a path for a while, though it answers.
    pub fn rest(&self, now: Time, path: Path) {
        self.by_path()[path.index()].rests_until = now + REST_FOR;
    }

    pub fn suits_stripes(&self, now: Time, path: Path) -> bool {
        let flow = self.by_path()[path.index()];
        (flow.rests_until..flow.answers_until).contains(&now)
    }

    /// Whether to send a probe by `path` now, to learn if it answers.
    pub fn may_try(&self, now: Time, path: Path) -> bool {
        let flow = &mut self.by_path()[path.index()];
        let is_due = now >= flow.try_at;
        if is_due {
            flow.try_at = now + ANSWER_LASTS;
        }
        is_due
    }

    /// When a packet last came by any path.
    pub fn heard_at(&self) -> Option<Time> {
        self.by_path().iter().filter_map(|flow| flow.heard_at).max()
    }

    /// Whether nothing at all has come for a message that `began` then. Load never does that, since every message gets its fairness grants.
    pub fn is_blocked(&self, now: Time, began: Time) -> bool {
        now >= began + CHUNKS_WITHIN && self.heard_at() < Some(began)
    }

    /// Notes that this end is about to grant on `path`, for a message that had so much `time`. Returns where to, if that flow is
    /// open or this end may open it.
    pub fn on_grant(&self, now: Time, path: Path, time: Duration) -> Option<SocketAddr> {
        self.grants_sent.fetch_add(1, Relaxed);
        if let End::Caller { server, .. } = self.end {
            return Some(server);
        }
        let flow = &mut self.by_path()[path.index()];
        let is_open = now < flow.heard_at? + OPEN_FOR
            && now < *flow.asked_at.get_or_insert(now) + UNANSWERED_FOR.min(time / 4)
            && !flow.may_be_rebound;
        flow.address.filter(|_| is_open)
    }

    pub fn set_keeps_ports(&self, does: bool) {
        if let End::Caller { keeps_ports, .. } = &self.end {
            keeps_ports.store(does, Relaxed);
        }
    }

    fn by_path(&self) -> MutexGuard<'_, [Flow; Path::COUNT]> {
        self.by_path.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
