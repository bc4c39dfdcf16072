//! Thousands of peers on a few threads. Each has a protocol state and a loopback IP address of its own.
//!
//! The peers of one thread share a socket. With one each, they could not keep up with the hottest host.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::thread;
use std::time::{Duration, Instant};

use lanebreak::{Bytes, Keys};
use lanebreak_proto::{MAX_BATCH_BYTES, Time};
use lanebreak_udp::{Inbox, Options, Socket};

use crate::cores::{self, Seat};
use crate::peer::{Buffer, Peer};
use crate::tally::Tally;

const MOST_STREETS: usize = 16;
/// A call that takes this long has met more than a late thread.
pub(super) const SLOW: Duration = Duration::from_millis(50);
const BATCHES_PER_TURN: usize = 8;

pub struct Town {
    streets: Vec<Street>,
    addresses: Vec<SocketAddr>,
    seats_taken: usize,
}

/// The peers of one thread.
pub struct Street {
    number: u8,
    peers: Vec<Peer>,
    socket: Socket,
    inbox: Inbox,
    /// The peer whose timers were looked at last.
    visited: usize,
    buffer: Box<Buffer>,
    zero: Instant,
    pub open_calls: u64,
    /// When the last call ended that failed or was slow.
    pub troubled_at: Option<Instant>,
    tally: Tally,
    /// The time of the turns that had packets, and of making calls.
    busy: Duration,
}

/// The address of a street's nth peer.
fn ip(street: u8, peer: usize) -> IpAddr {
    let [high, low] = (peer as u16).to_be_bytes();
    Ipv4Addr::new(127, 1 + street, high, low).into()
}

fn peer_at(ip: IpAddr) -> Option<usize> {
    let IpAddr::V4(ip) = ip else { return None };
    Some(usize::from(ip.to_bits() as u16))
}

impl Town {
    /// Has a peer for each of `loads`, which are in falling order, and evens those out among the streets. The streets
    /// take the far half of the cores, but for the first `seats_taken`.
    pub fn new(keys: &Keys, loads: &[f64], seats_taken: usize) -> anyhow::Result<Self> {
        let count = (cores::count() / 2).saturating_sub(seats_taken).clamp(1, loads.len().min(MOST_STREETS));
        let mut streets =
            (0..count).map(|number| Street::new(number as u8)).collect::<Result<Vec<_>, _>>()?;
        let (mut totals, mut addresses) = (vec![0.0_f64; count], Vec::new());
        for load in loads {
            let lightest = (0..count).min_by(|&a, &b| totals[a].total_cmp(&totals[b])).unwrap_or(0);
            totals[lightest] += load;
            addresses.push(streets[lightest].add_peer(keys));
        }
        Ok(Self { streets, addresses, seats_taken })
    }

    /// In the order of their loads.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.addresses.clone()
    }

    /// Runs `each` for every street, on a thread of its own, and `meanwhile` on this one, in the first far seat.
    pub fn run<S: Send, M>(
        &mut self,
        each: impl Fn(&mut Street) -> anyhow::Result<S> + Sync,
        meanwhile: impl FnOnce() -> anyhow::Result<M>,
    ) -> anyhow::Result<(Vec<S>, M)> {
        thread::scope(|scope| {
            let (each, first_seat) = (&each, self.seats_taken);
            let threads = Vec::from_iter(self.streets.iter_mut().enumerate().map(|(index, street)| {
                scope.spawn(move || {
                    Seat::Far(first_seat + index).take();
                    each(street)
                })
            }));
            Seat::Far(0).take();
            let result = meanwhile();
            Seat::Anywhere.take();
            let results = threads.into_iter().map(|thread| thread.join().expect("a street does not panic"));
            Ok((results.collect::<Result<_, _>>()?, result?))
        })
    }
}

impl Street {
    fn new(number: u8) -> anyhow::Result<Self> {
        let options = Options { local_addresses: true, ..Options::default() };
        Ok(Self {
            number,
            peers: Vec::new(),
            socket: Socket::bind((Ipv4Addr::UNSPECIFIED, 0).into(), &options)?,
            inbox: Inbox::new(BATCHES_PER_TURN),
            visited: 0,
            buffer: Box::new([0; MAX_BATCH_BYTES]),
            zero: Instant::now(),
            open_calls: 0,
            troubled_at: None,
            tally: Tally::default(),
            busy: Duration::ZERO,
        })
    }

    fn add_peer(&mut self, keys: &Keys) -> SocketAddr {
        let ip = ip(self.number, self.size());
        self.peers.push(Peer::new(Some(ip), keys));
        (ip, self.socket.local_addr().port()).into()
    }

    pub fn size(&self) -> usize {
        self.peers.len()
    }

    /// How many its peers have sent and received.
    pub fn packets(&self) -> u64 {
        self.peers.iter().map(Peer::packets).sum()
    }

    /// The calls that have ended since the last time.
    pub fn take_tally(&mut self) -> Tally {
        std::mem::take(&mut self.tally)
    }

    /// How long it has worked since the last time.
    pub fn take_busy_time(&mut self) -> Duration {
        std::mem::take(&mut self.busy)
    }

    pub fn call(
        &mut self,
        peer: usize,
        server: SocketAddr,
        request: &Bytes,
        due: Instant,
    ) -> anyhow::Result<()> {
        let began = Instant::now();
        self.open_calls += 1;
        let now = Time(0) + (began - self.zero);
        self.peers[peer].call(now, server, request, Time(0) + (due - self.zero));
        self.peers[peer].send(now, &self.socket, &mut self.buffer)?;
        self.busy += began.elapsed();
        Ok(())
    }

    /// Serves the peers that have packets, and one more for the sake of its timers.
    pub fn turn(&mut self) -> anyhow::Result<()> {
        let Self {
            peers, socket, inbox, visited, buffer, zero, open_calls, troubled_at, tally, busy, ..
        } = self;
        let (began, batches) = (Instant::now(), socket.receive(inbox)?);
        *visited = (*visited + 1) % peers.len();
        let arrivals = inbox.iter_mut().filter_map(|batch| Some((peer_at(batch.to?)?, Some(batch))));
        for (index, batch) in arrivals.chain([(*visited, None)]) {
            let (Some(peer), now) = (peers.get_mut(index), Time(0) + zero.elapsed()) else { continue };
            batch.inspect(|batch| peer.receive(now, socket, batch));
            peer.work(now, |took, failure| {
                *open_calls -= 1;
                if took > SLOW || failure.is_some() {
                    *troubled_at = Some(began);
                }
                tally.add(took, failure.is_some().into());
            })?;
            peer.send(now, socket, buffer)?;
        }
        match batches {
            0 => cores::pause(),
            _ => *busy += began.elapsed(),
        }
        Ok(())
    }
}
