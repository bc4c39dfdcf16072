//! Fairness grants (rule G6): a message that has had no new byte for a while gets one chunk, whatever its rank.

use std::time::Duration;

use super::Scheduler;
use crate::bulk::fairness::{
    FAIRNESS_AFTER, FAIRNESS_BURST, GRANTS_BYTES, LONGEST_ROUND, presumed_rate, shortest_gap, usual_gap,
};
use crate::units::{Chunk, Chunks, Priority, Tag, Time};
use crate::wire::Transmit;
use crate::wire::bulk::{GRANT_BYTES, Grant};

/// A run of fairness grants takes at most this much of their share, since short calls wait behind it.
const RUN_TIME: Duration = Duration::from_millis(2);
/// So many unanswered fairness grants in a row are repeated ahead of the line.
const MAX_REPEATS: u32 = 10;
/// Every message has a fairness grant within a round, which leaves room for repeats within the 500 ms that are promised.
const ROUND: Duration = Duration::from_millis(220);
/// Fairness grants are extra work for a host whose threads are late. So its round lasts this long for each message, up to
/// `LATE_ROUND`. While staged chunks are short of memory, any host waits for `LATE_ROUND`.
const LATE_ROUND_A_MESSAGE: Duration = Duration::from_micros(500);
const LATE_ROUND: Duration = Duration::from_millis(330);
/// While short calls fill the link, fairness grants take one part in so many of their usual share.
const SHUT_OUT_PARTS: u32 = 4;

impl Scheduler {
    /// Asks for one chunk of the message that has waited longest, and of others of its flow whose fairness grants are near. They
    /// have the top priority, and so get through when short calls fill the link.
    pub(super) fn write_fairness_grants(&mut self, now: Time, buffer: &mut [u8]) -> Option<Transmit> {
        while now >= self.fairness_shaper.empty_at() {
            let (due_of, due_by) = (|tag| Some(self.messages.get(&tag)?.fairness_due), now - self.patience());
            let tag = self.repeats.pop(now, due_of).or_else(|| self.fairness_timers.pop(due_by, due_of))?;
            let Some(mut run) = self.write_fairness_grant(now, tag, buffer) else { continue };
            while self.messages[&tag].unanswered_fairness == 1
                && !self.may_be_shut_out
                && run.bytes + GRANT_BYTES <= GRANTS_BYTES.min(buffer.len())
                && self.fairness_shaper.empty_at() < now + RUN_TIME
                && let Some(&(due, next)) = self.flows[&self.messages[&tag].flow].fairness_queue.first()
                && due <= due_by + (FAIRNESS_AFTER + (now - due_by)) / 4
                && self.messages[&next].identity.local == run.from
            {
                run.bytes +=
                    self.write_fairness_grant(now, next, &mut buffer[run.bytes..]).map_or(0, |one| one.bytes);
            }
            return Some(run);
        }
        None
    }

    /// When there may next be a fairness grant to give.
    pub(super) fn next_fairness_at(&mut self) -> Time {
        let due_of = |tag| Some(self.messages.get(&tag)?.fairness_due);
        let first = self.fairness_timers.next(due_of);
        let first = if first == Time::NEVER { first } else { first + self.patience() };
        first.min(self.repeats.next(due_of)).max(self.fairness_shaper.empty_at())
    }

    fn is_late(&self) -> bool {
        self.controller.estimate().lateness > FAIRNESS_BURST / 2
    }

    /// Every message has a fairness grant within this time. Long paths and losses shorten it, to leave time for repeats.
    fn fairness_round(&self) -> Duration {
        let estimate = self.controller.estimate();
        let round = if self.is_late() { LATE_ROUND } else { ROUND };
        round
            .div_f64(1.0 + 8.0 * estimate.loss)
            .saturating_sub(4 * estimate.round_trip)
            .max(3 * FAIRNESS_AFTER)
    }

    /// How long after a fairness grant of `bytes` the next may come.
    fn fairness_gap(&self, bytes: usize) -> Duration {
        let rate = self.controller.estimate().rate;
        let presumed = presumed_rate(self.known_rate, rate);
        let parts = match (self.is_late(), self.may_be_shut_out) {
            (false, false) => 1,
            (true, _) => 2,
            (false, true) => SHUT_OUT_PARTS,
        };
        let usual = usual_gap(rate.unwrap_or(presumed), bytes) * parts;
        usual
            .min(self.fairness_round() / self.messages.len().max(1) as u32)
            .max(shortest_gap(presumed, bytes))
    }

    /// How much longer than usual a message waits for its fairness grant at a late host. Many then need none.
    fn patience(&self) -> Duration {
        if !self.is_late() {
            return Duration::ZERO;
        }
        let messages = self.messages.len() as u32;
        let round = self.fairness_round().min(LATE_ROUND_A_MESSAGE * messages);
        round.saturating_sub(FAIRNESS_AFTER + self.fairness_gap(self.packet_bytes) * messages)
    }

    /// Sets a message's next fairness grant, and writes its grant unless it has had a byte since this one was set.
    fn write_fairness_grant(&mut self, now: Time, tag: Tag, buffer: &mut [u8]) -> Option<Transmit> {
        let (gap, round) = (self.fairness_gap(self.messages.get(&tag)?.chunk_bytes()), self.fairness_round());
        let message = self.messages.get_mut(&tag)?;
        let flow = self.flows.get_mut(&message.flow)?;
        flow.fairness_queue.remove(&(message.fairness_due, tag));
        let has_moved = message.progress_at > std::mem::replace(&mut message.fairness_at, now);
        // A sender that has gone is asked about one message at a time. Its others become unresponsive unasked.
        let is_skipped = flow.is_gone(now) && now < flow.fairness_at + FAIRNESS_AFTER;
        message.unanswered_fairness += u32::from(!has_moved);
        let chunk = message.board.any_missing().filter(|_| !has_moved && !is_skipped);
        if chunk.is_some() && message.unanswered_fairness <= MAX_REPEATS {
            // If the flow's others come, this one's fairness grants were lost.
            let is_unlucky = message.unanswered_fairness > 1 && now < flow.heard_at + FAIRNESS_AFTER;
            let wait = flow.rtt.upper().max(FAIRNESS_AFTER / if is_unlucky { 3 } else { 1 });
            self.repeats.set(
                tag,
                &mut message.fairness_due,
                now + wait + 2 * self.readers[message.flow.1].lag,
            );
        } else {
            let due = if has_moved { message.progress_at } else { now } + FAIRNESS_AFTER;
            self.fairness_timers.set(tag, &mut message.fairness_due, due);
            flow.fairness_queue.extend(has_moved.then_some((due, tag)));
        }
        let Some(chunk) = chunk else {
            self.rebook(tag);
            return None;
        };

        // A line that has fallen behind goes twice as fast.
        let is_overdue = message.unanswered_fairness == 1
            && now > message.progress_at + LONGEST_ROUND.max(round + FAIRNESS_AFTER / 2);
        let gap = if is_overdue { gap / 2 } else { gap };
        self.fairness_shaper.charge(now, gap, FAIRNESS_BURST + self.controller.estimate().lateness);
        self.counters.fairness_grants_sent += 1;
        flow.fairness_at = now;
        flow.asked_at.get_or_insert(now);
        flow.unanswered_fairness += 1;
        let path = match message.unanswered_fairness {
            1 => flow.steering.settled(),
            _ => flow.steering.on_timeout(now, now - FAIRNESS_AFTER, &self.paths),
        };
        // Without room for the chunk the fairness grant is a probe, which still shows whether the sender is there.
        let has_room = message.staged().is_none_or(|allowance| {
            let (end, can_wait) =
                (message.identity.layout.bytes(chunk).end, now < message.progress_at + LATE_ROUND);
            self.buffers.stage(&message.identity, allowance, end, can_wait)
        });
        let (chunks, priority) = match has_room {
            true => (Chunks::run(chunk, 1), Priority::TOP),
            false => (Chunks { first: Chunk(0), bits: 0 }, Priority::SCHEDULED),
        };
        let grant = Grant::new(message.board.take_number(), chunks, priority, path);
        message.fairness_grant = Some((grant.number, now));
        let transmit = message.write_grant(grant, buffer);
        self.rebook(tag);
        Some(transmit)
    }
}
