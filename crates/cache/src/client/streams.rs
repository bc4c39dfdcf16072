//! The client's endpoints. One pair of endpoints moves bulk on one thread at each end, so a link that is faster than
//! a thread needs several. They divide the link's rate, and so together grant no more than one endpoint would.

use std::cell::Cell;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::RwLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::Poll;

use lanebreak::{Builder, CallError, Doubt, Endpoint, Failure};

use super::Options;
use crate::SetupError;

/// About what one bulk thread can move.
const STREAM_GBPS: f64 = 25.0;

pub(super) struct Streams {
    /// The first stream, with calls that give up after the client's timeout.
    pub short_calls: Endpoint,
    endpoints: Vec<Endpoint>,
    turn: AtomicUsize,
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

impl Streams {
    pub fn bind(
        local: SocketAddr,
        options: &Options,
        builder: impl Fn() -> Builder,
    ) -> Result<Self, SetupError> {
        let link_gbps = builder().bind(local)?.link_gbps();
        let by_default = match link_gbps {
            Some(gbps) => ((gbps / STREAM_GBPS).ceil() as usize).min(crate::parallelism()),
            None if local.ip().is_loopback() => crate::parallelism(),
            None => 1,
        };
        let count = options.streams.unwrap_or(by_default).max(1);
        let bind = || match link_gbps {
            Some(gbps) => builder().link_gbps(gbps / count as f64).bind(local),
            None => builder().bind(local),
        };
        let endpoints: Vec<_> = std::iter::repeat_with(bind).take(count).collect::<Result<_, _>>()?;
        let short_calls = endpoints[0].with_timeout(options.timeout);
        let (turn, is_closed, polls) = Default::default();
        Ok(Self { short_calls, endpoints, turn, is_closed, polls })
    }

    /// Each in turn.
    pub fn next(&self) -> &Endpoint {
        &self.endpoints[self.turn.fetch_add(1, Relaxed) % self.endpoints.len()]
    }

    pub fn close(&self) {
        self.endpoints.iter().for_each(Endpoint::close);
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
