//! What a caller keeps for each address that it calls, and whose turn it is to retry (rule R5).
//!
//! A peer with something overdue stands in one of two lines. Peers that answer go by earliest deadline. Silent peers
//! take turns. One answer moves a peer, with all of its calls, from
//! the second line to the first.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::net::SocketAddr;

use derive_more::{Index, IndexMut};
use rustc_hash::FxHashMap;
use slotmap::SlotMap;

use super::CallHandle;
use super::handshake::Handshake;
use crate::path::{Path, Steering};
use crate::units::{SessionId, Time};

/// A peer is silent once this many retries in a row have had no answer.
const SILENT_AFTER: u32 = 2;

slotmap::new_key_type! {
    pub(super) struct PeerKey;
}

/// Something whose timeout has passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Overdue {
    Hello,
    /// A hello to a suspect, which no call waits for.
    Probe,
    Call(CallHandle),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    Answering { deadline: Time },
    Silent { turn: u64 },
}

pub(super) struct Peer {
    pub address: SocketAddr,
    /// The session that new calls use.
    pub session: Option<SessionId>,
    pub handshake: Option<Box<Handshake>>,
    pub steering: Steering,
    /// How many calls to it have not ended.
    pub calls: u32,
    /// Its silence is being counted, which outlasts its calls.
    pub is_watched: bool,
    /// Admitted calls that wait for the handshake, oldest first. Like `overdue`, it may name some that have moved on.
    pub waiting: VecDeque<CallHandle>,
    /// Each with its deadline.
    overdue: BinaryHeap<Reverse<(Time, Overdue)>>,
    /// Retries sent since it last answered anything.
    unanswered: u32,
    /// `Some` exactly while something is in `overdue`.
    place: Option<Place>,
}

impl Peer {
    pub fn is_silent(&self) -> bool {
        self.unanswered >= SILENT_AFTER
    }
}

#[derive(Default, Index, IndexMut)]
pub(super) struct Peers {
    #[index]
    #[index_mut]
    peers: SlotMap<PeerKey, Peer>,
    keys: FxHashMap<SocketAddr, PeerKey>,
    lines: BTreeSet<(Place, PeerKey)>,
    turns: u64,
}

impl Peers {
    pub fn find(&self, address: SocketAddr) -> Option<PeerKey> {
        self.keys.get(&address).copied()
    }

    pub fn find_or_add(&mut self, address: SocketAddr, path: Path) -> PeerKey {
        *self.keys.entry(address).or_insert_with(|| {
            self.peers.insert(Peer {
                address,
                session: None,
                handshake: None,
                steering: Steering::new(path),
                calls: 0,
                is_watched: false,
                waiting: VecDeque::new(),
                overdue: BinaryHeap::new(),
                unanswered: 0,
                place: None,
            })
        })
    }

    pub fn get(&self, key: PeerKey) -> Option<&Peer> {
        self.peers.get(key)
    }

    /// Has a peer with no calls and no handshake give up its spare memory, and forgets it if it has no session.
    pub fn tidy(&mut self, key: PeerKey) {
        let is_idle = |peer: &&mut Peer| peer.calls == 0 && peer.handshake.is_none() && !peer.is_watched;
        let Some(peer) = self.peers.get_mut(key).filter(is_idle) else { return };
        (peer.waiting, peer.overdue) = Default::default();
        let (address, has_session) = (peer.address, peer.session.is_some());
        self.line_up(key);
        if !has_session {
            self.keys.remove(&address);
            self.peers.remove(key);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.peers.is_empty() && self.lines.is_empty()
    }

    pub fn first_answering(&self) -> Option<PeerKey> {
        self.lines.first().filter(|(place, _)| matches!(place, Place::Answering { .. })).map(|&(_, key)| key)
    }

    pub fn first_silent(&self) -> Option<PeerKey> {
        self.lines.range((Place::Silent { turn: 0 }, PeerKey::default())..).next().map(|&(_, key)| key)
    }

    pub fn push_overdue(&mut self, key: PeerKey, deadline: Time, overdue: Overdue) {
        let peer = &mut self.peers[key];
        peer.overdue.push(Reverse((deadline, overdue)));
        if !matches!(peer.place, Some(Place::Silent { .. })) {
            self.line_up(key);
        }
    }

    /// Takes the peer's most urgent. The peer keeps its place until [`Self::end_turn`].
    pub fn pop_overdue(&mut self, key: PeerKey) -> Option<Overdue> {
        self.peers[key].overdue.pop().map(|Reverse((_, overdue))| overdue)
    }

    /// This is the one place that counts a peer's silence.
    pub fn end_turn(&mut self, key: PeerKey, has_retried: bool) {
        let peer = &mut self.peers[key];
        peer.unanswered = peer.unanswered.saturating_add(has_retried.into());
        self.line_up(key);
    }

    pub fn on_answer(&mut self, key: PeerKey) {
        if std::mem::take(&mut self.peers[key].unanswered) >= SILENT_AFTER {
            self.line_up(key);
        }
    }

    /// Gives a peer the place that it should now have, if any.
    fn line_up(&mut self, key: PeerKey) {
        let peer = &mut self.peers[key];
        self.turns += 1;
        let place = peer.overdue.peek().map(|&Reverse((deadline, _))| match peer.is_silent() {
            true => Place::Silent { turn: self.turns },
            false => Place::Answering { deadline },
        });
        if let Some(old) = std::mem::replace(&mut peer.place, place) {
            self.lines.remove(&(old, key));
        }
        self.lines.extend(place.map(|place| (place, key)));
    }
}
