//! No process outlives the lab, or gives its secret away.

use std::process::{Child, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use lanebreak_workload::{Action, Fault, Host, MS, Outcome, Row, SECOND, Topology, US, Workload};
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::support::*;

/// The state and the parent of a process, unless it is gone.
fn status(pid: u32) -> Option<(char, u32)> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let mut fields = stat.rsplit_once(") ")?.1.split(' ');
    Some((fields.next()?.chars().next()?, fields.next()?.parse().ok()?))
}

fn children(lab: &Child) -> Vec<u32> {
    let pids =
        fs::read_dir("/proc").unwrap().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    pids.filter(|&pid| status(pid).is_some_and(|(_, parent)| parent == lab.id())).collect()
}

fn wait_until(what: &str, done: impl Fn() -> bool) {
    let began = Instant::now();
    while !done() {
        assert!(began.elapsed() < Duration::from_secs(30), "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(10));
    }
}

fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// A lab in mid-run with one host stopped, and its four hosts and two switches.
fn running_lab() -> (Folders, Child, Vec<u32>) {
    lab_during_pause(60 * SECOND, call(60_000, 1, 0))
}

fn lab_during_pause(pause_ns: u64, row: Row) -> (Folders, Child, Vec<u32>) {
    let faults = vec![Fault::outage(SECOND / 2, Action::Pause, 3, pause_ns)];
    let folders = Folders::new(&Workload { faults, ..workload([row]) });
    let lab = folders.lab().stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let is_stopped = |&pid: &u32| status(pid).is_some_and(|(state, _)| state == 'T');
    wait_until("a host is paused", || children(&lab).iter().any(is_stopped));
    let children = children(&lab);
    assert_eq!(children.len(), 6);
    (folders, lab, children)
}

#[test]
fn the_command_lines_that_any_user_can_read_hold_no_secret() {
    let (_folders, mut lab, children) = running_lab();
    let lines: Vec<_> =
        children.iter().map(|pid| fs::read_to_string(format!("/proc/{pid}/cmdline"))).collect();
    signal(lab.id(), Signal::INT);
    lab.wait().unwrap();
    for line in lines {
        assert_eq!(line.unwrap().split_once('\0').unwrap().1, "lab-child\0");
    }
}

#[test]
fn ctrl_c_ends_every_process_before_the_lab_exits() {
    let (_folders, mut lab, children) = running_lab();
    signal(lab.id(), Signal::INT);
    assert_eq!(lab.wait().unwrap().code(), Some(130));
    assert!(children.iter().all(|&pid| status(pid).is_none()));
}

#[test]
fn killing_the_lab_ends_every_process_even_a_stopped_one() {
    let (_folders, mut lab, children) = running_lab();
    signal(lab.id(), Signal::KILL);
    lab.wait().unwrap();
    wait_until("all are dead", || {
        children.iter().all(|&pid| status(pid).is_none_or(|(state, _)| state == 'Z'))
    });
}

#[test]
fn a_process_that_dies_unasked_fails_the_run() {
    let (_folders, mut lab, children) = running_lab();
    signal(children[0], Signal::KILL);
    assert_eq!(lab.wait().unwrap().code(), Some(1));
    assert!(children.iter().all(|&pid| status(pid).is_none()));
}

#[test]
fn a_call_that_does_not_end_fails_the_run_rather_than_hang_it() {
    let (_folders, mut lab, children) =
        lab_during_pause(SECOND, Row { service_ns: 60 * SECOND, ..call(0, 1, 0) });
    // The lab knows nothing of this, so to it the caller's timer simply never fires.
    children.iter().for_each(|&pid| signal(pid, Signal::STOP));
    assert_eq!(lab.wait().unwrap().code(), Some(1));
}

/// The whole scenario, with all of its hosts on four cores. How many calls fail depends on the machine, so the simulator's
/// `steady_pushes_among_hosts_that_are_short_of_cores_fail_no_call` counts them.
#[test]
fn steady_pushes_on_few_cores_are_whole_and_run_once() {
    let (allowed, mut four) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).take(4).for_each(|core| four.set(core));
    sched_setaffinity(None, &four).unwrap();
    let workload = lanebreak_workload::scenarios::find("starve").unwrap().build(1, 1.0);
    let folders = Folders::new(&workload);
    let history = Run::safe(&mut folders.lab(), &folders.out());
    assert!(history.calls.iter().any(|call| !call.outcome.is_error()));
    sched_setaffinity(None, &allowed).unwrap();
}

/// For 3 s host 0 pulls pages of 20 KB, 800 at a time, for 80% of 3 Gbit/s. Two messages of 48 MB have to pass them, and
/// it makes a step of 30 short calls every 8 ms. A slow machine cannot carry that, and may shed pages unsent (rule R8).
#[test]
fn a_flood_of_pages_beside_long_messages_does_not_collapse() {
    let mut workload =
        Workload::new(Topology { port_buffer_bytes: 500_000, ..Topology::new(1, 12, 3.0, 40.0) });
    let pull = |at_ns, from, bytes| Row::new(at_ns, Host(0), Host(from), 100, bytes);
    for start_ns in (200 * MS..3 * SECOND).step_by(53_333_333) {
        let page = |nth: u32| pull(start_ns + u64::from(nth) * 25 * US, 1 + nth % 5, 20_000);
        workload.trace.extend((0..800).map(page));
    }
    workload.trace.extend([400, 2_100].map(|ms| pull(ms * MS, 11, 48_000_000)));
    for step in 0..375 {
        let short = |nth: u32| Row { step: Some(step), ..pull(step as u64 * 8 * MS, 1 + nth % 11, 1_000) };
        workload.trace.extend((0..30).map(short));
    }
    workload.trace.sort_by_key(|row| row.start_ns);
    let folders = Folders::new(&workload);
    let run = Run::safe(folders.lab().arg("--warm"), &folders.out());
    let count = |outcome| run.calls.iter().filter(|call| call.outcome == outcome).count();
    let [finished, shed] = [Outcome::Ok, Outcome::NotExecuted].map(count);
    let wasted = run.calls.len() - finished - shed;
    println!("{finished} calls finished, {shed} were shed, and {wasted} failed otherwise");
    // The load leaves a fifth of the link's 3 s to spare. The simulator's `pages` has it on hosts of a known speed.
    run.watch.unless_stalled(ms(600), || {
        assert!(finished > shed && 50 * wasted < finished);
        let mut calls = workload.trace.iter().zip(&run.calls);
        assert!(calls.all(|(row, call)| !row.is_short() || !call.outcome.is_error()));
    });
}
