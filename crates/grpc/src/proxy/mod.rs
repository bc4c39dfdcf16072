//! The two sidecars that carry any gRPC client's calls to any gRPC server. Neither reads a message.
//!
//! ```text
//! client --HTTP/2--> Inlet --Lanebreak--> Server::new(Upstream) --HTTP/2--> server
//! ```

mod data;
mod frame;
mod inlet;
#[cfg(test)]
mod tests;
mod upstream;
mod whole_messages;

use std::sync::{Mutex, MutexGuard, PoisonError};

pub use self::inlet::Inlet;
pub use self::upstream::Upstream;

/// What one HTTP/2 stream may have waiting in a proxy.
const STREAM_WINDOW_BYTES: u32 = 512 << 10;
/// The most that HTTP/2 allows, so that streams that nobody reads do not stop the others on their connection.
const CONNECTION_WINDOW_BYTES: u32 = i32::MAX as u32;
/// As many streams as the connection's window can hold.
const STREAMS_PER_CONNECTION: u32 = CONNECTION_WINDOW_BYTES / STREAM_WINDOW_BYTES;

/// No code that could leave the proxies' state half changed panics.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
