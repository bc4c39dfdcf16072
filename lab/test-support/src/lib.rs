//! What the tests of every crate share: the marks of open bugs, ways to run one test apart from the others, a stopwatch, and a slow relay.
//!
//! An open bug is named as its file in `journal/` is, without `.md`. Its test asserts the right behaviour, so that
//! whoever mends the bug only takes the mark away.

#[cfg(feature = "certificates")]
pub mod certificates;
mod stopwatch;

use std::any::Any;
use std::fmt::Debug;
use std::io::{Read, Seek, Write};
use std::net::{SocketAddr, UdpSocket};
use std::ops::RangeInclusive;
use std::panic::{self, AssertUnwindSafe};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, io, thread};

pub use stopwatch::Stopwatch;

/// Set in a process that was started for one test.
const APART: &str = "LANEBREAK_TEST_APART";
/// Set in a process that was started for one of a test's cases, to the case's name.
const CASE: &str = "LANEBREAK_TEST_CASE";
const UNSHARE: [&str; 7] =
    ["unshare", "--net", "--mount", "sh", "-c", "ip link set lo up && exec \"$@\"", "-"];
/// A test in its own process is killed after this long, with all that it has started.
const LIMIT_SECONDS: &str = "240";

/// Runs the deterministic test of an open bug. It must fail, and with a message that contains `reason`.
pub fn expect_failure(bug: &str, reason: &str, test: impl FnOnce()) {
    let Err(panic) = panic::catch_unwind(AssertUnwindSafe(test)) else {
        panic!(
            "{bug} no longer shows: make this an ordinary test, and close the bug as CONTRIBUTING.md says"
        );
    };
    let message = message_of(&panic);
    assert!(message.contains(reason), "{bug} should fail with {reason:?}, but failed with {message:?}");
    report("EXPECTED FAILURE", bug);
}

fn message_of(panic: &Box<dyn Any + Send>) -> &str {
    panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied()).unwrap_or_default()
}

/// Marks an open bug that makes a `figure` too large. Its `limits` are the most that would be right, and a ceiling that keeps the
/// bug from growing, or from hiding another.
#[track_caller]
pub fn expect_excess<T: PartialOrd + Debug>(bug: &str, what: &str, figure: T, limits: RangeInclusive<T>) {
    let (right, ceiling) = limits.into_inner();
    assert!(figure <= ceiling, "{figure:?} {what}, but {bug} explains at most {ceiling:?}");
    expect_failure(bug, what, || assert!(figure <= right, "{figure:?} {what}"));
}

/// Runs a test in a process of its own: one that measures or limits the whole process, or could abort it.
pub fn in_own_process(test: impl FnOnce()) {
    if is_apart() {
        return test();
    }
    run_again(&[], None).unwrap_or_else(|output| panic!("{output}"));
}

/// Whether a child of `fork` gets through `work` within 20 s. Use it [`in_own_process`], where no other test holds a lock.
#[allow(unsafe_code)]
pub fn forked_child_finishes(work: impl FnOnce()) -> bool {
    let mut status = 0;
    // SAFETY: the child runs only `work`, and ends without returning.
    unsafe {
        let child = libc::fork();
        if child == 0 {
            libc::alarm(20);
            libc::_exit(panic::catch_unwind(AssertUnwindSafe(work)).is_err().into());
        }
        child > 0 && libc::waitpid(child, &mut status, 0) == child && status == 0
    }
}

/// As [`forked_child_finishes`], but the child is the first process of a new PID namespace, so its id is 1. That needs root.
#[allow(unsafe_code)]
pub fn first_process_finishes(work: impl FnOnce()) -> bool {
    // A process whose children go to another namespace can start no thread, so one is made for the purpose.
    forked_child_finishes(|| {
        // SAFETY: it takes no pointer.
        assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWPID) }, 0);
        assert!(forked_child_finishes(work));
    })
}

/// Runs a test in a process with its own mounts and its own network, which has only loopback. That needs root.
pub fn in_own_network(test: impl FnOnce()) {
    if env::var(APART).is_ok_and(|wrapper| wrapper == UNSHARE[0]) {
        return test();
    }
    if can_unshare() {
        run_again(&UNSHARE, None).unwrap_or_else(|output| panic!("{output}"));
    }
}

/// Runs a test's named cases at the same time, each as [`in_own_network`] would, and after `prepare`. In one process,
/// a case that starts hundreds of threads on busy cores holds up every other's allocations, for a second or more.
pub fn side_by_side(prepare: fn(), cases: &[(&str, fn())]) {
    if let Ok(wanted) = env::var(CASE) {
        prepare();
        return cases.iter().find(|(name, _)| *name == wanted).expect("it is one of the cases").1();
    }
    if !can_unshare() {
        return;
    }
    let results: Vec<_> = thread::scope(|scope| {
        let start = |&(name, _): &(_, _)| {
            let run = move || (name, run_again(&UNSHARE, Some(name)));
            thread::Builder::new().name(test_name()).spawn_scoped(scope, run).unwrap()
        };
        Vec::from_iter(cases.iter().map(start)).into_iter().map(|case| case.join().unwrap()).collect()
    });
    let failures =
        results.into_iter().filter_map(|(name, result)| Some(format!("{name}: {}\n", result.err()?)));
    let failures = String::from_iter(failures);
    assert!(failures.is_empty(), "{failures}");
}

/// If not, it says that the test is skipped.
fn can_unshare() -> bool {
    let probe = Command::new(UNSHARE[0]).args(&UNSHARE[1..]).arg("true").stderr(Stdio::null()).status();
    let can = probe.is_ok_and(|status| status.success());
    if !can {
        skip("it needs root, to make a network of its own");
    }
    can
}

/// Says that this test is left out, and why, even when its output is captured.
pub fn skip(why: &str) {
    report("SKIPPED", why);
}

fn report(verdict: &str, detail: &str) {
    let line = format!("{verdict}: {}: {detail}\n", test_name());
    let _ = io::stderr().write_all(line.as_bytes());
}

fn is_apart() -> bool {
    env::var_os(APART).is_some()
}

/// The test harness names each test's thread after the test.
fn test_name() -> String {
    thread::current().name().expect("this runs on a test's own thread").to_owned()
}

/// Runs the current test in a new process, started through `wrapper`. The error is all that it printed.
fn run_again(wrapper: &[&str], case: Option<&str>) -> Result<(), String> {
    // A file, since a pipe would stay open for as long as any process that the test left behind.
    let mut log = tempfile::tempfile().unwrap();
    let status = Command::new("timeout")
        .args(["--signal=KILL", LIMIT_SECONDS])
        .args(wrapper)
        .arg(env::current_exe().unwrap())
        .args(["--exact", &test_name(), "--nocapture", "--include-ignored"])
        .env(APART, wrapper.first().unwrap_or(&"process"))
        .envs(case.map(|case| (CASE, case)))
        .stdin(Stdio::null())
        .stdout(log.try_clone().unwrap())
        .stderr(log.try_clone().unwrap())
        .status()
        .unwrap();
    let mut output = Vec::new();
    log.rewind().and_then(|()| log.read_to_end(&mut output)).unwrap();
    let output = String::from_utf8_lossy(&output);
    for (_, why) in output.lines().filter_map(|line| line.split_once("SKIPPED: ")?.1.split_once(": ")) {
        skip(why);
    }
    if status.success() && output.contains("running 1 test") {
        Ok(())
    } else {
        Err(format!("{output}\nthe test's own process ended with {status}"))
    }
}

/// As [`UdpSocket::recv_from`]. With a timeout, that fails if the process is stopped and continued. This fails only once the time is up.
pub fn receive(socket: &UdpSocket, packet: &mut [u8]) -> io::Result<(usize, SocketAddr)> {
    let (began, timeout) = (Instant::now(), socket.read_timeout()?.unwrap_or(Duration::MAX));
    loop {
        match socket.recv_from(packet) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted && began.elapsed() < timeout => {}
            result => return result,
        }
    }
}

/// A request of this many bytes fits in one packet, and no other packet of a call is as long.
pub const HELD_BYTES: usize = 600;

/// Carries one caller's express lane to `server`, as far as a request of [`HELD_BYTES`]. That comes `late`, and nothing after it.
pub fn hold_a_request(relay: UdpSocket, server: SocketAddr, late: Duration) {
    relay.set_read_timeout(Some(Duration::from_secs(3))).expect("the timeout is not zero");
    thread::spawn(move || {
        let (mut packet, mut caller) = ([0; 2_000], server);
        while let Ok((length, from)) = receive(&relay, &mut packet) {
            if length >= HELD_BYTES {
                thread::sleep(late);
                return drop(relay.send_to(&packet[..length], server));
            }
            caller = if from == server { caller } else { from };
            _ = relay.send_to(&packet[..length], if from == server { caller } else { server });
        }
    });
}

#[cfg(test)]
mod lib_tests;
