//! Suspects, calls that fail fast, and hedged calls.

use std::time::Duration;

use zerocopy::IntoBytes;

use super::network::*;
use crate::wire::kind;
use crate::*;

const UNREACHABLE: Failure = Failure::NotExecuted(Refusal::Unreachable);

fn suspects(network: &Network) -> Vec<usize> {
    network.hosts[0].express.suspects().map(host_at).collect()
}

fn fail_fast(network: &mut Network, to: usize) -> usize {
    network.start(0, NewCall { fail_fast: true, ..network.new_call(to, ECHO, payload(10)) }).0
}

/// From host 0 to host 1, with host 2 as the backup.
fn hedged(network: &mut Network, method: Method) -> (usize, CallHandle) {
    network.start(0, NewCall { backup: Some(address(2)), ..network.new_call(1, method, payload(10)) })
}

fn took(network: &mut Network, call: usize) -> (Result<bytes::Bytes, Failure>, Duration) {
    let began = network.now;
    (network.finish(call), network.ended_at(call) - began)
}

/// A silence counts from the first timeout, which takes 3 ms at most.
fn assert_is_refused_after((result, time): (Result<bytes::Bytes, Failure>, Duration), least: Duration) {
    assert!(
        result == Err(UNREACHABLE) && (least..=least + 3 * MS).contains(&time),
        "{result:?} after {time:?}"
    );
}

/// Three hosts that have met, of which the first has learned how long a hedged call takes.
fn warm() -> Network {
    let mut network = Network::new(3);
    network.echo(0, 1, 10);
    network.echo(0, 2, 10);
    for _ in 0..100 {
        let (call, _) = hedged(&mut network, ECHO);
        assert_eq!(network.finish(call), Ok(payload(10)));
    }
    assert_eq!(hedges(&network), 0);
    network.executed.clear();
    network
}

fn hedges(network: &Network) -> u64 {
    network.hosts[0].express.counters().hedges_sent
}

fn servers(network: &Network) -> Vec<usize> {
    network.executed.iter().map(|&(host, _)| host).collect()
}

/// Calls host 1 every 50 ms for this long.
fn keep_calling(network: &mut Network, span: Duration) {
    for _ in 0..span.as_millis() / 50 {
        fail_fast(network, 1);
        network.run(50 * MS);
    }
}

fn with_a_suspect() -> Network {
    let mut network = warm();
    network.hosts[1].frozen = true;
    keep_calling(&mut network, 3_000 * MS);
    network
}

/// Rules F1 and F2.
#[test]
fn a_peer_is_suspect_after_two_seconds_and_only_calls_that_ask_then_fail_fast() {
    let mut network = warm();
    network.hosts[1].frozen = true;
    keep_calling(&mut network, 1_950 * MS);
    assert_eq!(suspects(&network), [0; 0]);
    let waiting = fail_fast(&mut network, 1);
    assert_is_refused_after(took(&mut network, waiting), 50 * MS);
    assert_eq!(suspects(&network), [1]);

    let call = fail_fast(&mut network, 1);
    assert_eq!(took(&mut network, call), (Err(UNREACHABLE), Duration::ZERO));
    let patient = network.call(0, 1, ECHO, payload(10));
    network.run(1_000 * MS);
    network.hosts[1].frozen = false;
    assert_eq!(network.finish(patient), Ok(payload(10)));
    assert_eq!(suspects(&network), [0; 0]);
    network.assert_nothing_is_left();
}

/// Rule F1.
#[test]
fn a_time_in_which_the_caller_did_not_run_is_not_held_against_a_peer() {
    let mut network = warm();
    network.hosts[1].frozen = true;
    keep_calling(&mut network, 300 * MS);
    network.hosts[0].frozen = true;
    network.run(10_000 * MS);
    network.hosts[0].frozen = false;
    keep_calling(&mut network, 1_500 * MS);
    assert_eq!(suspects(&network), [0; 0]);
    keep_calling(&mut network, 300 * MS);
    assert_eq!(suspects(&network), [1]);
    network.assert_nothing_is_left();
}

/// Rule F1.
#[test]
fn a_peer_that_answers_only_after_its_calls_have_ended_is_not_suspect() {
    let mut network = warm();
    network.script = Box::new(|_| vec![15 * MS]);
    for _ in 0..100 {
        network.start(0, NewCall { timeout: 10 * MS, ..network.new_call(1, ECHO, payload(10)) });
        network.run(50 * MS);
        assert_eq!(suspects(&network), [0; 0]);
    }
    network.assert_nothing_is_left();
}

/// Rule F2.
#[test]
fn a_suspect_that_returns_is_served_within_a_second_even_if_nobody_calls_it_meanwhile() {
    for (idle, delay) in [(0, 0), (170, 0), (20_000, 0), (1_000, 30)] {
        let mut network = with_a_suspect();
        network.run(idle * MS);
        network.restart(1);
        network.script = Box::new(move |_| vec![delay * MS]);
        network.run(500 * MS);
        let call = fail_fast(&mut network, 1);
        assert_eq!(network.finish(call), Ok(payload(10)));
        network.assert_nothing_is_left();
    }
}

/// Rule F2.
#[test]
fn probes_keep_their_pace_however_many_calls_fail_and_stop_when_the_calls_have() {
    let mut network = with_a_suspect();
    network.sent.clear();
    for _ in 0..10_000 {
        fail_fast(&mut network, 1);
        network.run(MS);
    }
    assert!((95..=101).contains(&network.sent.len()), "{} packets in 10 s", network.sent.len());
    network.run(31_000 * MS);
    network.sent.clear();
    network.run(60_000 * MS);
    assert!(network.sent.is_empty() && suspects(&network).is_empty());
    network.assert_nothing_is_left();
}

/// Rule F2.
#[test]
fn dozens_of_suspects_get_no_more_probes_in_all_than_ten_do_and_hundreds_only_what_a_second_needs() {
    for (dead, most) in [(10, 1_040), (40, 1_040), (200, 5_000)] {
        let mut network = Network::new(1);
        for second in 0..15 {
            if second == 5 {
                network.sent.clear();
            }
            (10..10 + dead).for_each(|host| _ = fail_fast(&mut network, host));
            network.run(1_000 * MS);
        }
        assert!(network.sent.len() <= most, "{} packets in 10 s", network.sent.len());
        for host in 10..10 + dead {
            let probes = network.sent.iter().filter(|packet| packet.to == address(host)).count();
            assert!(probes >= 20, "one of {dead} got {probes} probes in 10 s");
        }
    }
}

/// Rule F2.
#[test]
fn a_suspect_that_returns_is_served_within_a_second_beside_hundreds_of_others() {
    for idle in (0..2_000).step_by(400) {
        let mut network = with_a_suspect();
        for _ in 0..4 {
            (10..250).for_each(|host| _ = fail_fast(&mut network, host));
            network.run(1_000 * MS);
        }
        network.run(idle * MS);
        assert_eq!(suspects(&network).len(), 241);
        network.restart(1);
        network.run(1_000 * MS);
        assert!(!network.hosts[0].express.suspects().any(|it| it == address(1)), "still suspect");
    }
}

/// Rules F2 and P2.
#[test]
fn a_suspect_that_returns_is_served_within_a_second_whichever_path_is_dead() {
    for (dead, idle) in Path::all().flat_map(|path| (0..1_000).step_by(100).map(move |idle| (path, idle))) {
        let mut network = with_a_suspect();
        network.script = Box::new(move |packet| if packet.path == dead { vec![] } else { on_time() });
        network.run(idle * MS);
        network.restart(1);
        network.run(700 * MS);
        assert_eq!(suspects(&network), [0; 0], "{dead:?} after {idle} ms");
    }
}

/// The longest that a suspect stays so after its return, beside 40 others, if nothing passes by the `dead` paths. The
/// returns are so many milliseconds apart.
fn slowest_return_beside_dozens(dead: &'static [usize], step_ms: usize) -> Duration {
    let times = (0..4_400).step_by(step_ms).map(|idle| {
        let mut network = with_a_suspect();
        network.script =
            Box::new(|packet| if dead.contains(&packet.path.index()) { vec![] } else { on_time() });
        for _ in 0..3 {
            (10..50).for_each(|host| _ = fail_fast(&mut network, host));
            network.run(1_000 * MS);
        }
        network.run((idle + 10) * MS);
        network.restart(1);
        let back_at = network.now;
        network.run_until(back_at + 5_000 * MS, |network| !suspects(network).contains(&1));
        network.now - back_at
    });
    times.max().unwrap()
}

/// Rules F2 and P2.
#[test]
fn a_suspect_that_returns_behind_two_dead_paths_is_served_within_a_second_beside_dozens_of_others() {
    for step_ms in [230, 400] {
        let slowest = slowest_return_beside_dozens(&[0], step_ms);
        assert!(slowest < 1_000 * MS, "CONTROL: one dead path is too many");
    }
    let pairs = [&[0, 1], &[0, 2], &[0, 3], &[0, 4], &[0, 5], &[0, 6], &[0, 7]];
    // These returns are in step with the probes.
    for dead in pairs {
        assert!(slowest_return_beside_dozens(dead, 400) < 1_000 * MS, "{dead:?}");
    }
    let slowest = pairs.into_iter().map(|dead| slowest_return_beside_dozens(dead, 230)).max().unwrap();
    lanebreak_test_support::expect_excess(
        "bug-one-of-many-suspects-returns-late",
        "ms",
        slowest.as_millis(),
        999..=1_300,
    );
}

/// Rule F3.
#[test]
fn a_wrong_key_is_reported_after_a_quarter_of_a_second() {
    let mut network = Network::new(2);
    network.hosts[1] = network.incarnate(key(2).into());
    let call = network.call(0, 1, ECHO, payload(10));
    let (result, time) = took(&mut network, call);
    assert_eq!(result, Err(Failure::NotExecuted(Refusal::KeyMismatch)));
    assert!((250 * MS..300 * MS).contains(&time), "{time:?}");
    network.assert_nothing_is_left();
}

/// Rule F3.
#[test]
fn forged_rejects_that_outrun_the_welcome_end_no_call() {
    outrun_by_rejects(100 * MS, 200);
}

/// Rule F3. The welcome takes longer than a call waits once it believes a reject.
#[test]
fn one_forged_reject_ends_no_call_however_far_the_server() {
    outrun_by_rejects(200 * MS, 1);
}

/// Makes a call, and forges so many `rejects` of its hello, a millisecond apart.
fn outrun_by_rejects(one_way: std::time::Duration, rejects: u32) {
    let mut network = Network::new(2);
    network.script = Box::new(move |_| vec![one_way]);
    let call = fail_fast(&mut network, 1);
    network.run(MS);
    let hello = network.sent[0].clone();
    let reject = wire::handshake::Reject {
        kind: kind::REJECT,
        version: VERSION,
        nonce: hello.bytes[2..18].try_into().unwrap(),
    };
    for nth in 0..rejects {
        let packet = Packet { from: hello.to, to: hello.from, bytes: reject.as_bytes().into(), ..hello };
        network.inject(packet, network.now + nth * MS);
    }
    network.run(190 * MS);
    assert_eq!(network.hosts[0].express.counters().dropped_stray, 0, "the forgeries must pass for rejects");
    assert_eq!(network.finish(call), Ok(payload(10)));
    network.assert_nothing_is_left();
}

/// Rules F4, F5 and F7.
#[test]
fn a_late_call_is_hedged_after_the_usual_time_and_the_loser_is_cancelled() {
    for winner in [0, 1] {
        let mut network = warm();
        let (call, _) = hedged(&mut network, HOLD);
        network.run(100 * US);
        assert_eq!(servers(&network), [1, 2]);
        let [won, lost] = [winner, 1 - winner].map(|nth| network.executed[nth].1.id);
        network.hosts[1 + winner].express.answer(network.now, won, Answer::Response(payload(3).into()));
        assert_eq!(network.finish(call), Ok(payload(3)));
        network.run(MS);
        assert_eq!(network.cancelled, [lost]);
        network.assert_nothing_is_left();
    }
}

/// Rule F7.
#[test]
fn an_error_from_one_leg_does_not_beat_the_success_of_the_other() {
    let mut network = warm();
    let (call, _) = hedged(&mut network, HOLD);
    network.run(MS);
    let [first, second] = [0, 1].map(|nth| network.executed[nth].1.id);
    network.hosts[2].express.answer(network.now, second, Answer::Error("no".into()));
    network.run(MS);
    network.hosts[1].express.answer(network.now, first, Answer::Response(payload(3).into()));
    assert_eq!(network.finish(call), Ok(payload(3)));
    network.assert_nothing_is_left();
}

/// Rule F7.
#[test]
fn a_pair_is_not_executed_only_if_both_legs_are_and_it_ends_in_time() {
    for (refusing, outcome) in
        [(&[1][..], Outcome::Unknown), (&[2], Outcome::Unknown), (&[1, 2], Outcome::NotExecuted)]
    {
        let mut network = warm();
        refusing.iter().for_each(|&host| network.hosts[host].express.drain());
        let (call, _) = hedged(&mut network, HOLD);
        let (result, time) = took(&mut network, call);
        assert_eq!(result.unwrap_err().outcome(), outcome);
        assert!(time <= MAX_TIMEOUT);
        network.assert_nothing_is_left();
    }
}

/// Rule F4.
#[test]
fn a_handlers_own_error_is_not_hedged_and_nor_is_a_call_to_its_own_backup() {
    let mut network = Network::new(3);
    let (call, _) = hedged(&mut network, HOLD);
    network.run(MS);
    network.hosts[1].express.answer(network.now, network.executed[0].1.id, Answer::Error("no".into()));
    assert_eq!(network.finish(call).unwrap_err().outcome(), Outcome::Executed);
    network.start(0, NewCall { backup: Some(address(1)), ..network.new_call(1, HOLD, payload(10)) });
    network.run(2_000 * MS);
    assert_eq!(servers(&network), [1, 1]);
    network.assert_nothing_is_left();
}

/// Rule F7.
#[test]
fn cancelling_a_pair_cancels_what_has_started_and_starts_nothing() {
    for (after, legs) in [(Duration::ZERO, 1), (MS, 2)] {
        let mut network = warm();
        let (_, handle) = hedged(&mut network, HOLD);
        network.run(after);
        network.hosts[0].express.cancel(network.now, handle);
        network.run(100 * MS);
        assert_eq!((network.executed.len(), network.cancelled.len()), (legs, legs));
        network.assert_nothing_is_left();
    }
}

#[test]
fn closing_ends_a_pair_and_starts_nothing() {
    for (after, legs) in [(Duration::ZERO, 0), (MS, 1)] {
        let mut network = warm();
        let (call, _) = hedged(&mut network, HOLD);
        network.run(after);
        network.hosts[0].express.close(network.now);
        assert_eq!(took(&mut network, call), (Err(Failure::Unknown(Doubt::Closed)), Duration::ZERO));
        assert_eq!(hedges(&network), legs);
    }
}

/// Rule F6.
#[test]
fn a_server_that_is_slow_or_overloaded_draws_few_hedges() {
    for is_overloaded in [false, true] {
        let mut network = warm();
        for _ in 0..1_000 {
            hedged(&mut network, HOLD);
            network.run(100 * US);
            let &(host, Request { id, .. }) = network.executed.last().unwrap();
            if is_overloaded {
                let verdict = Answer::Verdict(Verdict::Overloaded { retry_after: MS });
                network.hosts[host].express.answer(network.now, id, verdict);
            }
        }
        network.run(2_000 * MS);
        assert!((40..=55).contains(&hedges(&network)), "{} hedges", hedges(&network));
        network.assert_nothing_is_left();
    }
}

/// Rules F7 and S3. The goodbye makes the first leg end as if its server were unreachable.
#[test]
fn a_call_that_crossed_a_goodbye_goes_to_its_backup_at_once_unless_its_caller_has_closed() {
    for closes in [false, true] {
        let mut network = Network::new(3);
        network.echo(0, 1, 10);
        network.echo(0, 2, 10);
        let (call, _) = hedged(&mut network, ECHO);
        network.hosts[1].express.close(network.now);
        network.run(Duration::ZERO);
        network.hosts[1].frozen = true;
        if closes {
            network.hosts[0].express.close(network.now);
        }
        network.run(MS);
        assert_eq!(network.hosts[0].express.unfinished_calls(), 0);
        assert_eq!(network.finish(call).err(), closes.then_some(Failure::Unknown(Doubt::Closed)));
        assert_eq!(network.executed.len(), if closes { 2 } else { 3 });
    }
}

/// Rule F6.
#[test]
fn every_call_is_hedged_away_from_a_server_that_is_dead_or_restarts() {
    let mut network = warm();
    network.hosts[1].frozen = true;
    let mut calls = Vec::new();
    for nth in 0..8_000 {
        // It returns after 3 s, and later restarts with no time away.
        if nth == 6_000 || nth == 7_000 {
            network.restart(1);
        }
        calls.push((network.now, hedged(&mut network, ECHO).0));
        network.run(500 * US);
        network.executed.clear();
    }
    let slow = calls.into_iter().filter(|&(began, call)| {
        assert_eq!(network.finish(call), Ok(payload(10)));
        network.ended_at(call) - began > 200 * US
    });
    assert!(slow.count() < 10);
    assert!(hedges(&network) < 6_200, "{} hedges", hedges(&network));
    network.assert_nothing_is_left();
}

#[test]
fn a_movable_call_soon_ends_if_its_peer_is_silent_and_such_calls_alone_find_that_it_is_back() {
    let mut network = Network::new(2);
    let movable = |network: &mut Network| {
        let (call, _) = network.start(0, NewCall { movable: true, ..network.new_call(1, ECHO, payload(10)) });
        took(network, call)
    };
    network.hosts[1].frozen = true;
    assert_is_refused_after(movable(&mut network), 100 * MS);
    network.run(1_000 * MS);
    network.hosts[1].frozen = false;
    assert_eq!(movable(&mut network), (Err(UNREACHABLE), Duration::ZERO));
    network.run(MS);
    assert_eq!(movable(&mut network).0, Ok(payload(10)));
    assert_eq!(servers(&network), [1]);
    network.assert_nothing_is_left();
}

/// Rule F1. A slow call's request times out long after it left, but its peer has answered others meanwhile.
#[test]
fn a_peers_silence_counts_from_its_latest_answer() {
    let mut network = Network::new(2);
    network.script = Box::new(|_| vec![30 * MS]);
    (0..20).for_each(|_| network.echo(0, 1, 10));
    let mut calls = Vec::new();
    for ms in 0..1_000 {
        if ms % 51 == 0 {
            network.call(0, 1, HOLD, payload(10));
        }
        // These come in bursts, so some begin between a timeout and the next answer.
        if ms % 35 < 25 {
            calls.push(
                network.start(0, NewCall { movable: true, ..network.new_call(1, ECHO, payload(10)) }).0,
            );
        }
        network.run(MS);
    }
    assert_eq!(calls.into_iter().filter(|&call| network.finish(call).is_err()).count(), 0);
}

/// Rule F2. The step is wider than its peer's window, so most of it is still in the backlog when the silence begins.
#[test]
fn movable_calls_that_wait_for_a_silent_peers_window_soon_end() {
    for says_goodbye in [false, true] {
        let mut network = Network::new(2);
        network.echo(0, 1, 10);
        if says_goodbye {
            network.hosts[1].express.close(network.now);
            network.run(MS);
        }
        network.hosts[1].frozen = true;
        let movable = |_| NewCall { movable: true, ..network.new_call(1, ECHO, payload(10)) };
        let calls = network.start_step(0, (0..4_000).map(movable).collect());
        let began = network.now;
        let refused = Vec::from_iter(
            calls
                .into_iter()
                .filter(|&call| network.finish(call).unwrap_err().outcome() == Outcome::NotExecuted),
        );
        let took = refused.iter().map(|&call| network.ended_at(call) - began).max().unwrap();
        assert!(refused.len() > 2_000 && took < 500 * MS, "{} ended within {took:?}", refused.len());
        network.assert_nothing_is_left();
    }
}
