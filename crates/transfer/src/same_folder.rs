//! Makes the kernel refuse a rename from one folder into another, which no flag of `rename` does.
//!
//! Landlock forbids that to any thread that has a ruleset, whatever the rules. So the rename gets a thread of its own.

use std::os::fd::{FromRawFd, OwnedFd};
use std::thread;

/// Runs `rename`, in which a move between folders fails with `EXDEV` if this host can see to that.
pub(crate) fn within_one_folder<T: Send>(rename: impl Fn() -> T + Sync) -> T {
    thread::scope(|scope| {
        let confined = || {
            confine_this_thread();
            rename()
        };
        match thread::Builder::new().name("lb-rename".into()).spawn_scoped(scope, confined) {
            Ok(thread) => thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
            Err(_) => rename(),
        }
    })
}

/// Returns whether it could.
#[allow(unsafe_code)]
pub(crate) fn confine_this_thread() -> bool {
    // A ruleset must forbid something else too. This is the making of block devices.
    const FORBIDDEN: u64 = 1 << 11;
    let [no, yes]: [libc::c_ulong; 2] = [0, 1];
    // SAFETY: the one pointer is to a value of the stated size, and the descriptor is new. Other threads are unaffected.
    unsafe {
        // A filter may kill the process for a call that it does not know, as systemd's do.
        if libc::prctl(libc::PR_GET_SECCOMP) != 0
            || libc::prctl(libc::PR_SET_NO_NEW_PRIVS, yes, no, no, no) != 0
        {
            return false;
        }
        let ruleset = libc::syscall(libc::SYS_landlock_create_ruleset, &FORBIDDEN, size_of::<u64>(), no);
        let _to_close = (ruleset >= 0).then(|| OwnedFd::from_raw_fd(ruleset as i32));
        ruleset >= 0 && libc::syscall(libc::SYS_landlock_restrict_self, ruleset, no) == 0
    }
}
