//! The file in which a server leaves its view to the next one at its address. A reboot or a new container leaves none.
//!
//! What must stay true: a successor reads all that its predecessor had told any client, or else nothing.

#[cfg(test)]
mod tests;

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Buf;
use rustix::process::{Resource, geteuid, getrlimit};
use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::ownership::{Dates, Stamp, Tenure};
use crate::wire;

/// A file is removed so long after its last write.
const KEPT_FOR: Duration = Duration::from_secs(30 * 24 * 60 * 60);

/// Five numbers for the [`Dates`], and the hash of those and the rest.
const HEAD_BYTES: usize = 48;

/// The file has a head, which changes often and is written in place, and then the [`Tenure`].
pub(super) struct Succession {
    path: PathBuf,
    /// For how long the host had been up when this server began.
    uptime: Duration,
    /// `None` until this server has written the file.
    written: Option<Written>,
}

struct Written {
    file: File,
    tenure: Tenure,
    tenure_hash: u64,
    dates: Dates,
}

impl Succession {
    /// `None` if there can be no file, or no successor at the same address.
    pub fn at(address: &str) -> Option<Self> {
        let path = || {
            let user = geteuid().as_raw();
            let network = fs::metadata("/proc/thread-self/ns/net")?.ino();
            let folder = PathBuf::from(format!("/dev/shm/lanebreak-{user}-caches"));
            prepare(&folder, user)?;
            Ok(folder.join(format!("{network}-{:016x}", xxh3_64(address.as_bytes()))))
        };
        let path = (!address.ends_with(":0")).then(path)?.inspect_err(warn).ok()?;
        Some(Self { path, uptime: Duration::ZERO, written: None })
    }

    /// For a server that begins now.
    pub fn read(&mut self) -> Option<(Tenure, Dates)> {
        self.uptime = clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default();
        let bytes = fs::read(&self.path).ok()?;
        let (head, body) = bytes.split_at_checked(HEAD_BYTES)?;
        let mut numbers = head;
        let [active_at, removed_at, skipped, remembers_since, booted] = [(); 5].map(|()| numbers.get_u64());
        let dates = Dates {
            active_at: Stamp(active_at),
            removed_at: Stamp(removed_at),
            skipped: Duration::from_nanos(skipped),
            remembers_since: Stamp(remembers_since),
            began: Stamp(booted).plus(self.uptime),
        };
        (head == self::head(dates, self.uptime, xxh3_64(body))).then_some((wire::decode(body)?, dates))
    }

    /// Does nothing if both are as they were. After a failure there is no file, and the next call tries again.
    pub fn write(&mut self, tenure: &Tenure, dates: Dates) {
        if let Err(error) = self.try_write(tenure, dates) {
            warn(&error);
            self.written = None;
            _ = fs::remove_file(&self.path);
        }
    }

    fn try_write(&mut self, tenure: &Tenure, dates: Dates) -> io::Result<()> {
        match &mut self.written {
            Some(written) if written.tenure.is_same(tenure) => {
                if std::mem::replace(&mut written.dates, dates) != dates {
                    written.file.write_all_at(&head(dates, self.uptime, written.tenure_hash), 0)?;
                }
            }
            _ => {
                let body = wire::encode(tenure);
                let tenure_hash = xxh3_64(&body);
                let bytes = [&head(dates, self.uptime, tenure_hash)[..], &body].concat();
                // A write beyond the process's limit would raise `SIGXFSZ`.
                if getrlimit(Resource::Fsize).current.is_some_and(|limit| bytes.len() as u64 > limit) {
                    return Err(ErrorKind::FileTooLarge.into());
                }
                let mut file = File::create(&self.path)?;
                file.write_all(&bytes)?;
                self.written = Some(Written { file, tenure: tenure.clone(), tenure_hash, dates });
            }
        }
        Ok(())
    }
}

/// It has the date of the host's boot by the server's clock, since the wall clock may be far behind that.
fn head(dates: Dates, uptime: Duration, tenure_hash: u64) -> Vec<u8> {
    let numbers = [
        dates.active_at.0,
        dates.removed_at.0,
        dates.skipped.as_nanos() as u64,
        dates.remembers_since.0,
        dates.began.minus(uptime).0,
    ];
    let mut head = numbers.map(u64::to_be_bytes).concat();
    head.extend(xxh3_64_with_seed(&head, tenure_hash).to_be_bytes());
    head
}

/// Makes sure that `folder` is the user's alone, and removes the files that have been abandoned.
fn prepare(folder: &Path, user: u32) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let facts = fs::symlink_metadata(folder)?;
    if facts.uid() != user || facts.mode() & 0o077 != 0 {
        return Err(io::Error::new(ErrorKind::PermissionDenied, "other users have access to its folder"));
    }
    for entry in fs::read_dir(folder)?.flatten() {
        let modified = entry.metadata().and_then(|facts| facts.modified());
        if modified.is_ok_and(|at| at.elapsed().unwrap_or_default() > KEPT_FOR) {
            _ = fs::remove_file(entry.path());
        }
    }
    Ok(())
}

fn warn(error: &io::Error) {
    static WARNED: std::sync::Once = std::sync::Once::new();
    WARNED.call_once(|| {
        tracing::warn!(
            target: "lanebreak",
            "if this cache restarts while no client runs, the others lose their ordinary values: let it write to /dev/shm ({error})"
        );
    });
}
