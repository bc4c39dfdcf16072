//! A child process that can be held, resumed or killed just before any change that it makes to a folder.

#![allow(unsafe_code)]

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};

use libc::{c_long, c_void, pid_t};

/// `PTRACE_GET_SYSCALL_INFO` fills in this much of a `struct ptrace_syscall_info` as a call begins.
#[repr(C)]
#[derive(Default)]
struct Call {
    /// Its lowest byte is 1 as a call begins.
    stage: u64,
    pointers: [u64; 2],
    number: u64,
    arguments: [u64; 6],
}

pub struct Child(pid_t);

impl Child {
    /// Runs `work` in a new process. This one must have no other thread.
    pub fn start(work: impl FnOnce() -> io::Result<()>) -> Self {
        // SAFETY: the caller has one thread, and the child never returns.
        unsafe {
            let child = libc::fork();
            assert!(child >= 0);
            if child == 0 {
                libc::_exit(catch_unwind(AssertUnwindSafe(work)).map_or(2, |result| result.is_err().into()));
            }
            Self(child)
        }
    }

    /// Holds `work` before its change number `step`, or before the rename of a file to "a" if there is no number.
    /// It gives `None` if `work` ends before that.
    pub fn hold(step: Option<usize>, work: impl FnOnce() -> io::Result<()>) -> Option<Self> {
        let child = Self::start(|| {
            Self(0).request(libc::PTRACE_TRACEME, 0, 0);
            // SAFETY: it takes no pointer.
            unsafe { libc::raise(libc::SIGSTOP) };
            work()
        });
        child.wait();
        child.request(libc::PTRACE_SETOPTIONS, 0, libc::PTRACE_O_TRACESYSGOOD as u64);
        let mut changes = 0..;
        loop {
            child.request(libc::PTRACE_SYSCALL, 0, 0);
            if !libc::WIFSTOPPED(child.wait()) {
                return None;
            }
            let mut call = Call::default();
            child.request(libc::PTRACE_GET_SYSCALL_INFO, size_of::<Call>() as u64, (&raw mut call) as u64);
            let is_named = |argument: usize, letter: u8| {
                child.request(libc::PTRACE_PEEKDATA, call.arguments[argument], 0) & 0xffff
                    == libc::c_long::from(letter)
            };
            let (is_a_change, is_the_rename) = match call.number as c_long {
                _ if call.stage & 0xff != 1 => (false, false),
                libc::SYS_renameat | libc::SYS_renameat2 => (true, is_named(3, b'a')),
                // To link to "." or to make it changes nothing.
                libc::SYS_linkat | libc::SYS_mkdirat => (!is_named(1, b'.'), false),
                libc::SYS_unlinkat | libc::SYS_fchmod => (true, false),
                _ => (false, false),
            };
            if step.map_or(is_the_rename, |step| is_a_change && changes.next() == Some(step)) {
                return Some(child);
            }
        }
    }

    /// Lets it go on, and returns whether its work succeeds.
    pub fn finish(self) -> bool {
        self.request(libc::PTRACE_DETACH, 0, 0);
        let status = self.wait();
        assert!(libc::WIFEXITED(status) && libc::WEXITSTATUS(status) < 2, "it has crashed");
        status == 0
    }

    pub fn kill(self) {
        // SAFETY: the process is our child, and has not been waited for.
        unsafe { libc::kill(self.0, libc::SIGKILL) };
        let status = self.wait();
        assert!(libc::WIFSIGNALED(status), "it had ended by itself");
    }

    fn wait(&self) -> i32 {
        let mut status = 0;
        // SAFETY: the pointer is to a local.
        assert_eq!(unsafe { libc::waitpid(self.0, &raw mut status, 0) }, self.0);
        status
    }

    fn request(&self, request: libc::c_uint, address: u64, data: u64) -> c_long {
        // SAFETY: the only request that writes here is given a `Call` and its size.
        unsafe { libc::ptrace(request, self.0, address as *mut c_void, data as *mut c_void) }
    }
}
