//! A host's own rows: when each is due, what it asks, and where its end is written. A row is issued at its time,
//! whatever became of earlier ones. It is known here by its *place* among the host's rows.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use lanebreak_workload::Row;

use super::HostPlan;
use super::checker::{Checker, judge_response};
use crate::clock::TraceClock;
use crate::ledger::{Ledger, Page, Stage};
use crate::transport::{Reply, Request};

pub struct Schedule {
    pub plan: &'static HostPlan,
    pub clock: TraceClock,
    ledger: &'static Ledger,
    page: &'static Page,
    checker: Checker,
}

impl Schedule {
    /// Waits for the run to begin.
    pub fn wait_for_zero(
        plan: &'static HostPlan,
        ledger: &'static Ledger,
        checker: Checker,
    ) -> &'static Self {
        ledger.notices.stage.wait_for(Stage::Run);
        let page = &ledger.pages[plan.host as usize];
        Box::leak(Box::new(Self { plan, clock: ledger.clock(), ledger, page, checker }))
    }

    /// The places of this process's rows: those from its admission on.
    pub fn places(&self) -> Range<usize> {
        let up_ns = self.page.status.admitted_ns.load(Relaxed);
        let is_past = |&number: &u32| self.ledger.row(number as usize).start_ns < up_ns;
        self.page.rows.partition_point(is_past)..self.page.rows.len()
    }

    pub fn row(&self, place: usize) -> Row {
        self.ledger.row(self.page.rows[place] as usize)
    }

    /// How long it is until the first of `left` is due.
    pub fn time_to_first(&self, left: &Range<usize>) -> Duration {
        left.clone().next().map_or(Duration::MAX, |place| self.clock.until(self.row(place).start_ns))
    }

    /// Takes the first of `left`, with the rows of the same step that follow it and are due, and stamps them as
    /// issued.
    pub fn issue(&self, left: &mut Range<usize>) -> Range<usize> {
        let (step, now_ns) = (self.row(left.start).step, self.clock.now_ns());
        let joins = |row: Row| step.is_some() && row.step == step && row.start_ns <= now_ns;
        let followers = left.clone().skip(1).take_while(|&place| joins(self.row(place))).count();
        let issued = left.start..left.start + 1 + followers;
        self.page.calls[issued.clone()].iter().for_each(|slot| slot.issue(now_ns));
        left.start = issued.end;
        issued
    }

    pub fn request(&self, place: usize) -> Request {
        let (number, row) = (self.page.rows[place] as usize, self.row(place));
        let (address, body) = (self.plan.address_of(row.dst), self.ledger.payloads.request(number, &row));
        let backup = row.backup.map(|backup| self.plan.address_of(backup));
        Request { row: number, address, backup, body, short: row.is_short() }
    }

    /// Writes down that a call has ended. Its response, if it has one, is still to be [compared](Self::compare).
    pub fn end(&self, place: usize, now_ns: u64, reply: &Reply) {
        match reply {
            Ok(_) => self.page.calls[place].end_uncompared(now_ns),
            Err(outcome) => self.page.calls[place].end(now_ns, *outcome),
        }
    }

    /// Compares a short response at once, and leaves a long one to the checker.
    pub fn compare(&self, place: usize, response: Bytes) {
        let (slot, number) = (&self.page.calls[place], self.page.rows[place] as usize);
        if response.len() <= Row::SHORT_BYTES as usize {
            slot.settle(judge_response(self.ledger, number, &response));
        } else {
            self.checker.compare_response(slot, number, response);
        }
    }
}
