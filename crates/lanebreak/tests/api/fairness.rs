//! One caller's backlog of slow requests, beside other callers.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use lanebreak::{Bytes, Endpoint, Handler, Key};

fn keep_to_one_core() {
    let mut one_core = rustix::thread::CpuSet::new();
    one_core.set(rustix::thread::sched_getcpu());
    rustix::thread::sched_setaffinity(None, &one_core).unwrap();
}

#[test]
fn new_callers_are_served_while_a_runtime_reads_a_flood_of_slow_inline_requests() {
    let builder = || Endpoint::builder().keys(Key::from([7; 32]));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let slow = Handler::inline(|_| Ok((thread::sleep(Duration::from_millis(1)), Bytes::new()).1));
    let server = runtime.block_on(async {
        let echo = Handler::tokio(|request| async { Ok(request.into_body()) });
        builder().handle("slow", slow).handle("echo", echo).bind("127.0.0.1:0").unwrap()
    });
    let (hog, is_over) = (builder().bind("127.0.0.1:0").unwrap(), AtomicBool::new(false));
    let failure = thread::scope(|scope| {
        scope.spawn(|| {
            let call = || hog.call(server.address(), "slow", vec![0; 4_000]);
            let mut open = VecDeque::from_iter((0..5_000).map(|_| call()));
            while !is_over.load(Relaxed) {
                let _ = open.pop_front().unwrap().wait();
                open.push_back(call());
            }
        });
        let failure = (0..40).find_map(|_| {
            thread::sleep(Duration::from_millis(20));
            builder().bind("127.0.0.1:0").unwrap().call(server.address(), "slow", "").wait().err()
        });
        is_over.store(true, Relaxed);
        failure
    });
    assert!(failure.is_none(), "{failure:?}");
}

#[test]
fn requests_that_run_out_of_time_behind_slow_inline_ones_are_not_executed() {
    let builder = || Endpoint::builder().keys(Key::from([7; 32]));
    let slow = Handler::inline(|_| Ok((thread::sleep(Duration::from_millis(2)), Bytes::new()).1));
    let server = builder().handle("slow", slow).bind("127.0.0.1:0").unwrap();
    let client = builder().bind("127.0.0.1:0").unwrap().with_timeout(Duration::from_secs(1));
    let errors =
        client.step([(server.address(), "slow", ""); 800]).wait().into_iter().filter_map(Result::err);
    let (unknown, refused): (Vec<_>, Vec<_>) =
        errors.partition(|error| error.outcome() == lanebreak::Outcome::Unknown);
    assert!(
        unknown.len() < 30 && refused.len() > 250,
        "{} unknown, {} refused",
        unknown.len(),
        refused.len()
    );
}

#[test]
fn a_peer_that_mixes_quick_requests_with_slow_ones_does_not_keep_the_reader() {
    static SLOW_RUNS: std::sync::atomic::AtomicUsize = std::sync::atomic::AtomicUsize::new(0);
    keep_to_one_core();
    let moody = Handler::inline(|request| {
        if request.body() == "slow" {
            thread::sleep(Duration::from_millis(2));
            SLOW_RUNS.fetch_add(1, Relaxed);
        }
        Ok(Bytes::new())
    });
    let builder = || Endpoint::builder().keys(Key::from([7; 32])).handle("moody", moody.clone());
    let [server, flood, other] = [(); 3].map(|()| builder().bind("127.0.0.1:0").unwrap());
    let call = |caller: &Endpoint| caller.call(server.address(), "moody", "quick").wait().unwrap();
    (0..50).for_each(|_| _ = [&flood, &other].map(call));
    let _step = flood.step((0..1_400).map(|nth| (server.address(), "moody", ["quick", "slow"][nth % 2])));
    for _ in 0..10 {
        thread::sleep(Duration::from_millis(10));
        let (before, _, after) = (SLOW_RUNS.load(Relaxed), call(&other), SLOW_RUNS.load(Relaxed));
        assert!(after - before < 200, "{} slow requests went first", after - before);
    }
}

/// The wait is counted in requests, so that a slow host does not lengthen it.
#[test]
fn a_flood_from_many_addresses_delays_another_caller_by_few_requests() {
    static RUNS: std::sync::atomic::AtomicUsize = std::sync::atomic::AtomicUsize::new(0);
    const ADDRESSES: usize = 40;
    let builder = || Endpoint::builder().keys(Key::from([7; 32])).lane_threads(1);
    let slow = Handler::inline(|_| {
        thread::sleep(Duration::from_millis(1));
        RUNS.fetch_add(1, Relaxed);
        Ok(Bytes::new())
    });
    // On one core it has one serving partition, which all of the addresses share.
    let server = thread::spawn(move || {
        keep_to_one_core();
        builder().handle("slow", slow).bind("127.0.0.1:0").unwrap()
    });
    let server = server.join().unwrap();
    let hogs = Vec::from_iter((0..ADDRESSES).map(|_| builder().bind("127.0.0.1:0").unwrap()));
    let (other, is_over) = (builder().bind("127.0.0.1:0").unwrap(), AtomicBool::new(false));
    let waits = thread::scope(|scope| {
        for hog in &hogs {
            scope.spawn(|| {
                let call = || hog.call(server.address(), "slow", vec![0; 4_000]);
                let mut open = VecDeque::from_iter((0..5_000 / ADDRESSES).map(|_| call()));
                while !is_over.load(Relaxed) {
                    if open.pop_front().unwrap().wait().is_err() {
                        thread::sleep(Duration::from_millis(1));
                    }
                    open.push_back(call());
                }
            });
        }
        let waits = Vec::from_iter((0..15).map(|_| {
            thread::sleep(Duration::from_millis(100));
            let before = RUNS.load(Relaxed);
            let result = other.call(server.address(), "slow", "").wait();
            result.map(|_| RUNS.load(Relaxed) - before).map_err(|error| error.failure)
        }));
        is_over.store(true, Relaxed);
        waits
    });
    // A few may be long because this thread lost its core.
    let long = waits.iter().filter(|wait| !wait.as_ref().is_ok_and(|&wait| wait < 250));
    assert!(long.count() <= 3, "{waits:?}");
}
