//! Crosses the features of a call with each fault, which strikes after a chosen packet. Every run of the handler answers with other
//! bytes. Services, names, loans and TCP lie above the protocol, so `crates/lanebreak/tests/crossed` adds those on the real clock.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;

use super::network::*;
use crate::*;

/// With this much memory a page is at most 64 KiB long, so that a shard takes few packets.
const MEMORY_BYTES: usize = 1 << 20;
/// Of a short message, a page and a shard.
const LENGTHS: [Range<usize>; 3] = [10..4_000, 10_000..30_000, 70_000..100_000];

/// Memory that is not [plain](Buffer::is_plain), and lies in runs of 1,000 bytes.
pub struct OneRunAtATime(pub Vec<u8>);

impl Buffer for OneRunAtATime {
    fn capacity(&self) -> usize {
        self.0.len()
    }

    fn window(&mut self, range: Range<usize>) -> &mut [u8] {
        &mut self.0[range.start..range.end.min((range.start + 1).next_multiple_of(1_000))]
    }

    fn runs(&mut self) -> Vec<&mut [u8]> {
        Vec::new()
    }

    fn is_lent(&self) -> bool {
        true
    }

    fn is_plain(&self) -> bool {
        false
    }

    fn finish(self: Box<Self>, length: usize) -> Bytes {
        Box::new(self.0).finish(length)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Shape {
    NoBuffer,
    NoBufferButABackup,
    PlainBuffer,
    OtherBuffer,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    Restart,
    Replacement,
    Death,
    Outage,
}

#[derive(Clone, Copy, Debug)]
struct Case {
    shape: Shape,
    is_declared: bool,
    request_bytes: usize,
    /// Of the first run's response, and of later ones.
    response_bytes: [usize; 2],
    /// Whether the method has had responses like the first.
    is_familiar: bool,
    trouble: Trouble,
}

impl Case {
    /// So many seeds in a row give each mix of features once.
    const COUNT: u64 = 4 * 2 * 3 * 3 * 3 * 2 * 4;

    fn of(seed: u64) -> Self {
        use {Shape::*, Trouble::*};
        let (mut digits, mut generator) = (seed as usize, Rng::with_seed(seed));
        let mut pick = |choices: usize| {
            let digit = digits % choices;
            digits /= choices;
            digit
        };
        let [request_bytes, first, later] = [(); 3].map(|()| generator.usize(LENGTHS[pick(3)].clone()));
        Self {
            shape: [NoBuffer, NoBufferButABackup, PlainBuffer, OtherBuffer][pick(4)],
            is_declared: pick(2) == 0,
            request_bytes,
            response_bytes: [first, later],
            is_familiar: pick(2) == 0,
            trouble: [Restart, Replacement, Death, Outage][pick(4)],
        }
    }

    fn call(&self, network: &Network) -> NewCall {
        let memory = vec![0; self.response_bytes[0].max(self.response_bytes[1])];
        NewCall {
            idempotent: self.is_declared,
            backup: (self.shape == Shape::NoBufferButABackup).then(|| address(2)),
            into: match self.shape {
                Shape::PlainBuffer => Some(Box::new(memory)),
                Shape::OtherBuffer => Some(Box::new(OneRunAtATime(memory))),
                Shape::NoBuffer | Shape::NoBufferButABackup => None,
            },
            ..network.new_call(1, HOLD, payload(self.request_bytes))
        }
    }
}

/// A run of the handler: its host and its response.
type Run = (usize, Bytes);

/// Answers each request until `end`, or until it `is_done`.
fn serve(
    network: &mut Network,
    case: Case,
    runs: &mut Vec<Run>,
    end: Time,
    is_done: impl Fn(&Network) -> bool,
) {
    while network.now < end && !is_done(network) {
        network.run_until(end, |it| !it.executed.is_empty() || is_done(it));
        for (host, request) in std::mem::take(&mut network.executed) {
            assert!(request.body == payload(case.request_bytes), "a wrong request: {case:?}");
            let (nth, length) = (runs.len(), case.response_bytes[runs.len().min(1)]);
            let response = payload(length + nth).slice(nth..);
            network.hosts[host].express.answer(
                network.now,
                request.id,
                Answer::Response(response.clone().into()),
            );
            runs.push((host, response));
        }
    }
}

/// Has the trouble strike once so many `packets` have been sent, and loses all that the server has sent after those. Returns how many
/// packets had been sent when the call ended.
fn play(case: Case, packets: usize) -> usize {
    let mut network = Network::with(3, Config { memory_bytes: MEMORY_BYTES, ..Config::default() });
    (1..3).for_each(|host| network.echo(0, host, 20_000));
    network.executed.clear();
    if case.is_familiar {
        let call = network.call(0, 1, HOLD, Bytes::new());
        serve(&mut network, Case { request_bytes: 0, ..case }, &mut Vec::new(), Time::NEVER, |it| {
            it.has_ended(call)
        });
    }
    network.run(200 * MS);
    network.sent.clear();
    let mut count = 0;
    network.script = Box::new(move |packet| {
        count += 1;
        if count > packets && host_at(packet.from) == 1 { Vec::new() } else { on_time() }
    });
    let (mut runs, (call, _)) = (Vec::new(), network.start(0, case.call(&network)));
    serve(&mut network, case, &mut runs, Time::NEVER, |it| it.has_ended(call) || it.sent.len() > packets);
    network.script = Box::new(|_| on_time());
    match case.trouble {
        Trouble::Restart => network.restart(1),
        Trouble::Replacement => network.replace(1),
        Trouble::Death | Trouble::Outage => network.hosts[1].frozen = true,
    }
    let outage_ends_at = network.now + 300 * MS;
    serve(&mut network, case, &mut runs, outage_ends_at, |it| it.has_ended(call));
    network.hosts[1].frozen = case.trouble == Trouble::Death;
    serve(&mut network, case, &mut runs, Time::NEVER, |it| it.has_ended(call));
    let (sent, end) = (network.sent.len(), network.now + 100 * MS);
    serve(&mut network, case, &mut runs, end, |_| false);
    judge(case, packets, network.finish(call), &runs);
    sent
}

fn judge(case: Case, packets: usize, result: Result<Bytes, Failure>, runs: &[Run]) {
    let scene = format!("after {packets} packets of {case:?}");
    let has_backup = case.shape == Shape::NoBufferButABackup;
    let runs_on = |host| runs.iter().filter(|run| run.0 == host).count();
    assert!(
        case.is_declared || runs_on(1) <= 1 && runs_on(2) <= usize::from(has_backup),
        "it ran twice {scene}"
    );
    match result {
        Ok(response) => assert!(runs.iter().any(|run| run.1 == response), "no handler gave this {scene}"),
        Err(failure) => {
            assert!(failure.outcome() != Outcome::NotExecuted || runs.is_empty(), "{failure} {scene}");
            assert!(
                case.trouble != Trouble::Outage && !(has_backup && case.is_declared),
                "{failure} {scene}"
            );
        }
    }
}

/// Plays each case with no trouble, and then with it after the first few packets, the last few, and some that its seed draws.
fn play_seeds(seeds: impl Iterator<Item = u64>) {
    for seed in seeds {
        let (case, mut generator) = (Case::of(seed), Rng::with_seed(seed));
        let packets = play(case, usize::MAX);
        let drawn = [(); 3].map(|()| generator.usize(..packets));
        for moment in (0..packets).filter(|&nth| nth < 2 || nth + 3 >= packets || drawn.contains(&nth)) {
            play(case, moment);
        }
    }
}

#[test]
fn every_mix_of_features_outlasts_each_trouble_with_one_handlers_bytes() {
    play_seeds(0..Case::COUNT);
}

/// `FIRST_SEED` and `RUN_SECONDS` say where to begin and for how long to go on.
#[test]
#[ignore = "it takes as long as it is given"]
fn further_seeds_hold() {
    let number = |name| std::env::var(name).map_or(0, |text| text.parse().expect("it is a number"));
    let (first, began, time) =
        (number("FIRST_SEED"), std::time::Instant::now(), Duration::from_secs(number("RUN_SECONDS")));
    let mut played = 0;
    play_seeds(
        (first..).take_while(|&seed| seed == first || began.elapsed() < time).inspect(|_| played += 1),
    );
    println!("{played} seeds held");
}
