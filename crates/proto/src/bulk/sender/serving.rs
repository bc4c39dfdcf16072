//! Turning grants into packets: nudges at once, and other grants whole, best message first (rules G5 and G9).

use super::Sender;
use super::bursts::PACE_PART;
use crate::bulk::Shared;
use crate::units::{Rate, Time};
use crate::wire::Transmit;

impl Sender {
    /// Writes the next batch of data, if any may leave now.
    pub fn write_data(&mut self, now: Time, buffer: &mut [u8], shared: &Shared) -> Option<Transmit> {
        let pace = self.pace(shared);
        let transmit =
            self.answer_nudges(now, buffer).or_else(|| self.serve(now, shared.config.link, buffer))?;
        if let Some(rate) = pace {
            self.bursts.on_sent(now, transmit.wire_bytes(), rate);
        }
        self.planning.on_sent(transmit.bytes);
        Some(transmit)
    }

    /// Answers the next nudge, and those behind it that can go in the same send.
    fn answer_nudges(&mut self, now: Time, buffer: &mut [u8]) -> Option<Transmit> {
        let mut batch: Option<Transmit> = None;
        while let Some((key, mut held)) = self.nudges.pop_front() {
            // A sender that wakes from a pause finds many nudges for each message, and only the last still stands.
            let message = self.messages.get(key).filter(|message| !message.is_void(held.grant.number));
            let Some(message) = message else { continue };
            if batch.is_some_and(|batch| !message.can_join(&batch, &held.grant)) {
                self.nudges.push_front((key, held));
                break;
            }
            // Only a message that is parked already says that it is busy. Parking one here would give no credit back,
            // and would cost a `READY` later.
            let busy = message.parked && self.has_better_than(message.rank());
            let message = &mut self.messages[key];
            message.parked = busy;
            let answer =
                message.write(now, &mut held, busy, 0, &mut buffer[batch.map_or(0, |batch| batch.bytes)..]);
            batch =
                Some(batch.map_or(answer, |batch| Transmit { bytes: batch.bytes + answer.bytes, ..batch }));
            self.settle(key);
        }
        batch
    }

    /// Writes one burst of the grant that has been begun, or else of the best message's oldest.
    fn serve(&mut self, now: Time, link: Option<Rate>, buffer: &mut [u8]) -> Option<Transmit> {
        if self.bursts.next_at() > now {
            return None;
        }
        let (key, mut held) = self.serving.take().or_else(|| {
            let &(_, key) = self.ready.first()?;
            Some((key, self.messages[key].grants.pop_front()?))
        })?;
        let message = &mut self.messages[key];
        message.passed_over_at = None;
        let limit_bytes = self.bursts.begin(now, link);
        let transmit = message.write(now, &mut held, false, limit_bytes, buffer);
        self.serving = (!held.grant.chunks.is_empty()).then_some((key, held));
        self.settle(key);
        Some(transmit)
    }

    /// Leaves the link to what the express lane has sent, if bulk is using it.
    pub fn yield_link(&mut self, now: Time, wire_bytes: usize, shared: &Shared) {
        if let Some(pace) = self.pace_in_use(now, shared).filter(|_| wire_bytes > 0) {
            self.bursts.on_express_traffic(now, wire_bytes, pace, shared.config.mtu);
        }
    }

    /// Counts this lane's own grants and signals against the pace, if bulk is using the link. They can take
    /// more than the pace leaves over, and would otherwise wait in a queue of our data.
    pub fn count_control(&mut self, now: Time, wire_bytes: usize, shared: &Shared) {
        if let Some(pace) = self.pace_in_use(now, shared) {
            self.bursts.on_sent(now, wire_bytes, pace);
        }
    }

    fn pace_in_use(&self, now: Time, shared: &Shared) -> Option<Rate> {
        (self.has_work() || self.bursts.are_flowing(now)).then(|| self.pace(shared))?
    }

    /// This lane's part of the link. `None` if the link's rate is not known, and nothing is paced.
    fn pace(&self, shared: &Shared) -> Option<Rate> {
        Some(shared.config.link?.times(PACE_PART * self.demand().share(shared.siblings.outbound)))
    }

    pub(super) fn has_work(&self) -> bool {
        self.serving.is_some() || !self.ready.is_empty()
    }
}
