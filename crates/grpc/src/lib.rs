//! gRPC over Lanebreak. tonic's generated client takes a [`Channel`], and its generated service goes into a
//! [`Server`]. Programs in other languages use the pair of sidecars in [`proxy`]. `docs/grpc.md` has examples.
//!
//! One gRPC call, of any of the four kinds, is a *stream* here: bytes each way, with headers before and trailers
//! after. The client moves it with Lanebreak calls, and the server only answers. The first, `Open`, starts the
//! handler and is never sent twice. A small unary call needs no other.

#![forbid(unsafe_code)]

mod client;
mod pipe;
pub mod proxy;
mod server;
mod status;
mod timing;
mod wire;

use lanebreak::Method;

pub use self::client::{Channel, ResponseBody};
pub use self::server::Server;
pub use self::status::OUTCOME_KEY;

/// The Lanebreak method that carries every gRPC call. Its number is that of the format of their messages.
pub const METHOD: Method = Method::named("lanebreak.grpc.1");
