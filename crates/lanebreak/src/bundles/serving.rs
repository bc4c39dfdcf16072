//! A shard's serving half. Handlers run without its lock, and those that finish at once are answered together.

use std::collections::HashMap;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use lanebreak_proto::bundles::{Accepted, Answer, BundleId, Server, Work};
use lanebreak_proto::{Counters, Read, Status, Verdict};
use tokio::task::{AbortHandle, Id, JoinSet};

use super::socket::Reader;
use super::{Handler, lock};
use crate::clock::Clock;

pub(super) struct Serving(Mutex<Server>);

/// The calls that the application has, and the answers that the server has yet to be given.
struct Calls {
    clock: Clock,
    handler: Handler,
    tasks: JoinSet<Result<Bytes, Status>>,
    /// Each task's call, and how long that waited to start.
    by_task: HashMap<Id, (BundleId, usize, Duration)>,
    by_call: HashMap<(BundleId, usize), AbortHandle>,
    answers: Vec<(usize, Answer)>,
    /// The bundles of those answers, each with its wait and with where its answers end.
    answered: Vec<(BundleId, Duration, usize)>,
}

impl Serving {
    pub fn new(server: Server) -> Self {
        Self(server.into())
    }

    pub fn counters(&self) -> Counters {
        lock(&self.0).counters().clone()
    }

    pub async fn run(self: Arc<Self>, mut reader: Reader, handler: Handler) {
        let (tasks, by_task, by_call, answers, answered) = Default::default();
        let mut calls = Calls { clock: reader.clock, handler, tasks, by_task, by_call, answers, answered };
        let (mut work, mut has_more) = (Work::default(), false);
        loop {
            let read = poll_fn(|cx| {
                // Answers leave before anything more is read.
                calls.collect(cx);
                if has_more || !calls.answered.is_empty() {
                    Poll::Ready(Read::Skipped)
                } else {
                    reader.poll_read(cx)
                }
            });
            let read = read.await;
            let (now, due) = {
                let (mut server, now) = (lock(&self.0), reader.clock.now());
                if !matches!(read, Read::Skipped) {
                    reader.for_each(|waited, addresses, packet| {
                        server.handle_packet(now, waited, addresses, packet)
                    });
                }
                let mut start = 0;
                for (bundle, queued, end) in calls.answered.drain(..) {
                    server.answer(
                        now,
                        bundle,
                        queued,
                        &mut calls.answers[std::mem::replace(&mut start, end)..end],
                    );
                }
                has_more = server.finish_pass(now, read, &mut work, &mut reader.sends);
                (now, server.poll_timeout())
            };
            reader.send();
            reader.wake_by(now, due);
            calls.answers.clear();
            work.accepted.drain(..).for_each(|accepted| calls.start(&accepted));
            for (bundle, stopped) in work.stopped.drain(..) {
                stopped
                    .indexes()
                    .filter_map(|index| calls.by_call.get(&(bundle, index)))
                    .for_each(AbortHandle::abort);
            }
        }
    }
}

impl Calls {
    fn start(&mut self, accepted: &Accepted) {
        let mut queued = Duration::ZERO;
        for request in accepted.requests() {
            let (index, one_way, now) = (request.index, request.one_way, self.clock.now());
            queued = now - accepted.read_at;
            if now >= accepted.start_by {
                self.answers.push((index, Answer::Verdict(Verdict::Expired)));
                continue;
            }
            if one_way {
                self.answers.push((index, Answer::Response(Bytes::new().into())));
            }
            let first_poll = catch_unwind(AssertUnwindSafe(|| {
                let mut responding = (self.handler)(request);
                (responding.as_mut().poll(&mut Context::from_waker(Waker::noop())), responding)
            }));
            match first_poll {
                Ok((Poll::Pending, responding)) => {
                    let task = self.tasks.spawn(responding);
                    if !one_way {
                        self.by_task.insert(task.id(), (accepted.id, index, queued));
                        self.by_call.insert((accepted.id, index), task);
                    }
                }
                _ if one_way => {}
                Ok((Poll::Ready(result), _)) => self.answers.push((index, answer(result))),
                Err(_) => self.answers.push((index, Answer::Verdict(Verdict::Panicked))),
            }
        }
        self.answered.push((accepted.id, queued, self.answers.len()));
    }

    /// Takes the answers of the tasks that have ended.
    fn collect(&mut self, cx: &mut Context<'_>) {
        while let Poll::Ready(Some(ended)) = self.tasks.poll_join_next_with_id(cx) {
            let (task, answer) = match ended {
                Ok((task, result)) => (task, answer(result)),
                Err(error) if error.is_panic() => (error.id(), Answer::Verdict(Verdict::Panicked)),
                Err(error) => (error.id(), Answer::Verdict(Verdict::Interrupted)),
            };
            if let Some((bundle, index, queued)) = self.by_task.remove(&task) {
                self.by_call.remove(&(bundle, index));
                self.answers.push((index, answer));
                self.answered.push((bundle, queued, self.answers.len()));
            }
        }
    }
}

fn answer(result: Result<Bytes, Status>) -> Answer {
    result.map_or_else(|status| Answer::Error(status.to_bytes().into()), |body| Answer::Response(body.into()))
}
