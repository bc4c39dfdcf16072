//! The handler that every host runs, whatever the transport. It records its start before all else, and leaves
//! the comparing of the request to others, since it may be running in the express lane.

use std::io;

use bytes::Bytes;
use tokio::sync::oneshot;

use super::checker::Checker;
use super::timer::Timer;
use crate::ledger::{Integrity, Ledger, Page, RequestCopy};

/// The application at one host, as its transport sees it.
pub struct Server {
    ledger: &'static Ledger,
    page: &'static Page,
    incarnation: u32,
    checker: Checker,
    timer: Option<&'static Timer>,
}

impl Server {
    pub(super) fn start(
        ledger: &'static Ledger,
        page: &'static Page,
        incarnation: u32,
        checker: Checker,
    ) -> io::Result<&'static Self> {
        let timer = (page.share.served_slowly > 0).then(Timer::start).transpose()?;
        Ok(Box::leak(Box::new(Self { ledger, page, incarnation, checker, timer })))
    }

    /// Whether no request to this host has a service time, so that [`Self::answer`] will do for all.
    pub fn answers_at_once(&self) -> bool {
        self.timer.is_none()
    }

    /// Runs the handler for `row`, leaving out its service time, and returns the response.
    pub fn answer(&self, row: usize, request: Bytes) -> Bytes {
        self.record(row, request);
        self.ledger.payloads.response(row, &self.ledger.row(row))
    }

    /// Runs the handler for `row`, and responds after its service time: perhaps from another thread.
    pub fn answer_in_time(&self, row: usize, request: Bytes, respond: impl FnOnce(Bytes) + Send + 'static) {
        let response = self.answer(row, request);
        match (&self.timer, self.ledger.row(row).service_ns) {
            (Some(timer), service_ns @ 1..) => timer.after(service_ns, move || respond(response)),
            _ => respond(response),
        }
    }

    /// [`Self::answer_in_time`], for a task.
    pub async fn answer_in_task(&self, row: usize, request: Bytes) -> Bytes {
        if self.answers_at_once() {
            return self.answer(row, request);
        }
        let (respond, response) = oneshot::channel();
        self.answer_in_time(row, request, |response| _ = respond.send(response));
        response.await.expect("every request is answered")
    }

    fn record(&self, row: usize, request: Bytes) {
        let now_ns = self.ledger.clock().now_ns();
        let (slot, copy) = self.page.begin_execution();
        if let Some(copy) = copy.filter(|_| request.len() <= RequestCopy::BYTES) {
            copy.write(&request);
            slot.write(row, self.incarnation, now_ns, Integrity::Copied);
        } else {
            slot.write(row, self.incarnation, now_ns, Integrity::Uncompared);
            self.checker.compare_request(slot, request);
        }
    }
}
