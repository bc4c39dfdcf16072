//! The threads that help to send a wide step.

use std::process::Command;
use std::sync::{Arc, Mutex};

use lanebreak_test_support::{in_own_network, skip};
use rustix::process::{getpriority_process, setpriority_process};
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity};

use super::*;

/// `None` once the thread has ended.
fn cores_of(thread: Pid) -> Option<Vec<usize>> {
    let cores = sched_getaffinity(Some(thread)).ok()?;
    Some((0..CpuSet::MAX_CPU).filter(|&core| cores.is_set(core)).collect())
}

/// Sends are shared only if they are slow. Each one here passes 1,000 rules of a firewall, so that they are slow on any machine.
fn slow_down_sends() -> bool {
    let chain = "add table ip t; add chain ip t c { type filter hook output priority 0; }";
    let rules = format!("{chain}{}", "; add rule ip t c counter".repeat(1_000));
    Command::new("nft").arg(rules).status().is_ok_and(|status| status.success())
}

#[test]
fn a_wide_step_starts_send_threads_on_separate_cores_and_the_close_ends_them() {
    in_own_network(|| {
        if !slow_down_sends() {
            return skip("it needs nft");
        }
        let started = Arc::new(Mutex::new(Vec::new()));
        let enlisted = started.clone();
        let caller = bind(builder().on_thread_start(move |_| {
            if std::thread::current().name() == Some("lb-send") {
                enlisted.lock().unwrap().push(gettid());
            }
        }));
        let server = echo_builder().bind("0.0.0.0:0").unwrap();
        let peer = |nth: usize| SocketAddr::from(([127, 0, 0, nth as u8], server.address().port()));
        let own = cores_of(gettid()).unwrap();
        let niceness = getpriority_process(None).unwrap();
        setpriority_process(None, 19).unwrap();
        // Lone calls teach the caller how long a send takes.
        (0..50).for_each(|_| _ = caller.call(peer(1), "echo", "").wait().unwrap());
        for _ in 0..20 {
            let replies = caller.step((1..255).map(|nth| (peer(nth), "echo", payload(nth)))).wait();
            assert!(replies.into_iter().map(Result::unwrap).eq((1..255).map(payload)));
        }
        let threads = || started.lock().unwrap().clone();
        let has_one_core = std::thread::available_parallelism().unwrap().get() == 1;
        eventually("send threads", || threads().is_empty() == has_one_core);
        eventually("separate shares of our cores", || {
            let mut cores = Vec::from_iter(threads().into_iter().filter_map(cores_of).flatten());
            cores.sort_unstable();
            cores.is_sorted_by(|a, b| a < b) && cores.iter().all(|core| own.contains(core))
        });
        assert_eq!(cores_of(gettid()), Some(own));
        let mut niceness_of_each = threads().into_iter().flat_map(|thread| getpriority_process(Some(thread)));
        assert!(niceness_of_each.all(|it| it == niceness), "they have inherited the stepping thread's");
        caller.close();
        eventually("their end", || threads().into_iter().all(|thread| cores_of(thread).is_none()));
    });
}

/// A goodbye that another thread had taken would be lost when the socket closes.
#[test]
fn a_closing_server_sends_all_of_its_goodbyes_itself() {
    let started = Arc::new(Mutex::new(Vec::new()));
    let enlisted = started.clone();
    let enlist = move |_| enlisted.lock().unwrap().extend(std::thread::current().name().map(String::from));
    let server = echo_builder().on_thread_start(enlist).bind("0.0.0.0:0").unwrap();
    let (caller, port) = (bind(builder()), server.address().port());
    for nth in 1..255 {
        caller.call(SocketAddr::from(([127, 0, 0, nth], port)), "echo", "").wait().unwrap();
    }
    let send_threads = || started.lock().unwrap().iter().filter(|&name| name == "lb-send").count();
    let before = send_threads();
    drop(server);
    eventually("the end of its threads", || Arc::strong_count(&started) == 1);
    assert_eq!(send_threads(), before);
}
