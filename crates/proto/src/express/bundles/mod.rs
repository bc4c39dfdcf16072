//! The new express lane, whose unit is the *bundle*: the calls that leave together for one peer.
//!
//! **It is not yet the default.** `journal/decisions/the-new-lane.md` lists what it lacks.
//!
//! An endpoint is divided into *shards*, each a [`Caller`] or a [`Server`] behind a lock of its own. The calling shards share a
//! [`Directory`] of sessions and the serving shards an [`Acceptor`], which only handshakes and a channel's first packet touch.
//! One pass of a shard is:
//!
//! 1. hand in steps, answers and packets;
//! 2. `settle`, which fires timers, and `seal`;
//! 3. take what has ended or has been accepted, release the lock, and only then send, wake and run handlers.

mod block;
mod caller;
mod lane;
mod outbox;
mod server;

#[cfg(any(test, fuzzing))]
#[cfg_attr(fuzzing, allow(unused, reason = "the fuzzers use only a part of it"))]
pub(crate) mod tests;

pub use self::block::Request;
pub use self::caller::{Call, Caller, Directory, Ended, Monitor, Recipient};
pub use self::lane::{Half, Hub};
pub(super) use self::lane::{Lane, hedges};
pub use self::server::{Accepted, Acceptor, Announced, Answer, BundleId, Server, Unpacking, Work};
pub use crate::wire::bundle::Mask;

use crate::crypto::Secret;
use crate::route::Route;
use crate::units::SessionId;

/// A session has so many channels: one for each calling shard.
const CHANNELS: u8 = 1 << Route::BITS;

/// A server keeps no more bundles of one channel. A caller opens half as many, since some that have ended are kept too.
const MAX_BUNDLES: usize = 16_384;

/// A channel may have so many long requests announced until its server has stated a window. The least memory has room for them.
const FIRST_PUSH_WINDOW: usize = 2_048;
/// It may always have so many of each kind. The least windows of all its callers add up at a server.
const LEAST_PUSH_WINDOW: usize = 8;

/// The name and the secret of a session's channel for the calling shard `index`.
///
/// The server chose the top bits of the session's route, which pick its shard. Each further channel goes to the next shard.
fn channel_of(session: SessionId, secret: &Secret, index: u8) -> (SessionId, Secret) {
    let dealt = Route::of(session).0 >> Route::BITS;
    let route = Route::new(index, (dealt + index) % CHANNELS);
    (SessionId(session.without_route().0 | u64::from(route.0) << 48), secret.of_channel(route.0))
}
