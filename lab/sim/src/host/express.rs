//! A thread that drives the express lane: one of the application's workers, or one of the endpoint's own.
//!
//! | | Plain host | Tuned host |
//! |---|---|---|
//! | Starts calls, and gives answers that took time | a worker | a worker |
//! | Reads sockets, and gives handlers their first poll | a worker | the background thread, which polls |
//! | Fires timers | whoever reads, or the background thread at its next tick | the background thread, on time |
//! | Answers hellos, takes the bulk lane's reports, and helps with sends | the background thread | the background thread |
//!
//! On a plain host the background thread also reads a socket that the workers have neglected for longer than `takeover_delay`. Workers
//! that are giving a partition's answers have not neglected it.

use std::time::Duration;

use lanebreak_proto::driver::{
    BATCH_TIME, BATCHES_PER_READ, PAGE_BATCHES_PER_READ, POLL_FOR, shares_sends, thread_of,
};
use lanebreak_proto::{Answer, Paging, Priority, Read, RequestId};

use super::Context;
use super::application::{self, Application, Task};
use super::costs::TASK_NS;
use super::partition::{ExpressLane, Output, Partition, TICK};
use super::socket::Arrival;
use super::thread::{Role, Thread, send_ns};
use crate::network::{Batch, address_of};

const TICK_NS: u64 = TICK.as_nanos() as u64;
/// When a partition is due that has reports or shared sends: at once.
const WANTED: u64 = 0;

/// What a thread does once it has sent all that it has.
#[derive(Clone, Copy)]
enum Next {
    FindWork,
    Read,
    Pass(Read),
    RunTasks,
}

pub(super) struct ExpressThread {
    pub thread: Thread,
    /// How many have its role.
    peers: usize,
    next: Next,
    /// The partition that it is at, and whether as the workers' one reader.
    partition: usize,
    attends: bool,
    /// Where its search for a socket begins, so that none is starved.
    cursor: usize,
    arrivals: Vec<Arrival>,
    answers: Vec<(RequestId, Duration, Answer)>,
    output: Output,
    /// How many more of the partition's shared sends it takes.
    helps: usize,
    /// Reaches the link once its cost has been spent.
    leaving: Option<Batch>,
    /// It has started calls, so it polls before it sleeps.
    awaits: bool,
}

impl ExpressThread {
    pub fn new(thread: Thread, peers: usize) -> Self {
        let (partition, attends, cursor, arrivals, answers, output, helps, leaving, awaits) =
            Default::default();
        let next = Next::FindWork;
        Self {
            thread,
            peers,
            next,
            partition,
            attends,
            cursor,
            arrivals,
            answers,
            output,
            helps,
            leaving,
            awaits,
        }
    }

    /// Whether it is on its way to look for work.
    pub fn is_waking(&self) -> bool {
        !self.thread.is_resting && matches!(self.next, Next::FindWork)
    }

    /// When it next has something to do, which may be in the past.
    pub fn due_ns(&self, lane: &ExpressLane, is_plain: bool) -> Option<u64> {
        let sockets = (0..=lane.partitions.len()).filter_map(|index| self.due_at(index, lane, is_plain));
        sockets.chain(lane.application.next_due_ns().filter(|_| self.is_worker())).min()
    }

    /// Works until there is a cost to spend, and says when to go on. `None` means that it rests.
    pub fn run(&mut self, lane: &mut ExpressLane, context: &mut Context) -> Option<u64> {
        if let Some(batch) = self.leaving.take() {
            context.network.send(&batch, context.agenda);
        }
        if let Some(later_ns) = context.delay(&mut self.thread.schedule) {
            return Some(later_ns);
        }
        loop {
            if let Some(batch) = self.next_send(&mut lane.partitions[self.partition]) {
                lane.egress.handle_express_traffic(context.now, batch.wire_bytes());
                lane.egress.count_heads(&batch.transmit);
                return Some(self.thread.send(self.leaving.insert(batch), context));
            }
            let work_ns = match self.next {
                Next::FindWork => self.find_work(lane, context)?,
                Next::Read => return Some(self.read(&mut lane.partitions[self.partition], context)),
                Next::Pass(read) => self.pass(read, lane, context),
                Next::RunTasks => self.run_tasks(lane, context),
            };
            if context.if_plain(work_ns) > 0 {
                return Some(context.spend(&mut self.thread.schedule, work_ns));
            }
        }
    }

    fn is_worker(&self) -> bool {
        self.thread.id.role == Role::Worker
    }

    fn next_send(&mut self, partition: &mut Partition) -> Option<Batch> {
        self.output.sends.pop_front().or_else(|| {
            self.helps = self.helps.min(partition.shared.len());
            self.helps = self.helps.checked_sub(1)?;
            partition.shared.pop_front()
        })
    }

    /// When it should go to a partition. The index after the last stands for the socket of hellos.
    fn due_at(&self, index: usize, lane: &ExpressLane, is_plain: bool) -> Option<u64> {
        let Some(partition) = lane.partitions.get(index) else {
            return lane.hellos.oldest_ns().filter(|_| !self.is_worker() && self.thread.id.index == 0);
        };
        let arrived_ns = partition.socket.oldest_ns();
        if self.is_worker() {
            return arrived_ns.filter(|_| is_plain && !partition.is_attended);
        }
        let owns = self.owns(index, lane);
        if owns && !partition.reports.is_empty()
            || (owns || index < lane.each()) && !partition.shared.is_empty()
        {
            return Some(WANTED);
        }
        let (grace_ns, every_ns) = if is_plain { (lane.grace_ns, TICK_NS) } else { (0, 1) };
        let neglected_ns = arrived_ns.map(|at_ns| at_ns.max(partition.answered_ns) + grace_ns);
        let due_ns = neglected_ns.into_iter().chain(partition.due_ns).min();
        due_ns.filter(|_| owns).and_then(|due_ns| due_ns.checked_next_multiple_of(every_ns))
    }

    fn owns(&self, partition: usize, lane: &ExpressLane) -> bool {
        thread_of(partition, lane.each(), self.peers) == usize::from(self.thread.id.index)
    }

    /// Takes up the next socket or task, and returns what that costs a plain host. With none, it rests.
    fn find_work(&mut self, lane: &mut ExpressLane, context: &mut Context) -> Option<u64> {
        let (now_ns, sockets) = (context.now_ns, lane.partitions.len() + 1);
        let due = (self.cursor..self.cursor + sockets).map(|index| index % sockets).find_map(|index| {
            Some((index, self.due_at(index, lane, context.is_plain()).filter(|&due_ns| due_ns <= now_ns)?))
        });
        let task_by_ns = due.map_or(now_ns, |(_, due_ns)| due_ns);
        if self.is_worker()
            && let Some((due_ns, task)) = lane.application.take(task_by_ns)
        {
            let is_end = matches!(task, Task::End(..));
            let mut work_ns = self.start(task, due_ns, lane, context);
            // Threads that share a core take turns by pieces of work, however short. So waiters are resumed together, or each
            // would cost this worker its turn.
            while is_end
                && work_ns < BATCH_TIME.as_nanos() as u64
                && let Some((due_ns, end)) = lane.application.take_end()
            {
                work_ns += self.start(end, due_ns, lane, context);
            }
            return Some(work_ns);
        }
        let Some((index, due_ns)) = due else {
            let poll_ns = if std::mem::take(&mut self.awaits) { POLL_FOR.as_nanos() as u64 } else { 0 };
            self.thread.rest(poll_ns, context);
            return None;
        };
        self.cursor = index + 1;
        if index == lane.partitions.len() {
            let hello = lane.hellos.pop()?;
            (self.partition, self.next) = (lane.partition_of(&hello.packet), Next::Read);
            self.arrivals.push(hello);
            return Some(0);
        }
        (self.partition, self.attends) = (index, self.is_worker());
        let only_helps = !self.attends && due_ns == WANTED && (context.is_plain() || !self.owns(index, lane));
        self.next = if only_helps { Next::Pass(Read::Skipped) } else { Next::Read };
        lane.partitions[index].is_attended |= self.attends;
        self.helps = lane.partitions[index].shared.len();
        Some(0)
    }

    /// Reads the partition's socket, unless it has brought a hello from another. Returns when that is over.
    fn read(&mut self, partition: &mut Partition, context: &mut Context) -> u64 {
        self.next = Next::Pass(if self.arrivals.is_empty() {
            let has_pages = partition.protocol.paging() != Paging::Idle;
            self.arrivals.extend(partition.socket.read(if has_pages {
                PAGE_BATCHES_PER_READ
            } else {
                BATCHES_PER_READ
            }));
            if partition.socket.is_empty() { Read::Emptied(context.now) } else { Read::Filled(context.now) }
        } else {
            Read::Skipped
        });
        self.thread.read(&self.arrivals, context)
    }

    /// Runs one of the application's tasks. Returns what that costs a plain host.
    fn start(&mut self, task: Task, due_ns: u64, lane: &mut ExpressLane, context: &mut Context) -> u64 {
        let (now, mut work_ns) = (context.now, TASK_NS);
        self.next = Next::Pass(Read::Skipped);
        match task {
            Task::Connect(peer) => {
                self.partition = lane.choose_caller(now, 0);
                lane.partitions[self.partition].protocol.connect(now, address_of(peer), None);
            }
            Task::Issue(rows) => {
                let calls = Application::calls(rows, due_ns, context);
                let for_page = if let [(call, _)] = &calls[..] { lane.choose_for_page(call) } else { None };
                (self.partition, self.awaits) =
                    (for_page.unwrap_or_else(|| lane.choose_caller(now, calls.len())), true);
                work_ns *= calls.len() as u64;
                let protocol = &mut lane.partitions[self.partition].protocol;
                lane.application.issue(calls, due_ns, (self.partition, protocol), context);
            }
            Task::Cancel { partition, call } => {
                self.partition = partition;
                lane.partitions[partition].protocol.cancel(now, call);
            }
            Task::Answer { partition, row, id, queued } => {
                self.partition = partition;
                self.answers.push((id, queued, application::answer(row, context)));
            }
            Task::Serve { partition, request, read_at } => {
                self.partition = partition;
                let queued = now - read_at;
                let answer = lane.application.serve(partition, (&request, queued), context);
                self.answers.extend(answer.map(|answer| (request.id, queued, answer)));
            }
            Task::End(token, result) => {
                application::end(token, result, context);
                self.next = Next::RunTasks;
            }
        }
        work_ns
    }

    /// Makes a pass, and shares its sends if they would take long.
    fn pass(&mut self, read: Read, lane: &mut ExpressLane, context: &mut Context) -> u64 {
        let Partition { protocol, answered_ns, .. } = &mut lane.partitions[self.partition];
        if context.is_plain() && !self.answers.is_empty() {
            *answered_ns = context.now_ns;
        }
        self.answers
            .drain(..)
            .for_each(|(id, queued, answer)| protocol.answer_after(context.now, id, queued, answer));
        let more = lane.pass(self.partition, (read, &mut self.arrivals), &mut self.output, context);
        self.next = if more { Next::Pass(Read::Skipped) } else { Next::RunTasks };

        let Output { sends, tasks } = &mut self.output;
        // A plain host's background thread runs none of the application's code, and wakes a worker for it.
        if context.is_plain() && self.thread.id.role == Role::Background {
            tasks.drain(..).for_each(|task| lane.application.add(context.now_ns, task));
        }
        let all_ns: u64 = sends.iter().map(|batch| send_ns(batch, context)).sum();
        let per_send = Duration::from_nanos(all_ns / sends.len().max(1) as u64);
        let has_pages = sends.back().is_some_and(|last| last.transmit.priority == Priority::SCHEDULED);
        if !has_pages && context.has_other_cores() && shares_sends(sends.len(), per_send, !context.is_plain())
        {
            lane.partitions[self.partition].shared.append(sends);
            self.helps = usize::MAX;
        }
        lane.pool.take_faults_ns()
    }

    /// Resumes waiters and polls handlers, whose answers then leave together. With none left, it leaves the partition.
    fn run_tasks(&mut self, lane: &mut ExpressLane, context: &mut Context) -> u64 {
        let mut work_ns = 0;
        while context.if_plain(work_ns) < BATCH_TIME.as_nanos() as u64
            && let Some(task) = self.output.tasks.pop_front()
        {
            work_ns += self.start(task, context.now_ns, lane, context);
        }
        self.next = if self.answers.is_empty() { Next::RunTasks } else { Next::Pass(Read::Skipped) };
        if work_ns == 0 {
            lane.partitions[self.partition].is_attended &= !std::mem::take(&mut self.attends);
            self.next = Next::FindWork;
        }
        work_ns
    }
}
