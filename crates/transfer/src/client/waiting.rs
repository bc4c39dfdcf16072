//! Policy: how long a transfer waits for a peer that is there, but does not serve it.
//!
//! A refusal is no progress, but load is no error either, and from here a crowded peer looks much like a broken one. So a
//! transfer that has lost a call, or has long had no answer, asks for the peer's [`Outlook`], and goes on waiting only for work that moves.
//!
//! | Its calls | It gives up after |
//! |---|---|
//! | fail in any way, and the store is stuck or its path is [broken](Delivery) | [`STALLED_AFTER`] |
//! | run out of time, and are never announced, or nobody else gets anything through | [`STALLED_AFTER`] |
//! | reach the store, and run out of time there | [`STALLED_AFTER`], or [`MAX_CROWDED_OUT`] while others recover |
//! | run out of time while others get through, and its path is lossy or unused | [`MAX_CROWDED_OUT`] |
//! | run out of time while others get through, and its path is sound or untried | never |
//! | are refused at once | [`MAX_WAIT`] in which the peer has served nobody, or has been committing its name |

use std::time::{Duration, Instant};

use lanebreak::layers::BulkCounters;
use lanebreak::{Call, MAX_TIMEOUT};

use crate::common::delivery::{Delivery, PathCounters, from_words};
use crate::common::message::{Counts, Outlook, decode};

pub(crate) const STALLED_AFTER: Duration = Duration::from_secs(30);
/// A crowd can overflow a queue, but a path that loses most of a transfer's packets for this long is of no use.
const MAX_CROWDED_OUT: Duration = Duration::from_secs(600);
/// The longest wait for something that shows no progress, such as a commit or a lock.
pub(crate) const MAX_WAIT: Duration = Duration::from_secs(3_600);
/// A transfer asks its peer why it waits after this long. That also reminds the server of a push, well before it would
/// forget it.
const ASK_AFTER: Duration = Duration::from_secs(10);
const ASK_EVERY: Duration = Duration::from_secs(1);
/// What is left of [`STALLED_AFTER`] once the first counters are in, which takes a call's time.
const BROKEN_FOR: Duration = STALLED_AFTER.saturating_sub(MAX_TIMEOUT);

/// A time in which a transfer has had no answer.
pub(crate) struct Waiting {
    began: Instant,
    is_push: bool,
    /// Whether its latest piece may have reached the peer's store, and failed there.
    may_have_delivered: bool,
    /// Its latest call was refused at once. The two ends begin to count at different times, so a few pieces can look lost for
    /// as long as refusals keep any more from being sent.
    pub is_refused: bool,
    /// How many of its pieces may have, and have not yet been found among the messages that finished.
    unmatched: u64,
    counts: Option<Counts>,
    span: Option<Span>,
    /// Until when it is taken to wait for its first grants behind others.
    untried_until: Option<Instant>,
    /// When the peer was last seen to have served anybody, or to be crowded.
    served_at: Instant,
    /// With our counters of the peer when it left.
    inquiry: Option<(Call, Option<BulkCounters>)>,
    ask_at: Instant,
}

/// The time since load last explained everything, or there was nothing to explain.
#[derive(Clone, Copy)]
struct Span {
    began: Instant,
    first: PathCounters,
    last: PathCounters,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Advice {
    GoOn,
    /// Load explains the calls that have run out of time so far.
    Crowded,
    /// Load may explain them, since they have had too few grants to tell.
    Untried,
    GiveUp,
}

impl Waiting {
    pub fn new(now: Instant, is_push: bool) -> Self {
        Self {
            began: now,
            is_push,
            may_have_delivered: false,
            is_refused: false,
            unmatched: 0,
            counts: None,
            span: None,
            untried_until: None,
            served_at: now,
            inquiry: None,
            ask_at: now + ASK_AFTER,
        }
    }

    /// Learns that a call has failed, in any way.
    pub fn on_failure(&mut self, may_have_run: bool) {
        self.may_have_delivered = self.is_push && may_have_run;
        self.unmatched += u64::from(self.may_have_delivered);
    }

    /// Learns that a call has run out of time. It then asks at once, since in a crowd the ends have little to count.
    pub fn on_loss(&mut self, now: Instant) {
        if self.ask_at > now + ASK_EVERY {
            self.ask_at = now;
        }
    }

    /// It never blocks: the answer to what it `ask`s counts the next time.
    pub fn advise(&mut self, now: Instant, ask: impl FnOnce() -> (Call, Option<BulkCounters>)) -> Advice {
        let result = self.inquiry.as_mut().and_then(|(call, ours)| Some((call.try_result()?, *ours)));
        if result.is_some() {
            self.inquiry = None;
        }
        if self.inquiry.is_none() && now >= self.ask_at {
            (self.inquiry, self.ask_at) = (Some(ask()), now + ASK_EVERY);
        }
        let answer = result
            .and_then(|(result, ours)| Some((decode::<(Outlook, Option<_>)>(&result.ok()?).ok()?.0, ours)));
        let counters = answer.and_then(|((_, theirs), ours)| {
            let theirs = theirs.map(from_words);
            let (sender, receiver) = if self.is_push { (ours?, theirs?) } else { (theirs?, ours?) };
            Some(PathCounters { sender, receiver })
        });
        self.judge(answer.map(|((outlook, _), _)| outlook), counters, now)
    }

    fn judge(&mut self, outlook: Option<Outlook>, counters: Option<PathCounters>, now: Instant) -> Advice {
        match outlook {
            Some(Outlook::Stuck) if now > self.began + STALLED_AFTER => return Advice::GiveUp,
            Some(Outlook::Serving(counts)) => {
                let before = self.counts.replace(counts).unwrap_or(counts);
                if counts.served != before.served {
                    self.served_at = now;
                }
                let others_recover = counts.recoveries != before.recoveries;
                if let Some(advice) = self.judge_path(others_recover, counters.unwrap_or_default(), now) {
                    return advice;
                }
            }
            _ => {}
        }
        match self.untried_until {
            Some(until) if now < until => Advice::Untried,
            _ if now > self.served_at + MAX_WAIT => Advice::GiveUp,
            _ => Advice::GoOn,
        }
    }

    /// Takes the latest counters, and whether another transfer has just recovered from lost calls.
    fn judge_path(&mut self, others_recover: bool, counters: PathCounters, now: Instant) -> Option<Advice> {
        let anew = Span { began: now, first: counters, last: counters };
        let span = self.span.filter(|span| counters.since(&span.last).is_some()).unwrap_or(anew);
        let lately = counters.since(&span.last)?;
        let finished = lately.sender.finished.max(lately.receiver.finished);
        let any_finish = finished > self.unmatched;
        self.unmatched = self.unmatched.saturating_sub(finished);
        let may_wait = now < self.began + MAX_CROWDED_OUT;
        // Pieces that arrive in vain finish too, and a busy link does not explain those.
        let others_move =
            if self.may_have_delivered { others_recover && may_wait } else { others_recover || any_finish };
        let delivery = counters.since(&span.first)?.delivery();
        self.span = Some(if delivery == Delivery::Unused { anew } else { Span { last: counters, ..span } });
        match delivery {
            Delivery::Sound if others_move => {}
            Delivery::Lossy if others_move && may_wait => {}
            Delivery::Unused if others_recover && may_wait => {}
            Delivery::Untried if others_move => {
                (self.untried_until, self.served_at) = (Some(now + STALLED_AFTER), now);
                return None;
            }
            Delivery::Broken | Delivery::Unannounced => {
                self.untried_until = None;
                let is_proved =
                    delivery == Delivery::Broken && !self.is_refused && now > span.began + BROKEN_FOR;
                return is_proved.then_some(Advice::GiveUp);
            }
            _ => return None,
        }
        (self.span, self.served_at) = (Some(anew), now);
        Some(Advice::Crowded)
    }
}

#[cfg(test)]
#[path = "waiting_tests.rs"]
mod tests;
