//! Tells a channel's [`Prober`] when its packets' size or marks are in doubt, and carries its tests (section T).

use std::time::Duration;

use zerocopy::IntoBytes;

use super::Caller;
use super::bundle::{Bundle, BundleKey, PeerKey, Stage};
use super::flight::Flight;
use super::link::Link;
use super::network::MAX_PROMPT_PROBES;
use crate::express::caller::doubts::MAX_EXPLAINED;
use crate::express::caller::prober::{Probe, Prober};
use crate::units::{Priority, SessionId, Time};
use crate::wire::terms::{Terms, Test};
use crate::wire::{Dropped, kind};

/// A bundle is stuck if its bytes have not got through in this long and `STUCK_ROUND_TRIPS`. Repairing a loss takes less.
const STUCK_AFTER: Duration = Duration::from_millis(10);
const STUCK_ROUND_TRIPS: u32 = 4;
/// A packet size that has got through is not tested for this long, and a server must be silent for as long before marks are.
const TRUST_FOR: Duration = Duration::from_millis(200);

/// What a server's frame shows that a bundle is waiting for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Awaited {
    /// Its handlers, or nothing.
    Nothing,
    /// A block, one way or the other, which has been lost.
    Block {
        is_response: bool,
        is_top: bool,
    },
    LongRequest,
    LongResponse,
}

/// What a channel knows of its terms.
#[derive(Default)]
pub struct Checks {
    /// Until when a full packet to the server, and one from it, counts as getting through. A full port drops large packets more
    /// than small ones, but a path that cannot carry them drops them all.
    trusted_until: [Time; 2],
    pub prober: Option<Box<Prober>>,
}

impl Link {
    /// Takes the lengths of a bundle's block and of one that has answered it. Returns whether better terms may be worth a try.
    #[inline]
    pub fn trust_terms(&mut self, now: Time, lengths: [usize; 2]) -> bool {
        for (until, length) in self.checks.trusted_until.iter_mut().zip(lengths) {
            if length >= self.channel.packet_bytes() {
                *until = now + TRUST_FOR;
            }
        }
        self.channel.has_fallen_back()
    }
}

impl<T> Caller<T> {
    /// Takes a server's frame, which shows what a bundle of this `age` is waiting for.
    #[cold]
    pub(super) fn review_terms(&mut self, now: Time, key: PeerKey, (age, awaited): (Duration, Awaited)) {
        let Some(Link { channel, checks, .. }) = self.peers.all[key].link.as_deref_mut() else { return };
        let is_moving = match awaited {
            Awaited::Nothing if !channel.has_fallen_back() => return,
            Awaited::Nothing => true,
            Awaited::Block { is_response, .. } if now < checks.trusted_until[usize::from(is_response)] => {
                return;
            }
            Awaited::Block { .. } => false,
            Awaited::LongRequest => channel.has_chunks,
            Awaited::LongResponse => channel.gets_chunks(now),
        };
        let expiring_since = checks.prober.as_ref().and_then(|prober| prober.expiring_since);
        let age = expiring_since.map_or(age, |since| age.max(now - since));
        let is_stuck = !is_moving && age > STUCK_AFTER + STUCK_ROUND_TRIPS * channel.least_round_trip();
        if !is_stuck && matches!(awaited, Awaited::Block { .. }) {
            return;
        }
        let (prober, doubts) = (checks.prober.get_or_insert_default(), &mut self.network.doubts);
        if is_stuck && prober.may_check(now) && doubts.try_take_ahead(now, age) {
            let (before, ceiling) = (channel.packet_bytes(), channel.consult_route(&self.peers.config));
            if channel.packet_bytes() < before {
                self.counters.mtu_lowered += 1;
                doubts.on_finding(now);
            }
            prober.expiring_since = None;
            // The frame that has just come had the top mark.
            prober.check(
                now,
                channel.terms(),
                ceiling,
                !matches!(awaited, Awaited::Block { is_top: true, .. }),
            );
        } else if !is_stuck && prober.may_raise(now) {
            let ceiling = channel.consult_route(&self.peers.config);
            prober.raise(now, channel.terms(), ceiling);
        }
        self.send_tests(key);
    }

    /// Takes a bundle that is running out of time. If its life was too short to raise a doubt, later bundles inherit it.
    /// They may end before any probe of theirs is answered, so a silence that lasts is reason enough for a test.
    pub(super) fn on_expiry(&mut self, now: Time, bundle: BundleKey) {
        let Bundle { peer: key, stage: Stage::Sent(Flight { left_at, .. }), .. } = self.bundles[bundle]
        else {
            return;
        };
        let age = now - left_at;
        let Some(link) = self.peers.all[key].link.as_mut().filter(|_| age < MAX_EXPLAINED) else { return };
        let since = *link.checks.prober.get_or_insert_default().expiring_since.get_or_insert(now - age);
        if age < TRUST_FOR && now >= since + TRUST_FOR {
            self.review_terms(now, key, (age, Awaited::Block { is_response: false, is_top: false }));
        }
    }

    /// Takes the timeout of a bundle of this `age` that has long had no answer, and whose own probes may be `ignored`.
    /// What is small and unmarked may still get through.
    pub(super) fn knock(&mut self, now: Time, key: PeerKey, (age, is_ignored): (Duration, bool)) {
        if let Some(link) = &mut self.peers.all[key].link
            && age >= TRUST_FOR
// Frames about other bundles, and relayed grants, do not show that this one's get through.
&& (is_ignored || now >= link.heard_at + TRUST_FOR)
            && link.checks.prober.as_ref().is_none_or(|prober| prober.may_knock(now))
            && self.network.doubts.try_take(now, age)
        {
            link.checks.prober.get_or_insert_default().knock(now);
            self.send_tests(key);
        }
    }

    /// Only an unmarked hello has been welcomed. An outage may just have ended, so marks are tested at once. A channel that has
    /// worked keeps them meanwhile, since unmarked packets would starve behind the backlog of an outage.
    pub(super) fn give_up_marks(&mut self, now: Time, key: PeerKey) {
        let link = self.peers.all[key].link.as_deref_mut().filter(|link| link.channel.terms().is_marked);
        let Some(Link { channel, checks, session, .. }) = link else { return };
        let terms = channel.terms();
        if channel.next_number() > 0 {
            checks.prober.get_or_insert_default().check(now, terms, terms.packet_bytes, true);
        } else {
            self.counters.marks_given_up += 1;
            channel.set_terms(Terms { is_marked: false, ..terms });
            session.findings.lock().terms = Some(channel.terms());
            checks.prober.insert(Box::default()).raise(now, channel.terms(), terms.packet_bytes);
        }
        self.send_tests(key);
    }

    fn send_tests(&mut self, key: PeerKey) {
        let link = self.peers.all[key].link.as_deref_mut();
        let Some(Link { channel, checks: Checks { prober: Some(prober), .. }, .. }) = link else { return };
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
            self.counters.path_tests_sent += 1;
            // A full queue loses it as the network might.
            _ = self
                .outbox
                .send_handshake(test.transmit(None, channel.peer), &[&channel.secret.sign(test.as_bytes())]);
        }
    }

    pub(super) fn handle_tested(&mut self, now: Time, packet: &[u8]) -> Result<(), Dropped> {
        let test = Test::parse(packet)?;
        let key = self.peers.of_channel(SessionId(test.session.get()))?;
        let link = self.peers.all[key].link.as_deref().ok_or(Dropped::Stray)?;
        if !link.channel.secret.verify(&packet[..Test::BYTES]) {
            return Err(Dropped::Unauthentic);
        }
        let has_unanswered = now >= link.heard_at + TRUST_FOR
            || self
                .flights(link)
                .take(MAX_PROMPT_PROBES)
                .any(|(flight, _)| flight.is_silent() && now - flight.left_at >= TRUST_FOR);
        let link = self.peers.all[key].link.as_deref_mut();
        let Some(Link { channel, session, checks: Checks { prober: Some(prober), .. }, .. }) = link else {
            return Err(Dropped::Stray);
        };
        let probe = match test.way & Test::ECT != 0 {
            true => Probe::Marks { is_top: Priority::from_low_bits(test.way) == Priority::TOP },
            false if packet.len() > Test::BYTES => Probe::Size(test.bytes.get()),
            false => Probe::Control,
        };
        if !has_unanswered || crate::express::caller::x(6) && probe == Probe::Control && prober.was_answered_late(now) {
            prober.stop_knocking();
        }
        let (before, mut terms, was_remarking) = (channel.terms(), channel.terms(), prober.is_remarking());
        prober.on_answer(now, (test.id.get(), probe), &mut terms);
        if terms != before {
            channel.set_terms(terms);
            session.findings.lock().terms = Some(terms);
        }
        let (has_shrunk, is_unmarked) =
            (terms.packet_bytes < before.packet_bytes, before.is_marked && !terms.is_marked);
        self.counters.mtu_lowered += u64::from(has_shrunk);
        self.counters.mtu_raised += u64::from(terms.packet_bytes > before.packet_bytes);
        self.counters.marks_given_up += u64::from(is_unmarked);
        let has_lost_marks = is_unmarked || was_remarking && !prober.is_remarking() && !terms.is_marked;
        self.network.doubts.has_lost_marks |= has_lost_marks;
        if has_shrunk || has_lost_marks {
            self.network.doubts.on_finding(now);
            // The fault may lie at our own end, and their next retries are up to 200 ms away.
            for (peer, age) in Vec::from_iter(self.silent_peers(now).take(MAX_PROMPT_PROBES)) {
                self.knock(now, peer, (age, false));
            }
        }
        self.send_tests(key);
        if has_shrunk || is_unmarked {
            self.forget_losses(now, key);
            // This also tells the server.
            self.probe_now(now, key);
        }
        Ok(())
    }
}
