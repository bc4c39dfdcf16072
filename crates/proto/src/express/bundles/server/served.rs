//! One bundle at its server, from its first piece until its caller has acknowledged it or its deadline has passed.
//!
//! What must stay true: a call is put in one block of answers at most, and that block is kept as it was first sent.

use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;

use super::long::InBulk;
use crate::express::bundles::block::{Answer, Assembly, FULL_BYTES};
use crate::express::bundles::outbox::Outbox;
use crate::express::channel::Channel;
use crate::express::head::CHEAP_BYTES;
use crate::units::{Priority, Seq, Time};
use crate::wire::bundle::{Echo, Frame, Mask, Says};
use crate::wire::frame::{Gap, Stamp};

/// The caller's latest frame about a bundle, which the server's frames echo.
#[derive(Clone, Copy)]
pub struct Asked {
    pub stamp: Stamp,
    pub waited: Duration,
    pub read_at: Time,
}

pub struct Served {
    pub first: Seq,
    pub deadline: Time,
    pub asked: Asked,
    pub arriving: Assembly,
    /// The calls that the application has, and has not answered.
    pub running: Mask,
    /// Those of them that it has been asked to stop.
    pub stopping: Mask,
    pub in_bulk: InBulk,
    /// How long its requests waited for their handlers.
    pub queued: Duration,
    /// The bytes of its requests, and of the answers that it keeps.
    pub holds: usize,
    blocks: SmallVec<[Block; 1]>,
}

struct Block {
    calls: Mask,
    priority: Priority,
    /// Empty if there was no room to keep it.
    bytes: Bytes,
    /// The pass in which it was last sent. One copy serves all that ask in a pass.
    sent_at: Time,
}

/// Where a bundle's frames go, and when.
pub struct Way<'a> {
    pub now: Time,
    pub channel: &'a Channel,
    pub outbox: &'a mut Outbox,
}

impl Served {
    pub fn new(first: Seq, deadline: Time, asked: Asked) -> Self {
        let (arriving, running, stopping, in_bulk, queued, holds, blocks) = Default::default();
        Self { first, deadline, asked, arriving, running, stopping, in_bulk, queued, holds, blocks }
    }

    /// Saves and sends the `answers` of running calls, which are in the order of their indexes. Each priority has blocks of its own.
    /// Unless it `may_keep` them, they are sent only this once.
    pub fn answer(&mut self, answers: &[(usize, Answer)], may_keep: bool, way: &mut Way<'_>) {
        let (theirs, fitting) = (way.channel.theirs, answers.iter().map(|(index, answer)| (*index, answer)));
        let is_verdict = |answer: &Answer| matches!(answer, Answer::Verdict(_));

        while let Some((_, next)) = fitting.clone().find(|&(index, _)| self.running.has(index)) {
            let (priority, mut calls) = (theirs.priority(next.body_bytes()), Mask::NONE);
            let mut length = 0;
            for (index, answer) in fitting.clone() {
                let joins = self.running.has(index)
                    && is_verdict(answer) == is_verdict(next)
                    && index >= calls.end()
                    && theirs.priority(answer.body_bytes()) == priority;
                if joins && (length == 0 || length + answer.bytes() <= FULL_BYTES) {
                    length += answer.bytes();
                    calls |= Mask::of(index);
                }
            }
            let (mut bytes, mut unwritten) = (Vec::with_capacity(length), calls);
            for (index, answer) in fitting.clone() {
                if unwritten.indexes().next() == Some(index) {
                    answer.put(&mut bytes);
                    unwritten -= Mask::of(index);
                }
            }
            // A block of verdicts is kept whatever the room, since only it can say that its calls did not run.
            self.send_first((calls, priority, bytes.into()), may_keep || is_verdict(next), way);
        }
    }

    /// Sends the block that answers these running `calls`, and saves it if it `may_keep` it.
    #[inline]
    pub fn send_first(
        &mut self,
        (calls, priority, bytes): (Mask, Priority, Bytes),
        may_keep: bool,
        way: &mut Way<'_>,
    ) {
        self.running -= calls;
        let mut block = Block { calls, priority, bytes, sent_at: Time::NEVER };
        block.send((self.first, self.echo(way.now)), Gap::ALL, way);
        if !may_keep {
            block.bytes = Bytes::new();
        }
        self.holds += size_of::<Block>() + block.bytes.len();
        self.blocks.push(block);
    }

    /// Says that the long response of this `call` is gone, since the bulk lane has given it up (rule A4).
    pub fn withdraw(&mut self, call: Mask, way: &mut Way<'_>) {
        self.blocks_of(call).for_each(|block| block.bytes = Bytes::new());
        self.tell(call, Mask::NONE, way);
    }

    /// Tells how the calls in `mask` stand, of which the `unrecorded` have yet to arrive (rule R3). A probe may only have been
    /// early, so no more than a small block is sent again.
    pub fn tell(&mut self, mut mask: Mask, unrecorded: Mask, way: &mut Way<'_>) {
        let (mut working, mut answered, mut priority) = (self.running & mask, Mask::NONE, Priority::TOP);
        let about = (self.first, self.echo(way.now));
        for block in self.blocks_of(mask) {
            if (1..=CHEAP_BYTES).contains(&block.bytes.len()) {
                block.send(about, Gap::ALL, way);
                mask -= block.calls;
            } else {
                // The status must not overtake the block, or the caller would take that for lost.
                (answered, priority) = (answered | block.calls & mask, priority.min(block.priority));
                if block.bytes.is_empty() {
                    working |= block.calls & mask;
                }
            }
        }
        if !mask.is_empty() {
            let lacks = if unrecorded.is_empty() { Gap::NONE } else { self.arriving.gap() };
            let says = Says::Status { echo: self.echo(way.now), lacks, working, answered };
            way.outbox.say(way.channel.id, priority, Frame { first: self.first, mask, says });
        }
    }

    /// Sends the blocks that answer `mask` again. Of one with exactly those calls, the caller lacks only the `gap`.
    pub fn repeat(&mut self, mask: Mask, gap: Gap, way: &mut Way<'_>) {
        let about = (self.first, self.echo(way.now));
        for block in self.blocks_of(mask) {
            block.send(about, if block.calls == mask { gap } else { Gap::ALL }, way);
        }
    }

    fn blocks_of(&mut self, mask: Mask) -> impl Iterator<Item = &mut Block> {
        self.blocks.iter_mut().filter(move |block| !(block.calls & mask).is_empty())
    }

    fn echo(&self, now: Time) -> Echo {
        let Asked { stamp, waited, read_at } = self.asked;
        Echo { stamp, waited, queued: self.queued, held: now - read_at, clock: now }
    }
}

impl Block {
    fn send(&mut self, (first, echo): (Seq, Echo), gap: Gap, way: &mut Way<'_>) {
        if std::mem::replace(&mut self.sent_at, way.now) != way.now {
            let frame = |piece| Frame { first, mask: self.calls, says: Says::Answers(echo, piece) };
            way.outbox.send_block(way.channel.id, self.priority, (&self.bytes, gap), frame);
        }
    }
}
