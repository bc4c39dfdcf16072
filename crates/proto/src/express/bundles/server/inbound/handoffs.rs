//! What passes between a channel at its server and the bulk lane (rules M2, A3, A4 and A6).
//!
//! A long request's number is recorded with its head, and its call counts as running from then on. But the application gets it,
//! and the watermark passes it, only once it is whole.

use bytes::Bytes;

use super::{Context, Inbound, way};
use crate::MAX_MESSAGE_BYTES;
use crate::express::bundles::block::{Answer, long_response, parse_long_request};
use crate::express::bundles::outbox::orders::layout;
use crate::express::bundles::server::long::{IN_BULK_BYTES, Push};
use crate::express::bundles::server::work::{Announced, BundleId, Requests};
use crate::failure::Verdict;
use crate::handoff::{Leg, Report};
use crate::payload::Payload;
use crate::units::Seq;
use crate::wire::Dropped;
use crate::wire::bundle::{Mask, Try};

/// The head of a response is kept whatever the room if it is no longer than this, as by default.
const SMALL_HEAD_BYTES: usize = 256;

impl Inbound {
    /// Takes the whole `block` of the bundle `at` that place, if it is the head of a long request that is not recorded.
    #[cold]
    pub(super) fn announce(
        &mut self,
        at: usize,
        (block, mask): (&Bytes, Mask),
        Try { start_by, is_idempotent, .. }: Try,
        cx: &mut Context<'_>,
    ) -> Result<(), Dropped> {
        let (method, one_way, head, extent) = parse_long_request(block)?;
        let (layout, served) = (layout(&self.channel, head, extent)?, &self.bundles[at]);
        let (first, deadline, asked) = (served.first, served.deadline, served.asked);
        if mask != Mask::of(0) {
            return Err(Dropped::Malformed);
        }
        // It could be whole just after so early a `start_by`, and before its caller had stated a better one (rule D4).
        if start_by - cx.now >= (deadline - cx.now) / 2 {
            self.record(first, mask)?;
            let served = &mut self.bundles[at];
            served.running |= mask;
            served.in_bulk.push = Some(Push { method, one_way, is_idempotent, start_by }.into());
            served.holds += IN_BULK_BYTES;
            self.bundles_hold += IN_BULK_BYTES;
            cx.work.orders.receive(self.channel.describe(first, Leg::Request, layout, deadline), head, None);
            cx.work.announced.push(Announced {
                id: BundleId { channel: self.channel.id, first },
                peer: self.channel.callers_address(),
                key: self.channel.key,
                method,
                head: block.slice_ref(head),
                bytes: extent.length,
            });
        }
        self.tell(first, mask, asked, cx);
        Ok(())
    }

    /// Takes the deadline that a copy of a bundle's requests states, which may come from a better reading of our clock (rule D4).
    pub(super) fn restate(&mut self, first: Seq, this_try: Try) {
        if let Ok(at) = self.find(first)
            && let Some(push) = &mut self.bundles[at].in_bulk.push
        {
            push.start_by = push.start_by.max(this_try.start_by);
        }
    }

    /// Comes after the call of a long request has got a verdict, or its request has become whole.
    pub(super) fn end_push(&mut self, at: usize) {
        self.bundles[at].holds -= IN_BULK_BYTES;
        self.bundles_hold -= IN_BULK_BYTES;
    }

    /// Answers a running call by the head of a response that its caller does not take whole.
    #[cold]
    pub(super) fn respond_long(
        &mut self,
        (at, index): (usize, usize),
        response: Payload,
        cx: &mut Context<'_>,
    ) {
        let is_small = self.channel.theirs.head_bytes(response.len()) <= SMALL_HEAD_BYTES;
        let refusal = match response.len() > MAX_MESSAGE_BYTES {
            true => Some(Verdict::ResponseTooLarge),
            false => (!is_small && !cx.room.may_keep(self.holds())).then_some(Verdict::ResponseRefused),
        };
        if let Some(verdict) = refusal {
            cx.work.orders.discard(response);
            return self.judge((at, index), verdict, cx);
        }
        let is_lone = self.bundles.len() == 1;
        let served = &mut self.bundles[at];
        let is_lone = is_lone && (served.running | served.in_bulk.sending) == Mask::of(index);
        let (place, terms) =
            ((Seq(served.first.0 + index as u64), Leg::Response), (served.deadline, is_lone));
        let (head, extent) = cx.work.orders.send((&self.channel, cx.config), place, terms, response);
        served.in_bulk.sending |= Mask::of(index);
        let (block, priority) = (long_response(&head, extent), self.channel.theirs.priority(head.len()));
        self.bundles_hold -= served.holds;
        served.send_first((Mask::of(index), priority, block), true, &mut way(&self.channel, cx));
        self.bundles_hold += served.holds;
    }

    /// Takes the bulk lane's report on the request or the response of the call with this number. Gives it back if it no longer matters.
    pub fn handle_report(&mut self, seq: Seq, report: Report, cx: &mut Context<'_>) -> Option<Report> {
        if let Report::Relay(packet) = report {
            cx.outbox.relay(self.channel.id, packet);
            return None;
        }
        let Some(at) = self.find(seq).map_or_else(|after| after.checked_sub(1), Some) else {
            return Some(report);
        };
        let served = &mut self.bundles[at];
        let index = (seq.0 - served.first.0) as usize;
        let call = if index < Mask::CALLS { Mask::of(index) } else { Mask::NONE };
        let is_arriving = !(served.in_bulk.arriving() & call).is_empty();
        let verdict = match report {
            Report::Received(body) if is_arriving => {
                let Push { method, one_way, is_idempotent, start_by } = *served.in_bulk.push.take()?;
                let (start_by, deadline) = (start_by.min(served.deadline), served.deadline);
                self.end_push(at);
                if cx.now < start_by {
                    let requests = Requests::Long { method, one_way, body };
                    self.accept((seq, call, requests), (start_by, deadline, is_idempotent), cx);
                    return None;
                }
                cx.work.orders.discard(body);
                Verdict::Expired
            }
            Report::Refused { retry_after } if is_arriving => Verdict::Overloaded { retry_after },
            Report::Blocked if is_arriving => Verdict::Blocked,
            Report::TooLarge if is_arriving => Verdict::TooLarge,
            Report::Sent | Report::Withdrawn { .. } if !(served.in_bulk.sending & call).is_empty() => {
                served.in_bulk.sending -= call;
                if matches!(report, Report::Withdrawn { .. }) {
                    served.withdraw(call, &mut way(&self.channel, cx));
                }
                return None;
            }
            _ => return Some(report),
        };
        self.judge((at, index), verdict, cx);
        None
    }

    pub(super) fn judge(&mut self, (at, index): (usize, usize), verdict: Verdict, cx: &mut Context<'_>) {
        self.answer_at(at, &[(index, Answer::Verdict(verdict))], cx);
    }
}
