//! A file of its own, because it keeps two cores busy and cuts its own network.

use std::process::Command;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use lanebreak::{Endpoint, Handler, Key};
use lanebreak_test_support::{in_own_network, skip};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const TIMEOUTS_MS: [u64; 4] = [1_900, 1_900, 1_900, 20];
const SLACK_MS: u64 = 100;
const CUT: &str =
    "add table inet cut; add chain inet cut in { type filter hook input priority 0; policy drop; }";

/// Readings of [`stolen_ms`], with the times before and after each.
static STOLEN: Mutex<Vec<(Instant, Vec<u64>, Instant)>> = Mutex::new(Vec::new());

fn nft(rules: &str) -> bool {
    Command::new("nft").arg(rules).status().is_ok_and(|status| status.success())
}

/// For how long a hypervisor has withheld each of these cores, as the kernel counts it: in whole hundredths of a second.
fn stolen_ms(cores: &[usize]) -> Vec<u64> {
    let stat = std::fs::read_to_string("/proc/stat").unwrap();
    let of =
        |core| stat.lines().find_map(|line| line.strip_prefix(&format!("cpu{core} "))?.split(' ').nth(7));
    cores.iter().map(|core| 10 * of(core).unwrap().parse::<u64>().unwrap()).collect()
}

/// Keeps this thread, and those that it starts, to two cores that have two busy loops each.
fn crowd_two_cores() {
    let (allowed, mut two) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).take(2));
    cores.iter().for_each(|&core| two.set(core));
    thread::spawn(move || {
        loop {
            let reading = (Instant::now(), stolen_ms(&cores), Instant::now());
            STOLEN.lock().unwrap().push(reading);
            thread::sleep(Duration::from_millis(10));
        }
    });
    sched_setaffinity(None, &two).unwrap();
    for _ in 0..4 {
        thread::spawn(|| {
            loop {
                std::hint::spin_loop()
            }
        });
    }
}

/// A call of a stopped process ends when the process wakes, so time in which either core was withheld does not count, for a
/// call or for the plain timer. That timer waits for a core once, and a busy runtime's task several times.
fn lateness_ms((due, ended): (Instant, Instant)) -> u64 {
    let readings = STOLEN.lock().unwrap();
    let within =
        Vec::from_iter(readings.iter().filter(|(before, _, after)| due <= *before && *after <= ended));
    let most = |pair: &[&(_, Vec<u64>, _)]| pair[0].1.iter().zip(&pair[1].1).map(|(was, is)| is - was).max();
    let stolen = within.windows(2).filter_map(most).sum();
    ((ended - due).as_millis() as u64).saturating_sub(stolen)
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
    let (mut due, mut sleeps) = (Instant::now(), Vec::new());
    let (overran, overruns) = std::sync::mpsc::channel();
    for timeout_ms in TIMEOUTS_MS.into_iter().cycle().take_while(|_| !faults.is_finished()) {
        let (caller, overran) = (caller.with_timeout(Duration::from_millis(timeout_ms)), overran.clone());
        runtime.spawn(async move {
            let began = Instant::now();
            caller.step((0..50).map(|nth| (peers[nth % peers.len()], "echo", vec![7; 1_000]))).await;
            let (due, ended) = (began + Duration::from_millis(timeout_ms), Instant::now());
            if ended > due {
                _ = overran.send((due, ended));
            }
        });
        due += Duration::from_millis(2);
        let began = Instant::now();
        thread::sleep(due.saturating_duration_since(began));
        sleeps.push((began + Duration::from_millis(2), Instant::now()));
    }
    faults.join().unwrap();
    let call_ms = overruns.try_iter().map(lateness_ms).max().expect("the cuts fail calls");
    let timer_ms = sleeps.into_iter().map(lateness_ms).max().unwrap();
    assert!(
        call_ms <= SLACK_MS + timer_ms,
        "a call ended {call_ms} ms late, and a plain timer {timer_ms} ms"
    );
}
