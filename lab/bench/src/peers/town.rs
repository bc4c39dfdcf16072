//! Thousands of peers on a few threads, each thread looking only at the sockets that have something.

use std::mem::MaybeUninit;
use std::net::{Ipv4Addr, SocketAddr};
use std::thread;
use std::time::{Duration, Instant};

use lanebreak::{Bytes, Keys};
use lanebreak_proto::{MAX_BATCH_BYTES, Time};
use rustix::event::{Timespec, epoll};
use rustix::fd::OwnedFd;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::cores::{self, Seat};
use crate::peer::{Buffer, Peer};
use crate::tally::Tally;

const MOST_STREETS: usize = 12;
/// The far seats before the streets' are for the endpoints that the town talks to.
const FIRST_SEAT: usize = 3;
/// Each peer has an IP address of its own, from here on.
const FIRST_IP: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 1);

pub struct Town(Vec<Street>);

/// The peers of one thread.
pub struct Street {
    peers: Vec<Peer>,
    epoll: OwnedFd,
    /// The peer whose timers were looked at last.
    visited: usize,
    buffer: Box<Buffer>,
    zero: Instant,
    pub open_calls: u64,
    tally: Tally,
    /// The time of the turns that had packets, and of making calls.
    busy: Duration,
}

impl Town {
    pub fn new(keys: &Keys, peers: usize) -> anyhow::Result<Self> {
        let files = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
        let streets = (cores::count() / 2).saturating_sub(FIRST_SEAT).clamp(1, MOST_STREETS);
        let street = |index| Street::new(keys, (index..peers).step_by(streets));
        Ok(Self((0..streets).map(street).collect::<Result<_, _>>()?))
    }

    /// Neighbours in this list are on different streets.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        let mut addresses = Vec::from_iter(
            self.0.iter().flat_map(|street| &street.peers).map(|peer| peer.socket.local_addr()),
        );
        addresses.sort_unstable();
        addresses
    }

    /// Runs `each` for every street, on a thread of its own, and `meanwhile` on this one.
    pub fn run<S: Send, M>(
        &mut self,
        each: impl Fn(&mut Street) -> anyhow::Result<S> + Sync,
        meanwhile: impl FnOnce() -> anyhow::Result<M>,
    ) -> anyhow::Result<(Vec<S>, M)> {
        thread::scope(|scope| {
            let each = &each;
            let threads = Vec::from_iter(self.0.iter_mut().enumerate().map(|(index, street)| {
                scope.spawn(move || {
                    Seat::Far(FIRST_SEAT + index).take();
                    each(street)
                })
            }));
            Seat::Far(1).take();
            let result = meanwhile();
            Seat::Anywhere.take();
            let results = threads.into_iter().map(|thread| thread.join().expect("a street does not panic"));
            Ok((results.collect::<Result<_, _>>()?, result?))
        })
    }
}

impl Street {
    fn new(keys: &Keys, numbers: impl Iterator<Item = usize>) -> anyhow::Result<Self> {
        let address = |number| (Ipv4Addr::from_bits(FIRST_IP.to_bits() + number as u32), 0).into();
        let peers: Vec<_> =
            numbers.map(|number| Peer::new(address(number), keys)).collect::<Result<_, _>>()?;
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        for (index, peer) in (0..).zip(&peers) {
            epoll::add(&epoll, &peer.socket, epoll::EventData::new_u64(index), epoll::EventFlags::IN)?;
        }
        let (tally, buffer) = (Tally::default(), Box::new([0; MAX_BATCH_BYTES]));
        Ok(Self {
            peers,
            epoll,
            visited: 0,
            buffer,
            zero: Instant::now(),
            open_calls: 0,
            tally,
            busy: Duration::ZERO,
        })
    }

    pub fn size(&self) -> usize {
        self.peers.len()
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
        self.peers[peer].call(Time(0) + (began - self.zero), server, request, Time(0) + (due - self.zero));
        self.peers[peer].send(&mut self.buffer)?;
        self.busy += began.elapsed();
        Ok(())
    }

    /// Serves the peers that have packets, and one more for the sake of its timers.
    pub fn turn(&mut self) -> anyhow::Result<()> {
        let (began, mut events) = (Instant::now(), [MaybeUninit::uninit(); 64]);
        let (ready, _) = epoll::wait(&self.epoll, &mut events, Some(&Timespec::default()))?;
        self.visited = (self.visited + 1) % self.size();
        for index in ready.iter().map(|event| event.data.u64() as usize).chain([self.visited]) {
            self.peers[index].receive(Time(0) + self.zero.elapsed(), &mut self.buffer, |took, failure| {
                self.open_calls -= 1;
                self.tally.add(took, failure.is_some().into());
            })?;
            self.peers[index].send(&mut self.buffer)?;
        }
        if ready.is_empty() {
            cores::pause()
        } else {
            self.busy += began.elapsed()
        }
        Ok(())
    }
}
