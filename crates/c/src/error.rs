//! Errors as C sees them, and the guard that turns a panic into one.

use std::ffi::{CString, c_char};
use std::fmt::Display;
use std::panic::{AssertUnwindSafe, catch_unwind};

use lanebreak::fork::outside_fork;
use lanebreak::{CallError, Failure, Fault, Outcome, Refusal};
use lanebreak_completion::{Kind, Overlap};

/// cbindgen:ignore
pub type Result<T> = std::result::Result<T, Box<lb_error>>;

/// Whether the handler of a failed call ran.
#[derive(Clone, Copy)]
#[repr(C)]
pub enum lb_outcome {
    /// It did not and never will, so it is safe to call again.
    NotExecuted = 1,
    /// It ran, once.
    Executed,
    /// It may have run, or may still run, once.
    Unknown,
}

/// What went wrong. None of its text is NULL.
#[repr(C)]
pub struct lb_error {
    pub kind: Kind,
    pub outcome: lb_outcome,
    /// What happened, to which peer, and what to do.
    pub message: *const c_char,
    /// For LB_KIND_HANDLER_FAILED: the handler's own code, or 0.
    pub status_code: u16,
    /// For LB_KIND_HANDLER_FAILED: the handler's own text.
    pub status_message: *const c_char,
    /// For LB_KIND_OVERLOADED: when there may be room.
    pub retry_after_us: u64,
    /// For a response that its buffer could not hold: its length.
    pub response_bytes: usize,
}

impl lb_error {
    pub fn new(kind: Kind, outcome: lb_outcome, message: impl Display) -> Box<Self> {
        Self::with_status(kind, outcome, message, 0, "")
    }

    pub fn of_call(error: &CallError, method: impl Display) -> Box<Self> {
        let outcome = match error.outcome() {
            Outcome::NotExecuted => lb_outcome::NotExecuted,
            Outcome::Executed => lb_outcome::Executed,
            Outcome::Unknown => lb_outcome::Unknown,
        };
        let (code, status) = error.status().map_or((0, ""), |status| (status.code, &status.message));
        let message = format!("{error} (method {method})");
        let mut ours = Self::with_status((&error.failure).into(), outcome, message, code, status);
        match error.failure {
            Failure::NotExecuted(Refusal::Overloaded { retry_after }) => {
                ours.retry_after_us = retry_after.as_micros() as u64
            }
            Failure::Executed(Fault::BufferTooSmall { response_bytes, .. }) => {
                ours.response_bytes = response_bytes
            }
            _ => {}
        }
        ours
    }

    fn with_status(
        kind: Kind,
        outcome: lb_outcome,
        message: impl Display,
        status_code: u16,
        status: &str,
    ) -> Box<Self> {
        let [message, status_message] = [&*message.to_string(), status].map(|text| {
            CString::new(text.replace('\0', "\u{fffd}")).unwrap_or_default().into_raw().cast_const()
        });
        Box::new(Self {
            kind,
            outcome,
            message,
            status_code,
            status_message,
            retry_after_us: 0,
            response_bytes: 0,
        })
    }
}

// SAFETY: it owns its texts.
unsafe impl Send for lb_error {}

impl Drop for lb_error {
    fn drop(&mut self) {
        for text in [self.message, self.status_message] {
            // SAFETY: `with_status` made it, and C leaves it alone.
            drop(unsafe { CString::from_raw(text.cast_mut()) });
        }
    }
}

impl From<Overlap> for Box<lb_error> {
    fn from(Overlap(why): Overlap) -> Self {
        invalid(why)
    }
}

pub fn invalid(why: impl Display) -> Box<lb_error> {
    lb_error::new(Kind::InvalidArgument, lb_outcome::NotExecuted, why)
}

pub fn setup(why: impl Display) -> Box<lb_error> {
    lb_error::new(Kind::Setup, lb_outcome::NotExecuted, why)
}

pub fn closed() -> Box<lb_error> {
    lb_error::new(Kind::Closed, lb_outcome::NotExecuted, Refusal::Closed)
}

/// Runs the body of an exported function.
pub fn guard(body: impl FnOnce() -> Result<()>) -> Option<Box<lb_error>> {
    catch_unwind(AssertUnwindSafe(|| outside_fork(body).err())).unwrap_or_else(|panic| {
        let text =
            panic.downcast_ref::<String>().map(String::as_str).or_else(|| panic.downcast_ref().copied());
        let message = format!("a bug in Lanebreak, which you should report: {}", text.unwrap_or("a panic"));
        Some(lb_error::new(Kind::Internal, lb_outcome::Unknown, message))
    })
}

/// Frees an error that a function returned. NULL is ignored.
#[unsafe(no_mangle)]
pub extern "C" fn lb_error_free(error: Option<Box<lb_error>>) {
    free(error);
}

pub fn free<T>(value: T) {
    guard(|| {
        drop(value);
        Ok(())
    });
}
