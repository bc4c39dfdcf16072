//! The `tracing` spans of calls and handlers. They are at the debug level; below it, each costs one load.

use std::fmt::Display;

use lanebreak_proto::NewCall;
use tracing::field::{Empty, display};
use tracing::{Span, debug_span};

use crate::base::metadata::true_method;
use crate::{CallError, Request};

/// A child of the caller's own span. It lasts until the result is taken, or the call dropped.
#[inline]
pub(crate) fn call(peer: impl Display, call: &NewCall) -> Span {
    debug_span!(target: "lanebreak", "call", %peer, method = %true_method(call.method, call.body.pieces()), bytes = call.body.len(), error = Empty)
}

#[inline]
pub(crate) fn end_call<T>(span: &mut Span, result: &Result<T, CallError>) {
    if !span.is_none() {
        let span = std::mem::replace(span, Span::none());
        if let Err(error) = result {
            span.record("error", display(&error.failure));
        }
    }
}

/// Entered while the handler runs.
#[inline]
pub(crate) fn handler(request: &Request) -> Span {
    debug_span!(target: "lanebreak", "handler", peer = %request.peer(), method = %request.method(), bytes = request.body().len())
}
