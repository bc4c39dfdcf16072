//! One channel at its server: its duplicate table, its watermark, and the bundles that it still keeps.
//!
//! What must stay true: a call's number is recorded before the call is accepted or refused (rule O2), and only a call whose
//! number was unrecorded is accepted. Bundles come and go, and records stay.

mod handoffs;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::acceptor::Session;
use super::room::Room;
use super::served::{Asked, Served, Way};
use super::work::{Accepted, BundleId, Requests, Work};
use crate::MAX_TIMEOUT;
use crate::config::Config;
use crate::express::Pool;
use crate::express::bundles::MAX_BUNDLES;
use crate::express::bundles::block::{Answer, has_requests};
use crate::express::bundles::outbox::Outbox;
use crate::express::channel::Channel;
use crate::express::server::duplicates::DuplicateTable;
use crate::express::watermarks::{Slot, Watermarks};
use crate::failure::Verdict;
use crate::units::{Seq, Time};
use crate::wire::Dropped;
use crate::wire::bundle::{Frame, Mask, Piece, Says, Try};

/// What a refused caller is told to wait.
const RETRY_AFTER: Duration = Duration::from_millis(100);

pub struct Inbound {
    pub channel: Channel,
    pub session: Arc<Session>,
    /// When its timer fires.
    pub due: Time,
    seen: DuplicateTable,
    /// In the order of their numbers.
    bundles: VecDeque<Served>,
    /// What they hold between them.
    bundles_hold: usize,
    /// No call from this one on has been accepted, unless it is idempotent (rule S8).
    watermark: Seq,
    stored: Seq,
    /// Where a successor will find the watermark.
    slot: Option<(Arc<Watermarks>, Slot)>,
}

/// The time, and all outside a channel that its frames may change.
pub struct Context<'a> {
    pub now: Time,
    pub config: &'a Config,
    pub room: Room,
    pub outbox: &'a mut Outbox,
    pub pool: &'a mut Pool,
    pub work: &'a mut Work,
}

impl Inbound {
    pub fn new(channel: Channel, session: Arc<Session>, slot: Option<(Arc<Watermarks>, Slot)>) -> Self {
        let (seen, bundles, bundles_hold, watermark, stored) = Default::default();
        Self { channel, session, due: Time::NEVER, seen, bundles, bundles_hold, watermark, stored, slot }
    }

    /// All the bytes that grow with what its caller sends.
    #[inline]
    pub fn holds(&self) -> usize {
        self.bundles_hold + self.bundles.capacity() * size_of::<Served>() + self.seen.bytes()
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
            Says::Probe(stamp) => self.tell(first, mask, asked(stamp), cx),
            Says::Cancel(stamp) => return self.cancel(first, mask, asked(stamp), cx),
            Says::Fetch(stamp, gap) => {
                if let Ok(at) = self.find(first) {
                    self.bundles[at].asked = asked(stamp);
                    self.bundles[at].repeat(mask, gap, &mut way(&self.channel, cx));
                }
            }
            Says::Ack { end } => {
                if !mask.is_empty()
                    && let Ok(at) = self.find(first)
                {
                    let in_bulk = &mut self.bundles[at].in_bulk;
                    in_bulk.stop((first, mask & in_bulk.sending), &self.channel, &mut cx.work.orders);
                }
                let [from, to] = [first, end].map(|seq| self.find(seq).unwrap_or_else(|at| at));
                self.bundles_hold -= self
                    .bundles
                    .drain(from..to)
                    .map(|mut served| free(&self.channel, &mut served, cx.work))
                    .sum::<usize>();
                self.seen.record(first..end)?;
            }
            _ => return Err(Dropped::Malformed),
        }
        Ok(())
    }

    /// Accepts a bundle's unrecorded calls once their block is whole.
    #[inline]
    fn add_piece(
        &mut self,
        (first, mask): (Seq, Mask),
        asked: Asked,
        this_try @ Try { floor, time_left, start_by, is_idempotent, .. }: Try,
        (piece, data): (Piece, &[u8]),
        cx: &mut Context<'_>,
    ) -> Result<(), Dropped> {
        self.channel.on_round_trip(this_try.round_trip);
        if floor > self.seen.floor() {
            self.seen.raise_floor(floor);
            while let Some(mut served) = self.bundles.pop_front_if(|served| served.first < floor) {
                self.bundles_hold -= free(&self.channel, &mut served, cx.work);
            }
        }
        let (fresh, deadline) =
            (self.unrecorded(first, mask), cx.now + time_left.saturating_sub(asked.waited));
        // A late request has been held on its way, or its caller is wrong about our clock. The status has the time (rule D4).
        if fresh.is_empty() || cx.now >= start_by.min(deadline) {
            if piece.offset == 0 {
                self.restate(first, this_try);
                self.tell(first, mask, asked, cx);
            }
            return Ok(());
        }
        let at = self.find_or_add(first, deadline, asked, cx.room)?;
        if self.bundles[at].arriving.is_empty() {
            if !cx.room.may_accept(self.holds()) {
                return self.refuse(at, fresh, Verdict::Overloaded { retry_after: RETRY_AFTER }, cx);
            }
            self.bundles[at].holds += piece.block_bytes;
            self.bundles_hold += piece.block_bytes;
        }
        let Some(block) = self.bundles[at].arriving.add(piece, data, cx.pool)? else { return Ok(()) };
        if !has_requests(&block, mask) {
            return self.announce(at, (&block, mask), this_try, cx);
        }
        self.record(first, fresh)?;
        self.bundles[at].running |= fresh;
        self.accept(
            (first, fresh, Requests::Block(block)),
            (start_by.min(deadline), deadline, is_idempotent),
            cx,
        );
        Ok(())
    }

    /// Hands recorded `calls` to the application.
    #[inline]
    fn accept(
        &mut self,
        (first, calls, requests): (Seq, Mask, Requests),
        (start_by, deadline, is_idempotent): (Time, Time, bool),
        cx: &mut Context<'_>,
    ) {
        if !is_idempotent {
            self.watermark = self.watermark.max(Seq(first.0 + calls.end() as u64));
        }
        cx.work.accepted.push(Accepted {
            id: BundleId { channel: self.channel.id, first },
            peer: self.channel.callers_address(),
            caller: self.session.caller(),
            key: self.channel.key,
            read_at: cx.now,
            start_by,
            deadline,
            calls,
            requests,
        });
    }

    /// A cancellation may overtake its request, so it records the numbers as the request would have (rule O4).
    fn cancel(&mut self, first: Seq, mask: Mask, asked: Asked, cx: &mut Context<'_>) -> Result<(), Dropped> {
        let fresh = self.unrecorded(first, mask);
        if !fresh.is_empty() {
            let at = self.find_or_add(first, cx.now + MAX_TIMEOUT, asked, cx.room)?;
            self.refuse(at, fresh, Verdict::Cancelled, cx)?;
        }
        // Only the application knows whether a handler has started.
        if let Ok(at) = self.find(first) {
            if !(self.bundles[at].in_bulk.arriving() & mask).is_empty() {
                self.judge((at, 0), Verdict::Cancelled, cx);
            }
            let served = &mut self.bundles[at];
            cx.work.stop(
                BundleId { channel: self.channel.id, first },
                (mask & served.running) - served.stopping,
            );
            served.stopping |= mask & served.running;
        }
        self.tell(first, mask - fresh, asked, cx);
        Ok(())
    }

    /// Records `calls` of the bundle `at` that place, so that they never run, and says why.
    fn refuse(&mut self, at: usize, calls: Mask, why: Verdict, cx: &mut Context<'_>) -> Result<(), Dropped> {
        if !cx.room.may_keep(self.holds()) {
            return Err(Dropped::NoRoom);
        }
        self.record(self.bundles[at].first, calls)?;
        self.bundles[at].running |= calls;
        self.answer_at(at, &Vec::from_iter(calls.indexes().map(|index| (index, Answer::Verdict(why)))), cx);
        Ok(())
    }

    fn answer_at(&mut self, at: usize, answers: &[(usize, Answer)], cx: &mut Context<'_>) {
        let (may_keep, served) = (cx.room.may_keep(self.holds()), &mut self.bundles[at]);
        self.bundles_hold -= served.holds;
        served.answer(answers, may_keep, &mut way(&self.channel, cx));
        self.bundles_hold += served.holds;
        if !(served.in_bulk.arriving() - served.running).is_empty() {
            served.in_bulk.stop((served.first, Mask::of(0)), &self.channel, &mut cx.work.orders);
            self.end_push(at);
        }
    }

    fn tell(&mut self, first: Seq, mask: Mask, asked: Asked, cx: &mut Context<'_>) {
        let (unrecorded, found) = (self.unrecorded(first, mask), self.find(first));
        let served = match found {
            Ok(at) => &mut self.bundles[at],
            Err(_) => &mut Served::new(first, cx.now, asked),
        };
        served.asked = asked;
        served.tell(mask, unrecorded, &mut way(&self.channel, cx));
    }

    /// Ignores the answers of calls that have been answered or given up. Takes the long responses that it sends.
    pub fn answer(
        &mut self,
        (first, queued): (Seq, Duration),
        answers: &mut [(usize, Answer)],
        cx: &mut Context<'_>,
    ) {
        if let Ok(at) = self.find(first) {
            self.bundles[at].queued = queued;
            for (index, answer) in &mut *answers {
                if let Answer::Response(body) = answer
                    && self.channel.theirs.head_bytes(body.len()) < body.len()
                    && self.bundles[at].running.has(*index)
                {
                    self.respond_long((at, *index), std::mem::take(body), cx);
                }
            }
            let longest = answers.iter().map(|(_, answer)| answer.body_bytes()).max();
            self.channel.prepare_for(longest.unwrap_or(0) * answers.len(), cx.config);
            self.answer_at(at, answers, cx);
        }
    }

    /// Comes before any call that it has accepted may start (rule S8).
    pub fn store_watermark(&mut self) {
        if let Some((file, slot)) = self.slot.as_ref().filter(|_| self.stored < self.watermark) {
            file.raise(*slot, self.watermark);
            self.stored = self.watermark;
        }
    }

    /// Frees the bundles whose deadline has come, and stops their calls (rule D3). Returns the next deadline.
    pub fn sweep(&mut self, now: Time, work: &mut Work) -> Option<Time> {
        self.bundles.retain_mut(|served| {
            let has_expired = now >= served.deadline;
            if has_expired {
                self.bundles_hold -= free(&self.channel, served, work);
            }
            !has_expired
        });
        self.seen.close_old_gaps(now);
        if self.bundles.is_empty() {
            self.bundles.shrink_to_fit();
        }
        self.bundles.iter().map(|served| served.deadline).min()
    }

    /// For a channel whose session is forgotten.
    pub fn close(mut self, work: &mut Work) {
        self.bundles.iter_mut().for_each(|served| _ = free(&self.channel, served, work));
        if let Some((file, slot)) = self.slot {
            file.forget(slot);
        }
    }

    #[inline]
    fn unrecorded(&self, first: Seq, mask: Mask) -> Mask {
        if first >= self.seen.end() {
            return mask;
        }
        mask.indexes().filter(|&index| !self.seen.is_recorded(Seq(first.0 + index as u64))).collect()
    }

    /// If that fails part of the way, the recorded calls count as forgotten.
    #[inline]
    fn record(&mut self, first: Seq, calls: Mask) -> Result<(), Dropped> {
        let number = |index: usize| Seq(first.0 + index as u64);
        if calls.len() == calls.end() {
            return self.seen.record(first..number(calls.end()));
        }
        calls.indexes().try_for_each(|index| self.seen.record(number(index)..number(index + 1)))
    }

    /// Where the bundle is, or else where it belongs.
    #[inline]
    fn find(&self, first: Seq) -> Result<usize, usize> {
        match self.bundles.back().map(|last| last.first) {
            Some(last) if last == first => Ok(self.bundles.len() - 1),
            Some(last) if last > first => self.bundles.binary_search_by_key(&first, |served| served.first),
            _ => Err(self.bundles.len()),
        }
    }

    #[inline]
    fn find_or_add(
        &mut self,
        first: Seq,
        deadline: Time,
        asked: Asked,
        room: Room,
    ) -> Result<usize, Dropped> {
        match self.find(first) {
            Ok(at) => {
                let served = &mut self.bundles[at];
                // A cancellation that came first did not know the deadline.
                (served.asked, served.deadline) = (asked, served.deadline.min(deadline));
                Ok(at)
            }
            Err(_) if self.bundles.len() == MAX_BUNDLES || !room.may_keep(self.holds()) => {
                Err(Dropped::NoRoom)
            }
            Err(at) => {
                self.bundles.insert(at, Served::new(first, deadline, asked));
                Ok(at)
            }
        }
    }
}

fn way<'a>(channel: &'a Channel, cx: &'a mut Context<'_>) -> Way<'a> {
    Way { now: cx.now, channel, outbox: cx.outbox }
}

/// Stops the calls of a bundle that is being freed, and returns what it held.
fn free(channel: &Channel, served: &mut Served, work: &mut Work) -> usize {
    let unstopped = served.running - served.stopping - served.in_bulk.arriving();
    work.stop(BundleId { channel: channel.id, first: served.first }, unstopped);
    served.in_bulk.stop((served.first, Mask::ALL), channel, &mut work.orders);
    served.holds
}
