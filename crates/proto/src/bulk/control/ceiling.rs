//! What losses and marks say of the endpoint's credit as a whole (rule B4).
//!
//! The cap includes the time that grants and chunks wait in hosts. But hosts that were late catch up together, and all of
//! that credit then lands in one port. The flows' windows do not prevent it, since flows come and go. So the cap has a
//! congestion window of its own, from the first sign of a full port on.

use std::time::Duration;

use super::window::Window;
use crate::bulk::scheduler::ACTIVE_FLOWS;
use crate::units::Time;

/// It grows by so many chunks a round trip. That is half of what the windows of all active flows do.
const GROWTH_CHUNKS: usize = ACTIVE_FLOWS / 2;
/// It is lifted after this long with no sign of a full port, which is about a call's whole time.
const LIFTED_AFTER: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct Ceiling {
    window: Option<Window>,
    /// When the cap last held a grant back.
    reached_at: Time,
    lowered_at: Time,
    has_overflowed: bool,
}

impl Ceiling {
    pub fn bytes(&self) -> Option<usize> {
        self.window.map(|window| window.bytes())
    }

    /// Whether the port has been found too small for what was aimed at, since there was last no ceiling.
    pub fn has_overflowed(&self) -> bool {
        self.has_overflowed
    }

    pub fn on_reached(&mut self, now: Time) {
        self.reached_at = now;
    }

    /// Comes down to what is in use, so that the cut that follows is felt.
    pub fn lower_to(&mut self, now: Time, cap_bytes: usize) {
        self.lowered_at = now;
        self.window.get_or_insert(Window::new(cap_bytes)).limit(cap_bytes);
    }

    /// Takes `bytes` that were granted at `issued`, of which `marked_bytes` met congestion.
    pub fn on_arrival(
        &mut self,
        now: Time,
        issued: Time,
        bytes: usize,
        marked_bytes: usize,
        chunk_bytes: usize,
    ) {
        if now > self.lowered_at + LIFTED_AFTER {
            (self.window, self.has_overflowed) = (None, false);
        }
        let Some(window) = &mut self.window else { return };
        window.on_arrival(now, issued, bytes, marked_bytes, chunk_bytes);
        if self.reached_at >= issued {
            window.grow(issued, bytes, GROWTH_CHUNKS * chunk_bytes);
        }
    }

    /// Takes the loss in a full port of `chunks` that were granted at `issued` or before.
    pub fn on_overflow(&mut self, now: Time, issued: Time, chunks: usize, least_bytes: usize) {
        self.has_overflowed = true;
        self.window.iter_mut().for_each(|window| window.on_loss(now, issued, chunks, least_bytes));
    }
}
