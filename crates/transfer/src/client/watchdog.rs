//! Watches a transfer's peer and its application while the transfer's own thread is at its disk, which may hang.
//!
//! If it has to, it gives the transfer's result. The transfer's thread then does nothing more once its disk lets it go,
//! and gives no result of its own.

use std::sync::{Arc, Mutex, Weak};
use std::task::Waker;
use std::thread;
use std::time::{Duration, Instant};

use lanebreak::Endpoint;

use crate::client::ping::Watch;
use crate::client::waiting::MAX_WAIT;
use crate::common::error::TransferError;
use crate::disk::commit::Decision;
use crate::lock;

/// `TICK` and `HELD_UP_AFTER` fit in what a ping leaves of the two seconds in which silence is noticed.
const TICK: Duration = Duration::from_millis(25);
/// Until then the result is left to the transfer's thread, which first lets go of its draft.
const HELD_UP_AFTER: Duration = Duration::from_millis(100);

/// The transfer, as its watchdog sees it.
pub(crate) trait Watched: Send + Sync {
    fn endpoint(&self) -> &Endpoint;
    fn is_cancelled(&self) -> bool;
    fn fail(&self, error: TransferError);
}

/// For one run of a transfer.
pub(crate) struct Watchdog {
    transfer: Arc<dyn Watched>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// With since when.
    duty: Option<(Duty, Instant)>,
    /// What it has found, and not yet reported.
    failure: Option<TransferError>,
    has_given_result: bool,
    /// When work of many steps last began one.
    stepped_at: Option<Instant>,
}

/// What is known of the peer.
pub(crate) struct Duty {
    pub watch: Watch,
    /// Set if the work is a commit on this host. That needs no peer, and is given up only if it can still be withdrawn.
    pub commit: Option<Arc<Decision>>,
}

impl Watchdog {
    /// Its thread ends when it is dropped. Without a thread, the transfer only waits for its disk.
    pub fn start(transfer: Arc<dyn Watched>) -> Arc<Self> {
        let watchdog = Arc::new(Self { transfer, state: Mutex::default() });
        let weak = Arc::downgrade(&watchdog);
        let _ = thread::Builder::new().name("lb-disk-watch".into()).spawn(move || Self::run(&weak));
        watchdog
    }

    pub fn take_over(&self, duty: Duty) {
        lock(&self.state).duty = Some((duty, Instant::now()));
    }

    /// The transfer has failed, and only waits for its disk to let go.
    pub fn report(&self, failure: TransferError) {
        lock(&self.state).failure = Some(failure);
    }

    /// Learns that the disk does not hang, however long the work takes.
    pub fn on_step(&self) {
        lock(&self.state).stepped_at = Some(Instant::now());
    }

    /// After an error the transfer must end.
    pub fn hand_back(&self) -> Result<(), TransferError> {
        let mut state = lock(&self.state);
        state.duty.take().ok_or(TransferError::Cancelled)?;
        state.failure.take().map_or(Ok(()), Err)
    }

    /// It gives no result after this. Returns whether it has given one.
    pub fn dismiss(&self) -> bool {
        let mut state = lock(&self.state);
        state.duty = None;
        state.has_given_result
    }

    fn run(watchdog: &Weak<Self>) {
        while watchdog.upgrade().is_some_and(|watchdog| watchdog.tick()) {
            thread::sleep(TICK);
        }
    }

    /// Returns whether to go on.
    fn tick(&self) -> bool {
        let mut state = lock(&self.state);
        let State { duty: Some((duty, since)), failure, stepped_at, .. } = &mut *state else { return true };
        if failure.is_none() && duty.commit.is_none() {
            *failure = duty.watch.check(self.transfer.endpoint(), Waker::noop()).err();
        }
        let error = match since.elapsed() {
            held_up if held_up < HELD_UP_AFTER => None,
            _ if self.transfer.is_cancelled() => Some(TransferError::Cancelled),
            _ if stepped_at.map_or(*since, |at| at.max(*since)).elapsed() < MAX_WAIT => failure.take(),
            _ => Some(std::io::Error::new(std::io::ErrorKind::TimedOut, "this host's disk hangs").into()),
        };
        let may_end = |_: &_| duty.commit.as_ref().is_none_or(|commit| commit.withdraw());
        let Some(error) = error.filter(may_end) else { return true };
        (state.duty, state.has_given_result) = (None, true);
        drop(state);
        self.transfer.fail(error);
        false
    }
}
