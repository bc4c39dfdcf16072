//! Attacks on an honest caller and an honest server, by an outsider and by a member (P105, P106, P109 and P110).
//!
//! Whatever the attacker sends, nothing panics, each call between the two succeeds and runs once, and no state is left.

use std::collections::VecDeque;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use fastrand::Rng;
use zerocopy::IntoBytes;

use super::member::Member;
use super::world::{CALLER, MS, ONE_WAY, SECOND, SERVER};
use crate::express::bundles::{Acceptor, Answer, Call, Caller, Directory, Server, Work};
use crate::route::Destination;
use crate::wire::handshake::Reset;
use crate::wire::{Sealed, SessionHeader, kind};
use crate::{CallHandle, NewCall};
use crate::{Config, Key, Keys, Method, Read, Sends, Time};

pub const ATTACKER: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(10, 0, 0, 3)), 7_000);
/// The honest caller's method. The handler of any other responds with as many bytes as its number says.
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
    overheard: Vec<Packet>,
    pub records: Vec<Record>,
    /// How many of the member's requests have run.
    pub members_runs: usize,
}

impl Arena {
    pub fn new(seed: u64) -> Self {
        let keys = Keys::from(Key::generate());
        Self {
            now: Time(1_000),
            caller: Caller::new(Config::default(), keys.clone(), [1; 32], Directory::new([2; 32])),
            server: Server::new(Acceptor::new(Config::default(), keys.clone(), [3; 32], Vec::new()), 0),
            member: Member::new(Rng::with_seed(seed), keys),
            packets: VecDeque::new(),
            overheard: Vec::new(),
            records: Vec::new(),
            members_runs: 0,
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
        for (index, result, _) in ended {
            let record = &mut self.records[index];
            let has_succeeded = result.is_ok_and(|response| response == request(index, record.words));
            assert!(record.has_succeeded.replace(has_succeeded).is_none(), "call {index} ended twice");
            assert!(now <= record.deadline + 16 * MS, "call {index} ended late");
        }
    }

    /// Returns whether there was anything to answer.
    fn serve(&mut self, work: &mut Work) -> bool {
        let accepted = std::mem::take(work).accepted;
        for bundle in &accepted {
            let mut answers = Vec::from_iter(bundle.requests().map(|request| {
                let response = if request.method == ECHO {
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
    fn check(mut self) {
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

/// From no time at all to long enough for sessions to be forgotten.
fn pause(rng: &mut Rng) -> Duration {
    if rng.u8(..8) == 0 { MS * [3, 40, 800, 31_000, 61_000][rng.usize(..5)] } else { ONE_WAY }
}

/// A copy of an overheard packet, perhaps damaged, from any address and to either end, or a reset of its session.
fn forge(rng: &mut Rng, Packet { from, to, mut bytes }: Packet) -> Packet {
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

/// The outsider overhears the packets that `overhears` picks among those on their way, and all earlier ones between the honest two.
fn attack_without_key(overhears: fn(&Packet) -> bool) {
    for seed in 0..100 {
        println!("seed {seed}");
        let (mut rng, mut arena) = (Rng::with_seed(seed), Arena::new(seed));
        for _ in 0..100 {
            if rng.u8(..4) == 0 {
                arena.step(&mut rng, SERVER);
            }
            arena.run(pause(&mut rng));
            // Forgeries of the packets that are on their way overtake them.
            let old = rng.choice(&arena.overheard);
            for packet in Vec::from_iter(arena.packets.iter().filter(|it| overhears(it)).chain(old).cloned())
            {
                (0..rng.u8(..4)).for_each(|_| arena.packets.push_front(forge(&mut rng, packet.clone())));
            }
        }
        arena.check();
    }
}

#[test]
fn an_outsider_neither_fails_a_call_nor_runs_one_again() {
    attack_without_key(|packet| packet.from != ATTACKER && packet.to != ATTACKER);
}

/// Its copy of a hello draws a welcome with its own address's token. A caller that believes it has its answers sent there.
#[test]
#[ignore = "fails until the caller answers challenges and keeps rule V3"]
fn an_outsider_that_relays_its_own_welcome_fails_no_call() {
    attack_without_key(|packet| packet.from != ATTACKER);
}

#[test]
fn a_member_harms_only_its_own_calls() {
    let (mut members_runs, mut members_answers) = (0, 0);
    for seed in 0..100 {
        println!("seed {seed}");
        let (mut rng, mut arena, mut latest) = (Rng::with_seed(seed), Arena::new(!seed), None);
        for _ in 0..500 {
            let (now, member) = (arena.now, &mut arena.member);
            let (to, packet) = match rng.u8(..40) {
                0 => {
                    let parameters = member.parameters();
                    (SERVER, Some(member.hello(parameters)))
                }
                1..14 => (SERVER, member.attack_server(now)),
                14..24 => (CALLER, member.attack_caller(now)),
                action => {
                    match (action, latest.clone()) {
                        (24..27, _) => _ = arena.step(&mut rng, SERVER),
                        (27, Some::<Vec<_>>(step)) => {
                            let count = if rng.bool() { 1 } else { step.len() };
                            step[..count].iter().for_each(|&call| arena.caller.cancel(now, call));
                        }
                        (27..32, _) => latest = Some(arena.step(&mut rng, ATTACKER)),
                        _ => arena.run(pause(&mut rng)),
                    }
                    continue;
                }
            };
            arena.inject(to, packet);
        }
        members_runs += arena.members_runs;
        members_answers += arena.caller.counters().calls_executed;
        arena.check();
    }
    assert!(
        members_runs > 1_000 && members_answers > 100,
        "its frames got nowhere: {members_runs}, {members_answers}"
    );
}
