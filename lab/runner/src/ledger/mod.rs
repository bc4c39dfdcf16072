//! The memory that the lab shares with its hosts: the trace and the payloads going in, and a page of records
//! for each host coming out. The lab holds it, so what a host has written survives the host's SIGKILL.
//!
//! Writing a record takes no lock, system call or page fault.

mod history;
mod level;
mod memory;
mod page;
mod records;
mod script;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use lanebreak_workload::{Host, Payloads, Row, Workload};
use zerocopy::{FromBytes, Immutable, IntoBytes};

pub use history::{HUNG_AFTER_NS, note_lag};
pub use memory::{Memory, anonymous_file, part_bytes};
pub use page::Page;
pub use records::{CallSlot, ExecutionSlot, Integrity, Parcel, RequestCopy};

use crate::clock::TraceClock;
use level::Level;
use script::{Header, PackedRow, Share};

/// The stages of a run. The lab announces each one, and every host says when it has finished it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Bind the address, and serve.
    Start = 1,
    /// Open sessions, if asked to.
    Warm,
    /// Issue the rows, and see each call end.
    Run,
    /// Compare the last bytes, and write down the counters.
    Stop,
}

impl From<Stage> for u32 {
    fn from(stage: Stage) -> Self {
        stage as Self
    }
}

/// What the lab tells all hosts.
#[derive(FromBytes)]
pub struct Notices {
    /// The [`Stage`] that has begun.
    pub stage: Level,
    /// The trace's zero on the monotonic clock, from [`Stage::Run`] on.
    pub zero_ns: AtomicU64,
}

pub struct Ledger {
    pub notices: &'static Notices,
    pub payloads: Payloads,
    pub pages: Vec<Page>,
    rows: &'static [PackedRow],
    pool: &'static [u8],
    memory: Memory,
    fingerprint: OnceLock<u64>,
}

impl Ledger {
    /// The file of a ledger for this workload, with nothing recorded yet.
    pub fn create(workload: &Workload, seed: u64) -> io::Result<File> {
        let (trace, shares) = (&workload.trace, Share::all(workload));
        let mut by_caller: Vec<u32> = (0..trace.len() as u32).collect();
        by_caller.sort_by_key(|&number| trace[number as usize].src.0);
        let mut pool = vec![0; Payloads::pool_bytes(trace)];
        Payloads::fill(&mut pool, seed);

        let mut file = anonymous_file()?;
        let header =
            Header { hosts: shares.len() as u64, rows: trace.len() as u64, pool_bytes: pool.len() as u64 };
        append(&mut file, &[header])?;
        append(&mut file, &shares)?;
        append(&mut file, &trace.iter().map(PackedRow::pack).collect::<Vec<_>>())?;
        append(&mut file, &by_caller)?;
        let script_bytes = append(&mut file, &pool)?;
        let record_bytes = part_bytes::<Notices>(1) + shares.iter().map(Page::bytes).sum::<usize>();
        file.set_len(script_bytes + record_bytes as u64)?;
        Ok(file)
    }

    /// Maps a ledger's file, until the process ends.
    pub fn open(file: &File) -> io::Result<&'static Self> {
        Ok(Box::leak(Box::new(Self::map(file)?)))
    }

    /// As [`Self::open`], for one who keeps some pages elsewhere.
    pub fn map(file: &File) -> io::Result<Self> {
        let mut memory = Memory::map(file)?;
        let header: &Header = &memory.take(1)[0];
        let shares: &[Share] = memory.take(header.hosts as usize);
        let rows = memory.take(header.rows as usize);
        let mut by_caller: &[u32] = memory.take(header.rows as usize);
        let pool = memory.take(header.pool_bytes as usize);
        let notices = &memory.take(1)[0];
        let pages = (0..).zip(shares).map(|(host, &share)| {
            let own_rows = by_caller.split_off(..share.issued as usize).expect("every row has one caller");
            Page::take(&mut memory, Host(host), share, own_rows)
        });
        let (pages, payloads) = (pages.collect(), Payloads::new(Bytes::from_static(pool)));
        Ok(Self { notices, payloads, pages, rows, pool, memory, fingerprint: OnceLock::new() })
    }

    /// Differs between ledgers whose rows or payloads do.
    pub fn fingerprint(&self) -> u64 {
        let bytes = self.rows.as_bytes().iter().chain(self.pool.iter().take(64));
        // FNV-1a, which is the same in every build.
        let step = |hash: u64, &byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
        *self.fingerprint.get_or_init(|| bytes.fold(0xcbf2_9ce4_8422_2325, step))
    }

    /// Maps every page that this host will touch, and no more of the payloads than it needs.
    pub fn fault_in(&self, page: &Page) {
        if page.share.longest_bytes > 0 {
            let longest = self.pages.iter().map(|page| page.share.longest_bytes).max().unwrap_or(0);
            self.memory
                .fault_in(&self.pool[..self.pool.len() - (longest - page.share.longest_bytes) as usize]);
            self.memory.fault_in(self.rows);
        }
        self.memory.fault_in(page.rows);
        page.fault_in();
    }

    /// The row with this number.
    pub fn row(&self, number: usize) -> Row {
        self.rows.get(number).expect("a handler was called for a row that the trace lacks").unpack()
    }

    pub fn is_request(&self, number: usize, bytes: &[u8]) -> bool {
        self.payloads.is_request(number, &self.row(number), bytes)
    }

    pub fn is_response(&self, number: usize, bytes: &[u8]) -> bool {
        self.payloads.is_response(number, &self.row(number), bytes)
    }

    pub fn clock(&self) -> TraceClock {
        TraceClock { zero_ns: self.notices.zero_ns.load(Relaxed) }
    }

    /// Compares the short requests that hosts have copied out. For one thread alone.
    pub fn compare_copies(&self) {
        self.pages.iter().for_each(|page| page.compare_copies(|row, bytes| self.is_request(row, bytes)));
    }
}

/// Writes one part, and returns where the next begins.
fn append<T: IntoBytes + Immutable>(file: &mut File, part: &[T]) -> io::Result<u64> {
    file.write_all(part.as_bytes())?;
    file.seek(SeekFrom::Current((part_bytes::<T>(part.len()) - size_of_val(part)) as i64))
}
