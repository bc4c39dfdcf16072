//! The serving half of the express lane: the one owner of the marks, and so of every verdict.
//!
//! This file keeps the table of sessions. `session` serves the calls of one.

mod invitations;
mod marks;
mod served;
mod session;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zerocopy::{FromBytes, IntoBytes};

use self::invitations::Invitations;
use self::served::Tally;
use self::session::{Session, Turn};
use super::channel::{Channel, Side};
use super::{Answer, RequestId, Shared};
use crate::handoff::{MessageId, Report};
use crate::timers::{TIMERS_PER_TURN, Timers};
use crate::units::{SessionId, Time};
use crate::wire::frame::{Frame, Says};
use crate::wire::handshake::{Hello, Preamble, Reject, Reset, Welcome};
use crate::wire::{Dropped, Sealed, SessionHeader, VERSION, from_micros, kind};

/// How often a session in use is cleared of calls past their deadline.
const SWEEP_EVERY: Duration = Duration::from_millis(500);
/// Sooner if a handler's time runs out, since a dead caller cannot cancel it. But no more often than this.
const MIN_SWEEP_GAP: Duration = Duration::from_millis(20);
/// A silent session gives up its spare memory after this long.
const REST_AFTER: Duration = Duration::from_secs(2);
/// It is no longer vouched for after this long, so that no call is sent to it just as it is forgotten.
const VOUCH_FOR: Duration = Duration::from_secs(50);
const FORGET_AFTER: Duration = Duration::from_secs(60);
/// A hello that names a live session from another address may be a copy, whose welcome would end that session's
/// calls. The real one is answered in less time than this, so only a caller that has moved waits so long (rule S4).
const MOVED_AFTER: Duration = Duration::from_millis(100);
/// When the oldest makes way for a new one, its session goes with it if that is unconfirmed (rule S4).
const MAX_HELLOS: usize = 16_384;
const MAX_SESSIONS: usize = 1 << 18;

/// Tells the copies of a hello from other hellos.
type HelloId = ([u8; 16], SocketAddr);

/// What all the sessions of a server share.
#[derive(Default)]
struct Common {
    tally: Tally,
    draining: bool,
    /// Slow calls just answered, and when to tell their callers so.
    notices: VecDeque<(Time, RequestId)>,
    invitations: Invitations,
}

pub(super) struct Server {
    incarnation: [u8; 16],
    last_id: SessionId,
    /// Boxed, so that the lane has little to move or fault in when the table grows.
    sessions: FxHashMap<SessionId, Box<Session>>,
    /// The latest hellos that opened a session, for as long as that lasts. `hello_order` may name others too.
    hellos: FxHashMap<HelloId, SessionId>,
    hello_order: VecDeque<HelloId>,
    timers: Timers<SessionId>,
    common: Common,
}

impl Server {
    pub fn new(random: [u8; 24]) -> Self {
        let (first_id, incarnation) = (random.first_chunk().copied(), random.last_chunk().copied());
        Self {
            incarnation: incarnation.unwrap_or_default(),
            // With the top bit clear, counting up never comes round to zero.
            last_id: SessionId(first_id.map_or(0, u64::from_be_bytes) >> 1),
            sessions: FxHashMap::default(),
            hellos: FxHashMap::default(),
            hello_order: VecDeque::new(),
            timers: Timers::default(),
            common: Common::default(),
        }
    }

    pub fn handle_hello<T>(
        &mut self,
        now: Time,
        from: SocketAddr,
        packet: &[u8],
        shared: &mut Shared<T>,
    ) -> Result<(), Dropped> {
        let hello = authentic_hello(from, packet, shared)?;
        let named = self.sessions.get(&SessionId(hello.previous.get()));
        if named.is_some_and(|session| session.channel.peer != from)
            && from_micros(hello.waited_us) < MOVED_AFTER
        {
            return Err(Dropped::Replayed);
        }
        let vouched = |id: &SessionId| {
            self.sessions.get(id).is_some_and(|session| {
                let channel = &session.channel;
                channel.peer == from && channel.key.0 == hello.key.get() && now < session.heard_at + VOUCH_FOR
            })
        };
        let previous = Some(SessionId(hello.previous.get())).filter(vouched);
        let opened = self.hellos.get(&(hello.preamble.nonce, from)).copied().filter(vouched);
        if opened.is_some_and(|id| self.sessions[&id].is_confirmed) {
            // Its caller has had the welcome. After a rush, most of the hellos that wait are such copies.
            return Err(Dropped::Replayed);
        }
        let id = match previous.or(opened) {
            Some(id) => id,
            None => self.open_session(now, from, hello, shared)?,
        };
        let channel = &self.sessions[&id].channel;
        let welcome = Welcome {
            preamble: Preamble { kind: kind::WELCOME, ..hello.preamble },
            sent_at: hello.sent_at,
            session: id.0.into(),
            incarnation: self.incarnation,
            terms: channel.ours,
        };
        let trailer = shared.keys.find(channel.key).ok_or(Dropped::Unauthentic)?.sign(welcome.as_bytes());
        shared.outbox.push_handshake(from, &[welcome.as_bytes(), &trailer])
    }

    /// The only place where a session is made, and always under a new name (rule S2).
    fn open_session<T>(
        &mut self,
        now: Time,
        from: SocketAddr,
        hello: &Hello,
        shared: &mut Shared<T>,
    ) -> Result<SessionId, Dropped> {
        let hello_id = (hello.preamble.nonce, from);
        if self.hello_order.len() >= MAX_HELLOS
            && let Some(oldest) = self.hello_order.pop_front().and_then(|id| self.hellos.remove(&id))
            && self.sessions.get(&oldest).is_some_and(|session| !session.is_confirmed)
        {
            self.forget(now, oldest, shared);
        }
        if self.sessions.len() >= MAX_SESSIONS {
            return Err(Dropped::NoRoom);
        }
        let credential = shared.keys.find(hello.key.into()).ok_or(Dropped::Unauthentic)?;
        self.last_id.0 += 1;
        let id = self.last_id;
        let keyed = (credential.id, credential.secret(&hello_id.0, &self.incarnation, id.0));
        let channel = Channel::new(Side::Server, id, from, keyed, shared.config.terms_for(from), hello.terms);
        let session = self.sessions.entry(id).or_insert(Box::new(Session::new(now, channel, hello_id.0)));
        self.timers.set(id, &mut session.due, now + REST_AFTER);
        self.hellos.insert(hello_id, id);
        self.hello_order.push_back(hello_id);
        shared.counters.sessions_opened += 1;
        Ok(id)
    }

    pub fn handle_frames<T>(
        &mut self,
        now: Time,
        (from, waited): (SocketAddr, Duration),
        packet: &[u8],
        scratch: &mut [u8],
        shared: &mut Shared<T>,
    ) -> Result<(), Dropped> {
        let may_reset = packet.len() >= size_of::<Reset>();
        let packet = Sealed::<SessionHeader>::parse(packet)?;
        let id = SessionId(packet.header.session.get());
        let session =
            self.sessions.get_mut(&id).filter(|session| shared.keys.find(session.channel.key).is_some());
        let Some(session) = session else {
            if may_reset {
                shared.outbox.push_handshake(from, &[Reset::new(packet.header.session).as_bytes()])?;
            }
            return Err(Dropped::Stray);
        };
        let mut body = session.channel.open(&packet, scratch)?;
        if !std::mem::replace(&mut session.is_confirmed, true) {
            // A caller's first frame follows our welcome at once.
            session.channel.on_round_trip(now - session.heard_at);
        }
        session.heard_at = now;
        self.timers.advance(id, &mut session.due, now + SWEEP_EVERY);
        let mut turn = Turn { now, shared, common: &mut self.common };
        while let Some((mut frame, data)) = Frame::read(&mut body)? {
            if let Says::Request { time_left, .. } = &mut frame.says {
                *time_left = time_left.saturating_sub(waited);
                self.timers.advance(id, &mut session.due, now + MIN_SWEEP_GAP.max(*time_left));
            }
            if let Err(dropped) = session.handle_frame(frame, data, &mut turn) {
                dropped.count(&mut turn.shared.counters);
            }
        }
        self.invite(now, shared);
        Ok(())
    }

    /// Tells as many callers as there is room for that their requests are missing.
    fn invite<T>(&mut self, now: Time, shared: &mut Shared<T>) {
        for _ in 0..TIMERS_PER_TURN {
            let Some((id, round)) = self.common.invitations.open_one(now) else { return };
            let session = self.sessions.get(&id.session);
            match session.and_then(|session| Some((&session.channel, session.lacks(id.seq)?))) {
                Some((channel, gap)) => shared.outbox.say(channel, id.seq, Says::Missing(gap, round)),
                None => self.common.invitations.close_one(now),
            }
        }
    }

    pub fn answer<T>(&mut self, now: Time, id: RequestId, answer: Answer, shared: &mut Shared<T>) {
        let unused = match self.sessions.get_mut(&id.session) {
            Some(session) => {
                session.answer(id.seq, answer, &mut Turn { now, shared, common: &mut self.common })
            }
            None => Some(answer),
        };
        if let Some(Answer::Response(response)) = unused {
            shared.discard(response);
        }
    }

    pub fn handle_report<T>(&mut self, now: Time, id: MessageId, report: Report, shared: &mut Shared<T>) {
        let unused = match self.sessions.get_mut(&id.session) {
            Some(session) => {
                session.handle_report(id.seq, report, &mut Turn { now, shared, common: &mut self.common })
            }
            None => Some(report),
        };
        if let Some(Report::Received(request)) = unused {
            shared.discard(request);
        }
    }

    pub fn handle_timeout<T>(&mut self, now: Time, shared: &mut Shared<T>) {
        self.invite(now, shared);
        for _ in 0..TIMERS_PER_TURN {
            if let Some(&(_, id)) = self.common.notices.front().filter(|&&(at, _)| at <= now) {
                self.common.notices.pop_front();
                if let Some(session) = self.sessions.get(&id.session) {
                    session.give_notice(id.seq, &mut shared.outbox);
                }
            } else if let Some(id) = self.timers.pop(now, |id| Some(self.sessions.get(&id)?.due)) {
                self.review_session(now, id, shared);
            } else {
                return;
            }
        }
    }

    pub fn next_timeout(&mut self) -> Time {
        let notice = self.common.notices.front().map_or(Time::NEVER, |&(at, _)| at);
        let review = self.timers.next(|id| Some(self.sessions.get(&id)?.due));
        notice.min(review).min(self.common.invitations.due())
    }

    fn review_session<T>(&mut self, now: Time, id: SessionId, shared: &mut Shared<T>) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        if now >= session.heard_at + FORGET_AFTER {
            return self.forget(now, id, shared);
        }
        session.sweep(now, &mut Turn { now, shared, common: &mut self.common });
        let at = if now < session.heard_at + REST_AFTER {
            session.first_running_deadline().clamp(now + MIN_SWEEP_GAP, now + SWEEP_EVERY)
        } else {
            // Every deadline has passed, so the sweep has left nothing.
            session.rest();
            session.heard_at + FORGET_AFTER
        };
        self.timers.set(id, &mut session.due, at);
    }

    /// The marks go with the session. That is safe because its name never comes back (rule S2).
    fn forget<T>(&mut self, now: Time, id: SessionId, shared: &mut Shared<T>) {
        let Some(mut session) = self.sessions.remove(&id) else { return };
        session.sweep(Time::NEVER, &mut Turn { now, shared, common: &mut self.common });
        let hello_id = (session.hello_nonce, session.channel.peer);
        if self.hellos.get(&hello_id) == Some(&id) {
            self.hellos.remove(&hello_id);
        }
        shared.counters.sessions_forgotten += 1;
    }

    pub fn drain(&mut self) {
        self.common.draining = true;
    }

    /// Hints to recent callers that their sessions are gone, so that they trust no more calls to them (rule S3).
    pub fn close<T>(&self, now: Time, shared: &mut Shared<T>) {
        let is_in_use = |session: &Session| session.is_confirmed && now < session.heard_at + REST_AFTER;
        for (id, session) in self.sessions.iter().filter(|(_, session)| is_in_use(session)) {
            // A full queue loses the hint as the network might.
            let _ = shared.outbox.push_handshake(session.channel.peer, &[Reset::new(id.0.into()).as_bytes()]);
        }
    }

    pub fn channel(&mut self, id: SessionId) -> Option<&mut Channel> {
        Some(&mut self.sessions.get_mut(&id)?.channel)
    }

    pub fn sessions(&self) -> usize {
        self.sessions.len()
    }

    pub fn tally(&self) -> Tally {
        self.common.tally
    }

    pub fn is_empty(&self) -> bool {
        self.sessions.is_empty() && self.hellos.is_empty() && self.common.tally == Tally::default()
    }
}

/// Checks a hello. One with another version or an unknown key gets a hint of that.
fn authentic_hello<'a, T>(
    from: SocketAddr,
    packet: &'a [u8],
    shared: &mut Shared<T>,
) -> Result<&'a Hello, Dropped> {
    let (preamble, _) = Preamble::ref_from_prefix(packet).map_err(|_| Dropped::Malformed)?;
    if preamble.version == VERSION {
        let Sealed { header: hello, body: [], trailer } = Sealed::<Hello>::parse(packet)? else {
            return Err(Dropped::Malformed);
        };
        match shared.keys.find(hello.key.into()) {
            Some(credential) if credential.verify(hello.as_bytes(), trailer) => {
                return hello.terms.validate().map(|()| hello);
            }
            Some(_) => return Err(Dropped::Unauthentic),
            None => {}
        }
    }
    let reject = Reject { kind: kind::REJECT, version: VERSION, nonce: preamble.nonce };
    shared.outbox.push_handshake(from, &[reject.as_bytes()])?;
    Err(Dropped::Unauthentic)
}
