//! A deadline waits behind no other work. Wherever they can, these tests count work instead of measuring time.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;

use lanebreak::{Call, MAX_TIMEOUT, Outcome};
use lanebreak_test_support::Stopwatch;
use lanebreak_test_support::{HELD_BYTES, hold_a_request};
use tokio::runtime::{self, Runtime};
use tokio::task::JoinHandle;

use crate::*;

fn one_thread() -> Runtime {
    runtime::Builder::new_current_thread().enable_all().build().unwrap()
}

fn compute(cost: Duration) {
    let began = Instant::now();
    while began.elapsed() < cost {}
}

/// A server of any method on `runtime`, each with a handler of its own, and the count of the requests that have run.
fn counting_server(runtime: &Runtime, methods: u64, cost: Duration) -> (Endpoint, Arc<AtomicUsize>) {
    let (served, _entered) = (Arc::new(AtomicUsize::new(0)), runtime.enter());
    let handler = || {
        let served = served.clone();
        Handler::tokio(move |_| {
            std::future::ready((compute(cost), served.fetch_add(1, SeqCst), Ok(Bytes::new())).2)
        })
    };
    let with_method = |builder: Builder, nth| builder.handle(lanebreak::Method(1_000 + nth), handler());
    (bind((0..methods).fold(builder(), with_method)), served)
}

#[test]
fn a_task_that_is_woken_does_not_wait_behind_a_burst_of_requests_for_many_methods() {
    const BURST: usize = 2_000;
    const METHODS: u64 = 500;
    let (runtime, client) = (one_thread(), bind(builder()));
    let (server, served) = counting_server(&runtime, METHODS, Duration::ZERO);
    let method = |nth| lanebreak::Method(1_000 + nth as u64 % METHODS);
    let burst = client.step((0..BURST).map(|nth| (server.address(), method(nth), "")));
    eventually("the burst has arrived", || server.stats().counters.requests_dispatched == BURST as u64);
    let before_the_task = runtime.block_on(runtime.spawn(async move { served.load(SeqCst) })).unwrap();
    assert!(before_the_task < 200, "{before_the_task} requests went first");
    assert_eq!(runtime.block_on(burst).iter().flatten().count(), BURST);
}

/// Has `runtime` work off a burst of slow requests, and runs `midway` in one of them. `served` counts them.
fn serve_slowly(runtime: &Runtime, served: Arc<AtomicUsize>, midway: impl Fn() + Send + Sync + 'static) {
    const BURST: usize = 200;
    let (client, entered) = (bind(builder()), runtime.enter());
    let slow = Handler::tokio(move |_| {
        compute(Duration::from_micros(500));
        if served.fetch_add(1, SeqCst) == BURST / 2 {
            midway();
        }
        std::future::ready(Ok(Bytes::new()))
    });
    let server = bind(echo_builder().handle("slow", slow));
    drop(entered);
    let burst = client.step([(server.address(), "slow", ""); BURST]);
    eventually("the burst has arrived", || server.stats().counters.requests_dispatched == BURST as u64);
    // Requests go to their handlers in order, so after this one all of the burst waits for the runtime.
    let _ = client.call(server.address(), "echo", "").wait();
    runtime.block_on(burst);
}

#[test]
fn a_task_that_is_woken_waits_behind_fewer_requests_if_they_are_slow() {
    let (_socket, dead) = silent_peer();
    let ahead = slow_requests_ahead(|runtime| {
        let client = bind(builder());
        runtime.spawn(async move {
            loop {
                client.call(dead, "echo", "").await.unwrap_err();
            }
        });
        runtime.block_on(async { tokio::time::sleep(Duration::from_millis(20)).await });
    });
    assert!(ahead < 10, "{ahead} requests went first");
}

#[test]
fn slow_requests_keep_their_share_of_a_runtime_on_which_no_task_waits_for_a_call() {
    let ahead = slow_requests_ahead(|_| ());
    assert!(ahead >= 10, "only {ahead} had tasks");
}

#[test]
fn slow_requests_keep_their_share_of_a_runtime_whose_calls_have_ended() {
    let (client, (_socket, dead)) = (bind(builder()).with_timeout(Duration::from_millis(50)), silent_peer());
    let ahead = slow_requests_ahead(|runtime| {
        runtime.block_on(runtime.spawn(client.call(dead, "echo", ""))).unwrap().unwrap_err();
    });
    assert!(ahead >= 10, "only {ahead} had tasks");
}

#[test]
fn slow_requests_keep_their_share_of_a_runtime_whose_task_has_slept_on_a_call_and_left_it() {
    let (client, (_socket, dead)) = (bind(builder()), silent_peer());
    for is_kept in [true, false] {
        let kept = Mutex::new(Vec::new());
        let ahead = slow_requests_ahead(|runtime| {
            let call = client.call(dead, "echo", "").detached();
            let (call, waiter) = await_elsewhere(runtime, call, Arc::default());
            waiter.abort();
            let _ = runtime.block_on(waiter);
            if is_kept {
                end(&call);
                kept.lock().unwrap().push(call);
            }
        });
        assert!(ahead >= 10, "only {ahead} had tasks, and the call was kept: {is_kept}");
    }
}

/// How many of a burst of slow requests go before a task that is spawned among them. A burst gives no count if the host
/// stood still for so long that it may have run out of time, so the first count is the one that is judged.
fn slow_requests_ahead(prepare: impl Fn(&Runtime)) -> usize {
    let count = |_| {
        let runtime = one_thread();
        prepare(&runtime);
        let (served, (tell, told), began) = (Arc::<AtomicUsize>::default(), mpsc::channel(), Instant::now());
        serve_slowly(&runtime, served.clone(), move || {
            let (before, served, tell) = (served.load(SeqCst), served.clone(), tell.clone());
            tokio::spawn(async move { tell.send((served.load(SeqCst) - before, began.elapsed())) });
        });
        told.try_recv().ok().filter(|&(_, took)| took < MAX_TIMEOUT / 2).map(|(ahead, _)| ahead)
    };
    (0..30).find_map(count).expect("no burst was served in time")
}

/// On a host that stands still for so long, a task is woken by way of its runtime's backlog after all.
const RELAY_DELAY: Duration = Duration::from_millis(80);

/// Has a task sleep on `call`. That task gives the `count` and the time at which it saw the end.
fn await_elsewhere(
    runtime: &Runtime,
    call: Call,
    count: Arc<AtomicUsize>,
) -> (Arc<Mutex<Call>>, JoinHandle<(usize, Instant)>) {
    let call = Arc::new(Mutex::new(call));
    let polled = call.clone();
    let waiter = runtime.spawn(async move {
        poll_fn(|context| Pin::new(&mut *polled.lock().unwrap()).poll(context)).await.unwrap_err();
        (count.load(SeqCst), Instant::now())
    });
    // A waiter first polls the socket for a while.
    for _ in 0..5 {
        runtime.block_on(async { tokio::time::sleep(Duration::from_millis(2)).await });
    }
    (call, waiter)
}

fn end(call: &Mutex<Call>) {
    let call = call.lock().unwrap();
    call.cancel();
    eventually("it has ended", || format!("{call:?}").contains("ended: true"));
}

#[test]
fn a_call_that_ends_does_not_wait_until_a_runtime_that_serves_looks_for_io() {
    let runtime = runtime::Builder::new_current_thread().enable_all().event_interval(1_000).build().unwrap();
    let (client, served, (_socket, dead)) =
        (bind(builder().tokio_has_io()), Arc::<AtomicUsize>::default(), silent_peer());
    let (call, waiter) = await_elsewhere(&runtime, client.call(dead, "echo", ""), served.clone());
    let (handle, (tell, told)) = (runtime.handle().clone(), mpsc::channel());
    serve_slowly(&runtime, served.clone(), move || {
        let end_behind_a_backlog = || {
            (0..100).for_each(|_| drop(handle.spawn(async {})));
            let _ = tell.send((served.load(SeqCst), Instant::now()));
            end(&call);
        };
        thread::scope(|scope| _ = scope.spawn(end_behind_a_backlog));
    });
    let (after, seen_at) = runtime.block_on(waiter).unwrap();
    let Ok((before, ended_at)) = told.try_recv() else { return };
    let (ahead, took) = (after.saturating_sub(before), seen_at.saturating_duration_since(ended_at));
    assert!(ahead < 40 || took >= RELAY_DELAY, "{ahead} requests went first");
}

#[test]
fn a_call_that_ends_does_not_wait_until_a_runtime_that_starts_calls_looks_for_io() {
    const STARTERS: usize = 200;
    let runtime = runtime::Builder::new_current_thread().enable_all().event_interval(1_000).build().unwrap();
    let (client, started, (_socket, dead)) =
        (bind(builder().tokio_has_io()), Arc::<AtomicUsize>::default(), silent_peer());
    let (call, waiter) = await_elsewhere(&runtime, client.call(dead, "echo", ""), started.clone());
    for (client, started) in std::iter::repeat_n((client, started), STARTERS) {
        runtime.spawn(async move {
            started.fetch_add(1, SeqCst);
            client.call(dead, "echo", "").await
        });
    }
    let began = Instant::now();
    end(&call);
    let (ahead, seen_at) = runtime.block_on(waiter).unwrap();
    assert!(ahead < STARTERS / 2 || seen_at >= began + RELAY_DELAY, "{ahead} calls began first");
}

#[test]
fn requests_that_wait_for_a_runtime_are_not_executed_if_it_shuts_down() {
    const BURST: usize = 200;
    let (runtime, client) = (one_thread(), bind(builder()));
    let (server, _) = counting_server(&runtime, 1, Duration::ZERO);
    let burst = || client.step([(server.address(), lanebreak::Method(1_000), ""); BURST]);
    let earlier = burst();
    eventually("the burst has arrived", || server.stats().counters.requests_dispatched == BURST as u64);
    drop(runtime);
    for result in earlier.wait().into_iter().chain(burst().wait()) {
        assert_eq!(result.unwrap_err().outcome(), Outcome::NotExecuted);
    }
}

#[test]
fn a_reader_yields_to_other_tasks_in_a_burst_of_quick_requests() {
    const EACH: usize = 1_000;
    let (runtime, callers) = (one_thread(), [(); 4].map(|()| bind(builder())));
    let (server, served) = counting_server(&runtime, 1, Duration::from_micros(30));
    let request = (server.address(), lanebreak::Method(1_000), "");
    let most_at_once = runtime.block_on(async {
        for caller in callers.iter().cycle().take(400) {
            caller.call(request.0, request.1, "").await.unwrap();
        }
        let steps = callers.map(|caller| thread::spawn(move || caller.step([request; EACH]).wait()));
        let ticker = tokio::spawn(async move {
            let (mut most, mut last) = (0, served.load(SeqCst));
            while !steps.iter().all(thread::JoinHandle::is_finished) {
                tokio::task::yield_now().await;
                let now = served.load(SeqCst);
                most = most.max(now - std::mem::replace(&mut last, now));
            }
            most
        });
        ticker.await.unwrap()
    });
    assert!(most_at_once < 400, "{most_at_once} requests ran between two turns of another task");
}

#[test]
fn a_call_that_ends_does_not_wait_behind_all_of_the_applications_tasks() {
    const TASKS: usize = 6_000;
    let (runtime, client, (_socket, dead)) = (one_thread(), bind(builder()), silent_peer());
    let done = Arc::new(AtomicUsize::new(0));
    let (hasty, seen) = (client.with_timeout(Duration::from_millis(100)), done.clone());
    let waiter = runtime.spawn(async move { (hasty.call(dead, "echo", "").await, seen.load(SeqCst)).1 });
    runtime.block_on(async { tokio::time::sleep(Duration::from_millis(30)).await });
    for done in std::iter::repeat_n(done, TASKS) {
        runtime.spawn(async move { (compute(Duration::from_micros(50)), done.fetch_add(1, SeqCst)) });
    }
    assert!(runtime.block_on(waiter).unwrap() < TASKS, "every task went first");
}

#[test]
fn a_call_ends_on_another_executor_inside_a_runtime_with_a_backlog() {
    // Only a waiter that has stopped polling the socket is woken by way of the relay.
    [Duration::ZERO, Duration::from_millis(10)].into_iter().for_each(sleep_inside_a_runtime_with_a_backlog);
}

fn sleep_inside_a_runtime_with_a_backlog(after: Duration) {
    let (runtime, client, (_socket, dead)) = (one_thread(), bind(builder()), silent_peer());
    let (handle, (done, is_done)) = (runtime.handle().clone(), mpsc::channel());
    struct Tell(mpsc::Sender<()>);
    impl std::task::Wake for Tell {
        fn wake(self: Arc<Self>) {
            let _ = self.0.send(());
        }
    }
    let waiter = runtime.spawn(async move {
        thread::spawn(move || (0..100).for_each(|_| drop(handle.spawn(async {})))).join().unwrap();
        let mut call = std::pin::pin!(client.with_timeout(Duration::from_millis(50)).call(dead, "echo", ""));
        let (waker, began) = (Arc::new(Tell(done)).into(), Instant::now());
        while call.as_mut().poll(&mut std::task::Context::from_waker(&waker)).is_pending() {
            if began.elapsed() >= after {
                is_done.recv_timeout(Duration::from_secs(20)).expect("it was never woken");
            }
        }
    });
    runtime.block_on(waiter).unwrap();
}

/// A call that the protocol ends over 50 ms late has been ended "unknown" by then, so the outcomes tell the time.
#[test]
fn a_wide_step_ends_at_its_timeout_while_a_runtime_reads_the_socket() {
    const CALLS: usize = 4_800;
    let runtime = runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let nap = Handler::blocking(|_| (thread::sleep(Duration::from_millis(3)), Ok(Bytes::new())).1);
    let (server, client, (_socket, dead)) =
        (bind(builder().handle("nap", nap)), bind(builder()), silent_peer());
    let (live, other) = (server.address(), client.clone());
    runtime.spawn(async move {
        loop {
            let _ = other.call(live, "nap", "").await;
        }
    });
    let timeout = Duration::from_millis(200);
    let step = runtime.spawn(async move {
        tokio::time::sleep(Duration::from_millis(100)).await;
        let (began, control) = (Instant::now(), plain_timer(timeout + SLACK / 4));
        let results = client.with_timeout(timeout).step([(dead, "vote", ""); CALLS]).await;
        (results, began.elapsed(), control)
    });
    let (results, took, control) = runtime.block_on(step).unwrap();
    if control.join().unwrap() > timeout + SLACK / 2 {
        return lanebreak_test_support::skip("a plain timer was late");
    }
    let unknown =
        results.into_iter().filter(|result| result.as_ref().unwrap_err().outcome() == Outcome::Unknown);
    assert!(unknown.count() < CALLS / 2 && took < timeout + 2 * SLACK, "{took:?}");
}

#[test]
fn connecting_keeps_to_a_shorter_timeout() {
    let (client, (_socket, dead)) = (bind(builder()), silent_peer());
    for peer in [dead.to_string(), format!("localhost:{}", dead.port())] {
        let began = Instant::now();
        let error = client.with_timeout(Duration::from_millis(100)).connect(peer).wait().unwrap_err();
        assert!(began.elapsed() < MAX_TIMEOUT / 2, "{:?}", began.elapsed());
        assert_eq!(error.outcome(), Outcome::NotExecuted, "{error}");
    }
}

#[test]
fn a_request_that_runs_out_of_time_waiting_for_a_worker_is_not_executed() {
    const WORKERS: usize = 512;
    let (started, (release, released)) =
        (Arc::new(AtomicUsize::new(0)), crossbeam_channel::unbounded::<()>());
    let counted = started.clone();
    let block = Handler::blocking(move |_| {
        counted.fetch_add(1, SeqCst);
        let _ = released.recv();
        Ok(Bytes::new())
    });
    let quick = Handler::blocking(|_| Ok(Bytes::new()));
    let (server, client) = (bind(builder().handle("block", block).handle("quick", quick)), bind(builder()));
    eventually("every worker is taken", || {
        let free = WORKERS.saturating_sub(started.load(SeqCst));
        Vec::from_iter((0..free).map(|_| client.send(server.address(), "block", "")))
            .into_iter()
            .for_each(|message| _ = message.wait());
        free == 0
    });
    let (before, watch) = (started.load(SeqCst), Stopwatch::start());
    let error = client
        .with_timeout(Duration::from_millis(500))
        .call(server.address(), "block", "")
        .wait()
        .unwrap_err();
    drop(release);
    client.call(server.address(), "quick", "").wait().unwrap();
    assert!(started.load(SeqCst) == before && error.outcome() != Outcome::Executed, "{error}");
    // The server's word must come within 50 ms of the deadline.
    watch.unless_stalled(Duration::from_millis(40), || {
        assert_eq!(error.outcome(), Outcome::NotExecuted, "{error}")
    });
}

#[test]
fn a_request_that_has_waited_until_its_handler_cannot_finish_gives_way_to_a_younger_one() {
    let (queue, jobs) = crossbeam_channel::unbounded();
    let server = bind(builder().handle("slow", Handler::queued(move |job| queue.send(job).unwrap())));
    let client = bind(builder());
    let [first, second] = [(); 2].map(|()| (client.call(server.address(), "slow", ""), jobs.recv().unwrap()));
    let began = Instant::now();
    thread::sleep(Duration::from_millis(600));
    let (_, responder) = first.1.start().unwrap();
    thread::sleep(Duration::from_millis(600));
    responder.respond(Ok(Bytes::new()));
    let _younger = (client.call(server.address(), "slow", ""), jobs.recv().unwrap());
    // About half a second is left, and the handler has taken longer.
    thread::sleep(Duration::from_millis(1_350).saturating_sub(began.elapsed()));
    assert!(second.1.start().is_none());
    first.0.wait().unwrap();
    assert_eq!(second.0.wait().unwrap_err().outcome(), Outcome::NotExecuted);
}

/// The request arrives in time, and is taken up after its caller's deadline, but before one that is counted from its arrival.
#[test]
fn a_request_that_was_held_on_its_way_and_then_waits_for_its_runtime_does_not_start_late() {
    let (runtime, started) = (one_thread(), Arc::new(AtomicUsize::new(0)));
    let (relay, counted) = (std::net::UdpSocket::bind("127.0.0.1:0").unwrap(), started.clone());
    let (alias, entered) = (relay.local_addr().unwrap(), runtime.enter());
    let count =
        Handler::tokio(move |_| std::future::ready((counted.fetch_add(1, SeqCst), Ok(Bytes::new())).1));
    let server = bind(builder().alias(alias).handle("count", count));
    drop(entered);
    hold_a_request(relay, server.address(), Duration::from_millis(300));
    let client = bind(builder()).with_timeout(Duration::from_millis(500));
    client.call(alias, "count", payload(HELD_BYTES)).wait().unwrap_err();
    thread::sleep(Duration::from_millis(50));
    runtime.block_on(async { tokio::time::sleep(Duration::from_millis(50)).await });
    assert_eq!(started.load(SeqCst), 0);
}

#[test]
fn a_handler_is_not_told_of_the_time_that_its_request_spent_on_its_way_as_if_it_were_left() {
    lanebreak_test_support::expect_failure(
        "bug-a-handler-was-told-of-more-time-than-it-had",
        "too much",
        ask_a_held_requests_deadline,
    );
}

fn ask_a_held_requests_deadline() {
    const HELD: Duration = Duration::from_millis(200);
    let (relay, (tell, told)) = (std::net::UdpSocket::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let report = Handler::inline(move |request| (tell.send(request.deadline()), Ok(Bytes::new())).1);
    let alias = relay.local_addr().unwrap();
    let (server, client) = (bind(builder().alias(alias).handle("report", report)), bind(builder()));
    hold_a_request(relay, server.address(), HELD);
    let _call = client.call(alias, "report", payload(HELD_BYTES));
    let callers_deadline = Instant::now() + MAX_TIMEOUT;
    let deadline = told.recv_timeout(MAX_TIMEOUT).expect("the handler runs");
    let extra = deadline.saturating_duration_since(callers_deadline);
    assert!(extra < Duration::from_millis(1), "it was told of {extra:?} too much");
}

#[test]
fn the_handler_of_a_request_that_was_held_on_its_way_is_dropped_at_the_deadline_that_it_was_shown() {
    let (relay, (tell, told)) = (std::net::UdpSocket::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let (alias, runtime) = (relay.local_addr().unwrap(), Runtime::new().unwrap());
    let _entered = runtime.enter();
    let hang = Handler::tokio(move |request| {
        let (held, dropped) = mpsc::channel::<()>();
        _ = tell.send((request.deadline(), dropped));
        async move { (std::future::pending().await, drop(held)).0 }
    });
    let (server, client) = (bind(builder().alias(alias).handle("hang", hang)), bind(builder()));
    hold_a_request(relay, server.address(), Duration::from_millis(600));
    // Its short sleeps add up every standstill of the host while the request is held.
    let began = Instant::now();
    let control = thread::spawn(move || ((0..70).for_each(|_| thread::sleep(SLACK / 10)), began.elapsed()).1);
    let _call = client.with_timeout(Duration::from_millis(900)).call(alias, "hang", payload(HELD_BYTES));
    let Ok((deadline, dropped)) = told.recv_timeout(MAX_TIMEOUT) else {
        assert!(control.join().unwrap() > 8 * SLACK, "the handler never started, though the host kept time");
        return lanebreak_test_support::skip("the host stood still until the deadline");
    };
    // It is judged by a plain timer, so that a host that stands still fails nothing.
    thread::sleep(deadline.saturating_duration_since(Instant::now()));
    let is_dropped = || dropped.recv_timeout(SLACK / 4) == Err(mpsc::RecvTimeoutError::Disconnected);
    assert!((0..12).any(|_| is_dropped()), "it ran on for {:?}", deadline.elapsed());
}

/// What the promise allows beyond a call's timeout.
const SLACK: Duration = Duration::from_millis(100);

/// A plain thread that sleeps for `span`, and tells how long that took.
fn plain_timer(span: Duration) -> thread::JoinHandle<Duration> {
    let began = Instant::now();
    thread::spawn(move || (thread::sleep(span.saturating_sub(began.elapsed())), began.elapsed()).1)
}
