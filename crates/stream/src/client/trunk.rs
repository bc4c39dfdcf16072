//! A client's end of a trunk: the task that moves all of its streams with one server.
//!
//! Each slot has at most one `Fetch` and one `Push` out. One that fails is made again, as long or as short as its [`Pace`] says.
//! The first slot's `Fetch` is always out, and its answers show that the server lives. While that is late, `Tell`s do, which pass
//! any overload. Handlers may have started by now, so no failure here is "not executed", whatever became of the call that met it.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use lanebreak::{Call, CallError, Doubt, Failure, Fault, Refusal};
use tokio::time::{Instant, sleep_until};

use super::chores::{Chores, Told};
use super::pace::{self, Pace};
use super::trunks::{Mailbox, News};
use crate::Receiver;
use crate::flow::Flow;
use crate::frame::{Malformed, Writer};
use crate::mux::{Entry, Mux, SHORT_BATCH_BYTES, Slot};
use crate::pipe::{Pipe, Wakes};
use crate::timing::{Deadline, HOLD, SILENCE};
use crate::wire::{self, CHORES_IN_A_TELL, Chore, Contact, Fetch, Header, StreamId, TRUNK_METHOD, TrunkId};

/// Before a failed call is made again, unless the peer has said when.
const PAUSE: Duration = Duration::from_millis(20);
/// The first slot's `Fetch` is late once this part of a hold more has passed.
const LATE_PARTS: u32 = 4;
/// Between `Tell`s while that is late, or while chores are not confirmed. In an overload a lost call's retry waits too.
const TELL_AGAIN: Duration = Duration::from_millis(150);
/// A trunk that has carried nothing for this long is idle. Its `Fetch` is not asked after during the hold, which would take more packets
/// than the call itself. So a lost packet delays its next item by up to a hold.
const IDLE_AFTER: Duration = Duration::from_secs(1);
/// Any other trunk's `Fetch` is asked after once it is later than the last two were, or later than this.
const BUSY_QUIET: Duration = Duration::from_millis(40);
/// Holds end at multiples of this on our clock, so that the answers of many idle trunks are read together.
const HOLD_GRID: Duration = Duration::from_millis(50);
/// A trunk with this many streams rests between its first slot's `Fetch`es, so that each brings more. That is a tick of the helper's
/// timer, about a millisecond. A stream that may be waiting to reply cancels the rest.
const MANY_STREAMS: usize = 64;
/// A trunk ends once one direction has spent this long on calls that got no answer, while `Tell`s did. A refusal does not count, since an
/// overload is waited out.
const STALL_LIMIT: Duration = Duration::from_secs(if cfg!(test) { 2 } else { 60 });

/// What is kept of a stream beside its flow. Dropping it stops the requests' sender, and ends the responses if nothing else has.
pub struct Stream {
    _requests: Receiver,
    responses: Pipe,
    server: SocketAddr,
    deadline: Deadline,
    /// It counts for its service's member.
    _load: Option<Arc<()>>,
    /// The server is known to have it on this trunk.
    has_joined: bool,
}

impl Stream {
    pub fn new(
        requests: Receiver,
        responses: Pipe,
        server: SocketAddr,
        deadline: Deadline,
        load: Option<Arc<()>>,
    ) -> Self {
        Self { _requests: requests, responses, server, deadline, _load: load, has_joined: false }
    }

    fn fail(&self, failure: Failure) {
        self.responses.add([], Some(Err(self.error(failure))));
    }

    fn error(&self, failure: Failure) -> CallError {
        CallError::new(Some(self.server), self.deadline.explain(failure))
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.fail(Failure::Unknown(Doubt::Closed));
    }
}

/// A stream whose `Open` has ended.
pub struct Joining {
    pub id: StreamId,
    pub chore: Chore,
    pub sent_at: Instant,
    pub flow: Flow,
    pub stream: Stream,
}

/// A call that is out.
struct Pending {
    call: Call,
    made_at: Instant,
    purpose: Option<Purpose>,
}

enum Purpose {
    Tell(Told),
    Fetch(Fetch),
    /// With its length.
    Push(Slot, usize),
}

impl Future for Pending {
    type Output = (Purpose, Instant, Result<Bytes, CallError>);

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let answer = std::task::ready!(self.call.poll_unpin(context));
        Poll::Ready((self.purpose.take().expect("a call ends once"), self.made_at, answer))
    }
}

/// The calls of one direction.
#[derive(Default)]
struct Direction {
    is_out: [bool; Slot::COUNT],
    rests_until: [Option<Instant>; Slot::COUNT],
    /// For short batches, and for long ones.
    paces: [Pace; 2],
    /// When the first call was made of those that have all been lost since.
    stalled_since: Option<Instant>,
}

impl Direction {
    /// Whether `slot` may make a call now. If it rests, `wake_at` is brought forward to the end of that.
    fn take(&mut self, slot: Slot, now: Instant, wake_at: &mut Instant) -> bool {
        if let Some(until) = self.rests_until[slot.index()].filter(|&until| until > now) {
            *wake_at = until.min(*wake_at);
            return false;
        }
        !std::mem::replace(&mut self.is_out[slot.index()], true)
    }

    fn pace(&mut self, slot: Slot) -> &mut Pace {
        &mut self.paces[usize::from(slot.is_long())]
    }

    fn most_bytes(&mut self, slot: Slot) -> usize {
        self.pace(slot).batch_bytes().min(if slot.is_long() { usize::MAX } else { SHORT_BATCH_BYTES })
    }
}

/// Why a trunk ends.
enum Over {
    /// The server has none of the streams that had joined. The others may join another trunk.
    Forgotten,
    Failed(Failure),
}

impl From<Malformed> for Over {
    fn from(malformed: Malformed) -> Self {
        Self::Failed(malformed.into())
    }
}

pub struct Trunk {
    mailbox: Arc<Mailbox>,
    header: Header,
    mux: Mux<Stream>,
    chores: Chores,
    deadlines: BTreeSet<(Instant, StreamId)>,
    calls: FuturesUnordered<Pending>,
    fetching: Direction,
    pushing: Direction,
    /// For each slot, the number of its last `Fetch`, and of the last that was answered.
    numbers: [(u64, u64); Slot::COUNT],
    /// A bit for each slot that has a batch to confirm, has failed or has been invited.
    must_fetch: u8,
    /// When the server is last known to have heard us: when we made the last call that it has answered.
    heard_at: Option<Instant>,
    /// When the first slot's `Fetch` is late.
    late_at: Instant,
    /// When every chore was last told, or there was none.
    told_at: Instant,
    /// When the server's epoch became known. A `Tell` from before then may have found no trunk there yet.
    known_at: Instant,
    /// When a call last did more than keep the trunk alive.
    carried_at: Instant,
    /// How long the first slot's last two `Fetch`es took. An engine's step is often fetched in two.
    recent_holds: [Duration; 2],
    /// When it last had a stream or a chore.
    used_at: Instant,
}

impl Trunk {
    pub fn new(mailbox: Arc<Mailbox>, number: u64) -> Self {
        let now = Instant::now();
        Self {
            mailbox,
            header: Header { trunk: TrunkId(number), contact: Contact::default() },
            mux: Mux::default(),
            chores: Chores::default(),
            deadlines: BTreeSet::new(),
            calls: FuturesUnordered::new(),
            fetching: Direction::default(),
            pushing: Direction::default(),
            numbers: Default::default(),
            must_fetch: 0,
            heard_at: None,
            late_at: now,
            told_at: now,
            known_at: now,
            carried_at: now,
            recent_holds: Default::default(),
            used_at: now,
        }
    }

    /// Returns once it has had nothing to do for a while, or cannot go on. Any stream that may join another trunk is back in the mailbox then.
    pub async fn run(mut self) {
        let mut timer = pin!(sleep_until(Instant::now()));
        let over = loop {
            let wake_at = match self.turn(Instant::now()) {
                Ok(wake_at) => wake_at,
                Err(over) => break over,
            };
            timer.as_mut().reset(wake_at);
            let ended = poll_fn(|context| match self.calls.poll_next_unpin(context) {
                Poll::Ready(Some(ended)) => Poll::Ready(Some(ended)),
                _ if self.mailbox.poll_news(context, self.chores.due_at.is_some()).is_ready() => {
                    Poll::Ready(None)
                }
                _ => timer.as_mut().poll(context).map(|()| None),
            });
            if let Some(Err(over)) =
                ended.await.map(|(purpose, made_at, answer)| self.handle(purpose, made_at, answer))
            {
                break over;
            }
            tokio::task::coop::consume_budget().await;
        };
        for (id, Entry { flow, rest: stream, .. }) in self.mux.into_streams() {
            match (&over, self.chores.of(id)) {
                (Over::Forgotten, Some(chore)) if !stream.has_joined => {
                    let sent_at = self.heard_at.unwrap_or(self.used_at);
                    self.mailbox.put(News::Opened(Box::new(Joining { id, chore, sent_at, flow, stream })));
                }
                (Over::Forgotten, _) => stream.fail(Failure::Unknown(Doubt::SessionLost)),
                (Over::Failed(failure), _) => stream.fail(failure.clone()),
            }
        }
        if matches!(over, Over::Forgotten) {
            let closes = self.chores.take_all().into_iter().filter(|&(chore, _)| chore == Chore::Close);
            closes.for_each(|(_, id)| drop(self.mailbox.put(News::Received(id))));
        }
    }

    /// Does whatever is due, and says when more will be.
    fn turn(&mut self, now: Instant) -> Result<Instant, Over> {
        if self.mux.is_empty() {
            self.late_at = self.next_late_at(now);
        }
        if self.chores.is_empty() && now < self.late_at {
            self.told_at = now;
        }
        self.mailbox.take_news().into_iter().for_each(|news| self.take(news, now));
        while let Some(&(_, id)) = self.deadlines.first().filter(|(at, _)| *at <= now) {
            self.close(id, Failure::Unknown(Doubt::TimedOut), now);
        }
        let silent_at = *self.heard_at.get_or_insert(now) + self.mailbox.terms.silence;
        let is_in_use = !self.mux.is_empty() || !self.chores.is_empty();
        self.used_at = if is_in_use { now } else { self.used_at };
        if now >= silent_at || now >= self.used_at + HOLD && self.must_fetch == 0 && self.calls.is_empty() {
            return Err(Over::Failed(Failure::Unknown(Doubt::TimedOut)));
        }
        let mut wake_at = self.deadlines.first().map_or(silent_at, |&(at, _)| at.min(silent_at));
        if !is_in_use {
            wake_at = wake_at.min(now + HOLD);
        }
        let mut wakes = Wakes::default();
        lanebreak::together(|| {
            self.tell(now, &mut wake_at);
            for slot in Slot::all() {
                self.fetch(slot, now, &mut wake_at);
                self.push(slot, now, &mut wake_at, &mut wakes);
            }
        });
        Ok(wake_at)
    }

    fn next_late_at(&self, now: Instant) -> Instant {
        now + self.mailbox.terms.hold() * (LATE_PARTS + 1) / LATE_PARTS
    }

    fn is_idle(&self, now: Instant) -> bool {
        now >= self.carried_at + IDLE_AFTER
    }

    fn take(&mut self, news: News, now: Instant) {
        match news {
            News::Received(id) => self.chores.add(Chore::Close, id, true, now),
            News::Changed(id) => self.review(id, now),
            News::Opened(joining) => {
                let Joining { id, chore, sent_at, flow, stream } = *joining;
                // An `Open` that was answered is news of the server too.
                if chore == Chore::Join || self.mux.is_empty() {
                    self.heard_at = self.heard_at.max(Some(sent_at));
                }
                self.deadlines.extend(stream.deadline.0.map(|at| (at, id)));
                self.chores.add(chore, id, false, now);
                flow.watch(self.mailbox.watcher(id));
                self.mux.insert(id, flow, stream);
                self.review(id, now);
            }
        }
    }

    /// Ends a stream that the application has let go of. Any other sends what it has, once it has joined.
    fn review(&mut self, id: StreamId, now: Instant) {
        let Some(Entry { flow, rest, .. }) = self.mux.get(id) else { return };
        if flow.inbox.is_closed() || flow.outgoing.pipe.backlog().is_whole == Some(false) {
            self.close(id, Failure::Unknown(Doubt::BrokenOff), now);
        } else if rest.has_joined {
            self.mux.review(id);
        }
    }

    /// Ends a stream that the server may still have.
    fn close(&mut self, id: StreamId, failure: Failure, now: Instant) {
        self.remove(id).inspect(|stream| stream.fail(failure));
        self.chores.add(Chore::Close, id, false, now);
    }

    fn remove(&mut self, id: StreamId) -> Option<Stream> {
        let stream = self.mux.remove(id)?.rest;
        stream.deadline.0.inspect(|&at| _ = self.deadlines.remove(&(at, id)));
        Some(stream)
    }

    fn call(&mut self, request: Writer, purpose: Purpose, now: Instant) {
        let (Mailbox { endpoint, server, .. }, request) = (&*self.mailbox, request.finish());
        let call = match purpose {
            Purpose::Tell(_) => endpoint.urgent().call(server, TRUNK_METHOD, request),
            Purpose::Fetch(Fetch { hold, .. }) if !hold.is_zero() => {
                let usual = self.recent_holds[0].max(self.recent_holds[1]);
                let expected = if self.is_idle(now) { hold } else { usual.min(BUSY_QUIET) };
                let quiet = expected + expected / (2 * LATE_PARTS);
                endpoint.for_long_polls(quiet).call(server, TRUNK_METHOD, request)
            }
            _ => endpoint.call(server, TRUNK_METHOD, request),
        };
        self.calls.push(Pending { call, made_at: now, purpose: Some(purpose) });
    }

    fn tell(&mut self, now: Instant, wake_at: &mut Instant) {
        let again = TELL_AGAIN.mul_f32(self.mailbox.terms.hold().div_duration_f32(HOLD));
        let repeat_at = |trunk: &Self| match trunk.chores.is_empty() {
            true => trunk.late_at.max(trunk.told_at + again),
            false => trunk.told_at + again,
        };
        let repeats = now >= repeat_at(self);
        if repeats || self.chores.due_at.is_some_and(|at| at <= now) {
            let told = if repeats { self.chores.take_all() } else { self.chores.take_fresh() };
            self.told_at = if repeats { now } else { self.told_at };
            for told in told.chunks(CHORES_IN_A_TELL).chain(told.is_empty().then_some(&[][..])) {
                self.call(self.header.tell(told), Purpose::Tell(told.to_vec()), now);
            }
        }
        *wake_at = self.chores.due_at.into_iter().fold(repeat_at(self).min(*wake_at), Instant::min);
    }

    fn fetch(&mut self, slot: Slot, now: Instant, wake_at: &mut Instant) {
        let is_listening = slot == Slot::FIRST && !self.mux.is_empty() && self.header.contact.epoch != 0;
        if !(is_listening || self.must_fetch & 1 << slot.index() != 0)
            || !self.fetching.take(slot, now, wake_at)
        {
            return;
        }
        self.must_fetch &= !(1 << slot.index());
        let longest_hold = if self.is_idle(now) { self.mailbox.terms.hold() } else { HOLD };
        // After a pause both ends have old news. A whole hold on top of that would leave no time for another pause.
        let news_due_at = self.heard_at.unwrap_or(now) + 2 * self.mailbox.terms.hold();
        let longest_hold = longest_hold.min(news_due_at.saturating_duration_since(now));
        let (number, received) = &mut self.numbers[slot.index()];
        *number += 1;
        let hold = if is_listening { on_grid(longest_hold, now) } else { Duration::ZERO };
        let most_bytes = self.fetching.most_bytes(slot) as u32;
        let fetch = Fetch { slot, number: *number, received: *received, most_bytes, hold };
        self.call(self.header.fetch(fetch), Purpose::Fetch(fetch), now);
    }

    fn push(&mut self, slot: Slot, now: Instant, wake_at: &mut Instant, wakes: &mut Wakes) {
        if !self.mux.has_work_for(slot) || !self.pushing.take(slot, now, wake_at) {
            return;
        }
        let mut out = self.header.push();
        self.mux.write(slot, self.pushing.most_bytes(slot), &mut out, wakes);
        self.pushing.is_out[slot.index()] = self.mux.has_batch_in(slot);
        if self.mux.has_batch_in(slot) {
            let purpose = Purpose::Push(slot, out.len());
            self.call(out, purpose, now);
        }
    }

    fn handle(
        &mut self,
        purpose: Purpose,
        made_at: Instant,
        answer: Result<Bytes, CallError>,
    ) -> Result<(), Over> {
        let now = Instant::now();
        let answer = match answer {
            Ok(answer) => answer,
            Err(error) => return self.handle_failure(purpose, made_at, &error.failure, now),
        };
        let mut body = &answer[..];
        let (contact, known) = (Contact::read(&mut body)?, self.header.contact);
        let is_first_tell = matches!(purpose, Purpose::Tell(_)) && made_at <= self.known_at;
        if known.epoch == 0 || contact.epoch == known.epoch {
            self.known_at = if known.epoch == 0 { now } else { self.known_at };
            self.header.contact = Contact { stamp: contact.stamp.max(known.stamp), ..contact };
        } else if contact.epoch != 0 || !is_first_tell {
            return Err(Over::Forgotten);
        }
        self.heard_at = self.heard_at.max(Some(made_at));
        let has_carried = match &purpose {
            Purpose::Tell(told) => !told.is_empty(),
            Purpose::Fetch(_) => body.len() > size_of::<u8>(),
            Purpose::Push(..) => true,
        };
        self.carried_at = if has_carried { now } else { self.carried_at };
        match purpose {
            Purpose::Tell(told) => self.handle_told(told, body, contact.epoch != 0, now),
            Purpose::Fetch(fetch) => self.handle_fetched(fetch, body, made_at, now)?,
            Purpose::Push(slot, bytes) => {
                (self.pushing.is_out[slot.index()], self.pushing.stalled_since) = (false, None);
                self.pushing.pace(slot).handle_answer(bytes, now - made_at, now);
                self.mux.settle(slot, true, |_| ());
            }
        }
        Ok(())
    }

    /// Streams have joined only if the server says that the trunk `is_known` to it.
    fn handle_told(&mut self, told: Told, absent: &[u8], is_known: bool, now: Instant) {
        for id in wire::decode_streams(absent) {
            self.remove(id).inspect(|stream| stream.fail(Failure::Unknown(Doubt::SessionLost)));
        }
        for (chore, id) in told {
            match self.mux.get(id) {
                None => self.chores.confirm(chore, id),
                Some(entry) if is_known => {
                    entry.rest.has_joined = true;
                    self.chores.confirm(chore, id);
                    self.review(id, now);
                }
                Some(_) => {}
            }
        }
    }

    fn handle_fetched(
        &mut self,
        fetch: Fetch,
        body: &[u8],
        made_at: Instant,
        now: Instant,
    ) -> Result<(), Malformed> {
        let (slot, (invited, batch)) = (fetch.slot, body.split_last().ok_or(Malformed)?);
        (self.fetching.is_out[slot.index()], self.fetching.stalled_since) = (false, None);
        self.fetching.pace(slot).handle_answer(batch.len(), (now - made_at).saturating_sub(fetch.hold), now);
        self.numbers[slot.index()].1 = fetch.number;
        self.must_fetch |= invited | u8::from(!batch.is_empty()) << slot.index();
        let mut may_rest =
            !batch.is_empty() && batch.len() < SHORT_BATCH_BYTES / 2 && self.mux.len() >= MANY_STREAMS;
        // Readers are woken together, so an event loop finds the whole batch.
        let mut wakes = Wakes::default();
        for (id, mut frame) in wire::decode_batch(batch)? {
            let Some(Entry { flow, rest: stream, .. }) = self.mux.get(id) else { continue };
            stream.has_joined = true;
            may_rest &= flow.outgoing.has_sent_end();
            let Ok(end) = flow.accept(&mut frame, None) else {
                self.close(id, Malformed.into(), now);
                continue;
            };
            let has_ended = end.is_some();
            let end = end.map(|end| end.map_err(|error| stream.error(error.failure)));
            flow.inbox.add_quietly(frame.pieces, end, &mut wakes);
            if has_ended { drop(self.remove(id)) } else { self.mux.review(id) }
        }
        if slot == Slot::FIRST {
            self.recent_holds = [now - made_at, self.recent_holds[0]];
            self.late_at = self.next_late_at(now);
            self.fetching.rests_until[slot.index()] = may_rest.then(|| now + Duration::from_micros(500));
        }
        Ok(())
    }

    fn handle_failure(
        &mut self,
        purpose: Purpose,
        made_at: Instant,
        failure: &Failure,
        now: Instant,
    ) -> Result<(), Over> {
        // A server that refuses our key has forgotten the streams. It gets the usual silence, in case it is only late with a new key.
        let is_expelled =
            matches!(failure, Failure::NotExecuted(Refusal::KeyMismatch | Refusal::VersionMismatch { .. }));
        if is_expelled && self.heard_at.is_some_and(|at| now >= at + SILENCE + self.mailbox.terms.hold()) {
            return Err(Over::Failed(Failure::Unknown(Doubt::SessionLost)));
        }
        let pause = retry_after(failure).map_err(Over::Failed)?;
        let (direction, slot, bytes, hold) = match purpose {
            // The next is due soon in any case.
            Purpose::Tell(_) => return Ok(()),
            Purpose::Fetch(Fetch { slot, most_bytes, hold, .. }) => {
                self.must_fetch |= 1 << slot.index();
                (&mut self.fetching, slot, most_bytes as usize, hold)
            }
            Purpose::Push(slot, bytes) => {
                self.mux.settle(slot, false, |_| ());
                (&mut self.pushing, slot, bytes, Duration::ZERO)
            }
        };
        (direction.is_out[slot.index()], direction.rests_until[slot.index()]) = (false, Some(now + pause));
        direction.pace(slot).handle_failure(failure, bytes, (now - made_at).saturating_sub(hold), now);
        let was_lost = !pace::is_refusal(failure)
            && self.heard_at.is_some_and(|at| at + 2 * self.mailbox.terms.hold() > now);
        direction.stalled_since = was_lost.then(|| direction.stalled_since.unwrap_or(made_at));
        match direction.stalled_since {
            Some(since) if now >= since + STALL_LIMIT => Err(Over::Failed(Failure::Unknown(Doubt::Stalled))),
            _ => Ok(()),
        }
    }
}

/// The longest hold of up to `most` that ends on the [grid](HOLD_GRID).
fn on_grid(most: Duration, now: Instant) -> Duration {
    thread_local!(static ORIGIN: Instant = Instant::now());
    let since_origin = ORIGIN.with(|origin| now + most - *origin);
    most.saturating_sub(Duration::from_micros((since_origin.as_micros() % HOLD_GRID.as_micros()) as u64))
}

/// When a call that has failed may be made again. If it is clear that none will be answered, the error ends the trunk.
fn retry_after(failure: &Failure) -> Result<Duration, Failure> {
    match failure {
        Failure::NotExecuted(Refusal::Closed) => Err(Failure::Unknown(Doubt::Closed)),
        Failure::NotExecuted(Refusal::Untrusted(_)) => Err(Failure::Unknown(Doubt::Untrusted)),
        Failure::NotExecuted(Refusal::UnknownMethod | Refusal::Forbidden | Refusal::Draining)
        | Failure::Executed(Fault::Handler(_)) => Err(Failure::Unknown(Doubt::SessionLost)),
        Failure::NotExecuted(Refusal::Overloaded { retry_after }) => Ok(HOLD.min(*retry_after)),
        // The endpoint's monitor has found the server silent, and goes on trying it.
        Failure::NotExecuted(Refusal::Unreachable) => Ok(TELL_AGAIN),
        _ => Ok(PAUSE),
    }
}

#[cfg(test)]
#[path = "trunk_tests.rs"]
mod tests;
