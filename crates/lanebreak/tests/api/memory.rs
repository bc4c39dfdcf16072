//! What a server holds for its callers stays within `memory_bytes`, and no caller has all of that.

use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, mpsc};

use lanebreak::{Call, Failure, Fault, Refusal};

use super::*;

const MB: usize = 1_000_000;
const LIMIT: usize = 32 * MB;

/// Makes responses of 1 MB, and counts those that exist.
#[derive(Clone, Default)]
struct Factory(Arc<()>);

impl Factory {
    fn make(&self) -> Bytes {
        struct Counted(Vec<u8>, #[allow(dead_code, reason = "it is counted")] Arc<()>);
        impl AsRef<[u8]> for Counted {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        Bytes::from_owner(Counted(vec![0; MB], self.0.clone()))
    }

    /// It counts one too many for each clone of the factory.
    fn bytes(&self) -> usize {
        (Arc::strong_count(&self.0) - 1) * MB
    }
}

/// A server, and a way to it that carries only the express lane. A long response that goes that way is never granted.
fn with_dead_end(builder: Builder) -> (Endpoint, SocketAddr) {
    let pair = || {
        let first = UdpSocket::bind("127.0.0.1:0").ok()?;
        let second = UdpSocket::bind(("127.0.0.1", first.local_addr().ok()?.port().checked_add(1)?)).ok()?;
        Some((first, second))
    };
    let (express, bulk) = std::iter::repeat_with(pair).flatten().next().unwrap();
    let way = express.local_addr().unwrap();
    let server = bind(builder.memory_bytes(LIMIT).alias(way));
    let address = server.address();
    std::thread::spawn(move || (addresses::forward(express, address), bulk));
    (server, way)
}

fn hundred_calls(caller: &Endpoint, server: SocketAddr) -> Vec<Call> {
    caller.step((0..100).map(|_| (server, "get", ""))).into_calls()
}

/// Waits until `least` of the calls have failed, and gives the failures.
fn failures(calls: &mut Vec<Call>, least: usize) -> Vec<Failure> {
    let mut failures = Vec::new();
    while failures.len() < least {
        calls.retain_mut(|call| {
            call.try_result().map(|result| failures.push(result.unwrap_err().failure)).is_none()
        });
        std::thread::sleep(Duration::from_millis(1));
    }
    failures
}

fn is_overloaded(failure: &Failure) -> bool {
    matches!(failure, Failure::NotExecuted(Refusal::Overloaded { .. }))
}

fn others_are_served(server: &Endpoint) {
    let response = bind(builder()).call(server.address(), "echo", payload(MB)).wait();
    assert!(response.unwrap() == payload(MB));
}

#[test]
fn a_caller_that_never_takes_its_responses_is_refused_at_half_of_the_memory() {
    let factory = Factory::default();
    let get = factory.clone();
    let (server, way) = with_dead_end(echo_builder().handle("get", Handler::inline(move |_| Ok(get.make()))));
    let caller = bind(builder());
    let mut calls = hundred_calls(&caller, way);
    assert!(failures(&mut calls, 84).iter().all(is_overloaded));
    assert_eq!(factory.bytes(), LIMIT / 2 + MB);
    others_are_served(&server);

    drop(calls);
    eventually("the responses were freed", || factory.bytes() == MB);
    assert_eq!(caller.call(way, "echo", "again").wait().unwrap(), "again");
}

#[test]
fn a_request_that_could_never_fit_is_too_large_and_not_an_overload() {
    let (server, caller) = (bind(echo_builder().memory_bytes(MB)), bind(builder()));
    let error = caller.call(server.address(), "echo", payload(2 * MB)).wait().unwrap_err();
    assert_eq!(error.failure, Failure::NotExecuted(Refusal::TooLarge));
}

#[test]
fn requests_that_were_queued_before_the_memory_filled_are_not_started() {
    let (factory, (queue, jobs)) = (Factory::default(), mpsc::channel());
    let (server, way) =
        with_dead_end(echo_builder().handle("get", Handler::queued(move |job| _ = queue.send(job))));
    let caller = bind(builder());
    let mut calls = hundred_calls(&caller, way);
    for (_, responder) in Vec::from_iter(jobs.iter().take(100)).into_iter().filter_map(|job| job.start()) {
        responder.respond(Ok(factory.make()));
    }
    assert_eq!(factory.bytes(), LIMIT / 2);
    assert!(failures(&mut calls, 84).iter().all(is_overloaded));
    others_are_served(&server);
}

#[test]
fn handlers_that_had_all_started_have_their_responses_dropped_beyond_three_quarters() {
    let (factory, (started, responders)) = (Factory::default(), mpsc::channel());
    let get = Handler::deferred(move |_, responder| _ = started.send(responder));
    let (server, way) = with_dead_end(echo_builder().handle("get", get));
    let caller = bind(builder());
    let mut calls = hundred_calls(&caller, way);
    for responder in Vec::from_iter(responders.iter().take(100)) {
        responder.respond(Ok(factory.make()));
    }
    assert_eq!(factory.bytes(), LIMIT / 4 * 3);
    assert!(
        failures(&mut calls, 76).iter().all(|failure| *failure == Failure::Executed(Fault::ResponseRefused))
    );
    others_are_served(&server);
}

#[test]
fn a_shard_that_goes_to_many_callers_counts_once() {
    let (shards, served) = ([(); 3].map(|()| Bytes::from(vec![0; 4 * MB])), Arc::new(AtomicUsize::new(0)));
    let count = served.clone();
    let get = Handler::inline(move |_| Ok(shards[count.fetch_add(1, SeqCst) % 3].clone()));
    let (server, way) = with_dead_end(echo_builder().threads(lanebreak::Lane::Express, 4).handle("get", get));
    let stalled = bind(builder());
    let _calls = hundred_calls(&stalled, way);
    eventually("400 MB of responses wait", || served.load(SeqCst) == 100);
    let callers = [(); 12].map(|()| bind(builder()));
    for call in callers.each_ref().map(|caller| caller.call(server.address(), "get", "")) {
        assert_eq!(call.wait().unwrap().len(), 4 * MB);
    }
}

#[test]
fn requests_count_for_as_long_as_their_handlers_run_even_if_they_are_one_way() {
    let running = Arc::new(Mutex::new(Vec::new()));
    let kept = running.clone();
    let keep = Handler::deferred(move |request, responder| kept.lock().unwrap().push((request, responder)));
    let (server, caller) = (bind(echo_builder().memory_bytes(LIMIT).handle("keep", keep)), bind(builder()));
    let send = || caller.send(server.address(), "keep", payload(MB)).wait();
    assert_eq!((0..40).take_while(|_| send().is_ok()).count(), 16);
    others_are_served(&server);
    running.lock().unwrap().clear();
    assert!(send().is_ok());
}

/// The lane counts a request until it has been answered, so the driver must answer even those that nobody wants.
#[test]
fn calls_that_are_cancelled_or_run_out_of_time_leave_nothing_counted_whatever_their_handlers() {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let _inside = runtime.enter();
    let slow = |_| {
        std::thread::sleep(Duration::from_millis(100));
        Ok(Bytes::new())
    };
    let handlers = [
        ("blocking", Handler::blocking(slow)),
        ("inline", Handler::inline(slow)),
        ("tokio", Handler::tokio(|_| std::future::pending())),
        (
            "deferred",
            Handler::deferred(move |request, responder| {
                std::thread::spawn(move || (slow(request), drop(responder)));
            }),
        ),
    ];
    let methods = Vec::from_iter(handlers.iter().map(|&(method, _)| method));
    let server =
        bind(handlers.into_iter().fold(builder(), |all, (method, handler)| all.handle(method, handler)));
    let caller = bind(builder());
    caller.connect(server.address()).wait().unwrap();
    for (method, length) in methods.into_iter().flat_map(|method| [(method, 100), (method, 100_000)]) {
        let call = |millis| {
            caller.with_timeout(Duration::from_millis(millis)).call(server.address(), method, payload(length))
        };
        let (hasty, dropped) = ([(); 4].map(|()| call(30)), [(); 4].map(|()| call(1_000)));
        hasty.into_iter().for_each(|call| _ = call.wait());
        drop(dropped);
    }
    assert!(server.stats().counters.requests_dispatched > 0);
    eventually("nothing is held", || server.stats().held_bytes == 0);
}
