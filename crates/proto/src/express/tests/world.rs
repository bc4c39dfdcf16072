//! A calling endpoint and a serving one, each of several shards, and the network between them.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;

use crate::express::BundleId;
use crate::express::caller::{Call, Caller, Directory};
use crate::express::server::{Acceptor, Answer, Server, Work};
use crate::route::Destination;
use crate::{
    CallHandle, Config, Counters, Failure, Key, Keys, Method, NewCall, Outcome, Read, Sends, Time, Verdict,
    Watermarks,
};

pub const CALLER: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(10, 0, 0, 1)), 7_000);
pub const SERVER: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(10, 0, 0, 2)), 7_000);
pub const ONE_WAY: Duration = Duration::from_micros(20);
pub const SECOND: Duration = Duration::from_secs(1);
pub const MS: Duration = Duration::from_millis(1);

/// What a call asks for.
#[derive(Clone, Copy, Debug)]
pub struct Order {
    pub request_bytes: usize,
    pub response_bytes: usize,
    /// How long its handler takes.
    pub takes: Duration,
    pub is_idempotent: bool,
}

pub const SMALL: Order =
    Order { request_bytes: 100, response_bytes: 100, takes: Duration::ZERO, is_idempotent: false };

/// What became of a call.
#[derive(Debug)]
pub struct Record {
    pub order: Order,
    pub deadline: Time,
    pub starts: Vec<Time>,
    pub ended: Option<(Time, Result<Bytes, Failure>)>,
}

/// Gives the delay of each copy of a packet that is to arrive.
pub type Network = Box<dyn FnMut(&[u8]) -> Vec<Duration>>;

pub struct World {
    pub now: Time,
    pub network: Network,
    pub records: Vec<Record>,
    /// With each call goes its place in `records`.
    pub callers: Vec<Caller<usize>>,
    pub directory: Arc<Directory>,
    pub servers: Vec<Server>,
    /// The server's watermark files. Put a new one in place of one to lose it.
    pub files: Vec<Arc<Mutex<Vec<u64>>>>,
    /// The packets on their way, by when they arrive.
    pub packets: BTreeMap<(Time, u64), Vec<u8>>,
    /// The calls that were asked to stop.
    pub stopped: Vec<usize>,
    /// The running calls, by when they will end.
    handlers: BTreeMap<(Time, usize), (usize, BundleId, usize)>,
    /// The server's clock began then.
    server_born: Time,
    server_config: Config,
    pub keys: Keys,
    count: u64,
}

impl World {
    /// Each number of shards is a power of two.
    pub fn new(callers: u8, servers: usize) -> Self {
        Self::with(callers, servers, Config::default())
    }

    pub fn with(callers: u8, servers: usize, server_config: Config) -> Self {
        let (keys, directory) = (Keys::from(Key::generate()), Directory::new([0; 32]));
        let caller = |partition| {
            Caller::new(
                Config { partition, ..Config::default() },
                keys.clone(),
                [partition; 32],
                directory.clone(),
            )
        };
        let mut world = Self {
            now: Time(1_000),
            network: Box::new(|_| vec![ONE_WAY]),
            records: Vec::new(),
            callers: (0..callers).map(caller).collect(),
            directory,
            servers: Vec::new(),
            files: Vec::new(),
            packets: BTreeMap::new(),
            stopped: Vec::new(),
            handlers: BTreeMap::new(),
            server_born: Time(0),
            server_config,
            keys,
            count: 0,
        };
        world.restart(servers);
        world
    }

    /// The server crashes, and another with so many `shards` takes its place at once.
    pub fn restart(&mut self, shards: usize) {
        self.files.resize_with(self.files.len().max(1 + shards), Default::default);
        let watermarks = self.files.iter().map(|file| Some(Watermarks::new(file.clone()))).collect();
        self.count += 1;
        let seed = crate::crypto::expand(&[0; 32], &[&self.count.to_be_bytes()]);
        let acceptor = Acceptor::new(self.server_config.clone(), self.keys.clone(), seed, watermarks);
        self.servers = (0..shards).map(|index| Server::new(acceptor.clone(), index)).collect();
        self.server_born = self.now;
        self.handlers.clear();
    }

    /// What the server's clock shows.
    pub fn server_now(&self) -> Time {
        Time(self.now.0 - self.server_born.0)
    }

    /// Makes a step. Its calls get the next places in `records`.
    pub fn step(&mut self, shard: usize, timeout: Duration, orders: &[Order]) -> Vec<CallHandle> {
        let (first, deadline) = (self.records.len(), self.now + timeout);
        self.records.extend(orders.iter().map(|&order| Record {
            order,
            deadline,
            starts: Vec::new(),
            ended: None,
        }));
        let (now, mut handles) = (self.now, Vec::new());
        let calls = (first..).zip(orders).map(|(call, order)| {
            let plain =
                NewCall::new(SERVER, Method(call as u64), pattern(call, order.request_bytes).into(), now);
            (Call::from(NewCall { timeout, idempotent: order.is_idempotent, ..plain }), call)
        });
        self.callers[shard].step(now, calls, |_, handle| handles.push(handle));
        handles
    }

    /// Cancels a step's call at `place`, or else all of them.
    pub fn cancel(&mut self, shard: usize, step: &[CallHandle], place: Option<usize>) {
        for (_, &call) in step.iter().enumerate().filter(|&(at, _)| place.is_none_or(|place| place == at)) {
            self.callers[shard].cancel(self.now, call);
        }
    }

    /// Makes one small call on each shard, so that each has a channel.
    pub fn warm(&mut self) {
        for shard in 0..self.callers.len() {
            self.step(shard, SECOND, &[SMALL]);
            self.run(MS);
        }
        assert!(self.records.iter().all(|record| matches!(record.ended, Some((_, Ok(_))))));
    }

    pub fn run(&mut self, time: Duration) {
        let end = self.now + time;
        loop {
            self.pass();
            let born = Duration::from_nanos(self.server_born.0);
            let timers = self.callers.iter_mut().map(Caller::poll_timeout);
            let timers = timers.chain(self.servers.iter_mut().map(|server| server.poll_timeout() + born));
            let arrival = self.packets.keys().next().map(|&(at, _)| at);
            let next = timers.chain(arrival).chain(self.handlers.keys().next().map(|&(at, _)| at)).min();
            match next.filter(|&at| at <= end) {
                Some(at) => self.now = self.now.max(at),
                None => return self.now = end,
            }
        }
    }

    /// Delivers what is due, and gives every shard a pass.
    fn pass(&mut self) {
        let (now, server_now) = (self.now, Time(self.now.0 - self.server_born.0));
        while let Some(entry) = self.packets.first_entry().filter(|entry| entry.key().0 <= now) {
            let (packet, callers, servers) = (entry.remove(), self.callers.len(), self.servers.len());
            match Destination::of(&packet) {
                to @ Destination::Caller(_) => {
                    self.callers[to.partition(callers)].handle_packet((now, now), CALLER, &packet)
                }
                to @ Destination::Server(_) => {
                    let server = &mut self.servers[to.partition(servers) - servers];
                    server.handle_packet(server_now, Duration::ZERO, (CALLER, SERVER), &packet);
                }
            }
        }
        self.answer_due_calls(server_now);
        let (mut sends, mut ended) = (Sends::default(), Vec::new());
        for shard in 0..self.callers.len() {
            while self.callers[shard].finish_pass(now, Read::Emptied(now), &mut ended, &mut sends)
                | self.send(&mut sends)
            {}
        }
        for (call, result, _) in ended {
            assert!(self.records[call].ended.replace((now, result)).is_none(), "it ended twice");
        }
        for shard in 0..self.servers.len() {
            let (read, mut work) = (Read::Emptied(server_now), Work::default());
            while self.servers[shard].finish_pass(server_now, read, &mut work, &mut sends)
                | self.send(&mut sends)
            {}
            self.start(shard, &work);
        }
    }

    fn start(&mut self, shard: usize, work: &Work) {
        for (bundle, request) in
            work.accepted.iter().flat_map(|it| it.requests().map(|request| (it.id, request)))
        {
            let call = request.method.0 as usize;
            let Record { order, starts, .. } = &mut self.records[call];
            assert_eq!(request.body, pattern(call, order.request_bytes), "a request is not whole");
            starts.push(self.now);
            self.handlers.insert((self.now + order.takes, call), (shard, bundle, request.index));
        }
        for &(stopped, calls) in &work.stopped {
            let is_stopped = |_: &_, &mut (_, bundle, index): &mut _| bundle == stopped && calls.has(index);
            for ((_, call), (_, bundle, index)) in Vec::from_iter(self.handlers.extract_if(.., is_stopped)) {
                self.stopped.push(call);
                let answer = Answer::Verdict(Verdict::Interrupted);
                self.servers[shard].answer(
                    Time(self.now.0 - self.server_born.0),
                    bundle,
                    Duration::ZERO,
                    &mut [(index, answer)],
                );
            }
        }
    }

    fn answer_due_calls(&mut self, server_now: Time) {
        let mut due = BTreeMap::<_, Vec<_>>::new();
        while let Some(entry) = self.handlers.first_entry().filter(|entry| entry.key().0 <= self.now) {
            let ((_, call), (shard, bundle, index)) = entry.remove_entry();
            let response = pattern(!call, self.records[call].order.response_bytes);
            due.entry((shard, bundle)).or_default().push((index, Answer::Response(response.into())));
        }
        for ((shard, bundle), mut answers) in due {
            self.servers[shard].answer(server_now, bundle, Duration::ZERO, &mut answers);
        }
    }

    /// Returns whether there was anything to send.
    fn send(&mut self, sends: &mut Sends) -> bool {
        let mut has_sent = false;
        for packet in sends.drain().flat_map(|(transmit, bytes)| bytes.chunks(transmit.segment_bytes)) {
            assert!(packet.len() <= 1_472, "a packet is too long for the MTU");
            has_sent = true;
            for delay in (self.network)(packet) {
                self.count += 1;
                self.packets.insert((self.now + delay, self.count), packet.to_vec());
            }
        }
        has_sent
    }

    /// A counter's total over the calling shards.
    pub fn callers_count(&self, counter: impl Fn(&Counters) -> u64) -> u64 {
        self.callers.iter().map(|caller| counter(caller.counters())).sum()
    }

    /// How the calls from `first` on have ended: `None` for a success.
    pub fn outcomes(&self, first: usize) -> Vec<Option<Outcome>> {
        let results =
            self.records[first..].iter().map(|record| &record.ended.as_ref().expect("it has not ended").1);
        results.map(|result| result.as_ref().err().map(Failure::outcome)).collect()
    }

    /// Lets everything end, and checks the promises.
    pub fn check(mut self) {
        self.run(130 * SECOND);
        for (call, record) in self.records.iter().enumerate() {
            let Record { order, deadline, starts, ended } = record;
            let (ended_at, result) = ended.as_ref().unwrap_or_else(|| panic!("call {call} never ended"));
            assert!(*ended_at <= *deadline + 16 * MS, "call {call} ended late: {record:?}");
            assert!(starts.len() <= 1 || order.is_idempotent, "call {call} ran twice: {record:?}");
            assert!(starts.iter().all(|at| at <= deadline), "call {call} began late: {record:?}");
            let is_true = match result.as_ref().map_err(Failure::outcome) {
                Ok(response) => !starts.is_empty() && *response == pattern(!call, order.response_bytes),
                Err(Outcome::NotExecuted) => starts.is_empty(),
                Err(Outcome::Executed) => !starts.is_empty(),
                Err(Outcome::Unknown) => true,
            };
            assert!(is_true, "call {call} has a false result: {record:?}");
        }
        assert!(
            self.callers.iter().all(Caller::is_empty) && self.directory.peers() == 0,
            "a caller has state left"
        );
        assert!(self.servers.iter().all(Server::is_empty), "the server has state left");
    }
}

fn pattern(seed: usize, bytes: usize) -> Vec<u8> {
    let mut pattern = vec![0; bytes];
    fastrand::Rng::with_seed(seed as u64).fill(&mut pattern);
    pattern
}
