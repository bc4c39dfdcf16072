//! The calls of a survey's passes. A server that has been silent is only probed, and not waited for until it has answered.
//!
//! They go by address, so that an idle client does not have the service avoid a member. But an address may have passed to another
//! server, so each new run counts only once a call by the member's name has reached it too.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use lanebreak::{Call, Choice, Endpoint, Target};

use super::remote::means_restarted;
use crate::ownership::{HEARTBEAT, LEASE, Query, Reply, Run};
use crate::wire;

pub(super) struct Messenger {
    endpoint: Endpoint,
    /// Each with the last time at which its address was wanted.
    probes: HashMap<SocketAddr, (Call, Instant)>,
    /// The members by their addresses, each with the run that its name last led to.
    named: HashMap<SocketAddr, (Choice, Option<Run>)>,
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
        Self {
            endpoint,
            probes: HashMap::new(),
            named: HashMap::new(),
            waker: Arc::new(Unpark(thread::current())).into(),
        }
    }

    pub fn is_probing(&self) -> bool {
        !self.probes.is_empty()
    }

    /// The server at `address` has answered another call.
    pub fn expect(&mut self, address: SocketAddr) {
        self.probes.remove(&address);
    }

    pub fn follow(&mut self, members: impl Iterator<Item = (SocketAddr, Choice)>) {
        let led_to = |address| self.named.get(&address).and_then(|&(_, run)| run);
        self.named = members.map(|(address, choice)| (address, (choice, led_to(address)))).collect();
    }

    /// The replies that come within the client's timeout, or if it `is_hasty`, within a heartbeat. `meanwhile` runs at each heartbeat.
    pub fn ask(
        &mut self,
        queries: Vec<(SocketAddr, Query)>,
        is_hasty: bool,
        mut meanwhile: impl FnMut(),
    ) -> Vec<(SocketAddr, Reply)> {
        // What was found before a pause, or before the address was last a member's, says nothing.
        self.probes.retain(|_, (_, wanted_at)| wanted_at.elapsed() < LEASE);
        let patience = if is_hasty { HEARTBEAT } else { Duration::MAX };
        let asked = Vec::from_iter(queries.iter().filter(|(address, _)| self.may_answer(*address)));
        let replies =
            self.exchange(asked, |(address, query)| self.call(*address, query), patience, &mut meanwhile);
        let mut replies = Vec::from_iter(replies.into_iter().map(|(&(address, _), reply)| (address, reply)));

        let unproven =
            Vec::from_iter(replies.iter().filter(|it| !self.is_proven(it)).map(|&(address, _)| address));
        let by_name = |address: &SocketAddr| self.call(&self.named[address].0, &Query::default());
        for (address, reply) in self.exchange(unproven, by_name, patience, &mut meanwhile) {
            self.named.entry(address).and_modify(|(_, run)| *run = Some(reply.status.version.run));
        }
        replies.retain(|it| self.is_proven(it));

        for &(address, _) in queries.iter().filter(|(asked, _)| replies.iter().all(|(it, _)| it != asked)) {
            let probe = self.probes.remove(&address).map_or_else(|| self.probe(address), |(probe, _)| probe);
            self.probes.insert(address, (probe, Instant::now()));
        }
        replies
    }

    fn is_proven(&self, (address, reply): &(SocketAddr, Reply)) -> bool {
        self.named.get(address).is_none_or(|&(_, run)| run == Some(reply.status.version.run))
    }

    /// Makes a `call` for each, all at once, and once more for a server that has restarted.
    fn exchange<T: Copy>(
        &self,
        each: Vec<T>,
        call: impl Fn(&T) -> Call,
        patience: Duration,
        mut meanwhile: impl FnMut(),
    ) -> Vec<(T, Reply)> {
        let (began, mut replies) = (Instant::now(), Vec::new());
        let mut open = Vec::from_iter(each.into_iter().map(|it| (it, call(&it), true)));
        loop {
            let time_left = patience.saturating_sub(began.elapsed());
            open.retain_mut(|(it, attempt, is_first)| {
                loop {
                    match attempt.poll_unpin(&mut Context::from_waker(&self.waker)) {
                        Poll::Pending => break true,
                        Poll::Ready(Err(error)) if *is_first && means_restarted(&error) => {
                            (*attempt, *is_first) = (call(it), false)
                        }
                        Poll::Ready(result) => {
                            replies.extend(
                                result.ok().and_then(|response| Some((*it, wire::decode(&response)?))),
                            );
                            break false;
                        }
                    }
                }
            });
            if open.is_empty() || time_left.is_zero() {
                return replies;
            }
            thread::park_timeout(time_left.min(HEARTBEAT));
            meanwhile();
        }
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

    fn call(&self, server: impl Target, query: &Query) -> Call {
        self.endpoint.call(server, wire::CONFER, wire::encode(query))
    }
}
