//! A shard's calling half. A step only forms bundles, and wakes the task that sends them.
//!
//! That task runs behind the others that are ready. So the steps that one read has set going share their sends.

use std::future::poll_fn;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{AcqRel, Release};
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::Duration;

use atomic_waker::AtomicWaker;
use bytes::Bytes;
use lanebreak_proto::bundles::Caller;
use lanebreak_proto::{CallHandle, Counters, Failure, NewCall, Read};
use tokio::sync::oneshot;

use super::socket::Reader;
use super::{Call, lock};
use crate::clock::Clock;

type Results = Vec<Result<Bytes, Failure>>;
/// A call's step, and its place there.
pub(super) type Token = (Arc<Gathering>, usize);

/// A step's results, which are sent on when its last call lets go of it.
pub(super) struct Gathering(Mutex<Results>, Option<oneshot::Sender<Results>>);

impl Drop for Gathering {
    fn drop(&mut self) {
        _ = self.1.take().map(|step| step.send(std::mem::take(&mut lock(&self.0))));
    }
}

pub(super) struct Calling {
    clock: Clock,
    caller: Mutex<Caller<Token>>,
    wants_pass: AtomicBool,
    task: AtomicWaker,
}

/// Cancels a step whose future is dropped.
struct Open<'a>(&'a Calling, Vec<CallHandle>);

impl Drop for Open<'_> {
    fn drop(&mut self) {
        if self.1.is_empty() {
            return;
        }
        self.1.iter().for_each(|&call| lock(&self.0.caller).cancel(self.0.clock.now(), call));
        self.0.ask_for_pass();
    }
}

impl Calling {
    pub fn new(clock: Clock, caller: Caller<Token>) -> Self {
        Self { clock, caller: caller.into(), wants_pass: false.into(), task: AtomicWaker::new() }
    }

    pub fn step<C: IntoIterator<Item = Call>>(
        &self,
        calls: C,
        timeout: Duration,
    ) -> impl Future<Output = Vec<Result<Bytes, Failure>>> + use<'_, C> {
        // The iterator is the user's code, which must not run under the lock.
        let (calls, (token, results)) = (Vec::from_iter(calls), oneshot::channel());
        let issued = self.clock.now();
        let step = Arc::new(Gathering(vec![Ok(Bytes::new()); calls.len()].into(), Some(token)));
        let mut open = Open(self, Vec::with_capacity(calls.len()));
        let calls = calls.into_iter().enumerate().map(|(place, Call { peer, method, body })| {
            (
                NewCall { timeout, ..NewCall::new(peer, method, body.into(), issued) }.into(),
                (step.clone(), place),
            )
        });
        lock(&self.caller).step(issued, calls, |_, call| open.1.push(call));
        self.ask_for_pass();
        async move {
            let results = results.await.expect("every step ends");
            open.1.clear();
            drop(open);
            results
        }
    }

    fn ask_for_pass(&self) {
        if !self.wants_pass.swap(true, AcqRel) {
            self.task.wake();
        }
    }

    pub fn counters(&self) -> Counters {
        lock(&self.caller).counters().clone()
    }

    pub async fn run(self: Arc<Self>, mut reader: Reader) {
        let mut ended = Vec::new();
        loop {
            let read = poll_fn(|cx| {
                self.task.register(cx.waker());
                match reader.poll_read(cx) {
                    Poll::Pending if self.wants_pass.swap(false, AcqRel) => Poll::Ready(Read::Skipped),
                    read => read,
                }
            });
            let read = read.await;
            if matches!(read, Read::Skipped) {
                let_others_run().await;
            }
            // This pass serves every step that has been made so far.
            self.wants_pass.store(false, Release);
            let (now, has_more, due) = {
                let (mut caller, now) = (lock(&self.caller), self.clock.now());
                if !matches!(read, Read::Skipped) {
                    reader.for_each(|waited, (_, to), packet| {
                        caller.handle_packet((now, now - waited), to, packet)
                    });
                }
                (now, caller.finish_pass(now, read, &mut ended, &mut reader.sends), caller.poll_timeout())
            };
            reader.send();
            reader.wake_by(now, due);
            ended.drain(..).for_each(|((step, place), result, _)| lock(&step.0)[place] = result);
            if has_more {
                self.ask_for_pass();
            }
        }
    }
}

/// Goes to the back of the runtime's queue. Tokio's own `yield_now` would also wait for a system call.
async fn let_others_run() {
    let mut has_waited = false;
    let wait = poll_fn(|cx| {
        if std::mem::replace(&mut has_waited, true) {
            return Poll::Ready(());
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    });
    wait.await;
}
