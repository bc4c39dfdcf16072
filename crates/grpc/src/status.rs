//! Policy: which gRPC status a failure of the transport becomes.
//!
//! Clients retry `UNAVAILABLE` by default, and some `RESOURCE_EXHAUSTED`. So those are only for a call whose
//! handler has certainly not run. A status that a handler returns passes through untouched.

use std::fmt::Display;

use lanebreak::{CallError, Failure, Refusal};
use tonic::metadata::MetadataValue;
use tonic::{Code, Status};

/// In the metadata of each status that the transport made: `not-executed`, `executed` or `unknown`.
pub const OUTCOME_KEY: &str = "lanebreak-outcome";
/// gRPC's own way to say when to retry.
const PUSHBACK_KEY: &str = "grpc-retry-pushback-ms";

const NOT_EXECUTED: &str = "not-executed";
const EXECUTED: &str = "executed";
const UNKNOWN: &str = "unknown";

/// The handler has not run and never will.
pub fn not_executed(why: impl Display) -> Status {
    labelled(Code::Unavailable, NOT_EXECUTED, format!("not executed: {why}"))
}

/// The handler may have run, in whole or in part.
pub fn unknown(why: impl Display) -> Status {
    labelled(Code::Unknown, UNKNOWN, format!("outcome unknown: {why}"))
}

pub fn deadline_exceeded() -> Status {
    labelled(Code::DeadlineExceeded, UNKNOWN, "the call's deadline has passed".into())
}

/// For a handler whose requests stop short. Not `CANCELLED`, which tonic shows to a handler as a clean end.
pub fn aborted() -> Status {
    Status::aborted("the client cancelled the call, ran out of time or has been out of touch for two seconds")
}

/// For the failure of a stream.
pub fn of(error: &CallError, past_deadline: bool) -> Status {
    let (code, outcome) = match &error.failure {
        Failure::NotExecuted(Refusal::UnknownMethod) => (Code::Unimplemented, NOT_EXECUTED),
        Failure::NotExecuted(_) => (Code::Unavailable, NOT_EXECUTED),
        Failure::Executed(_) => (Code::Internal, EXECUTED),
        Failure::Unknown(_) => (Code::Unknown, UNKNOWN),
    };
    let code = if past_deadline { Code::DeadlineExceeded } else { code };
    let mut status = labelled(code, outcome, error.to_string());
    if let Failure::NotExecuted(Refusal::Overloaded { retry_after }) = error.failure {
        status.metadata_mut().insert(PUSHBACK_KEY, (retry_after.as_millis() as u64).into());
    }
    status
}

fn labelled(code: Code, outcome: &'static str, message: String) -> Status {
    let mut status = Status::new(code, message);
    status.metadata_mut().insert(OUTCOME_KEY, MetadataValue::from_static(outcome));
    status
}
