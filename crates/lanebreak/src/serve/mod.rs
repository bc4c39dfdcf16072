//! Serving: handlers, what they are given, and how a request reaches one.

mod dispatch;
mod handler;
mod job;
mod ledger;
mod request;
#[cfg(feature = "tokio")]
mod task;

pub(crate) use self::ledger::Ledger;

pub(crate) use self::dispatch::{Accepted, Dispatcher, Routes};
pub use self::handler::Handler;
pub use self::job::Job;
pub(crate) use self::job::Queue;
pub(crate) use self::request::Cancellation;
pub use self::request::{Request, Responder};
