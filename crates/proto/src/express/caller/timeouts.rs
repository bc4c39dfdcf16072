//! What a shard's timers do: probe a bundle, and end a call at its deadline.

use super::bundle::{Bundle, BundleKey, Stage};
use super::congestion::Slots;
use crate::express::caller::rto::{MAX_BACKOFF, MAX_RTO};
use crate::failure::{Doubt, Failure, Refusal};
use crate::timers::TIMERS_PER_PASS;
use crate::units::Time;

use super::{Caller, Timer, due_of};

impl<T> Caller<T> {
    /// Fires what was due `at` the last read.
    pub(super) fn handle_timeout(&mut self, at: Time, now: Time) {
        for _ in 0..TIMERS_PER_PASS {
            match self.timers.pop(at, due_of(&self.bundles, &self.peers, &self.holds, self.ticks_at)) {
                Some(Timer::Bundle(key)) => self.review_bundle(now, key),
                Some(Timer::Peer(key)) => self.review_peer(now, key),
                Some(Timer::Sleeper(channel)) => self.peers.forget_sleeper(channel),
                Some(Timer::Held(call)) => self.end_held(call, Refusal::Expired),
                Some(Timer::Monitor) => self.tick(now),
                None => return,
            }
        }
    }

    /// Does what a bundle's timer was set for, if that is still due.
    pub(super) fn review_bundle(&mut self, now: Time, key: BundleKey) {
        if self.end_if_never_opened(key) {
            return;
        }
        self.report_overdue(now, key);
        let bundle = &mut self.bundles[key];
        let (peer, open) = (&self.peers.all[bundle.peer], bundle.open);
        bundle.due = Time::NEVER;
        match (&bundle.stage, &peer.link) {
            (Stage::Forming(..) | Stage::Returned(_), _) if now >= bundle.leave_by() => {
                let refusal = peer.trouble().unwrap_or(Refusal::Expired);
                return self.fail(key, open, &Failure::NotExecuted(refusal));
            }
            (Stage::Sent(_), _) if now >= bundle.last_deadline => {
                self.on_expiry(now, key);
                self.explain_deadline(now, key);
                return self.fail(key, open, &Failure::Unknown(Doubt::TimedOut));
            }
            (Stage::Sent(_), Some(link)) if now >= bundle.last_chance(link) => {
                self.on_expiry(now, key);
                return self.withdraw(now, key, Refusal::Expired);
            }

            (Stage::Sent(flight), Some(link)) if now >= flight.probe_at(&self.rto, link, bundle.class) => {
                let (polls, only_receives) = (flight.polls(), flight.only_receives());
                self.hold_slots(key, |slots| Slots { shared: 0, ..slots });
                if polls {
                    if only_receives {
                        let peer = &mut self.peers.all[self.bundles[key].peer];
                        peer.link.iter_mut().for_each(|link| link.polled_at = now);
                    }
                    self.counters.probes_sent += 1;
                    self.with_flight(now, key, |flight, sender| flight.probe(sender));
                } else {
                    self.queue_retry(now, key);
                }
            }
            _ => {}
        }
        self.set_timer(now, key);
        self.give_up_if_silent(now, key);
    }

    /// Retries a bundle whose turn has come, unless it has moved on or its timeout has grown meanwhile. Returns whether it did.
    pub(super) fn retry(&mut self, now: Time, key: BundleKey, peer_is_silent: bool) -> bool {
        let Some(Bundle { stage: Stage::Sent(flight), peer, class, .. }) = self.bundles.get_mut(key) else {
            return false;
        };
        let Some(link) =
            self.peers.all[*peer].link.as_ref().filter(|_| std::mem::take(&mut flight.is_overdue))
        else {
            return false;
        };
        // Its answer may lie in our own socket.
        let due = flight.probe_at(&self.rto, link, *class) + self.socket_wait;
        if now < due {
            // A long timeout may fall long before it has passed.
            self.timers.advance(Timer::Bundle(key), &mut self.bundles[key].due, due.min(now + MAX_BACKOFF));
            return false;
        }
        let (peer, is_ignored, tried_at, age) =
            (*peer, flight.is_silent(), flight.active_at, now - flight.left_at);
        self.steer(now, peer, tried_at);
        self.with_flight(now, key, |flight, sender| flight.probe(sender));
        self.counters.probes_sent += 1;
        self.counters.retries_sent += 1;
        if peer_is_silent || is_ignored {
            // Congestion loses one bundle's tries again and again too.
            let is_congested = self.windows.controller.shared.is_congested(now);
            self.knock(now, peer, (age, is_ignored && !is_congested));
        }
        self.set_timer(now, key);
        true
    }

    /// Makes sure that a bundle's timer fires in time for the next thing that it has to do.
    #[inline]
    pub(super) fn set_timer(&mut self, now: Time, key: BundleKey) {
        let bundle = &mut self.bundles[key];
        let at = match (&bundle.stage, &self.peers.all[bundle.peer].link) {
            (Stage::Forming(..) | Stage::Returned(_), _) => bundle.leave_by(),
            (Stage::Sent(flight), Some(link)) => {
                let at = flight.probe_at(&self.rto, link, bundle.class).min(bundle.last_chance(link));
                // A longer timeout may fall long before it has passed. A hold does not.
                let review_at = (now + MAX_RTO).max(flight.held_until(bundle.class.held_ms));
                if flight.is_working() || flight.is_overdue { at } else { at.min(review_at) }
            }

            _ => now + self.rto.timeout().max(MAX_BACKOFF),
        };
        self.timers.advance(Timer::Bundle(key), &mut bundle.due, at.min(bundle.last_deadline));
    }
}
