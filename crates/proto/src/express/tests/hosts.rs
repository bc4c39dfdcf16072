//! Hosts with one core each, so that work queues: in front of their handlers, and in their sockets. Time moves by milliseconds.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::world::{MS, SECOND};
use crate::{
    Answer, CallHandle, Config, Event, Express, Failure, Key, Keys, MAX_BATCH_BYTES, Method, NewCall,
    Request, SHED, Time, Verdict,
};

/// Is answered as soon as it is read. Calls of any other method wait for the host's one core.
pub const QUICK: Method = Method(0);

pub struct Host {
    pub express: Express<usize>,
    /// The processor time that each of its handlers takes.
    pub burns: Duration,
    /// The length of its responses.
    pub response_bytes: usize,
    /// How many packets it reads in a millisecond. With none it is paused.
    pub reads: usize,
    /// How many sends it makes in a millisecond, unless it is paused.
    pub sends: usize,
    socket: VecDeque<(Time, usize, Vec<u8>)>,
    /// With when each was read.
    requests: VecDeque<(Time, Request)>,
    free_at: Time,
}

pub struct Record {
    pub from: usize,
    pub step: usize,
    pub issued: Time,
    pub runs: u32,
    pub ended: Option<(Time, Result<Bytes, Failure>)>,
}

/// Gives a packet's delay by where it goes, or `None` if it is lost.
pub type Network = Box<dyn FnMut(Time, usize) -> Option<Duration>>;

pub struct Hosts {
    pub now: Time,
    pub all: Vec<Host>,
    pub network: Network,
    pub records: Vec<Record>,
    pub rng: fastrand::Rng,
    packets: BTreeMap<(Time, u64), (usize, usize, Vec<u8>)>,
    sent: u64,
}

/// What became of some calls.
#[derive(Debug, Default)]
pub struct Tally {
    pub succeeded: usize,
    pub shed: usize,
    pub otherwise: usize,
    /// Of those that succeeded.
    pub longest: Duration,
}

fn address(host: usize) -> SocketAddr {
    ([10, 0, 0, host as u8 + 1], 7_000).into()
}

fn record_of(request: &Request) -> usize {
    usize::from_be_bytes(request.body[..].try_into().unwrap())
}

impl Record {
    pub fn is_shed(&self) -> bool {
        matches!(&self.ended, Some((_, Err(failure))) if *failure == SHED)
    }
}

impl Hosts {
    pub fn new(count: usize) -> Self {
        let (keys, config) = (Keys::from(Key::generate()), Config { ..Config::default() });
        let host = |index| Host {
            express: Express::new(config.clone(), keys.clone(), [index as u8; 32]),
            burns: Duration::ZERO,
            response_bytes: 0,
            reads: usize::MAX,
            sends: usize::MAX,
            socket: VecDeque::new(),
            requests: VecDeque::new(),
            free_at: Time(0),
        };
        Self {
            now: Time(0),
            all: (0..count).map(host).collect(),
            network: Box::new(|_, _| Some(Duration::ZERO)),
            records: Vec::new(),
            rng: fastrand::Rng::with_seed(7),
            packets: BTreeMap::new(),
            sent: 0,
        }
    }

    /// Makes a step with a call to each of `servers`.
    pub fn step(&mut self, from: usize, servers: &[usize]) -> Vec<CallHandle> {
        self.step_with(from, servers, |call| call)
    }

    pub fn step_with(
        &mut self,
        from: usize,
        servers: &[usize],
        change: impl Fn(NewCall) -> NewCall,
    ) -> Vec<CallHandle> {
        let (now, step, mut handles) = (self.now, self.records.len(), Vec::new());
        self.records.extend(servers.iter().map(|_| Record { from, step, issued: now, runs: 0, ended: None }));
        let call = |(&to, index)| {
            let body = Bytes::copy_from_slice(&usize::to_be_bytes(index));
            (change(NewCall::new(address(to), Method(1), body.into(), now)), index)
        };
        self.all[from]
            .express
            .step(now, servers.iter().zip(step..).map(call), |_, handle| handles.push(handle));
        handles
    }

    /// For some `time`, has each of the `callers` make such steps at random, so many a second.
    pub fn load(&mut self, time: Duration, loads: &[(Range<usize>, f64, &[usize])]) {
        for _ in 0..time.as_millis() {
            for (callers, rate, servers) in loads {
                for from in callers.clone() {
                    for _ in 0..(rate / 1e3 + self.rng.f64()) as usize {
                        self.step(from, servers);
                    }
                }
            }
            self.tick();
        }
    }

    pub fn run(&mut self, time: Duration) {
        self.load(time, &[]);
    }

    fn tick(&mut self) {
        let now = self.now;
        while let Some(entry) = self.packets.first_entry().filter(|entry| entry.key().0 <= now) {
            let (from, to, packet) = entry.remove();
            self.all[to].socket.push_back((now, from, packet));
        }
        for index in 0..self.all.len() {
            if self.all[index].reads > 0 {
                self.pass(index);
            }
        }
        self.now = now + MS;
    }

    fn pass(&mut self, index: usize) {
        let (now, Host { express, burns, response_bytes, reads, sends, socket, requests, free_at }) =
            (self.now, &mut self.all[index]);
        for (arrived_at, from, packet) in socket.drain(..socket.len().min(*reads)) {
            express.handle_arrival(now, arrived_at, address(from), address(index), &packet);
        }
        while express.poll_timeout().is_some_and(|due| due <= now) {
            express.handle_timeout(now);
        }
        while let Some(event) = express.poll_event() {
            match event {
                Event::Request(request) if request.method == QUICK => {
                    self.records[record_of(&request)].runs += 1;
                    express.answer(now, request.id, Answer::Response(Bytes::new().into()));
                }
                Event::Request(request) => requests.push_back((now, request)),
                Event::Ended(call, result, _) => self.records[call].ended = Some((now, result)),
                _ => {}
            }
        }
        while let Some((read_at, request)) =
            requests.pop_front_if(|(read_at, _)| (*free_at).max(*read_at) + *burns <= now)
        {
            let start = read_at.max(*free_at);
            let answer = if start < request.start_by {
                *free_at = start + *burns;
                self.records[record_of(&request)].runs += 1;
                Answer::Response(Bytes::from(vec![0; *response_bytes]).into())
            } else {
                Answer::Verdict(Verdict::Expired)
            };
            express.answer_after(now, request.id, start - read_at, answer);
        }
        let mut buffer = [0; MAX_BATCH_BYTES];
        for _ in 0..*sends {
            let Some(transmit) = express.poll_transmit(now, &mut buffer) else { break };
            let to = (0..).find(|&host| address(host) == transmit.to).expect("it is one of the hosts");
            for packet in buffer[..transmit.bytes].chunks(transmit.segment_bytes) {
                self.sent += 1;
                if let Some(delay) = (self.network)(now, to) {
                    self.packets.insert((now + delay, self.sent), (index, to, packet.to_vec()));
                }
            }
        }
    }

    /// Of the calls that these `callers` made within these `seconds`.
    pub fn tally(&self, callers: Range<usize>, seconds: Range<f64>) -> Tally {
        let mut tally = Tally::default();
        let is_wanted =
            |it: &&Record| callers.contains(&it.from) && seconds.contains(&(it.issued.0 as f64 / 1e9));
        for record in self.records.iter().filter(is_wanted) {
            match record.ended.as_ref().expect("it has ended") {
                (at, Ok(_)) => {
                    tally.succeeded += 1;
                    tally.longest = tally.longest.max(*at - record.issued);
                }
                _ if record.is_shed() => tally.shed += 1,
                _ => tally.otherwise += 1,
            }
        }
        tally
    }

    /// Lets every call end, and checks that each did so in time, and that a shed one never ran.
    pub fn finish(&mut self) {
        self.run(2 * SECOND);
        for Record { issued, runs, ended, .. } in &self.records {
            assert!(*runs <= 1 && ended.as_ref().is_some_and(|(at, _)| *at <= *issued + 2 * SECOND));
        }
        assert!(self.records.iter().all(|record| !record.is_shed() || record.runs == 0));
    }

    pub fn assert_nothing_is_left(mut self) {
        for _ in 0..300 {
            self.now = self.now + SECOND / 2;
            self.run(3 * MS);
        }
        assert!(self.all.iter().all(|host| host.express.is_empty()));
    }
}
