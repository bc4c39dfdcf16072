//! Policy: how fast nudges go, and at which level (rule G5).
//!
//! A nudge is a single chunk, outside the budget, that keeps a waiting message moving or finds out whether a silent
//! sender is back. Those that are due go in runs, a sender at a time, so that they share sends both ways. Their pace
//! rises with the number of messages, so that all have had a turn before the first is due again.

use std::net::SocketAddr;
use std::time::Duration;

use super::gate::SHUT_AFTER;
use super::inbound::{Ask, NUDGE_AFTER};
use super::path::NUDGE_RUN;
use super::{InboundKey, Receiver};
use crate::bulk::Shared;
use crate::bulk::plan::relist;
use crate::units::{Priority, Rate, Time};

/// While few messages wait, their nudges go at this part of the link's rate,
const USUAL_PART: f64 = 0.125;
/// but no more than this many a second. A lone nudge costs the threads on its way a third of what a full batch does.
const USUAL_A_SECOND: usize = 30_000;

/// A sweep is one nudge for each message. When many wait, their nudges share sends, and the pace rises so that a
/// sweep takes this long.
const SWEEP: Duration = Duration::from_millis(48);
/// It rises to no more than this part of what really arrives, which a slow host keeps below the link's rate,
const MAX_PART: f64 = 1.0 / 3.0;
/// and to no more than this many a second, since this thread may be what the backlog is waiting for.
const MAX_A_SECOND: usize = 70_000;
/// With more messages than this, even that pace cannot keep stalls short. Trying would cost calls their deadlines,
/// which is worse, so the limit is then lower.
const SWAMPED_MESSAGES: usize = 6_000;
const SWAMPED_A_SECOND: usize = 45_000;

/// Whatever those limits say, no sweep takes longer than this,
const LONGEST_SWEEP: Duration = Duration::from_millis(250);
/// and one is reckoned at this many bytes at least. A link that has carried only nudges measures as slow as they
/// are, and that must not slow them further.
const MIN_SWEEP_BYTES: usize = 24_000;

/// How many nudges may go ahead of their pace.
const BURST_PACKETS: u32 = 16;
/// What a knock counts for against the pace. That is less than a chunk, since most knocks bring only a `READY`.
const KNOCK_BYTES: usize = 512;
/// A run of one sender's nudges takes no longer than this at their pace.
const MAX_RUN_TIME: Duration = Duration::from_millis(2);
/// While short calls fill the link, they fall behind by all the time that nudges take of it. The pace is then the one
/// at which they have fallen one sweep behind after this long, so that neither kind waits much longer than the other.
const SHUT_FOR: Duration = Duration::from_secs(1);

impl Receiver {
    /// The pace of nudges, as the rate of the chunks that they ask for.
    fn nudge_rate(&self, mtu: usize) -> Rate {
        let bytes = self.messages.len() * mtu;
        let least = Rate::of(bytes.max(MIN_SWEEP_BYTES), LONGEST_SWEEP);
        let Some(link) = self.budget.rate() else { return least };
        let a_second = |packets| Rate::of(packets * mtu, Duration::from_secs(1));
        let usual = link.times(USUAL_PART).min(a_second(USUAL_A_SECOND));
        let cap = if self.messages.len() > SWAMPED_MESSAGES { SWAMPED_A_SECOND } else { MAX_A_SECOND };
        let most = self.budget.measured_rate().unwrap_or(link).times(MAX_PART).min(a_second(cap));
        let rate = Rate::of(bytes, SWEEP).min(most).max(usual);
        let fair = || link.times(link.time_for(bytes).div_duration_f64(SHUT_FOR).sqrt());
        if self.gate.is_shut() { rate.min(fair()) } else { rate }.max(least)
    }

    /// How much earlier than usual a new message is first due. Otherwise thousands that came together would be
    /// due together, and the last of them would wait for a whole sweep on top of the usual time.
    pub(super) fn nudge_lead(&self, mtu: usize) -> Duration {
        self.nudge_rate(mtu).time_for(self.messages.len() * mtu).min(NUDGE_AFTER * 3 / 4)
    }

    /// Puts a message at the back of the line for nudges, or at the front if it may `keep_place` from its last turn.
    pub(super) fn queue_nudge(&mut self, now: Time, key: InboundKey, keep_place: bool) {
        let message = &mut self.messages[key];
        let peer = message.identity.peer;
        message.nudge_at = Time::NEVER;
        let Some(path) = self.paths.get_mut(&peer) else { return };
        match keep_place {
            true => path.due_nudges.push_front((Time(0), key)),
            false => path.due_nudges.push_back((now, key)),
        }
        if keep_place || path.nudge_turn.is_none() {
            self.line_up(now, peer);
        }
    }

    pub(super) fn on_nudge_answered(&mut self, now: Time, peer: SocketAddr) {
        let Some(path) = self.paths.get_mut(&peer) else { return };
        path.on_nudge_answered();
        if path.nudge_turn > Some(now) {
            self.line_up(now, peer);
        }
    }

    /// Brings a sender's place among those that wait for a run of nudges up to date.
    fn line_up(&mut self, now: Time, peer: SocketAddr) {
        let Some(path) = self.paths.get_mut(&peer) else { return };
        let new = path.next_nudge_turn(now);
        let old = std::mem::replace(&mut path.nudge_turn, new);
        relist(&mut self.nudge_turns, old.map(|at| (at, peer)), new.map(|at| (at, peer)));
    }

    pub(super) fn send_nudges(&mut self, now: Time, shared: &mut Shared) {
        while let Some(&(turn, peer)) = self.nudge_turns.first() {
            let rate = self.nudge_rate(shared.config.mtu);
            let packet = rate.time_for(shared.config.mtu);
            let run = (MAX_RUN_TIME.div_duration_f32(packet) as usize).clamp(1, NUDGE_RUN);
            // Nudges that were charged while the rate seemed far lower must not hold up these.
            self.nudge_pacer.forgive_beyond(now + packet * (BURST_PACKETS + run as u32));
            let ready_at = self.nudge_pacer.ready_at(packet * BURST_PACKETS).max(turn);
            if ready_at > now {
                self.paced_until = ready_at;
                return;
            }
            let bytes = self.nudge_run(now, peer, run, shared);
            self.nudge_pacer.charge(now, bytes, rate);
            self.line_up(now, peer);
        }
    }

    /// Nudges up to `most` of one sender's messages. Returns how many bytes that counts for.
    fn nudge_run(&mut self, now: Time, peer: SocketAddr, most: usize, shared: &mut Shared) -> usize {
        let (mut sent, mut bytes) = (0, 0);
        while let Some(path) =
            self.paths.get_mut(&peer).filter(|path| sent < most && path.nudge_room(now) > 0)
            && let Some((_, key)) = path.due_nudges.pop_front()
        {
            // It may have been granted to in earnest while it was in line.
            let Some(message) = self.messages.get_mut(key).filter(|message| message.nudge_at == Time::NEVER)
            else {
                continue;
            };
            message.nudge_at = now;
            if message.ledger.oldest().is_none() {
                path.on_nudge(now);
                bytes += self.nudge(now, key, shared);
                sent += 1;
            }
            self.settle(key);
        }
        bytes
    }

    fn nudge(&mut self, now: Time, key: InboundKey, shared: &mut Shared) -> usize {
        let (priority, patience) = (self.nudge_level(now, key), self.patience(key));
        let message = &mut self.messages[key];
        let bytes = message.grant(now, Ask { count: 1, priority, nudge: true, patience }, shared);
        shared.counters.nudges_sent += 1;
        if message.knocks.is_knocking() { KNOCK_BYTES } else { bytes }
    }

    /// The level for a message's next nudge. That is a scheduled one while those seem open and its last nudge was
    /// answered. Otherwise it is the top level, where short calls cannot starve it. But a message that still has time
    /// for another nudge may spend every other one on trying the scheduled levels.
    fn nudge_level(&mut self, now: Time, key: InboundKey) -> Priority {
        let seem_open = self.scheduled_levels_seem_open(now);
        let message = &mut self.messages[key];
        let has_time = now < message.progress_at + NUDGE_AFTER / 2;
        let scheduled = std::mem::take(&mut message.tries_scheduled)
            || (seem_open && !message.knocks.is_in_vain())
            || (has_time && message.strikes % 2 == 1 && self.may_try_scheduled(now));
        if scheduled { Priority::TOP_SCHEDULED } else { Priority::TOP }
    }

    /// A sender that was silent has answered, but at the top level or very late. That does not show that scheduled
    /// data gets through, so the message's next nudge comes early and finds out.
    pub(super) fn try_scheduled_soon(&mut self, now: Time, key: InboundKey) {
        if self.may_try_scheduled(now) {
            let message = &self.messages[key];
            let wait = self.delays.silence(self.base_rtt(message), message.strikes).min(NUDGE_AFTER / 8);
            (self.messages[key].tries_scheduled, self.messages[key].nudge_at) = (true, now + wait);
        } else {
            self.some_await_a_try = true;
        }
    }

    /// Another message's try has got through, so those that had to wait for it need not wait for their next turns.
    #[cold]
    pub(super) fn follow_a_try(&mut self, now: Time) {
        self.some_await_a_try = false;
        let waiting = self.messages.iter().filter(|(_, message)| {
            message.strikes > 0 && !message.knocks.is_in_vain() && message.nudge_at != Time::NEVER
        });
        for key in waiting.map(|(key, _)| key).collect::<Vec<_>>() {
            self.try_scheduled_soon(now, key);
            self.settle(key);
        }
    }

    fn scheduled_levels_seem_open(&self, now: Time) -> bool {
        now < self.delays.served_at(Priority::TOP_SCHEDULED) + SHUT_AFTER
    }

    /// Whether a nudge may try the scheduled levels now. If it may, that try is counted as made.
    fn may_try_scheduled(&mut self, now: Time) -> bool {
        let may_try = self.scheduled_levels_seem_open(now) || now >= self.gate.next_try();
        if may_try {
            self.gate.on_try(now);
        }
        may_try
    }
}
