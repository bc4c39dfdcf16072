//! Many callers on one thread, each with a socket of its own and one call at a time.
//!
//! So no two calls share a packet, and the server pays for each as it would for calls from separate hosts.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::ensure;
use lanebreak::{Bytes, Keys};
use lanebreak_proto::{MAX_BATCH_BYTES, Time};
use lanebreak_udp::{Options, Socket};

use crate::peer::{Buffer, Peer, envelope};
use crate::{CALL_BYTES, cores, pattern};

/// A bare caller sends again after this long.
const BARE_RETRY: Duration = Duration::from_millis(20);

pub struct Crowd {
    server: SocketAddr,
    callers: Vec<Caller>,
    request: Bytes,
    buffer: Box<Buffer>,
    zero: Instant,
}

struct Caller {
    socket: Socket,
    /// `None` for a bare one.
    peer: Option<Peer>,
    called_at: Option<Time>,
}

impl Crowd {
    /// Callers of an endpoint with these keys, or with `None` of a bare echo.
    pub fn new(
        local: SocketAddr,
        server: SocketAddr,
        keys: Option<&Keys>,
        size: usize,
    ) -> anyhow::Result<Self> {
        let caller = |_| {
            let peer = keys.map(|keys| Peer::new(None, keys));
            Socket::bind(local, &Options::default()).map(|socket| Caller { socket, peer, called_at: None })
        };
        let callers = (0..size).map(caller).collect::<Result<_, _>>()?;
        let (request, buffer) = (pattern(CALL_BYTES).into(), Box::new([0; MAX_BATCH_BYTES]));
        Ok(Self { server, callers, request, buffer, zero: Instant::now() })
    }

    /// Calls for `span`, and returns how many calls ended with the right response.
    pub fn call_for(&mut self, span: Duration) -> anyhow::Result<u64> {
        let (end, mut calls) = (Instant::now() + span, 0);
        while Instant::now() < end {
            for index in 0..self.callers.len() {
                calls += u64::from(self.turn(index)?);
            }
            cores::pause();
        }
        Ok(calls)
    }

    /// Returns whether a call ended.
    fn turn(&mut self, index: usize) -> anyhow::Result<bool> {
        let Self { server, callers, request, buffer, zero } = self;
        let (Caller { socket, peer, called_at }, now) = (&mut callers[index], Time(0) + zero.elapsed());
        let arrived = socket.receive_into(&mut buffer[..])?;
        match peer {
            None => {
                ensure!(
                    arrived.as_ref().is_none_or(|batch| *batch.bytes == **request),
                    "a response was wrong"
                );
                if arrived.is_some() || called_at.is_none_or(|at| now > at + BARE_RETRY) {
                    socket.send(&envelope(*server, request.len()), request)?;
                    *called_at = Some(now);
                }
                Ok(arrived.is_some())
            }
            Some(peer) => {
                arrived.inspect(|batch| peer.receive(now, socket, batch));
                let (mut ended, mut failure) = (false, None);
                peer.work(now, |_, failed| (ended, failure) = (true, failed))?;
                failure.map_or(Ok(()), Err)?;
                if ended || called_at.is_none() {
                    peer.call(now, *server, request, now);
                    *called_at = Some(now);
                }
                peer.send(now, socket, buffer)?;
                Ok(ended)
            }
        }
    }
}
