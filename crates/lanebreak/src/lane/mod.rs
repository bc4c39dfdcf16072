//! The threads that drive the protocol. Each lane divides the peers among its threads, by address.
//!
//! A thread owns its sockets and its state machine outright. All that others can reach of it is in its shard:
//! a mailbox and a few published numbers. No lane ever waits for a lock that the other holds.

mod express;
mod hellos;
mod mailbox;
mod sockets;
mod staleness;
mod station;
mod step_mail;
mod threads;
mod wakefulness;
mod warmth;

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, Mutex, PoisonError};

use lanebreak_proto::NewCall;

pub(crate) use self::express::Command;
pub(crate) use self::mailbox::Mailbox;
pub(crate) use self::step_mail::StepMail;
pub(crate) use self::threads::{Threads, start};
use crate::Stats;
use crate::builder::Settings;
use crate::bulk::BulkLane;
use crate::clock::Clock;
use crate::metrics::Latencies;
use crate::names::unresolved;
use crate::serve::{Ledger, Queue};
use crate::slot::{Ending, Slot};
use crate::workers::Workers;

/// What the lanes' threads and the application's share.
///
/// Every call counts a reference to it. The alignment keeps that count off the cache lines that polling lanes
/// read.
#[repr(align(128))]
pub(crate) struct Lanes {
    pub address: SocketAddr,
    pub settings: Settings,
    pub clock: Clock,
    pub express: Vec<ExpressShard>,
    bulk: BulkLane,
    pub workers: Workers,
    pub queue: Arc<Queue>,
    pub ledger: Arc<Ledger>,
}

/// The way to one express thread.
pub(crate) struct ExpressShard {
    mailbox: Arc<Mailbox<Command>>,
    /// The thread never waits for this lock. If it is held, the thread publishes its numbers later.
    stats: Mutex<Stats>,
    pub latencies: Arc<Latencies>,
}

impl ExpressShard {
    fn new() -> io::Result<Self> {
        let (stats, latencies) = Default::default();
        Ok(Self { mailbox: Arc::new(Mailbox::new()?), stats, latencies })
    }
}

impl Lanes {
    /// Hands a call to the express thread that serves `peer`. With no call, that thread only opens the
    /// session.
    pub fn submit(&self, peer: SocketAddr, call: Option<NewCall>, ending: Ending) {
        if let Some((shard, command)) = self.prepare(peer, call, ending) {
            self.command(shard, command);
        }
    }

    /// The command that starts a call, and the express thread that it is for. If `peer` cannot be reached
    /// from this endpoint, the call is ended instead.
    fn prepare(
        &self,
        mut peer: SocketAddr,
        call: Option<NewCall>,
        ending: Ending,
    ) -> Option<(usize, Command)> {
        // The kernel takes a wildcard for this host. A hello has to name the address at which it arrives.
        peer.set_ip(match peer.ip().to_canonical() {
            IpAddr::V4(Ipv4Addr::UNSPECIFIED) => Ipv4Addr::LOCALHOST.into(),
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => Ipv6Addr::LOCALHOST.into(),
            ip => ip,
        });
        let ending = ending.addressed_to(peer);
        if !self.can_reach(peer) {
            ending.end(Err(unresolved(
                &peer.to_string(),
                &format!("it cannot be called from {}", self.address),
            )));
            return None;
        }
        let command = match call {
            Some(call) => Command::Call(NewCall { peer, ..call }, ending),
            None => Command::Connect(peer, ending),
        };
        Some((self.shard_of(peer), command))
    }

    /// Asks that a call stop. One that waits for its peer's name is stopped by whoever looks that up.
    pub fn cancel(&self, slot: &Arc<Slot>) {
        if let Some(peer) = slot.cancel() {
            self.command(self.shard_of(peer), Command::Cancel(slot.clone()));
        }
    }

    /// Which express thread serves `peer`.
    fn shard_of(&self, peer: SocketAddr) -> usize {
        lanebreak_udp::shard_of(peer, self.express.len())
    }

    /// Whether our sockets speak `peer`'s IP version, and its port can be the first of a pair.
    pub fn can_reach(&self, peer: SocketAddr) -> bool {
        let dual_stack = self.address.is_ipv6() && self.address.ip().is_unspecified();
        (dual_stack || peer.is_ipv4() == self.address.is_ipv4()) && (1..u16::MAX).contains(&peer.port())
    }

    pub fn command(&self, shard: usize, command: Command) {
        self.express[shard].mailbox.post(command);
    }

    pub fn command_all(&self, command: impl Fn() -> Command) {
        self.express.iter().for_each(|shard| shard.mailbox.post(command()));
    }

    pub fn stats(&self) -> Stats {
        let mut sum = self.bulk.stats();
        for stats in self.express.iter().map(|shard| &shard.stats) {
            sum += &stats.lock().unwrap_or_else(PoisonError::into_inner);
        }
        sum
    }

    pub fn is_closed(&self) -> bool {
        self.express[0].mailbox.is_closed()
    }

    fn close(&self) {
        self.express.iter().for_each(|shard| shard.mailbox.close());
    }
}
