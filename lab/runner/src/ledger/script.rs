//! The part of the ledger that never changes: the trace, and what each host has to do in it.

use lanebreak_workload::{Host, Row, Workload};
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// How many short requests may wait to be compared, at one host.
const MOST_COPIES: u64 = 4096;

const NO_HOST: u32 = u32::MAX;

/// The lengths of the ledger's first parts.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Header {
    pub hosts: u64,
    pub rows: u64,
    pub pool_bytes: u64,
}

/// A [`Row`] as plain words.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct PackedRow {
    start_ns: u64,
    service_ns: u64,
    step: i64,
    in_step: u32,
    /// [`NO_HOST`] if it has none.
    backup: u32,
    src: u32,
    dst: u32,
    request_bytes: u32,
    response_bytes: u32,
}

impl PackedRow {
    pub fn pack(row: &Row) -> Self {
        let &Row {
            start_ns,
            step,
            src: Host(src),
            dst: Host(dst),
            request_bytes,
            response_bytes,
            service_ns,
            backup,
        } = row;
        let backup = backup.map_or(NO_HOST, |host| host.0);
        let (step, in_step) = (step.unwrap_or(0), step.is_some().into());
        Self { start_ns, service_ns, step, in_step, backup, src, dst, request_bytes, response_bytes }
    }

    pub fn unpack(&self) -> Row {
        let &Self { start_ns, service_ns, step, in_step, backup, src, dst, request_bytes, response_bytes } =
            self;
        let step = (in_step != 0).then_some(step);
        let backup = (backup != NO_HOST).then_some(Host(backup));
        Row {
            start_ns,
            step,
            src: Host(src),
            dst: Host(dst),
            request_bytes,
            response_bytes,
            service_ns,
            backup,
        }
    }
}

/// How much of the trace falls to one host.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Share {
    /// The rows that it issues.
    pub issued: u64,
    /// The rows that it serves.
    pub served: u64,
    /// Those of them that have a service time.
    pub served_slowly: u64,
    /// The longest message of either kind.
    pub longest_bytes: u64,
}

impl Share {
    /// Every host's share.
    pub fn all(workload: &Workload) -> Vec<Self> {
        let mut shares = vec![Self::default(); workload.topology.hosts() as usize];
        for row in &workload.trace {
            shares[row.src.index()].issued += 1;
            for server in row.servers() {
                shares[server.index()].served += 1;
                shares[server.index()].served_slowly += u64::from(row.service_ns > 0);
            }
            for host in row.servers().chain([row.src]) {
                let longest = &mut shares[host.index()].longest_bytes;
                *longest = (*longest).max(row.size().into());
            }
        }
        shares
    }

    /// Room for every row to run twice and more, so that a transport that repeats calls is seen to.
    pub fn execution_room(&self) -> usize {
        2 * self.served as usize + 1024
    }

    pub fn copy_room(&self) -> usize {
        self.served.clamp(1, MOST_COPIES) as usize
    }
}
