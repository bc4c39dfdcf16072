//! What waits to be sent, and its packing into as few packets and sends as can be.
//!
//! Higher priorities leave first, which makes a sender serve its shorter messages first. Frames for one session
//! that are waiting together share packets; nothing is ever held back to wait for company. Within a priority
//! answers go before our own calls, so that a busy host delays its own steps and not those of everyone who calls it.
//! Among our own calls those of a narrow step pass those of a wide one, for a time that the wide one can afford.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::{Buf, Bytes};
use smallvec::SmallVec;

use super::channel::{Channel, Side};
use crate::crypto::TRAILER_BYTES;
use crate::units::{Priority, Seq, SessionId, Time};
use crate::wire::frame::{Frame, MAX_FRAME_BYTES, Says};
use crate::wire::handshake::HELLO_BYTES;
use crate::wire::{self, Dropped, SessionHeader, Transmit};

/// How far to look past other sessions' frames for the next of the same session.
const LOOKAHEAD: usize = 64;
/// A send ends with the packet that passes this, so that it does not hold up the next for long.
const BATCH_BYTES: usize = 16_000;
/// After this many sends of the server's, the caller gets one, so that it never starves.
const ANSWERS_PER_CALL: usize = 15;
/// A request lets later ones pass for this long for each call of its step: about as long as the step takes alone.
const SLACK_PER_CALL: Duration = Duration::from_micros(3);
const MAX_SLACK: Duration = Duration::from_millis(2);
/// Handshake packets can be provoked by strangers, so their queue has a bound of its own.
const MAX_HANDSHAKES: usize = 16_384;

struct Waiting {
    owner: (Side, SessionId),
    frame: Frame,
    data: Bytes,
}

/// In order of when they are due. `None` is a frame that left early; it is never at the front.
type Queue = VecDeque<(Time, Option<Waiting>)>;

/// When a request that could leave `now` is due, if its step has `fan_out` calls.
pub(super) fn due(now: Time, fan_out: u16) -> Time {
    now + (SLACK_PER_CALL * fan_out.into()).min(MAX_SLACK)
}

#[derive(Default)]
pub(super) struct Outbox {
    /// For each priority and side.
    frames: [[Queue; 2]; Priority::COUNT],
    /// How many of the latest sends were the server's.
    answers_in_a_row: usize,
    /// For each side. They go after that side's frames.
    handshakes: [VecDeque<(SocketAddr, SmallVec<[u8; 96]>)>; 2],
}

impl Outbox {
    /// Queues a frame that has no data.
    pub fn say(&mut self, channel: &Channel, seq: Seq, says: Says) {
        self.push(channel, Frame { seq, says }, Bytes::new(), Priority::TOP, None);
    }

    /// Queues a frame, which is cut into several if its data needs more than one packet. It passes the frames that
    /// are [`due`] later, and none if it has no such time: a probe must not get there before its request.
    pub fn push(
        &mut self,
        channel: &Channel,
        frame: Frame,
        data: Bytes,
        priority: Priority,
        due: Option<Time>,
    ) {
        let queue = &mut self.frames[priority.level()][channel.side as usize];
        let waiting = Some(Waiting { owner: (channel.side, channel.id), frame, data });
        let last = queue.back().map_or(Time(0), |&(due, _)| due);
        match due.unwrap_or(last) {
            due if due < last => queue.insert(queue.partition_point(|other| other.0 <= due), (due, waiting)),
            due => queue.push_back((due, waiting)),
        }
    }

    /// Queues a packet that belongs to no session.
    pub fn push_handshake(&mut self, to: SocketAddr, parts: &[&[u8]]) -> Result<(), Dropped> {
        let packet: SmallVec<_> = parts.iter().copied().flatten().copied().collect();
        let side = if packet.first() == Some(&wire::kind::HELLO) { Side::Caller } else { Side::Server };
        let queue = &mut self.handshakes[side as usize];
        if queue.len() >= MAX_HANDSHAKES {
            return Err(Dropped::NoRoom);
        }
        queue.push_back((to, packet));
        Ok(())
    }

    pub fn write_handshake(&mut self, buffer: &mut [u8]) -> Option<Transmit> {
        let side = self.turns().into_iter().find(|&side| !self.handshakes[side as usize].is_empty())?;
        let (to, packet) = self.handshakes[side as usize].pop_front()?;
        self.count_send(side);
        Some(Transmit::control(to, wire::put(buffer, &packet[..])))
    }

    /// Whose frame is next, unless it is the turn of a handshake packet.
    pub fn next_session(&self) -> Option<(Side, SessionId)> {
        let (priority, side) = self.next_queue()?;
        Some(self.frames[priority.level()][side as usize].front()?.1.as_ref()?.owner)
    }

    /// Whether the last send was the caller's, and the next would be too.
    pub fn is_between_calls(&self) -> bool {
        self.answers_in_a_row == 0 && self.next_queue().is_some_and(|(_, side)| side == Side::Caller)
    }

    /// Drops the next frame, whose session is gone.
    pub fn skip_frame(&mut self) {
        if let Some((priority, side)) = self.next_queue() {
            let queue = &mut self.frames[priority.level()][side as usize];
            queue[0].1 = None;
            trim(queue);
        }
    }

    /// Writes the next frame, which is `channel`'s, and those of `channel` that can go with it.
    pub fn write_frames(&mut self, channel: &mut Channel, buffer: &mut [u8]) -> Transmit {
        let (priority, side) = self.next_queue().expect("`next_session` found a frame");
        self.count_send(side);
        let queue = &mut self.frames[priority.level()][side as usize];
        let owner = (channel.side, channel.id);
        let mut batch = Batch { channel, buffer, start: 0, end: size_of::<SessionHeader>() };
        let mut others = 0;
        for (_, slot) in queue.iter_mut() {
            match slot.take_if(|waiting| waiting.owner == owner) {
                Some(waiting) => batch.add(waiting),
                None => others += 1,
            }
            if others == LOOKAHEAD || batch.end > BATCH_BYTES {
                break;
            }
        }
        trim(queue);
        batch.finish(priority)
    }

    /// The queue of the next frame. `None` if there is none, or if a handshake packet goes first.
    fn next_queue(&self) -> Option<(Priority, Side)> {
        let level = self.frames.iter().rposition(|sides| sides.iter().any(|queue| !queue.is_empty()))?;
        let has_frames = |side: Side| !self.frames[level][side as usize].is_empty();
        let side = self
            .turns()
            .into_iter()
            .find(|&side| has_frames(side) || !self.handshakes[side as usize].is_empty())?;
        has_frames(side).then(|| (Priority::from_low_bits(level as u8), side))
    }

    /// The sides, the one whose turn it is first.
    fn turns(&self) -> [Side; 2] {
        match self.answers_in_a_row < ANSWERS_PER_CALL {
            true => [Side::Server, Side::Caller],
            false => [Side::Caller, Side::Server],
        }
    }

    fn count_send(&mut self, side: Side) {
        self.answers_in_a_row = if side == Side::Server { self.answers_in_a_row + 1 } else { 0 };
    }
}

fn trim(queue: &mut Queue) {
    while let Some((_, None)) = queue.front() {
        queue.pop_front();
    }
}

/// Packets being written back to back. All but the last are full, as segmentation offload needs.
struct Batch<'a> {
    channel: &'a mut Channel,
    buffer: &'a mut [u8],
    /// Of the open packet.
    start: usize,
    /// Of the open packet's frames so far.
    end: usize,
}

impl Batch<'_> {
    fn add(&mut self, Waiting { mut frame, mut data, .. }: Waiting) {
        loop {
            if self.limit() - self.end <= MAX_FRAME_BYTES {
                self.next_packet();
            }
            let room = self.end..self.limit();
            let (written, taken) = frame.write(&data, &mut self.buffer[room]);
            self.end += written;
            if taken == data.len() {
                return;
            }
            frame.skip(taken);
            data.advance(taken);
        }
    }

    /// Where the open packet's frames must end.
    fn limit(&self) -> usize {
        self.start + self.channel.packet_bytes() - TRAILER_BYTES
    }

    fn next_packet(&mut self) {
        let limit = self.limit();
        self.buffer[self.end..limit].fill(0);
        self.channel.seal(&mut self.buffer[self.start..limit + TRAILER_BYTES]);
        self.start = limit + TRAILER_BYTES;
        self.end = self.start + size_of::<SessionHeader>();
    }

    fn finish(self, priority: Priority) -> Transmit {
        let least_bytes = if self.channel.side == Side::Caller { HELLO_BYTES } else { 0 };
        let bytes = (self.end + TRAILER_BYTES).max(self.start + least_bytes);
        self.buffer[self.end..bytes - TRAILER_BYTES].fill(0);
        self.channel.seal(&mut self.buffer[self.start..bytes]);
        let segment_bytes = bytes.min(self.channel.packet_bytes());
        Transmit { to: self.channel.peer, priority, bytes, segment_bytes, ecn_capable: false }
    }
}
