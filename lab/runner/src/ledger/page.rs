//! One host's page of the ledger. It belongs to the host, not to a process: each incarnation goes on where
//! the last was killed.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use lanebreak_workload::Host;
use zerocopy::FromBytes;

use super::level::Level;
use super::memory::{Memory, part_bytes};
use super::records::{CallSlot, ExecutionSlot, Integrity, Parcel, RequestCopy};
use super::script::Share;

/// How far the lab and a host have got with each other.
#[derive(FromBytes)]
pub struct Status {
    /// The newest incarnation that is ready to bind the host's address.
    pub prepared: Level,
    /// The newest incarnation that may do so. The lab sets it.
    pub admitted: Level,
    /// The moment from which that incarnation takes up the host's rows. The lab sets it.
    pub admitted_ns: AtomicU64,
    /// The [`Stage`](super::Stage) that the host has finished.
    pub finished: Level,
    /// Packets that overflowed the sockets of all incarnations.
    pub kernel_drops: AtomicU64,
    /// The processor time of all incarnations, from the trace's zero on.
    pub cpu_ns: AtomicU64,
    /// The part of that in quiet phases.
    pub quiet_cpu_ns: AtomicU64,
    /// The last incarnation's other counts, as JSON, once it has stopped.
    counts: Parcel<1024>,
}

/// A count that changes often, on cache lines of its own.
#[derive(FromBytes)]
#[repr(align(128))]
struct Cursor(AtomicU64);

#[derive(FromBytes)]
struct Cursors {
    executions: Cursor,
    /// The executions below this need their copies no more.
    compared: Cursor,
}

pub struct Page {
    pub host: Host,
    pub share: Share,
    pub status: &'static Status,
    /// The numbers of the rows that the host issues, in order.
    pub rows: &'static [u32],
    /// A slot for each of those.
    pub calls: &'static [CallSlot],
    cursors: &'static Cursors,
    executions: &'static [ExecutionSlot],
    /// A ring: execution `n` uses copy `n % length`.
    copies: &'static [RequestCopy],
    /// Where all but `rows` lie.
    memory: Memory,
}

impl Page {
    /// What [`Self::take`] takes.
    pub fn bytes(share: &Share) -> usize {
        part_bytes::<Status>(1)
            + part_bytes::<CallSlot>(share.issued as usize)
            + part_bytes::<Cursors>(1)
            + part_bytes::<ExecutionSlot>(share.execution_room())
            + part_bytes::<RequestCopy>(share.copy_room())
    }

    pub fn take(memory: &mut Memory, host: Host, share: Share, rows: &'static [u32]) -> Self {
        Self {
            host,
            share,
            rows,
            status: &memory.take(1)[0],
            calls: memory.take(rows.len()),
            cursors: &memory.take(1)[0],
            executions: memory.take(share.execution_room()),
            copies: memory.take(share.copy_room()),
            memory: *memory,
        }
    }

    pub(super) fn fault_in(&self) {
        let memory = self.memory;
        memory.fault_in(self.calls);
        memory.fault_in(std::slice::from_ref(self.cursors));
        memory.fault_in(&self.executions[..self.share.served as usize]);
        memory.fault_in(self.copies);
    }

    /// When the host last issued a call.
    pub fn last_issued_ns(&self) -> Option<u64> {
        self.calls.iter().rev().find_map(|slot| slot.read().issued_ns)
    }

    /// A slot for a handler that is starting, and a place to copy its request to if one is free.
    pub fn begin_execution(&self) -> (&'static ExecutionSlot, Option<&'static RequestCopy>) {
        let number = self.cursors.executions.0.fetch_add(1, Relaxed) as usize;
        let slot = self.executions.get(number).expect("handlers ran more than twice for each row");
        let free = number < self.cursors.compared.0.load(Acquire) as usize + self.copies.len();
        (slot, free.then(|| &self.copies[number % self.copies.len()]))
    }

    /// The slots of the handlers that have started.
    pub fn executions(&self) -> &'static [ExecutionSlot] {
        let begun = self.cursors.executions.0.load(Acquire) as usize;
        &self.executions[..begun.min(self.executions.len())]
    }

    /// Settles each copied request by `is_intact(row, bytes)`, and frees its copy. For one thread alone.
    pub fn compare_copies(&self, is_intact: impl Fn(usize, &[u8]) -> bool) {
        let first = self.cursors.compared.0.load(Relaxed) as usize;
        let (mut bytes, mut compared) = (Vec::new(), first);
        for (number, slot) in self.executions().iter().enumerate().skip(first) {
            let Some(integrity) = slot.integrity() else { continue };
            if integrity == Integrity::Copied {
                self.copies[number % self.copies.len()].read_into(&mut bytes);
                slot.settle(Integrity::of(is_intact(slot.row(), &bytes)));
            }
            // A slot that is still being written holds the cursor back.
            compared += usize::from(compared == number);
        }
        if compared > first {
            self.cursors.compared.0.store(compared as u64, Release);
        }
    }

    pub fn write_counts(&self, counts: &[(&str, u64)]) {
        self.status.counts.write(&serde_json::to_vec(counts).expect("names and numbers make JSON"));
    }

    /// None from a host that was down at the end.
    pub fn counts(&self) -> Vec<(String, u64)> {
        serde_json::from_slice(&self.status.counts.read()).unwrap_or_default()
    }
}
