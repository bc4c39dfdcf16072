//! Answers a stream's call from another thread, if its handler's runtime is blocked.

use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::Duration;

use bytes::Bytes;
use lanebreak_proto::{Answer, RequestId, Time};

use super::Request;
use crate::callbacks::Guarded;
use crate::express::{Command, Partition};
use crate::watchdog::Deadline;

struct StandIn<F: 'static> {
    id: RequestId,
    partition: Weak<Partition>,
    due: Time,
    respond: Mutex<Option<Guarded<F>>>,
}

impl Request {
    /// Answers with what `respond` gives at the time `due`, unless the result has been dropped.
    pub(crate) fn stand_in<F>(&self, due: Time, respond: F) -> Arc<dyn Send + Sync>
    where
        F: FnOnce() -> Option<Bytes> + Send + 'static,
    {
        let (id, partition) =
            (self.bundle.id.request(self.index.into()), Arc::downgrade(&self.bundle.partition));
        let stand_in = Arc::new(StandIn { id, partition, due, respond: Some(Guarded::new(respond)).into() });
        self.bundle.lanes().express.watchdog.watch(&stand_in, 0);
        stand_in
    }
}

impl<F: FnOnce() -> Option<Bytes> + Send + 'static> Deadline for StandIn<F> {
    fn overdue_at(&self, _: usize) -> Option<Time> {
        Some(self.due)
    }

    fn expire(&self, _: usize) {
        let respond = self.respond.lock().unwrap_or_else(PoisonError::into_inner).take();
        if let Some(partition) = self.partition.upgrade()
            && let Some(response) = respond.and_then(|respond| respond.into_inner()())
        {
            partition.submit(Command::Answer(self.id, Duration::ZERO, Answer::Response(response.into())));
        }
    }

    fn is_alarming(&self) -> bool {
        false
    }
}
