//! Which server owns a key, and whether it may still believe what it holds. Nothing here does I/O or reads a clock.
//!
//! Servers cannot call each other, so clients carry word between them. A [`View`] says which process has each of the members'
//! names. Views have no order, and nobody agrees on one: each server only counts those that it has entered itself.
//!
//! 1. **Claim.** A client changes a key at a server only if every server that it can reach is in a view that gives the key to
//!    that one. It has them enter its view if need be, former members too.
//! 2. **Forget.** A server that enters a view, or hears that another has, forgets the keys which that view gives to others.
//!    The same goes for the view of a server that was silent as it entered its own.
//! 3. **Hear.** A client uses a server only within a [`LEASE`] of checking that it has heard of every view that the others have entered.
//! 4. **Doubt.** The others in a server's view are its *witnesses*. If for a lease no client has told a server that it is still a
//!    member, it hides what it holds until each witness has been heard. One that a fixed list names by its address need not.
//! 5. **Wait.** A key whose last owner cannot be reached is changed only after a [`HANDOVER`]. By then rule 3 or 4 covers it.
//! 6. **Attest.** A client of a service believes a value only if clients have seen the service give its key to that server ever
//!    since, with no break of a lease. It changes a key only once they have seen that for a handover on end.
//!
//! Rule 6 alone keeps clients that have the same members from old values. The others are for fixed lists, and for clients that disagree.
//! [Immutable keys](crate::IMMUTABLE_PREFIX) are exempt from rules 4 and 6, like every key of a fixed list of addresses.
//!
//! A server that a view leaves out is *spared* rule 2 for as long as it answers: a client removes each key there before it changes it.
//!
//! Rules 1 to 3 stop at the edge of a cache, which a view's lineage marks. So a server that passes from one cache to another costs only its own keys.
//!
//! `ledger` is a server's part, and `survey` a client's. journal/decisions/a-cache-believes-only-its-witnesses.md has the reasons.

mod agreement;
mod ledger;
mod listing;
mod messages;
#[cfg(test)]
mod model_tests;
mod survey;
mod view;

use std::time::Duration;

pub use self::agreement::{Agreement, Attesting, Obstacle, Use};
pub use self::ledger::Ledger;
pub use self::messages::{Permit, Query, Reply};
pub use self::survey::{Listed, Step, Survey};
pub use self::view::{MAX_SERVERS, Member, Run, View};

pub const LEASE: Duration = Duration::from_secs(1);
/// How often a client asks, so that no lease runs out.
pub const HEARTBEAT: Duration = Duration::from_millis(250);
/// For how long a client's word holds at a server. A pause of a lease may begin a heartbeat after it.
const LAPSE_AFTER: Duration = LEASE.saturating_add(HEARTBEAT);
/// That, and the time in which a client that has yet to hear of a change may repeat its word.
pub const HANDOVER: Duration = LAPSE_AFTER.saturating_add(HEARTBEAT);

/// A bound on what is remembered. The model lowers it, so that four servers reach it.
fn bound(usual: usize) -> usize {
    #[cfg(test)]
    return usual.min(model_tests::BOUND.get());
    #[cfg(not(test))]
    usual
}

/// A moment in one server's order of events. A value has that of its offer.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub struct Stamp(pub u64);
