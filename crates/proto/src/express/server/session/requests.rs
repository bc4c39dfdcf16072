//! Takes a call from its first frame to the application, or stops it on the way if its caller cancels.

use std::time::Duration;

use bytes::Bytes;

use super::{Session, Turn};
use crate::MAX_TIMEOUT;
use crate::express::server::served::{Asked, Served, Stage, Target};
use crate::express::{Event, Request};
use crate::failure::Verdict;
use crate::handoff::{Leg, Order};
use crate::units::Seq;
use crate::wire::Dropped;
use crate::wire::frame::{Gap, Piece};

/// The memory for the heads and saved answers of all sessions is a partition's part of half the endpoint's,
/// within these bounds.
const MIN_HELD_BYTES: usize = 64 << 20;
const MAX_HELD_BYTES: usize = 1 << 30;
/// A session's new calls are ignored, and so come again, while it holds more than one part in this many of what is
/// free (rule O7). Alone it gets a quarter of the whole.
const PARTS_OF_FREE: usize = 3;

impl Session {
    /// Records a new number and gives its call an entry.
    pub(super) fn admit<T>(
        &mut self,
        seq: Seq,
        asked: Asked,
        time_left: Duration,
        stage: Stage,
        turn: &mut Turn<'_, T>,
    ) -> Result<(), Dropped> {
        let config = &turn.shared.config;
        let limit = (config.memory_bytes / 2 / config.partitions).clamp(MIN_HELD_BYTES, MAX_HELD_BYTES);
        if self.tally.committed() * PARTS_OF_FREE >= limit.saturating_sub(turn.common.tally.committed()) {
            return Err(Dropped::NoRoom);
        }
        self.seen.record(seq..seq.next())?;
        self.tally += stage.tally(&self.channel);
        turn.common.tally += stage.tally(&self.channel);
        let served =
            Served { seq, asked, deadline: turn.now + time_left, again: false, told_working: false, stage };
        self.calls.insert(self.calls.partition_point(|call| call.seq < seq), served);
        Ok(())
    }

    /// Adds a piece to the head of a recorded call. A head that is now whole is dispatched if it is the whole
    /// request, and otherwise handed to the bulk lane.
    pub(super) fn add_request<T>(
        &mut self,
        seq: Seq,
        piece: Piece,
        data: &[u8],
        turn: &mut Turn<'_, T>,
    ) -> Result<(), Dropped> {
        let at = self.position(seq);
        let Some((at, Stage::Arriving(target, incoming))) = at.map(|at| (at, &mut self.calls[at].stage))
        else {
            // The head is not wanted any more. A copy of it counts as one probe, however many pieces it has.
            if piece.offset == 0 {
                turn.shared.counters.requests_repeated += u64::from(piece.again);
                self.answer_probe(seq, Gap::ALL, turn);
            }
            return Ok(());
        };
        let target = *target;
        let Some(head) = incoming.add(piece, data, &mut turn.shared.pool)? else { return Ok(()) };

        self.calls[at].again = piece.again;
        if head.len() == piece.length {
            self.dispatch(at, target, head, turn);
        } else {
            let message = self.channel.long_message(seq, Leg::Request, piece.length, self.calls[at].deadline);
            turn.shared.order(Order::Receive { message, head, into: None });
            let (id, peer, method) = (self.request_id(seq), self.channel.peer, target.method);
            turn.shared.events.push_back(Event::Announced { id, peer, method, bytes: piece.length });
            self.set_stage(at, Stage::InBulk(target), turn);
            self.tell(seq, Gap::NONE, turn);
        }
        Ok(())
    }

    /// Hands a whole request to the application, unless its time has run out (rule D2).
    pub(super) fn dispatch<T>(
        &mut self,
        at: usize,
        Target { method, one_way }: Target,
        body: Bytes,
        turn: &mut Turn<'_, T>,
    ) {
        let Served { seq, deadline, .. } = self.calls[at];
        if turn.now >= deadline {
            turn.shared.discard(body);
            return self.judge(at, Verdict::Expired, turn);
        }
        // The caller of a long request was told `Working`, but its own bulk lane now tells it that the
        // request has arrived. It then probes as for a short call, and needs no notice of the answer
        // (rule R3).
        self.calls[at].told_working = false;
        self.set_stage(at, Stage::Running { cancelled: false }, turn);
        let request =
            Request { id: self.request_id(seq), peer: self.channel.peer, method, body, deadline, one_way };
        turn.shared.events.push_back(Event::Request(request));
        turn.shared.counters.requests_dispatched += 1;
    }

    /// A cancellation may overtake its request, so it records the number as the request would have (rule O4).
    pub(super) fn cancel<T>(
        &mut self,
        seq: Seq,
        asked: Asked,
        turn: &mut Turn<'_, T>,
    ) -> Result<(), Dropped> {
        if !self.seen.is_recorded(seq) {
            self.admit(seq, asked, MAX_TIMEOUT, Stage::Judged(Verdict::Cancelled), turn)?;
            turn.shared.counters.cancels_early += 1;
        }
        match self.position(seq).map(|at| (at, &mut self.calls[at].stage)) {
            Some((at, Stage::Arriving(..) | Stage::InBulk(_))) => self.judge(at, Verdict::Cancelled, turn),
            Some((at, Stage::Responded { sending: true, .. })) => self.judge(at, Verdict::Interrupted, turn),
            Some((_, Stage::Running { cancelled: cancelled @ false })) => {
                // Only the application knows whether the handler has started.
                *cancelled = true;
                turn.shared.events.push_back(Event::Cancelled(self.request_id(seq)));
                self.tell(seq, Gap::ALL, turn);
            }
            // A caller repeats its cancellation until it hears something, so that must not cost a large copy.
            _ => self.answer_probe(seq, Gap::ALL, turn),
        }
        Ok(())
    }
}
