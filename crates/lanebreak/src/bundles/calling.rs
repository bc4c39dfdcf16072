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
use lanebreak_proto::bundles::{Call, Caller, StepId};
use lanebreak_proto::{Counters, Failure, Read};
use tokio::sync::oneshot;

use super::lock;
use super::socket::Reader;
use crate::clock::Clock;

pub(super) type Token = oneshot::Sender<Vec<Result<Bytes, Failure>>>;

pub(super) struct Calling {
    clock: Clock,
    caller: Mutex<Caller<Token>>,
    wants_pass: AtomicBool,
    task: AtomicWaker,
}

/// Cancels a step whose future is dropped.
struct Open<'a>(&'a Calling, StepId);

impl Drop for Open<'_> {
    fn drop(&mut self) {
        lock(&self.0.caller).cancel(self.0.clock.now(), self.1, None);
        self.0.ask_for_pass();
    }
}

impl Calling {
    pub fn new(clock: Clock, caller: Caller<Token>) -> Self {
        Self { clock, caller: caller.into(), wants_pass: false.into(), task: AtomicWaker::new() }
    }

    pub fn step<B: AsRef<[u8]>, C: IntoIterator<Item = Call<B>>>(
        &self,
        calls: C,
        timeout: Duration,
    ) -> impl Future<Output = Vec<Result<Bytes, Failure>>> + use<'_, B, C> {
        // The iterator is the user's code, which must not run under the lock.
        let (calls, (token, results)) = (Vec::from_iter(calls), oneshot::channel());
        let issued = self.clock.now();
        let open = Open(self, lock(&self.caller).step(issued, timeout, calls, token));
        self.ask_for_pass();
        async move {
            let results = results.await.expect("every step ends");
            std::mem::forget(open);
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
                    reader.for_each(|_, _, packet| caller.handle_packet(now, packet));
                }
                (now, caller.finish_pass(now, read, &mut ended, &mut reader.sends), caller.poll_timeout())
            };
            reader.send();
            reader.wake_by(now, due);
            ended.drain(..).for_each(|(token, results)| _ = token.send(results));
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
