//! The clocks of a stream: its deadline, and how each end knows that the other is there.
//!
//! While a stream lives its client is never quiet for longer than [`HOLD`] plus [`PING_AFTER`], so neither end
//! mistakes an idle stream for a dead one. Both count [`SILENCE`] from when they last knew that both ways worked.
//! For the client that is when it made the last call that was answered: an answer may have been on its way for any time.
//! The server learns it from the deadline of each call, which is [`SILENCE`] after the client's last answer, and from that
//! answer's [`Lag`](crate::wire::Lag). The deadline does not count the lag itself, or behind a long queue no call would have time for its answer.

use std::future::pending;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// An end that has heard nothing for this long ends the stream: within two seconds of its peer's death.
/// The deadline of a Lanebreak call must be able to say as much.
pub const SILENCE: Duration = lanebreak::MAX_TIMEOUT;
/// How long a server keeps a `Push` waiting for room, or a `Pull` or an `Open` waiting for bytes. The client's silence counts
/// from when it made the call, so this must leave time for a pause, and for a handshake and a ping after that.
pub const HOLD: Duration = Duration::from_millis(300);
/// The same for a `Pull` that follows an empty one, if its client has many streams. Those then live by the pings that they share.
/// It leaves a call's answer half a second.
pub const IDLE_HOLD: Duration = Duration::from_millis(1_400);
/// A client sends a `Ping` when what either end knows of the other is this old, not counting a [`HOLD`].
pub const PING_AFTER: Duration = Duration::from_millis(400);
/// The [`SILENCE`] of a patient stream's client. It covers a pause of 8 s, the [`HOLD`] and [`PING_AFTER`] that may come before,
/// and a handshake after it.
const CLIENTS_PATIENCE: Duration = Duration::from_secs(10);
/// That of its server, which does not count its own pauses.
pub const SERVERS_PATIENCE: Duration = Duration::from_millis(4_500);

/// For how long a client bears silence.
pub fn clients_silence(is_patient: bool) -> Duration {
    if is_patient { CLIENTS_PATIENCE } else { SILENCE }
}

/// When the other end was last heard.
#[derive(Debug)]
pub struct Heard(Mutex<Instant>);

impl Heard {
    pub fn at(instant: Instant) -> Self {
        Self(Mutex::new(instant))
    }

    pub fn when(&self) -> Instant {
        *self.last()
    }

    /// Older news than it has changes nothing.
    pub fn renew(&self, heard_at: Instant) {
        let mut last = self.last();
        *last = heard_at.max(*last);
    }

    /// Returns once nothing has been heard for `length`.
    pub async fn not_for(&self, length: Duration) {
        loop {
            let due = self.when() + length;
            if Instant::now() >= due {
                return;
            }
            sleep_until(due).await;
        }
    }

    /// Like [`not_for`](Self::not_for), but it counts from now at the earliest, and not while this process is paused.
    pub async fn not_while_running_for(&self, length: Duration) {
        let mut now = Instant::now();
        let mut due = now + length;
        while now < due {
            let tick = due.min(now + HOLD);
            sleep_until(tick).await;
            now = Instant::now();
            due = (due + (now - tick)).max(self.when() + length);
        }
    }

    fn last(&self) -> MutexGuard<'_, Instant> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// When the caller stops waiting, if ever.
#[derive(Clone, Copy)]
pub struct Deadline(pub Option<Instant>);

impl Deadline {
    pub fn after(timeout: Option<Duration>, now: Instant) -> Self {
        Self(timeout.and_then(|timeout| now.checked_add(timeout)))
    }

    /// At the server. The `Open` was given as much of the `timeout` as a call can have, and its deadline counts the time
    /// that it has waited here. Its `start_by` also counts the time on its way.
    pub fn of_stream(timeout: Option<Duration>, open_deadline: Instant) -> Self {
        Self::after(timeout.map(|timeout| timeout.saturating_sub(lanebreak::MAX_TIMEOUT)), open_deadline)
    }

    pub fn time_left(self) -> Duration {
        self.0.map_or(Duration::MAX, |deadline| deadline.saturating_duration_since(Instant::now()))
    }

    pub async fn passes(self) {
        match self.0 {
            Some(deadline) => sleep_until(deadline).await,
            None => pending().await,
        }
    }
}

#[cfg(test)]
#[path = "timing_tests.rs"]
mod tests;
