//! Serving: handlers, what they are given, and how a request reaches one.

mod dispatch;
mod handler;
mod request;

pub use self::dispatch::Job;
pub(crate) use self::dispatch::{Dispatcher, Queue, Routes};
pub use self::handler::Handler;
pub use self::request::{Request, Responder};
