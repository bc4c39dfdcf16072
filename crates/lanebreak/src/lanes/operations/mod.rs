//! The metrics of work that takes many calls: streams and transfers. Each is counted once, when it is over.
//!
//! Whether such work succeeded does not show in its [inner calls](crate::Endpoint::for_inner_calls), so its layer says so here.

#[cfg(feature = "metrics")]
mod tally;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use crate::{Method, Outcome};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    Stream,
    ServedStream,
    Transfer,
}

/// How an [`Operation`] ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Conclusion {
    /// It succeeded.
    Ok,
    /// It was given up before it had a result.
    Cancelled,
    /// A stream failed as [`Outcome::NotExecuted`].
    NotExecuted,
    /// A stream failed as [`Outcome::Executed`].
    Executed,
    /// A stream failed as [`Outcome::Unknown`].
    Unknown,
    /// A transfer failed.
    Failed,
}

impl From<Outcome> for Conclusion {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::NotExecuted => Self::NotExecuted,
            Outcome::Executed => Self::Executed,
            Outcome::Unknown => Self::Unknown,
        }
    }
}

/// One stream or transfer, for an endpoint's metrics. It is counted when its last clone is dropped, and as cancelled if nothing
/// has [concluded](Self::conclude) it. The default is counted nowhere.
#[derive(Clone, Debug, Default)]
pub struct Operation(Option<Arc<Running>>);

#[derive(Debug)]
struct Running {
    operations: Arc<Operations>,
    kind: Kind,
    method: Option<Method>,
    began_at: Instant,
    has_had_item: AtomicBool,
    conclusion: Mutex<Option<Conclusion>>,
}

impl Operation {
    /// Says how it ended. A success replaces no failure, since a stream that ends well may carry a gRPC call that does not.
    pub fn conclude(&self, conclusion: impl Into<Conclusion>) {
        let (Some(running), conclusion) = (&self.0, conclusion.into()) else { return };
        let mut known = lock(&running.conclusion);
        if known.is_none() || conclusion != Conclusion::Ok {
            *known = Some(conclusion);
        }
    }

    /// Says that a stream has given an item. Only the first counts.
    pub fn note_item(&self) {
        if let Some(running) = self.0.as_ref().filter(|it| !it.has_had_item.load(Relaxed)) {
            running.has_had_item.store(true, Relaxed);
            #[cfg(feature = "metrics")]
            running.count_first_item();
        }
    }
}

/// Those of one endpoint.
#[derive(Debug, Default)]
pub(crate) struct Operations {
    /// By their kind.
    open: [AtomicI64; 3],
    #[cfg(feature = "metrics")]
    tally: Mutex<tally::ByKind>,
}

impl Operations {
    pub fn begin(self: &Arc<Self>, kind: Kind, method: Option<Method>) -> Operation {
        self.open[kind as usize].fetch_add(1, Relaxed);
        let (operations, began_at, (has_had_item, conclusion)) =
            (self.clone(), Instant::now(), Default::default());
        Operation(Some(Arc::new(Running { operations, kind, method, began_at, has_had_item, conclusion })))
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
