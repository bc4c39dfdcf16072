//! When a shard's *pulls* leave, whose responses are expected to be long (rule R8).
//!
//! A response that waits in the bulk lane costs both hosts plans, polls and fairness grants, and its call has already cost them half
//! of all its work. A host that lacks the cores for its responses would spend them all on that, and move no bytes. So once it has
//! a standing crowd, further pulls wait here, unsent. Their bundles fill meanwhile, and so share packets when they leave.
//!
//! What must stay true: [`Pulls::out`] is the sum of what all [`Claim`]s count for.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Caller;
use super::bundle::{Bundle, BundleKey, PeerKey};
use super::congestion::Slots;
use crate::express::SHED;
use crate::flows::CROWD_STANDS_AFTER;
use crate::units::Time;

/// While pulls are held, a shard has at most about so many out. That keeps a host busy while more are asked for.
const HELD_WINDOW: usize = 512;
/// They leave once one part in so many of that is free.
const BATCH_PARTS: usize = 4;
/// A pull whose response has not begun in this time is with a slow handler or a dead peer, and no part of a crowd.
const LAPSES_AFTER: Duration = Duration::from_millis(50);
/// Among waiting pulls, each byte counts as a deadline that is so much later. So the shortest goes first, and none starves.
const DELAY_PER_BYTE: Duration = Duration::from_nanos(10);

#[derive(Default)]
pub struct Pulls {
    /// The first is the next to leave. Some may have ended.
    waiting: BTreeSet<(Time, BundleKey, PeerKey)>,
    /// Of the peers that have pulls out or waiting.
    peers: FxHashMap<PeerKey, Part>,
    /// The bundles that have left while pulls were held, and when each lapses.
    asked: VecDeque<(Time, BundleKey)>,
    out: usize,
    /// Since when each response has found the bulk lane crowded.
    crowded_since: Option<Time>,
    /// Since when pulls have been held. Those that were made before are a burst, and keep moving in the bulk lane.
    holds_since: Option<Time>,
    /// How long the latest response to arrive had taken since its request left.
    took: Duration,
}

#[derive(Default)]
struct Part {
    out: usize,
    /// Its latest waiting bundle, which further pulls may join.
    forming: Option<BundleKey>,
}

/// A bundle's part in [`Pulls`].
#[derive(Default)]
pub struct Claim {
    stage: Stage,
    /// How many of its calls count as out.
    calls: usize,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    New,
    Waiting,
    /// All of its open calls count.
    Asked,
    /// Only those count whose responses have begun.
    Lapsed,
}

impl Claim {
    pub fn is_waiting(&self) -> bool {
        self.stage == Stage::Waiting
    }
}

impl Pulls {
    /// The waiting bundle that a pull from `peer` may be able to join.
    pub fn forming(&self, peer: PeerKey) -> Option<BundleKey> {
        self.peers.get(&peer)?.forming
    }

    /// Brings the sum up to date with a bundle that has so many calls `open`, and so many responses `arriving`.
    pub fn recount(&mut self, (peer, claim): (PeerKey, &mut Claim), (open, arriving): (usize, usize)) {
        let calls = if claim.stage == Stage::Asked { open } else { arriving };
        let before = std::mem::replace(&mut claim.calls, calls);
        if calls != before {
            self.out = self.out + calls - before;
            self.change_part(peer, |part| part.out = part.out + calls - before);
            self.crowded_since = self.crowded_since.filter(|_| self.out > 0);
        }
    }

    fn change_part(&mut self, peer: PeerKey, change: impl FnOnce(&mut Part)) {
        let part = self.peers.entry(peer).or_default();
        change(part);
        if part.out == 0 && part.forming.is_none() {
            self.peers.remove(&peer);
        }
    }

    /// Whether a peer has less than half of an equal share of the window. A crowd from others must not hold it back.
    fn is_below_share(&self, peer: PeerKey) -> bool {
        self.peers.get(&peer).map_or(0, |part| part.out) < HELD_WINDOW / 2 / self.peers.len().max(1)
    }

    /// Takes a long response that `took` so long, and whether the bulk lane then had more messages than cores for them.
    pub fn on_response(&mut self, now: Time, took: Duration, is_crowded: bool) {
        self.took = took;
        self.crowded_since = is_crowded.then(|| self.crowded_since.unwrap_or(now));
        if self.crowded_since.is_some_and(|since| now >= since + CROWD_STANDS_AFTER) {
            self.holds_since.get_or_insert(now);
        }
    }

    #[inline]
    pub fn is_holding(&self) -> bool {
        self.holds_since.is_some()
    }

    #[inline]
    pub fn poll_timeout(&self) -> Time {
        self.asked.front().filter(|_| !self.waiting.is_empty()).map_or(Time::NEVER, |&(at, _)| at)
    }

    /// Whether the next pass has pulls to release.
    #[inline]
    pub fn has_room(&self) -> bool {
        self.is_holding() && self.out <= HELD_WINDOW - HELD_WINDOW / BATCH_PARTS && !self.waiting.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.peers.is_empty()
    }
}

impl<T> Caller<T> {
    /// Takes a bundle of pulls that could leave now. Returns whether it is to wait here instead.
    #[cold]
    pub(super) fn hold_pulls(&mut self, now: Time, key: BundleKey) -> bool {
        let Bundle { long: Some(long), class, peer, open, share, .. } = &mut self.bundles[key] else {
            return false;
        };
        let (pulls, Some(expected)) = (&mut self.pulls, class.pull) else { return false };
        pulls.holds_since.take_if(|_| pulls.waiting.is_empty() && pulls.out < HELD_WINDOW / 2);
        if long.claim.stage != Stage::New
            || pulls.holds_since.is_none_or(|since| class.deadline - class.timeout < since)
        {
            return false;
        }
        if pulls.is_below_share(*peer) {
            self.ask(now, key);
            return false;
        }
        long.claim.stage = Stage::Waiting;
        pulls.waiting.insert((class.deadline + DELAY_PER_BYTE * expected.bytes, key, *peer));
        pulls.change_part(*peer, |part| part.forming = Some(key));
        self.counters.pulls_held += open.len() as u64;
        // Short calls must not wait at a gate for calls that have not left.
        share.end_calls(0, [&mut self.peers.all[*peer].gate, &mut self.admission.shared]);
        self.hold_slots(key, |_| Slots::default());
        self.set_timer(now, key);
        true
    }

    /// Lets a batch of waiting pulls go on if there is room, and sheds those that would hardly end in time.
    #[inline]
    pub(super) fn release_pulls(&mut self, now: Time) {
        while let Some((_, key)) = self.pulls.asked.pop_front_if(|&mut (at, _)| at <= now) {
            self.set_claim(key, Stage::Lapsed);
        }
        if !self.pulls.has_room() {
            return;
        }
        while self.pulls.out < HELD_WINDOW
            && let Some((_, key, peer)) = self.pulls.waiting.pop_first()
        {
            self.pulls.change_part(peer, |part| _ = part.forming.take_if(|&mut latest| latest == key));
            let Some(Bundle { class, open, share, .. }) = self.bundles.get_mut(key) else { continue };
            if class.deadline - now < (2 * self.pulls.took).min(class.timeout / 3) {
                let open = *open;
                self.fail(key, open, &SHED);
                continue;
            }
            let theirs = &mut self.peers.all[peer];
            open.indexes().for_each(|_| share.add_call([&mut theirs.gate, &mut self.admission.shared]));
            theirs.unsent.push(key);
            self.ready.push(peer);
            self.ask(now, key);
        }
    }

    fn ask(&mut self, now: Time, key: BundleKey) {
        self.pulls.asked.push_back((now + LAPSES_AFTER, key));
        self.set_claim(key, Stage::Asked);
    }

    fn set_claim(&mut self, key: BundleKey, stage: Stage) {
        if let Some(Bundle { long: Some(long), open, peer, .. }) = self.bundles.get_mut(key) {
            long.claim.stage = stage;
            let arriving = long.receiving().len();
            self.pulls.recount((*peer, &mut long.claim), (open.len(), arriving));
        }
    }
}
