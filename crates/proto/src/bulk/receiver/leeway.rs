//! Policy: which new messages may pass those that are short of time (rule A1).
//!
//! A wave of shards can be pressed for a second on end. Without this, a message of 100 KB that came meanwhile would
//! wait for all of it. So a small part of the link is set aside, and the shortest newcomers get it.

use crate::bulk::plan::Urgency;

/// What is set aside, of each byte received. Less than the spare time that the urgency itself stands for.
const PRESSED_PART: f64 = 0.2;
const CRITICAL_PART: f64 = 0.03;
/// One message may take this part of what there is, so that longer ones cannot leave shorter ones nothing.
const ONE_MESSAGE_PART: usize = 8;
/// So no message over a megabyte passes.
const MAX_BYTES: usize = 8_000_000;

#[derive(Debug, Default)]
pub(super) struct Leeway {
    /// `None` while nobody is pressed.
    bytes: Option<usize>,
    received_bytes: u64,
}

impl Leeway {
    /// Takes the greatest urgency in a new plan, and all that the lane has received so far.
    pub fn on_plan(&mut self, urgency: Urgency, received_bytes: u64) {
        let part = match urgency {
            Urgency::Critical => Some(CRITICAL_PART),
            Urgency::Pressed => Some(PRESSED_PART),
            Urgency::Relaxed | Urgency::Deferred => None,
        };
        let received = received_bytes - std::mem::replace(&mut self.received_bytes, received_bytes);
        self.bytes =
            part.map(|part| (self.bytes.unwrap_or(0) + (received as f64 * part) as usize).min(MAX_BYTES));
    }

    /// Whether a new message of this length passes. If so, it has had its part.
    pub fn take(&mut self, length: usize) -> bool {
        let enough = self.bytes.as_mut().filter(|bytes| length <= **bytes / ONE_MESSAGE_PART);
        enough.map(|bytes| *bytes -= length).is_some()
    }
}
