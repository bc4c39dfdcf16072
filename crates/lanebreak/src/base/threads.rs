//! An endpoint's kinds of thread, and how they wait.

use std::sync::Arc;

/// One of an endpoint's two lanes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Sessions, calls and short messages.
    Express,
    /// Long messages.
    Bulk,
}

/// What a lane's thread does when it has nothing to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Polling {
    /// A thread that waits for a reply polls for a fraction of a millisecond, and all others sleep. An idle endpoint costs nothing.
    #[default]
    Briefly,
    /// For a host that can spare a core. Whichever thread reads, be it Tokio's, an event loop's or the endpoint's, polls until there has
    /// been no traffic for 100 ms. It sleeps as usual while other threads want its core. The bulk lane takes this for `Briefly`.
    Busy,
    /// Never sleeps. The fastest, for a thread with a core of its own.
    Forever,
    /// Never sleeps, but lets other threads on its core run between polls.
    Yielding,
}

impl Polling {
    /// Whether the lane has threads of its own that never sleep.
    pub(crate) fn never_sleeps(self) -> bool {
        matches!(self, Self::Forever | Self::Yielding)
    }
}

/// What one of an endpoint's threads is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// The express lane's thread with this number.
    Express(usize),
    /// The bulk lane's thread with this number.
    Bulk(usize),
    /// Blocking handlers, name lookups and large buffers. Keep these off the lanes' cores.
    Worker,
}

pub(crate) type Hook<T> = Arc<dyn Fn(T) + Send + Sync>;
