//! Serving: handlers, what they are given, and how a request reaches one.

mod accounting;
mod bundle;
mod dispatch;
mod early;
mod fair_queue;
mod handler;
mod handler_pool;
mod job;
mod load;
mod quickness;
mod receipt;
mod request;
mod responses;
mod routes;
mod service_times;
#[cfg(feature = "tokio")]
mod spawner;
#[cfg(feature = "tokio")]
mod task;

pub(crate) use self::accounting::Accounting;
pub(crate) use self::bundle::Bundle;
pub(crate) use self::dispatch::{Dispatcher, Jobs, Runner};
pub use self::early::Turn;
pub(crate) use self::fair_queue::FairQueue;
pub use self::handler::Handler;
pub(crate) use self::handler_pool::HandlerPool;
pub use self::job::Job;
pub use self::quickness::Quickness;
pub(crate) use self::receipt::Receipts;
pub use self::request::{Request, Responder};
pub(crate) use self::responses::Responses;
pub(crate) use self::routes::Routes;
pub(crate) use self::service_times::ServiceTimes;
#[cfg(feature = "tokio")]
pub(crate) use self::spawner::{Spawner, Waiter};
#[cfg(feature = "tower")]
pub(crate) use self::task::Ready;
