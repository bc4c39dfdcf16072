//! Streams and long calls: what takes longer than the two seconds of a call, or comes one item at a time.
//!
//! A stream carries items each way between a [`Client`] and one run of a [`Server`]'s handler. Items arrive whole and
//! in order, and none is repeated or skipped. Either end notices the other's silence within two seconds.
//! `docs/streams.md` has examples.
//!
//! The client moves streams with Lanebreak calls, and the server only answers. A stream's first call, `Open`, starts the handler
//! and is never sent twice. A stream that is short and quick needs no other. Any other joins a *trunk*, whose calls carry all the
//! streams between two endpoints. Handlers run on Tokio, and a client needs no runtime.

#![forbid(unsafe_code)]

mod client;
mod ends;
mod flow;
mod frame;
mod helper;
mod mux;
mod pipe;
mod server;
mod timing;
mod wire;

pub use self::client::Client;
pub use self::ends::{Receiver, Sender, Stopped, channel};
pub use self::frame::PIECE_BYTES;
pub use self::server::{Exchange, NotStarted, Presence, Server};

fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

#[cfg(doctest)]
#[doc = include_str!("../../../docs/streams.md")]
struct Guide;
