//! Tells a caller how a call stands (rule R3). A server never sends anything again unless it is asked.

use super::{Session, Turn};
use crate::express::head::CHEAP_BYTES;
use crate::express::server::served::{Served, Stage};
use crate::failure::Verdict;
use crate::units::Seq;
use crate::wire::frame::{Frame, Gap, Says};

impl Session {
    /// Answers a probe for `gap` of the response. That may only be queued, so unless a copy is cheap the caller is
    /// just told that it has been sent.
    pub(super) fn answer_probe<T>(&mut self, seq: Seq, gap: Gap, turn: &mut Turn<'_, T>) {
        let withholds_copy = |&at: &usize| {
            let Stage::Responded { response, .. } = &self.calls[at].stage else { return false };
            gap == Gap::NONE || gap.within(response.bytes()).len() > CHEAP_BYTES
        };
        match self.position(seq).filter(withholds_copy) {
            Some(at) => self.say_answered(at, turn),
            None => self.tell(seq, gap, turn),
        }
    }

    /// Tells the caller that an answer has been sent. This follows the answer, so a caller that gets it alone knows
    /// of a loss.
    pub(super) fn say_answered<T>(&self, at: usize, turn: &mut Turn<'_, T>) {
        let Served { seq, asked, ref stage, .. } = self.calls[at];
        let says = Says::Answered(asked.echo(turn.now));
        match stage {
            Stage::Responded { response, .. } => {
                response.follow(turn.now, Frame { seq, says }, &self.channel, turn.shared);
            }
            _ => turn.shared.outbox.say(&self.channel, seq, says),
        }
    }

    /// Tells the caller how a call stands, if its head has come. If it has a response, `gap` is the part of that to
    /// send.
    pub(super) fn tell<T>(&mut self, seq: Seq, gap: Gap, turn: &mut Turn<'_, T>) {
        let says = match self.position(seq).map(|at| (at, &self.calls[at].stage)) {
            None if !self.seen.is_recorded(seq) => return,
            None => Says::Verdict(Verdict::Forgotten),
            Some((_, Stage::Arriving(..))) => return,
            Some((at, Stage::InBulk(_) | Stage::Running { .. })) => {
                self.calls[at].told_working = true;
                Says::Working(self.calls[at].asked.echo(turn.now))
            }
            Some((at, Stage::Responded { .. })) => return self.send_response(at, Some(gap), turn),
            Some((_, Stage::Judged(verdict))) => Says::Verdict(*verdict),
        };
        turn.shared.outbox.say(&self.channel, seq, says);
    }

    /// What has yet to come of a request's head, if anything.
    pub(super) fn lacks(&self, seq: Seq) -> Option<Gap> {
        match self.position(seq).map(|at| &self.calls[at].stage) {
            Some(Stage::Arriving(_, head)) => Some(head.gap()),
            _ => (!self.seen.is_recorded(seq)).then_some(Gap::ALL),
        }
    }
}
