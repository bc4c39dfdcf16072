//! Streams and long calls: what takes longer than the two seconds of a call, or comes one item at a time.
//!
//! A stream carries items each way between a [`Client`] and one run of a [`Server`]'s handler. Items arrive whole and
//! in order, and none is repeated or skipped. Either end notices the other's silence within two seconds.
//! `docs/streams.md` has examples.
//!
//! The client moves a stream with Lanebreak calls, and the server only answers. The first, `Open`, starts the handler
//! and is never sent twice. A stream that is short and quick needs no other. Both ends run on Tokio.

#![forbid(unsafe_code)]

mod client;
mod ends;
mod helper;
mod parts;
mod pipe;
mod server;
mod task;
mod timing;
mod wire;

pub use self::client::Client;
pub use self::ends::{Receiver, Sender, Stopped, channel};
pub use self::server::{Exchange, NotStarted, Presence, Server};
pub use self::wire::PIECE_BYTES;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/streams.md")]
struct Guide;
