//! What a stream's client knows of when both ways last worked, and what it has told the server of that.

use lanebreak::Endpoint;
use tokio::time::Instant;

use super::Client;
use crate::timing::{HOLD, Heard, PING_AFTER, SILENCE};
use crate::wire::Lag;

pub struct Contact {
    /// When the server is last known to have heard us: when we made the last call that it has answered.
    pub heard: Heard,
    /// When its last answer came.
    answered: Heard,
    /// When that answer left the server, at the earliest.
    sent: Heard,
    /// What `answered` was at our last call, but at most a [`HOLD`] after `heard`. Pings count from this, so what either end
    /// knows of the other gets no older than both together, and an idle stream's `Pull`s leave no need for one.
    told: Heard,
}

impl Contact {
    /// For a stream whose `Open` was sent at `opened_at`, and has just been answered.
    pub fn new(opened_at: Instant) -> Self {
        let (heard, sent, now) = (Heard::at(opened_at), Heard::at(opened_at), Instant::now());
        Self { heard, answered: Heard::at(now), sent, told: Heard::at(now.min(opened_at + HOLD)) }
    }

    pub fn ping_is_due_at(&self) -> Instant {
        self.told.when() + PING_AFTER
    }

    /// For a call that is about to be made.
    pub fn tell(&self) -> News {
        let (heard_at, answered_at) = (self.heard.when(), self.answered.when());
        self.told.renew(answered_at.min(heard_at + HOLD));
        News { sent_at: self.sent.when(), answered_at }
    }

    /// The answer to a call made at `asked_at` has just come. It left the server no sooner than `sent_at`.
    pub fn handle_answer(&self, asked_at: Instant, sent_at: Instant) {
        self.answered.renew(Instant::now());
        self.heard.renew(asked_at);
        self.sent.renew(sent_at);
    }
}

/// The last answer that a client has had. The later is the greater.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct News {
    sent_at: Instant,
    answered_at: Instant,
}

impl News {
    /// The `client`'s endpoint, with calls that bring this news if they are made `now`.
    ///
    /// The server keeps a stream until the latest deadline of such calls, less its [`Lag`]. That moves only with an answer, so a
    /// client that cannot hear does not keep its handler alive by asking.
    /// A patient client asks for longer than a call lasts, so the age of its news is all in the lag.
    pub fn on(self, client: &Client, now: Instant) -> Endpoint {
        let counts_from = if client.is_patient { now } else { self.answered_at };
        let lag = Lag(counts_from - self.sent_at);
        client.endpoint.with_metadata(lag.encode()).with_timeout(counts_from + SILENCE - now)
    }
}
