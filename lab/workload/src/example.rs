//! Runs written by hand, for the tests of the checkers, the figures and the reports.

use crate::*;

/// A workload on two racks of 20, with its history.
pub struct Example {
    pub workload: Workload,
    pub history: History,
}

impl Example {
    pub fn new() -> Self {
        let counters = Counters { longest_stall_ms: Some(0.0), ..Counters::default() };
        let history = History { counters, ..History::default() };
        Self { workload: Workload::new(Topology::new(2, 20, 10.0, 100.0)), history }
    }

    /// Adds a call that runs once and succeeds, and returns its record.
    pub fn call(&mut self, row: Row, latency_ns: u64) -> &mut CallRecord {
        let (number, ended_ns) = (self.workload.trace.len(), row.start_ns + latency_ns);
        self.workload.trace.push(row);
        let execution =
            Execution { row: number, host: row.dst, incarnation: 0, at_ns: ended_ns, intact: true };
        self.history.executions.push(execution);
        let call =
            CallRecord { issued_ns: Some(row.start_ns), ended_ns: Some(ended_ns), outcome: Outcome::Ok };
        self.history.calls.push(call);
        &mut self.history.calls[number]
    }

    pub fn phase(&mut self, load: Load, start_ms: u64, end_ms: u64) {
        self.workload.phases.push(Phase { start_ns: start_ms * MS, end_ns: end_ms * MS, load });
    }

    pub fn fault(&mut self, action: Action, target: u32, began_ms: u64, ended_ms: u64) {
        let fault = Fault::outage(began_ms * MS, action, target, (ended_ms - began_ms) * MS);
        self.workload.faults.push(fault);
        let event = Event { action, target: fault.target, began_ns: fault.at_ns, ended_ns: fault.end_ns() };
        self.history.events.push(event);
    }

    pub fn report(&self) -> Report {
        Report::new(&self.workload, &self.history)
    }
}

/// A call of 100 B each way from `src` to host 0.
pub fn short(start_ms: u64, src: u32) -> Row {
    Row::new(start_ms * MS, Host(src), Host(0), 100, 100)
}
