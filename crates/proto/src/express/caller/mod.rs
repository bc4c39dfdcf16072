//! The calling half of the express lane.
//!
//! A call waits until its peer has a session that can be trusted, takes the next number in it, and from then
//! on belongs to that session (rule O1). The caller drives all recovery of heads: the server only answers.
//!
//! Every call ends exactly once, and has a timer set for its deadline or sooner until then.
//!
//! This file owns the tables of calls, peers and sessions, and holds a call's start and end. `greeting` finds
//! sessions, `session` numbers their calls, and `flight` follows a call that has left. The rest are policies:
//! `window` says when a call may leave, and `patience`, `news` and `inquiry` how it is asked after.

mod flight;
mod greeting;
mod inquiry;
mod news;
mod patience;
mod session;
mod window;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use slotmap::SlotMap;

use self::flight::Flight;
use self::greeting::{Greeting, Nonce};
use self::patience::Patience;
use self::session::Session;
use super::channel::Channel;
use super::{Event, NewCall, Route, Shared};
use crate::config::Config;
use crate::failure::{Doubt, Failure, Outcome, Refusal};
use crate::timers::{TIMERS_PER_TURN, Timers};
use crate::units::{Seq, SessionId, Time};
use crate::wire::frame::Says;
use crate::{MAX_MESSAGE_BYTES, MAX_TIMEOUT};

/// The longest wait between two tries of anything, so that a healed path is noticed soon.
const MAX_BACKOFF: Duration = Duration::from_millis(40);
/// A call does not leave with less than one part in this many of its time left (rule D1). It would most likely end
/// in doubt, and by staying it ends "not executed".
const TOO_LATE_PARTS: u32 = 32;

slotmap::new_key_type! {
    /// Names a call of our own. It is harmless to use after the call has ended.
    pub struct CallHandle;
}

/// What the application gets when its call ends.
type CallResult = Result<Bytes, Failure>;

struct Call<T> {
    token: T,
    peer: SocketAddr,
    deadline: Time,
    /// When its timer fires, for its next probe or its deadline.
    due: Time,
    stage: Stage,
}

enum Stage {
    /// Not a real call: it ends as soon as its peer has a session.
    Connecting,
    /// Has not left, so it is certain not to have run.
    Waiting(NewCall),
    Sent(Flight),
}

#[derive(Default)]
struct Peer {
    /// The session that new calls use.
    session: Option<SessionId>,
    greeting: Option<Box<Greeting>>,
    /// Calls that have not left, oldest first. One that ends meanwhile is removed only when it gets to the
    /// front.
    waiting: VecDeque<CallHandle>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Call(CallHandle),
    Greeting(Nonce),
    Session(SessionId),
}

pub(super) struct Caller<T> {
    calls: SlotMap<CallHandle, Call<T>>,
    peers: FxHashMap<SocketAddr, Peer>,
    /// Boxed, so that the lane has little to move or fault in when the table grows.
    sessions: FxHashMap<SessionId, Box<Session>>,
    /// Whom each open greeting is for. A welcome may come from another of the peer's addresses.
    greetings: FxHashMap<Nonce, SocketAddr>,
    last_nonce: Nonce,
    timers: Timers<Timer>,
    patience: Patience,
}

impl<T> Caller<T> {
    pub fn new(mut random: [u8; 16], config: &Config) -> Self {
        // Nonces count up from here, so they all begin with the route.
        random[0] = Route::new(config.partition, random[0]).0;
        Self {
            calls: SlotMap::with_key(),
            peers: FxHashMap::default(),
            sessions: FxHashMap::default(),
            greetings: FxHashMap::default(),
            last_nonce: Nonce(random),
            timers: Timers::default(),
            patience: Patience::new(config.tuning.fixed_resend, u128::from_be_bytes(random) as u64),
        }
    }

    pub fn call(&mut self, now: Time, call: NewCall, token: T, shared: &mut Shared<T>) -> CallHandle {
        let (peer, deadline) = (call.peer, call.issued + call.timeout.min(MAX_TIMEOUT));
        let too_large = call.request_bytes() > MAX_MESSAGE_BYTES;
        let handle =
            self.calls.insert(Call { token, peer, deadline, due: Time::NEVER, stage: Stage::Waiting(call) });
        if too_large {
            self.end(now, handle, Err(Failure::NotExecuted(Refusal::TooLarge)), shared);
        } else {
            self.enqueue(now, handle, shared);
        }
        handle
    }

    pub fn connect(&mut self, now: Time, peer: SocketAddr, token: T, shared: &mut Shared<T>) -> CallHandle {
        let deadline = now + MAX_TIMEOUT;
        let handle =
            self.calls.insert(Call { token, peer, deadline, due: Time::NEVER, stage: Stage::Connecting });
        self.enqueue(now, handle, shared);
        handle
    }

    fn enqueue(&mut self, now: Time, handle: CallHandle, shared: &mut Shared<T>) {
        let peer = self.calls[handle].peer;
        self.peers.entry(peer).or_default().waiting.push_back(handle);
        self.launch_waiting(now, peer, shared);
        if let Some(call) = self.calls.get_mut(handle) {
            self.timers.advance(Timer::Call(handle), &mut call.due, call.deadline);
        }
    }

    /// Sends as many of a peer's waiting calls as may go now, and greets it if that is what they lack.
    fn launch_waiting(&mut self, now: Time, address: SocketAddr, shared: &mut Shared<T>) {
        let Some(peer) = self.peers.get_mut(&address) else { return };
        while let Some(&handle) = peer.waiting.front() {
            let Some(call) = self.calls.get_mut(handle) else {
                peer.waiting.pop_front();
                continue;
            };
            let session = peer.session.and_then(|id| self.sessions.get_mut(&id));
            let Some(session) = session.filter(|session| session.is_trusted(now, &shared.keys)) else {
                return self.greet(now, address, shared);
            };
            if !session.window.has_room() {
                return;
            }
            peer.waiting.pop_front();
            session.touch(now, &mut self.timers);
            // `Connecting` only stands in here: the call gets its next stage, or is removed below.
            let result = match std::mem::replace(&mut call.stage, Stage::Connecting) {
                Stage::Waiting(new)
                    if now + (call.deadline - new.issued) / TOO_LATE_PARTS < call.deadline =>
                {
                    call.stage =
                        Stage::Sent(Flight::launch(now, handle, new, call.deadline, session, shared));
                    let at = now + self.patience.before_probe(session.rtt, 0);
                    self.timers.set(Timer::Call(handle), &mut call.due, at.min(call.deadline));
                    continue;
                }
                Stage::Waiting(new) => {
                    shared.discard(new.body);
                    Err(Failure::NotExecuted(Refusal::Expired))
                }
                _ => {
                    // No request follows this greeting. An empty ack confirms the session instead (rule S4).
                    shared.outbox.say(&session.channel, Seq(0), Says::Ack { end: Seq(0) });
                    Ok(Bytes::new())
                }
            };
            if let Some(call) = self.calls.remove(handle) {
                report_end(call.token, result, shared);
            }
        }
    }

    pub fn cancel(&mut self, now: Time, handle: CallHandle, shared: &mut Shared<T>) {
        match self.calls.get_mut(handle).map(|call| &mut call.stage) {
            Some(Stage::Sent(flight)) => {
                if let Some(session) = self.sessions.get(&flight.session) {
                    flight.let_go(session, shared);
                }
                self.cancel_flight(now, handle, Refusal::Cancelled, shared);
            }
            Some(_) => self.end(now, handle, Err(Failure::NotExecuted(Refusal::Cancelled)), shared),
            None => {}
        }
    }

    pub fn close(&mut self, now: Time, shared: &mut Shared<T>) {
        self.peers.values_mut().for_each(|peer| peer.waiting.clear());
        for handle in self.calls.keys().collect::<Vec<_>>() {
            self.give_up(now, handle, (Refusal::Closed, Doubt::Closed), shared);
        }
    }

    /// Ends a call without a word from its server: with the refusal if it never left, else in doubt.
    fn give_up(
        &mut self,
        now: Time,
        handle: CallHandle,
        (refusal, doubt): (Refusal, Doubt),
        shared: &mut Shared<T>,
    ) {
        let failure = match self.calls.get(handle).map(|call| &call.stage) {
            Some(Stage::Sent(_)) => Failure::Unknown(doubt),
            _ => Failure::NotExecuted(refusal),
        };
        self.end(now, handle, Err(failure), shared);
    }

    fn end(&mut self, now: Time, handle: CallHandle, result: CallResult, shared: &mut Shared<T>) {
        let Some(call) = self.calls.remove(handle) else { return };
        match call.stage {
            Stage::Connecting => {}
            Stage::Waiting(new) => shared.discard(new.body),
            Stage::Sent(flight) => {
                if let Some(session) = self.sessions.get_mut(&flight.session) {
                    flight.land(session, result.is_ok(), shared);
                }
            }
        }
        report_end(call.token, result, shared);
        self.launch_waiting(now, call.peer, shared);
    }

    pub fn handle_timeout(&mut self, now: Time, shared: &mut Shared<T>) {
        for _ in 0..TIMERS_PER_TURN {
            let (timers, due_of) = self.timers();
            match timers.pop(now, due_of) {
                Some(Timer::Call(handle)) if now < self.calls[handle].deadline => {
                    self.probe(now, handle, shared)
                }
                Some(Timer::Call(handle)) => {
                    let greeting =
                        self.peers.get(&self.calls[handle].peer).and_then(|peer| peer.greeting.as_ref());
                    let refusal = greeting.map_or(Refusal::Expired, |greeting| greeting.trouble.clone());
                    self.give_up(now, handle, (refusal, Doubt::TimedOut), shared);
                }
                Some(Timer::Greeting(nonce)) => self.greet_again(now, nonce, shared),
                Some(Timer::Session(id)) => self.review_session(now, id, shared),
                None => return,
            }
        }
    }

    pub fn next_timeout(&mut self) -> Time {
        let (timers, due_of) = self.timers();
        timers.next(due_of)
    }

    /// The timers, and the function that tells them when each one's owner has it due.
    fn timers(&mut self) -> (&mut Timers<Timer>, impl Fn(Timer) -> Option<Time>) {
        let Self { calls, peers, sessions, greetings, timers, .. } = self;
        (timers, |timer| match timer {
            Timer::Call(handle) => Some(calls.get(handle)?.due),
            Timer::Greeting(nonce) => Some(peers.get(greetings.get(&nonce)?)?.greeting.as_ref()?.due),
            Timer::Session(id) => Some(sessions.get(&id)?.due),
        })
    }

    /// Has a session that is not in use give up its spare memory, and forgets it after a longer time.
    fn review_session(&mut self, now: Time, id: SessionId, shared: &mut Shared<T>) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        let address = session.channel.peer;
        if let Some(at) = session.review(now) {
            self.timers.set(Timer::Session(id), &mut session.due, at);
        } else {
            self.sessions.remove(&id);
            shared.counters.sessions_forgotten += 1;
        }
        self.tidy_peer(address);
    }

    /// Forgets a peer once there is nothing to remember.
    fn tidy_peer(&mut self, address: SocketAddr) {
        let Some(peer) = self.peers.get_mut(&address) else { return };
        peer.session.take_if(|id| !self.sessions.contains_key(id));
        peer.waiting.shrink_to(4);
        if peer.session.is_none() && peer.greeting.is_none() && peer.waiting.is_empty() {
            self.peers.remove(&address);
        }
    }

    pub fn channel(&mut self, id: SessionId) -> Option<&mut Channel> {
        Some(&mut self.sessions.get_mut(&id)?.channel)
    }

    pub fn sessions(&self) -> usize {
        self.sessions.len()
    }

    pub fn calls(&self) -> usize {
        self.calls.len()
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
            && self.peers.is_empty()
            && self.sessions.is_empty()
            && self.greetings.is_empty()
    }
}

/// Counts a call that has ended, and gives the application its result.
fn report_end<T>(token: T, result: CallResult, shared: &mut Shared<T>) {
    *match result.as_ref().map_err(Failure::outcome) {
        Ok(_) => &mut shared.counters.calls_ok,
        Err(Outcome::NotExecuted) => &mut shared.counters.calls_not_executed,
        Err(Outcome::Executed) => &mut shared.counters.calls_executed,
        Err(Outcome::Unknown) => &mut shared.counters.calls_unknown,
    } += 1;
    shared.events.push_back(Event::Ended(token, result));
}
