//! Many callers on one thread, each with a socket of its own and one call at a time.
//!
//! So no two calls share a packet, and the server pays for each as it would for calls from separate hosts. The
//! callers are the real protocol without the library's threads, of which a machine could not run so many.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::ensure;
use lanebreak::{Bytes, Key, Keys, MAX_TIMEOUT};
use lanebreak_proto::{Config, Event, Express, MAX_BATCH_BYTES, NewCall, Time};
use lanebreak_udp::{Ecn, Envelope, Options, Socket};

use crate::subject::ECHO;
use crate::{CALL_BYTES, cores, pattern};

/// A bare caller sends again after this long.
const BARE_RETRY: Duration = Duration::from_millis(20);

pub struct Crowd {
    server: SocketAddr,
    callers: Vec<Caller>,
    request: Bytes,
    buffer: Box<[u8; MAX_BATCH_BYTES]>,
    zero: Instant,
}

struct Caller {
    socket: Socket,
    /// `None` for one that sends bare packets.
    express: Option<Express<()>>,
    /// When its call was made, if it has one.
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
            let express =
                keys.map(|keys| Express::new(Config::default(), keys.clone(), Key::generate().into()));
            anyhow::Ok(Caller { socket: Socket::bind(local, &Options::default())?, express, called_at: None })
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
        let (Caller { socket, express, called_at }, now) = (&mut callers[index], Time(0) + zero.elapsed());
        let envelope =
            |segment_bytes| Envelope { to: *server, from: None, segment_bytes, dscp: 0, ecn: Ecn::NotEct };
        let arrived = socket.receive_into(&mut buffer[..])?;
        let Some(express) = express else {
            ensure!(arrived.as_ref().is_none_or(|batch| *batch.bytes == **request), "a response was wrong");
            if arrived.is_some() || called_at.is_none_or(|at| now > at + BARE_RETRY) {
                socket.send(&envelope(request.len()), request)?;
                *called_at = Some(now);
            }
            return Ok(arrived.is_some());
        };

        if let Some(batch) = arrived {
            batch
                .bytes
                .chunks(batch.segment_bytes)
                .for_each(|packet| express.handle_packet(now, batch.from, packet));
        }
        express.handle_timeout(now);
        let mut ended = false;
        while let Some(event) = express.poll_event() {
            if let Event::Ended((), response) = event {
                ensure!(response? == *request, "a response was wrong");
                ended = true;
            }
        }
        if ended || called_at.is_none() {
            let body = request.clone();
            express.call(
                now,
                NewCall {
                    peer: *server,
                    method: ECHO,
                    body,
                    issued: now,
                    timeout: MAX_TIMEOUT,
                    one_way: false,
                    into: None,
                },
                (),
            );
            *called_at = Some(now);
        }
        while let Some(transmit) = express.poll_transmit(buffer) {
            socket.send(&envelope(transmit.segment_bytes), &buffer[..transmit.bytes])?;
        }
        Ok(ended)
    }
}
