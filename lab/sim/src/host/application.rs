//! The program on top of the library: it issues its host's rows, serves those of others, and awaits its calls.
//!
//! On a tuned host that happens in the express lane, and costs nothing. On a plain host it happens in tasks, on one
//! thread that stands for Tokio's workers. Every call and every answer then crosses between that thread and the lane.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanebreak_proto::{Failure, Request};
use lanebreak_workload::Host;

use super::Context;
use super::costs::TASK_NS;
use super::express::Chore;
use super::processor::Schedule;
use crate::network::host_at;

/// Something for the application to do.
pub(super) enum Task {
    /// Hand a call or an answer to the lane that deals with this peer.
    Post(Host, Chore),
    Serve(Request),
    End(usize, Result<Bytes, Failure>),
}

/// A plain host's application thread.
#[derive(Default)]
pub(super) struct Application {
    /// The one wake on the agenda that counts.
    pub wake_ns: Option<u64>,
    pub schedule: Schedule,
    /// By when each is due, and then in the order they were added.
    tasks: BTreeMap<(u64, u64), Task>,
    added: u64,
    /// What the tasks that are running will have handed to the lanes, each with when it was due.
    pub posted: Vec<(u64, Host, Chore)>,
}

impl Application {
    pub fn add(&mut self, due_ns: u64, task: Task) {
        self.tasks.insert((due_ns, self.added), task);
        self.added += 1;
    }

    /// Runs the tasks that are due, and says when to go on.
    pub fn run(&mut self, context: &mut Context) -> Option<u64> {
        let (now_ns, mut work_ns) = (context.now_ns, 0);
        while let Some(task) = self.tasks.first_entry().filter(|task| task.key().0 <= now_ns) {
            work_ns += TASK_NS;
            match task.remove_entry() {
                ((due_ns, _), Task::Post(peer, chore)) => self.posted.push((due_ns, peer, chore)),
                (_, Task::Serve(request)) => {
                    let (service_ns, answer) = start_handler(&request, context);
                    self.add(now_ns + service_ns, Task::Post(host_at(request.peer), answer));
                }
                (_, Task::End(row, result)) => context.recorder.end(now_ns, row, result),
            }
        }
        if work_ns > 0 {
            return Some(context.spend(&mut self.schedule, work_ns));
        }
        context.rest(&mut self.schedule, 0);
        self.tasks.keys().next().map(|&(due_ns, _)| due_ns)
    }
}

/// Returns how long the handler takes, and what it does then. A row's number travels as the call's method.
pub(super) fn start_handler(request: &Request, context: &mut Context) -> (u64, Chore) {
    let row = request.method.0 as usize;
    context.recorder.execute(context.now_ns, (context.host, context.incarnation), row, &request.body);
    (context.script.workload.trace[row].service_ns, Chore::Answer { row, id: request.id })
}
