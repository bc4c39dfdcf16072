//! The calls of a survey's passes. A server that has been silent is only probed, and not waited for until it has answered.
//!
//! They go by address, so that an idle client does not have the service avoid a member. But an address may have passed to another
//! server, so each new run counts only once a call by the member's name has reached it too.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use lanebreak::{Call, Endpoint};

use super::remote::{Remote, means_restarted};
use super::servers::Servers;
use crate::ownership::{HEARTBEAT, LEASE, Listed, Member, Query, Reply, Run};
use crate::wire;

pub(super) struct Messenger {
    endpoint: Endpoint,
    /// Each with the last time at which its address was wanted.
    probes: HashMap<SocketAddr, (Call, Instant)>,
    /// The members, by each of their addresses.
    members: HashMap<SocketAddr, Arc<Remote>>,
    /// For each address that is in use for a name, the run that the name last led to.
    led_to: HashMap<SocketAddr, Option<Run>>,
    /// Servers are waited for until then, or for a heartbeat. Only those that are `awaited` get their whole timeout.
    patient_until: Instant,
    awaited: BTreeSet<Member>,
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
        let (probes, members, led_to, awaited) = Default::default();
        let waker = Arc::new(Unpark(thread::current())).into();
        Self { endpoint, probes, members, led_to, patient_until: Instant::now(), awaited, waker }
    }

    /// The `awaited` members have just answered another call.
    pub fn begin_round(&mut self, is_hasty: bool, awaited: BTreeSet<Member>) {
        // Any longer, and the attestation by a client that has just closed would lapse before this one's begins.
        let patience = if is_hasty { Duration::ZERO } else { LEASE - HEARTBEAT };
        (self.patient_until, self.awaited) = (Instant::now() + patience, awaited);
    }

    pub fn follow<'a>(
        &mut self,
        servers: &Servers,
        members: impl Iterator<Item = (&'a Arc<Remote>, &'a Listed)>,
    ) {
        let led_to = std::mem::take(&mut self.led_to);
        self.members.clear();
        for (remote, Listed { addresses, .. }) in members {
            self.members.extend(addresses.iter().map(|&address| (address, remote.clone())));
            let Some(&first) = addresses.first() else { continue };
            if servers.is_replaceable(remote) {
                self.led_to.insert(first, led_to.get(&first).copied().flatten());
            }
            if self.awaited.contains(&remote.member) {
                self.probes.remove(&first);
            }
        }
    }

    /// The replies that come in time.
    pub fn ask(&mut self, queries: Vec<(SocketAddr, Query)>) -> Vec<(SocketAddr, Reply)> {
        // What was found before a pause, or before the address was last a member's, says nothing.
        self.probes.retain(|_, (_, wanted_at)| wanted_at.elapsed() < LEASE);
        let mut silent = HashSet::<_>::from_iter(queries.iter().map(|&(address, _)| address));
        let asked =
            HashMap::<_, _>::from_iter(queries.into_iter().filter(|(address, _)| self.may_answer(*address)));
        let mut replies =
            self.exchange(asked.keys().copied(), |address| self.call(address, &asked[&address]));

        let unproven = replies.iter().filter(|it| !self.is_proven(it)).map(|&(address, _)| address);
        let greeting = wire::encode(&Query::default());
        let by_name =
            |address| self.endpoint.call(&self.members[&address].choice, wire::CONFER, greeting.clone());
        for (address, reply) in self.exchange(unproven, by_name) {
            self.led_to.insert(address, Some(reply.status.run));
        }
        replies.retain(|it| self.is_proven(it) && silent.remove(&it.0));

        for address in silent {
            let probe = self.probes.remove(&address).map_or_else(|| self.probe(address), |(probe, _)| probe);
            self.probes.insert(address, (probe, Instant::now()));
        }
        replies
    }

    fn is_proven(&self, (address, reply): &(SocketAddr, Reply)) -> bool {
        self.led_to.get(address).is_none_or(|&run| run == Some(reply.status.run))
    }

    /// Makes a `call` for each address, all at once, and once more for a server that has restarted.
    fn exchange(
        &self,
        addresses: impl Iterator<Item = SocketAddr>,
        call: impl Fn(SocketAddr) -> Call,
    ) -> Vec<(SocketAddr, Reply)> {
        let is_awaited =
            |address| self.members.get(&address).is_some_and(|it| self.awaited.contains(&it.member));
        let ask = async |address, first: Call| match first.await {
            Err(error) if means_restarted(&error) => (address, call(address).await),
            result => (address, result),
        };
        let (mut open, mut awaited, mut replies) = (FuturesUnordered::new(), 0, Vec::new());
        for address in addresses {
            awaited += usize::from(is_awaited(address));
            open.push(ask(address, call(address)));
        }
        let (deadline, mut is_overdue) = (self.patient_until.max(Instant::now() + HEARTBEAT), false);
        loop {
            match open.poll_next_unpin(&mut Context::from_waker(&self.waker)) {
                Poll::Ready(Some((address, result))) => {
                    awaited -= usize::from(is_awaited(address));
                    replies
                        .extend(result.ok().and_then(|response| Some((address, wire::decode(&response)?))));
                }
                Poll::Pending if awaited > 0 => thread::park(),
                Poll::Pending if !is_overdue => {
                    thread::park_timeout(deadline.saturating_duration_since(Instant::now()));
                    is_overdue = Instant::now() >= deadline;
                }
                _ => return replies,
            }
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

    fn call(&self, address: SocketAddr, query: &Query) -> Call {
        let endpoint = self.members.get(&address).map(|remote| remote.short_calls_at(address));
        endpoint.as_ref().unwrap_or(&self.endpoint).call(address, wire::CONFER, wire::encode(query))
    }
}
