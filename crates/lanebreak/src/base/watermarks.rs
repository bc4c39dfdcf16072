//! Where an endpoint keeps its sessions' watermarks: in files that the next endpoint at its address takes over (rule S8).
//!
//! Each serving partition has a file of its own, so that they share no lock. A session lies whole in one file, and a successor
//! concludes nothing from a session that it does not find. So a missing file costs only its own sessions' calls.

use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, UNIX_EPOCH};

use lanebreak_proto::driver::MAX_EXPRESS_PARTITIONS;
use lanebreak_proto::{LastingMemory, VERSION, Watermarks};
use lanebreak_udp::LastingFile;

struct InFile(LastingFile);

impl LastingMemory for InFile {
    fn clock(&self) -> Option<Duration> {
        UNIX_EPOCH.elapsed().ok()
    }

    fn words(&self) -> usize {
        self.0.words()
    }

    fn grow(&self) {
        _ = self.0.grow().inspect_err(warn);
    }

    fn load(&self, word: usize) -> u64 {
        self.0.load(word)
    }

    fn store(&self, word: usize, value: u64) {
        self.0.store(word, value);
    }
}

/// The watermarks of the endpoint that this thread has just bound to `address`, by serving partition. Those beyond its own
/// `partitions` are from a predecessor that had more.
pub(crate) fn take_over(
    address: SocketAddr,
    partitions: usize,
) -> [Option<Arc<Watermarks>>; MAX_EXPRESS_PARTITIONS] {
    let Ok(network) = std::fs::metadata("/proc/thread-self/ns/net").inspect_err(warn).map(|it| it.ino())
    else {
        return Default::default();
    };
    let folder =
        PathBuf::from(format!("/dev/shm/lanebreak-{}-watermarks", rustix::process::geteuid().as_raw()));
    let watermarks = std::array::from_fn(|partition| {
        let name = format!("{VERSION}.{partition}-{network}-{address}");
        if partition >= partitions && !folder.join(&name).exists() {
            return None;
        }
        let file = LastingFile::take(&folder, &name).inspect_err(warn).ok()?;
        Some(Watermarks::new(Arc::new(InFile(file))))
    });
    // A folder that gave no file may be somebody else's.
    if watermarks.iter().any(Option::is_some) {
        LastingFile::remove_abandoned(&folder);
    }
    watermarks
}

fn warn(error: &io::Error) {
    static WARNED: AtomicBool = AtomicBool::new(false);
    if !WARNED.swap(true, Relaxed) {
        let cause = match error.kind() {
            io::ErrorKind::Unsupported => "/dev/shm cannot keep watermarks",
            _ => "let this process write to /dev/shm",
        };
        tracing::warn!(target: "lanebreak", "falling back to more unknown outcomes after a crash: {cause} ({error})");
    }
}
