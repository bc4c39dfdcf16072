//! Pushes and pulls of one object, and their dealings with the peer.

pub(crate) mod attempts;
pub(crate) mod destination;
pub(crate) mod divided;
pub(crate) mod drains;
pub(crate) mod handle;
pub(crate) mod link;
pub(crate) mod outage;
pub(crate) mod pace;
pub(crate) mod park;
pub(crate) mod pass;
pub(crate) mod ping;
pub(crate) mod pull;
pub(crate) mod push;
pub(crate) mod route;
pub(crate) mod stall_timer;
pub(crate) mod tether;
pub(crate) mod waiting;
pub(crate) mod watchdog;
pub(crate) mod withdrawal;
