//! Policy: whether a caller behind a bottleneck can afford to check its lapsed sessions (rule S5).
//!
//! A handshake doubles the packets of its call. That is little if few calls need one. If most do, as among many peers that
//! seldom speak, it doubles the load just when that must fall.

/// The share is taken over about this many calls.
const CALLS: f32 = 16.0;
/// Handshakes may add this much to the load of a bottleneck.
const AFFORDABLE_SHARE: f32 = 0.25;

/// The share of recent calls that have found no session to trust.
#[derive(Default)]
pub(super) struct Lapses(f32);

impl Lapses {
    pub fn on_call(&mut self, has_lapsed: bool) {
        self.0 += (f32::from(has_lapsed) - self.0) / CALLS;
    }

    pub fn are_many(&self) -> bool {
        self.0 > AFFORDABLE_SHARE
    }
}
