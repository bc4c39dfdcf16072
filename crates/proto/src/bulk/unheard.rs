//! A caller's new sessions whose servers the bulk lane has never heard, though the express lane has (rule P6).

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use crate::flows::{End, Flows};
use crate::handoff::LongMessage;
use crate::units::Time;

/// Two fairness grants have been lost by then.
const PATIENCE: Duration = Duration::from_millis(100);
/// The oldest makes way.
const MAX_SESSIONS: usize = 64;

/// Each with the time by which it should be heard.
#[derive(Default)]
pub(super) struct Unheard(VecDeque<(Time, Weak<Flows>)>);

impl Unheard {
    pub fn on_message(&mut self, now: Time, message: &LongMessage) {
        if !matches!(message.flows.end, End::Caller { .. }) || message.flows.heard_at().is_some() {
            return;
        }
        let flows = Arc::downgrade(&message.flows);
        if self.0.iter().all(|(_, known)| !known.ptr_eq(&flows)) {
            if self.0.len() == MAX_SESSIONS {
                self.0.pop_front();
            }
            self.0.push_back((now + PATIENCE + 2 * message.round_trip, flows));
        }
    }

    /// Whether one has gone unheard for too long. It is then forgotten until its next message.
    pub fn take_overdue(&mut self, now: Time) -> bool {
        while let Some((due, flows)) = self.0.front() {
            let is_unheard = flows.upgrade().is_some_and(|flows| flows.heard_at().is_none());
            if is_unheard {
                return now >= *due && self.0.pop_front().is_some();
            }
            self.0.pop_front();
        }
        false
    }

    pub fn next_timeout(&self) -> Option<Time> {
        self.0.front().map(|(due, _)| *due)
    }
}
