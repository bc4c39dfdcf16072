//! Tells a caller how a call stands (rule R3). A server never sends anything again unless it is asked.

use std::time::Duration;

use super::{Session, Turn};
use crate::express::server::served::Stage;
use crate::failure::Verdict;
use crate::units::{Round, Seq};
use crate::wire::frame::{Frame, Gap, Says};

/// A response is not sent again within this time, so that probes that waited in the socket together get one
/// copy.
const RESEND_GAP: Duration = Duration::from_micros(50);
/// A call's first probes may come while its response is only queued. So they are sent no copy longer than
/// this.
const MAX_EARLY_COPY_BYTES: usize = 2_048;

impl Session {
    /// `Missing` and `Answered` can each lead to another copy of a head. They repeat the probe's round, so
    /// that the caller can tell whether they are newer than the last copy.
    pub(super) fn answer_probe<T>(&mut self, seq: Seq, gap: Gap, round: Round, turn: &mut Turn<'_, T>) {
        if self.lacks(seq).is_some() {
            turn.common.invitations.wait(self.request_id(seq), round);
        } else if self.position(seq).is_some_and(|at| withholds_copy(&self.calls[at].stage, gap, round)) {
            self.say_answered(seq, round, turn);
        } else {
            self.tell(seq, gap, turn);
        }
    }

    /// Tells the caller that an answer has been sent, unless it has shown meanwhile that it has that.
    pub fn say_answered<T>(&self, seq: Seq, round: Round, turn: &mut Turn<'_, T>) {
        let says = Says::Answered(round);
        match self.position(seq).map(|at| &self.calls[at].stage) {
            Some(Stage::Responded { response, .. }) => {
                response.follow(turn.now, Frame { seq, says }, &self.channel, turn.shared);
            }
            Some(_) => turn.shared.outbox.say(&self.channel, seq, says),
            None => {}
        }
    }

    /// Tells the caller how a marked call stands. If it has a response, `gap` is the part of its head to
    /// send.
    pub(super) fn tell<T>(&mut self, seq: Seq, gap: Gap, turn: &mut Turn<'_, T>) {
        let says = match self.position(seq).map(|at| (at, &self.calls[at].stage)) {
            None => Says::Verdict(Verdict::Forgotten),
            Some((_, Stage::Arriving(..))) => return,
            Some((at, Stage::InBulk(_) | Stage::Running { .. })) => {
                self.calls[at].told_working = true;
                Says::Working
            }
            Some((at, Stage::Responded { sent_at, .. })) => {
                if turn.now >= *sent_at + RESEND_GAP {
                    self.send_response(at, Some(gap), turn);
                }
                return;
            }
            Some((_, Stage::Judged(verdict))) => Says::Verdict(*verdict),
        };
        turn.shared.outbox.say(&self.channel, seq, says);
    }

    /// What has yet to come of a request's head, if anything.
    pub fn lacks(&self, seq: Seq) -> Option<Gap> {
        match self.position(seq).map(|at| &self.calls[at].stage) {
            Some(Stage::Arriving(_, head)) => Some(head.gap()),
            _ => (!self.marks.is_marked(seq)).then_some(Gap::ALL),
        }
    }
}

/// Whether a call has a response, but a probe for `gap` of it is to be told so and not sent a copy.
fn withholds_copy(stage: &Stage, gap: Gap, round: Round) -> bool {
    let Stage::Responded { response, .. } = stage else { return false };
    let is_early = round == Round::default();
    gap == Gap::NONE || is_early && gap.within(response.bytes()).len() > MAX_EARLY_COPY_BYTES
}
