//! What the hosts' applications send, and the record of what they get. It outlives every process.

use bytes::Bytes;
use lanebreak_proto::{self as proto, Failure};
use lanebreak_workload::{CallRecord, Execution, Host, Outcome, Payloads, Row, Stall};

use crate::network::host_at;
use crate::script::{STAND_IN_BYTES, Script};

pub(crate) struct Recorder<'a> {
    /// The simulation's time at the trace's zero. Warming up comes before it.
    pub zero_ns: u64,
    /// A row is `CallerDown` until it reaches a running host, and then `Hung` until it ends.
    pub calls: Vec<CallRecord>,
    pub executions: Vec<Execution>,
    pub stalls: Vec<Stall>,
    pub ended: usize,
    pub succeeded: usize,
    /// Sessions that are being opened ahead.
    pub connecting: usize,
    trace: &'a [Row],
    payloads: Payloads,
    stand_ins: bool,
}

impl<'a> Recorder<'a> {
    pub fn new(script: &Script<'a>, payloads: Payloads) -> Self {
        let trace = &script.workload.trace;
        Self {
            zero_ns: 0,
            calls: vec![
                CallRecord { issued_ns: None, ended_ns: None, outcome: Outcome::CallerDown };
                trace.len()
            ],
            executions: Vec::with_capacity(trace.len()),
            stalls: Vec::new(),
            ended: 0,
            succeeded: 0,
            connecting: 0,
            trace,
            payloads,
            stand_ins: script.options.stand_ins,
        }
    }

    /// Records that a row is handed to the transport, and returns its request.
    pub fn issue(&mut self, now_ns: u64, row: usize) -> Bytes {
        self.calls[row].issued_ns = Some(now_ns - self.zero_ns);
        self.calls[row].outcome = Outcome::Hung;
        self.payloads.request(row, &self.trace[row])
    }

    pub fn execute(&mut self, now_ns: u64, (host, incarnation): (Host, u32), row: usize, request: &[u8]) {
        let intact = self.matches(request, &self.payloads.request(row, &self.trace[row]));
        self.executions.push(Execution { row, host, incarnation, at_ns: now_ns - self.zero_ns, intact });
    }

    pub fn response(&self, row: usize) -> Bytes {
        self.payloads.response(row, &self.trace[row])
    }

    pub fn end(&mut self, now_ns: u64, row: usize, result: Result<Bytes, Failure>) {
        assert_eq!(self.calls[row].outcome, Outcome::Hung, "row {row} ended twice");
        let outcome = match result.map_err(|failure| failure.outcome()) {
            Ok(response) if self.matches(&response, &self.response(row)) => Outcome::Ok,
            Ok(_) => Outcome::Corrupt,
            Err(proto::Outcome::NotExecuted) => Outcome::NotExecuted,
            Err(proto::Outcome::Executed) => Outcome::Executed,
            Err(proto::Outcome::Unknown) => Outcome::Unknown,
        };
        self.calls[row].ended_ns = Some(now_ns - self.zero_ns);
        self.calls[row].outcome = outcome;
        self.ended += 1;
        self.succeeded += usize::from(outcome == Outcome::Ok);
    }

    pub fn stall(&mut self, now_ns: u64, host: Host, stall: proto::Stall) {
        let (ended_ns, length_ns) = (now_ns - self.zero_ns, stall.length.as_nanos() as u64);
        self.stalls.push(Stall { host, peer: host_at(stall.peer), ended_ns, length_ns });
    }

    fn matches(&self, message: &[u8], expected: &[u8]) -> bool {
        let by_length = self.stand_ins && expected.len() > STAND_IN_BYTES;
        if by_length { message.len() == expected.len() } else { message == expected }
    }
}
