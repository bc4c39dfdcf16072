//! What an endpoint must not spend. A file of its own, because these look at the whole process.

use std::alloc::System;
use std::net::UdpSocket;
use std::process::Command;
use std::time::Duration;

use lanebreak::{Bytes, Endpoint, Handler, Key};
use lanebreak_test_support::{expect_excess, in_own_process};
use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

/// The time that all of this process's threads have spent running.
fn cpu_time() -> Duration {
    let threads = std::fs::read_dir("/proc/self/task").unwrap();
    let stats =
        threads.filter_map(|thread| std::fs::read_to_string(thread.ok()?.path().join("schedstat")).ok());
    stats.map(|stat| Duration::from_nanos(stat.split(' ').next().unwrap().parse().unwrap())).sum()
}

#[test]
fn a_short_call_allocates_once_at_each_end_and_an_idle_endpoint_sleeps() {
    let builder = || Endpoint::builder().keys(Key::from([7; 32]));
    let server = builder()
        .handle("inline", Handler::inline(|request| Ok(request.into_body())))
        .handle(
            "deferred",
            Handler::deferred(|request, responder| responder.respond(Ok(request.into_body()))),
        )
        .bind("127.0.0.1:0")
        .unwrap();
    let client = builder().bind("127.0.0.1:0").unwrap();
    // Measuring latencies must not allocate.
    let _metrics = (server.metrics(), client.metrics());
    let calls = |count| {
        for i in 0..count {
            let request = Bytes::from_static(&[5; 2_048]).slice(..[100, 512, 2_048][i % 3]);
            client.call(server.address(), ["inline", "deferred"][i % 2], request).wait().unwrap();
        }
    };
    calls(2_000);
    let region = Region::new(ALLOCATOR);
    calls(10_000);
    // The call's slot and the request's cancellation, and now and then a block of a queue.
    let allocations = region.change().allocations + region.change().reallocations;
    assert!(allocations < 22_000, "{allocations}");

    let before = cpu_time();
    std::thread::sleep(Duration::from_secs(1));
    assert!(cpu_time() - before < Duration::from_millis(10), "{:?}", cpu_time() - before);
}

/// P2. A process that wakes has all of its overdue calls to end before the last is told, so each must take next to no work.
#[test]
fn ending_the_calls_that_a_pause_has_made_overdue_allocates_next_to_nothing() {
    const CALLS: usize = 12_000;
    in_own_process(|| {
        let silent = Vec::from_iter((0..12).map(|_| UdpSocket::bind("127.0.0.1:0").unwrap()));
        let peers = Vec::from_iter(silent.iter().map(|socket| socket.local_addr().unwrap()));
        let client = Endpoint::builder().keys(Key::from([7; 32])).bind("127.0.0.1:0").unwrap();
        let calls = Vec::from_iter((0..CALLS).map(|nth| client.call(peers[nth % 12], "get", "")));
        std::thread::sleep(Duration::from_millis(200));
        let mut pause = Command::new("sh");
        pause.args(["-c", "kill -STOP $PPID; sleep 2; kill -CONT $PPID"]);
        let region = Region::new(ALLOCATOR);
        assert!(pause.status().unwrap().success());
        calls.into_iter().for_each(|call| _ = call.wait().unwrap_err());
        let uses = region.change().allocations + region.change().deallocations;
        // Each call's slot has to be freed.
        let bug = "bug-overdue-calls-end-slowly-after-a-pause";
        expect_excess(bug, "uses of the allocator", uses, CALLS * 3 / 2..=CALLS * 10);
    });
}
