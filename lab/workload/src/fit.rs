//! Whether a load fits: kernel TCP, in the same conditions, ends every one of its calls in time.

use std::fmt;

use crate::{History, MS, Outcome, Workload};

const FITTING_NS: u64 = 1_200 * MS;

/// What TCP's run of a load says of that. A call whose caller was dead does not count.
#[derive(Clone, Copy, Debug, Default)]
pub struct Fit {
    failed: usize,
    /// The calls that succeeded too late.
    late: usize,
    slowest_ns: u64,
}

impl Fit {
    /// Takes TCP's run.
    pub fn of(workload: &Workload, history: &History) -> Self {
        let mut fit = Self::default();
        for (row, call) in workload.trace.iter().zip(&history.calls) {
            let ended_ns = call.ended_ns.filter(|_| call.outcome == Outcome::Ok);
            let took_ns = ended_ns.map_or(0, |ns| ns.saturating_sub(row.start_ns));
            fit.failed += usize::from(call.outcome.is_error());
            fit.late += usize::from(took_ns > FITTING_NS);
            fit.slowest_ns = fit.slowest_ns.max(took_ns);
        }
        fit
    }

    /// Whether the load fits.
    pub fn holds(self) -> bool {
        self.failed + self.late == 0
    }
}

impl fmt::Display for Fit {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { failed, late, slowest_ns } = self;
        match self.holds() {
            true => write!(out, "fits. TCP's slowest call took {} ms", slowest_ns / MS),
            false => {
                write!(out, "does not fit. Over TCP {failed} calls failed, and {late} more took over 1.2 s")
            }
        }
    }
}
