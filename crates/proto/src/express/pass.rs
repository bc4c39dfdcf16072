//! The end of a pass: what every driver of the express lane does once it has handed in its calls and packets.
//!
//! The library and the simulator both run this, so they fire timers and bound their work alike.

use std::time::Duration;

use super::{Accepted, Answer, BundledRequest, Event, Request, RequestId};
use crate::MAX_BATCH_BYTES;
use crate::handoff::ToBulk;
use crate::units::Time;
use crate::wire::Transmit;

/// The longest that timers are put off while the socket has more in it, where what seems lost may lie.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(2);
/// A pass seals no more than this many sends, and begins none beyond [`MAX_BATCH_BYTES`] bytes.
const SENDS_PER_PASS: usize = 32;

/// What a pass knows of its socket. A time is that just before the read: if the thread lost its core after the read,
/// a later time would make timers look overdue while their answers lay unread.
#[derive(Clone, Copy, Debug)]
pub enum Read {
    /// The pass did not read, so it fires no timer.
    Skipped,
    /// The pass read all that there was.
    Emptied(Time),
    /// The pass read as much as it had room for.
    Filled(Time),
}

impl Read {
    /// The time as of which to fire timers, if the first is `due` and this pass may fire it.
    pub(super) fn fires(self, due: Time) -> Option<Time> {
        match self {
            Self::Emptied(at) if at >= due => Some(at),
            Self::Filled(at) if at >= due + MAX_TIMER_DELAY => Some(at),
            _ => None,
        }
    }
}

/// Takes what a pass has for the application and for the bulk lane.
pub trait Sink<T> {
    /// Takes an event. Returns the answer to its request, if that is known at once.
    fn event(&mut self, event: Event<T>) -> Option<(RequestId, Answer)>;

    /// Takes a bundle's requests, and tells `answer` of those whose answers are known at once. By default each is an event.
    fn accept(&mut self, accepted: Accepted, mut answer: impl FnMut(RequestId, Answer)) {
        let Accepted { id, peer, caller, key, start_by, deadline, .. } = accepted;
        for BundledRequest { index, method, one_way, body } in accepted.into_requests() {
            let request = Request {
                id: id.request(index),
                peer,
                caller,
                key,
                method,
                body,
                deadline,
                start_by,
                one_way,
            };
            self.event(Event::Request(request)).into_iter().for_each(|(id, known)| answer(id, known));
        }
    }

    /// Takes an order for the bulk lane, which must get its orders in this sequence.
    fn order(&mut self, order: ToBulk);
}

/// The packets that a pass has sealed. They can be sent after the state machine has passed to another thread.
pub struct Sends {
    bytes: Box<[u8]>,
    /// Each with where it starts in `bytes`.
    transmits: Vec<(Transmit, usize)>,
}

impl Default for Sends {
    fn default() -> Self {
        Self { bytes: vec![0; 2 * MAX_BATCH_BYTES].into(), transmits: Vec::with_capacity(SENDS_PER_PASS) }
    }
}

impl Sends {
    /// Adds what `write` puts in its buffer, until it writes nothing or a pass has enough. Returns whether there may be more.
    pub(super) fn fill(
        &mut self,
        mut write: impl FnMut(&mut [u8; MAX_BATCH_BYTES]) -> Option<Transmit>,
    ) -> bool {
        let mut start = self.transmits.last().map_or(0, |(last, start)| start + last.bytes);
        while self.transmits.len() < SENDS_PER_PASS
            && let Some(room) = self.bytes[start..].first_chunk_mut()
        {
            let Some(transmit) = write(room) else { return false };
            self.transmits.push((transmit, start));
            start += transmit.bytes;
        }
        true
    }

    /// Whether any of them carries pages. Those are last, since they have the lowest priority.
    #[inline]
    pub fn has_pages(&self) -> bool {
        self.transmits.last().is_some_and(|(last, _)| last.priority == crate::Priority::SCHEDULED)
    }

    /// Takes them out, in the order in which to send them.
    pub fn drain(&mut self) -> impl ExactSizeIterator<Item = (Transmit, &[u8])> {
        self.transmits.drain(..).map(|(transmit, start)| (transmit, &self.bytes[start..][..transmit.bytes]))
    }
}
