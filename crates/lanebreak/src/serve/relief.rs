//! Takes a request from a runtime that is late with it, so that another thread can answer.
//!
//! What must stay true: either the runtime gets the job or the relief does. Either way the request keeps its place in the
//! runtime's queue, and counts as waiting until the runtime comes to it. So a late runtime still sheds load, and is not ready.

use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use lanebreak_proto::Time;

use super::Job;
use super::accounting::Charge;
use crate::callbacks::Guarded;
use crate::express::Lanes;
use crate::health::Unfinished;
use crate::watchdog::Deadline;

/// What the runtime does in place of a job that was taken from it.
type Rest = Pin<Box<dyn Future<Output = ()> + Send>>;
type Take = Arc<dyn Fn(Job) -> Rest + Send + Sync>;

/// Says which jobs are taken from a late runtime, when, and by whom.
pub struct Relief {
    is_for: fn(&[u8]) -> bool,
    after: Duration,
    take: Take,
}

impl Relief {
    /// Gives `take`, on another thread, each job that has waited for `after` and whose body it `is_for`. `take` must not block.
    /// The future that it returns runs in the job's turn, unless the endpoint has closed.
    pub fn new<F>(
        is_for: fn(&[u8]) -> bool,
        after: Duration,
        take: impl Fn(Job) -> F + Send + Sync + 'static,
    ) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let take = Guarded::new(take);
        Self { is_for, after, take: Arc::new(move |job| Box::pin(take.get()(job))) }
    }

    /// For a job that begins to wait now.
    pub fn watch(&self, job: Job) -> Waiting {
        if !(self.is_for)(job.request.body()) {
            return job.into();
        }
        let (due, bundle) = (job.request.clock().now() + self.after, job.request.bundle.clone());
        let watched = Arc::new(Watched { due, take: self.take.clone(), state: Some(State::Job(job)).into() });
        bundle.lanes().express.watchdog.watch(&watched, 0);
        Waiting(Err(watched))
    }
}

/// A job in a runtime's queue, which a [`Relief`] may watch.
pub struct Waiting(Result<Job, Arc<Watched>>);

impl From<Job> for Waiting {
    fn from(job: Job) -> Self {
        Self(Ok(job))
    }
}

impl Waiting {
    /// For the runtime, once it has come to the job. If that has been taken, this does what was left in its place.
    pub async fn turn(self) -> Option<Job> {
        match self.0.map_or_else(|watched| watched.state().take(), |job| Some(State::Job(job)))? {
            State::Job(job) => return Some(job),
            State::Taken { rest, charge, unfinished, lanes } => {
                drop(charge);
                unfinished.into_iter().for_each(Unfinished::finish);
                if !lanes.is_closed() {
                    rest.into_inner().await;
                }
            }
        }
        None
    }
}

struct Watched {
    due: Time,
    take: Take,
    state: Mutex<Option<State>>,
}

enum State {
    Job(Job),
    Taken { rest: Guarded<Rest>, charge: Charge, unfinished: Option<Unfinished>, lanes: Arc<Lanes> },
}

impl Watched {
    fn state(&self) -> MutexGuard<'_, Option<State>> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Deadline for Watched {
    fn overdue_at(&self, _: usize) -> Option<Time> {
        Some(self.due)
    }

    fn expire(&self, _: usize) {
        let mut state = self.state();
        if let Some(State::Job(mut job)) = state.take_if(|state| matches!(state, State::Job(_))) {
            let (charge, unfinished) =
                (job.responder.charge().leave_waiting(), job.responder.unfinished.take());
            let lanes = job.request.bundle.lanes().clone();
            *state = Some(State::Taken { rest: Guarded::new((self.take)(job)), charge, unfinished, lanes });
        }
    }

    fn is_alarming(&self) -> bool {
        false
    }
}
