//! Many endpoints, on hosts of several ports, that call each other through the lane's own interface.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;

use super::world::{MS, ONE_WAY, SECOND};
use crate::express::{Express, Hub};
use crate::route::Destination;
use crate::wire::kind;
use crate::{
    Answer, Config, Event, Failure, Held, Key, Keys, Method, NewCall, Read, RequestId, RoleId, Sends, Sink,
    Time, ToBulk,
};

/// The endpoint whose calls the tests judge.
pub const US: SocketAddr = at(0, 0);
pub const ECHO: Method = Method(100);
/// Its requests are never answered.
pub const HANG: Method = Method(101);

pub const fn at(host: u8, port: u16) -> SocketAddr {
    SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::new(10, 0, 0, host)), 7_000 + 2 * port)
}

pub fn key(number: u8) -> Key {
    Key::from([number; 32])
}

/// A call's token.
#[derive(Clone, Copy)]
pub struct Token {
    pub call: usize,
    pub role: Option<RoleId>,
    pub looked_up_at: Time,
}

pub struct Node {
    pub shards: Vec<Express<Token>>,
    /// Its packets wait in `inbox` meanwhile.
    pub is_paused: bool,
    inbox: Vec<(SocketAddr, Vec<u8>)>,
}

pub struct Packet {
    pub from: SocketAddr,
    pub to: SocketAddr,
    pub bytes: Vec<u8>,
}

#[derive(Default)]
pub struct Fleet {
    pub now: Time,
    pub nodes: BTreeMap<SocketAddr, Node>,
    pub sent: Vec<Packet>,
    pub log: Log,
    pub entropy: Option<fn() -> [u8; 16]>,
    arriving: BTreeMap<(Time, usize), Packet>,
    count: usize,
}

type End = (Time, Result<Bytes, Failure>);

#[derive(Default)]
pub struct Log {
    /// When each call began, and when and how it ended.
    calls: Vec<(Time, Option<End>)>,
    pub held: Vec<Held>,
    pub hanging: Vec<RequestId>,
    pub executed: usize,
    now: Time,
}

impl Sink<Token> for Log {
    fn event(&mut self, event: Event<Token>) -> Option<(RequestId, Answer)> {
        match event {
            Event::Ended(token, result, _) => {
                assert!(self.calls[token.call].1.replace((self.now, result)).is_none(), "it ended twice");
            }
            Event::Held(held) => self.held.push(held),
            Event::Request(request) if request.method == HANG => self.hanging.push(request.id),
            Event::Request(request) => {
                self.executed += 1;
                return Some((request.id, Answer::Response(request.body.into())));
            }
            _ => {}
        }
        None
    }

    fn order(&mut self, _: ToBulk) {}
}

impl Fleet {
    /// [`US`] with so many shards, and an endpoint of one shard at each of `servers`.
    pub fn new(shards: usize, servers: impl IntoIterator<Item = SocketAddr>) -> Self {
        let mut fleet = Self { now: Time(0) + SECOND, ..Self::default() };
        fleet.start_with(US, shards, &key(1).into());
        servers.into_iter().for_each(|server| fleet.start(server));
        fleet
    }

    pub fn start(&mut self, address: SocketAddr) {
        self.start_with(address, 1, &key(1).into());
    }

    pub fn start_with(&mut self, address: SocketAddr, partitions: usize, keys: &Keys) {
        self.count += 1;
        let seed = |nth: u8| crate::crypto::expand(&[nth; 32], &[&self.count.to_be_bytes()]);
        let config = Config { partitions, entropy: self.entropy, ..Config::default() };
        let hub = Hub::new(&config, keys, seed(u8::MAX), &[]);
        let shard = |partition| {
            let mut lane =
                Express::within(&hub, Config { partition, ..config.clone() }, keys.clone(), seed(partition));
            lane.ask_for_roles(|token: &Token, _| token.role);
            lane.hold_for_lookups(|token: &Token, _| token.looked_up_at);
            lane
        };
        let shards = (0..partitions as u8).map(shard).collect();
        self.nodes.insert(address, Node { shards, is_paused: false, inbox: Vec::new() });
    }

    pub fn kill(&mut self, address: SocketAddr) {
        self.nodes.remove(&address);
    }

    pub fn node(&mut self, address: SocketAddr) -> &mut Node {
        self.nodes.get_mut(&address).expect("it runs")
    }

    /// A call that fails fast.
    pub fn new_call(&self, to: SocketAddr) -> NewCall {
        NewCall { fail_fast: true, ..NewCall::new(to, ECHO, Bytes::from_static(b"hello").into(), self.now) }
    }

    pub fn token(&mut self) -> Token {
        self.log.calls.push((self.now, None));
        Token { call: self.log.calls.len() - 1, role: None, looked_up_at: Time::NEVER }
    }

    pub fn submit(&mut self, (from, shard): (SocketAddr, usize), call: NewCall, token: Token) -> usize {
        let now = self.now;
        self.node(from).shards[shard].step(now, [(call, token)], |_, _| ());
        token.call
    }

    pub fn begin(&mut self, shard: usize, call: NewCall) -> usize {
        let token = self.token();
        self.submit((US, shard), call, token)
    }

    pub fn call(&mut self, shard: usize, to: SocketAddr) -> usize {
        self.begin(shard, self.new_call(to))
    }

    /// How a call ends, and how long that took.
    pub fn finish(&mut self, call: usize) -> (Result<(), Failure>, Duration) {
        self.run(Duration::ZERO);
        loop {
            if let (began, Some((ended, result))) = &self.log.calls[call] {
                return (result.clone().map(drop), *ended - *began);
            }
            assert!(self.now < self.log.calls[call].0 + 30 * SECOND, "it never ends");
            self.run(MS);
        }
    }

    #[track_caller]
    pub fn echo(&mut self, shard: usize, to: SocketAddr) {
        let call = self.call(shard, to);
        assert_eq!(self.finish(call).0, Ok(()), "{to}");
    }

    pub fn suspects(&self) -> Vec<SocketAddr> {
        self.nodes[&US].shards[0].suspects().collect()
    }

    pub fn hellos(&self) -> usize {
        self.sent.iter().filter(|it| it.from == US && it.bytes[0] == kind::HELLO).count()
    }

    pub fn run(&mut self, time: Duration) {
        let end = self.now + time;
        loop {
            while let Some(entry) = self.arriving.first_entry().filter(|entry| entry.key().0 <= self.now) {
                let Packet { from, to, bytes } = entry.remove();
                self.nodes.get_mut(&to).into_iter().for_each(|node| node.inbox.push((from, bytes.clone())));
            }
            let next = self.pass().min(self.arriving.keys().next().map_or(Time::NEVER, |&(at, _)| at));
            if next > end {
                return self.now = end;
            }
            self.now = self.now.max(next);
        }
    }

    /// Returns when the next timer is due.
    fn pass(&mut self) -> Time {
        let (now, mut next, mut sends) = (self.now, Time::NEVER, Sends::default());
        self.log.now = now;
        for (&address, node) in self.nodes.iter_mut().filter(|(_, node)| !node.is_paused) {
            let each = node.shards.len();
            for (from, bytes) in node.inbox.drain(..) {
                node.shards[Destination::of(&bytes).partition(each) % each]
                    .handle_packet(now, from, address, &bytes);
            }
            for lane in &mut node.shards {
                let has_more = lane.finish_pass(now, Read::Emptied(now), &mut self.log, &mut sends);
                for (transmit, bytes) in sends.drain() {
                    for bytes in bytes.chunks(transmit.segment_bytes) {
                        let packet = || Packet { from: address, to: transmit.to, bytes: bytes.to_vec() };
                        self.count += 1;
                        self.arriving.insert((now + ONE_WAY, self.count), packet());
                        self.sent.push(packet());
                    }
                }
                next = next.min(if has_more { now } else { lane.poll_timeout().unwrap_or(Time::NEVER) });
            }
        }
        next
    }

    /// Lets everything end, and checks that nothing is remembered.
    pub fn check(mut self) {
        self.run(130 * SECOND);
        assert!(self.log.calls.iter().all(|(_, ended)| ended.is_some()), "a call never ended");
        assert!(self.nodes.values().flat_map(|node| &node.shards).all(Express::is_empty), "state is left");
        assert_eq!(self.suspects(), []);
    }
}
