//! The application's hold on a transfer. The work runs on a thread of its own, since it reads and writes
//! files.

use std::fmt;
use std::io;
use std::net::SocketAddr;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use atomic_waker::AtomicWaker;
use lanebreak::layers::{Conclusion, Operation};
use lanebreak::{CallError, Doubt, Endpoint, Failure, ToPeer, block_for};

use crate::client::link::Link;
use crate::client::outage::Outage;
use crate::client::route::Route;
use crate::client::watchdog::{Watchdog, Watched};
use crate::client::withdrawal::AskedCommit;
use crate::common::error::TransferError;
use crate::disk::commit::Decision;
use crate::disk::ground::Ground;
use crate::disk::home::Home;
use crate::lock;

/// How far a transfer has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Progress {
    /// The object's length, once it is known.
    pub total_bytes: Option<u64>,
    /// How much of it the destination is known to hold. After a restart this counts up from zero again.
    pub done_bytes: u64,
    /// How much of that it held already, and so was not sent.
    pub resumed_bytes: u64,
}

/// A transfer under way. It is a future, on any executor, and can also be waited for without one.
///
/// It goes on whether or not it is polled. Dropping it cancels it.
#[must_use = "dropping a transfer cancels it"]
pub struct Transfer<T> {
    job: Arc<Job<T>>,
    /// Once the result has been taken, whether it was an error.
    failed: Option<bool>,
}

type Work<T> = Box<dyn FnMut(&mut Link<'_>) -> Result<T, TransferError> + Send>;

struct Job<T> {
    endpoint: Endpoint,
    peer: String,
    route: Route,
    name: String,
    /// It then needs a watchdog.
    uses_disk: bool,
    work: Mutex<Work<T>>,
    controls: Controls,
    /// The current run, for the metrics.
    operation: Mutex<Operation>,
    result: Mutex<Option<Result<T, TransferError>>>,
    waiter: AtomicWaker,
}

/// What the application and the transfer's thread share while it runs.
#[derive(Default)]
pub(crate) struct Controls {
    progress: Mutex<Progress>,
    pub cancelled: AtomicBool,
    /// Of a pull to a file. Each run has its own.
    decision: Mutex<Arc<Decision>>,
    /// Whether a push has asked its peer to commit, in this run or an earlier one.
    pub has_asked_to_commit: AtomicBool,
    /// How many of those commits the peer has not agreed to withdraw. Any of them may have been made.
    pub commits_not_withdrawn: AtomicUsize,
    /// Of a push. It outlasts a run that fails, so that a cancellation after that still reaches the peer.
    pub unanswered_commit: Mutex<Option<AskedCommit>>,
    /// How many runs have ended because the peer was silent, or lacked a volume.
    pub addresses_passed: AtomicUsize,
    pub outage: Outage,
    /// Where a push has its draft.
    pub home: Mutex<Option<(SocketAddr, Home)>>,
    pub pulled_from: Mutex<Option<Ground>>,
    /// See [`Transfer::changed_file`].
    pub changed_file: Mutex<Option<String>>,
    /// See [`Transfer::require_name`].
    pub required_name: OnceLock<(String, Duration)>,
    /// The transfer's thread.
    pub worker: AtomicWaker,
}

impl Controls {
    pub fn progress(&self) -> MutexGuard<'_, Progress> {
        lock(&self.progress)
    }

    pub fn decision(&self) -> Arc<Decision> {
        lock(&self.decision).clone()
    }

    pub fn is_cancelled(&self) -> bool {
        self.cancelled.load(SeqCst)
    }
}

impl<T: Send + 'static> Transfer<T> {
    pub(crate) fn start(
        endpoint: &Endpoint,
        route: impl ToPeer,
        name: &str,
        uses_disk: bool,
        work: impl FnMut(&mut Link<'_>) -> Result<T, TransferError> + Send + 'static,
    ) -> Self {
        let job = Arc::new(Job {
            endpoint: endpoint.for_inner_calls().waiting_by_default(),
            peer: route.to_peer().to_string(),
            route: route.into(),
            name: name.into(),
            uses_disk,
            work: Mutex::new(Box::new(work)),
            controls: Controls::default(),
            operation: Mutex::default(),
            result: Mutex::default(),
            waiter: AtomicWaker::new(),
        });
        job.spawn();
        Self { job, failed: None }
    }

    /// After an error has been taken, goes on from where it stopped; otherwise does nothing.
    ///
    /// Starting the same transfer afresh does as well, except for a pull into memory, whose draft is in here.
    pub fn resume(&mut self) {
        if self.failed.take_if(|failed| *failed).is_some() {
            self.job.controls.cancelled.store(false, SeqCst);
            *lock(&self.job.controls.decision) = Arc::default();
            self.job.spawn();
        }
    }
}

impl<T> Transfer<T> {
    /// Blocks this thread until the transfer ends.
    ///
    /// # Panics
    ///
    /// If the result has been taken already, and the transfer not [resumed](Self::resume) since.
    pub fn wait(&mut self) -> Result<T, TransferError> {
        block_for(Pin::new(self), Duration::MAX).expect("it has no timeout")
    }

    /// The result, once, if the transfer has ended.
    pub fn try_result(&mut self) -> Option<Result<T, TransferError>> {
        let result = self.job.result().take()?;
        self.failed = Some(result.is_err());
        Some(result)
    }

    /// How far it has got.
    pub fn progress(&self) -> Progress {
        *self.job.controls.progress()
    }

    /// If the last error was that the peer is silent or shutting down, for how long the transfer has been
    /// [resumed](Self::resume) in vain. That is zero at the first such error, and again if the peer has been back meanwhile.
    pub fn outage(&self) -> Option<Duration> {
        self.job.controls.outage.length()
    }

    /// If a folder's copy has failed as [`Changed`](TransferError::Changed), a path within it that did so, where one is known.
    pub fn changed_file(&self) -> Option<String> {
        lock(&self.job.controls.changed_file).clone()
    }

    /// Whether the peer had ever answered before the last result. If not, its address may be wrong.
    pub fn has_reached_peer(&self) -> bool {
        self.job.controls.outage.has_ever_been_there()
    }

    /// Keeps the transfer to the address of `name`, a `HOST:PORT`, at which it began, for as long as the name has that.
    ///
    /// After that, one that was given the name follows it. One that was given the address takes no answer from there, since that may
    /// be another server's, and fails unless the name has it again within `wait`. Only the first call counts.
    pub fn require_name(&self, name: &str, wait: Duration) {
        self.job.controls.required_name.get_or_init(|| (name.into(), wait));
    }

    /// Asks that the transfer stop. The result still comes. The draft is kept, to resume from.
    ///
    /// Once this has returned, a pull replaces no file. A push tells its peer not to. If the destination had been
    /// replaced already, the transfer ends as if it had not been cancelled, or as `Unsynced` if its last sync is slow. A push
    /// that cannot learn what became of its commit ends as a [call](TransferError::Call) of unknown outcome.
    pub fn cancel(&self) {
        self.job.controls.cancelled.store(true, SeqCst);
        self.job.controls.decision().withdraw();
        self.job.controls.worker.wake();
        if let Some(commit) = &*lock(&self.job.controls.unanswered_commit) {
            commit.withdraw_in_the_background(&self.job.route.caller(&self.job.endpoint, commit.peer));
        }
    }

    /// Whether [`cancel`](Self::cancel) may have come too late to keep the destination as it was. The result will say.
    pub fn may_have_committed(&self) -> bool {
        let controls = &self.job.controls;
        controls.has_asked_to_commit.load(SeqCst) || controls.decision().published().is_some()
    }
}

impl<T: Send + 'static> Job<T> {
    fn spawn(self: &Arc<Self>) {
        *lock(&self.operation) = self.endpoint.begin_transfer();
        let (job, span) = (self.clone(), tracing::info_span!("transfer", peer = self.peer, name = self.name));
        let run = move || {
            let watchdog = job.uses_disk.then(|| Watchdog::start(job.clone()));
            let result = span.in_scope(|| catch_unwind(AssertUnwindSafe(|| job.run(watchdog.clone()))));
            if watchdog.is_some_and(|watchdog| watchdog.dismiss()) {
                return;
            }
            job.end(result.unwrap_or_else(|_| Err(io::Error::other("the transfer panicked").into())));
        };
        if let Err(error) = std::thread::Builder::new().name("lb-transfer".into()).spawn(run) {
            self.end(Err(error.into()));
        }
    }

    fn run(&self, watchdog: Option<Arc<Watchdog>>) -> Result<T, TransferError> {
        let mut link = Link::new(&self.endpoint, &self.route, &self.name, &self.controls)?;
        link.watchdog = watchdog;
        // An earlier run may still be at the disk.
        let result = link.at_disk(|_| lock(&self.work))?(&mut link);
        let Progress { done_bytes, resumed_bytes, .. } = *self.controls.progress();
        tracing::debug!(
            done_bytes,
            resumed_bytes,
            error = result.as_ref().err().map(tracing::field::display),
            "ended"
        );
        result
    }

    fn end(&self, result: Result<T, TransferError>) {
        if result.as_ref().is_err_and(|it| matches!(it, TransferError::Silent { .. }) || it.is_untrusted()) {
            self.controls.addresses_passed.fetch_add(1, SeqCst);
        }
        let done_bytes = self.controls.progress().done_bytes;
        let result = self.controls.outage.on_end_of_run(result, done_bytes);
        let result = result.map_err(|error| match error {
            TransferError::Cancelled if self.controls.commits_not_withdrawn.load(SeqCst) > 0 => {
                let peer = self.route.last().map(|last| last.peer);
                TransferError::Call(CallError::new(peer, Failure::Unknown(Doubt::TimedOut)))
            }
            error => error,
        });
        std::mem::take(&mut *lock(&self.operation)).conclude(match result {
            Ok(_) => Conclusion::Ok,
            Err(TransferError::Cancelled) => Conclusion::Cancelled,
            Err(_) => Conclusion::Failed,
        });
        let has_asked_to_commit = self.controls.has_asked_to_commit.load(SeqCst);
        *self.result() =
            Some(if has_asked_to_commit { result.map_err(TransferError::after_a_commit) } else { result });
        self.waiter.wake();
    }
}

impl<T: Send + 'static> Watched for Job<T> {
    fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    fn is_cancelled(&self) -> bool {
        self.controls.is_cancelled()
    }

    fn fail(&self, error: TransferError) {
        self.end(Err(error));
    }
}

impl<T> Job<T> {
    fn result(&self) -> MutexGuard<'_, Option<Result<T, TransferError>>> {
        lock(&self.result)
    }
}

impl<T> Future for Transfer<T> {
    type Output = Result<T, TransferError>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        assert!(self.failed.is_none(), "a transfer gives its result only once");
        self.job.waiter.register(context.waker());
        self.get_mut().try_result().map_or(Poll::Pending, Poll::Ready)
    }
}

impl<T> Drop for Transfer<T> {
    fn drop(&mut self) {
        self.cancel();
    }
}

impl<T> fmt::Debug for Transfer<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Transfer").field("name", &self.job.name).field("progress", &self.progress()).finish()
    }
}
