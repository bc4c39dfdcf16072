//! `socket_buffer_bytes`, imposed from outside the host's program, which sets nothing and is told nothing.
//!
//! `net.core.rmem_max` and `wmem_max` belong to the whole machine, so the lab leaves them alone. Instead a seccomp
//! filter hands each `setsockopt` of a buffer's size to a thread of the same process, which sets the lesser of the
//! request and the limit, as the kernel would have. TCP sizes its own buffers, within limits that each namespace has.

use std::os::fd::RawFd;
use std::sync::mpsc;
use std::{fs, io, mem, thread};

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W, c_int, seccomp_data, sock_filter};

/// The most that this machine lets a socket ask for, to receive and to send.
pub fn of_machine() -> [u64; 2] {
    let read = |name| fs::read_to_string(format!("/proc/sys/net/core/{name}")).ok()?.trim().parse().ok();
    ["rmem_max", "wmem_max"].map(|name| read(name).unwrap_or(u64::MAX))
}

/// Limits TCP's buffers in the calling thread's namespace. The kernel doubles what a socket asks for, to allow for its
/// own overhead, and these settings are in the doubled terms.
pub fn impose_on_tcp(bytes: u64) -> io::Result<()> {
    ["/proc/sys/net/ipv4/tcp_rmem", "/proc/sys/net/ipv4/tcp_wmem"].into_iter().try_for_each(|path| {
        let text = fs::read_to_string(path)?;
        let sizes = text.split_whitespace().filter_map(|size| size.parse::<u64>().ok());
        fs::write(
            path,
            Vec::from_iter(sizes.map(|size| size.min(bytes.saturating_mul(2)).to_string())).join(" "),
        )
    })
}

/// Limits what the calling thread, and those that it starts later, get when they ask for a buffer.
pub fn impose(bytes: u64) -> io::Result<()> {
    if of_machine().iter().all(|&most| most <= bytes) {
        return Ok(());
    }
    let most = c_int::try_from(bytes).unwrap_or(c_int::MAX);
    // Started first, so that the filter does not apply to it.
    let (give, take) = mpsc::channel();
    thread::Builder::new().name("socket limit".into()).spawn(move || {
        if let Ok(listener) = take.recv() {
            loop {
                answer_one(listener, most);
            }
        }
    })?;
    let listener = install_filter().map_err(|error| {
        io::Error::new(
            error.kind(),
            format!("socket_buffer_bytes needs seccomp's user notification: {error}"),
        )
    })?;
    give.send(listener).map_err(io::Error::other)
}

#[allow(unsafe_code)]
fn install_filter() -> io::Result<RawFd> {
    let op = |code: u32, k: u32, jt, jf| sock_filter { code: code as u16, jt, jf, k };
    let load = |offset: usize| op(BPF_LD | BPF_W | BPF_ABS, offset as u32, 0, 0);
    let low_half = if cfg!(target_endian = "big") { 4 } else { 0 };
    let argument = |nth: usize| load(mem::offset_of!(seccomp_data, args) + 8 * nth + low_half);
    let if_equal =
        |value: c_int, then_skip, else_skip| op(BPF_JMP | BPF_JEQ, value as u32, then_skip, else_skip);
    let mut filter = [
        load(mem::offset_of!(seccomp_data, nr)),
        if_equal(libc::SYS_setsockopt as c_int, 0, 6),
        argument(1),
        if_equal(libc::SOL_SOCKET, 0, 4),
        argument(2),
        if_equal(libc::SO_RCVBUF, 1, 0),
        if_equal(libc::SO_SNDBUF, 0, 1),
        op(BPF_RET, libc::SECCOMP_RET_USER_NOTIF, 0, 0),
        op(BPF_RET, libc::SECCOMP_RET_ALLOW, 0, 0),
    ];
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    // Without the second flag some kernels would slow the process with defences against speculation.
    let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    rustix::thread::set_no_new_privs(true)?;
    // SAFETY: `program` and the filter that it points at outlive the call, which only reads them.
    match unsafe {
        libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &raw const program)
    } {
        ..0 => Err(io::Error::last_os_error()),
        listener => Ok(listener as RawFd),
    }
}

/// A call that a signal interrupts meanwhile is made again, so failing to take or to answer it is no matter.
#[allow(unsafe_code)]
fn answer_one(listener: RawFd, most: c_int) {
    // SAFETY: each `ioctl` is given the structure that its command names. The caller is a thread of this process
    // that is waiting in `setsockopt`, so its pointer is to an integer that is still there.
    unsafe {
        let mut call: libc::seccomp_notif = mem::zeroed();
        if libc::ioctl(listener, libc::SECCOMP_IOCTL_NOTIF_RECV, &raw mut call) != 0 {
            return;
        }
        let [socket, level, option, asked, length, _] = call.data.args;
        let granted = (asked as *const c_int).read_unaligned().min(most);
        let value = (&raw const granted).cast();
        let error =
            match libc::setsockopt(socket as c_int, level as c_int, option as c_int, value, length as _) {
                0 => 0,
                _ => -io::Error::last_os_error().raw_os_error().unwrap_or(libc::EINVAL),
            };
        let mut answer = libc::seccomp_notif_resp { id: call.id, val: 0, error, flags: 0 };
        libc::ioctl(listener, libc::SECCOMP_IOCTL_NOTIF_SEND, &raw mut answer);
    }
}

#[cfg(test)]
#[path = "socket_limit_tests.rs"]
mod tests;
