//! The work of issuing and serving one host's share of the cluster's calls, each call with a random peer.
//!
//! A polling thread uses its core whatever it does, so work is the time of the turns that found something to
//! do. On loopback that includes the kernel's delivering each packet to the peer.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::ensure;
use lanebreak::{Bytes, Call, Endpoint, Keys};

use super::town::{Street, Town};
use super::{ANY_PORT, PEERS, endpoint};
use crate::cores::{self, Seat};
use crate::subject::ECHO;
use crate::{CALL_BYTES, pattern};

/// Each way.
const CALLS_PER_SECOND: f64 = 45_000.0;
const FEW_PEERS: usize = 10;

/// The instants of a Poisson process.
struct Arrivals {
    per_second: f64,
    next: Instant,
}

impl Arrivals {
    fn new(per_second: f64) -> Self {
        Self { per_second, next: Instant::now() }
    }

    fn is_due(&mut self) -> bool {
        let is_due = self.next <= Instant::now();
        if is_due {
            self.next += Duration::from_secs_f64(-(1.0 - fastrand::f64()).ln() / self.per_second);
        }
        is_due
    }
}

pub fn run(keys: &Keys, span: Duration, print: &mut dyn FnMut(String)) -> anyhow::Result<()> {
    let mut among_few = None;
    for peers in [FEW_PEERS, PEERS] {
        let (mut town, endpoint) = (Town::new(keys, peers)?, endpoint(keys, Seat::Far(0), ANY_PORT)?);
        exchange(&mut town, &endpoint, span / 2)?;
        let before = endpoint.stats();
        let application = exchange(&mut town, &endpoint, span)?;
        let after = endpoint.stats();
        let lane = after.express_busy - before.express_busy;
        let cores = (lane + application).div_duration_f64(span);
        let rate = |count: u64| count as f64 / span.as_secs_f64() / 1e3;
        let issued = rate(after.counters.calls_ok - before.counters.calls_ok);
        let served = rate(after.counters.requests_dispatched - before.counters.requests_dispatched);
        print(format!(
            "peers,      {peers:5}: {issued:.0} k issued, {served:.0} k served a second  {cores:4.2} cores of work \
             ({:4.2} in the lane)  {:5.2}x ten peers",
            lane.div_duration_f64(span),
            cores / *among_few.get_or_insert(cores),
        ));
    }
    Ok(())
}

/// Calls go both ways for `span`. Returns how long the endpoint's application worked.
fn exchange(town: &mut Town, endpoint: &Endpoint, span: Duration) -> anyhow::Result<Duration> {
    let (peers, end) = (town.addresses(), Instant::now() + span);
    let call_in = |street: &mut Street| {
        let mut arrivals = Arrivals::new(CALLS_PER_SECOND * street.size() as f64 / peers.len() as f64);
        while Instant::now() < end {
            if arrivals.is_due() {
                street.call(fastrand::usize(..street.size()), endpoint.address())?;
            }
            street.turn()?;
        }
        Ok(())
    };
    Ok(town.run(call_in, || call_out(endpoint, &peers, end))?.1)
}

fn call_out(endpoint: &Endpoint, peers: &[SocketAddr], end: Instant) -> anyhow::Result<Duration> {
    let (request, mut arrivals) = (Bytes::from(pattern(CALL_BYTES)), Arrivals::new(CALLS_PER_SECOND));
    let (mut open, mut work) = (VecDeque::<Call>::new(), Duration::ZERO);
    while let Some(began) = Some(Instant::now()).filter(|&now| now < end) {
        if arrivals.is_due() {
            open.push_back(endpoint.call(peers[fastrand::usize(..peers.len())], ECHO, request.clone()));
        } else if let Some(response) = open.front_mut().and_then(Call::try_result) {
            ensure!(response? == request, "a response was wrong");
            open.pop_front();
        } else {
            cores::pause();
            continue;
        }
        work += began.elapsed();
    }
    Ok(work)
}
