//! A bundle that has left: what its server has said of it, and how its losses are repaired (rules R1 to R3).
//!
//! No timer can tell a loss from a queue. So a timeout sends only what is cheap: a small block again, or else a probe. Anything
//! larger is sent again only when the answer to a probe shows that it was lost.

use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;

use super::link::Link;
use crate::express::Pool;
use crate::express::bundles::block::Assembly;
use crate::express::bundles::outbox::Outbox;
use crate::express::caller::budget::Earning;
use crate::express::caller::rto::{MAX_BACKOFF, Rto};
use crate::express::head::CHEAP_BYTES;
use crate::units::{Priority, Seq, Time};
use crate::wire::Dropped;
use crate::wire::bundle::{Frame, Mask, Piece, Says, Try};
use crate::wire::frame::{Gap, Stamp};

pub struct Flight {
    pub first: Seq,
    pub block: Bytes,
    pub left_at: Time,
    /// When something of it was last sent or heard.
    active_at: Time,
    /// Probes since the server last said anything of it.
    unanswered: u32,
    progress: Progress,
    /// When a loss was last repaired. Only the answer to a later probe can show that the repair was lost too.
    repaired_at: Option<Time>,
    /// The blocks of answers that have partly arrived. Their masks do not overlap.
    arriving: SmallVec<[(Mask, Assembly); 1]>,
}

#[derive(Clone, Copy, PartialEq)]
enum Progress {
    /// Nothing has been heard, and nothing has been asked.
    FirstTry,
    /// A timeout has passed since.
    Retried,
    /// The server has its open calls, so silence does not suggest a loss.
    Working,
}

/// What a flight's frames need to know of its bundle, and where they go.
pub struct Sender<'a> {
    pub now: Time,
    pub link: &'a Link,
    pub outbox: &'a mut Outbox,
    pub priority: Priority,
    pub deadline: Time,
    pub is_idempotent: bool,
    pub open: Mask,
    /// Some of the open calls.
    pub cancelled: Mask,
}

impl Flight {
    /// Sends a bundle's requests for the first time.
    pub fn start(first: Seq, block: Bytes, sender: &mut Sender<'_>) -> Self {
        let (now, progress, arriving) = (sender.now, Progress::FirstTry, SmallVec::new());
        let flight = Self {
            first,
            block,
            left_at: now,
            active_at: now,
            unanswered: 0,
            progress,
            repaired_at: None,
            arriving,
        };
        flight.send_requests(Gap::ALL, false, sender);
        flight
    }

    /// When the next probe falls due, if nothing is heard from now on.
    #[inline]
    pub fn probe_at(&self, rto: &Rto, link: &Link, timeout: Duration) -> Time {
        let wait = match self.progress {
            Progress::Working if self.unanswered == 0 => rto.timeout().max(MAX_BACKOFF),
            _ => rto.timeout_for(link.response_time),
        };
        // A call with a short deadline still has time for one retry.
        rto.due(wait.min(timeout / 2), self.active_at, self.unanswered)
    }

    /// Whether the probe that has fallen due only polls a slow handler, and so is no retry.
    pub fn polls(&self) -> bool {
        self.progress == Progress::Working && self.unanswered == 0
    }

    pub fn is_working(&self) -> bool {
        self.progress == Progress::Working
    }

    pub fn is_silent(&self) -> bool {
        self.unanswered >= 2
    }

    pub fn probe(&mut self, sender: &mut Sender<'_>) {
        let (stamp, wanted) = (Stamp::of(sender.now), sender.open - sender.cancelled);
        if self.progress != Progress::Working && self.block.len() <= CHEAP_BYTES {
            self.send_requests(Gap::ALL, true, sender);
        } else {
            // At its bundle's priority, it cannot overtake the requests.
            self.say(wanted, Says::Probe(stamp), sender);
        }
        self.say(sender.cancelled, Says::Cancel(stamp), sender);
        (self.active_at, self.unanswered) = (sender.now, self.unanswered + 1);
        if self.progress == Progress::FirstTry {
            self.progress = Progress::Retried;
        }
    }

    /// Asks the server to stop these calls. Their verdict is then due as an answer is.
    pub fn cancel(&mut self, calls: Mask, sender: &mut Sender<'_>) {
        self.say(calls, Says::Cancel(Stamp::of(sender.now)), sender);
        (self.active_at, self.unanswered) = (sender.now, self.unanswered.max(1));
    }

    /// Takes a status that answers the frame which left at `asked_at`, and repairs what it shows to be lost.
    pub fn on_status(
        &mut self,
        asked_at: Time,
        (lacks, answered): (Gap, Mask),
        sender: &mut Sender<'_>,
    ) -> Earning {
        let answered = answered & sender.open;
        if lacks == Gap::NONE && answered.is_empty() {
            (self.active_at, self.unanswered, self.progress) = (sender.now, 0, Progress::Working);
            return Earning::StillWorking;
        }
        if self.repaired_at.is_none_or(|at| asked_at >= at) {
            (self.active_at, self.unanswered, self.progress) = (sender.now, 0, Progress::Retried);
            self.repaired_at = Some(sender.now + Duration::from_nanos(1));
            self.send_requests(lacks, true, sender);
            let (stamp, mut absent) = (Stamp::of(sender.now), answered);
            for (calls, assembly) in self.arriving.iter().filter(|(calls, _)| !(*calls & answered).is_empty())
            {
                self.say(*calls, Says::Fetch(stamp, assembly.gap()), sender);
                absent -= *calls;
            }
            self.say(absent, Says::Fetch(stamp, Gap::ALL), sender);
        }
        Earning::LossFound
    }

    /// Takes a piece of the block that answers `calls`, and returns the block once it is whole.
    #[inline]
    pub fn on_piece(
        &mut self,
        now: Time,
        (calls, piece): (Mask, Piece),
        data: &[u8],
        pool: &mut Pool,
    ) -> Result<Option<Bytes>, Dropped> {
        (self.active_at, self.unanswered) = (now, 0);
        let at = match self.arriving.iter().position(|(other, _)| !(*other & calls).is_empty()) {
            Some(at) if self.arriving[at].0 == calls => at,
            Some(_) => return Err(Dropped::Malformed),
            None => {
                self.arriving.push((calls, Assembly::default()));
                self.arriving.len() - 1
            }
        };
        let block = self.arriving[at].1.add(piece, data, pool)?;
        Ok(block.inspect(|_| _ = self.arriving.swap_remove(at)))
    }

    /// What a whole block shows of the tries before it, if it answers the frame that left at `asked_at`. `None` if the first try
    /// was only late.
    pub fn earning(&self, asked_at: Time) -> Option<Earning> {
        match self.progress {
            Progress::Retried if asked_at <= self.left_at => None,
            Progress::Retried => Some(Earning::Repair),
            Progress::FirstTry | Progress::Working => Some(Earning::FirstTry),
        }
    }

    fn send_requests(&self, gap: Gap, is_copy: bool, sender: &mut Sender<'_>) {
        let Sender { now, link, priority, deadline, is_idempotent, .. } = *sender;
        let (stamp, floor, start_by) = (Stamp::of(now), link.floor(), link.session.clock.at(deadline));
        let this_try = Try { stamp, floor, time_left: deadline - now, start_by, is_copy, is_idempotent };
        let mask = sender.open - sender.cancelled;
        if !mask.is_empty() {
            let frame = |piece| Frame { first: self.first, mask, says: Says::Requests(this_try, piece) };
            sender.outbox.send_block(link.channel.id, priority, (&self.block, gap), frame);
        }
    }

    fn say(&self, mask: Mask, says: Says, sender: &mut Sender<'_>) {
        if !mask.is_empty() {
            sender.outbox.say(
                sender.link.channel.id,
                sender.priority,
                Frame { first: self.first, mask, says },
            );
        }
    }
}
