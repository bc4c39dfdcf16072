//! The lab's child processes. None outlives the lab, however it ends, even if it was stopped at the time.

use std::fs;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus};
use std::time::Duration;

use nix::sched::{CloneFlags, unshare};
use nix::sys::personality::{self, Persona};
use nix::time::clock_getcpuclockid;
use rustix::mount::{MountFlags, MountPropagationFlags, mount, mount_change};
use rustix::process::{Pid, Signal, getppid, kill_process, set_parent_process_death_signal};

/// A child that is killed and reaped when this is dropped.
#[derive(Debug)]
pub struct Process {
    child: Child,
}

impl Process {
    /// Starts the command, which must call [`die_with_parent`] first.
    ///
    /// The kernel ties the child to the calling *thread*, so that thread must last as long as the run.
    pub fn spawn(command: &mut Command) -> io::Result<Self> {
        // In a group of its own it misses the terminal's Ctrl-C, and the lab does not take that for a crash.
        Ok(Self { child: command.process_group(0).spawn()? })
    }

    /// Sends the signal, unless the process has ended.
    pub fn signal(&mut self, signal: Signal) {
        if self.exit_status().is_none() {
            // This cannot fail: an unreaped child keeps its id.
            let _ = kill_process(Pid::from_child(&self.child), signal);
        }
    }

    /// How the process ended, if it has.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    /// The processor time of all its threads so far, unless it has ended.
    pub fn cpu_ns(&self) -> Option<u64> {
        let clock = clock_getcpuclockid(nix::unistd::Pid::from_raw(self.child.id() as i32)).ok()?;
        Some(Duration::from(clock.now().ok()?).as_nanos() as u64)
    }

    /// The most memory that the process has had resident; 0 once it has ended.
    pub fn peak_rss_bytes(&self) -> u64 {
        peak_rss_bytes(self.child.id()).unwrap_or(0)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
        let _ = self.child.wait();
    }
}

/// The most memory that the process with this id has had resident.
pub fn peak_rss_bytes(pid: u32) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let field = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(field.trim().strip_suffix(" kB")?.parse::<u64>().ok()? * 1024)
}

/// Has the kernel kill this process when its parent, the lab with this id, ends.
pub fn die_with_parent(lab: u32) -> io::Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    if Pid::as_raw(getppid()) != lab as i32 {
        return Err(io::Error::other("the lab that started this process has ended"));
    }
    Ok(())
}

/// Gives this process an empty `/dev/shm` of its own, as a container has. Must come before any thread.
pub fn make_shared_memory_private() -> io::Result<()> {
    unshare(CloneFlags::CLONE_NEWNS)?;
    // Otherwise the mount would show in the machine's own namespace too.
    mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?;
    Ok(mount("tmpfs", "/dev/shm", "tmpfs", MountFlags::empty(), None)?)
}

/// Turns address randomisation off for the processes that this thread starts, where that is allowed.
///
/// Hosts that take turns on a core run the same code. At the same addresses, they share what the core's branch
/// predictors learn of it.
pub fn lay_out_children_alike() {
    let _ = personality::get().and_then(|persona| personality::set(persona | Persona::ADDR_NO_RANDOMIZE));
}

/// A thread that panicked alone would leave a host half alive, and its calls hanging.
pub fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
}
