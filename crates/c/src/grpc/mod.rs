//! Unary calls of gRPC, for a language that has its own gRPC library. `lanebreak-grpc` owns their rules.

mod calls;
mod lines;
mod requests;

pub use self::requests::Serving;
