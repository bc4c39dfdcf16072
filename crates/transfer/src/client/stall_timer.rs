//! Ends a transfer whose peer answers, but for which nothing gets through. Files and folders both tell it of their calls, and
//! [`crate::client::waiting`] has the rules.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use lanebreak::{Call, CallError, Endpoint, Failure, Fault, MAX_TIMEOUT, Refusal};

use crate::client::waiting::{Advice, STALLED_AFTER, Waiting};
use crate::common::error::ServerError;
use crate::common::error::TransferError;
use crate::common::message::{Inquiry, NameHash, OUTLOOK_METHOD, encode};

/// A long message that does not get through is refused shortly before its deadline. So a refusal that has taken this
/// long is a timeout, and no proof of load.
const LATE_REFUSAL: Duration = MAX_TIMEOUT.checked_div(2).unwrap();

/// A transfer, as its peer knows it.
#[derive(Clone, Copy)]
pub(crate) struct Caller<'a> {
    pub endpoint: &'a Endpoint,
    pub peer: SocketAddr,
    pub name: &'a str,
    /// Whether its pieces go to the peer.
    pub is_push: bool,
}

impl Caller<'_> {
    fn inquire(self, has_recovered: bool) -> Call {
        let inquiry = Inquiry { has_recovered, name: NameHash::of(self.name) };
        self.endpoint.urgent().call(self.peer, OUTLOOK_METHOD, encode(&inquiry)).detached()
    }
}

/// What has happened since the last gain.
pub(crate) struct StallTimer {
    /// Since when every call has been lost. It moves on by the time that is spent on refusals.
    pub lost_since: Option<Instant>,
    /// The peer's port that a call has found blocked.
    blocked_port: Option<u16>,
    /// When the last call ended.
    pub finished_at: Instant,
    waiting: Option<Waiting>,
}

impl Default for StallTimer {
    fn default() -> Self {
        Self { lost_since: None, blocked_port: None, finished_at: Instant::now(), waiting: None }
    }
}

impl StallTimer {
    pub fn on_gain(&mut self, caller: Caller<'_>) {
        if std::mem::take(self).lost_since.is_some() {
            drop(caller.inquire(true));
        }
    }

    /// The peer has nothing for it yet.
    pub fn on_wait(&mut self, caller: Caller<'_>) -> Result<(), TransferError> {
        self.on_setback(caller, true, false)
    }

    pub fn on_failure(
        &mut self,
        caller: Caller<'_>,
        failure: &Failure,
        took: Duration,
    ) -> Result<(), TransferError> {
        let is_refused = match failure {
            Failure::NotExecuted(Refusal::Blocked { port })
            | Failure::Executed(Fault::ResponseBlocked { port }) => {
                self.blocked_port = Some(*port);
                took <= LATE_REFUSAL
            }
            Failure::NotExecuted(Refusal::Overloaded { .. }) | Failure::Executed(Fault::ResponseRefused) => {
                took <= LATE_REFUSAL
            }
            Failure::NotExecuted(Refusal::Draining | Refusal::UnknownMethod | Refusal::Forbidden) => true,
            Failure::Executed(Fault::Handler(status)) => matches!(status.into(), ServerError::Busy),
            _ => false,
        };
        let verdict = self.on_setback(caller, is_refused, !matches!(failure, Failure::NotExecuted(_)));
        match failure {
            // That error says which port to open.
            Failure::NotExecuted(Refusal::TlsUnfinished) if verdict.is_err() => {
                Err(TransferError::Call(CallError::new(Some(caller.peer), failure.clone())))
            }
            _ => verdict,
        }
    }

    fn on_setback(
        &mut self,
        caller: Caller<'_>,
        is_refused: bool,
        may_have_run: bool,
    ) -> Result<(), TransferError> {
        let now = Instant::now();
        let spent = now - std::mem::replace(&mut self.finished_at, now);
        self.lost_since = if is_refused {
            self.lost_since.map(|since| since + spent)
        } else {
            self.lost_since.or(Some(now))
        };
        let waiting = self.waiting.get_or_insert_with(|| Waiting::new(now, caller.is_push));
        waiting.on_failure(may_have_run);
        waiting.is_refused = is_refused && self.blocked_port.is_none();
        if self.lost_since.is_some() {
            waiting.on_loss(now);
        }
        match waiting.advise(now, || (caller.inquire(false), caller.endpoint.bulk_counters(caller.peer))) {
            Advice::Untried => {}
            Advice::Crowded => self.lost_since = self.lost_since.map(|_| now),
            Advice::GoOn if self.lost_since.is_none_or(|since| now <= since + STALLED_AFTER) => {}
            Advice::GoOn | Advice::GiveUp => {
                return Err(TransferError::Stalled { peer: caller.peer, blocked_port: self.blocked_port });
            }
        }
        Ok(())
    }
}
