//! The file in which a host keeps its records: a label, its logbook, and its page of the ledger.
//!
//! The file is mapped, so a record is the kernel's from the moment it is written, and outlives the process
//! however that ends. It does not outlive the kernel: a machine that loses power loses what it had not yet
//! written to disk. Calls that it answered then lack their executions, and the run is judged broken.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, bail, ensure};
use lanebreak_workload::Host;
use serde::{Deserialize, Serialize};
use zerocopy::FromBytes;

use super::logbook::Logbook;
use crate::ledger::{Ledger, Memory, Page, Parcel, anonymous_file, part_bytes};

pub const EXTENSION: &str = "records";

/// What all hosts of one run have in common.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// Of the trace and the payloads.
    pub fingerprint: u64,
    pub transport: String,
    pub hosts: String,
    pub warm: bool,
    /// The trace's zero, since the Unix epoch.
    pub start_at_ns: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Label {
    pub host: u32,
    pub run: Run,
}

#[derive(FromBytes)]
pub struct Cover {
    /// A [`Label`], as JSON.
    label: Parcel<64>,
    /// The boot of the machine to whose monotonic clock `zero_ns` refers.
    boot: Parcel<8>,
    zero_ns: AtomicU64,
    pub peak_rss_bytes: AtomicU64,
    pub logbook: Logbook,
}

pub struct Records {
    pub label: Label,
    pub cover: &'static Cover,
    pub page: Page,
}

impl Records {
    /// Opens the host's file in `dir` to go on writing in it, or makes one. If another process keeps the file, this
    /// waits for that process to end.
    pub fn keep(dir: &Path, label: Label, ledger: &Ledger) -> anyhow::Result<Self> {
        let path = dir.join(format!("host-{}.{EXTENSION}", label.host));
        let open = || {
            fs::create_dir_all(dir)?;
            let file = File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
            // The mapping keeps the lock until the process ends.
            file.lock()?;
            if file.metadata()?.len() == 0 {
                file.set_len(file_bytes(&ledger.pages[label.host as usize]))?;
                Memory::map(&file)?.take::<Cover>(1)[0].label.write(&serde_json::to_vec(&label)?);
            }
            let records = Self::map(&file, ledger)?;
            ensure!(records.label == label, "it is of another run: give each run a folder of its own");
            Ok(records)
        };
        open().with_context(|| format!("cannot keep records in {}", path.display()))
    }

    /// Reads a file, and leaves it as it is.
    pub fn read(path: &Path, ledger: &Ledger) -> anyhow::Result<Self> {
        let read = || {
            let mut copy = anonymous_file()?;
            io::copy(&mut File::open(path)?, &mut copy)?;
            Self::map(&copy, ledger)
        };
        read().with_context(|| format!("cannot use {}", path.display()))
    }

    fn map(file: &File, ledger: &Ledger) -> anyhow::Result<Self> {
        let bytes = file.metadata()?.len();
        ensure!(bytes >= part_bytes::<Cover>(1) as u64, "it is too short to be a host's records");
        let mut memory = Memory::map(file)?;
        let cover: &Cover = &memory.take(1)[0];
        let label: Label = serde_json::from_slice(&cover.label.read()).context("it has no label")?;
        let blank = ledger.pages.get(label.host as usize);
        let Some(blank) = blank.filter(|_| label.run.fingerprint == ledger.fingerprint()) else {
            bail!("it is of another scenario, seed or scale");
        };
        ensure!(bytes == file_bytes(blank), "it is cut short, or was written by another version");
        Ok(Self { page: Page::take(&mut memory, Host(label.host), blank.share, blank.rows), label, cover })
    }
}

impl Cover {
    /// The trace's zero on the monotonic clock. It is worked out once for each boot, so that a wall clock that
    /// is stepped during the run does not move it, not even for a process that starts afterwards.
    pub fn zero_ns(&self, by_wall_clock_ns: u64) -> io::Result<u64> {
        let boot = fs::read("/proc/sys/kernel/random/boot_id")?;
        if self.boot.read() != boot {
            self.zero_ns.store(by_wall_clock_ns, Relaxed);
            self.boot.write(&boot);
        }
        Ok(self.zero_ns.load(Relaxed))
    }
}

fn file_bytes(page: &Page) -> u64 {
    (part_bytes::<Cover>(1) + Page::bytes(&page.share)) as u64
}
