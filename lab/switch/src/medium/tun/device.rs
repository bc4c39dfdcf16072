//! The switch's end of a TUN device. Everything here acts in the calling thread's network namespace.
#![allow(unsafe_code)]

use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::net::UnixDatagram;

use libc::{TUN_F_CSUM, TUN_F_TSO_ECN, TUN_F_TSO4, TUN_F_USO4, TUN_F_USO6};
use nix::errno::Errno;

/// Adds a queue to the device `name`. Reads and writes on it are whole [frames](super::frame), and never block.
pub(super) fn attach(name: &str) -> io::Result<File> {
    let queue = File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    let mut request = request_about(name);
    request.ifr_ifru.ifru_flags =
        (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_MULTI_QUEUE | libc::IFF_VNET_HDR) as _;
    // SAFETY: this command reads and writes one `ifreq`.
    Errno::result(unsafe { libc::ioctl(queue.as_raw_fd(), libc::TUNSETIFF, &mut request) })?;
    let offload = |features: libc::c_uint| {
        // SAFETY: this command takes its argument by value.
        Errno::result(unsafe {
            libc::ioctl(queue.as_raw_fd(), libc::TUNSETOFFLOAD, libc::c_ulong::from(features))
        })
    };
    // Before Linux 6.2 a TUN device takes TCP batches only, and the kernel splits those of UDP.
    let tcp = TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO_ECN;
    offload(tcp | TUN_F_USO4 | TUN_F_USO6).or_else(|_| offload(tcp))?;
    settle_link(name)?;
    Ok(queue)
}

/// The first queue gives a device its carrier, but the device drops what hosts send until a kernel worker has
/// noticed. Asking for the link's state does that work at once, since Linux 6.8.
fn settle_link(name: &str) -> io::Result<()> {
    const ETHTOOL_GLINK: u32 = 10;
    let (socket, mut request, mut command_and_state) =
        (UnixDatagram::unbound()?, request_about(name), [ETHTOOL_GLINK, 0]);
    request.ifr_ifru.ifru_data = command_and_state.as_mut_ptr().cast();
    // SAFETY: this command reads one `ifreq`, and reads and writes the two words that it points to.
    Errno::result(unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL as _, &mut request) })?;
    Ok(())
}

fn request_about(name: &str) -> libc::ifreq {
    // SAFETY: a request holds only integers and raw pointers.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    request.ifr_name.iter_mut().zip(name.bytes()).for_each(|(to, from)| *to = from as _);
    request
}

/// Counts the batches that a device drops because the switch has not read it in time.
pub(super) struct DropCounter {
    name: &'static str,
    /// Goes on showing the namespace that it was opened in.
    table: File,
    before: u64,
}

impl DropCounter {
    pub(super) fn open(name: &'static str) -> io::Result<Self> {
        let mut counter = Self { name, table: File::open("/proc/thread-self/net/dev")?, before: 0 };
        counter.before = counter.read().unwrap_or(0);
        Ok(counter)
    }

    /// The drops since the counter was opened.
    pub(super) fn read(&self) -> Option<u64> {
        const TRANSMIT_DROPS_COLUMN: usize = 11;
        let (mut table, mut text) = (&self.table, String::new());
        table.rewind().and_then(|()| table.read_to_string(&mut text)).ok()?;
        let row =
            text.lines().find_map(|line| line.trim_start().strip_prefix(self.name)?.strip_prefix(':'))?;
        row.split_whitespace().nth(TRANSMIT_DROPS_COLUMN)?.parse::<u64>().ok()?.checked_sub(self.before)
    }
}
