//! The three kinds of grant: scheduled (rule G3), probe (rule G5) and fairness (rule G6).

use super::window::{INITIAL_BYTES, Window};
use super::{FlowKey, Scheduler};
use crate::bulk::fairness::{FAIRNESS_AFTER, FAIRNESS_BURST, fairness_gap};
use crate::units::{Chunk, Chunks, Priority, Tag, Time};
use crate::wire::Transmit;
use crate::wire::bulk::{BARE_BYTES, Grant};

/// So many flows get credit at once. Beside TCP, an endpoint takes the share of that many connections.
pub(in crate::bulk) const ACTIVE_FLOWS: usize = 8;

impl Scheduler {
    /// Writes the next grant, of at most [`GRANT_BYTES`](crate::GRANT_BYTES).
    pub fn poll_transmit(&mut self, now: Time, buffer: &mut [u8]) -> Option<Transmit> {
        let transmit = self
            .write_probe(buffer)
            .or_else(|| self.write_fairness_grant(now, buffer))
            .or_else(|| self.write_scheduled_grant(now, buffer))?;
        self.counters.packets_sent += 1;
        Some(transmit)
    }

    fn write_probe(&mut self, buffer: &mut [u8]) -> Option<Transmit> {
        loop {
            let Some(message) = self.messages.get_mut(&self.probes.pop_front()?) else { continue };
            self.counters.bulk_probes_sent += 1;
            let (number, chunks) = (message.board.take_number(), Chunks { first: Chunk(0), bits: 0 });
            let path = self.flows[&message.flow].steering.current();
            return Some(
                message.write_grant(Grant { number, chunks, priority: Priority::SCHEDULED, path }, buffer),
            );
        }
    }

    /// Asks for one chunk of the message that has waited longest. It has the top priority, and so gets through when
    /// short calls fill the link. It is outside the windows and the scoreboard: if it is lost, the next turn comes.
    fn write_fairness_grant(&mut self, now: Time, buffer: &mut [u8]) -> Option<Transmit> {
        let messages = self.messages.len();
        while now >= self.fairness.empty_at() {
            let tag = self.fairness_timers.pop(now, |tag| Some(self.messages.get(&tag)?.fairness_due))?;
            let message = self.messages.get_mut(&tag)?;
            // One whose chunk is lost keeps its lead over those that have waited less.
            let ready_at = message.progress_at.max(message.turn_at) + FAIRNESS_AFTER;
            let is_starved = now >= ready_at && message.fairness_due >= message.progress_at + FAIRNESS_AFTER;
            let next_turn = if is_starved { message.fairness_due + FAIRNESS_AFTER } else { ready_at };
            self.fairness_timers.set(tag, &mut message.fairness_due, next_turn);
            let Some(chunk) = message.board.any_missing().filter(|_| is_starved) else { continue };

            if let Some(allowance) = message.staged() {
                let end = message.identity.layout.bytes(chunk).end;
                self.buffers.set(&message.identity, allowance, end.max(allowance.bytes()));
            }
            let mut gap =
                fairness_gap(self.known_rate.or(self.pacer.estimate()), message.chunk_bytes(), messages);
            if self.may_be_shut_out {
                // Short calls fill the link, and these chunks delay them. So a round is spread over three turns' time.
                gap = (3 * FAIRNESS_AFTER / messages as u32).clamp(gap, 6 * gap);
            }
            self.fairness.charge(now, gap, FAIRNESS_BURST);
            // These chunks time no round trip. If they used up a low pace, nothing would ever raise it again.
            if self.credit_bytes > 0 {
                self.pacer.on_grant(now, message.chunk_bytes());
            }
            self.counters.fairness_grants_sent += 1;
            let steering = &mut self.flows.get_mut(&message.flow)?.steering;
            let path = match message.unanswered_turns {
                0 => steering.settled(),
                _ => steering.on_timeout(now, now - FAIRNESS_AFTER, &self.paths),
            };
            (message.turn_at, message.unanswered_turns) = (now, message.unanswered_turns + 1);
            let (number, chunks) = (message.board.take_number(), Chunks::run(chunk, 1));
            let transmit =
                message.write_grant(Grant { number, chunks, priority: Priority::TOP, path }, buffer);
            self.rebook(tag);
            return Some(transmit);
        }
        None
    }

    fn write_scheduled_grant(&mut self, now: Time, buffer: &mut [u8]) -> Option<Transmit> {
        let (tag, count) = loop {
            let (tag, count) = self.choose(now)?;
            if self.find_memory(tag) {
                break (tag, count);
            }
        };
        let window = Window::new(self.window_bytes(self.messages[&tag].flow));
        let message = self.messages.get_mut(&tag)?;
        let flow = self.flows.get_mut(&message.flow)?;
        flow.window.get_or_insert(window);
        let path =
            flow.trial.take().inspect(|_| flow.split_at = Some(now)).unwrap_or(flow.steering.settled());
        if message.board.in_flight() == 0 {
            message.probing.since = now;
        }
        let (number, chunks) = message.board.grant(now, count)?;
        self.pacer.on_grant(now, chunks.len() * message.chunk_bytes());
        self.counters.grants_sent += 1;
        let transmit =
            message.write_grant(Grant { number, chunks, priority: Priority::SCHEDULED, path }, buffer);
        self.rebook(tag);
        Some(transmit)
    }

    /// The best message whose flow has room, and how many chunks to grant it, if the cap and the pacer allow.
    fn choose(&mut self, now: Time) -> Option<(Tag, usize)> {
        self.is_paced = false;
        if self.candidates.is_empty() {
            self.pacer.on_idle();
            return None;
        }
        let cap_bytes = self.pacer.cap_bytes();
        // No flow gets all of the cap while another could use it, so that a slow sender does not hold the link.
        let (has_others, share_bytes) = (self.candidates.len() > 1, cap_bytes / 2);
        // Equal shares finish nothing, so only one deferred message is tried, and with little credit. If it gets
        // through quickly, the measured rate rises and the next plan takes it in. The best of all is never held back.
        let others = self.candidates.iter().take(ACTIVE_FLOWS).skip(1);
        let (on_time, trial_bytes) =
            (1 + others.take_while(|best| !best.is_deferred()).count(), cap_bytes / ACTIVE_FLOWS);
        let mut active = self.candidates.iter().take(ACTIVE_FLOWS.min(on_time + 1)).enumerate();
        let choice = active.find_map(|(place, best)| {
            let message = &self.messages[&best.tag];
            let most_bytes = match on_time {
                _ if self.may_be_shut_out => 0,
                _ if place == on_time => trial_bytes,
                // Nobody else could use this credit, so it stays even if the flow is queued.
                1 if has_others => cap_bytes - trial_bytes,
                1 => cap_bytes,
                // The queue may be on this flow's own path or at its sender, and then the others can use the credit.
                _ if self.flows[&message.flow].queued > self.pacer.target() => {
                    share_bytes.min(INITIAL_BYTES.max(trial_bytes))
                }
                _ => share_bytes,
            };
            let window_bytes = self.window_bytes(message.flow).min(most_bytes);
            let chunk_bytes = message.chunk_bytes();
            // A grant is at most half a window, so that the other half keeps the path busy meanwhile.
            let batch = self.pacer.quantum_bytes() / (chunk_bytes + BARE_BYTES);
            let count = batch.min(window_bytes / 2 / chunk_bytes).clamp(1, message.board.wanted());
            let credit_bytes = self.flows[&message.flow].credit_bytes;
            let has_room = credit_bytes == 0 || credit_bytes + count * chunk_bytes <= window_bytes;
            has_room.then_some((best.tag, count, count * chunk_bytes))
        });
        let is_ready = self.pacer.is_ready(now);
        let Some((tag, count, bytes)) = choice else {
            // If nothing arrives first, the pacer will be ready and find the same.
            self.window_limited_at = self.window_limited_at.max(if is_ready { now } else { Time(0) });
            self.is_paced = !is_ready;
            return None;
        };
        let is_capped = self.credit_bytes > 0 && self.credit_bytes + bytes > cap_bytes;
        self.is_paced = !is_ready && !is_capped;
        (is_ready && !is_capped).then_some((tag, count))
    }

    /// A flow that has not begun starts from the best of those that are under way, since they most likely share its
    /// bottleneck (RFC 9040).
    fn window_bytes(&self, key: FlowKey) -> usize {
        let of = |key: FlowKey| self.flows[&key].window.map(|window| window.bytes());
        of(key).unwrap_or_else(|| {
            let active = self
                .candidates
                .iter()
                .take(ACTIVE_FLOWS)
                .filter_map(|best| of(self.messages[&best.tag].flow));
            active.max().map_or(INITIAL_BYTES, |bytes| bytes.min(INITIAL_BYTES))
        })
    }
}
