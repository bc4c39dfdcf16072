//! What passes between a channel at its server and the bulk lane (rules M2, A3, A4 and A6).
//!
//! A long request's number is recorded with its head, and its call counts as running from then on. But the application gets it,
//! and the watermark passes it, only once it is whole.

use bytes::Bytes;

use super::{Context, Inbound};
use crate::express::block::{leased_bytes, parse_long_request};
use crate::express::outbox::orders::layout;
use crate::express::page::{BACKLOG_AFTER, MAX_PUSH_BYTES};
use crate::express::server::long::Push;
use crate::express::server::served::{Asked, Served};
use crate::express::server::work::{Announced, BundleId, Requests};
use crate::failure::Verdict;
use crate::handoff::{Leg, Report};
use crate::units::{Priority, Seq};
use crate::wire::Dropped;
use crate::wire::bundle::{Frame, Mask, Says, Try};

impl Inbound {
    /// Takes the whole `block` of a bundle that it keeps, if that is the head of a long request that is not recorded.
    #[cold]
    pub(super) fn announce(
        &mut self,
        (first, mask): (Seq, Mask),
        block: &Bytes,
        Try { start_by, is_idempotent, is_copy, .. }: Try,
        cx: &mut Context<'_>,
    ) -> Result<(), Dropped> {
        let (method, one_way, head, extent) = parse_long_request(block)?;
        let (layout, Served { deadline, asked, .. }) =
            (layout(&self.channel, head, extent)?, &self.bundles[first]);
        let (deadline, asked) = (*deadline, *asked);
        if mask != Mask::of(0) {
            return Err(Dropped::Malformed);
        }
        if !cx.admission.takes_all(cx.room.may_accept_long(self.tally())) {
            return self.refuse((first, mask), (deadline, asked), cx.admission.refusal(), cx);
        }
        let mut is_on_its_way = false;
        // It could be whole just after so early a `start_by`, and before its caller had stated a better one (rule D4).
        if start_by - cx.now >= (deadline - cx.now) / 2 {
            self.record(first, mask, cx.room)?;
            // What followed the first try of its head may have been lost with that.
            let leased = leased_bytes(block).map(|bytes| if is_copy { 0 } else { bytes });
            let page = leased
                .map(|leased| self.take_page((first, deadline), (block.slice_ref(head), layout), leased, cx));
            // The answer, or a fetch, is all that such a caller needs to hear.
            is_on_its_way = page.as_ref().is_some_and(|page| page.arriving.wanted() == 0);
            if page.is_none() {
                cx.work.orders.receive(
                    self.channel.describe(first, Leg::Request, layout, deadline),
                    head,
                    None,
                );
            }
            let (_ticket, _shard) = (cx.crowd.enter(&mut self.member), cx.intake.begin(extent.length));
            cx.credit.on_push(cx.now, self.channel.id);
            if !is_on_its_way {
                self.state_window(asked, cx);
            }
            self.change(first, cx, |served, way| {
                (served.running, served.accepted_at) = (served.running | mask, way.cx.now);
                served.in_bulk.push =
                    Some(Push { method, one_way, is_idempotent, start_by, _ticket, _shard, page }.into());
                served.fetch_if_given_up(way);
            });
            cx.work.announced.push(Announced {
                id: BundleId { channel: self.channel.id, first },
                peer: self.channel.callers_address(),
                key: self.channel.key,
                method,
                head: block.slice_ref(head),
                bytes: extent.length,
            });
        }
        if !is_on_its_way {
            self.tell(first, mask, asked, cx);
        }
        Ok(())
    }

    /// Takes the deadline that a copy of a bundle's requests states, which may come from a better reading of our clock (rule D4).
    pub(super) fn restate(&mut self, first: Seq, (this_try, asked): (Try, Asked), cx: &mut Context<'_>) {
        if let Some(push) = self.bundles.get_mut(first).and_then(|served| served.in_bulk.push.as_mut()) {
            push.start_by = push.start_by.max(this_try.start_by);
            self.state_window(asked, cx);
        }
    }

    /// Answers the head of a long request by how many the channel may have announced (rule R8).
    fn state_window(&self, asked: Asked, cx: &mut Context<'_>) {
        let share = self.channel.flows.get().and_then(|flows| cx.crowd.on_head(cx.now, asked.waited, flows));
        let window = Frame::apart(Says::PushWindow(cx.room.push_window().min(share.unwrap_or(usize::MAX))));
        cx.outbox.reply(&self.channel, |outbox| outbox.say(self.channel.id, Priority::TOP, window));
    }

    /// Takes the whole `body` of a request that has been announced.
    pub(super) fn finish_push(&mut self, first: Seq, body: Bytes, cx: &mut Context<'_>) {
        let push = self.change(first, cx, |served, way| {
            served.in_bulk.earns_lease =
                body.len() <= MAX_PUSH_BYTES && way.cx.now < served.accepted_at + BACKLOG_AFTER;
            served.in_bulk.push.take()
        });
        let Some(push) = push.flatten() else { return };
        let Push { method, one_way, is_idempotent, start_by, .. } = *push;
        cx.crowd.on_received(cx.now);
        // The goodbye has said that it would never run.
        let refusal = cx.admission.has_closed().then_some(Verdict::Draining);
        let is_late = cx.now >= start_by.min(self.bundles[first].deadline);
        if let Some(verdict) = refusal.or(is_late.then_some(Verdict::Expired)) {
            cx.work.orders.discard(body);
            self.change(first, cx, |served, way| served.judge(Mask::of(0), verdict, way));
        } else {
            let requests = Requests::Long { method, one_way, body };
            self.accept((first, Mask::of(0), requests), (start_by, is_idempotent), cx);
        }
    }

    /// Takes the bulk lane's report on the request or the response of the call with this number. Gives it back if it no longer matters.
    pub fn handle_report(&mut self, seq: Seq, report: Report, cx: &mut Context<'_>) -> Option<Report> {
        if let Report::Relay(packet) = report {
            cx.outbox.relay(self.channel.id, packet);
            return None;
        }
        let is_in_bulk = |&index: &usize| {
            let served = seq.0.checked_sub(index as u64).and_then(|first| self.bundles.get(Seq(first)));
            served.is_some_and(|served| (served.in_bulk.arriving() | served.in_bulk.sending).has(index))
        };
        let Some(index) = (0..Mask::CALLS).find(is_in_bulk) else { return Some(report) };
        let (first, call) = (Seq(seq.0 - index as u64), Mask::of(index));
        let is_arriving = self.bundles[first].in_bulk.arriving() == call;
        let verdict = match report {
            Report::Received(body) if is_arriving => {
                cx.intake.on_message(cx.now, cx.now - self.bundles[first].accepted_at, &self.channel);
                self.finish_push(first, body, cx);
                return None;
            }
            Report::Refused { retry_after } if is_arriving => Verdict::Overloaded { retry_after },
            Report::Blocked if is_arriving => Verdict::Blocked,
            Report::TooLarge if is_arriving => Verdict::TooLarge,
            Report::Sent | Report::Withdrawn { .. } if !is_arriving => {
                self.change(first, cx, |served, way| {
                    served.in_bulk.sending -= call;
                    if matches!(report, Report::Withdrawn { .. }) {
                        served.withdraw(call, way);
                    }
                });
                return None;
            }
            _ => return Some(report),
        };
        self.change(first, cx, |served, way| served.judge(call, verdict, way));
        None
    }
}
