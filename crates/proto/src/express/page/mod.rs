//! What both ends need for *pages*: long messages that travel in their call's channel, and so never change threads (section E).
//!
//! Pages are for a receiver that has nothing to decide, since all that it has asked for will arrive within milliseconds. Whenever
//! that may not hold, the bulk lane takes over, which ranks messages, plans for deadlines and rides out bad networks.

mod assembly;
mod departure;
mod intake;
mod window;

use std::time::Duration;

pub(super) use self::assembly::{Arriving, Repair};
pub(super) use self::departure::Leaving;
pub(super) use self::intake::{Intake, Shard};
pub(super) use self::window::Window;

/// The longest page. A longer message gains more from the bulk lane's stripes than it loses by changing threads.
pub const MAX_PAGE_BYTES: usize = 4 << 20;
/// The longest request that is a page, and the longest if no other call is open. The bulk lane moves longer ones sooner.
pub(super) const MAX_PUSH_BYTES: usize = 1 << 20;
pub(super) const MAX_LONE_PUSH_BYTES: usize = 256 << 10;
/// What one send carries. Less credit than this costs as much to give and to use.
pub(super) const SEND_BYTES: usize = 64 << 10;
/// Pages take only paths whose round trip is shorter. On a longer one a window that is safe to send unpaced carries too little.
pub(super) const NEAR: Duration = Duration::from_millis(1);
/// A request's credit is void if its handler takes longer, since its caller's link would stand idle meanwhile.
pub(super) const PROMPT: Duration = Duration::from_millis(1);
/// Credit that has not been used in this time counts as lost.
pub(super) const LAPSES_AFTER: Duration = Duration::from_millis(20);
/// A chunk may come this much later than what was sent after it, since several threads may send.
pub(super) const REORDERED_BY: Duration = Duration::from_millis(1);
/// A message that has waited this long for credit shows a backlog. Its fairness grant then still comes within the aim of 100 ms.
pub(super) const BACKLOG_AFTER: Duration = Duration::from_millis(40);
/// A lease may be used for this long, and is for at most so many bytes. A grant for any more arrives while those are on their way.
pub(super) const LEASE_LASTS: Duration = Duration::from_millis(50);
pub(super) const MAX_LEASE_BYTES: usize = 2 * SEND_BYTES;
/// Among waiting pages, each byte counts as a deadline that is so much later. So the shortest goes first, and none starves.
pub(super) const DELAY_PER_BYTE: Duration = Duration::from_nanos(5);

/// What a shard expects of pages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Paging {
    /// None has been asked for.
    #[default]
    Idle,
    /// Some have, so full batches are about to arrive.
    Due,
    /// Further ones wait for credit. A new one would too, so it can as well wait for the next pass.
    Full,
}
