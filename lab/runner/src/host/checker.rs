//! The thread that compares a host's long messages with what they should be, and then frees them. Either takes
//! milliseconds, which no thread on the path of a short call can spare. The checker gives way to any such thread.

use std::io;
use std::sync::{Arc, mpsc};
use std::thread::{self, Thread};
use std::time::Duration;

use bytes::Bytes;
use crossbeam_queue::SegQueue;
use lanebreak_workload::Outcome;

use crate::ledger::{CallSlot, ExecutionSlot, Integrity, Ledger};
use crate::{Scheduling, Seat};

/// Waking the checker costs its waker a system call. After work it naps unwakeably, so that this is rare.
const NAP: Duration = Duration::from_millis(1);

enum Job {
    Request(&'static ExecutionSlot, Bytes),
    Response(&'static CallSlot, usize, Bytes),
    Answer(mpsc::Sender<()>),
}

#[derive(Clone)]
pub struct Checker {
    jobs: Arc<SegQueue<Job>>,
    thread: Thread,
}

impl Checker {
    pub fn start(ledger: &'static Ledger, seat: Seat) -> io::Result<Self> {
        let jobs = Arc::new(SegQueue::new());
        let queue = Arc::clone(&jobs);
        let thread = thread::Builder::new().name("checker".into()).spawn(move || {
            seat.take();
            Scheduling::LongSlice.adopt();
            loop {
                while let Some(job) = queue.pop() {
                    work(ledger, job);
                }
                thread::sleep(NAP);
                thread::park();
            }
        })?;
        Ok(Self { jobs, thread: thread.thread().clone() })
    }

    pub fn compare_request(&self, slot: &'static ExecutionSlot, body: Bytes) {
        self.post(Job::Request(slot, body));
    }

    pub fn compare_response(&self, slot: &'static CallSlot, row: usize, body: Bytes) {
        self.post(Job::Response(slot, row, body));
    }

    /// Waits until everything handed over so far has been compared.
    pub fn finish(&self) {
        let (done, wait) = mpsc::channel();
        self.post(Job::Answer(done));
        let _ = wait.recv();
    }

    fn post(&self, job: Job) {
        self.jobs.push(job);
        self.thread.unpark();
    }
}

fn work(ledger: &Ledger, job: Job) {
    match job {
        Job::Request(slot, body) => slot.settle(Integrity::of(ledger.is_request(slot.row(), &body))),
        Job::Response(slot, row, body) => slot.settle(judge_response(ledger, row, &body)),
        Job::Answer(done) => _ = done.send(()),
    }
}

pub fn judge_response(ledger: &Ledger, row: usize, body: &[u8]) -> Outcome {
    if ledger.is_response(row, body) { Outcome::Ok } else { Outcome::Corrupt }
}
