//! A server's end of a trunk. Its calls are answered where they are read, or where a handler writes: no task is in between.
//!
//! The first slot's `Fetch` is held until there is something to say. The others are answered at once, and the client makes them
//! when it is invited to. No stream is dropped, no waker called and no call answered under the trunk's lock.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, Weak};
use std::task::Wake;
use std::time::Duration;

use bytes::BufMut;
use lanebreak::{Access, Responder};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::places::Place;
use super::presence::Standing;
use super::table::{Opened, Served, start_answer};
use crate::frame::{Frame, Malformed, Writer};
use crate::lock;
use crate::mux::{Entry, Mux, Slot};
use crate::pipe::Wakes;
use crate::timing::{LONGEST_HOLD, SILENCE};
use crate::wire::{Contact, Fetch, StreamId};

/// A part of the second within which a removed key's calls end.
const CHECK_KEY_EVERY: Duration = Duration::from_millis(500);
/// No `Fetch` gets less room than this, so that every batch can carry something.
const LEAST_BATCH_BYTES: usize = 512;

pub struct Trunk {
    epoch: u64,
    made_at: Instant,
    standing: Arc<Mutex<Standing>>,
    /// `None` once it has ended.
    state: Mutex<Option<State>>,
    /// Something is due sooner than its task was going to wake.
    wake_sooner: Notify,
}

struct State {
    mux: Mux<Served>,
    deadlines: BTreeSet<(Instant, StreamId)>,
    /// The number of each slot's latest `Fetch`.
    numbers: [u64; Slot::COUNT],
    /// A bit for each slot on which a `Fetch` has been invited, and has not come.
    invited: u8,
    held: Option<Held>,
    /// It is kept for a while without streams, since more may follow.
    emptied_at: Option<Instant>,
    wakes_at: Instant,
}

struct Held {
    responder: Responder,
    most_bytes: usize,
    until: Instant,
}

/// What is left to do once the lock has been released. It is done when this is dropped.
#[derive(Default)]
struct Afterwards {
    removed: Vec<Entry<Served>>,
    answers: Vec<(Responder, Writer)>,
    wakes: Wakes,
}

impl Drop for Afterwards {
    fn drop(&mut self) {
        self.removed.clear();
        self.answers.drain(..).for_each(|(responder, out)| responder.respond_gathered(out.finish()));
    }
}

/// Is told by a stream's pipes.
struct Watcher(Weak<Trunk>, StreamId);

impl Wake for Watcher {
    fn wake(self: Arc<Self>) {
        self.0.upgrade().inspect(|trunk| trunk.flush(Some(self.1)));
    }
}

impl Trunk {
    pub fn new(epoch: u64, standing: Standing, made_at: Instant) -> Arc<Self> {
        let (mux, deadlines, numbers, invited, held, emptied_at) = Default::default();
        let state =
            Some(State { mux, deadlines, numbers, invited, held, emptied_at, wakes_at: made_at }).into();
        Arc::new(Self {
            epoch,
            made_at,
            standing: Arc::new(standing.into()),
            state,
            wake_sooner: Notify::new(),
        })
    }

    pub fn contact(&self) -> Contact {
        Contact { epoch: self.epoch, stamp: self.made_at.elapsed().as_micros() as u64 }
    }

    pub fn heard_at(&self) -> Instant {
        lock(&self.standing).lease.heard_at
    }

    /// Takes the news in a request. Returns whether that is for this trunk, and not for an earlier one of the same name.
    pub fn hear(&self, contact: Contact, access: &Access) -> bool {
        if contact.epoch == self.epoch {
            let mut standing = lock(&self.standing);
            standing
                .lease
                .renew(self.made_at + self.made_at.elapsed().min(Duration::from_micros(contact.stamp)));
            standing.access = access.clone();
        }
        [0, self.epoch].contains(&contact.epoch)
    }

    pub fn has_ended(&self) -> bool {
        lock(&self.state).is_none()
    }

    pub fn has(&self, id: StreamId) -> bool {
        lock(&self.state).as_mut().is_some_and(|state| state.mux.get(id).is_some())
    }

    /// Gives the stream back if the trunk has ended. It sends nothing before a [`flush`](Self::flush).
    pub fn join(
        self: &Arc<Self>,
        id: StreamId,
        mut stream: Box<Opened>,
        was_answered: bool,
    ) -> Option<Box<Opened>> {
        let mut state = lock(&self.state);
        let Some(state) = &mut *state else { return Some(stream) };
        let heard_at = if was_answered { stream.answer_at } else { stream.standing.lease.heard_at };
        lock(&self.standing).lease.renew(heard_at);
        stream.served.client.follow(&self.standing);
        stream.flow.settle(was_answered);
        stream.flow.watch(Arc::new(Watcher(Arc::downgrade(self), id)).into());
        if let Some(ends_at) = stream.served.ends_at {
            state.deadlines.insert((ends_at, id));
            self.wake_by(state, ends_at);
        }
        state.mux.insert(id, stream.flow, stream.served);
        state.mux.review(id);
        state.emptied_at = None;
        None
    }

    pub fn close(&self, id: StreamId) {
        let mut afterwards = Afterwards::default();
        if let Some(state) = &mut *lock(&self.state) {
            state.remove(id, &mut afterwards);
        }
    }

    /// Forgets all of its streams, for good. Returns whether any has a long silence, and there was no call here to tell its client by.
    pub fn end(&self) -> bool {
        let Some(State { mux, held, .. }) = lock(&self.state).take() else { return false };
        let is_unheard =
            held.is_none() && !mux.is_empty() && lock(&self.standing).lease.terms.outlast_a_call();
        drop(mux);
        if let Some(held) = held {
            held.responder.respond_gathered(start_answer(Contact::default()).finish());
        }
        self.wake_sooner.notify_one();
        is_unheard
    }

    /// Answers the held `Fetch` if there is a reason to, now that a stream may have `changed`.
    pub fn flush(&self, changed: Option<StreamId>) {
        let mut afterwards = Afterwards::default();
        if let Some(state) = &mut *lock(&self.state) {
            changed.into_iter().for_each(|id| state.mux.review(id));
            self.answer_if_needed(state, &mut afterwards);
        }
    }

    pub fn fetch(&self, fetch: Fetch, responder: Responder) {
        let (Fetch { slot, number, received, most_bytes, hold }, mut afterwards) =
            (fetch, Afterwards::default());
        let mut state = lock(&self.state);
        // Nobody waits for the answer to one that has been overtaken.
        let Some(state) = state.as_mut().filter(|state| number > state.numbers[slot.index()]) else {
            return afterwards.answers.push((responder, start_answer(Contact::default())));
        };
        let has_arrived = received == std::mem::replace(&mut state.numbers[slot.index()], number);
        // A lost answer may have had invitations.
        state.invited &= if has_arrived { !(1 << slot.index()) } else { 0 };
        let mut ended = Vec::new();
        state.mux.settle(slot, has_arrived, |id| ended.push(id));
        ended.into_iter().for_each(|id| state.remove(id, &mut afterwards));
        let most_bytes = LEAST_BATCH_BYTES.max(most_bytes as usize);
        if slot == Slot::FIRST {
            let until = Instant::now() + hold.min(LONGEST_HOLD);
            let given_up = state.held.replace(Held { responder, most_bytes, until });
            afterwards
                .answers
                .extend(given_up.map(|held| (held.responder, start_answer(Contact::default()))));
        } else {
            self.answer(state, slot, most_bytes, responder, &mut afterwards);
        }
        self.answer_if_needed(state, &mut afterwards);
        if let Some(held) = &state.held {
            self.wake_by(state, held.until);
        }
    }

    fn wake_by(&self, state: &mut State, due: Instant) {
        if due < state.wakes_at {
            state.wakes_at = due;
            self.wake_sooner.notify_one();
        }
    }

    pub fn push(&self, frames: Vec<(StreamId, Frame)>, responder: Responder) {
        let mut afterwards = Afterwards::default();
        let mut state = lock(&self.state);
        let Some(state) = &mut *state else {
            return afterwards.answers.push((responder, start_answer(Contact::default())));
        };
        for (id, mut frame) in frames {
            let Some(Entry { flow, rest, .. }) = state.mux.get(id) else { continue };
            match flow.accept(&mut frame, Some(rest.peer)) {
                Ok(end) => flow.inbox.add_quietly(frame.pieces, end, &mut afterwards.wakes),
                // The responses first, as when a stream is broken off.
                Err(Malformed) => [&rest.responses, &rest.requests].into_iter().for_each(|pipe| {
                    pipe.add_quietly([], Some(crate::frame::failing(Malformed.into())), &mut afterwards.wakes)
                }),
            }
            state.mux.review(id);
        }
        afterwards.answers.push((responder, start_answer(self.contact())));
        self.answer_if_needed(state, &mut afterwards);
    }

    /// A trunk without streams holds no call, so that it does not delay its endpoint's drain.
    fn answer_if_needed(&self, state: &mut State, afterwards: &mut Afterwards) {
        if state.held.is_some()
            && (state.mux.has_work_for(Slot::FIRST) || state.to_invite() != 0 || state.mux.is_empty())
            && let Some(held) = state.held.take()
        {
            self.answer(state, Slot::FIRST, held.most_bytes, held.responder, afterwards);
        }
    }

    fn answer(
        &self,
        state: &mut State,
        slot: Slot,
        most_bytes: usize,
        to: Responder,
        afterwards: &mut Afterwards,
    ) {
        let mut out = start_answer(self.contact());
        state.mux.write(slot, most_bytes, &mut out, &mut afterwards.wakes);
        // A client that has a stream's end may open its next before it confirms this batch.
        state.mux.for_each_end_in(slot, |served| {
            if let Some(last_batch) = served.place.as_deref().and_then(Place::last_batch) {
                (served.place, served.last_batch) = (None, Some(last_batch));
            }
        });
        let invitations = state.to_invite();
        state.invited |= invitations;
        out.tail.put_u8(invitations);
        afterwards.answers.push((to, out));
    }

    /// Ends the holds, and the streams whose time is up. Returns once the client is silent or expelled, or has had no stream for a while.
    pub async fn keep_time(&self) {
        let mut planned = self.made_at;
        loop {
            let now = Instant::now();
            let Standing { lease, access } = {
                let mut standing = lock(&self.standing);
                standing.lease.excuse(now.saturating_duration_since(planned));
                standing.clone()
            };
            if now >= lease.ends_at() || access.is_expelled() {
                return;
            }
            let Some(next) = self.tick(now, lease.ends_at().min(now + CHECK_KEY_EVERY)) else { return };
            planned = next;
            let _ = timeout_at(planned, self.wake_sooner.notified()).await;
        }
    }

    /// When to tick again, which is `latest` at the latest.
    fn tick(&self, now: Instant, latest: Instant) -> Option<Instant> {
        let mut afterwards = Afterwards::default();
        let mut guard = lock(&self.state);
        // It ends under the lock, so that no stream joins it in between.
        guard.take_if(|state| state.emptied_at.is_some_and(|at| now >= at + SILENCE) && state.held.is_none());
        let state = guard.as_mut()?;
        while let Some(&(_, id)) = state.deadlines.first().filter(|(at, _)| *at <= now) {
            state.remove(id, &mut afterwards);
        }
        let latest = state.deadlines.first().map_or(latest, |&(at, _)| at.min(latest));
        if let Some(held) = state.held.take_if(|held| held.until <= now) {
            self.answer(state, Slot::FIRST, held.most_bytes, held.responder, &mut afterwards);
        }
        state.wakes_at = state.held.as_ref().map_or(latest, |held| held.until.min(latest));
        Some(state.wakes_at)
    }
}

impl State {
    fn remove(&mut self, id: StreamId, afterwards: &mut Afterwards) {
        let Some(removed) = self.mux.remove(id) else { return };
        removed.rest.ends_at.inspect(|&at| _ = self.deadlines.remove(&(at, id)));
        afterwards.removed.push(removed);
        self.emptied_at = self.emptied_at.or_else(|| self.mux.is_empty().then(Instant::now));
    }

    /// A free slot of each kind that has work, unless one of that kind has been invited already.
    fn to_invite(&self) -> u8 {
        let of_kind = |is_long: bool| {
            let mut slots = Slot::all().skip(1).filter(|slot| slot.is_long() == is_long);
            let is_invited = |slot: Slot| self.invited & 1 << slot.index() != 0;
            let free =
                slots.clone().find(|&slot| self.mux.has_work_for(slot) && !self.mux.has_batch_in(slot));
            free.filter(|_| !slots.any(is_invited)).map_or(0, |slot| 1 << slot.index())
        };
        of_kind(false) | of_kind(true)
    }
}
