//! Whether an inlet has lately died at this address, with calls that its clients may now repeat.
//!
//! A client's library says `UNAVAILABLE` of each call on a connection that breaks, and a retry policy then sends it again. A retry
//! says that it is one, but not of which call. So after such a death none is made.
//!
//! Each inlet keeps a locked file in shared memory, which outlasts the restart of a container in its pod. It removes the file once
//! it has answered every call, so one that is there and not locked is that of an inlet that died.

use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;

use http::HeaderMap;
use tokio::time::{Instant, sleep};
use tonic::Status;

use crate::proxy::lock;
use crate::status;

const FOLDER: &str = "/dev/shm";
/// Only a policy's attempts have it: gRFC A6.
const RETRY_KEY: &str = "grpc-previous-rpc-attempts";
/// A retry may wait for its connection, which gRPC tries again after at most 144 s.
const RETRIES_COME_WITHIN: Duration = Duration::from_secs(150);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct Succession {
    own: Option<Mark>,
    predecessors: Mutex<Predecessors>,
}

#[derive(Debug)]
struct Mark {
    path: PathBuf,
    file: File,
}

#[derive(Debug, Default)]
struct Predecessors {
    /// Those that may still be draining.
    marks: Vec<Mark>,
    last_death: Option<Instant>,
}

impl Succession {
    /// For the inlet that has just bound `address`.
    pub fn begin(address: SocketAddr) -> io::Result<Self> {
        let network = fs::metadata("/proc/thread-self/ns/net")?.ino();
        Self::begin_in(Path::new(FOLDER), &format!("lanebreak-proxy-in-{network}-{address}-"))
    }

    fn begin_in(folder: &Path, prefix: &str) -> io::Result<Self> {
        let is_mark = |entry: &fs::DirEntry| {
            entry.file_name().to_string_lossy().starts_with(prefix)
                && entry.file_type().is_ok_and(|kind| kind.is_file())
        };
        let paths = fs::read_dir(folder)?.flatten().filter(is_mark).map(|entry| entry.path());
        let marks = paths.filter_map(|path| Some(Mark { file: File::open(&path).ok()?, path })).collect();
        let path =
            folder.join(format!("{prefix}{}", getrandom::u64().expect("the system has a random generator")));
        let file = File::create_new(&path)?;
        file.try_lock()?;
        Ok(Self {
            own: Some(Mark { path, file }),
            predecessors: Predecessors { marks, last_death: None }.into(),
        })
    }

    /// The status of a call that may repeat one which has run.
    pub fn refusal_of(&self, headers: &HeaderMap) -> Option<Status> {
        (headers.contains_key(RETRY_KEY) && self.follows_a_death()).then(|| {
            status::unknown("`proxy in` was killed lately, and an earlier attempt of this call may have run")
        })
    }

    /// Notes each death when it happens, and returns once no predecessor is left.
    pub async fn watch(&self) {
        while !lock(&self.predecessors).check().marks.is_empty() {
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// For an inlet that has answered every call. It leaves its mark if a dead one's retries may still come.
    pub fn end(&self) {
        if let Some(own) = self.own.as_ref().filter(|_| !self.follows_a_death()) {
            let _ = fs::remove_file(&own.path);
        }
    }

    fn follows_a_death(&self) -> bool {
        lock(&self.predecessors).check().last_death.is_some_and(|at| at.elapsed() < RETRIES_COME_WITHIN)
    }
}

impl Predecessors {
    fn check(&mut self) -> &Self {
        for ended in self.marks.extract_if(.., |mark| mark.file.try_lock_shared().is_ok()) {
            // Another user's mark would stay, and count again at every start.
            if fs::remove_file(ended.path).is_ok() {
                self.last_death = Some(Instant::now());
            }
        }
        self
    }
}

#[cfg(test)]
#[path = "succession_tests.rs"]
mod tests;
