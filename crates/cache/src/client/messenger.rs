//! The calls of a survey's passes. A server that has been silent is only probed, and not waited for until it has answered.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use lanebreak::{Call, Endpoint};

use super::remote::means_restarted;
use crate::ownership::{HEARTBEAT, LEASE, Query, Reply};
use crate::wire;

pub(super) struct Messenger {
    endpoint: Endpoint,
    /// Each with the last time at which its address was wanted.
    probes: HashMap<SocketAddr, (Call, Instant)>,
    waker: Waker,
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

impl Messenger {
    /// For this thread.
    pub fn new(endpoint: Endpoint) -> Self {
        Self { endpoint, probes: HashMap::new(), waker: Arc::new(Unpark(thread::current())).into() }
    }

    pub fn is_probing(&self) -> bool {
        !self.probes.is_empty()
    }

    /// The server at `address` has answered another call.
    pub fn expect(&mut self, address: SocketAddr) {
        self.probes.remove(&address);
    }

    /// The replies that come within the client's timeout, or if it `is_hasty`, within a heartbeat.
    pub fn ask(&mut self, queries: Vec<(SocketAddr, Query)>, is_hasty: bool) -> Vec<(SocketAddr, Reply)> {
        let (began, mut open, mut replies) = (Instant::now(), Vec::new(), Vec::new());
        // What was found before a pause, or before the address was last a member's, says nothing.
        self.probes.retain(|_, (_, wanted_at)| began - *wanted_at < LEASE);
        for (address, query) in &queries {
            if self.may_answer(*address) {
                open.push((*address, self.call(*address, query), Some(query)));
            }
        }
        let patience = if is_hasty { HEARTBEAT } else { Duration::MAX };
        loop {
            let time_left = patience.saturating_sub(began.elapsed());
            open.retain_mut(|(address, call, retry)| {
                loop {
                    match call.poll_unpin(&mut Context::from_waker(&self.waker)) {
                        Poll::Pending => break true,
                        Poll::Ready(Err(error)) => match retry.take().filter(|_| means_restarted(&error)) {
                            Some(query) => *call = self.call(*address, query),
                            None => break false,
                        },
                        Poll::Ready(Ok(response)) => {
                            replies.extend(wire::decode(&response).map(|reply| (*address, reply)));
                            break false;
                        }
                    }
                }
            });
            if open.is_empty() || time_left.is_zero() {
                break;
            }
            thread::park_timeout(time_left);
        }
        for &(address, _) in queries.iter().filter(|(asked, _)| replies.iter().all(|(it, _)| it != asked)) {
            let probe = self.probes.remove(&address).map_or_else(|| self.probe(address), |(probe, _)| probe);
            self.probes.insert(address, (probe, Instant::now()));
        }
        replies
    }

    /// Also renews a probe that has failed.
    fn may_answer(&mut self, address: SocketAddr) -> bool {
        let Some((mut probe, wanted_at)) = self.probes.remove(&address) else { return true };
        match probe.try_result() {
            Some(Ok(_)) => return true,
            Some(Err(error)) if means_restarted(&error) => return true,
            Some(Err(_)) => probe = self.probe(address),
            None => {}
        }
        self.probes.insert(address, (probe, wanted_at));
        false
    }

    fn probe(&self, address: SocketAddr) -> Call {
        self.call(address, &Query::default())
    }

    fn call(&self, address: SocketAddr, query: &Query) -> Call {
        self.endpoint.call(address, wire::CONFER, wire::encode(query))
    }
}
