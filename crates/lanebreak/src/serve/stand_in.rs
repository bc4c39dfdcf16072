//! Answers a stream's call from another thread, if its handler's runtime is blocked.

use std::sync::{Arc, Mutex, PoisonError, Weak};

use bytes::Bytes;
use lanebreak_proto::{Answer, RequestId, Time};

use crate::callbacks::Guarded;
use crate::express::{Command, Partition};
use crate::watchdog::Deadline;

/// Where the answer to a request goes.
#[derive(Clone, Debug)]
pub(crate) struct ReturnPath(pub RequestId, pub Weak<Partition>);

struct StandIn<F: 'static> {
    path: ReturnPath,
    due: Time,
    respond: Mutex<Option<Guarded<F>>>,
}

impl ReturnPath {
    /// Answers with what `respond` gives at the time `due`, unless the result has been dropped.
    pub fn respond_at<F>(&self, due: Time, respond: F) -> Option<Arc<dyn Send + Sync>>
    where
        F: FnOnce() -> Option<Bytes> + Send + 'static,
    {
        let stand_in =
            Arc::new(StandIn { path: self.clone(), due, respond: Some(Guarded::new(respond)).into() });
        self.1.upgrade()?.lanes().express.watchdog.watch(&stand_in, 0);
        Some(stand_in)
    }
}

impl<F: FnOnce() -> Option<Bytes> + Send + 'static> Deadline for StandIn<F> {
    fn overdue_at(&self, _: usize) -> Option<Time> {
        Some(self.due)
    }

    fn expire(&self, _: usize) {
        let ReturnPath(id, partition) = &self.path;
        let respond = self.respond.lock().unwrap_or_else(PoisonError::into_inner).take();
        if let Some(partition) = partition.upgrade()
            && let Some(response) = respond.and_then(|respond| respond.into_inner()())
        {
            partition.submit(Command::Answer(*id, Answer::Response(response.into())));
        }
    }

    fn is_alarming(&self) -> bool {
        false
    }
}
