//! The calls that an issuer is waiting for.
//!
//! Young calls are polled one by one, which is the quickest way to see them end. A call that grows old is left
//! with a waker instead, so that the thousands stuck on a dead peer do not slow the polling of the rest.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use crate::transport::{Call, Reply};

/// A call, and its place among those of its host.
struct Numbered<C> {
    place: usize,
    issued_ns: u64,
    call: C,
}

impl<C: Call> Future for Numbered<C> {
    type Output = (usize, Reply);

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        Pin::new(&mut self.call).poll(context).map(|reply| (self.place, reply))
    }
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

pub struct Pending<C> {
    /// Oldest first.
    young: VecDeque<Numbered<C>>,
    old: FuturesUnordered<Numbered<C>>,
    young_for_ns: u64,
    waker: Waker,
}

impl<C: Call> Pending<C> {
    /// The end of an old call unparks the calling thread.
    pub fn new(young_for_ns: u64) -> Self {
        let waker = Arc::new(Unpark(thread::current())).into();
        Self { young: VecDeque::with_capacity(1024), old: FuturesUnordered::new(), young_for_ns, waker }
    }

    pub fn add(&mut self, place: usize, issued_ns: u64, call: C) {
        self.young.push_back(Numbered { place, issued_ns, call });
    }

    pub fn is_empty(&self) -> bool {
        self.young.is_empty() && self.old.is_empty()
    }

    /// Whether some call could end without unparking the thread.
    pub fn needs_polling(&self) -> bool {
        !self.young.is_empty()
    }

    /// Hands over the place and reply of each call that has ended.
    pub fn collect(&mut self, now_ns: u64, mut ended: impl FnMut(usize, Reply)) {
        self.young
            .retain_mut(|young| young.call.try_reply().map(|reply| ended(young.place, reply)).is_none());
        while self.young.front().is_some_and(|young| young.issued_ns + self.young_for_ns <= now_ns) {
            self.old.extend(self.young.pop_front());
        }
        let mut context = Context::from_waker(&self.waker);
        while !self.old.is_empty()
            && let Poll::Ready(Some((place, reply))) = self.old.poll_next_unpin(&mut context)
        {
            ended(place, reply);
        }
    }
}
