//! Whose turn it is to retry (rule R5).
//!
//! A channel whose bundles are overdue stands in one of two lines for the retry budget. One answer moves it, with all of its
//! bundles, from the line of the silent to the other.
//!
//! The budget bounds what a caller sends, and not what a server gets. A silent peer may only be paused or behind, and must then
//! read the retries of all its callers before any new call. So it is the channel that backs off, and not each bundle.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::time::Duration;

use super::Caller;
use super::bundle::{BundleKey, PeerKey, Stage};
use super::congestion::Slots;
use crate::express::caller::budget::Budget;
use crate::timers::TIMERS_PER_PASS;
use crate::units::Time;

/// A channel is silent once this many retries in a row have had no answer.
const SILENT_AFTER: u32 = 2;
/// The gap before a silent channel's next retry is as long as its silence, up to this. A call then waits under half a second for two more.
const MAX_GAP: Duration = Duration::from_millis(200);
/// It gets one more retry in each gap for so many open calls, since that adds little to what its server has of ours.
const CALLS_PER_RETRY: u32 = 32;
/// There is no gap this close to a deadline, so that a call succeeds if its peer returns while it may still start.
const LAST_MOMENTS: Duration = Duration::from_millis(140);

#[derive(Default)]
pub struct Retries {
    pub budget: Budget,
    /// The channels that answer, by their most urgent bundle's deadline. Then the silent ones, by when they may next retry.
    lines: [BTreeSet<(Time, PeerKey)>; 2],
}

/// One channel's retries, from its first timeout until it is heard and has none left to make.
#[derive(Default)]
pub struct Overdue {
    /// By their deadlines. Some may have moved on.
    bundles: BinaryHeap<Reverse<(Time, BundleKey)>>,
    /// Which line it is in, and where.
    place: Option<(bool, Time)>,
    /// The retries since its server was last heard, and when the first and the latest left.
    unanswered: u32,
    since: Time,
    latest: Time,
}

impl Overdue {
    pub fn is_silent(&self) -> bool {
        self.unanswered >= SILENT_AFTER
    }

    /// When the first of the retries left that make it silent.
    pub fn silent_since(&self) -> Option<Time> {
        self.is_silent().then_some(self.since)
    }
}

/// When a silent peer may next be tried for a call with this `deadline`, if the first and the `latest` of its unanswered tries left
/// then. It gets so many `shares` of a try in each gap.
pub fn backed_off((since, latest): (Time, Time), shares: u32, deadline: Time) -> Time {
    (deadline - LAST_MOMENTS).clamp(latest, latest + MAX_GAP.min(latest - since) / shares)
}

impl Retries {
    /// When the first retry may leave, and whose it is.
    #[inline]
    fn next(&self) -> Option<(Time, bool, (Time, PeerKey))> {
        let answering = self.lines[0].first().map(|&first| (self.budget.ready_at(false), false, first));
        let silent =
            self.lines[1].first().map(|&first| (self.budget.ready_at(true).max(first.0), true, first));
        silent.into_iter().chain(answering).min_by_key(|&(at, ..)| at)
    }

    #[inline]
    pub fn poll_timeout(&self, has_room: bool) -> Time {
        self.next().filter(|_| has_room).map_or(Time::NEVER, |(at, ..)| at)
    }
}

impl<T> Caller<T> {
    /// Has a bundle whose timeout has passed wait for its turn.
    pub(super) fn queue_retry(&mut self, now: Time, key: BundleKey) {
        let bundle = &mut self.bundles[key];
        let (Stage::Sent(flight), Some(link)) = (&mut bundle.stage, &mut self.peers.all[bundle.peer].link)
        else {
            return;
        };
        flight.is_overdue = true;
        // A parked bundle has lost only a poll. Thousands of those must not keep a lost one from its retry.
        let urgency = if flight.is_working() { now + crate::MAX_TIMEOUT } else { bundle.class.deadline };
        link.overdue.get_or_insert_default().bundles.push(Reverse((urgency, key)));
        let peer = bundle.peer;
        self.line_up(peer);
    }

    /// The silent peers that wait for a retry, and for how long each has been retried in vain.
    pub(super) fn silent_peers(&self, now: Time) -> impl Iterator<Item = (PeerKey, Duration)> {
        self.retries.lines[1].iter().filter_map(move |&(_, key)| {
            Some((key, now - self.peers.all.get(key)?.link.as_ref()?.overdue.as_ref()?.since))
        })
    }

    /// Takes a packet from a peer that has had timeouts.
    #[cold]
    pub(super) fn end_silence(&mut self, key: PeerKey) {
        if let Some(link) = &mut self.peers.all[key].link
            && link.overdue.take_if(|overdue| overdue.place.is_none()).is_none()
            && let Some(overdue) = &mut link.overdue
            && std::mem::take(&mut overdue.unanswered) >= SILENT_AFTER
        {
            self.line_up(key);
        }
    }

    /// Sends the retries whose turn has come. Silent peers go first while there are tokens to spare, which after an outage finds out
    /// at once who is back.
    #[inline]
    pub(super) fn send_retries(&mut self, now: Time) {
        for _ in 0..TIMERS_PER_PASS {
            let Retries { budget, lines } = &mut self.retries;
            let is_silent = lines[1].first().is_some_and(|&(at, _)| now >= at.max(budget.ready_at(true)))
                && (lines[0].is_empty() || budget.has_reserve());
            let line = &mut lines[usize::from(is_silent)];
            if line.is_empty()
                || now < budget.ready_at(is_silent)
                || !self.windows.controller.shared.has_room_to_retry()
            {
                return;
            }
            line.pop_first().into_iter().for_each(|(at, peer)| self.take_turn(now, peer, (is_silent, at)));
        }
    }

    /// Retries the most urgent bundle that is still overdue in a channel, which has just left this `place`.
    fn take_turn(&mut self, now: Time, peer: PeerKey, place: (bool, Time)) {
        let is_faulty = self.peers.all.get(peer).is_some_and(|peer| self.is_faulty(now, peer));
        let link = self.peers.all.get_mut(peer).and_then(|peer| peer.link.as_mut());
        // The place may be that of a channel which has gone.
        let Some(mut overdue) = link.and_then(|link| link.overdue.take_if(|it| it.place == Some(place)))
        else {
            return;
        };
        overdue.place = None;
        while let Some(Reverse((_, key))) = overdue.bundles.pop() {
            if self.retry(now, key, overdue.is_silent()) {
                // What is sent to a dead peer would hold its slots for a whole backoff.
                let calls = if is_faulty { 0 } else { self.bundles[key].open.len() as u32 };
                self.hold_slots(key, |slots| Slots { shared: calls, ..slots });
                self.retries.budget.spend(now);
                overdue.since = if overdue.unanswered == 0 { now } else { overdue.since };
                (overdue.unanswered, overdue.latest) = (overdue.unanswered.saturating_add(1), now);
                break;
            }
        }
        if let Some(link) = &mut self.peers.all[peer].link {
            link.overdue = Some(overdue);
        }
        self.line_up(peer);
    }

    /// Gives a channel the place that it should now have, if any.
    fn line_up(&mut self, key: PeerKey) {
        let shares = 1 + self.peers.all[key].gate.open / CALLS_PER_RETRY;
        let Some(link) = &mut self.peers.all[key].link else { return };
        let Some(overdue) = &mut link.overdue else {
            return;
        };
        // Heavy loss explains a silence.
        let tries = (
            if self.retries.budget.repairs_often() { overdue.latest } else { overdue.since },
            overdue.latest,
        );
        let place = overdue.bundles.peek().map(|&Reverse((deadline, _))| match overdue.is_silent() {
            true => (true, backed_off(tries, shares, deadline)),
            false => (false, deadline),
        });
        if let Some((is_silent, at)) = std::mem::replace(&mut overdue.place, place) {
            self.retries.lines[usize::from(is_silent)].remove(&(at, key));
        }
        if let Some((is_silent, at)) = place {
            self.retries.lines[usize::from(is_silent)].insert((at, key));
        }
    }
}
