//! The application thread of a host: it issues each row at its time, whatever became of earlier ones, and
//! notes the moment at which it sees each result. It never does anything that takes long.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{hint, thread};

use bytes::Bytes;
use lanebreak_workload::{MS, Row};

use super::HostPlan;
use super::checker::{Checker, judge_response};
use super::pending::Pending;
use crate::clock::TraceClock;
use crate::ledger::{Ledger, Page, Stage};
use crate::placement::Waiting;
use crate::transport::{Request, Transport};

/// How long a call is polled for, where the issuer polls at all.
const POLL_A_CALL_FOR_NS: u64 = 2 * MS;
/// An issuer that shares a core leaves it to the others until this long before its next row.
const WAKE_AHEAD: Duration = Duration::from_micros(200);

pub struct Issuer<'a, T: Transport> {
    plan: &'a HostPlan,
    ledger: &'static Ledger,
    page: &'static Page,
    transport: &'a T,
    checker: &'a Checker,
    clock: TraceClock,
    /// The place, among the host's rows, of the next to issue.
    next: usize,
    pending: Pending<T::Call>,
    /// Responses that have been timed, by place. They are compared once all that have come are timed.
    responses: Vec<(usize, Bytes)>,
}

impl<'a, T: Transport> Issuer<'a, T> {
    /// Waits for the run to begin. The issuer takes up the rows from its host's admission on.
    pub fn new(plan: &'a HostPlan, ledger: &'static Ledger, transport: &'a T, checker: &'a Checker) -> Self {
        let page = &ledger.pages[plan.host as usize];
        let up_ns = page.status.admitted_ns.load(Relaxed);
        let next = page.rows.partition_point(|&number| ledger.row(number as usize).start_ns < up_ns);
        let pending =
            Pending::new(if plan.issuer.waiting == Waiting::Sleeps { 0 } else { POLL_A_CALL_FOR_NS });
        ledger.notices.stage.wait_for(Stage::Run);
        let (clock, responses) = (ledger.clock(), Vec::with_capacity(1024));
        Self { plan, ledger, page, transport, checker, clock, next, pending, responses }
    }

    /// Returns when every row has been issued and every call has ended.
    pub fn run(&mut self) {
        loop {
            if self.time_to_next_row().is_zero() {
                self.issue();
            }
            self.time_replies();
            self.compare_responses();
            if self.next == self.page.rows.len() && self.pending.is_empty() {
                return;
            }
            self.wait();
        }
    }

    fn row(&self, place: usize) -> Option<Row> {
        self.page.rows.get(place).map(|&number| self.ledger.row(number as usize))
    }

    fn time_to_next_row(&self) -> Duration {
        self.row(self.next).map_or(Duration::MAX, |row| self.clock.until(row.start_ns))
    }

    /// Issues the next row, together with those of the same step that follow it and are due.
    fn issue(&mut self) {
        let (first, now_ns) = (self.next, self.clock.now_ns());
        let step = self.row(first).and_then(|row| row.step);
        let joins = |row: Row| step.is_some() && row.step == step && row.start_ns <= now_ns;
        self.next += 1;
        while self.row(self.next).is_some_and(joins) {
            self.next += 1;
        }
        self.page.calls[first..self.next].iter().for_each(|slot| slot.issue(now_ns));
        if step.is_none() {
            return self.pending.add(first, now_ns, self.transport.call(self.request(first)));
        }
        let calls = self.transport.step((first..self.next).map(|place| self.request(place)).collect());
        (first..).zip(calls).for_each(|(place, call)| self.pending.add(place, now_ns, call));
    }

    fn request(&self, place: usize) -> Request {
        let number = self.page.rows[place] as usize;
        let row = self.ledger.row(number);
        let (address, body) = (self.plan.address_of(row.dst), self.ledger.payloads.request(number, &row));
        Request { row: number, address, body, short: row.is_short() }
    }

    fn time_replies(&mut self) {
        self.pending.collect(self.clock.now_ns(), |place, reply| match reply {
            Ok(body) => {
                self.page.calls[place].end_uncompared(self.clock.now_ns());
                self.responses.push((place, body));
            }
            Err(outcome) => self.page.calls[place].end(self.clock.now_ns(), outcome),
        });
    }

    fn compare_responses(&mut self) {
        for (place, body) in self.responses.drain(..) {
            let (slot, row) = (&self.page.calls[place], self.page.rows[place] as usize);
            if body.len() <= Row::SHORT_BYTES as usize {
                slot.settle(judge_response(self.ledger, row, &body));
            } else {
                self.checker.compare_response(slot, row, body);
            }
        }
    }

    fn wait(&self) {
        if self.plan.issuer.waiting == Waiting::Polls {
            return hint::spin_loop();
        }
        match (self.plan.issuer.waiting, self.time_to_next_row()) {
            (_, Duration::ZERO) => {}
            (Waiting::Sleeps, idle) => thread::park_timeout(idle),
            (_, idle) if idle <= WAKE_AHEAD || self.pending.needs_polling() => thread::yield_now(),
            (_, idle) => thread::park_timeout(idle - WAKE_AHEAD),
        }
    }
}
