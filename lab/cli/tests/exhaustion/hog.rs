//! The member that asks for too much, and the trial that a server is put to.

use std::collections::VecDeque;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use fastrand::Rng;
use lanebreak::{Bytes, Call, Endpoint, Method, Payload};
use lanebreak_test_support::Stopwatch;

use crate::MIB;
use crate::support::Site;

const ATTACK: Duration = Duration::from_millis(1_500);
const STALL_SLACK: Duration = Duration::from_millis(500);
const CALLS_AT_ONCE: usize = 10_000;
const RANDOM_MIXES: u64 = 3;

/// One way to spend a server's resources. A hog repeats it.
pub type Habit = (&'static str, fn(&mut Hog));

pub struct Trial<'a> {
    pub site: &'a Site,
    pub command: &'a str,
    pub most_bytes: usize,
    pub habits: &'a [Habit],
    /// The habits that ask for long responses. They are also tried by a hog that never grants one.
    pub readers: &'a [Habit],
    /// What a hog does before it begins.
    pub prepare: fn(&Endpoint, SocketAddr),
    /// Works with the server for as long as it is told to, and panics if it is not served.
    pub other_caller: fn(&Site, SocketAddr, &dyn Fn() -> bool),
}

pub struct Hog {
    pub rng: Rng,
    endpoint: Endpoint,
    server: SocketAddr,
    calls: VecDeque<Call>,
}

impl Hog {
    /// Does not wait for the answer.
    pub fn fire(&mut self, method: impl Into<Method>, preface: &[u8], body: Bytes) {
        if self.calls.len() == CALLS_AT_ONCE {
            let _ = self.calls.pop_front().unwrap().wait();
        }
        let request = Payload::from_iter([Bytes::copy_from_slice(preface), body]);
        self.calls.push_back(self.endpoint.call(self.server, method, request));
    }

    pub fn ask(&self, method: impl Into<Method>, request: impl Into<Bytes>) -> Option<Bytes> {
        self.endpoint.with_timeout(Duration::from_millis(200)).call(self.server, method, request).wait().ok()
    }
}

pub fn zeros(length: usize) -> Bytes {
    static ZEROS: std::sync::LazyLock<Bytes> = std::sync::LazyLock::new(|| vec![0; 16 * MIB].into());
    ZEROS.slice(..length)
}

impl Trial<'_> {
    /// Each habit alone, then random mixes of them, each against a new server.
    pub fn run(&self) {
        static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
        let _turn = ONE_AT_A_TIME.lock();
        let all = [self.habits, self.readers].concat();
        let alone = all.iter().map(|habit| (vec![*habit], true));
        let never_granting = self.readers.iter().map(|habit| (vec![*habit], false));
        let mixes = (0..RANDOM_MIXES)
            .map(Rng::with_seed)
            .map(|mut rng| ((0..all.len()).map(|_| all[rng.usize(..all.len())]).collect(), true));
        let cases = alone.chain(never_granting).chain(mixes);
        let failures: Vec<_> =
            cases.filter_map(|(habits, grants)| self.case(&habits, grants).err()).collect();
        assert!(failures.is_empty(), "{failures:#?}");
    }

    fn case(&self, habits: &[Habit], grants: bool) -> Result<(), String> {
        let relay = UdpSocket::bind("127.0.0.1:0").unwrap();
        let alias = relay.local_addr().unwrap();
        let mut server = self.site.start(&format!("{} --listen 127.0.0.1:0 --alias {alias}", self.command));
        let address = server.wait_for("listening on ").parse().unwrap();
        let endpoint = self.site.builder().memory_bytes(64 * MIB).bind("127.0.0.1:0").unwrap();
        (self.prepare)(&endpoint, address);

        let (hog_address, target) = (endpoint.address(), if grants { address } else { alias });
        let mut hog = Hog { rng: Rng::with_seed(1), endpoint, server: target, calls: VecDeque::new() };
        let (is_over, began) = (AtomicBool::new(false), Instant::now());
        let stopwatch = Stopwatch::start();
        let is_served = thread::scope(|scope| {
            scope.spawn(|| relay_express_only(&relay, hog_address, address, &is_over));
            scope.spawn(|| {
                while !is_over.load(Relaxed) {
                    habits[hog.rng.usize(..habits.len())].1(&mut hog);
                }
            });
            // The hog goes on until the other caller has finished, or has plainly been shut out.
            let other = scope.spawn(|| (self.other_caller)(self.site, address, &|| began.elapsed() < ATTACK));
            while !other.is_finished() && began.elapsed() < 10 * ATTACK {
                thread::sleep(Duration::from_millis(10));
            }
            let has_finished = other.is_finished();
            is_over.store(true, Relaxed);
            other.join().is_ok() && has_finished
        });

        let (names, peak_bytes) =
            (Vec::from_iter(habits.iter().map(|habit| habit.0)), server.peak_memory_bytes());
        let report = format!(
            "{names:?}, granting: {grants}: {} MiB of {}, other caller served: {is_served}, in {:.1?}",
            peak_bytes / MIB,
            self.most_bytes / MIB,
            began.elapsed()
        );
        println!("{report}");
        // The other caller has deadlines, which a machine that stands still can use up.
        let is_excused = !is_served && stopwatch.stalled() > STALL_SLACK;
        if is_excused {
            lanebreak_test_support::skip(&format!(
                "the machine stood still, so this is not judged: {report}"
            ));
        }
        if (is_served || is_excused) && peak_bytes <= self.most_bytes { Ok(()) } else { Err(report) }
    }
}

/// Grants travel between other ports, so none gets through.
fn relay_express_only(relay: &UdpSocket, hog: SocketAddr, server: SocketAddr, is_over: &AtomicBool) {
    relay.set_read_timeout(Some(Duration::from_millis(20))).unwrap();
    let mut packet = [0; 65_536];
    while !is_over.load(Relaxed) {
        if let Ok((length, from)) = relay.recv_from(&mut packet)
            && [hog, server].contains(&from)
        {
            let _ = relay.send_to(&packet[..length], if from == hog { server } else { hog });
        }
    }
}
