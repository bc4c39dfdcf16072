//! Floods of junk and of hellos, while honest callers, old and new, go on calling (rules K7 and S4).

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use lanebreak::{Key, Lane, Stats};
use lanebreak_proto::{Config, Express, MAX_BATCH_BYTES, Time, bulk_address};

use super::*;

/// The sessions that a server keeps for hellos that nothing has followed.
const UNCONFIRMED: usize = 16_384;
/// More than twice that, so that a table without a bound would show.
const PACKETS: usize = 40_000;
const PORTS: usize = 64;
/// Slow enough that a newcomer's session outlasts any delay that a busy machine causes.
const GAP: Duration = Duration::from_micros(50);

/// What an attacker sends next, and whether to the bulk lane.
type Ammunition = Box<dyn FnMut(usize) -> (Vec<u8>, bool) + Send>;

struct Aftermath {
    server: Stats,
    sent_bytes: usize,
    answered_bytes: usize,
    /// The most sessions that honest callers account for: a hello that comes twice may open two.
    honest_sessions: usize,
}

/// Sends `packets` from many ports, one each `gap`. Every honest call made meanwhile must succeed.
fn flood(packets: usize, gap: Duration, aimed_at: fn(SocketAddr) -> Ammunition) -> Aftermath {
    let _alone = alone();
    let (server, regular, long) = (endpoint(), endpoint(), payload(200_000));
    let target = server.address();
    let ammunition = aimed_at(target);
    assert!(step(&regular, target, &long).is_empty());
    let (heap_before, began) = (heap_bytes(), Instant::now());
    let attacker = thread::spawn(move || attack(target, packets, gap, ammunition));
    let mut steps = 0;
    while !attacker.is_finished() {
        let client = if steps % 8 == 7 { endpoint() } else { regular.clone() };
        let errors = step(&client, target, &long);
        assert!(errors.is_empty(), "{errors:?}");
        steps += 1;
        thread::sleep(Duration::from_millis(1));
    }
    let (sent_bytes, answered_bytes) = attacker.join().unwrap();
    let (server, heap_growth) = (server.stats(), heap_bytes().saturating_sub(heap_before));
    println!(
        "{packets} packets in {:.1?} beside {steps} steps: {sent_bytes} B sent, {answered_bytes} B back, \
         {} dropped by the kernel, {} sessions, heap grew {} MB",
        began.elapsed(),
        server.kernel_drops,
        server.sessions,
        heap_growth / MB,
    );
    let honest_sessions = 2 * (1 + steps / 8);
    assert!(server.sessions <= UNCONFIRMED + honest_sessions, "{}", server.sessions);
    assert!(heap_growth < 100 * MB, "{heap_growth}");
    assert!(answered_bytes <= sent_bytes);
    Aftermath { server, sent_bytes, answered_bytes, honest_sessions }
}

/// Returns the bytes sent, and those that came back.
fn attack(target: SocketAddr, packets: usize, gap: Duration, mut ammunition: Ammunition) -> (usize, usize) {
    let sockets: Vec<_> = (0..PORTS).map(|_| UdpSocket::bind("127.0.0.1:0").unwrap()).collect();
    sockets.iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
    // Another program may still be calling whoever had one of these ports before.
    let is_answer = |&(_, from): &(usize, SocketAddr)| from == target || from == bulk_address(target);
    let answers = |socket: &UdpSocket| {
        let arrived = std::iter::from_fn(|| socket.recv_from(&mut [0; 2_000]).ok());
        arrived.filter(is_answer).map(|(bytes, _)| bytes).sum::<usize>()
    };
    let (mut sent_bytes, mut answered_bytes) = (0, 0);
    for round in 0..packets / sockets.len() {
        for socket in &sockets {
            let (packet, to_bulk) = ammunition(round);
            sent_bytes +=
                socket.send_to(&packet, if to_bulk { bulk_address(target) } else { target }).unwrap();
        }
        // No socket is left for long enough to fill, so every answer is counted.
        answered_bytes += sockets.iter().skip(round % 8).step_by(8).map(answers).sum::<usize>();
        thread::sleep(gap * sockets.len() as u32);
    }
    thread::sleep(Duration::from_millis(100));
    (sent_bytes, answered_bytes + sockets.iter().map(answers).sum::<usize>())
}

/// Random bytes, mostly short, behind a first byte that is mostly a real kind of packet.
fn junk(_: SocketAddr) -> Ammunition {
    let mut dice = fastrand::Rng::with_seed(1);
    Box::new(move |_| {
        let longest = if dice.bool() { 100 } else { 1_472 };
        let mut packet = vec![0; dice.usize(..longest)];
        dice.fill(&mut packet);
        packet.iter_mut().take(1).for_each(|kind| *kind %= 0x16);
        (packet, dice.bool())
    })
}

/// A hello with a valid key and a nonce of its own.
fn hello(target: SocketAddr) -> Vec<u8> {
    let mut caller = Express::new(Config::default(), Key::from(KEY).into(), Key::generate().into());
    caller.connect(Time(0), target, ());
    let mut buffer = [0; MAX_BATCH_BYTES];
    let transmit = caller.poll_transmit(Time(0), &mut buffer).unwrap();
    buffer[..transmit.bytes].to_vec()
}

/// A few recorded hellos, each sent from every port again and again.
fn replayed_hellos(target: SocketAddr) -> Ammunition {
    let recorded: Vec<_> = (0..10).map(|_| hello(target)).collect();
    Box::new(move |round| (recorded[round % recorded.len()].clone(), false))
}

/// Each takes a session, unless it has been seen so lately that its session is still there.
fn fresh_hellos(target: SocketAddr) -> Ammunition {
    let mut hellos = (0..PACKETS).map(|_| hello(target)).collect::<Vec<_>>().into_iter().cycle();
    Box::new(move |_| (hellos.next().unwrap(), false))
}

/// The handler itself sends the hellos and counts their welcomes, so only the order of the server's work matters.
#[test]
fn a_server_that_is_behind_with_its_calls_still_welcomes_a_rush_of_callers() {
    const HELLOS: usize = 120;
    let _alone = alone();
    let socket = Arc::new(UdpSocket::bind("127.0.0.1:0").unwrap());
    socket.set_nonblocking(true).unwrap();
    let (hellos, welcomes) = (Arc::new(Mutex::new(Vec::<Vec<u8>>::new())), Arc::new(AtomicUsize::new(0)));
    let slow = Handler::inline({
        let (socket, hellos, welcomes) = (socket.clone(), hellos.clone(), welcomes.clone());
        move |_| {
            hellos.lock().unwrap().drain(..).for_each(|hello| _ = socket.send(&hello).unwrap());
            thread::sleep(Duration::from_micros(500));
            while socket.recv(&mut [0; 100]).is_ok() {
                welcomes.fetch_add(1, SeqCst);
            }
            Ok(Bytes::new())
        }
    });
    let builder = Endpoint::builder().keys(Key::from(KEY)).threads(Lane::Express, 1);
    let (server, caller) = (builder.handle("slow", slow).bind("127.0.0.1:0").unwrap(), endpoint());
    socket.connect(server.address()).unwrap();
    hellos.lock().unwrap().extend((0..HELLOS).map(|_| hello(server.address())));
    caller.step((0..1_000).map(|_| (server.address(), "slow", payload(2_000)))).wait();
    assert_eq!(welcomes.load(SeqCst), HELLOS);
}

#[test]
fn junk_holds_nothing_and_gets_back_far_less_than_it_cost() {
    let Aftermath { server, sent_bytes, answered_bytes, honest_sessions } = flood(PACKETS, GAP, junk);
    assert!(server.counters.dropped_malformed > 0 && server.counters.dropped_stray > 0);
    assert!(answered_bytes > 0 && answered_bytes < sent_bytes / 100);
    assert!(server.sessions <= honest_sessions);
}

#[test]
fn a_replayed_hello_takes_one_session_however_often_and_from_wherever_it_comes() {
    let Aftermath { server, honest_sessions, .. } = flood(PACKETS, GAP, replayed_hellos);
    assert!((10..=10 + honest_sessions).contains(&server.sessions), "{}", server.sessions);
}

#[test]
fn fresh_hellos_displace_only_each_other() {
    assert!(flood(PACKETS, GAP, fresh_hellos).server.counters.sessions_forgotten > 0);
}

#[test]
#[ignore = "takes half a minute, and needs a few idle cores"]
fn honest_calls_succeed_under_floods_as_fast_as_one_thread_can_send() {
    for ammunition in [junk, replayed_hellos, fresh_hellos] {
        flood(2_000_000, Duration::ZERO, ammunition);
    }
}
