//! Whether a server is worth waiting for.
//!
//! Once a call finds it gone, others fail at once with the same error, and one probe at a time asks in their place.
//! There is no timer: the calls that are turned away look at the probe, and renew it.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use lanebreak::{Call, CallError, Doubt, Failure, Refusal};

pub(super) struct Health {
    /// A probe that was sent longer ago than this says nothing about the present.
    stale_after: Duration,
    outage: Mutex<Option<Outage>>,
}

struct Outage {
    error: CallError,
    probe: Call,
    probed_at: Instant,
}

impl Outage {
    fn new(error: CallError, probe: Call) -> Self {
        Self { error, probe, probed_at: Instant::now() }
    }
}

impl Health {
    pub fn new(timeout: Duration) -> Self {
        Self { stale_after: timeout * 2, outage: Mutex::new(None) }
    }

    /// Lets a call go ahead, or gives the reason why it need not try.
    pub fn admit(&self, probe: impl FnOnce() -> Call) -> Result<(), CallError> {
        let mut state = self.outage();
        let Some(outage) = &mut *state else { return Ok(()) };
        match outage.probe.try_result() {
            None => Err(outage.error.clone()),
            Some(Err(error)) if means_gone(&error) && outage.probed_at.elapsed() < self.stale_after => {
                *outage = Outage::new(error.clone(), probe());
                Err(error)
            }
            Some(_) => {
                *state = None;
                Ok(())
            }
        }
    }

    /// Learns from a call that failed.
    pub fn note(&self, error: &CallError, probe: impl FnOnce() -> Call) {
        if means_gone(error) {
            self.outage().get_or_insert_with(|| Outage::new(error.clone(), probe()));
        }
    }

    fn outage(&self) -> MutexGuard<'_, Option<Outage>> {
        self.outage.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn means_gone(error: &CallError) -> bool {
    use Refusal::{Draining, KeyMismatch, UnknownAddress, Unreachable, Unresolved, VersionMismatch};
    matches!(
        error.failure,
        Failure::Unknown(Doubt::TimedOut)
            | Failure::NotExecuted(
                Unreachable
                    | Unresolved(_)
                    | Draining
                    | KeyMismatch
                    | UnknownAddress
                    | VersionMismatch { .. }
            )
    )
}
