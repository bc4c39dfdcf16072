//! A peer that has the key and follows no rule. It calls the honest server, and serves the honest caller.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::BytesMut;
use fastrand::Rng;
use zerocopy::IntoBytes;

use crate::crypto::{TRAILER_BYTES, TokenKey};
use crate::express::block::{Extent, long_request, long_response, page_request, put_request};
use crate::express::channel::{Addressing, Channel};
use crate::express::channel_of;
use crate::express::return_address::ReturnAddress;
use crate::express::server::Answer;
use crate::express::tokens::Tokens;
use crate::path::Path;
use crate::route::Route;
use crate::units::{Seq, SessionId};
use crate::wire::bundle::Mask;
use crate::wire::bundle::{Echo, Frame, Piece, Place, Says, Try};
use crate::wire::challenge::Sighting;
use crate::wire::fields::{Gap, Stamp};
use crate::wire::handshake::{Hello, Preamble, Watermark, Welcome};
use crate::wire::terms::{RawTerms, Terms};
use crate::wire::{Parameters, Sealed, SessionHeader, kind};
use crate::{Config, Keys, Method, Time, VERSION, Verdict};

use super::world::{CALLER, SERVER};

pub struct Member {
    pub rng: Rng,
    keys: Keys,
    /// Its channels to the honest server.
    pub calling: Vec<Channel>,
    /// The honest caller's latest channel to it, and the bundles that it has seen there.
    pub serving: Option<Channel>,
    bundles: Vec<(Seq, Mask)>,
}

impl Member {
    pub fn new(rng: Rng, keys: Keys) -> Self {
        Self { rng, keys, calling: Vec::new(), serving: None, bundles: Vec::new() }
    }

    pub fn hello(&mut self, parameters: Parameters) -> Vec<u8> {
        let hello = Hello {
            preamble: Preamble {
                kind: kind::HELLO,
                version: VERSION,
                nonce: self.rng.u128(..).to_be_bytes(),
            },
            key: self.keys.first().id.0.into(),
            sent_at: self.rng.u64(..).into(),
            previous: self.pick([0, 1]).into(),
            parameters,
            server: SERVER.into(),
            features: Default::default(),
            ports: [0.into(); 2],
            terms: RawTerms::new(Terms { packet_bytes: 0, is_marked: true }, false),
            caller: self.rng.u64(..).into(),
            previous_check: self.rng.u64(..).into(),
            previous_channel: self.rng.u64(..).into(),
        };
        [hello.as_bytes(), &self.keys.first().sign(hello.as_bytes())].concat()
    }

    /// Takes a packet from either honest end, and returns the answer to a hello.
    pub fn handle_packet(&mut self, now: Time, packet: &[u8]) -> Option<Vec<u8>> {
        match packet[0] {
            kind::HELLO => return Some(self.welcome(now, Sealed::<Hello>::parse(packet).ok()?.header)),
            kind::WELCOME => self.open_channels(now, Sealed::<Welcome>::parse(packet).ok()?.header),
            kind::FROM_CALLER => {
                let (packet, mut scratch) = (Sealed::<SessionHeader>::parse(packet).ok()?, [0; 9_216]);
                let mut body = self.serving.as_mut()?.open(&packet, &mut scratch).ok()?;
                while let Some((frame, _)) = Frame::read(&mut body).expect("the honest caller is well formed")
                {
                    self.bundles.push((frame.first, frame.mask));
                }
            }
            _ => {}
        }
        None
    }

    fn open_channels(&mut self, now: Time, welcome: &Welcome) {
        let (key, session) = (self.keys.first(), SessionId(welcome.session.get()));
        let secret = key.secret(SERVER.into(), &welcome.preamble.nonce, &welcome.incarnation, session.0);
        for index in [0, 15] {
            let (name, secret) = channel_of(session, &secret, index);
            let mut tokens = Tokens::new(now, Default::default());
            tokens.by_path[Path::FIRST.index()] = welcome.sighting.token;
            let (addressing, limits) = (Addressing::Caller(tokens), welcome.parameters);
            self.calling.push(Channel::new(
                addressing,
                name,
                (None, SERVER),
                (key.id, secret),
                limits,
                limits,
            ));
        }
    }

    /// Every welcome names a new session, as if the member had restarted.
    fn welcome(&mut self, now: Time, hello: &Hello) -> Vec<u8> {
        let (session, parameters) = (Route(0).name(self.rng.u64(..1 << 40)), self.parameters());
        let (clock, tokens) = (self.time(now).into(), TokenKey::new(&[0; 32]));
        let welcome = Welcome {
            preamble: Preamble { kind: kind::WELCOME, ..hello.preamble },
            sent_at: if self.rng.bool() { hello.sent_at } else { self.rng.u64(..).into() },
            session: session.0.into(),
            incarnation: [0; 8],
            clock,
            parameters,
            address_age_ms: 0.into(),
            features: Default::default(),
            sighting: Sighting { address: CALLER.into(), token: tokens.token(session.0, CALLER) },
            terms: hello.terms,
            watermark: Watermark::new(self.rng.bool().then(|| self.seq()), self.rng.bool()),
        };
        let key = self.keys.first();
        let (name, secret) =
            channel_of(session, &key.secret(hello.server, &hello.preamble.nonce, &[0; 8], session.0), 0);
        let back = ReturnAddress::new(tokens, CALLER, Path::FIRST);
        let addressing = Addressing::Server { back, bulk_port: 0, keeps_ports: false };
        let limits = hello.parameters;
        self.serving = Some(Channel::new(addressing, name, (None, CALLER), (key.id, secret), limits, limits));
        [welcome.as_bytes(), &key.sign(welcome.as_bytes())].concat()
    }

    /// Limits to state in a handshake: the usual ones, extremes, and some that are not allowed.
    pub fn parameters(&mut self) -> Parameters {
        let usual = Config::default().parameters_for(SocketAddr::from(([0; 4], 0)));
        Parameters {
            packet_bytes: self.pick([1_472, 1_472, 1_472, 528, 8_000, 0]).into(),
            short_bytes: self.pick([8_192, 8_192, 40_000, 40_000, 0, 65_535]).into(),
            cutoffs: if self.rng.bool() { usual.cutoffs } else { [(); 3].map(|()| self.rng.u16(..).into()) },
            ..usual
        }
    }

    /// A packet of arbitrary frames for the honest server, if it has a channel there.
    pub fn attack_server(&mut self, now: Time) -> Option<Vec<u8>> {
        let (body, at) = (self.body(now, true), self.rng.choice(0..self.calling.len())?);
        if self.rng.u8(..16) == 0 {
            let terms = Terms { packet_bytes: self.rng.u16(..1 << 14), is_marked: self.rng.bool() };
            self.calling[at].set_terms(terms);
        }
        Some(seal(&mut self.calling[at], &body))
    }

    /// The same for the honest caller.
    pub fn attack_caller(&mut self, now: Time) -> Option<Vec<u8>> {
        let body = self.body(now, false);
        Some(seal(self.serving.as_mut()?, &body))
    }

    fn body(&mut self, now: Time, is_caller: bool) -> Vec<u8> {
        let mut body = Vec::new();
        for _ in 0..self.rng.usize(1..6) {
            let is_callers_frame = is_caller ^ (self.rng.u8(..32) == 0);
            let (frame, data) =
                if is_callers_frame { self.callers_frame(now) } else { self.servers_frame(now) };
            body.extend(encode(frame, &data));
        }
        if self.rng.u8(..8) == 0 {
            let at = self.rng.usize(..body.len());
            body[at] = self.rng.u8(..);
        }
        body
    }

    fn callers_frame(&mut self, now: Time) -> (Frame, Vec<u8>) {
        let (first, mut mask, stamp, mut data) = (self.seq(), self.mask(), self.stamp(now), Vec::new());
        let says = match self.rng.u8(..10) {
            0 => Says::Probe(stamp),
            1 => Says::Cancel(stamp),
            2 => Says::Ack { end: self.seq() },
            3 => Says::Fetch(stamp, self.gap()),
            4 => Says::Grant {
                stamp,
                from: self.pick([0, 9_000, 1 << 31]),
                to: self.pick([0, 20_000, 1 << 31]),
            },
            6 => self.chunk(now, &mut data),
            5 => {
                let block =
                    long_request(Method(self.pick([0, 50_000])), self.rng.bool(), (&[7; 64], self.extent()));
                let leased = self.pick([0, 300, 1 << 31]);
                let block = if self.rng.bool() { page_request(block, leased) } else { block };
                mask = self.pick([Mask(1), Mask(1), mask]);
                Says::Requests(self.this_try(now, first), self.piece(&block, &mut data))
            }

            _ => {
                let (calls, mut block) = (self.pick([1, 2, 3, 32, 33]), BytesMut::new());
                for _ in 0..calls {
                    let response_bytes = self.pick([0, 100, 600, 8_192, 40_000, 40_001]);
                    put_request(
                        &mut block,
                        Some(Method(response_bytes)),
                        (self.rng.bool(), self.rng.bool()),
                        &vec![7; 5].into(),
                    );
                }
                if self.rng.bool() {
                    mask = mask & (0..Mask::CALLS.min(calls)).collect();
                }
                Says::Requests(self.this_try(now, first), self.piece(&block, &mut data))
            }
        };
        (Frame { first, mask, says }, data)
    }

    fn chunk(&mut self, now: Time, data: &mut Vec<u8>) -> Says {
        data.resize(self.pick([0, 1, 300]), 7);
        let ([waited, held], length) = ([(); 2].map(|()| self.span()), self.extent().length);
        let echo =
            Echo { stamp: self.stamp(now), waited, queued: held, served: held, held, clock: self.time(now) };
        let place =
            Place { length: self.pick([0, 1, 300, length, length]), offset: self.pick([0, 1, 19_700]) };
        Says::Chunk(place, self.rng.bool().then_some(echo))
    }

    fn servers_frame(&mut self, now: Time) -> (Frame, Vec<u8>) {
        let seen = self.rng.choice(&self.bundles[self.bundles.len().saturating_sub(4)..]).copied();
        let (first, open) = seen.unwrap_or_default();
        let (mask, mut data) = (if self.rng.bool() { open & self.mask() } else { self.mask() }, Vec::new());
        let [waited, queued, held] = [(); 3].map(|()| self.span());
        let echo = Echo { stamp: self.stamp(now), waited, queued, served: held, held, clock: self.time(now) };
        let says = match self.rng.u8(..12) {
            8 => {
                let window = Says::PushWindow(self.pick([0, 1, 100_000]));
                let grant = Says::Grant { stamp: echo.stamp, from: 0, to: self.pick([1, 1 << 31]) };
                self.pick([
                    Says::Closed,
                    Says::Draining,
                    window,
                    grant,
                    Says::Lease(1 << 31),
                    Says::Fetch(echo.stamp, Gap::ALL),
                ])
            }
            9 => {
                data.resize(self.rng.usize(..100), 0);
                Says::Relay
            }
            10 => {
                let block = long_response(&[7; 64], self.extent());
                Says::Answers(echo, self.piece(&block, &mut data))
            }
            11 => self.chunk(now, &mut data),
            0..4 => Says::Status { echo, lacks: self.gap(), working: self.mask(), answered: self.mask() },
            _ => {
                let mut block = Vec::new();
                for _ in 0..self.rng.usize(1..=mask.len() + 1) {
                    let (response, error) =
                        (Answer::Response(vec![7; 5].into()), Answer::Error(vec![0xff].into()));
                    self.pick([response, error, Answer::Verdict(Verdict::Cancelled)]).put(&mut block);
                }
                Says::Answers(echo, self.piece(&block, &mut data))
            }
        };
        (Frame { first, mask, says }, data)
    }

    fn this_try(&mut self, now: Time, first: Seq) -> Try {
        Try {
            stamp: self.stamp(now),
            floor: Seq(first.0.saturating_sub(self.pick([0, 40, u64::MAX, u64::MAX]))),
            time_left: self.span(),
            start_by: self.time(now + Duration::from_secs(1)),
            round_trip: self.span(),
            is_copy: self.rng.bool(),
            is_idempotent: self.rng.bool(),
        }
    }

    fn extent(&mut self) -> Extent {
        Extent {
            length: self.pick([50_000, 50_000, 64, u32::MAX as usize]),
            chunk_bytes: self.pick([1_428, 1_428, 0]),
        }
    }

    /// Puts all or some of `block` in `data`, and says where it lies, perhaps falsely.
    fn piece(&mut self, block: &[u8], data: &mut Vec<u8>) -> Piece {
        let cut = self.rng.usize(..block.len());
        let part = self.pick([0..block.len(), 0..block.len(), 0..cut, cut..block.len()]);
        data.extend(&block[part.clone()]);
        match self.rng.u8(..8) {
            0 => Piece { block_bytes: self.pick([40_011, 65_535, 1]), offset: self.rng.usize(..40_000) },
            _ => Piece { block_bytes: block.len(), offset: part.start },
        }
    }

    fn seq(&mut self) -> Seq {
        let base = if self.rng.u8(..200) == 0 { self.pick([1 << 32, (1 << 62) - 64]) } else { 0 };
        Seq(base + self.rng.u64(..4) * self.pick([1, 7, 32, 1_000]))
    }

    fn mask(&mut self) -> Mask {
        let any = self.rng.u32(..);
        Mask(self.pick([0, 1, 2, 3, any, u32::MAX]))
    }

    fn gap(&mut self) -> Gap {
        let any = Gap::new(self.rng.usize(..600)..self.rng.usize(..600));
        self.pick([Gap::NONE, Gap::ALL, any])
    }

    fn span(&mut self) -> Duration {
        Duration::from_micros(self.pick([0, 1, 1_000, 1_000_000, 1_000_000, u32::MAX.into()]))
    }

    fn time(&mut self, likely: Time) -> Time {
        self.pick([Time(0), likely, likely, Time::NEVER])
    }

    fn stamp(&mut self, now: Time) -> Stamp {
        Stamp::of(if self.rng.bool() { now } else { Time(self.rng.u64(..)) })
    }

    fn pick<T, const N: usize>(&mut self, choices: [T; N]) -> T {
        self.rng.choice(choices).expect("there are choices")
    }
}

pub fn encode(mut frame: Frame, mut data: &[u8]) -> Vec<u8> {
    let mut bytes = vec![0; 100 + data.len()];
    let length = frame.write(&mut data, &mut bytes);
    bytes.truncate(length);
    bytes
}

pub fn seal(channel: &mut Channel, body: &[u8]) -> Vec<u8> {
    let mut packet = [&[0; size_of::<SessionHeader>()], body, &[0; TRAILER_BYTES]].concat();
    channel.seal(Default::default(), &mut packet);
    packet
}
