//! What the other parts are built from: clocks, threads, errors and files. Nothing here imports another part.

pub(crate) mod callbacks;
pub(crate) mod clock;
pub(crate) mod closable;
pub(crate) mod departure;
pub(crate) mod error;
#[cfg(feature = "admin")]
pub(crate) mod http;
#[cfg(feature = "tokio")]
pub(crate) mod io_driver;
pub(crate) mod key_paths;
pub(crate) mod latest;
pub(crate) mod link;
pub(crate) mod metadata;
pub(crate) mod name_cache;
pub(crate) mod paths;
pub(crate) mod per_process;
pub(crate) mod stats;
pub(crate) mod sync;
pub(crate) mod thread_group;
pub(crate) mod threads;
pub(crate) mod watch;
pub(crate) mod watchdog;
pub(crate) mod watermarks;
pub(crate) mod workers;
pub(crate) mod yield_budget;
