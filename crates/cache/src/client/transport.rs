//! The client's endpoint, and a close that waits for the loads that are being polled.

use std::cell::Cell;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::RwLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::task::Poll;

use lanebreak::{Builder, CallError, Doubt, Endpoint, Failure, Lane};

use super::Options;
use crate::{SetupError, wire};

/// The most threads that move values. A server has no more.
const MAX_THREADS: usize = 8;

pub(super) struct Transport {
    pub endpoint: Endpoint,
    /// The same, with calls that give up after the client's timeout.
    pub short_calls: Endpoint,
    is_closed: AtomicBool,
    /// Read during each poll of a load. Only `close` writes it.
    polls: RwLock<()>,
}

thread_local! {
    static IS_POLLING: Cell<bool> = const { Cell::new(false) };
}

/// Marks this thread as polling a load, and holds whether it was before.
struct Polling(bool);

impl Drop for Polling {
    fn drop(&mut self) {
        IS_POLLING.set(self.0);
    }
}

impl Transport {
    pub fn bind(local: SocketAddr, options: &Options, builder: Builder) -> Result<Self, SetupError> {
        let threads = options.streams.or(local.ip().is_loopback().then(crate::parallelism));
        let endpoint = threads
            .into_iter()
            .fold(builder, |it, count| it.threads(Lane::Bulk, count.clamp(1, MAX_THREADS)))
            .idempotent([wire::LOOK_UP, wire::GET, wire::STATS])
            .bind(local)?
            // The client has a shorter timeout and a memory of outages of its own.
            .wait_for_ready();
        let (short_calls, (is_closed, polls)) = (endpoint.with_timeout(options.timeout), Default::default());
        Ok(Self { endpoint, short_calls, is_closed, polls })
    }

    pub fn close(&self) {
        self.endpoint.close();
        self.is_closed.store(true, SeqCst);
        // A poll may read the socket, and so run any waker or destructor. It must not wait for itself.
        if !IS_POLLING.get() {
            drop(self.polls.write());
        }
    }

    /// A short value is copied into its buffer by whoever polls its call. So `close` waits for a poll of `load`, and
    /// allows no other.
    pub async fn unless_closed<T>(&self, load: impl Future<Output = T>) -> Result<T, CallError> {
        let mut load = pin!(load);
        poll_fn(|context| match self.polls.try_read() {
            Ok(_reading) if !self.is_closed.load(SeqCst) => {
                let _polling = Polling(IS_POLLING.replace(true));
                load.as_mut().poll(context).map(Ok)
            }
            _ => Poll::Ready(Err(CallError::new(None, Failure::Unknown(Doubt::Closed)))),
        })
        .await
    }
}
