use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, mpsc};

use lanebreak::{Doubt, Failure, Fault, Method, Refusal, Status};

use crate::*;

fn every_kind(reply: fn(Bytes) -> Result<Bytes, lanebreak::HandlerError>) -> [Handler; 4] {
    [
        Handler::inline(move |request| reply(request.into_body())),
        Handler::blocking(move |request| reply(request.into_body())),
        Handler::tokio(move |request| async move { reply(request.into_body()) }),
        Handler::deferred(move |request, responder| responder.respond(reply(request.into_body()))),
    ]
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_kind_of_handler_can_answer_fail_and_panic_without_harm() {
    let client = bind(builder());
    for handler in every_kind(|body| match body[0] {
        0 => Ok(body),
        1 => Err("no such shard".into()),
        // A panic without the hook, which can take seconds to print a backtrace.
        _ => std::panic::resume_unwind(Box::new("as the test intends")),
    }) {
        let server = bind(builder().handle_others(handler));
        for length in [10, 100_000] {
            let call = async |byte| {
                client
                    .call(server.address(), Method(9), vec![byte; length])
                    .await
                    .map_err(|error| error.failure)
            };
            assert_eq!(call(2).await, Err(Failure::Executed(Fault::Panicked)));
            assert_eq!(call(1).await, Err(Failure::Executed(Fault::Handler("no such shard".into()))));
            assert_eq!(call(0).await, Ok(vec![0; length].into()));
        }
    }
}

#[test]
fn slow_blocking_handlers_delay_no_other_call_and_see_their_cancellation() {
    let running = Arc::new(AtomicUsize::new(0));
    let count = running.clone();
    let slow = Handler::blocking(move |request| {
        count.fetch_add(1, SeqCst);
        eventually("the cancellation", || request.is_cancelled());
        count.fetch_sub(1, SeqCst);
        Ok(Bytes::new())
    });
    let server =
        bind(builder().handle("slow", slow).handle("quick", Handler::blocking(|_| Ok("done".into()))));
    let client = bind(builder());
    let step = client.step((0..20).map(|_| (server.address(), "slow", "")));
    eventually("all of them run at once", || running.load(SeqCst) == 20);
    assert_eq!(client.call(server.address(), "quick", "").wait().unwrap(), "done");
    drop(step);
    eventually("all of them stop", || running.load(SeqCst) == 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cancelling_a_call_drops_its_task_and_says_that_it_ran() {
    let (started, mut has_started) = tokio::sync::mpsc::unbounded_channel();
    let handler = Handler::tokio(move |_| {
        started.send(()).unwrap();
        std::future::pending()
    });
    let (server, client) = (bind(builder().handle("hang", handler)), bind(builder()));
    let call = client.call(server.address(), "hang", "");
    has_started.recv().await;
    call.cancel();
    assert_eq!(call.await.unwrap_err().failure, Failure::Executed(Fault::Interrupted));
}

#[test]
fn a_full_queue_refuses_and_a_request_that_outwaits_its_caller_never_starts() {
    // Nothing drives this runtime, so its tasks wait.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (ran, has_run) = mpsc::channel();
    let handler = runtime.block_on(async {
        Handler::tokio(move |_| std::future::ready(ran.send(()).map(|()| Bytes::new()).map_err(Into::into)))
    });
    let (server, client) = (bind(builder().handle("work", handler).handler_queue(3)), bind(builder()));
    let results = client
        .with_timeout(Duration::from_millis(800))
        .step((0..5).map(|_| (server.address(), "work", "")))
        .wait();
    let failures: Vec<_> = results.into_iter().map(|result| result.unwrap_err().failure).collect();
    assert!(
        failures[..3].iter().all(|failure| *failure == Failure::Unknown(Doubt::TimedOut)),
        "{failures:?}"
    );
    assert!(
        failures[3..]
            .iter()
            .all(|failure| matches!(failure, Failure::NotExecuted(Refusal::Overloaded { .. })))
    );

    eventually("the server hears", || server.stats().unfinished_calls == 0);
    runtime.block_on(async { tokio::time::sleep(Duration::from_millis(20)).await });
    assert!(has_run.try_recv().is_err());
}

#[test]
fn a_handler_can_be_added_to_a_running_endpoint() {
    let (server, client) = (bind(builder()), bind(builder()));
    server.handle("who", Handler::inline(|request| Ok(request.peer().to_string().into())));
    assert_eq!(client.call(server.address(), "who", "").wait().unwrap(), client.address().to_string());
}

#[test]
fn a_request_in_a_queue_of_our_own_is_not_executed_until_it_is_started() {
    let (queue, jobs) = mpsc::channel();
    let server = bind(builder().handle("work", Handler::queued(move |job| queue.send(job).unwrap())));
    let client = bind(builder());
    let call = client.call(server.address(), "work", payload(100_000));
    let (request, responder) = jobs.recv().unwrap().start().unwrap();
    responder.respond(Ok(request.into_body()));
    assert_eq!(call.wait().unwrap(), payload(100_000));

    let call = client.call(server.address(), "work", "");
    drop(jobs.recv());
    assert_eq!(call.wait().unwrap_err().failure, Failure::NotExecuted(Refusal::Draining));
}

/// Rules D1 and D2. A server that was paused is in the same position.
#[test]
fn a_request_whose_time_ran_out_in_the_socket_is_not_started() {
    let ((entered, has_entered), (ran, has_run)) = (mpsc::channel(), mpsc::channel());
    let (release, released) = mpsc::channel::<()>();
    let released = std::sync::Mutex::new(released);
    let block_the_lane = Handler::inline(move |_| {
        entered.send(())?;
        let _ = released.lock().unwrap().recv();
        Ok(Bytes::new())
    });
    let late = Handler::inline(move |_| Ok(ran.send(()).map(|()| Bytes::new())?));
    let server = bind(echo_builder().handle("block", block_the_lane).handle("late", late));
    let client = bind(builder());
    let blocking = client.call(server.address(), "block", "");
    has_entered.recv().unwrap();
    client.with_timeout(Duration::from_millis(50)).call(server.address(), "late", "").wait().unwrap_err();
    std::thread::sleep(Duration::from_millis(50));
    drop((release, blocking));
    client.call(server.address(), "echo", "").wait().unwrap();
    assert!(has_run.try_recv().is_err());
}

#[tokio::test]
async fn a_handlers_status_arrives_with_its_code_and_the_start_of_its_message() {
    let client = bind(builder());
    for handler in every_kind(|body| Err(Status::new(404, "x".repeat(body.len())).into())) {
        let server = bind(builder().handle("find", handler));
        for length in [0, 5, 2_000] {
            let error = client.call(server.address(), "find", payload(length)).await.unwrap_err();
            assert_eq!(error.status(), Some(&Status::new(404, "x".repeat(length.min(1_024)))));
            assert!(error.to_string().ends_with("(code 404)"), "{error}");
        }
    }
}

#[test]
fn a_builder_refuses_two_handlers_for_one_method() {
    let twice = echo_builder().handle(Method::named("echo"), Handler::inline(|_| Ok(Bytes::new())));
    assert!(twice.bind("127.0.0.1:0").unwrap_err().to_string().contains("\"echo\" is served twice"));
}
