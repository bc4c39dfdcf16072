//! An honest caller, an honest server and a member that has their key, on a network that loses nothing.

use std::collections::{BTreeSet, VecDeque};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use fastrand::Rng;
use zerocopy::IntoBytes;

use super::member::Member;
use super::world::{CALLER, MS, ONE_WAY, SECOND, SERVER};
use crate::express::Accepted;
use crate::express::caller::{Call, Caller, Directory};
use crate::express::server::{Acceptor, Answer, Server, Work};
use crate::handoff::{Leg, MessageId, Order, Report, ToBulk, ToExpress};
use crate::route::Destination;
use crate::units::SessionId;
use crate::wire::handshake::Reset;
use crate::wire::{Sealed, SessionHeader, kind};
use crate::{CallHandle, NewCall};
use crate::{Config, Key, Keys, Method, Read, Sends, Time};

pub const ATTACKER: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(10, 0, 0, 3)), 7_000);
/// The honest caller's method. For the member, a handler responds with as many bytes as its number says.
const ECHO: Method = Method(u64::MAX);

#[derive(Clone)]
pub struct Packet {
    pub from: SocketAddr,
    pub to: SocketAddr,
    pub bytes: Vec<u8>,
}

/// One call of the honest caller's. Its request is its index, repeated.
pub struct Record {
    pub peer: SocketAddr,
    words: usize,
    deadline: Time,
    pub runs: u32,
    pub has_succeeded: Option<bool>,
}

pub struct Arena {
    pub now: Time,
    pub caller: Caller<usize>,
    pub server: Server,
    pub member: Member,
    /// The packets on their way, which all arrive after [`ONE_WAY`].
    pub packets: VecDeque<Packet>,
    /// Every packet between the honest two.
    pub overheard: Vec<Packet>,
    pub records: Vec<Record>,
    /// How many of the member's requests have run.
    pub members_runs: usize,
    /// Their channels and numbers.
    members_calls: BTreeSet<(SessionId, u64)>,
    /// Whether their handlers wait, and those that do.
    pub are_slow: bool,
    waiting: Vec<Accepted>,
    /// The long messages that have been given to the bulk lane: whether by the server, whether to send, and their names and lengths.
    in_bulk: Vec<(bool, bool, (SocketAddr, MessageId), usize)>,
}

impl Arena {
    pub fn new(seed: u64) -> Self {
        let keys = Keys::from(Key::from([7; 32]));
        Self {
            now: Time(1_000),
            caller: Caller::new(Config::default(), keys.clone(), [1; 32], Directory::new([2; 32])),
            server: Server::new(Acceptor::new(Config::default(), keys.clone(), [3; 32], Vec::new()), 0),
            member: Member::new(Rng::with_seed(seed), keys),
            packets: VecDeque::new(),
            overheard: Vec::new(),
            records: Vec::new(),
            members_runs: 0,
            members_calls: BTreeSet::new(),
            are_slow: false,
            waiting: Vec::new(),
            in_bulk: Vec::new(),
        }
    }

    pub fn step(&mut self, rng: &mut Rng, peer: SocketAddr) -> Vec<CallHandle> {
        let (first, is_idempotent) = (self.records.len(), rng.bool());
        let calls = Vec::from_iter((first..first + rng.usize(1..5)).map(|index| {
            let (words, deadline) = ([1, 20, 20, 900][rng.usize(..4)], self.now + SECOND);
            self.records.push(Record { peer, words, deadline, runs: 0, has_succeeded: None });
            let plain = NewCall::new(peer, ECHO, request(index, words).into(), self.now);
            (Call::from(NewCall { timeout: SECOND, idempotent: is_idempotent, ..plain }), index)
        }));
        let mut handles = Vec::new();
        self.caller.step(self.now, calls, |_, handle| handles.push(handle));
        handles
    }

    pub fn inject(&mut self, to: SocketAddr, bytes: Option<Vec<u8>>) {
        self.packets.extend(bytes.map(|bytes| Packet { from: ATTACKER, to, bytes }));
    }

    /// Has the bulk lane report on one of the latest long messages, which may have been called off.
    pub fn report(&mut self, rng: &mut Rng) {
        let latest = &self.in_bulk[self.in_bulk.len().saturating_sub(4)..];
        let Some(&(is_servers, is_sent, (peer, id), length)) = rng.choice(latest) else { return };
        let retry_after = MS;
        let report = match (is_sent, rng.u8(..4)) {
            (true, 0) => Report::Withdrawn { retry_after },
            (true, 1) if id.leg == Leg::Request => Report::CutShort,
            (true, _) => Report::Sent,
            (false, 0) => Report::Refused { retry_after },
            (false, 1) => Report::Blocked,
            (false, _) => Report::Received(vec![0; length].into()),
        };
        let report = ToExpress { peer, id, report };
        if is_servers {
            self.server.handle_report(self.now, report)
        } else {
            self.caller.handle_report(self.now, report)
        }
    }

    pub fn run(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.pass();
            let timer = self.caller.poll_timeout().min(self.server.poll_timeout());
            self.now =
                end.min(if self.packets.is_empty() { timer.max(self.now) } else { self.now + ONE_WAY });
        }
    }

    fn pass(&mut self) {
        let (now, read) = (self.now, Read::Emptied(self.now));
        for Packet { from, to, bytes } in std::mem::take(&mut self.packets) {
            match to {
                CALLER => self.caller.handle_packet((now, now), CALLER, &bytes),
                SERVER => self.server.handle_packet(now, Duration::ZERO, (from, to), &bytes),
                _ => {
                    let welcome = self.member.handle_packet(now, &bytes);
                    self.inject(from, welcome);
                }
            }
        }
        let (mut sends, mut ended, mut work) = (Sends::default(), Vec::new(), Work::default());
        while self.caller.finish_pass(now, read, &mut ended, &mut sends) | self.send(CALLER, &mut sends) {}
        while self.server.finish_pass(now, read, &mut work, &mut sends)
            | self.send(SERVER, &mut sends)
            | self.serve(&mut work)
        {}
        let orders =
            self.server.orders().map(|it| (true, it)).chain(self.caller.orders().map(|it| (false, it)));
        for (is_servers, ToBulk(order)) in orders {
            let (is_sent, message) = match order {
                Order::Send(message, _) => (true, message),
                Order::Receive { message, .. } => (false, message),
                _ => continue,
            };
            self.in_bulk.push((is_servers, is_sent, (message.peer, message.id), message.layout.length));
        }
        for (index, result, _) in ended {
            let record = &mut self.records[index];
            let has_succeeded = result.is_ok_and(|response| response == request(index, record.words));
            assert!(record.has_succeeded.replace(has_succeeded).is_none(), "call {index} ended twice");
            assert!(now <= record.deadline + 16 * MS, "call {index} ended late");
        }
    }

    /// Returns whether there was anything to answer.
    fn serve(&mut self, work: &mut Work) -> bool {
        let mut accepted = std::mem::take(work).accepted;
        for bundle in accepted.iter().filter(|bundle| bundle.peer != CALLER) {
            for id in bundle.requests().map(|request| bundle.id.request(request.index)) {
                assert!(
                    self.members_calls.insert((id.session, id.seq.0 + u64::from(id.index))),
                    "{id:?} ran twice"
                );
            }
        }
        accepted.append(&mut self.waiting);
        self.waiting.extend(accepted.extract_if(.., |bundle| self.are_slow && bundle.peer != CALLER));
        for bundle in &accepted {
            let mut answers = Vec::from_iter(bundle.requests().map(|request| {
                let response = if bundle.peer == CALLER {
                    self.records[usize::from_be_bytes(request.body[..8].try_into().unwrap())].runs += 1;
                    request.body.to_vec()
                } else {
                    self.members_runs += 1;
                    vec![0; request.method.0.min(50_000) as usize]
                };
                (request.index, Answer::Response(response.into()))
            }));
            self.server.answer(self.now, bundle.id, Duration::ZERO, &mut answers);
        }
        !accepted.is_empty()
    }

    /// Returns whether there was anything to send.
    fn send(&mut self, from: SocketAddr, sends: &mut Sends) -> bool {
        let before = self.packets.len();
        for (transmit, bytes) in sends.drain() {
            for bytes in bytes.chunks(transmit.segment_bytes) {
                let packet = Packet { from, to: transmit.to, bytes: bytes.to_vec() };
                self.overheard.extend((packet.to != ATTACKER).then(|| packet.clone()));
                self.packets.push_back(packet);
            }
        }
        self.packets.len() > before
    }

    /// Lets everything end, and checks the promises.
    pub fn check(mut self) {
        self.run(130 * SECOND);
        for (index, record) in self.records.iter().enumerate() {
            assert!(record.has_succeeded.is_some(), "call {index} never ended");
            if record.peer == SERVER {
                assert_eq!((record.has_succeeded, record.runs), (Some(true), 1), "call {index}");
            }
        }
        assert!(self.caller.is_empty() && self.server.is_empty(), "state is left");
    }
}

fn request(index: usize, words: usize) -> Vec<u8> {
    index.to_be_bytes().repeat(words)
}

/// A copy of an overheard packet, perhaps damaged, from any address and to either end, or a reset of its session.
pub fn forge(rng: &mut Rng, Packet { from, to, mut bytes }: Packet) -> Packet {
    let at = rng.usize(..bytes.len());
    match rng.u8(..8) {
        0 => bytes[at] ^= 1 << rng.u8(..8),
        1 => bytes[rng.usize(..=at.min(24))] = rng.u8(..),
        2 => bytes.truncate(at),
        3 => bytes.resize(rng.usize(..10_000), 0),
        4 => bytes[0] = rng.u8(..12),
        5 if bytes[0] == kind::FROM_CALLER => {
            let session = Sealed::<SessionHeader>::parse(&bytes).unwrap().header.session;
            return Packet { from: to, to: from, bytes: Reset::new(session).as_bytes().to_vec() };
        }
        _ => {}
    }
    let to = if matches!(Destination::of(&bytes), Destination::Server(_)) ^ (rng.u8(..8) == 0) {
        SERVER
    } else {
        CALLER
    };
    Packet { from: if rng.bool() { from } else { ATTACKER }, to, bytes }
}
