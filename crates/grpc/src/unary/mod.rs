//! Unary calls for a language that has its own gRPC library, which reads and writes their headers and whole messages.
//!
//! They travel as tonic's calls do, but on [patient](lanebreak_stream::Client::patient) streams.

mod client;
mod hedge;
mod known_servers;
mod legs;
mod server;
mod watcher;

use lanebreak::Method;

use self::client::key_of;
pub use self::client::{Answer, Call, Peer};
pub use self::hedge::{hedge, hedge_among};
pub use self::server::{Request, Responder, serve};

/// The Lanebreak method that carries them. It is not tonic's, whose calls may stream. Its number changes with the rules
/// of [`hedge`], which runs a call once only if its servers keep them.
pub const METHOD: Method = Method::named("lanebreak.grpc.unary.3");

/// A message begins with a flag for compression, and its length.
const PREFIX_BYTES: usize = 5;
