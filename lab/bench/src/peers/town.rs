//! Thousands of peers on a few threads, each thread looking only at the sockets that have something.

use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::thread;
use std::time::Instant;

use lanebreak::{Bytes, Keys};
use lanebreak_proto::{MAX_BATCH_BYTES, Time};
use rustix::event::{Timespec, epoll};
use rustix::fd::OwnedFd;

use super::ANY_PORT;
use crate::cores::{self, Seat};
use crate::peer::{Buffer, Peer};
use crate::{CALL_BYTES, pattern};

const MOST_STREETS: usize = 5;

pub struct Town(Vec<Street>);

/// The peers of one thread.
pub struct Street {
    peers: Vec<Peer>,
    epoll: OwnedFd,
    /// The peer whose timers were looked at last.
    visited: usize,
    request: Bytes,
    buffer: Box<Buffer>,
    zero: Instant,
    pub open_calls: u64,
}

impl Town {
    pub fn new(keys: &Keys, peers: usize) -> anyhow::Result<Self> {
        let streets = if cores::are_plenty() { MOST_STREETS } else { 1 };
        Ok(Self((0..streets).map(|_| Street::new(keys, peers / streets)).collect::<Result<_, _>>()?))
    }

    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.0.iter().flat_map(|street| &street.peers).map(|peer| peer.socket.local_addr()).collect()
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
                    Seat::Far(3 + index).take();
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
    fn new(keys: &Keys, size: usize) -> anyhow::Result<Self> {
        let peers: Vec<_> = (0..size).map(|_| Peer::new(ANY_PORT, keys)).collect::<Result<_, _>>()?;
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        for (index, peer) in (0..).zip(&peers) {
            epoll::add(&epoll, &peer.socket, epoll::EventData::new_u64(index), epoll::EventFlags::IN)?;
        }
        let (request, buffer) = (pattern(CALL_BYTES).into(), Box::new([0; MAX_BATCH_BYTES]));
        Ok(Self { peers, epoll, visited: 0, request, buffer, zero: Instant::now(), open_calls: 0 })
    }

    pub fn size(&self) -> usize {
        self.peers.len()
    }

    pub fn call(&mut self, peer: usize, server: SocketAddr) -> anyhow::Result<()> {
        self.open_calls += 1;
        self.peers[peer].call(Time(0) + self.zero.elapsed(), server, &self.request);
        self.peers[peer].send(&mut self.buffer)
    }

    /// Serves the peers that have packets, and one more for the sake of its timers.
    pub fn turn(&mut self) -> anyhow::Result<()> {
        let mut events = [MaybeUninit::uninit(); 64];
        let (ready, _) = epoll::wait(&self.epoll, &mut events, Some(&Timespec::default()))?;
        self.visited = (self.visited + 1) % self.size();
        for index in ready.iter().map(|event| event.data.u64() as usize).chain([self.visited]) {
            self.open_calls -= self.peers[index].receive(Time(0) + self.zero.elapsed(), &mut self.buffer)?;
            self.peers[index].send(&mut self.buffer)?;
        }
        cores::pause();
        Ok(())
    }
}
