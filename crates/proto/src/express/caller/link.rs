//! A shard's channel to one peer: which of its bundles are open, and which the server has yet to be told have ended.
//!
//! What must stay true: no number is given twice, and neither a floor nor an ack covers a bundle that is open.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::bundle::BundleKey;
use super::directory::{Directory, Session};
use super::leases::Lease;
use super::pace::Pace;
use super::prober::Prober;
use super::pulls::Record;
use super::retries::Overdue;
use super::terms::Checks;

use crate::config::Config;
use crate::express::channel::{Addressing, Channel};
use crate::express::outbox::Outbox;
use crate::express::tokens::Tokens;
use crate::express::{MAX_BUNDLES, channel_of};
use crate::ranges::Ranges;
use crate::units::{Priority, Seq, Time};
use crate::wire::bundle::{Frame, Mask, Says};

/// When so many calls have ended behind one that is still open, the server is told, so that it can free their answers.
const ACK_AFTER_CALLS: usize = 256;

/// The same for long responses, which are dearer to keep.
const ACK_AFTER_LONG_RESPONSES: usize = 16;

pub struct Link {
    pub channel: Channel,
    pub session: Arc<Session>,

    /// When the server last welcomed or answered this shard.
    pub heard_at: Time,
    /// When a bundle was last polled whose responses were all in the bulk lane.
    pub polled_at: Time,
    pub pulls: Record,
    /// `None` unless the server takes pages.
    pub lease: Option<Box<Lease>>,
    pub pace: Pace,
    pub overdue: Option<Box<Overdue>>,
    /// How long the server last said that a call had waited there.
    pub stated_wait: Duration,
    /// A reset has hinted that the server lacks the session. Only a welcome clears that.
    pub is_doubted: bool,
    /// It has tried to move to a later session, and could not.
    pub stays: bool,
    /// The server has asked for fewer pushes than one with time and room takes.
    pub is_crowded: bool,
    pub checks: Checks,
    next: Seq,
    /// In the order of their numbers.
    open: VecDeque<(Seq, BundleKey)>,
    /// The calls that have ended above the floor, and how many they are.
    unacknowledged: (Ranges, usize),
    /// How many long responses have come since the last ack.
    long_responses: usize,
    /// The latest floor that a new bundle or an ack has carried.
    told: Seq,
}

/// What is left of a [`Link`] whose peer [sleeps](super::sleepers).
pub struct DormantLink {
    channel: Channel,
    session: Arc<Session>,
    pub heard_at: Time,
    next: Seq,
    is_doubted: bool,
    prober: Option<Box<Prober>>,
}

impl DormantLink {
    pub fn wake(self) -> Link {
        let Self { channel, session, heard_at, next, is_doubted, prober } = self;
        let mut link = Link { next, is_doubted, ..Link::new(heard_at, channel, session) };
        link.checks.prober = prober;
        link
    }
}

impl Link {
    /// `None` if this shard has had its channel of the session before.
    pub fn open(
        now: Time,
        peer: SocketAddr,
        session: Arc<Session>,
        (config, directory): (&Config, &Directory),
    ) -> Option<Self> {
        session.take_channel(config.partition).then_some(())?;
        let (name, secret) = channel_of(session.name, &session.secret, config.partition);
        let tokens = Tokens::new(now, directory.own_addresses.clone());
        let (addressing, ours) = (Addressing::Caller(tokens), config.parameters_for(peer));
        let mut channel = Channel::new(
            addressing,
            name,
            (None, peer),
            (session.credential.id, secret),
            ours,
            session.theirs,
        );
        session.findings.apply(&mut channel);
        Some(Self::new(now, channel, session))
    }

    /// For one that has no open bundle.
    pub fn sleep(self) -> DormantLink {
        let Self { channel, session, heard_at, next, is_doubted, checks, .. } = self;
        DormantLink { channel, session, heard_at, next, is_doubted, prober: checks.prober }
    }

    fn new(now: Time, channel: Channel, session: Arc<Session>) -> Self {
        let (pace, overdue, is_doubted, stays, next, unacknowledged) = Default::default();
        Self {
            channel,

            session,
            heard_at: now,
            polled_at: Time(0),
            pulls: Record::default(),
            lease: None,
            pace,
            overdue,
            stated_wait: Duration::ZERO,
            is_doubted,
            stays,
            checks: Checks::default(),
            is_crowded: false,
            next,
            // Most peers of a large fleet never have two (P116).
            open: VecDeque::with_capacity(1),
            unacknowledged,
            long_responses: 0,
            told: Seq(0),
        }
    }

    /// Whether a call that may run only once can be trusted to it `as_of` then (rule S5).
    pub fn is_trusted(&self, as_of: Time) -> bool {
        self.is_known() && self.session.trust.holds(as_of)
    }

    /// Whether nothing has hinted that its server lacks the session, or has closed.
    pub fn is_known(&self) -> bool {
        !self.is_doubted && !self.session.goodbye.has_come()
    }

    /// Whether another shard has since made a session with the same peer.
    pub fn is_superseded(&self) -> bool {
        !self.stays && self.session.is_superseded.load(Relaxed)
    }

    /// Whether a further bundle must wait for one to end.
    pub fn is_full(&self) -> bool {
        self.open.len() >= MAX_BUNDLES / 2
    }

    /// Gives a bundle of so many `calls` its numbers, and returns the first.
    pub fn number(&mut self, bundle: BundleKey, calls: usize) -> Seq {
        let first = self.next;
        self.open.push_back((first, bundle));
        (self.next, self.told) = (Seq(first.0 + calls as u64), self.floor());
        first
    }

    #[inline]
    pub fn find(&self, first: Seq) -> Option<BundleKey> {
        Some(self.open[self.position(first)?].1)
    }

    /// The open bundle that has the call with this number, and the call's index there. `calls` says how many calls a bundle has.
    pub fn find_call(&self, seq: Seq, calls: impl FnOnce(BundleKey) -> usize) -> Option<(BundleKey, usize)> {
        let (first, bundle) =
            self.open[self.open.partition_point(|&(first, _)| first <= seq).checked_sub(1)?];
        Some((bundle, (seq.0 - first.0) as usize)).filter(|&(_, index)| index < calls(bundle))
    }

    /// How many numbers it has given.
    pub fn calls_so_far(&self) -> u64 {
        self.next.0
    }

    /// Every call below this has ended.
    pub fn floor(&self) -> Seq {
        self.open.front().map_or(self.next, |&(first, _)| first)
    }

    pub fn bundles(&self) -> impl ExactSizeIterator<Item = BundleKey> {
        self.open.iter().map(|&(_, bundle)| bundle)
    }

    /// Tells the server that every call below the floor has ended. That also confirms a session which has had no call (rule S4).
    pub fn acknowledge(&self, outbox: &mut Outbox) {
        let ack = Frame { first: Seq(0), mask: Mask::NONE, says: Says::Ack { end: self.floor() } };
        outbox.say(self.channel.id, Priority::TOP, ack);
    }

    /// Notes that so many long responses have come, and whether their bundle `awaits_more`. Returns whether an ack is due.
    pub fn count_long_responses(&mut self, responses: usize, awaits_more: bool) -> bool {
        self.long_responses += responses;
        let is_last = self.open.len() == 1 && !awaits_more;
        let is_due = self.long_responses >= if is_last { 1 } else { ACK_AFTER_LONG_RESPONSES };
        self.long_responses *= usize::from(!is_due);
        is_due
    }

    /// Notes that a bundle has ended. The next floor tells the server, unless it `may_still_run` there.
    #[inline]
    pub fn close(&mut self, (first, calls): (Seq, usize), may_still_run: bool, outbox: &mut Outbox) {
        self.position(first).and_then(|at| self.open.remove(at));
        let may_still_run =
            may_still_run || self.open.is_empty() && std::mem::take(&mut self.long_responses) > 0;
        let (floor, (ended, count)) = (self.floor(), &mut self.unacknowledged);
        if first < floor && !may_still_run {
            ended.remove(0..floor.0);
            return;
        }
        ended.insert(first.0..first.0 + calls as u64);
        if first < floor {
            ended.insert(0..floor.0);
        }
        *count += calls;
        if may_still_run || *count >= ACK_AFTER_CALLS {
            self.tell(outbox);
        }
    }

    /// Whether the server may not know that the bundle which began at `first` has ended.
    pub fn is_untold(&self, first: Seq) -> bool {
        first >= self.told
            && (first < self.floor() || self.unacknowledged.0.iter().any(|it| it.contains(&first.0)))
    }

    /// Tells the server of every bundle that has ended.
    pub fn tell(&mut self, outbox: &mut Outbox) {
        let (floor, (mut ended, _)) = (self.floor(), std::mem::take(&mut self.unacknowledged));
        if std::mem::replace(&mut self.told, floor) < floor {
            ended.insert(0..floor.0);
        }
        for range in ended.iter() {
            let says = Says::Ack { end: Seq(range.end) };
            outbox.say(
                self.channel.id,
                Priority::TOP,
                Frame { first: Seq(range.start), mask: Mask::NONE, says },
            );
        }
    }

    /// Tells the server again of the calls that have ended just before and after an open bundle, which has these `numbers`.
    pub fn tell_around(&self, numbers: Range<Seq>, outbox: &mut Outbox) {
        let Some(at) = self.position(numbers.start) else { return };
        let before = Seq(0)..if at == 0 { numbers.start } else { Seq(0) };
        let after = numbers.end..self.open.get(at + 1).map_or(self.next, |&(first, _)| first);
        for Range { start: first, end } in [before, after].into_iter().filter(|ended| !ended.is_empty()) {
            outbox.say(
                self.channel.id,
                Priority::TOP,
                Frame { first, mask: Mask::NONE, says: Says::Ack { end } },
            );
        }
    }

    #[inline]
    fn position(&self, first: Seq) -> Option<usize> {
        match self.open.front()? {
            &(oldest, _) if oldest == first => Some(0),
            _ => self.open.binary_search_by_key(&first, |&(first, _)| first).ok(),
        }
    }
}
