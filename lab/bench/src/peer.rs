//! A peer without threads: the real protocol on a socket of its own, so that one thread can be thousands of them.
//! It echoes whatever it is asked.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::ensure;
use lanebreak::{Bytes, Failure, Key, Keys, MAX_TIMEOUT};
use lanebreak_proto::{Answer, Config, Event, Express, MAX_BATCH_BYTES, NewCall, Time};
use lanebreak_udp::{Ecn, Envelope, Options, Socket};

use crate::subject::ECHO;

/// What a thread's peers take turns to receive into and send from.
pub type Buffer = [u8; MAX_BATCH_BYTES];

pub struct Peer {
    pub socket: Socket,
    /// Each call keeps its request, to compare the response with, and the time at which it was due.
    express: Express<(Bytes, Time)>,
}

impl Peer {
    pub fn new(local: SocketAddr, keys: &Keys) -> anyhow::Result<Self> {
        let express = Express::new(Config::default(), keys.clone(), Key::generate().into());
        Ok(Self { socket: Socket::bind(local, &Options::default())?, express })
    }

    /// Takes one batch if any has come. `ended` is told of each call's time, and of its failure if any.
    pub fn receive(
        &mut self,
        now: Time,
        buffer: &mut Buffer,
        mut ended: impl FnMut(Duration, Option<Failure>),
    ) -> anyhow::Result<()> {
        if let Some(batch) = self.socket.receive_into(buffer)? {
            for packet in batch.bytes.chunks(batch.segment_bytes) {
                self.express.handle_packet(now, batch.from, self.socket.destination_of(&batch), packet);
            }
        }
        self.express.handle_timeout(now);
        while let Some(event) = self.express.poll_event() {
            match event {
                Event::Ended((request, due), result) => {
                    ensure!(result.iter().all(|response| *response == request), "a response was wrong");
                    ended(now - due, result.err());
                }
                Event::Request(request) => {
                    self.express.answer(now, request.id, Answer::Response(request.body))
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
            preface: Box::default(),
            body,
            issued: now,
            timeout,
            one_way: false,
            backup: None,
            fail_fast: false,
            into: None,
        };
        self.express.call(now, call, (request.clone(), due));
    }

    pub fn send(&mut self, buffer: &mut Buffer) -> anyhow::Result<()> {
        while let Some(transmit) = self.express.poll_transmit(buffer) {
            self.socket.send(&envelope(transmit.to, transmit.segment_bytes), &buffer[..transmit.bytes])?;
        }
        Ok(())
    }
}

pub fn envelope(to: SocketAddr, segment_bytes: usize) -> Envelope {
    Envelope { to, from: None, segment_bytes, dscp: 0, ecn: Ecn::NotEct }
}
