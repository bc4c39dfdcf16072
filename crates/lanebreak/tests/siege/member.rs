//! A member that sends any valid frames, takes no response and sends no chunk. The server's memory stays within
//! what `docs/security.md` states, and another caller's calls succeed.
//!
//! The member is written from `docs/protocol.md`, since no real caller can be made to behave so. It runs without a
//! key, which changes only the trailer.

use std::net::UdpSocket;
use std::thread;
use std::time::{Duration, Instant};

use aws_lc_rs::hmac;
use crc_fast::crc32_iscsi as crc32c;
use fastrand::Rng;
use lanebreak::{Builder, Method};
use lanebreak_proto::{Config, Express, Keys, MAX_BATCH_BYTES, Time};

use super::*;

const MEMORY_BYTES: usize = 16 << 20;
/// Arriving messages and calls being served may each have `MEMORY_BYTES`. One express thread may add 64 MiB of heads
/// and saved answers, and as much waiting to be sent.
const BOUND_BYTES: usize = 2 * MEMORY_BYTES + (128 << 20);
const SHORT_BYTES: usize = 8_000;
const LONG_BYTES: usize = 100_000;
const METHODS: [&str; 7] = ["echo", "short", "long", "blocking", "short later", "long later", "hang"];
const SESSIONS: usize = 4;
/// The member sends for this long, which is longer than any call lives,
const ATTACK: Duration = Duration::from_millis(2_500);
/// to each session this often. That is too seldom to overflow a socket, which would be a flood.
const GAP: Duration = Duration::from_millis(2);

/// Every response is new memory.
fn server(runtime: &tokio::runtime::Runtime) -> Endpoint {
    let _inside = runtime.enter();
    let make = |bytes: usize| Ok(vec![1; bytes].into());
    let later = |millis, bytes| {
        Handler::tokio(move |request| async move {
            tokio::time::sleep(Duration::from_millis(millis)).await;
            drop(request);
            make(bytes)
        })
    };
    let handlers = [
        Handler::inline(|request| Ok(request.into_body())),
        Handler::inline(move |_| make(SHORT_BYTES)),
        Handler::inline(move |_| make(LONG_BYTES)),
        Handler::blocking(move |_| make(LONG_BYTES)),
        later(300, SHORT_BYTES),
        later(300, LONG_BYTES),
        later(5_000, 0),
    ];
    let builder = Endpoint::builder().without_keys().memory_bytes(MEMORY_BYTES);
    let add = |builder: Builder, (method, handler)| builder.handle(method, handler);
    METHODS.into_iter().zip(handlers).fold(builder, add).bind("127.0.0.1:0").unwrap()
}

/// Rule K5.
fn with_trailer(iv: &[u8], header: &[u8], body: &[u8]) -> Vec<u8> {
    [header, body, &crc32c(header).to_be_bytes(), &crc32c(body).to_be_bytes(), &iv[..8]].concat()
}

fn expand(key: &[u8], info: &[&[u8]]) -> hmac::Tag {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), &[&info.concat(), &[1][..]].concat())
}

/// Rule W3. A bundle has one call.
fn frame(kind: u8, seq: u64, fields: &[u8]) -> Vec<u8> {
    let fields = &[&[0, 0, 0, 1][..], fields].concat()[..];
    [&[kind][..], &(8 + fields.len() as u16).to_be_bytes(), &seq.to_be_bytes(), fields].concat()
}

struct Session {
    name: [u8; 8],
    token: [u8; 4],
    iv: Vec<u8>,
    packets: u64,
    /// By their numbers.
    requests: Vec<Request>,
}

impl Session {
    /// Rules W2, K2 and K3.
    fn open(server: SocketAddr, nonce: [u8; 16], exchange: impl FnOnce(&[u8]) -> [u8; 200]) -> Self {
        let SocketAddr::V4(server) = server else { unreachable!() };
        let server = [&server.ip().to_ipv6_mapped().octets()[..], &server.port().to_be_bytes()].concat();
        let terms = [1_472, 8_192, 64, 2_048, 8_192, u16::MAX, 1_472].map(u16::to_be_bytes);
        let features = [0; 4];
        let hello = [
            &[1, lanebreak_proto::VERSION][..],
            &nonce,
            &[0; 20],
            terms.as_flattened(),
            &server,
            &features,
            &[0; 30],
        ];
        let welcome = exchange(&with_trailer(&[0; 8], &hello.concat(), &[]));
        let (mut name, incarnation) = (<[u8; 8]>::try_from(&welcome[26..34]).unwrap(), &welcome[34..42]);
        let secret = expand(&[0; 32], &[b"lanebreak session", &server, &nonce, incarnation, &name]);
        // The session's first channel.
        name[1] &= 0xf0;
        let secret = expand(secret.as_ref(), &[b"channel", &u64::from(name[1]).to_be_bytes()]);
        let iv = expand(secret.as_ref(), &[b"caller", &[0; 8]]).as_ref()[16..].to_vec();
        Self { name, token: welcome[90..94].try_into().unwrap(), iv, packets: 0, requests: Vec::new() }
    }

    /// A packet with as many frames as fit.
    fn packet(&mut self, habits: &Habits, dice: &mut Rng) -> Vec<u8> {
        let mut body = Vec::new();
        while body.len() < 1_300 {
            body.extend(self.frame(habits, dice));
        }
        self.seal(&body)
    }

    fn seal(&mut self, body: &[u8]) -> Vec<u8> {
        self.packets += 1;
        with_trailer(
            &self.iv,
            &[
                &[5][..],
                &self.name,
                &self.packets.to_be_bytes(),
                &[0; 2],
                &self.token,
                &1_472_u16.to_be_bytes(),
                &[0; 8],
            ]
            .concat(),
            body,
        )
    }

    /// Rule W3.
    fn frame(&mut self, habits: &Habits, dice: &mut Rng) -> Vec<u8> {
        let next = self.requests.len() as u64;
        let old = dice.u64(next.saturating_sub(2_000)..next.max(1));
        let (kind, seq, fields) = match *dice.choice(&habits.acts).unwrap() {
            Act::Request(request) => {
                self.requests.push(request);
                (1, next, request.fields(if habits.raises_floor { 0 } else { next }))
            }
            _ if next == 0 => return Vec::new(),
            Act::Repeat => (1, old, self.requests[old as usize].fields(old)),
            // A PROBE or a FETCH.
            Act::Probe => (if dice.u8(..) == 0 { 2 } else { 5 }, old, vec![0, 0, 0, 0, 0, 0, 0xff, 0xff]),

            Act::Cancel => (3, old, vec![0; 4]),
            Act::Ack => (4, old, next.to_be_bytes().into()),
        };
        frame(kind, seq, &fields)
    }
}

#[derive(Clone, Copy, Debug)]
struct Request {
    method: &'static str,
    one_way: bool,
    length: u32,
    /// How much of it is ever sent.
    sent: u16,
}

impl Request {
    fn fields(self, above_floor: u64) -> Vec<u8> {
        let Self { method, one_way, length, sent } = self;
        let (above_floor, method) =
            ((above_floor as u32).to_be_bytes(), Method::named(method).0.to_be_bytes());
        // A server's clock starts at 0, and no test lasts until it shows this.
        let (time_left, start_by) = (1_900_000_u32.to_be_bytes(), 2_000_000_000_u32.to_be_bytes());
        let (is_long, flags) = (length > 8_192, 1 | u8::from(one_way) << 1);
        let (head_bytes, long) = match is_long {
            true => (sent, [&length.to_be_bytes()[..], &1_428_u16.to_be_bytes()].concat()),
            false => (length as u16, Vec::new()),
        };
        let prefix =
            [&[flags | u8::from(is_long) << 2][..], &head_bytes.to_be_bytes(), &method, &long].concat();
        let this_try = [&[0; 4][..], &above_floor, &time_left, &[0; 4], &start_by, &[0; 5]].concat();
        let piece = [prefix.len() as u16 + head_bytes, 0].map(u16::to_be_bytes);
        [&this_try, piece.as_flattened(), &prefix, &vec![0; sent.into()]].concat()
    }
}

#[derive(Clone, Copy, Debug)]
enum Act {
    Request(Request),
    Repeat,
    Probe,
    Cancel,
    Ack,
}

/// A member keeps to a few acts, since with all of them at once each would undo what another had piled up.
struct Habits {
    acts: Vec<Act>,
    raises_floor: bool,
    /// How many packets go to each session at a time.
    burst: usize,
}

impl Habits {
    fn draw(dice: &mut Rng) -> Self {
        let mut acts = Vec::from_iter((0..dice.usize(1..=3)).map(|_| {
            // Whole, a head that is never finished, and long requests that are only announced.
            let shapes = [(0, 0), (0, 0), (0, 0), (64, 64), (8_000, 1), (20_000, 64), (4_000_000, 64)];
            let (length, sent) = dice.choice(shapes).unwrap();
            Act::Request(Request {
                method: dice.choice(METHODS).unwrap(),
                one_way: dice.u8(..4) == 0,
                length,
                sent,
            })
        }));
        acts.extend(
            [Act::Repeat, Act::Probe, Act::Cancel, Act::Ack].into_iter().filter(|_| dice.u8(..3) == 0),
        );
        Self { acts, raises_floor: dice.u8(..4) == 0, burst: 1 }
    }
}

/// Returns the most that the heap held meanwhile.
fn attack(server: SocketAddr, habits: &Habits, mut dice: Rng) -> usize {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.connect(server).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
    let exchange = |hello: &[u8]| {
        let mut welcome = [0; 200];
        socket.send(hello).and_then(|_| socket.recv(&mut welcome)).unwrap();
        welcome
    };
    let mut sessions: [_; SESSIONS] =
        std::array::from_fn(|nth| Session::open(server, [nth as u8; 16], exchange));
    let (began, mut peak) = (Instant::now(), 0);
    while began.elapsed() < ATTACK {
        for nth in (0..SESSIONS).cycle().take(SESSIONS * habits.burst) {
            socket.send(&sessions[nth].packet(habits, &mut dice)).unwrap();
        }
        peak = peak.max(heap_bytes());
        thread::sleep(GAP);
    }
    peak
}

fn withstand(name: &str, habits: &Habits, dice: Rng) {
    let _alone = alone();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let (server, honest) =
        (server(&runtime), Endpoint::builder().without_keys().bind("127.0.0.1:0").unwrap());
    let (target, long, before) = (server.address(), payload(200_000), heap_bytes());
    let (peak, steps) = thread::scope(|scope| {
        let (member, mut steps) = (scope.spawn(|| attack(target, habits, dice)), 0);
        while !member.is_finished() {
            let mut errors = step(&honest, target, &long);
            errors.extend(honest.call(target, "blocking", "").wait().err());
            assert!(errors.is_empty(), "{errors:?} beside {name}");
            steps += 1;
            thread::sleep(Duration::from_millis(5));
        }
        (member.join().unwrap(), steps)
    });
    let (growth, counters) = (peak.saturating_sub(before), server.stats().counters);
    println!("the heap grew by {} MB beside {steps} honest steps: {name}", growth / MB);
    assert!(growth < BOUND_BYTES);
    assert_eq!((counters.dropped_malformed, counters.dropped_unauthentic), (0, 0), "a frame was not valid");
}

fn asking_for(methods: &[&'static str], others: &[Act]) -> Habits {
    let requests =
        methods.iter().map(|&method| Act::Request(Request { method, one_way: false, length: 0, sent: 0 }));
    Habits { acts: requests.chain(others.iter().copied()).collect(), raises_floor: false, burst: 1 }
}

#[test]
fn a_member_that_asks_for_long_responses_and_takes_none_harms_nobody() {
    withstand("long responses", &asking_for(&["long", "blocking", "long later"], &[]), Rng::with_seed(0));
}

#[test]
fn a_member_that_asks_for_every_response_again_and_again_harms_nobody() {
    let habits = Habits { burst: 6, ..asking_for(&["short"], &[Act::Probe; 1_000]) };
    withstand("probes", &habits, Rng::with_seed(0));
}

/// Gives each of so many sessions these frames, at one instant. It is a lane without sockets, so that none is lost.
fn assert_sessions_hold_what_is_counted(sessions: u16, frames: impl Iterator<Item = Vec<u8>>) {
    let _alone = alone();
    let bodies = Vec::from_iter(Vec::from_iter(frames).chunks(60).map(<[_]>::concat));
    let (from, to) = (SocketAddr::from(([10, 0, 0, 1], 7400)), SocketAddr::from(([10, 0, 0, 2], 7400)));
    let config = Config { memory_bytes: MEMORY_BYTES, ..Config::default() };
    let (mut lane, mut buffer) =
        (Express::<()>::new(config, Keys::none(), [1; 32]), Box::new([0; MAX_BATCH_BYTES]));
    let before = heap_bytes();
    for nth in 0..sessions {
        let mut exchange = |packet: &[u8]| {
            lane.handle_packet(Time(0), from, to, packet);
            while lane.poll_transmit(Time(0), &mut buffer).is_some() {}
            *buffer.first_chunk().unwrap()
        };
        let mut session = Session::open(to, u128::from(nth).to_be_bytes(), &mut exchange);
        bodies.iter().for_each(|body| _ = exchange(&session.seal(body)));
    }
    assert_eq!(lane.counters().dropped_malformed + lane.counters().dropped_stray, 0, "a frame was not taken");
    let (growth, counted) = (heap_bytes().saturating_sub(before), lane.held_bytes());
    assert!(
        counted <= 65 << 20 && growth < counted + 2_048 * usize::from(sessions) + MB,
        "{growth} bytes count as {counted}"
    );
}

fn ack(seq: u64, end: u64) -> Vec<u8> {
    frame(4, seq, &end.to_be_bytes())
}

#[test]
fn sessions_that_were_full_do_not_keep_the_memory_of_calls_that_have_ended() {
    for left in [0, 1, 10] {
        let cancels = (0..20_000_u64).map(|seq| frame(3, seq, &[0; 4]));
        assert_sessions_hold_what_is_counted(20, cancels.chain([ack(left, 20_000)]));
    }
}

#[test]
fn the_gaps_in_many_duplicate_tables_stay_within_the_limit() {
    assert_sessions_hold_what_is_counted(1_200, (0..4_097).map(|nth| ack(2 * nth, 2 * nth + 1)));
}

fn withstand_seeds(seeds: std::ops::Range<u64>) {
    for mut dice in seeds.map(Rng::with_seed) {
        let habits = Habits::draw(&mut dice);
        withstand(&format!("{:?}", habits.acts), &habits, dice);
    }
}

#[test]
fn a_member_with_any_habits_harms_nobody() {
    withstand_seeds(0..6);
    withstand_seeds(43..44);
}

/// `LANEBREAK_SEEDS=100..130` chooses others.
#[test]
#[ignore = "takes minutes"]
fn nor_does_any_of_many_more() {
    let seeds = std::env::var("LANEBREAK_SEEDS").unwrap_or("6..100".into());
    let (from, to) = seeds.split_once("..").unwrap();
    withstand_seeds(from.parse().unwrap()..to.parse().unwrap());
}
