//! Which server owns a key, and whether it may still believe what it holds. Nothing here does I/O or reads a clock.
//!
//! Servers cannot call each other, so clients carry word between them. Each server holds a [`View`]: the members, and dated facts
//! about their past, such as "A's keys were with others until then". A fact voids only older values, so it does no harm to hear it
//! late or twice. Views merge by taking the later date. A restart is not a fact.
//!
//! 1. **Claim.** A client changes a key only if every server that it reaches has a view which gives the key to that owner. If need be,
//!    it merges their views under its own list, and has all of them take the result. A reader applies the merged facts itself.
//! 2. **Remove.** A server that is out of the list keeps its values while it answers, and a client removes each key there before it
//!    changes it. If a key's last owner is silent, the client waits for a [`HANDOVER`], and the facts speak instead.
//! 3. **Attest.** Running clients tell each server that it has missed no fact. An ordinary value from before a time for which nobody
//!    has said so is hidden. Under a fixed list it counts again if the other members remember that time.
//!
//! [Immutable keys](crate::IMMUTABLE_PREFIX) need no attestation, and only the facts of a delete or clear void their values.
//!
//! `ledger` is a server's part, and `survey` a client's. journal/decisions/a-caches-past-is-dated-facts.md has the reasons.

mod agreement;
mod clock;
mod coverage;
mod ledger;
mod merge;
mod messages;
#[cfg(test)]
mod model_tests;
mod survey;
mod view;

use std::time::Duration;

pub use self::agreement::{Agreement, Attesting, Obstacle, Use};
pub use self::clock::Stamp;
pub use self::ledger::{Dates, Ledger, Removal, Tenure};
pub use self::messages::{Permit, Query, Reply};
pub use self::survey::{Errand, Listed, Origin, Survey};
pub use self::view::{Fact, MAX_SERVERS, Member, Run, Seat};

/// For how long a client acts on what it has found.
pub const LEASE: Duration = Duration::from_secs(1);
/// How often a client asks, so that no lease runs out.
pub const HEARTBEAT: Duration = Duration::from_millis(250);
/// No key is changed behind its owner's back sooner than this after the new list can be seen. It lets a client pause for a lease.
pub const HANDOVER: Duration = LEASE.saturating_add(HEARTBEAT.saturating_mul(2));

/// A bound on what is remembered. The model lowers it, so that four servers reach it.
fn bound(usual: usize) -> usize {
    #[cfg(test)]
    return usual.min(model_tests::BOUND.get());
    #[cfg(not(test))]
    usual
}
