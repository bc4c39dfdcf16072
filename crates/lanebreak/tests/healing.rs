//! A file of its own, because it keeps two cores busy and cuts its own network.

use std::process::Command;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use lanebreak::{Endpoint, Handler, Key};
use lanebreak_test_support::{in_own_network, skip};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const TIMEOUTS_MS: [u64; 4] = [1_900, 1_900, 1_900, 20];
const SLACK_MS: u64 = 100;
const CUT: &str =
    "add table inet cut; add chain inet cut in { type filter hook input priority 0; policy drop; }";

static LATEST_CALL_MS: AtomicU64 = AtomicU64::new(0);
static LATEST_TIMER_MS: AtomicU64 = AtomicU64::new(0);

fn nft(rules: &str) -> bool {
    Command::new("nft").arg(rules).status().is_ok_and(|status| status.success())
}

/// Keeps this thread, and those that it starts, to two cores that have two busy loops each.
fn crowd_two_cores() {
    let (allowed, mut two) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).take(2).for_each(|core| two.set(core));
    sched_setaffinity(None, &two).unwrap();
    for _ in 0..4 {
        thread::spawn(|| {
            loop {
                std::hint::spin_loop()
            }
        });
    }
}

fn record_lateness(latest_ms: &AtomicU64, began: Instant, timeout_ms: u64) {
    latest_ms.fetch_max((began.elapsed().as_millis() as u64).saturating_sub(timeout_ms), Relaxed);
}

#[test]
fn a_busy_callers_calls_end_in_time_when_a_partition_heals() {
    in_own_network(call_through_two_partitions);
}

/// Makes 25,000 calls a second, and is cut off twice for 2.6 s.
fn call_through_two_partitions() {
    if !nft("list tables") {
        return skip("it needs nft");
    }
    let builder = || Endpoint::builder().keys(Key::from([7; 32]));
    let echo = Handler::blocking(|request| Ok(request.into_body()));
    let servers = [(); 3].map(|()| builder().handle("echo", echo.clone()).bind("127.0.0.1:0").unwrap());
    let peers = servers.each_ref().map(Endpoint::address);
    let faults = thread::spawn(|| {
        for _ in 0..2 {
            thread::sleep(Duration::from_millis(500));
            assert!(nft(CUT));
            thread::sleep(Duration::from_millis(2_600));
            assert!(nft("delete table inet cut"));
            thread::sleep(Duration::from_millis(1_200));
        }
    });

    crowd_two_cores();
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build().unwrap();
    let caller = builder().bind("127.0.0.1:0").unwrap();
    let mut due = Instant::now();
    for timeout_ms in TIMEOUTS_MS.into_iter().cycle().take_while(|_| !faults.is_finished()) {
        let caller = caller.with_timeout(Duration::from_millis(timeout_ms));
        runtime.spawn(async move {
            let began = Instant::now();
            caller.step((0..50).map(|nth| (peers[nth % peers.len()], "echo", vec![7; 1_000]))).await;
            record_lateness(&LATEST_CALL_MS, began, timeout_ms);
        });
        due += Duration::from_millis(2);
        let began = Instant::now();
        thread::sleep(due.saturating_duration_since(began));
        record_lateness(&LATEST_TIMER_MS, began, 2);
    }
    faults.join().unwrap();
    let (call_ms, timer_ms) = (LATEST_CALL_MS.load(Relaxed), LATEST_TIMER_MS.load(Relaxed));
    eprintln!("LATE {call_ms} {timer_ms}");
    assert!(
        call_ms <= SLACK_MS + timer_ms,
        "a call ended {call_ms} ms late, and a plain timer {timer_ms} ms"
    );
}
