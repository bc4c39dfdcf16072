//! Policy: how long a transfer waits for a peer that is there, but does not serve it.
//!
//! A refusal is no progress, but load is no error either, and from here a crowded peer looks much like a broken one. So a
//! transfer that has long had no answer asks for the peer's [`Outlook`], and goes on waiting only for work that moves.
//!
//! | Its calls | It gives up after |
//! |---|---|
//! | fail in any way, and the store is stuck | [`STALLED_AFTER`] |
//! | run out of time | [`STALLED_AFTER`] in which no other transfer has recovered from that, or [`MAX_CROWDED_OUT`] |
//! | are refused at once | [`MAX_WAIT`] in which the peer has served nobody, or has been committing its name |

use std::time::{Duration, Instant};

use lanebreak::Call;

use crate::message::{Counts, Outlook};

pub(crate) const STALLED_AFTER: Duration = Duration::from_secs(30);
/// The smallest pieces go first. So a transfer that loses to its rivals for this long has a broken path.
const MAX_CROWDED_OUT: Duration = Duration::from_secs(600);
/// The longest wait for something that shows no progress, such as a commit or a lock.
pub(crate) const MAX_WAIT: Duration = Duration::from_secs(3_600);
/// Well within the time after which a server forgets a push, since asking also reminds it.
const ASK_AFTER: Duration = Duration::from_secs(10);
const ASK_EVERY: Duration = Duration::from_secs(1);

/// A time in which a transfer has had no answer.
pub(crate) struct Waiting {
    began: Instant,
    counts: Option<Counts>,
    /// When the peer was last seen to have served anybody.
    served_at: Instant,
    inquiry: Option<Call>,
    ask_at: Instant,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Advice {
    GoOn,
    /// Load explains the calls that have run out of time so far.
    Crowded,
    GiveUp,
}

impl Waiting {
    pub fn new(now: Instant) -> Self {
        Self { began: now, counts: None, served_at: now, inquiry: None, ask_at: now + ASK_AFTER }
    }

    /// It never blocks: the answer to what it `ask`s counts the next time.
    pub fn advise(&mut self, now: Instant, ask: impl FnOnce() -> Call) -> Advice {
        let result = self.inquiry.as_mut().and_then(Call::try_result);
        if result.is_some() {
            self.inquiry = None;
        }
        if self.inquiry.is_none() && now >= self.ask_at {
            (self.inquiry, self.ask_at) = (Some(ask()), now + ASK_EVERY);
        }
        self.judge(result.and_then(|result| Outlook::parse(&result.ok()?)), now)
    }

    fn judge(&mut self, outlook: Option<Outlook>, now: Instant) -> Advice {
        match outlook {
            Some(Outlook::Stuck) if now > self.began + STALLED_AFTER => return Advice::GiveUp,
            Some(Outlook::Serving(counts)) => {
                let before = self.counts.replace(counts).unwrap_or(counts);
                if counts.served != before.served {
                    self.served_at = now;
                }
                if counts.recoveries != before.recoveries && now < self.began + MAX_CROWDED_OUT {
                    return Advice::Crowded;
                }
            }
            _ => {}
        }
        if now > self.served_at + MAX_WAIT { Advice::GiveUp } else { Advice::GoOn }
    }
}

#[cfg(test)]
#[path = "waiting_tests.rs"]
mod tests;
