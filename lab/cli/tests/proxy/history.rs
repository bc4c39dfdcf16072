//! Gives what the clients and the server recorded to the lab's checker, and adds what only gRPC promises.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use lanebreak_grpc::OUTCOME_KEY;
use lanebreak_grpc_testbed::{Ending, Record, Witness, eventually};
use lanebreak_workload::{CallRecord, Execution, Host, Outcome, Row, Topology, Workload, promises};
use tonic::{Code, Status};

use crate::load::{Attempt, Kind, Load};

/// The promise is two seconds. The third is for a busy machine, and for passing the news on over HTTP/2.
const ENDS_WITHIN: Duration = Duration::from_secs(3);

pub struct History {
    attempts: Vec<Attempt>,
    executions: HashMap<u64, Record>,
}

impl History {
    /// Stops the load once it flows, and checks what must hold whatever the fault.
    pub async fn conclude(load: Load, witness: &Witness) -> Self {
        load.flows().await;
        let attempts = load.stop().await;
        let all_ended = async || witness.records().iter().all(|record| record.ended.is_some());
        eventually("every handler ends", all_ended).await;
        let records = witness.records();
        assert_whole_and_once(&attempts, &records);
        let executions = HashMap::from_iter(records.into_iter().map(|record| (record.call, record)));
        attempts.iter().for_each(|attempt| check(attempt, executions.get(&attempt.call)));
        let history = Self { attempts, executions };
        println!("{} calls, of which {} failed", history.attempts.len(), history.failures().count());
        history
    }

    pub fn failures(&self) -> impl Iterator<Item = (&Attempt, &Status)> {
        self.attempts.iter().filter_map(|attempt| Some((attempt, attempt.result.as_ref().err()?)))
    }

    /// Some calls that had run were cut short, and none of them got a status that a client would retry.
    pub fn assert_no_retry_could_run_twice(&self) {
        let ran = Vec::from_iter(
            self.failures().filter(|(attempt, _)| self.executions.contains_key(&attempt.call)),
        );
        assert!(!ran.is_empty(), "the fault hit no call");
        for (attempt, status) in ran {
            assert_eq!((status.code(), outcome(status)), (Code::Unknown, Some("unknown")), "{attempt:?}");
        }
    }

    /// Forgets the calls whose long response was refused because their caller slept through `fault` and their deadline.
    /// Those are known to have run, so each must have, and must say so with a status that no client retries.
    pub fn set_aside_refused_responses(&mut self, fault: Instant) {
        let (refused, executions) = (lanebreak::Fault::ResponseRefused.to_string(), &self.executions);
        self.attempts.retain(|attempt| {
            let Some(status) = attempt.result.as_ref().err().filter(|it| it.message().ends_with(&refused))
            else {
                return true;
            };
            assert_eq!((status.code(), outcome(status)), (Code::Internal, Some("executed")), "{attempt:?}");
            assert!(attempt.awaits_long_answer, "only a long first answer can be refused: {attempt:?}");
            let execution =
                executions.get(&attempt.call).unwrap_or_else(|| panic!("it never ran: {attempt:?}"));
            let slept_through = execution.began < fault + ENDS_WITHIN && attempt.ended > fault + ENDS_WITHIN;
            assert!(slept_through, "refused for no reason: {attempt:?}");
            false
        });
    }

    /// No call lasted long past the fault, or past its own start if that came later.
    pub fn assert_calls_ended_soon_after(&self, fault: Instant) {
        let waits = self.failures().map(|(attempt, _)| attempt.ended - attempt.began.max(fault));
        assert_soon("call", waits);
        self.assert_streams_broke(fault);
    }

    /// The same of handlers. A request that waited in a paused proxy starts its handler only afterwards.
    pub fn assert_handlers_ended_soon_after(&self, fault: Instant) {
        let begun = self.attempts.iter().filter(|attempt| attempt.began < fault);
        let executions = begun.filter_map(|attempt| self.executions.get(&attempt.call));
        assert_soon("handler", executions.map(|record| record.ended.unwrap().1 - record.began.max(fault)));
        self.assert_streams_broke(fault);
    }

    fn assert_streams_broke(&self, fault: Instant) {
        let mut open =
            self.attempts.iter().filter(|attempt| attempt.kind == Kind::Converse && attempt.began < fault);
        assert!(open.all(|attempt| attempt.result.is_err()), "a stream outlived its peer");
    }
}

fn assert_soon(what: &str, waits: impl Iterator<Item = Duration>) {
    let longest = waits.max().expect("the fault hit something");
    println!("the last {what} ended after {longest:?}");
    assert!(longest < ENDS_WITHIN, "a {what} ended only after {longest:?}");
}

pub fn outcome(status: &Status) -> Option<&str> {
    status.metadata().get(OUTCOME_KEY)?.to_str().ok()
}

/// Each call is the row of its number, from host 0 to host 1.
fn assert_whole_and_once(attempts: &[Attempt], records: &[Record]) {
    let mut workload = Workload::new(Topology::new(1, 2, 10.0, 10.0));
    workload.trace = vec![Row::new(0, Host(0), Host(1), 0, 0); attempts.len()];
    let mut calls =
        vec![CallRecord { issued_ns: None, ended_ns: None, outcome: Outcome::Hung }; attempts.len()];
    for attempt in attempts {
        calls[attempt.call as usize].outcome = match attempt.result.as_ref().map_err(outcome) {
            _ if attempt.spoilt => Outcome::Corrupt,
            Ok(()) => Outcome::Ok,
            Err(Some("not-executed")) => Outcome::NotExecuted,
            // "Executed" is said of the far proxy, which may not have reached the server.
            Err(_) => Outcome::Unknown,
        };
    }
    let executions = Vec::from_iter(records.iter().map(|record| Execution {
        row: record.call as usize,
        host: Host(1),
        incarnation: 0,
        at_ns: 0,
        intact: !record.spoilt,
    }));
    let history = lanebreak_workload::History { calls, executions, ..Default::default() };
    for verdict in promises::safety(&workload, &history) {
        assert_eq!(verdict.status, promises::Status::Kept, "{verdict:?}");
    }
}

/// A stream succeeds only if it is complete.
fn check(attempt: &Attempt, execution: Option<&Record>) {
    let finished = execution.filter(|record| matches!(record.ended, Some((Ending::Finished, _))));
    let broken = match &attempt.result {
        Ok(()) if finished.is_none() => "it succeeded, but its handler did not finish",
        _ if attempt.kind != Kind::Scatter
            && finished.is_some_and(|run| Some(run.notes_read) != attempt.sent) =>
        {
            "its handler took a part of the requests for the whole"
        }
        _ => return,
    };
    panic!("{broken}: {attempt:?}, {execution:?}");
}
