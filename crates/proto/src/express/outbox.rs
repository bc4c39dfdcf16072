//! The frames and handshake packets that wait to be sent, and the order in which they leave (rule W6).
//!
//! 1. Higher priorities leave first, which makes a sender serve its shorter messages first.
//! 2. A caller's requests leave in the order in which they are [`due`]. That lets a narrow step pass a wide
//!    one, but only for a time that the wide one can afford.
//! 3. Handshake packets leave when no frame is waiting. Once many of a caller's sends have passed them, the two take turns.
//!
//! When a frame leaves, other frames of its session that are waiting in the same queue go with it. Only a caller
//! whose answers show a queue [holds frames back](super::nagle) for others to join.
//!
//! Callers decide what a server queues, so that has a bound (rule W7). What exceeds it is dropped, as by a full
//! port, and is asked for again. Servers decide what a caller sends again, so at either end only one copy of anything waits.

use std::collections::{HashSet, VecDeque};
use std::mem::{self, Discriminant};
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::batch::Batch;
use super::channel::{Channel, Side};
use super::nagle::{self, Nagle};
use super::pop_and_rewind;
use crate::timers::Timers;
use crate::units::{Priority, Seq, SessionId, Time};
use crate::wire::frame::{Frame, Reading, Says};
use crate::wire::handshake::HELLO_BYTES;
use crate::wire::{self, Dropped, Transmit};

/// How many frames of other sessions to look past, in search of more frames for the session being sent to. That costs
/// less than the send that it saves, and covers what a host that is behind has for a hundred peers.
const LOOKAHEAD: usize = 1_024;
/// A send takes no further frame once it is this long, so that it does not hold up the next send for long.
const BATCH_BYTES: usize = 16_000;
/// A request may be passed by later ones for this long, times the number of calls in its step. That is about
/// as long as the step would take with the host to itself.
const SLACK_PER_CALL: Duration = Duration::from_micros(3);
const MAX_SLACK: Duration = Duration::from_millis(2);
/// Handshake packets can be provoked by outsiders, so their queue has a bound of its own.
const MAX_HANDSHAKES: usize = 16_384;
/// A host that is behind always has frames, and its hellos would time out unsent. So only a pass's worth of sends may pass them.
const MAX_PASSINGS: usize = 32;
/// The most that the server's frames may hold, over all sessions.
const MAX_SERVER_BYTES: usize = 64 << 20;
/// A session may hold `1 / PARTS_OF_FREE` of what is free. A lone one so gets about what a socket's send buffer takes.
const PARTS_OF_FREE: usize = 15;
/// A server's clock goes ahead of its other frames this often, and never alone (rule D4). Clocks hardly drift meanwhile.
const TELL_CLOCK_EVERY: Duration = Duration::from_millis(100);

struct Waiting {
    owner: (Side, SessionId),
    frame: Frame,
    data: Bytes,
}

/// Identifies a head's copy, or a fetch, that waits at one priority. A starved copy does not block one at a higher priority
/// (rule M3).
type CopyId = ((Side, SessionId), Seq, Discriminant<Says>, usize);

impl Waiting {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.data.len()
    }

    fn copy_id(&self, priority: Priority) -> Option<CopyId> {
        let is_copy = match self.frame.says {
            Says::Request { piece, .. } | Says::Response { piece, .. } => piece.again,
            says => matches!(says, Says::Fetch(..)),
        };
        is_copy.then_some((self.owner, self.frame.seq, mem::discriminant(&self.frame.says), priority.level()))
    }
}

/// The bytes that the server has queued, and the copies that either end has.
#[derive(Default)]
struct Backlog {
    bytes: usize,
    copies: HashSet<CopyId>,
}

impl Backlog {
    /// Counts a frame in, unless it is to be dropped.
    fn admit(&mut self, waiting: &Waiting, priority: Priority, channel: &Channel) -> bool {
        let is_servers = channel.side == Side::Server;
        let has_room = !is_servers
            || channel.queued_bytes.get() * PARTS_OF_FREE < MAX_SERVER_BYTES.saturating_sub(self.bytes);
        let is_admitted = has_room && waiting.copy_id(priority).is_none_or(|copy| self.copies.insert(copy));
        if is_admitted && is_servers {
            self.bytes += waiting.bytes();
        }
        is_admitted
    }

    /// Counts any frame out.
    fn remove(&mut self, waiting: &Waiting, priority: Priority) {
        waiting.copy_id(priority).map(|copy| self.copies.remove(&copy));
        self.bytes -= if waiting.owner.0 == Side::Server { waiting.bytes() } else { 0 };
    }
}

/// Frames in order of when they are due. A frame that has left early, with another of its session, leaves a
/// `None` behind so that the others need not move. The first entry is never `None`.
type Queue = VecDeque<(Time, Option<Waiting>)>;

/// The frames of a caller's session that may not send yet, in order.
struct Held {
    due: Time,
    /// No frame has a later stamp. Timers fire as of the last read, which may be earlier.
    latest: Time,
    frames: Vec<(Priority, Waiting)>,
}

/// When a request that could leave `now` is due, if its step has so many calls.
pub(super) fn due(now: Time, step_calls: usize) -> Time {
    now + (SLACK_PER_CALL * step_calls.try_into().unwrap_or(u32::MAX)).min(MAX_SLACK)
}

#[derive(Default)]
pub(super) struct Outbox {
    /// Indexed by priority.
    frames: [Queue; Priority::COUNT],
    backlog: Backlog,
    held: FxHashMap<SessionId, Held>,
    releases: Timers<SessionId>,
    /// A caller's sends of frames since `handshakes` was last empty, less the packets that have left it.
    passings: usize,
    handshakes: VecDeque<(Transmit, SmallVec<[u8; HELLO_BYTES.next_power_of_two()]>)>,
}

impl Outbox {
    /// Queues a frame that has no data.
    pub fn say(&mut self, channel: &Channel, seq: Seq, says: Says) {
        self.push(channel, Frame { seq, says }, Bytes::new(), Priority::TOP, None);
    }

    /// Queues a frame, which is cut into several if its data needs more than one packet.
    ///
    /// With a [`due`] time it passes the frames that are due later. Without one it joins the back of its
    /// queue, so that a probe does not overtake the request that it asks about.
    pub fn push(
        &mut self,
        channel: &Channel,
        frame: Frame,
        data: Bytes,
        priority: Priority,
        due: Option<Time>,
    ) {
        let waiting = Waiting { owner: (channel.side, channel.id), frame, data };
        if !self.backlog.admit(&waiting, priority, channel) {
            return;
        }
        channel.queued_bytes.update(|bytes| bytes + waiting.bytes());
        let (queue, waiting) = (&mut self.frames[priority.level()], Some(waiting));
        let last = queue.back().map_or(Time(0), |&(due, _)| due);
        match due.unwrap_or(last) {
            due if due < last => queue.insert(queue.partition_point(|other| other.0 <= due), (due, waiting)),
            due => queue.push_back((due, waiting)),
        }
    }

    /// Queues a packet that is not sealed. It is padded with zeros to the length that `transmit` has.
    pub fn push_handshake(&mut self, transmit: Transmit, parts: &[&[u8]]) -> Result<(), Dropped> {
        let packet: SmallVec<_> = parts.iter().copied().flatten().copied().collect();
        if self.handshakes.len() >= MAX_HANDSHAKES {
            return Err(Dropped::NoRoom);
        }
        let bytes = transmit.bytes.max(packet.len());
        self.handshakes.push_back((Transmit { bytes, segment_bytes: bytes, ..transmit }, packet));
        Ok(())
    }

    /// Writes the next such packet. It is for when [`Self::next_session`] finds no frame to send.
    pub fn write_handshake(&mut self, buffer: &mut [u8]) -> Option<Transmit> {
        let (transmit, packet) = self.handshakes.pop_front()?;
        self.passings = if self.handshakes.is_empty() { 0 } else { self.passings.saturating_sub(1) };
        let length = wire::put(buffer, &packet[..]);
        buffer[length..transmit.bytes].fill(0);
        Some(transmit)
    }

    /// The session of the next frame, unless it is a handshake packet's turn.
    pub fn next_session(&self) -> Option<(Side, SessionId)> {
        let priority = self.next_priority().filter(|_| self.passings < MAX_PASSINGS)?;
        Some(self.frames[priority.level()].front()?.1.as_ref()?.owner)
    }

    /// Drops the next frame, whose session is gone.
    pub fn skip_frame(&mut self) {
        self.take_next().inspect(|(priority, waiting)| self.backlog.remove(waiting, *priority));
    }

    /// Drops the frames of a caller's session that is gone, or they would pass to one that was given its name.
    pub fn forget(&mut self, id: SessionId) {
        self.held.remove(&id);
        self.backlog.copies.retain(|&(owner, ..)| owner != (Side::Caller, id));
        for queue in &mut self.frames {
            for (_, slot) in queue.iter_mut() {
                slot.take_if(|waiting| waiting.owner == (Side::Caller, id));
            }
            trim(queue);
        }
    }

    /// Puts the next frame aside until its `channel` may send. One that is not small ends the wait of all.
    pub fn hold_frame(&mut self, now: Time, channel: &mut Channel) {
        let Some((priority, waiting)) = self.take_next() else { return };
        if !nagle::is_small(waiting.frame.says, channel.packet_bytes()) {
            channel.nagle = Nagle::default();
        }
        let held =
            self.held.entry(channel.id).or_insert(Held { due: Time::NEVER, latest: now, frames: Vec::new() });
        held.latest = now;
        held.frames.push((priority, waiting));
        self.releases.advance(channel.id, &mut held.due, channel.nagle.until());
        self.release(now);
    }

    /// Takes what an answer to a caller shows of the queues on its way.
    pub fn on_answer(&mut self, now: Time, says: Says, channel: &mut Channel) {
        let Some(echo) = says.echo().filter(|_| nagle::is_small(says, channel.packet_bytes())) else {
            return;
        };
        let round_trip = (now - echo.stamp.before(now)).saturating_sub(echo.held);
        channel.nagle.on_answer(now, round_trip.saturating_sub(channel.least_round_trip()));
        if let Some(held) = self.held.get_mut(&channel.id) {
            self.releases.advance(channel.id, &mut held.due, channel.nagle.until());
        }
    }

    /// When frames that were put aside are next due.
    pub fn next_release(&mut self) -> Time {
        self.releases.next(|id| Some(self.held.get(&id)?.due))
    }

    /// Puts the frames that are due back, ahead of any others.
    pub fn release(&mut self, now: Time) {
        while let Some(id) = self.releases.pop(now, |id| Some(self.held.get(&id)?.due)) {
            let Some(Held { latest, frames, .. }) = self.held.remove(&id) else { continue };
            for (priority, mut waiting) in frames.into_iter().rev() {
                waiting.frame.says.restamp(now.max(latest));
                self.frames[priority.level()].push_front((Time(0), Some(waiting)));
            }
        }
    }

    fn take_next(&mut self) -> Option<(Priority, Waiting)> {
        let priority = self.next_priority()?;
        let queue = &mut self.frames[priority.level()];
        let waiting = queue[0].1.take();
        trim(queue);
        Some((priority, waiting?))
    }

    /// Writes the next frame, which is `channel`'s, and those of `channel` that can go with it.
    pub fn write_frames(&mut self, now: Time, channel: &mut Channel, buffer: &mut [u8]) -> Transmit {
        let priority = self.next_priority().expect("`next_session` found a frame");
        let queue = &mut self.frames[priority.level()];
        self.passings += usize::from(channel.side == Side::Caller && !self.handshakes.is_empty());
        let owner = (channel.side, channel.id);
        let (mut others, mut left) = (0, channel.queued_bytes.get());
        let (mut has_answer, mut has_closed) = (false, false);
        let tells_clock = channel.side == Side::Server && now >= channel.clock_due;
        if tells_clock {
            channel.clock_due = now + TELL_CLOCK_EVERY;
        }
        if channel.side == Side::Server {
            channel.has_chunks = channel.gets_chunks(now);
        }
        let mut batch = Batch::new(channel, buffer);
        if tells_clock && let Some((_, Some(next))) = queue.front() {
            batch.add(Frame { seq: next.frame.seq, says: Says::Clock(Reading::of(now)) }, Bytes::new());
        }
        for (_, slot) in queue.iter_mut() {
            // The notice of an answer must not be lost with it (rule R3), nor one CLOSED with the other (rule S3).
            let goes_apart = |waiting: &Waiting| match waiting.frame.says {
                Says::Answered(_) => has_answer,
                Says::Closed => has_closed,
                _ => false,
            };
            match slot.take_if(|waiting| waiting.owner == owner && !goes_apart(waiting)) {
                Some(waiting) => {
                    has_closed |= matches!(waiting.frame.says, Says::Closed);
                    has_answer |= matches!(waiting.frame.says, Says::Response { .. } | Says::Verdict(_));
                    self.backlog.remove(&waiting, priority);
                    left -= waiting.bytes();
                    batch.add(waiting.frame, waiting.data);
                }
                None => others += 1,
            }
            if left == 0 || others == LOOKAHEAD || batch.bytes() > BATCH_BYTES {
                break;
            }
        }
        trim(queue);
        let transmit = batch.finish(priority);
        channel.queued_bytes.set(left);
        if left == 0 {
            channel.nagle.on_sent(now);
        }
        transmit
    }

    /// The highest priority at which a frame is waiting.
    fn next_priority(&self) -> Option<Priority> {
        self.frames
            .iter()
            .rposition(|queue| !queue.is_empty())
            .map(|level| Priority::from_low_bits(level as u8))
    }
}

/// Removes the places of frames that have left from the front of a queue.
fn trim(queue: &mut Queue) {
    while let Some((_, None)) = queue.front() {
        pop_and_rewind(queue);
    }
}
