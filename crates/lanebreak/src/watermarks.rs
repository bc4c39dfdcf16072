//! Where an endpoint keeps its sessions' watermarks: in a file that the next endpoint at its address takes over (rule S8).

use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, UNIX_EPOCH};

use lanebreak_proto::{LastingMemory, VERSION, Watermarks};
use lanebreak_udp::LastingFile;

/// The inode of the host's own IPC namespace. Container runtimes give each other one a `/dev/shm` of its own.
const HOSTS_IPC_NAMESPACE: u64 = 0xefff_ffff;

struct InFile {
    file: LastingFile,
    is_the_hosts: bool,
}

impl InFile {
    fn take(address: SocketAddr) -> io::Result<Self> {
        let namespace = |kind| std::fs::metadata(format!("/proc/thread-self/ns/{kind}")).map(|it| it.ino());
        let folder = format!("/dev/shm/lanebreak-{}-watermarks", rustix::process::geteuid().as_raw());
        let file = LastingFile::take(folder.as_ref(), &format!("{VERSION}-{}-{address}", namespace("net")?))?;
        Ok(Self { file, is_the_hosts: namespace("ipc")? == HOSTS_IPC_NAMESPACE })
    }
}

impl LastingMemory for InFile {
    fn is_the_hosts(&self) -> bool {
        self.is_the_hosts
    }

    fn clock(&self) -> Option<Duration> {
        UNIX_EPOCH.elapsed().ok()
    }

    fn words(&self) -> usize {
        self.file.words()
    }

    fn grow(&self) {
        _ = self.file.grow().inspect_err(warn);
    }

    fn load(&self, word: usize) -> u64 {
        self.file.load(word)
    }

    fn store(&self, word: usize, value: u64) {
        self.file.store(word, value);
    }
}

/// The watermarks of the endpoint that this thread has just bound to `address`.
pub(crate) fn take_over(address: SocketAddr) -> Option<Arc<Watermarks>> {
    InFile::take(address).inspect_err(warn).ok().map(|file| Watermarks::new(Arc::new(file)))
}

fn warn(error: &io::Error) {
    static WARNED: AtomicBool = AtomicBool::new(false);
    if !WARNED.swap(true, Relaxed) {
        tracing::warn!(
            target: "lanebreak",
            "falling back to a handshake after each silence, and to more unknown outcomes after a crash: \
             let this process write to /dev/shm ({error})"
        );
    }
}
