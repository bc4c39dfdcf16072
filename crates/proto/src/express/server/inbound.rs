//! One channel at its server: its duplicate table, its watermark, and the bundles that it still keeps.
//!
//! What must stay true: a call's number is recorded before the call is accepted or refused (rule O2), and only a call whose
//! number was unrecorded is accepted. Bundles come and go, and records stay.

mod dormant;
mod handoffs;
mod pushes;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

pub use self::dormant::Dormant;
use super::Context;
use super::crowd::Member;
use super::room::{Room, SMALL_ANSWER_BYTES, Tally};
use super::served::{Asked, Served, Way};
use super::sessions::Session;
use super::work::{Accepted, BundleId, Requests, Work};
use crate::MAX_TIMEOUT;
use crate::express::block::{Answer, has_requests, requests, urgent_requests};
use crate::express::channel::Channel;
use crate::express::server::duplicates::DuplicateTable;
use crate::express::server::entries::Entries;
use crate::express::watermarks::{Slot, Watermarks};
use crate::failure::Verdict;
use crate::units::{Seq, Time};
use crate::wire::Dropped;
use crate::wire::bundle::{Frame, Mask, Piece, Says, Try};

pub struct Inbound {
    pub channel: Channel,
    pub session: Arc<Session>,
    /// When its two timers fire.
    pub sweep_at: Time,
    pub review_at: Time,
    seen: DuplicateTable,
    bundles: Entries<Served>,
    /// The handlers that have outlived their bundles. Their requests count until they have answered (rule O7).
    outliving: BTreeMap<Seq, Outliving>,
    /// The sum over both.
    tally: Tally,
    /// No call from this one on has been accepted (rule S3).
    accepted_end: Seq,
    /// The same, but for calls that are idempotent (rule S8).
    watermark: Seq,
    stored: Seq,
    /// Where a successor will find the watermark.
    slot: Option<Slot>,
    member: Member,
    /// When the latest grant left that a page's chunk has echoed.
    echoed_grant: Time,
}

#[derive(Default)]
struct Outliving {
    calls: Mask,
    bytes: usize,
}

impl Inbound {
    pub fn new(channel: Channel, session: Arc<Session>, slot: Option<Slot>) -> Self {
        let (seen, bundles, outliving, tally, accepted_end, watermark, stored) = Default::default();
        Self {
            channel,
            session,
            sweep_at: Time::NEVER,
            review_at: Time::NEVER,
            seen,
            bundles,
            outliving,
            tally,
            accepted_end,
            watermark,
            stored,
            slot,
            member: Member::default(),
            echoed_grant: Time(0),
        }
    }

    /// Its bytes are all those that grow with what its caller sends.
    #[inline]
    pub fn tally(&self) -> Tally {
        Tally { bytes: self.tally.bytes + self.bundles.root_bytes() + self.seen.bytes(), ..self.tally }
    }

    /// How many it keeps.
    pub fn bundles(&self) -> usize {
        self.bundles.len()
    }

    pub fn accepted_end(&self) -> Seq {
        self.accepted_end
    }

    /// Takes a frame that has `waited` in the socket.
    pub fn handle_frame(
        &mut self,
        Frame { first, mask, says }: Frame,
        (data, waited): (&[u8], Duration),
        cx: &mut Context<'_>,
    ) -> Result<(), Dropped> {
        let asked = |stamp| Asked { stamp, waited, read_at: cx.now };
        match says {
            Says::Requests(this_try, piece) => {
                return self.add_piece((first, mask), asked(this_try.stamp), this_try, (piece, data), cx);
            }
            Says::Probe(stamp) => self.answer_retry(first, mask, asked(stamp), cx),
            Says::Cancel(stamp) => return self.cancel(first, mask, asked(stamp), cx),
            Says::Fetch(stamp, gap) => {
                let asked = asked(stamp);
                self.change(first, cx, |served, way| {
                    served.asked = asked;
                    served.repeat(mask, gap, way);
                    served.give_up_pages(mask, way);
                });
            }
            Says::Grant { stamp, from, to } => {
                let asked = asked(stamp);
                self.change(first, cx, |served, way| {
                    served.asked = asked;
                    served.grant(mask, from..to, way);
                });
            }
            Says::Chunk(place, echo) => return self.take_chunk(first, (place, echo), (data, waited), cx),
            Says::Ack { end } => {
                self.change(first, cx, |served, way| {
                    let calls = (first, mask & served.in_bulk.sending);
                    served.in_bulk.stop(calls, way.channel, &mut way.cx.work.orders);
                });
                self.release(first..end, cx.work);
                self.record_run(first..end, cx.room)?;
            }
            _ => return Err(Dropped::Malformed),
        }
        Ok(())
    }

    /// Accepts or refuses a bundle's unrecorded calls once their block is whole.
    #[inline]
    fn add_piece(
        &mut self,
        (first, mask): (Seq, Mask),
        asked: Asked,
        this_try @ Try { floor, time_left, start_by, is_idempotent, is_copy, .. }: Try,
        (piece, data): (Piece, &[u8]),
        cx: &mut Context<'_>,
    ) -> Result<(), Dropped> {
        self.channel.on_round_trip(this_try.round_trip);
        if floor > self.seen.floor() {
            self.seen.raise_floor(floor);
            self.release(Seq(0)..floor, cx.work);
        }
        let (fresh, deadline) =
            (self.unrecorded(first, mask), cx.now + time_left.saturating_sub(asked.waited));
        // A late request has been held on its way, or its caller is wrong about our clock. The status has the time (rule D4).
        if fresh.is_empty() || cx.now >= start_by.min(deadline) {
            if piece.offset == 0 {
                cx.counters.requests_repeated += u64::from(is_copy) * (mask - fresh).len() as u64;
                self.restate(first, (this_try, asked), cx);
                self.hand_over_page(first, data, cx);
                self.answer_retry(first, mask, asked, cx);
            }
            return Ok(());
        }
        let tally = self.tally();
        if !cx.room.may_keep(tally) && self.bundles.get(first).is_none_or(|it| it.arriving.is_empty()) {
            return self.refuse((first, fresh), (deadline, asked), cx.admission.refusal(), cx);
        }
        self.keep(first, deadline, asked);
        let block = self.change(first, cx, |served, way| {
            let block = served.arriving.add(piece, data, way.cx.pool)?;
            served.request_bytes = served.request_bytes.max(piece.block_bytes);
            Ok(block)
        });
        let Some(block) = block.transpose()?.flatten() else { return Ok(()) };
        if !has_requests(&block, mask) {
            return self.announce((first, mask), &block, this_try, cx);
        }
        let (has_room, mut taken) = (cx.room.may_accept(tally), fresh);
        if !cx.admission.takes_all(has_room) {
            // A backlog must not make a live peer seem dead. So an urgent call may use the room that is kept for answers.
            let roomy = if has_room { Mask::ALL } else { urgent_requests(&block) };
            let methods = requests(&block).flatten().map(|(method, ..)| method).enumerate();
            taken = fresh
                & methods.filter(|it| cx.admission.passes(it.1, roomy.has(it.0))).map(|it| it.0).collect();
            self.refuse((first, fresh - taken), (deadline, asked), cx.admission.refusal(), cx)?;
        }
        if !taken.is_empty() {
            self.record(first, taken, cx.room)?;
            self.accept((first, taken, Requests::Block(block)), (start_by, is_idempotent), cx);
        }
        Ok(())
    }

    /// Hands recorded `calls` of a bundle that it keeps to the application.
    #[inline]
    fn accept(
        &mut self,
        (first, calls, requests): (Seq, Mask, Requests),
        (start_by, is_idempotent): (Time, bool),
        cx: &mut Context<'_>,
    ) {
        let Some(deadline) = self.change(first, cx, |served, way| {
            (served.running, served.accepted_at) = (served.running | calls, way.cx.now);
            served.has_said_working = false;
            served.deadline
        }) else {
            return;
        };
        let end = Seq(first.0 + calls.end() as u64);
        self.accepted_end = self.accepted_end.max(end);
        if !is_idempotent {
            self.watermark = self.watermark.max(end);
        }
        cx.work.accepted.push(Accepted {
            id: BundleId { channel: self.channel.id, first },
            peer: self.channel.callers_address(),
            caller: self.session.caller,
            key: self.channel.key,
            read_at: cx.now,
            start_by: start_by.min(deadline),
            deadline,
            calls,
            requests,
        });
    }

    /// A cancellation may overtake its request, so it records the numbers as the request would have (rule O4).
    fn cancel(&mut self, first: Seq, mask: Mask, asked: Asked, cx: &mut Context<'_>) -> Result<(), Dropped> {
        let mut untold = mask - self.unrecorded(first, mask);
        self.refuse((first, mask - untold), (cx.now + MAX_TIMEOUT, asked), Verdict::Cancelled, cx)?;
        cx.counters.cancels_early += (mask - untold).len() as u64;
        self.change(first, cx, |served, way| {
            served.asked = asked;
            if !(served.in_bulk.arriving() & mask).is_empty() {
                served.judge(Mask::of(0), Verdict::Cancelled, way);
                untold -= Mask::of(0);
            }
            // Only the application knows whether a handler has started.
            let bundle = BundleId { channel: way.channel.id, first };
            way.cx.work.stop(bundle, (mask & served.running) - served.stopping);
            served.stopping |= mask & served.running;
        });
        self.tell(first, untold, asked, cx);
        Ok(())
    }

    /// Records unrecorded `calls`, so that they never run, and says why. With no room to keep that, it says so once, and the calls
    /// count as forgotten from then on.
    #[cold]
    fn refuse(
        &mut self,
        (first, calls): (Seq, Mask),
        (deadline, asked): (Time, Asked),
        why: Verdict,
        cx: &mut Context<'_>,
    ) -> Result<(), Dropped> {
        if calls.is_empty() {
            return Ok(());
        }
        self.record(first, calls, cx.room)?;
        cx.counters.dropped_for_room +=
            u64::from(matches!(why, Verdict::Overloaded { .. })) * calls.len() as u64;
        if cx.room.may_keep(self.tally()) {
            self.keep(first, deadline, asked);
            self.change(first, cx, |served, way| served.judge(calls, why, way));
        } else {
            Served::new(first, deadline, asked).judge(calls, why, &mut Way { channel: &self.channel, cx });
        }
        Ok(())
    }

    fn answer_retry(&mut self, first: Seq, mask: Mask, asked: Asked, cx: &mut Context<'_>) {
        if self.has_page(first) {
            self.hear_probe_of_page(first, cx);
        }
        let is_crossed = self.bundles.get(first).is_some_and(|served| served.is_crossed_by(asked));
        if !is_crossed || !self.unrecorded(first, mask).is_empty() {
            self.tell(first, mask, asked, cx);
        }
    }

    fn tell(&mut self, first: Seq, mask: Mask, asked: Asked, cx: &mut Context<'_>) {
        let unrecorded = self.unrecorded(first, mask);
        self.channel.has_chunks = self.channel.gets_chunks(cx.now);
        let served = match self.bundles.get_mut(first) {
            Some(served) => served,
            None => &mut Served::new(first, cx.now, asked),
        };
        served.asked = asked;
        served.tell(mask, unrecorded, &mut Way { channel: &self.channel, cx });
    }

    /// Ignores the answers of calls that have been answered or given up. Takes the long responses that it sends.
    pub fn answer(
        &mut self,
        (first, queued): (Seq, Duration),
        answers: &mut [(usize, Answer)],
        cx: &mut Context<'_>,
    ) {
        if let Some(outliving) = self.outliving.get_mut(&first) {
            outliving.calls -= answers.iter().map(|&(index, _)| index).collect();
            if outliving.calls.is_empty() {
                self.tally.bytes -= outliving.bytes;
                self.outliving.remove(&first);
            }
        }
        let (may_keep, is_alone) = (cx.room.may_keep(self.tally()), self.bundles.len() == 1);
        self.change(first, cx, |served, way| {
            let (running, mut bytes) = (served.running, 0);
            for (index, answer) in &mut *answers {
                if let Answer::Response(body) = answer
                    && way.channel.theirs.head_bytes(body.len()) < body.len()
                    && served.running.has(*index)
                {
                    served.respond_long((*index, std::mem::take(body), queued), (may_keep, is_alone), way);
                }
                bytes += answer.body_bytes();
            }
            way.channel.prepare_for(bytes, way.cx.config);
            served.answer((answers, queued), may_keep, way);
            served.notify(running - served.running, way);
            // A call whose response takes the bulk lane changes threads in any case.
            if std::mem::take(&mut served.in_bulk.earns_lease) && served.in_bulk.sending.is_empty() {
                served.offer_pages(way);
            }
        });
    }

    /// Comes before any call that it has accepted may start (rule S8).
    #[inline]
    pub fn store_watermark(&mut self, file: Option<&Watermarks>) {
        if let Some((file, slot)) = file.zip(self.slot).filter(|_| self.stored < self.watermark) {
            file.raise(slot, self.watermark);
            self.stored = self.watermark;
        }
    }

    /// Frees the bundles whose deadline has come, and stops their calls (rule D3). Returns the first deadline of an unfinished
    /// call, or `horizon` if that is sooner.
    pub fn sweep(&mut self, now: Time, horizon: Time, work: &mut Work) -> Time {
        while let Some(served) = self.bundles.pop_expired(now) {
            self.free(served, work);
        }
        self.bundles.shrink();
        self.seen.close_old_gaps(now);
        self.bundles.first_unfinished_deadline(horizon)
    }

    /// For a channel whose session is forgotten.
    pub fn close(mut self, file: Option<&Watermarks>, work: &mut Work) {
        self.release(Seq(0)..Seq(u64::MAX), work);
        if let Some((file, slot)) = file.zip(self.slot) {
            file.forget(slot);
        }
    }

    /// Frees the bundles that have ended at their caller.
    #[inline]
    fn release(&mut self, firsts: Range<Seq>, work: &mut Work) {
        while let Some(served) = self.bundles.pop_within(firsts.clone()) {
            self.free(served, work);
        }
    }

    /// Stops whatever still works for a bundle that has been taken out.
    #[inline]
    fn free(&mut self, mut served: Served, work: &mut Work) {
        self.tally -= served.tally();
        let calls = served.running - served.in_bulk.arriving();
        served.in_bulk.stop((served.first, Mask::ALL), &self.channel, &mut work.orders);
        if !calls.is_empty() {
            work.stop(BundleId { channel: self.channel.id, first: served.first }, calls - served.stopping);
            let (bytes, outliving) = (
                served.request_bytes + calls.len() * SMALL_ANSWER_BYTES,
                self.outliving.entry(served.first).or_default(),
            );
            (outliving.calls, outliving.bytes) = (outliving.calls | calls, outliving.bytes + bytes);
            self.tally.bytes += bytes;
        }
    }

    /// Changes a bundle, if it is kept, and keeps the tally in step.
    #[inline]
    fn change<R>(
        &mut self,
        first: Seq,
        cx: &mut Context<'_>,
        act: impl FnOnce(&mut Served, &mut Way<'_, '_>) -> R,
    ) -> Option<R> {
        let served = self.bundles.get_mut(first)?;
        let (old, result) = (served.tally(), act(served, &mut Way { channel: &self.channel, cx }));
        self.tally.replace(old, served.tally());
        Some(result)
    }

    /// Makes sure that the bundle is kept, with a deadline that is no later.
    #[inline]
    fn keep(&mut self, first: Seq, deadline: Time, asked: Asked) {
        match self.bundles.get_mut(first) {
            None => {
                let served = Served::new(first, deadline, asked);
                self.tally += served.tally();
                self.bundles.insert(served);
            }
            Some(served) if served.deadline <= deadline => served.asked = asked,
            // A cancellation that came first did not know the deadline.
            Some(_) => {
                if let Some(mut served) = self.bundles.pop_within(first..first.next()) {
                    (served.deadline, served.asked) = (deadline, asked);
                    self.bundles.insert(served);
                }
            }
        }
    }

    #[inline]
    fn unrecorded(&self, first: Seq, mask: Mask) -> Mask {
        if first >= self.seen.end() {
            return mask;
        }
        mask.indexes().filter(|&index| !self.seen.is_recorded(Seq(first.0 + index as u64))).collect()
    }

    /// If this fails, nothing may be said or done about the calls.
    #[inline]
    fn record(&mut self, first: Seq, calls: Mask, room: Room) -> Result<(), Dropped> {
        let number = |index: usize| Seq(first.0 + index as u64);
        let span = number(calls.indexes().next().unwrap_or(0))..number(calls.end());
        match span.end.0 - span.start.0 == calls.len() as u64 {
            true => self.record_run(span, room),
            false if self.may_add_gaps(room) => self.seen.record_each(span, calls.indexes().map(number)),
            false => Err(Dropped::NoRoom),
        }
    }

    #[inline]
    fn record_run(&mut self, numbers: Range<Seq>, room: Room) -> Result<(), Dropped> {
        let has_room = self.may_add_gaps(room) || self.seen.adjoins(numbers.start);
        if has_room { self.seen.record(numbers) } else { Err(Dropped::NoRoom) }
    }

    /// A full channel may still have a few gaps, or one loss would keep it from hearing that it is full.
    #[inline]
    fn may_add_gaps(&self, room: Room) -> bool {
        self.seen.bytes() < SMALL_ANSWER_BYTES || room.may_keep(self.tally())
    }
}
