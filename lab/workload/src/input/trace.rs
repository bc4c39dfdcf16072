//! `trace.csv`: the calls, sorted by start.

use std::io::Write;
use std::path::Path;

use crate::table::{self, Microseconds, OrEmpty};
use crate::{FileError, Host, Topology};

pub(super) const FILE: &str = "trace.csv";

const COLUMNS: [&str; 8] =
    ["start_us", "step", "src", "dst", "request_bytes", "response_bytes", "service_us", "backup"];
/// The last column may be left out.
const REQUIRED: usize = 7;

/// One call, issued at its time whatever became of earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row {
    /// When it is issued. Its latency runs from here.
    pub start_ns: u64,
    /// The step that it is part of.
    pub step: Option<i64>,
    /// The caller.
    pub src: Host,
    /// The server.
    pub dst: Host,
    /// The length of the request.
    pub request_bytes: u32,
    /// The length of the response.
    pub response_bytes: u32,
    /// How long the handler takes, without using a core.
    pub service_ns: u64,
    /// Another host that can answer it. Such a call is hedged, and may run once on each of the two.
    pub backup: Option<Host>,
}

impl Row {
    /// The most that a short call carries each way.
    pub const SHORT_BYTES: u32 = 2048;
    /// The longest message.
    pub const MAX_BYTES: u32 = 256 << 20;

    /// A call that is part of no step, and is answered at once.
    pub fn new(start_ns: u64, src: Host, dst: Host, request_bytes: u32, response_bytes: u32) -> Self {
        Self { start_ns, step: None, src, dst, request_bytes, response_bytes, service_ns: 0, backup: None }
    }

    /// The hosts that may run it.
    pub fn servers(&self) -> impl Iterator<Item = Host> + use<> {
        std::iter::once(self.dst).chain(self.backup.filter(|&backup| backup != self.dst))
    }

    /// The length of its longer message.
    pub fn size(&self) -> u32 {
        self.request_bytes.max(self.response_bytes)
    }

    /// Whether both of its messages are short.
    pub fn is_short(&self) -> bool {
        self.size() <= Self::SHORT_BYTES
    }

    /// The method that calls row `number`. The lower half is that number. The upper half tells short calls from the
    /// others, as the names of an application's methods do, and as the rivals' separate connections do.
    pub fn method(number: usize, is_short: bool) -> u64 {
        u64::from(!is_short) << u32::BITS | number as u64
    }

    /// The row that a [`method`](Self::method) calls.
    pub fn called_by(method: u64) -> usize {
        method as u32 as usize
    }

    /// The host that receives its longer message.
    pub fn receiver(&self) -> Host {
        if self.response_bytes > self.request_bytes { self.src } else { self.dst }
    }
}

pub(super) fn read(folder: &Path, topology: &Topology) -> Result<Vec<Row>, FileError> {
    let mut latest_ns = 0;
    table::read_some(&folder.join(FILE), COLUMNS, REQUIRED, |fields| {
        let [start, step, src, dst, request, response, service, backup] = fields;
        let start_ns = start.microseconds()?;
        if start_ns < latest_ns {
            return Err(start.complain(format_args!("{} or later: sort by it", Microseconds(latest_ns))));
        }
        latest_ns = start_ns;
        Ok(Row {
            start_ns,
            step: step.optional(|step| step.parse("a whole number, or empty"))?,
            src: topology.parse_host(src)?,
            dst: topology.parse_host(dst)?,
            request_bytes: request.between(1, Row::MAX_BYTES)?,
            response_bytes: response.between(1, Row::MAX_BYTES)?,
            service_ns: service.optional(|service| service.microseconds())?.unwrap_or(0),
            backup: backup.optional(|backup| topology.parse_host(backup))?,
        })
    })
}

pub(super) fn write(dir: &Path, trace: &[Row]) -> Result<(), FileError> {
    let has_backups = trace.iter().any(|row| row.backup.is_some());
    table::write(&dir.join(FILE), &COLUMNS[..REQUIRED + usize::from(has_backups)], trace, |out, row| {
        let Row { src, dst, request_bytes, response_bytes, .. } = row;
        let (start, service) = (Microseconds(row.start_ns), Microseconds(row.service_ns));
        write!(out, "{start},{},{src},{dst},{request_bytes},{response_bytes},{service}", OrEmpty(row.step))?;
        if has_backups { write!(out, ",{}", OrEmpty(row.backup)) } else { Ok(()) }
    })
}
