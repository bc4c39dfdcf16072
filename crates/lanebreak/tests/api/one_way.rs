//! When a one-way message succeeds (rule M4).

use std::process::Command;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use lanebreak::{Bytes, Endpoint, Handler, Job, Outcome};
use lanebreak_test_support::{expect_failure, in_own_process};

use crate::{bind, builder, echo_builder};

/// How long a handler's thread is given to get from `Job::start` into the handler.
const START_TIME: Duration = Duration::from_millis(50);

/// A server whose jobs the test starts, as a binding does.
fn binding() -> (Endpoint, Receiver<Job>) {
    let (queue, jobs) = mpsc::channel();
    (bind(echo_builder().handle("note", Handler::queued(move |job| queue.send(job).unwrap()))), jobs)
}

#[test]
fn a_message_does_not_succeed_while_it_is_on_its_way_into_its_handler() {
    let ((server, jobs), client) = (binding(), bind(builder()));
    let sent = client.send(server.address(), "note", "");
    let (job, began) = (jobs.recv().unwrap(), Instant::now());
    let _started = job.start().unwrap();
    sent.wait().unwrap();
    assert!(began.elapsed() >= START_TIME, "it succeeded after {:?}", began.elapsed());
}

#[test]
fn a_message_whose_time_is_too_short_to_show_its_start_does_not_succeed() {
    let ((server, jobs), client) = (binding(), bind(builder()));
    client.call(server.address(), "echo", "").wait().unwrap();
    // A stall can keep a message from starting in time, and then it shows nothing.
    let was_started = |_| {
        let sent = client.with_timeout(START_TIME / 2).send(server.address(), "note", "");
        let started = jobs.recv_timeout(START_TIME).ok().and_then(Job::start);
        let began = Instant::now();
        match sent.wait() {
            Ok(()) => assert!(began.elapsed() >= START_TIME, "it succeeded after {:?}", began.elapsed()),
            Err(error) if started.is_some() => assert_eq!(error.outcome(), Outcome::Unknown),
            Err(_) => {}
        }
        started.is_some()
    };
    assert!((0..100).any(was_started));
}

#[test]
fn a_pause_of_the_whole_server_does_not_count_as_time_in_the_handler() {
    in_own_process(|| {
        // A binding is given 4 ns to copy each byte.
        let (message, pause) = (vec![0; 64 << 20], Duration::from_millis(400));
        let copy_time = Duration::from_nanos(4 * message.len() as u64);
        let ((server, jobs), client) = (binding(), bind(builder()));
        let sent = client.send(server.address(), "note", message);
        let (job, began) = (jobs.recv().unwrap(), Instant::now());
        let _started = job.start().unwrap();
        let script = format!("kill -STOP $PPID; sleep {}; kill -CONT $PPID", pause.as_secs_f64());
        assert!(Command::new("sh").args(["-c", &script]).status().unwrap().success());
        // After a stall, its time may run out.
        if sent.wait().is_ok() {
            assert!(began.elapsed() >= pause + copy_time, "it succeeded after {:?}", began.elapsed());
        }
    });
}

/// A message, and the time that a binding is given to copy it.
fn long_message() -> (Bytes, Duration) {
    (vec![0; 64 << 20].into(), Duration::from_nanos(4 * (64 << 20)))
}

#[test]
fn a_long_message_waits_for_no_copy_that_is_not_made() {
    let ((starts, started), (_release, released)) = (mpsc::channel(), crossbeam_channel::bounded::<()>(0));
    let note = Handler::blocking(move |_| {
        _ = (starts.send(Instant::now()), released.recv_timeout(Duration::from_secs(2)));
        Ok(Bytes::new())
    });
    let (server, client, (message, copy_time)) =
        (bind(builder().handle("note", note)), bind(builder()), long_message());
    // A stall can make any one try late.
    let is_prompt = |_| {
        let is_confirmed = client.send(server.address(), "note", message.clone()).wait().is_ok();
        started.try_iter().last().is_some_and(|began| is_confirmed && began.elapsed() < copy_time)
    };
    assert!((0..20).any(is_prompt));
}

#[test]
fn a_long_message_is_confirmed_once_its_binding_has_copied_it() {
    let ((server, jobs), client, (message, copy_time)) = (binding(), bind(builder()), long_message());
    let sent = client.send(server.address(), "note", message);
    let (job, began) = (jobs.recv_timeout(Duration::from_secs(2)), Instant::now());
    let _started = job.ok().and_then(Job::start);
    expect_failure("bug-a-long-message-to-a-slow-go-handler-ends-unknown", "all the time", || {
        assert!(
            sent.wait().is_ok() && began.elapsed() < copy_time,
            "it waited all the time that a copy may take"
        );
    });
}

#[test]
fn a_message_does_not_succeed_however_long_its_thread_stands_still() {
    let ((server, jobs), client) = (binding(), bind(builder()));
    let sent = client.send(server.address(), "note", "");
    let _started = jobs.recv().unwrap().start().unwrap();
    expect_failure("bug-a-one-way-message-succeeds-while-its-thread-stands-still", "no handler", || {
        assert!(sent.wait().is_err(), "it succeeded, and no handler has begun");
    });
}

#[test]
fn no_kind_of_handler_has_to_finish_first() {
    let (release, released) = crossbeam_channel::bounded::<()>(0);
    let block = move || Ok(released.recv().map(|()| Bytes::new())?);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let _entered = runtime.enter();
    let [blocking, inline, deferred, task] = [(); 4].map(|()| block.clone());
    let handlers = [
        Handler::tokio(|_| std::future::pending()),
        Handler::blocking(move |_| blocking()),
        Handler::inline(move |_| inline()),
        Handler::deferred(move |_, responder| responder.respond(deferred())),
        Handler::tokio(move |_| std::future::ready(task())),
    ];
    let (servers, client) =
        (handlers.map(|handler| bind(builder().handle("note", handler))), bind(builder()));
    let results = servers.each_ref().map(|server| client.send(server.address(), "note", "").wait());
    drop(release);
    assert!(results.iter().all(Result::is_ok), "{results:?}");
}

#[test]
fn a_message_succeeds_though_its_handler_closes_the_endpoint() {
    let ((server, jobs), client) = (binding(), bind(builder()));
    let sent = client.send(server.address(), "note", "");
    let (request, _responder) = jobs.recv().unwrap().start().unwrap();
    server.close();
    sent.wait().unwrap();
    assert!(!request.is_cancelled() || Instant::now() >= request.deadline());
}

#[test]
fn a_sender_that_gives_up_does_not_cancel_a_handler_that_has_started() {
    let ((server, jobs), client) = (binding(), bind(builder()));
    let sent = client.send(server.address(), "note", "");
    let (_request, responder) = jobs.recv().unwrap().start().unwrap();
    sent.cancel();
    client.call(server.address(), "echo", "").wait().unwrap();
    assert!(!responder.is_cancelled());
}
