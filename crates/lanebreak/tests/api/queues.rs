//! Requests that wait in the application's own queue, as they do in Python, C and Go.

use std::sync::mpsc;

use lanebreak::Outcome;
use lanebreak_test_support::expect_failure;

use super::*;

/// P23.
#[test]
fn a_request_whose_turn_in_a_queue_never_comes_ends_as_not_executed() {
    let (queue, jobs) = mpsc::channel();
    let server = bind(builder().handle("wait", Handler::queued(move |job| _ = queue.send(job))));
    let caller = bind(builder());
    // A stall of the machine may keep a call from leaving.
    let queued_call = |_| {
        let error = caller.call(server.address(), "wait", "").wait().unwrap_err();
        jobs.try_recv().is_ok().then_some(error)
    };
    let error = (0..10).find_map(queued_call).expect("no request was queued");
    expect_failure("bug-requests-that-expire-in-a-queue-end-unknown", "Unknown", || {
        assert_eq!(error.outcome(), Outcome::NotExecuted, "{error}");
    });
}
