//! Tells a session's [prober](super::prober) when its terms are in doubt, and carries its probes (section T).

use std::time::Duration;

use zerocopy::IntoBytes;

use super::addresses::MAX_PROMPT_PROBES;
use super::doubts::{Doubts, MAX_EXPLAINED};
use super::prober::Probe;
use super::session::Session;
use super::{CallHandle, Caller, Stage};
use crate::express::Shared;
use crate::express::channel::Addressing;
use crate::units::{Priority, SessionId, Time};
use crate::wire::terms::{Terms, Test};
use crate::wire::{Dropped, kind};

/// A call is stuck if its bytes have not got through in this long and `STUCK_ROUND_TRIPS`. Repairing a loss takes less.
const STUCK_AFTER: Duration = Duration::from_millis(10);
const STUCK_ROUND_TRIPS: u32 = 4;
/// A packet size that has got through is not tested for this long.
const TRUST_FOR: Duration = Duration::from_millis(200);

/// What a server's frame shows that a call is waiting for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Awaited {
    /// Its handler, or nothing.
    Nothing,
    /// A head, one way or the other, which has been lost.
    Head {
        is_response: bool,
        is_top: bool,
    },
    LongRequest,
    LongResponse,
}

impl Session {
    /// Takes a server's frame, which shows what a call of this `age` is waiting for.
    pub fn watch_terms<T>(
        &mut self,
        now: Time,
        age: Duration,
        awaited: Awaited,
        doubts: &mut Doubts,
        shared: &mut Shared<T>,
    ) {
        self.heard_at = now;
        self.review_terms(now, age, awaited, doubts, shared);
    }

    fn review_terms<T>(
        &mut self,
        now: Time,
        age: Duration,
        awaited: Awaited,
        doubts: &mut Doubts,
        shared: &mut Shared<T>,
    ) {
        let channel = &self.channel;
        if let (Some(prober), Awaited::Head { is_response, .. }) = (&self.prober, awaited)
            && now < prober.trusted_until[usize::from(is_response)]
        {
            return;
        }
        let is_moving = match awaited {
            Awaited::Nothing if self.prober.is_none() || !channel.has_fallen_back() => return,
            Awaited::Nothing => true,
            Awaited::Head { .. } => false,
            Awaited::LongRequest => channel.has_chunks,
            Awaited::LongResponse => channel.gets_chunks(now),
        };
        let expiring_since = self.prober.as_ref().and_then(|prober| prober.expiring_since);
        let age = expiring_since.map_or(age, |since| age.max(now - since));
        let is_stuck = !is_moving && age > STUCK_AFTER + STUCK_ROUND_TRIPS * channel.least_round_trip();
        if !is_stuck && matches!(awaited, Awaited::Head { .. }) {
            return;
        }
        let prober = self.prober.get_or_insert_default();
        if is_stuck && prober.may_check(now) && doubts.try_take_ahead(now, age) {
            let (before, ceiling) = (channel.packet_bytes(), channel.consult_route(&shared.config));
            if channel.packet_bytes() < before {
                shared.counters.mtu_lowered += 1;
                doubts.on_finding(now);
            }
            prober.expiring_since = None;
            // The frame that has just come had the top mark.
            prober.check(
                now,
                channel.terms(),
                ceiling,
                !matches!(awaited, Awaited::Head { is_top: true, .. }),
            );
        } else if !is_stuck && prober.may_raise(now) {
            let ceiling = channel.consult_route(&shared.config);
            prober.raise(now, channel.terms(), ceiling);
        }
        self.send_probes(shared);
    }

    /// Takes a call of this `age` that is running out of time. If that is too short to raise a doubt, later calls inherit it.
    /// Such calls may end before any probe of theirs is answered, so a silence that lasts is reason enough for a test.
    pub fn on_expiry<T>(&mut self, now: Time, age: Duration, doubts: &mut Doubts, shared: &mut Shared<T>) {
        if age >= MAX_EXPLAINED {
            return;
        }
        let since = *self.prober.get_or_insert_default().expiring_since.get_or_insert(now - age);
        if age < TRUST_FOR && now >= since + TRUST_FOR {
            self.review_terms(now, age, Awaited::Head { is_response: false, is_top: false }, doubts, shared);
        }
    }

    /// Takes the lengths of the request and the response of a call that has succeeded.
    pub fn trust_terms(&mut self, now: Time, lengths: [usize; 2]) {
        for (leg, length) in lengths.into_iter().enumerate() {
            if length >= self.channel.packet_bytes() {
                self.prober.get_or_insert_default().trusted_until[leg] = now + TRUST_FOR;
            }
        }
    }

    /// Whether nothing of a long request of this `age` has got through, nor anything else in the bulk lane.
    pub fn is_blocked(&self, now: Time, age: Duration) -> bool {
        !self.channel.has_chunks
            && self.channel.flows.get().is_some_and(|flows| flows.is_blocked(now, now - age))
    }

    /// Only an unmarked hello has been welcomed. An outage may just have ended, so marks are tested at once. A session that has
    /// worked keeps them meanwhile, since unmarked packets would starve behind the backlog of an outage.
    pub fn give_up_marks<T>(&mut self, now: Time, shared: &mut Shared<T>) {
        if self.heard_at != Time::default() {
            let terms = self.channel.terms();
            self.prober.get_or_insert_default().check(now, terms, terms.packet_bytes, true);
            return self.send_probes(shared);
        }
        shared.counters.marks_given_up += 1;
        self.channel.set_terms(Terms { is_marked: false, ..self.channel.terms() });
        self.prober.insert(Box::default()).raise(
            now,
            self.channel.terms(),
            self.channel.terms().packet_bytes,
        );
        self.send_probes(shared);
    }

    fn send_probes<T>(&mut self, shared: &mut Shared<T>) {
        let (Some(prober), channel) = (&mut self.prober, &self.channel) else { return };
        let (top, unmarked) =
            (Priority::TOP.level() as u8, if channel.terms().is_marked { 0 } else { Test::UNMARKED });
        let control = if prober.doubts_marks() { Test::UNMARKED } else { top | unmarked };
        for probe in prober.outbox.drain(..) {
            let (bytes, way) = match probe {
                Probe::Control => (Test::BYTES as u16, control),
                Probe::Size(bytes) => (bytes, top | unmarked),
                Probe::Marks { is_top } => (Test::BYTES as u16, Test::ECT | (top - u8::from(!is_top))),
            };
            let (session, id, way) =
                (channel.id.0.into(), prober.round.into(), way | (channel.path.index() as u8) << 3);
            let test = Test { kind: kind::TEST, session, id, bytes: bytes.into(), way };
            shared.counters.path_tests_sent += 1;
            // A full queue loses it as the network might.
            _ = shared
                .outbox
                .push_handshake(test.transmit(None, channel.peer), &[&channel.secret.sign(test.as_bytes())]);
        }
    }
}

impl<T> Caller<T> {
    /// Takes the timeout of a call. If that has long had no answer, what is small and unmarked may still get through.
    pub(super) fn knock(&mut self, now: Time, call: CallHandle, shared: &mut Shared<T>) {
        if let Stage::Sent(flight) = &self.calls[call].stage
            && let Some(session) = self.sessions.get_mut(&flight.session)
            && let Addressing::Caller(tokens) = &mut session.channel.addressing
        {
            tokens.is_congested = self.doubts.is_congested(now);
        }
        if let Stage::Sent(flight) = &self.calls[call].stage
            && flight.is_unanswered(now, self.peers[self.calls[call].peer].is_silent())
            && let Some(session) = self.sessions.get_mut(&flight.session)
            && now >= session.heard_at + TRUST_FOR
            && session.prober.as_ref().is_none_or(|prober| prober.may_knock(now))
            && self.doubts.try_take(now, flight.age(now))
        {
            session.prober.get_or_insert_default().knock(now);
            session.send_probes(shared);
        }
    }

    pub fn handle_tested(&mut self, now: Time, packet: &[u8], shared: &mut Shared<T>) -> Result<(), Dropped> {
        let test = Test::parse(packet)?;
        let id = SessionId(test.session.get());
        let session = self.sessions.get_mut(&id).ok_or(Dropped::Stray)?;
        let is_unanswered =
            |call| matches!(&self.calls[call].stage, Stage::Sent(flight) if flight.is_unanswered(now, false));
        let has_unanswered =
            now >= session.heard_at + TRUST_FOR || session.calls().take(MAX_PROMPT_PROBES).any(is_unanswered);
        let (Some(prober), channel) = (&mut session.prober, &mut session.channel) else {
            return Err(Dropped::Stray);
        };
        if !channel.secret.verify(&packet[..Test::BYTES]) {
            return Err(Dropped::Unauthentic);
        }
        let probe = match test.way & Test::ECT != 0 {
            true => Probe::Marks { is_top: Priority::from_low_bits(test.way) == Priority::TOP },
            false if packet.len() > Test::BYTES => Probe::Size(test.bytes.get()),
            false => Probe::Control,
        };
        if !has_unanswered {
            prober.stop_knocking();
        }
        let (before, mut terms) = (channel.terms(), channel.terms());
        let was_remarking = prober.is_remarking();
        prober.on_answer(now, (test.id.get(), probe), &mut terms);
        channel.set_terms(terms);
        let (has_shrunk, is_unmarked) =
            (terms.packet_bytes < before.packet_bytes, before.is_marked && !terms.is_marked);
        shared.counters.mtu_lowered += u64::from(has_shrunk);
        shared.counters.mtu_raised += u64::from(terms.packet_bytes > before.packet_bytes);
        shared.counters.marks_given_up += u64::from(is_unmarked);
        let has_lost_marks = is_unmarked || was_remarking && !prober.is_remarking() && !terms.is_marked;
        self.doubts.has_lost_marks |= has_lost_marks;
        if has_shrunk || has_lost_marks {
            self.doubts.on_finding(now);
        }
        session.send_probes(shared);
        if has_shrunk && let Some(peer) = self.peers.find(session.callee()) {
            self.congestion.on_narrow_path(now, peer, session.rtt);
        }
        if has_shrunk || is_unmarked {
            // This also tells the server.
            self.probe_calls(now, id, shared);
        }
        Ok(())
    }
}
