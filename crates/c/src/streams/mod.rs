//! Streams, calling and serving. `lanebreak-stream` owns their rules. Both ends have the same handle, an [`ends::lb_stream`].

mod ends;
mod opening;
mod serving;
mod waiter;

pub use self::serving::Serving;
pub use self::waiter::Waiter;
