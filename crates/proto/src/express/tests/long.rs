//! Long messages beside bundles, with real bulk lanes (rules M2, O4 to O6, R5 and R8).

use bytes::Bytes;

use crate::handoff::{Leg, MessageId, Report, ToExpress};
use crate::tests::network::{ECHO, HOLD, MS, Network, US, address, on_time, payload};
use crate::units::Seq;
use crate::{Answer, Config, Failure, Fault, Method, NewCall, Outcome, Rate, Refusal};

const SINK: Method = Method(3);
const SHARD: usize = 8_000_000;

fn warm(config: Config) -> Network {
    let mut network = Network::with(2, Config { ..config });
    network.echo(0, 1, 10);
    network.executed.clear();
    network
}

fn respond(network: &mut Network, nth: usize, bytes: usize) {
    let id = network.executed[nth].1.id;
    network.hosts[1].express.answer(network.now, id, Answer::Response(payload(bytes).into()));
}

fn bulk_lanes_are_empty(network: &Network) -> bool {
    network.hosts.iter().all(|host| host.bulk.is_empty())
}

#[test]
fn a_long_response_holds_up_no_call_of_its_bundle_and_none_keeps_it_at_its_server() {
    let mut network = warm(Config::default());
    let calls = [(); 3].map(|()| network.call(0, 1, HOLD, Bytes::new()));
    network.run(MS);
    respond(&mut network, 1, SHARD);
    respond(&mut network, 2, 10);
    assert!(network.finish(calls[2]) == Ok(payload(10)) && !network.has_ended(calls[1]));
    assert!(network.finish(calls[1]) == Ok(payload(SHARD)));
    network.run(MS);
    assert!(bulk_lanes_are_empty(&network) && !network.has_ended(calls[0]) && network.cancelled.is_empty());
    respond(&mut network, 0, 20_000);
    assert!(network.finish(calls[0]) == Ok(payload(20_000)));
    network.assert_nothing_is_left();
}

#[test]
fn cancelling_one_long_response_stops_it_at_both_ends_and_spares_its_bundle() {
    let mut network = warm(Config::default());
    let [(cancelled, handle), (other, _)] =
        [(); 2].map(|()| network.start(0, network.new_call(1, HOLD, Bytes::new())));
    network.run(MS);
    respond(&mut network, 0, SHARD);
    network.run(MS);
    network.hosts[0].express.cancel(network.now, handle);
    network.run(MS);
    assert!(network.has_ended(cancelled) && bulk_lanes_are_empty(&network));
    assert_eq!(network.finish(cancelled), Err(Failure::Executed(Fault::Interrupted)));
    respond(&mut network, 1, 10);
    assert_eq!(network.finish(other), Ok(payload(10)));
    network.assert_nothing_is_left();
}

#[test]
fn a_push_that_is_cancelled_on_its_way_is_not_executed() {
    let mut network = warm(Config::default());
    let (call, handle) = network.start(0, network.new_call(1, SINK, payload(SHARD)));
    network.run(2 * MS);
    network.hosts[0].express.cancel(network.now, handle);
    assert_eq!(network.finish(call), Err(Failure::NotExecuted(Refusal::Cancelled)));
    assert!(network.executed.is_empty() && network.cancelled.is_empty());
    network.assert_nothing_is_left();
}

/// Rule S8. The watermark passes a long request only once it is whole.
#[test]
fn a_push_whose_server_restarts_midway_runs_once_at_the_successor() {
    let mut network = warm(Config::default());
    let call = network.call(0, 1, ECHO, payload(SHARD));
    network.run(2 * MS);
    assert!(network.hosts[1].bulk.counters().bulk_bytes_received > 0);
    network.restart(1);
    assert!(network.finish(call) == Ok(payload(SHARD)));
    assert_eq!(network.executed.len(), 1);
    network.assert_nothing_is_left();
}

/// Rule R8. The server has room for about 2,000.
#[test]
fn pushes_beyond_their_servers_window_wait_unsent_and_a_shorter_one_passes_them() {
    let mut network = warm(Config { memory_bytes: 128 << 20, ..Config::default() });
    let page = payload(100_000);
    let calls = Vec::from_iter((0..5_000).map(|_| network.call(0, 1, SINK, page.clone())));
    network.run(20 * MS);
    let (began, shorter) = (network.now, network.call(0, 1, SINK, payload(10_000)));
    assert!(network.finish(shorter).is_ok() && network.now - began < 5 * MS);
    assert!(network.hosts[0].express.counters().pushes_held > 2_000);
    assert!(calls.into_iter().all(|call| network.finish(call).is_ok()));
    network.assert_nothing_is_left();
}

/// Rule R5.
#[test]
fn a_silent_peer_gets_few_retries_however_many_bundles_wait_for_it() {
    let mut network = warm(Config::default());
    network.script = Box::new(|packet| if packet.to == address(1) { vec![] } else { on_time() });
    let calls =
        Vec::from_iter((0..25).map(|_| (network.call(0, 1, ECHO, payload(10)), network.run(20 * MS)).0));
    let retries = network.hosts[0].express.counters().retries_sent;
    assert!((5..15).contains(&retries), "{retries} retries");
    network.script = Box::new(|_| on_time());
    network.run(210 * MS);
    assert!(calls.into_iter().all(|call| network.has_ended(call) && network.finish(call).is_ok()));
    network.assert_nothing_is_left();
}

#[test]
fn outcomes_are_true_through_loss_copies_cancellations_deadlines_and_a_restart() {
    let mut seen = [0; 4];
    for seed in 0..200 {
        let (mut network, mut chance) = (warm(Config::default()), fastrand::Rng::with_seed(seed));
        let mut weather = chance.fork();
        network.port_rate = Rate::from_gbps(1.0);
        network.script = Box::new(move |_| match weather.u8(..30) {
            0 => vec![],
            1 => vec![US, 3 * MS],
            2 => vec![500 * US],
            _ => on_time(),
        });
        let (mut calls, restart_at) = (Vec::new(), chance.usize(..60));
        for nth in 0..30 {
            // Its length names the call.
            let bytes = [100, 8_170, 20_000, 300_000][chance.usize(..4)] + nth;
            let call = NewCall {
                timeout: [3, 20, 1_000][chance.usize(..3)] * MS,
                into: (chance.u8(..4) == 0).then(|| Box::new(vec![0_u8; chance.usize(..400_000)]) as _),
                idempotent: chance.u8(..4) == 0,
                ..network.new_call(1, ECHO, payload(bytes))
            };
            calls.push((bytes, call.idempotent, network.start(0, call)));
            network.run(chance.u32(..3) * chance.u32(..1_000) * US);
            if chance.u8(..4) == 0 {
                network.hosts[0].express.cancel(network.now, calls[chance.usize(..=nth)].2.1);
            }
            if nth == restart_at {
                network.restart(1);
            }
        }
        network.run(3_000 * MS);
        for (bytes, may_run_twice, (call, _)) in calls {
            let runs = network.executed.iter().filter(|(_, request)| request.body.len() == bytes);
            assert!(runs.clone().all(|(_, request)| request.body == payload(bytes)), "seed {seed}");
            let (runs, result) = (runs.count(), network.finish(call));
            let (kind, is_true) = match result.as_ref().map_err(Failure::outcome) {
                Ok(response) => (0, runs > 0 && *response == payload(bytes)),
                Err(Outcome::NotExecuted) => (1, runs == 0),
                Err(Outcome::Executed) => (2, runs > 0),
                Err(Outcome::Unknown) => (3, true),
            };
            assert!(is_true && (runs < 2 || may_run_twice), "seed {seed}: {runs} runs, {:?}", result.err());
            seen[kind] += 1;
        }
        network.assert_nothing_is_left();
    }
    assert!(seen.iter().all(|&calls| calls > 20), "{seen:?}");
}

#[test]
fn a_late_report_of_a_push_that_has_ended_says_nothing_of_the_push_before_it() {
    let mut network = warm(Config::default());
    let [(running, handle), (ended, _)] =
        [HOLD, ECHO].map(|method| network.start(0, network.new_call(1, method, payload(20_000))));
    assert!(network.finish(ended).is_ok());
    network.run(MS);
    network.hosts[0].express.cancel(network.now, handle);
    let held = network.executed.iter().find(|(_, request)| request.method == HOLD).unwrap().1.id;
    let id = MessageId { session: held.session, seq: Seq(held.seq.0 + 1), leg: Leg::Request };
    let late = ToExpress { peer: address(1), id, report: Report::CutShort };
    network.hosts[0].express.handle_handoff(network.now, late);
    assert_eq!(network.finish(running).unwrap_err().outcome(), Outcome::Unknown);
}
