//! The application does the transport's work, but the promises do not depend on it.

use std::net::UdpSocket;
use std::pin::pin;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc;
use std::task::{Context, Waker};
use std::thread;

use lanebreak::Request;
use tokio::runtime::{self, Runtime};

use super::*;

fn runtime(workers: usize) -> Runtime {
    runtime::Builder::new_multi_thread().worker_threads(workers).enable_all().build().unwrap()
}

/// Blocks one of the runtime's workers until the result is dropped.
fn block_worker(runtime: &Runtime) -> mpsc::Sender<()> {
    let ((hold, held), (begin, began)) = (mpsc::channel(), mpsc::channel());
    runtime.spawn(async move { begin.send(()).map(|()| held.recv()) });
    began.recv().unwrap();
    hold
}

async fn echo(request: Request) -> Result<Bytes, lanebreak::HandlerError> {
    Ok(request.into_body())
}

#[test]
fn a_server_whose_runtime_is_blocked_still_runs_its_other_handlers() {
    let (runtime, client) = (runtime(1), bind(builder()));
    let server = runtime.block_on(async { bind(echo_builder().handle("async", Handler::tokio(echo))) });
    for _ in 0..3 {
        assert_eq!(client.call(server.address(), "async", "awake").wait().unwrap(), "awake");
        let _blocked = block_worker(&runtime);
        assert_eq!(client.call(server.address(), "echo", payload(1_000_000)).wait(), Ok(payload(1_000_000)));
    }
}

/// Other programs can only make the takeover later, so it is repeated until it has been left in peace. Each try has a new
/// server, since one that has been held up rightly gives its reader a longer lease, for 32 times as long as that lasted.
#[test]
fn a_busy_server_whose_runtime_blocks_answers_a_ping_within_milliseconds() {
    let (runtime, client) = (runtime(1), bind(builder()));
    let is_quick = || {
        // An inline handler runs on the thread that has read its request.
        let reader = Handler::inline(|_| Ok(vec![tokio::task::try_id().is_some().into()].into()));
        let serving = builder().handle("reader", reader);
        let server = runtime.block_on(async { bind(serving.handle("async", Handler::tokio(echo))) });
        let runtime_reads = || client.call(server.address(), "reader", "").wait().unwrap()[0] == 1;
        eventually("the runtime reads", runtime_reads);
        // Otherwise there would be nothing to take over.
        let has_lease = (0..50).all(|_| runtime_reads());
        let (_blocked, began) = (block_worker(&runtime), Instant::now());
        client.ping(server.address(), "").wait().unwrap();
        has_lease && began.elapsed() < Duration::from_millis(6)
    };
    eventually("a ping takes under 6 ms", is_quick);
}

#[test]
fn a_quick_handler_that_suddenly_blocks_holds_up_neither_earlier_answers_nor_later_requests() {
    let (runtime, client) = (runtime(2), bind(builder()));
    let (release, released) = crossbeam_channel::unbounded::<()>();
    let moody = move |request: Request| {
        if request.body() == "block" {
            let _ = released.recv();
        }
        echo(request)
    };
    let server = runtime.block_on(async { bind(builder().handle("moody", Handler::tokio(moody))) });
    for _ in 0..100 {
        client.call(server.address(), "moody", "quick").wait().unwrap();
    }
    let mut calls =
        client.step(["before", "block", "after"].map(|body| (server.address(), "moody", body))).into_calls();
    let blocked = calls.remove(1);
    calls.into_iter().for_each(|call| _ = call.wait().unwrap());
    drop(release);
    assert_eq!(blocked.wait().unwrap(), "block");
}

#[test]
fn calls_end_while_the_runtime_that_made_them_is_blocked() {
    let (runtime, server, client) = (runtime(1), bind(echo_builder()), bind(builder()));
    let silent = UdpSocket::bind("127.0.0.1:0").unwrap();
    runtime.block_on(async { client.call(server.address(), "echo", payload(1_000_000)).await }).unwrap();
    let _blocked = block_worker(&runtime);
    let _entered = runtime.enter();
    let impatient = client.with_timeout(Duration::from_millis(100));
    let mut forgotten = [
        client.call(server.address(), "echo", payload(1_000_000)),
        impatient.call(silent.local_addr().unwrap(), "echo", ""),
    ];
    for call in &mut forgotten {
        let _ = pin!(call).poll(&mut Context::from_waker(Waker::noop()));
    }
    eventually("both calls end", || {
        let counters = client.stats().counters;
        (counters.calls_ok, counters.calls_not_executed) == (2, 1)
    });
}

#[test]
fn calls_leave_though_their_task_has_sent_so_much_that_it_corks_and_then_blocks() {
    const CALLS: u64 = 1_000;
    let (runtime, server, client) = (runtime(1), bind(echo_builder()), bind(builder()));
    let ((_hold, held), caller, peer) = (mpsc::channel::<()>(), client.clone(), server.address());
    runtime.spawn(async move {
        // One that takes longer than a waiter polls, so that the runtime gets a task on the socket.
        caller.call(peer, "echo", payload(1_000_000)).await.unwrap();
        let _calls = Vec::from_iter((0..CALLS).map(|_| caller.call(peer, "echo", "")));
        held.recv()
    });
    eventually("every call is answered", || client.stats().counters.calls_ok == CALLS + 1);
}

#[test]
fn a_runtime_that_has_shut_down_or_cannot_wait_for_sockets_leaves_the_endpoint_working() {
    let (server, client) = (bind(echo_builder()), bind(builder()));
    let without_io = runtime::Builder::new_current_thread().build().unwrap();
    for runtime in [runtime(1), runtime(1), without_io, runtime(1)] {
        let call = || async { client.call(server.address(), "echo", payload(100_000)).await };
        (0..3).for_each(|_| assert_eq!(runtime.block_on(call()), Ok(payload(100_000))));
    }
}

#[test]
fn closing_frees_the_ports_though_the_runtime_that_reads_them_is_blocked() {
    let (runtime, client) = (runtime(1), bind(builder()));
    let start =
        |address| runtime.block_on(async { builder().handle("async", Handler::tokio(echo)).bind(address) });
    let server = start(address::own_address()).unwrap();
    client.call(server.address(), "async", "").wait().unwrap();
    let _blocked = block_worker(&runtime);
    server.close();
    start(server.address()).unwrap();
}

#[test]
fn many_threads_and_tasks_share_one_endpoint() {
    let runtime = runtime(4);
    let endpoint = runtime.block_on(async { bind(builder().handle("async", Handler::tokio(echo))) });
    let step = |endpoint: &Endpoint, nth: usize| {
        endpoint.step((0..8).map(|call| (endpoint.address(), "async", payload(nth + call))))
    };
    let check = |results: Vec<Result<Bytes, _>>, nth| {
        assert!(results.into_iter().eq((0..8).map(|call| Ok(payload(nth + call)))))
    };
    let tasks = [(); 8].map(|()| endpoint.clone()).map(|endpoint| {
        runtime.spawn(async move {
            for nth in 0..500 {
                check(step(&endpoint, nth).await, nth);
            }
        })
    });
    thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| (0..500).for_each(|nth| check(step(&endpoint, nth).wait(), nth)));
        }
    });
    tasks.into_iter().for_each(|task| runtime.block_on(task).unwrap());
}

#[test]
fn a_runtime_that_cannot_wait_for_sockets_is_harmless_where_a_panic_ends_the_process() {
    lanebreak_test_support::in_own_process(|| {
        std::panic::set_hook(Box::new(|_| std::process::exit(1)));
        let runtime = runtime::Builder::new_current_thread().build().unwrap();
        let endpoint = runtime.block_on(async { bind(builder().handle("async", Handler::tokio(echo))) });
        runtime.block_on(endpoint.call(endpoint.address(), "async", payload(1_000_000))).unwrap();
    });
}

#[test]
fn a_panic_hook_may_wait_for_a_call_on_a_new_runtime() {
    lanebreak_test_support::in_own_process(|| {
        let (endpoint, (tell, told)) = (bind(builder()), mpsc::channel());
        // As a reporter of crashes does, since the thread that panics may be a runtime's.
        std::panic::set_hook(Box::new(move |_| {
            let (endpoint, (_socket, dead), (done, is_done)) =
                (endpoint.clone(), silent_peer(), mpsc::channel());
            let call = endpoint.with_timeout(Duration::from_millis(200)).ping(dead, "");
            thread::spawn(move || done.send(runtime(1).block_on(call)));
            let _ = tell.send(is_done.recv_timeout(Duration::from_secs(10)).is_ok());
        }));
        thread::spawn(|| panic!("as the test intends")).join().unwrap_err();
        if !told.recv().unwrap() {
            eprintln!("the call hung");
            std::process::exit(1);
        }
    });
}

#[test]
fn a_second_worker_helps_with_one_callers_backlog_of_quick_requests() {
    static RUNNING: AtomicUsize = AtomicUsize::new(0);
    let (runtime, client) = (runtime(2), bind(builder()));
    // It says whether it has run on a worker beside another of its kind.
    let company = Handler::inline(|_| {
        if tokio::task::try_id().is_none() {
            return Ok(Bytes::new());
        }
        let has_company = RUNNING.fetch_add(1, SeqCst) > 0;
        thread::sleep(Duration::from_micros(20));
        RUNNING.fetch_sub(1, SeqCst);
        Ok(vec![0; has_company.into()].into())
    });
    let serving = builder().handle("company", company);
    let server = runtime.block_on(async { bind(serving.handle("async", Handler::tokio(echo))) });
    eventually("two workers serve at once", || {
        let results = client.step([(server.address(), "company", ""); 30]).wait();
        results.into_iter().any(|result| !result.unwrap().is_empty())
    });
}
