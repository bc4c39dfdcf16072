//! A peer without threads: the real protocol, driven by hand, so that one thread can be thousands of them.
//! It echoes whatever it is asked.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use anyhow::ensure;
use lanebreak::{Bytes, Failure, Key, Keys, MAX_TIMEOUT};
use lanebreak_proto::{Answer, Config, Event, Express, MAX_BATCH_BYTES, NewCall, Time};
use lanebreak_udp::{Batch, Ecn, Envelope, Socket};

use crate::subject::ECHO;

/// What a thread's peers take turns to receive into and send from.
pub type Buffer = [u8; MAX_BATCH_BYTES];

pub struct Peer {
    /// Its address, if it shares a socket that is bound to the wildcard.
    ip: Option<IpAddr>,
    /// Each call keeps its request, to compare the response with, and the time at which it was due.
    express: Express<(Bytes, Time)>,
}

impl Peer {
    pub fn new(ip: Option<IpAddr>, keys: &Keys) -> Self {
        Self { ip, express: Express::new(Config::default(), keys.clone(), Key::generate().into()) }
    }

    /// How many it has sent and received.
    pub fn packets(&self) -> u64 {
        self.express.counters().packets_sent + self.express.counters().packets_received
    }

    pub fn receive(&mut self, now: Time, socket: &Socket, batch: &Batch<'_>) {
        for packet in batch.bytes.chunks(batch.segment_bytes) {
            self.express.handle_packet(now, batch.from, socket.destination_of(batch), packet);
        }
    }

    /// Fires its timers and answers its requests. `ended` is told of each call's time, and of its failure if any.
    pub fn work(
        &mut self,
        now: Time,
        mut ended: impl FnMut(Duration, Option<Failure>),
    ) -> anyhow::Result<()> {
        self.express.handle_timeout(now);
        while let Some(event) = self.express.poll_event() {
            match event {
                Event::Ended((request, due), result, _) => {
                    ensure!(result.iter().all(|response| *response == request), "a response was wrong");
                    ended(now - due, result.err());
                }
                Event::Request(request) => {
                    self.express.answer(now, request.id, Answer::Response(request.body.into()))
                }
                _ => {}
            }
        }
        Ok(())
    }

    pub fn call(&mut self, now: Time, peer: SocketAddr, request: &Bytes, due: Time) {
        let (body, timeout) = (request.clone(), MAX_TIMEOUT);
        let call = NewCall {
            peer,
            method: ECHO,
            body: body.into(),
            issued: now,
            timeout,
            one_way: false,
            backup: None,
            fail_fast: false,
            movable: false,
            has_standby: false,
            doubts_backup: false,
            needs_member_now: false,
            held_ms: 0,
            idempotent: false,
            urgent: false,
            inner: false,
            into: None,
        };
        self.express.call(now, call, (request.clone(), due));
    }

    pub fn send(&mut self, now: Time, socket: &Socket, buffer: &mut Buffer) -> anyhow::Result<()> {
        while let Some(transmit) = self.express.poll_transmit(now, buffer) {
            let envelope = Envelope { from: self.ip, ..envelope(transmit.to, transmit.segment_bytes) };
            socket.send(&envelope, &buffer[..transmit.bytes])?;
        }
        Ok(())
    }
}

pub fn envelope(to: SocketAddr, segment_bytes: usize) -> Envelope {
    Envelope { to, from: None, segment_bytes, dscp: 0, ecn: Ecn::NotEct }
}
