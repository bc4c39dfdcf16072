//! gRPC over Lanebreak. tonic's generated client takes a [`Channel`], and its generated service goes into a
//! [`Server`]. Programs in other languages use the pair of sidecars in [`proxy`]. `docs/grpc.md` has examples.
//!
//! One gRPC call, of any of the four kinds, is one stream of `lanebreak-stream`, which carries an HTTP message each way.
//! A small unary call is so one Lanebreak call.

#![forbid(unsafe_code)]

mod body;
mod budget;
mod client;
pub mod proxy;
mod roles;
mod server;
mod status;
mod timeout;
pub mod unary;
mod wire;

use lanebreak::Method;

pub use self::client::{Channel, ResponseBody};
pub use self::roles::{IDENTITY_KEY, ROLE_KEY};
pub use self::server::Server;
pub use self::status::OUTCOME_KEY;

/// The Lanebreak method that carries every gRPC call. Its number is that of the format of their messages.
pub const METHOD: Method = Method::named("lanebreak.grpc.2");
