//! The file in which a server leaves its view to the next one at its address. A reboot or a new container leaves none.
//!
//! What must stay true: a successor reads all that its predecessor had told any client, or else nothing.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Buf;
use rustix::process::{Resource, geteuid, getrlimit};
use xxhash_rust::xxh3::xxh3_64;

use crate::ownership::{Dates, Stamp, Tenure};
use crate::wire;

/// A file is removed so long after its last write.
const KEPT_FOR: Duration = Duration::from_secs(30 * 24 * 60 * 60);

/// The file has the [`Dates`], which change often and are written in place. Then come the [`Tenure`]'s hash, and the tenure.
pub(super) struct Succession {
    path: PathBuf,
    /// With what it holds. `None` until this server has written it.
    written: Option<(File, Tenure, Dates)>,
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
        Some(Self { path, written: None })
    }

    pub fn read(&self) -> Option<(Tenure, Dates)> {
        let bytes = fs::read(&self.path).ok()?;
        let mut rest = &bytes[..];
        let [active_at, removed_at] = [rest.try_get_u64().ok()?, rest.try_get_u64().ok()?].map(Stamp);
        let is_whole = rest.try_get_u64().ok()? == xxh3_64(rest);
        Some((wire::decode(rest).filter(|_| is_whole)?, Dates { active_at, removed_at }))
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
        let head = || [dates.active_at, dates.removed_at].map(|date| date.0.to_be_bytes()).concat();
        match &mut self.written {
            Some((file, written, written_dates)) if written.is_same(tenure) => {
                if std::mem::replace(written_dates, dates) != dates {
                    file.write_all_at(&head(), 0)?;
                }
            }
            _ => {
                let body = wire::encode(tenure);
                let bytes = [&head()[..], &xxh3_64(&body).to_be_bytes(), &body].concat();
                // A write beyond the process's limit would raise `SIGXFSZ`.
                if getrlimit(Resource::Fsize).current.is_some_and(|limit| bytes.len() as u64 > limit) {
                    return Err(ErrorKind::FileTooLarge.into());
                }
                let mut file = File::create(&self.path)?;
                file.write_all(&bytes)?;
                self.written = Some((file, tenure.clone(), dates));
            }
        }
        Ok(())
    }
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
