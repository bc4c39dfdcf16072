//! Plays one case: a caller, and two hosts behind relays, the first of which has the fault. Then it judges what both ends saw.

use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, LazyLock, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use fastrand::Rng;
use lanebreak::{
    Builder, Bytes, CallError, Endpoint, Handler, Key, Lane, Outcome, Request, Responder, Service, ToPeer,
};
use lanebreak_test_support::Stopwatch;

use crate::buffers;
use crate::case::{Carrier, Case, Fault, Moment, Size, Target};
use crate::relay::{Relay, Way};

/// By then the caller has polled, and heard that its server is working.
const SLOW_HANDLER: Duration = Duration::from_millis(60);
/// The slowest call that must succeed takes about half a second.
const SLACK: Duration = Duration::from_millis(500);
/// A call that need not succeed may only wait out its time.
const SHORT_TIMEOUT: Duration = Duration::from_millis(700);
/// Far longer than anything here should take, since the machine may be busy.
pub const PATIENCE: Duration = Duration::from_secs(30);

/// Every message is a slice of this. Two slices that begin at different offsets differ at nearly every byte.
static NOISE: LazyLock<Bytes> = LazyLock::new(|| {
    let mut noise = vec![0; Size::Shard.lengths().end + OFFSETS];
    Rng::with_seed(0).fill(&mut noise);
    noise.into()
});
const OFFSETS: usize = 1 << 16;

/// What a case has shown, beside that nothing was wrong.
pub struct Played {
    pub has_struck: bool,
    pub has_succeeded: bool,
    pub runs: usize,
    pub page_bytes: u64,
}

/// What the handlers share.
struct Script {
    case: Case,
    relay: Arc<Relay>,
    request: Bytes,
    /// Of the first run's response, and of later ones.
    lengths: [usize; 2],
    /// How far into its message a fault strikes.
    fraction: f64,
    runs: Mutex<Vec<Run>>,
}

struct Run {
    host: usize,
    request: Bytes,
    response: Bytes,
}

impl Script {
    fn new(case: Case, relay: Arc<Relay>) -> Self {
        let mut generator = Rng::with_seed(case.seed);
        let request = NOISE.slice(..case.request.draw(&mut generator));
        let [first, later] =
            [case.first_response, case.later_responses].map(|size| size.draw(&mut generator));
        let are_equal = case.first_response == case.later_responses && generator.bool();
        let (lengths, fraction) =
            ([first, if are_equal { first } else { later }], 0.1 + 0.8 * generator.f64());
        Self { case, relay, request, lengths, fraction, runs: Mutex::default() }
    }

    fn handle(self: &Arc<Self>, host: usize, request: Request, responder: Responder) {
        if request.metadata() == b"earlier" {
            return responder.respond(Ok(NOISE.slice(OFFSETS..OFFSETS + self.lengths[0])));
        }
        let mut runs = self.runs.lock().unwrap();
        let (is_first, offset) = (runs.is_empty(), 1 + runs.len());
        let response = NOISE.slice(offset..offset + self.lengths[usize::from(!is_first)]);
        runs.push(Run { host, request: request.into_body(), response: response.clone() });
        drop(runs);
        let relay = self.relay.clone();
        match self.case.moment {
            _ if host != 0 => {}
            Moment::BeforeCall | Moment::InRequest => {}
            Moment::InHandler => relay.strike(),
            Moment::InSlowHandler if relay.has_struck() => {}
            Moment::InSlowHandler => {
                thread::spawn(move || {
                    thread::sleep(SLOW_HANDLER);
                    relay.strike();
                    responder.respond(Ok(response));
                });
                return;
            }
            Moment::AfterHead => relay.strike_after(Way::ToCaller, 1),
            Moment::InResponse => relay.strike_after(Way::ToCaller, self.part_of(&response)),
            Moment::BeforeEnd => relay.strike_after(Way::ToCaller, response.len().saturating_sub(2_000)),
        }
        responder.respond(Ok(response));
    }

    fn part_of(&self, message: &[u8]) -> usize {
        (message.len() as f64 * self.fraction) as usize
    }

    /// These hold on any machine, however slow.
    fn judge(&self, result: &Result<Vec<u8>, CallError>) {
        let (case, runs) = (self.case, self.runs.lock().unwrap());
        for run in runs.iter() {
            let wrong = differences(&run.request, &self.request);
            assert!(
                run.request == self.request,
                "a handler got a request with {wrong} wrong bytes: {case:?}"
            );
        }
        for host in 0..2 {
            let count = runs.iter().filter(|run| run.host == host).count();
            assert!(count <= case.most_runs_on_a_host(), "it ran {count} times on one host: {case:?}");
        }
        assert!(
            case.is_declared || case.target == Target::Backup || runs.len() <= 1,
            "it ran on both hosts: {case:?}"
        );
        match result {
            Ok(response) => {
                let wrong = runs.iter().map(|run| differences(response, &run.response)).min();
                assert!(
                    wrong == Some(0),
                    "no handler gave this response, of which {wrong:?} bytes are wrong: {case:?}"
                );
            }
            Err(error) => assert!(
                error.outcome() != Outcome::NotExecuted || runs.is_empty(),
                "it ran, but {error}: {case:?}"
            ),
        }
    }
}

fn differences(ours: &[u8], theirs: &[u8]) -> usize {
    ours.iter().zip(theirs).filter(|(our, their)| our != their).count() + ours.len().abs_diff(theirs.len())
}

fn builder() -> Builder {
    Endpoint::builder().keys(Key::from([7; 32]))
}

/// The `nth` server of a `host`, whose relay is at `address`.
fn server(script: &Arc<Script>, (host, nth): (usize, usize), address: SocketAddr) -> Endpoint {
    let (script, by_tcp) = (script.clone(), script.case.carrier == Carrier::Tcp);
    builder()
        .alias(address)
        .tcp(by_tcp)
        .handle("get", Handler::deferred(move |request, responder| script.handle(host, request, responder)))
        .handle("warm", Handler::inline(|_| Ok(NOISE.slice(..20_000))))
        .bind(SocketAddr::from(([127, 0, 1 + host as u8, 1 + nth as u8], 0)))
        .unwrap()
}

/// Has both lanes reach `hosts`, by the case's carrier.
fn warm_up(caller: &Endpoint, hosts: &[SocketAddr], carrier: Carrier) {
    let began = Instant::now();
    let is_warm = |&host: &SocketAddr| {
        caller.wait_for_ready().call(host, "warm", "").wait().is_ok()
            && (carrier == Carrier::Udp
                || [Lane::Express, Lane::Bulk].iter().all(|&lane| caller.has_fallen_back(host, lane)))
    };
    while !hosts.iter().all(is_warm) {
        assert!(began.elapsed() < PATIENCE, "the hosts were never reached");
    }
}

/// Panics if the case breaks a promise.
pub fn play(case: Case) -> Played {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let entered = runtime.enter();
    let declared = case.is_declared.then_some("get");
    let caller = builder()
        .idempotent(declared)
        .tcp_fallback(case.carrier == Carrier::Tcp)
        .bind("127.0.0.1:0")
        .unwrap();
    let [(first, first_listener), (second, second_listener)] =
        [(); 2].map(|()| Relay::bind(case.carrier, case.fault));
    let (script, hosts) = (Arc::new(Script::new(case, first.clone())), [first.address, second.address]);
    let [old, successor, other] =
        [(0, 0), (0, 1), (1, 0)].map(|place| server(&script, place, hosts[place.0]));
    first.open(first_listener, caller.address(), vec![old.address(), successor.address()]);
    second.open(second_listener, caller.address(), vec![other.address()]);
    drop(entered);

    let uses_both = matches!(case.target, Target::OwnerOrNext | Target::Backup);
    warm_up(&caller, &hosts[..1 + usize::from(uses_both)], case.carrier);
    let service = Service::new(hosts).unwrap();
    let mut keys = (0..).map(|number: u32| number.to_string());
    let owner =
        service.by_key(keys.find(|key| service.members_for(key, 1) == [hosts[0].to_string()]).unwrap());
    let (name, or_next) = (format!("localhost:{}", hosts[0].port()), owner.clone().or_next());
    let peer: &dyn ToPeer = match case.target {
        Target::Address | Target::Backup => &hosts[0],
        Target::Name => &name,
        Target::Owner => &owner,
        Target::OwnerOrNext => &or_next,
    };
    for _ in 0..if case.is_familiar { 3 } else { 0 } {
        _ = caller.with_metadata("earlier").call(peer, "get", "").wait();
    }

    let (page_bytes_before, has_ended) =
        (caller.stats().counters.page_bytes_received, AtomicBool::new(false));
    let caller = if case.must_succeed() { caller } else { caller.with_timeout(SHORT_TIMEOUT) };
    let stopwatch = Stopwatch::start();
    match case.moment {
        Moment::BeforeCall => first.strike(),
        Moment::InRequest => first.strike_after(Way::ToServer, script.part_of(&script.request)),
        _ => {}
    }
    let result = thread::scope(|scope| {
        if case.fault == Fault::Close {
            scope.spawn(|| close_once_struck(&first, &old, &has_ended));
        }
        let request = script.request.clone();
        let result = match case.target {
            Target::Backup => caller.call(hosts[0].or(hosts[1]), "get", request).wait().map(Vec::from),
            _ => {
                buffers::call(&caller, peer, request, (case.buffer, script.lengths[0].max(script.lengths[1])))
            }
        };
        has_ended.store(true, SeqCst);
        result
    });

    if case.must_succeed() {
        stopwatch.unless_stalled(SLACK, || assert!(result.is_ok(), "{:?}: {case:?}", result.as_ref().err()));
    }
    // A handler that starts late must be on the record too.
    [&caller, &old, &successor, &other].into_iter().for_each(Endpoint::close);
    script.judge(&result);
    let (runs, page_bytes) =
        (script.runs.lock().unwrap().len(), caller.stats().counters.page_bytes_received - page_bytes_before);
    Played { has_struck: first.has_struck(), has_succeeded: result.is_ok(), runs, page_bytes }
}

fn close_once_struck(relay: &Relay, server: &Endpoint, has_ended: &AtomicBool) {
    while !relay.has_struck() && !has_ended.load(SeqCst) {
        thread::sleep(Duration::from_micros(200));
    }
    server.close();
    relay.pass_to_successor();
}
