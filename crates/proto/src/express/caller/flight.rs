//! A bundle that has left: what its server has said of it, and how its losses are repaired (rules R1 to R3).
//!
//! No timer can tell a loss from a queue. So a timeout sends only what is cheap: a small block again, or else a probe. Anything
//! larger is sent again only when the answer to a probe shows that it was lost.

use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;

use super::bundle::Class;
use super::link::Link;
use super::terms::Awaited;
use super::windows::ONE_PACKET_BYTES;
use crate::express::Pool;
use crate::express::block::Assembly;
use crate::express::caller::budget::Earning;
use crate::express::caller::rto::{MAX_BACKOFF, Rto};
use crate::express::head::{CHEAP_BYTES, STARVED_AFTER};
use crate::express::outbox::Outbox;
use crate::units::{Grid, Priority, Seq, Time};
use crate::wire::Dropped;
use crate::wire::bundle::{Frame, Mask, Piece, Says, Try};
use crate::wire::fields::{Gap, Stamp};

/// A bundle whose calls are all in the bulk lane is polled in case its server has crashed. It waits between half of this and all of it.
const POLL_WITHIN: Duration = Duration::from_millis(80);
/// Polls must not take a host's time just when long messages pile up. So only about so many of a channel's bundles keep that pace.
const WATCHFUL_BUNDLES: usize = 32;
const RARE_POLL_WITHIN: Duration = Duration::from_millis(480);
/// A request may have arrived, and both the word of that and its answer be lost. Then only a poll gets the answer.
const RARE_PUSH_POLL_WITHIN: Duration = Duration::from_millis(200);

pub struct Flight {
    pub first: Seq,
    pub block: Bytes,
    pub left_at: Time,
    /// When something of it was last sent or heard.
    pub active_at: Time,
    /// Probes since the server last said anything of it.
    unanswered: u32,
    /// Its timeout has passed, and it waits for its turn to retry.
    pub is_overdue: bool,
    /// The most that its timeout need be, since it has itself been answered.
    pub ceiling: Duration,
    progress: Progress,
    request: Request,
    /// The calls whose responses the bulk lane is fetching, and whether those are all that are open.
    receiving: Mask,
    only_receives: bool,
    /// When a loss was last repaired. Only the answer to a later probe can show that the repair was lost too.
    repaired_at: Option<Time>,
    /// When it last asked how it stands. No true echo is of a later question.
    asked_at: Time,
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
    /// The bulk lane has just sent the last of its request, or bytes of a page have been asked for. So an answer is due.
    Expected,
}

#[derive(Clone, Copy, PartialEq)]
enum Request {
    Short,
    /// The bulk lane is sending the rest of it.
    Sending,
    Sent,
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

impl Sender<'_> {
    fn stamp(&self) -> Stamp {
        Stamp::of(self.now).sized(self.priority != Priority::TOP)
    }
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
            is_overdue: false,
            ceiling: Duration::MAX,
            progress,
            request: Request::Short,
            receiving: Mask::NONE,
            only_receives: false,
            repaired_at: None,
            asked_at: now,
            arriving,
        };
        flight.send_requests(Gap::ALL, false, sender);
        flight
    }

    /// When the next probe falls due, if nothing is heard from now on.
    #[inline]
    pub fn probe_at(&self, rto: &Rto, link: &Link, Class { timeout, held_ms, .. }: Class) -> Time {
        let is_in_bulk = self.is_working() && (self.only_receives || self.request == Request::Sending);
        if self.is_overdue {
            return Time::NEVER;
        }
        let wait = link.pace.timeout(rto, link.channel.id).min(self.ceiling);
        // Polls would keep a server behind that says that it is.
        let poll_gap = link.stated_wait.clamp(MAX_BACKOFF, 8 * MAX_BACKOFF);
        let wait = if self.polls() && !is_in_bulk { wait.max(poll_gap) } else { wait };
        // A call with a short deadline still has time for one retry.
        let due = rto.due(wait.min(timeout / 2), self.active_at, self.unanswered);
        let due = due.max(link.pace.holds_until(self.active_at));
        // A probe would only lengthen the queue that the server has told of.
        let due = due.max(self.left_at.min(link.heard_at) + (2 * link.stated_wait).min(timeout / 2));
        let due = due.max(self.held_until(held_ms));
        if is_in_bulk { due.max(self.poll_at(link, timeout)) } else { due }
    }

    /// Until when its server may hold a long poll on purpose.
    #[inline]
    pub fn held_until(&self, held_ms: u16) -> Time {
        self.left_at + Duration::from_millis(held_ms.into())
    }

    /// When to poll calls that are in the bulk lane. A channel's polls fall on one grid, and so share packets.
    fn poll_at(&self, link: &Link, timeout: Duration) -> Time {
        let stride = (link.bundles().len() / WATCHFUL_BUNDLES).max(1) as u64;
        let within = match self.request {
            _ if self.unanswered > 0 || self.first.0.is_multiple_of(stride) => POLL_WITHIN,
            Request::Sending => RARE_PUSH_POLL_WITHIN,
            _ => RARE_POLL_WITHIN,
        };
        let mut at = self.active_at + within;
        if self.only_receives && self.unanswered == 0 {
            // One poll shows whether the server has crashed, and each draws a head at the top priority.
            at = at.max(link.polled_at + POLL_WITHIN).min(self.active_at + RARE_POLL_WITHIN);
        }
        let at = Grid::new(POLL_WITHIN / 2, link.channel.id.0).at_or_before(at);
        // Only a poll reopens a flow that a router has forgotten amid a push.
        if stride == 1 { at.min(self.active_at + timeout / 4) } else { at }
    }

    /// Takes what the bulk lane has of the bundle's `open` calls.
    pub fn set_in_bulk(&mut self, is_sending: bool, receiving: Mask, open: Mask) {
        (self.receiving, self.only_receives) = (receiving, open == receiving);
        if self.only_receives {
            self.progress = Progress::Working;
        }
        if is_sending || self.is_push() {
            self.request = if is_sending { Request::Sending } else { Request::Sent };
        }
    }

    /// Whether its time includes the moving of a long request, and so says nothing of its handler or its path.
    pub fn is_push(&self) -> bool {
        self.request != Request::Short
    }

    pub fn on_request_sent(&mut self, now: Time) {
        (self.active_at, self.unanswered, self.progress, self.is_overdue) =
            (now, 0, Progress::Expected, false);
    }

    /// Takes a chunk of a page or a grant for one, after which more bytes may be owed.
    #[inline]
    pub fn on_page(&mut self, now: Time, is_owed: bool) {
        (self.active_at, self.unanswered, self.is_overdue) = (now, 0, false);
        self.progress = if is_owed { Progress::Expected } else { Progress::Working };
    }

    /// Whether a block for these `calls` only repeats the head of a response that is being fetched. That answers a poll.
    #[inline]
    pub fn hears_head_again(&mut self, now: Time, calls: Mask) -> bool {
        let does = !(calls & self.receiving).is_empty();
        if does {
            (self.active_at, self.unanswered) = (now, 0);
        }
        does
    }

    /// Whether the probe that has fallen due only polls a slow handler, and so is no retry.
    pub fn polls(&self) -> bool {
        self.progress == Progress::Working && self.unanswered == 0
    }

    /// Whether a token of the retry budget has been spent on it since it was last heard.
    pub fn was_retried(&self) -> bool {
        self.unanswered > u32::from(self.is_working()) || self.progress == Progress::Retried
    }

    /// Whether the bulk lane is fetching the responses of all its open calls.
    pub fn only_receives(&self) -> bool {
        self.only_receives
    }

    pub fn is_working(&self) -> bool {
        self.progress == Progress::Working
    }

    /// Whether its silence is more than the pause between two polls.
    pub fn has_missed_answer(&self) -> bool {
        !self.is_working() || self.is_silent()
    }

    /// What it waits for, now that its server says that it `lacks` this of the requests, and has `answered` those calls.
    pub fn awaited(&self, (lacks, answered): (Gap, Mask), priority: Priority, has_queue: bool) -> Awaited {
        // A full buffer drops large packets first, and tests of the path would add to them.
        if lacks != Gap::NONE && self.block.len() > if has_queue { ONE_PACKET_BYTES } else { CHEAP_BYTES } {
            Awaited::Block { is_response: false, is_top: priority == Priority::TOP }
        } else if !(answered - self.receiving).is_empty() && self.repaired_at.is_some() {
            // A response that is lost only once says nothing of its path.
            Awaited::Block { is_response: true, is_top: true }
        } else if !self.receiving.is_empty() {
            Awaited::LongResponse
        } else if self.request == Request::Sending && lacks == Gap::NONE {
            Awaited::LongRequest
        } else {
            Awaited::Nothing
        }
    }

    pub fn is_silent(&self) -> bool {
        self.unanswered >= 2
    }

    pub fn probe(&mut self, sender: &mut Sender<'_>) {
        self.raise_if_starved(sender);
        let (stamp, wanted) = (sender.stamp(), sender.open - sender.cancelled);
        // One head is enough to show that the server still has the bundle.
        let wanted = (wanted - self.receiving) | self.receiving.indexes().take(1).collect();
        // A long request's head states its deadline anew, by the latest reading of the server's clock (rule D4).
        let resends = self.request == Request::Sending
            || matches!(self.progress, Progress::FirstTry | Progress::Retried);
        if resends && self.block.len() <= CHEAP_BYTES {
            self.send_requests(Gap::ALL, true, sender);
        } else {
            // At its bundle's priority, it cannot overtake the requests.
            self.say(wanted, Says::Probe(stamp), sender);
        }
        self.say(sender.cancelled, Says::Cancel(stamp), sender);
        (self.active_at, self.unanswered) = (sender.now, self.unanswered + 1);
        (self.asked_at, self.is_overdue) = (sender.now, false);
        if self.progress == Progress::FirstTry {
            self.progress = Progress::Retried;
        }
    }

    /// Asks the server to stop these calls. Their verdict is then due as an answer is.
    pub fn cancel(&mut self, calls: Mask, sender: &mut Sender<'_>) {
        self.say(calls, Says::Cancel(sender.stamp()), sender);
        (self.active_at, self.unanswered) = (sender.now, self.unanswered.max(1));
        self.asked_at = sender.now;
    }

    /// Takes a status that answers the frame which left at `asked_at`, and repairs what it shows to be lost. Returns whether
    /// there is any.
    pub fn on_status(
        &mut self,
        asked_at: Time,
        (lacks, answered): (Gap, Mask),
        sender: &mut Sender<'_>,
    ) -> bool {
        let answered = (answered & sender.open) - self.receiving;
        if lacks == Gap::NONE && answered.is_empty() {
            (self.active_at, self.unanswered, self.progress) = (sender.now, 0, Progress::Working);
            return false;
        }
        if self.repaired_at.is_none_or(|at| asked_at.min(self.asked_at) >= at) {
            self.raise_if_starved(sender);
            (self.active_at, self.unanswered, self.progress) = (sender.now, 0, Progress::Retried);
            self.repaired_at = Some(sender.now + Duration::from_nanos(1));
            self.send_requests(lacks, true, sender);
            let (stamp, mut absent) = (sender.stamp(), answered);
            for (calls, assembly) in self.arriving.iter().filter(|(calls, _)| !(*calls & answered).is_empty())
            {
                self.say(*calls, Says::Fetch(stamp, assembly.gap()), sender);
                absent -= *calls;
            }
            self.say(absent, Says::Fetch(stamp, Gap::ALL), sender);
        }
        true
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

    /// What an answer to the frame that left at `asked_at` shows of the tries before it, in a channel that last lost a packet at
    /// `lost_at`. `None` if the first try was only late.
    pub fn earning(&self, asked_at: Time, lost_at: Time) -> Option<Earning> {
        match self.progress {
            // A server that reads a request and its copy together echoes the copy.
            Progress::Retried if asked_at <= self.left_at || lost_at <= self.left_at => None,
            Progress::Retried => Some(Earning::Repair),
            Progress::FirstTry | Progress::Working | Progress::Expected => Some(Earning::FirstTry),
        }
    }

    /// A copy, or a frame that can lead to one, has the top priority only once the first try is old (rule M3).
    fn raise_if_starved(&self, sender: &mut Sender<'_>) {
        if sender.now >= self.left_at + STARVED_AFTER.min((sender.deadline - self.left_at) / 4) {
            sender.priority = Priority::TOP;
        }
    }

    fn send_requests(&self, gap: Gap, is_copy: bool, sender: &mut Sender<'_>) {
        let Sender { now, link, priority, deadline, is_idempotent, .. } = *sender;
        let (stamp, floor, start_by) = (sender.stamp(), link.floor(), link.session.clock.at(deadline));
        let this_try = Try {
            stamp,
            floor,
            time_left: deadline - now,
            start_by,
            round_trip: link.channel.path_round_trip(),
            is_copy,
            is_idempotent,
        };
        let mask = sender.open - sender.cancelled;
        // The outbox has the only other reference to the block. However often that is missed, one copy of it waits (rule W7).
        if !mask.is_empty() && (!is_copy || self.block.is_unique()) {
            let frame = |piece| Frame { first: self.first, mask, says: Says::Requests(this_try, piece) };
            sender.outbox.copies +=
                u64::from(is_copy && gap != Gap::NONE && self.progress != Progress::Working);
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
