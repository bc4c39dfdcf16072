//! When a flight asks after its call, and what it asks (rules R2 and R4).
//!
//! This carries out three policies: `patience` says how long to wait, `news` whether the session can spare the
//! probe, and `inquiry` whether it may cost a copy. Once a call is cancelled, each of its probes is a CANCEL,
//! until the server shows that it has answered.

use std::time::Duration;

use super::{Flight, Reply};
use crate::express::Shared;
use crate::express::caller::patience::Patience;
use crate::express::caller::session::Session;
use crate::failure::Refusal;
use crate::rtt::Rtt;
use crate::units::Time;
use crate::wire::frame::{Frame, Gap, Says};

/// Sending a head this small again costs no more than asking whether it arrived, and saves a round trip.
const RESEND_UNASKED_BYTES: usize = 512;

/// An unfinished request is withdrawn when one part in this many of its time is left.
const LAST_CHANCE_PARTS: u32 = 128;
/// How long before its deadline that is, at most.
const MAX_LAST_CHANCE: Duration = Duration::from_millis(12);

/// What became of a probe that fell due (rule R6).
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Probe {
    Sent,
    /// Spared, because the calls before this one are still being answered.
    BehindQueue,
    /// Spared until the server answers the probes of other calls.
    HeldBack,
}

impl Flight {
    /// Sends the probe that has fallen due, unless the session can spare it.
    pub(super) fn probe<T>(
        &mut self,
        now: Time,
        session: &mut Session,
        patience: &mut Patience,
        shared: &mut Shared<T>,
    ) -> Probe {
        if now >= self.last_chance() {
            (self.cancelled, self.probes) = (Some(Refusal::Expired), 0);
            self.stop_sending(session, shared);
        }
        let is_first_cancel = self.cancelled.is_some() && self.probes == 0;
        let may_be_spared = !is_first_cancel && !self.is_patient();
        let waited = patience.before_probe(session.rtt, self.probes);
        if may_be_spared && session.news.is_queued(now, self.seq, waited) {
            // Nothing has been tried in vain, so the wait does not go on growing.
            self.probes = self.probes.max(1);
            shared.counters.probes_spared += 1;
            Probe::BehindQueue
        } else if may_be_spared && !session.news.allow_probe(now, self.seq, waited) {
            self.probes += 1;
            shared.counters.probes_spared += 1;
            Probe::HeldBack
        } else {
            self.send_probe(now, session, shared);
            Probe::Sent
        }
    }

    /// Asks for what the call lacks. For a small request that may be lost, the request itself is the question.
    pub(super) fn send_probe<T>(&mut self, now: Time, session: &Session, shared: &mut Shared<T>) {
        self.probes += 1;
        self.asked = true;
        shared.counters.probes_sent += 1;
        let (round, may_copy) = self.inquiry.ask(now);
        let says = match &self.reply {
            _ if self.cancelled.is_some() && !self.is_answered => Says::Cancel,
            _ if !may_copy => Says::Probe(Gap::NONE, round),
            Reply::Silence if self.request.bytes() <= RESEND_UNASKED_BYTES => {
                return self.send_request(now, Some(Gap::ALL), session, shared);
            }
            Reply::Silence | Reply::Working | Reply::Overdue => Says::Probe(Gap::ALL, round),
            Reply::Arriving(head) => Says::Probe(head.gap(), round),
            Reply::InBulk { .. } => Says::Probe(Gap::NONE, round),
        };
        if let (Reply::Silence, Says::Probe(..)) = (&self.reply, says) {
            self.request.follow(now, Frame { seq: self.seq, says }, &session.channel, shared);
        } else {
            shared.outbox.say(&session.channel, self.seq, says);
        }
    }

    /// When the next probe falls due, if nothing is heard from now on.
    pub(super) fn next_probe_at(&self, now: Time, rtt: Rtt, patience: &mut Patience) -> Time {
        let in_bulk = self.sending || matches!(self.reply, Reply::InBulk { .. });
        self.last_chance().min(match self.is_patient() {
            true if in_bulk => Patience::while_in_bulk(now, self.session),
            true => now + patience.while_working(rtt, now - self.sent_at),
            false => now + patience.before_probe(rtt, self.probes),
        })
    }

    /// When to withdraw a request that is still being sent. It can hardly succeed by then, and the server's verdict
    /// lets it end "not executed" rather than in doubt (rule D1).
    fn last_chance(&self) -> Time {
        let margin = ((self.deadline - self.sent_at) / LAST_CHANCE_PARTS).min(MAX_LAST_CHANCE);
        if self.sending && self.cancelled.is_none() { self.deadline - margin } else { Time::NEVER }
    }

    /// Whether nothing is expected for a while, so that silence does not suggest loss.
    fn is_patient(&self) -> bool {
        matches!(self.reply, Reply::Working | Reply::InBulk { .. })
            && (self.cancelled.is_none() || !self.asked)
    }
}
