//! A network namespace without a name.
//!
//! It lasts while the process that made it holds it, or any process inside lives, and its devices go with it. So
//! nothing is left to clean up after a crash.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{panic, thread};

use nix::sched::{CloneFlags, setns, unshare};

/// How many namespaces are set up at a time.
const BUILDERS: usize = 8;

/// A network namespace, held open.
#[derive(Debug)]
pub struct Namespace(File);

impl Namespace {
    /// Makes one with no device but `lo`, and IPv4 alone.
    pub fn new() -> io::Result<Self> {
        on_a_thread(|| {
            unshare(CloneFlags::CLONE_NEWNET).map_err(|error| {
                let message =
                    format!("a network namespace needs root, or a user namespace (`unshare -Ur`): {error}");
                io::Error::new(io::Error::from(error).kind(), message)
            })?;
            // IPv6 would only send router solicitations. Not every kernel has it.
            let _ = fs::write("/proc/sys/net/ipv6/conf/default/disable_ipv6", "1");
            File::open("/proc/thread-self/ns/net").map(Self)
        })
    }

    /// Another hold on the same namespace.
    pub fn try_clone(&self) -> io::Result<Self> {
        self.0.try_clone().map(Self)
    }

    /// Calls `build` for each number below `count`, several at a time, since most of the work is waiting for iproute2.
    pub fn build_each<T: Send>(
        count: usize,
        build: impl Fn(usize) -> io::Result<T> + Sync,
    ) -> io::Result<Vec<T>> {
        let (numbers, build) = (Vec::from_iter(0..count), &build);
        thread::scope(|scope| {
            let builders: Vec<_> = numbers
                .chunks(count.div_ceil(BUILDERS).max(1))
                .map(|share| scope.spawn(move || Vec::from_iter(share.iter().copied().map(build))))
                .collect();
            builders.into_iter().flat_map(joined).collect()
        })
    }

    /// Where other processes find it, while this one lives.
    pub fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd()).into()
    }

    /// Moves the calling thread, and any that it starts later, into the namespace at `path`.
    pub fn enter(path: &Path) -> io::Result<()> {
        Ok(setns(File::open(path)?, CloneFlags::CLONE_NEWNET)?)
    }

    /// Does `work` inside, on a thread of its own. A socket that is opened there stays in the namespace.
    pub fn within<T: Send>(&self, work: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
        on_a_thread(|| {
            setns(&self.0, CloneFlags::CLONE_NEWNET)?;
            work()
        })
    }

    /// Has `program`, which is iproute2's `ip` or `tc`, carry out `commands` inside, one on each line.
    pub fn run(&self, program: &str, commands: &str) -> io::Result<()> {
        self.within(|| {
            // A child holds a copy of its parent's descriptors until it has started, which would keep the ports of
            // sockets that other threads close meanwhile. So this thread starts its child from an empty table.
            #[allow(unsafe_code)]
            // SAFETY: only this thread's view of the descriptors changes, and it uses none of them afterwards.
            unsafe {
                libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE)
            };
            run_batch(program, commands)
        })
    }
}

fn on_a_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| joined(scope.spawn(work)))
}

fn joined<T>(thread: thread::ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| panic::resume_unwind(panic))
}

/// Debian keeps `tc` off an ordinary user's path. Giving the child another `PATH` would make `Command` fork,
/// after which every thread of this process faults on each page that it writes.
fn locate(program: &str) -> PathBuf {
    let path = format!("{}:/usr/sbin:/sbin", std::env::var("PATH").as_deref().unwrap_or("/usr/bin:/bin"));
    let mut places = std::env::split_paths(&path).map(|folder| folder.join(program));
    places.find(|place| place.is_file()).unwrap_or_else(|| program.into())
}

fn run_batch(program: &str, commands: &str) -> io::Result<()> {
    let spawned = Command::new(locate(program))
        .args(["-batch", "-"])
        .stdin(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn();
    let mut child = spawned.map_err(|error| {
        io::Error::new(error.kind(), format!("`{program}`, from iproute2, is needed: {error}"))
    })?;
    // The program stops reading at a command that fails, and says more about it than a broken pipe does.
    let written = writeln!(child.stdin.take().expect("stdin is piped"), "{commands}");
    let output = child.wait_with_output()?;
    if output.status.success() {
        return written;
    }
    let said = String::from_utf8_lossy(&output.stderr);
    let (reason, line) = said.rsplit_once("Command failed -:").unwrap_or((&said, ""));
    let command = line.trim().parse().ok().and_then(|line: usize| commands.lines().nth(line - 1));
    Err(io::Error::other(format!("`{program} {}` failed: {}", command.unwrap_or("").trim(), reason.trim())))
}
