//! Saves what became of a call, a response or a verdict, and sends it to the caller.

use std::time::Duration;

use super::{Session, Turn};
use crate::MAX_MESSAGE_BYTES;
use crate::express::Answer;
use crate::express::head::Outgoing;
use crate::express::server::served::{Served, Stage};
use crate::failure::{MAX_ERROR_BYTES, Verdict};
use crate::handoff::Leg;
use crate::units::Seq;
use crate::wire::frame::{Gap, Piece, Says};

/// How long after a slow call's answer its caller is told that there has been one (rule R4).
const NOTICE_AFTER: Duration = Duration::from_micros(150);

impl Session {
    /// Takes the application's answer to a request. Gives it back if it is no longer wanted.
    pub fn answer<T>(&mut self, seq: Seq, answer: Answer, turn: &mut Turn<'_, T>) -> Option<Answer> {
        let Some(at) = self.position(seq) else { return Some(answer) };
        let (message, failed) = match (answer, &self.calls[at].stage) {
            (Answer::Verdict(verdict), Stage::Running { .. } | Stage::InBulk(_)) => {
                self.judge(at, verdict, turn);
                return None;
            }
            (Answer::Response(response), Stage::Running { .. }) if response.len() > MAX_MESSAGE_BYTES => {
                self.judge(at, Verdict::ResponseTooLarge, turn);
                return Some(Answer::Response(response));
            }
            (Answer::Response(response), Stage::Running { .. }) => (response, false),
            (Answer::Error(text), Stage::Running { .. }) => {
                (turn.shared.pool.copy(&text.as_bytes()[..text.len().min(MAX_ERROR_BYTES)]), true)
            }
            (answer, _) => return Some(answer),
        };
        let times = (turn.now, self.calls[at].deadline);
        let response =
            Outgoing::new(turn.now, message.into(), (seq, Leg::Response), times, &self.channel, turn.shared);
        let stage = Stage::Responded { sending: response.is_long(), response, failed, sent_at: turn.now };
        self.conclude(at, stage, turn);
        self.send_response(at, None, turn);
        None
    }

    /// Sends the response's head for the first time, or again what the caller is `lacking` of it.
    pub(super) fn send_response<T>(&mut self, at: usize, lacking: Option<Gap>, turn: &mut Turn<'_, T>) {
        let Served { seq, arrived, again, stage, .. } = &mut self.calls[at];
        let Stage::Responded { response, failed, sent_at, .. } = stage else { return };
        *sent_at = turn.now;
        let (held, failed) = (response.ready_at() - *arrived, *failed);
        let frame = |piece: Piece| Says::Response {
            held,
            failed,
            piece: Piece { again: piece.again || *again, ..piece },
        };
        response.send(turn.now, (*seq, lacking), None, frame, &self.channel, turn.shared);
    }

    /// Ends a call with a verdict, and tells its caller.
    pub(super) fn judge<T>(&mut self, at: usize, verdict: Verdict, turn: &mut Turn<'_, T>) {
        self.stop_bulk(&self.calls[at], turn);
        self.conclude(at, Stage::Judged(verdict), turn);
        self.tell(self.calls[at].seq, Gap::NONE, turn);
    }

    /// Saves a call's answer. A caller that was told `Working` seldom probes, and would be slow to find out
    /// if the answer were lost. So a notice follows the answer (rule R4).
    fn conclude<T>(&mut self, at: usize, stage: Stage, turn: &mut Turn<'_, T>) {
        self.set_stage(at, stage, turn);
        if self.calls[at].told_working {
            turn.common.notices.push_back((turn.now + NOTICE_AFTER, self.request_id(self.calls[at].seq)));
        }
    }
}
