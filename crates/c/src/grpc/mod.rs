//! Unary calls of gRPC, for a language that has its own gRPC library. `lanebreak-grpc` owns their rules, and Tokio moves them.

mod calls;
mod lines;
mod requests;
mod runtime;

pub use self::requests::Serving;
pub use self::runtime::Runtime;
