//! Policy: which new messages may pass those that are short of time (rule A1).
//!
//! A wave of shards can be pressed for a second on end, and a message of 100 KB that came meanwhile would wait for
//! all of it. So while any message is pressed, a part of each byte received is paid into an allowance. A short
//! newcomer whose length the allowance covers is paid for from it, and goes ahead of everything.

use crate::bulk::plan::Urgency;

/// The part of each byte that is paid in, by the greatest urgency. It is less than the part of their time that
/// such messages may still have to spare.
const PRESSED_PART: f64 = 0.2;
const CRITICAL_PART: f64 = 0.03;
/// One message may take one part in this many, so that longer ones cannot leave shorter ones nothing.
const ALLOWANCE_PARTS: usize = 8;
/// The allowance grows no further than this, so no message over a megabyte passes.
const MAX_BYTES: usize = 8_000_000;

#[derive(Debug, Default)]
pub(super) struct Leeway {
    /// The allowance, or `None` while no message is pressed.
    bytes: Option<usize>,
    /// What the lane had received at the last plan.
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

    /// Whether a new message of this length passes. If so, its length is taken from the allowance.
    pub fn take(&mut self, length: usize) -> bool {
        let enough = self.bytes.as_mut().filter(|bytes| length <= **bytes / ALLOWANCE_PARTS);
        enough.map(|bytes| *bytes -= length).is_some()
    }
}
