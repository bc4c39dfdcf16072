//! An in-memory cache of large values, such as the shards of a language model's KV cache.
//!
//! A [`Server`] holds values and forgets the least recently used. A [`Client`] spreads keys over many servers.
//! Lookups are short calls and values are long messages, so a lookup does not wait behind other clients' shards.
//!
//! ```
//! use lanebreak::{Bytes, Endpoint, Key};
//! use lanebreak_cache::{Client, Server};
//!
//! # #[tokio::main(flavor = "current_thread")]
//! # async fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let key = Key::generate();
//! let endpoint = || Endpoint::builder().keys(key.clone());
//! let server = Server::new(1 << 30).serve(endpoint(), None).bind("127.0.0.1:0")?;
//!
//! let client = Client::new(&[server.address().to_string()], Default::default(), endpoint)?;
//! client.set([("layer-0", Bytes::from(vec![7; 1_000_000]))]).await.remove(0)?;
//! assert_eq!(client.exists(["layer-0", "layer-1"]).await, [Ok(true), Ok(false)]);
//! assert_eq!(client.get([("layer-0", vec![0; 1_000_000])]).await, [Ok(Some(vec![7; 1_000_000]))]);
//! assert_eq!(client.load(["layer-0"]).await, [Ok(Some(vec![7; 1_000_000].into()))]);
//! # Ok(()) }
//! ```

#![forbid(unsafe_code)]

mod client;
mod error;
mod ownership;
mod server;
mod stats;
mod wire;

use std::sync::{Mutex, MutexGuard, PoisonError};

pub use self::client::{Client, Options};
pub use self::error::{Error, SetupError};
pub use self::server::Server;
pub use self::stats::Stats;
pub use self::wire::{IMMUTABLE_PREFIX, MAX_KEY_BYTES};

/// How many lane threads to use when no link sets the limit: a power of two, so that streams fall evenly on them.
fn parallelism() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| 1 << (cores.get() / 4).clamp(1, 8).ilog2())
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
