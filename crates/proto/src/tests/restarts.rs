//! When a session is trusted with a new call (rules S3 and S5).

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use lanebreak_test_support::expect_failure;

use super::network::*;
use crate::wire::kind;
use crate::*;

/// Stamps come round after 4.3 s. The caller is not told how long the answer lay in its socket.
#[test]
fn a_restart_costs_no_call_of_a_caller_that_was_paused_with_an_answer_in_its_socket() {
    for pause in (1_100..10_000).step_by(100).map(Duration::from_millis) {
        let mut network = Network::new(2);
        network.echo(0, 1, 10);
        network.call(0, 1, ECHO, payload(10));
        network.run(Duration::ZERO);
        network.hosts[0].frozen = true;
        network.run(MS);
        network.restart(1);
        network.run(pause);
        network.hosts[0].frozen = false;
        let answer = network.sent.last().unwrap();
        assert_eq!(answer.bytes[0], kind::FROM_SERVER);
        network.hosts[0].express.handle_packet(network.now, answer.from, answer.to, &answer.bytes);
        network.run(MS);
        let call = network.call(0, 1, ECHO, payload(10));
        assert_eq!(network.finish(call), Ok(payload(10)), "after {pause:?}");
    }
}

/// A reset has priority 7 and a response of over 2,048 bytes has 6, so the reset passes it wherever there is a queue.
#[test]
fn a_goodbye_that_passes_a_response_still_spares_the_next_call() {
    let mut network = Network::new(2);
    let last = network.call(0, 1, HOLD, payload(10));
    network.run(60 * US);
    network.script = Box::new(|packet| vec![20 * US * u32::from(packet.bytes[0] == kind::FROM_SERVER)]);
    let (server, id) = (&mut network.hosts[1].express, network.executed[0].1.id);
    server.answer(network.now, id, Answer::Response(payload(4_000).into()));
    server.close(network.now);
    network.run(Duration::ZERO);
    network.hosts[1].frozen = true;
    assert!(network.finish(last).is_ok());
    network.run(100 * MS);
    network.restart(1);
    network.echo(0, 1, 10);
}

/// Rule S3.
#[test]
fn a_goodbye_that_is_lost_once_still_spares_the_next_call() {
    let mut network = Network::new(2);
    network.echo(0, 1, 10);
    let mut is_first = true;
    network.script =
        Box::new(
            move |packet| {
                if !packet.is_callers && std::mem::take(&mut is_first) { vec![] } else { on_time() }
            },
        );
    network.hosts[1].express.close(network.now);
    network.run(100 * MS);
    network.restart(1);
    let call = network.call(0, 1, ECHO, payload(10));
    assert_eq!(network.finish(call), Ok(payload(10)));
}

/// Rule S3.
#[test]
fn any_one_packet_of_a_goodbye_spares_the_next_call() {
    for spared in 0..4 {
        let (mut network, mut count) = (Network::new(2), 0..);
        network.echo(0, 1, 10);
        network.script = Box::new(move |_| if count.next() == Some(spared) { on_time() } else { vec![] });
        close(&mut network);
        network.run(100 * MS);
        network.script = Box::new(|_| on_time());
        network.restart(1);
        network.echo(0, 1, 10);
    }
}

/// Rule S3.
#[test]
fn a_call_that_crosses_a_goodbye_is_not_executed_whichever_one_packet_of_it_is_lost() {
    for lost in 0..4 {
        let (mut network, mut count) = (Network::new(2), 0..);
        network.echo(0, 1, 10);
        network.script =
            Box::new(
                move |packet| {
                    if packet.to == address(0) && count.next() == Some(lost) { vec![] } else { on_time() }
                },
            );
        let crossing = network.call(0, 1, ECHO, payload(10));
        close(&mut network);
        assert_eq!(network.finish(crossing).unwrap_err().outcome(), Outcome::NotExecuted, "packet {lost}");
    }
}

/// Rule S3.
#[test]
fn each_of_hundreds_of_callers_gets_three_closeds_in_packets_of_their_own() {
    let mut network = Network::new(201);
    (2..201).for_each(|caller| network.echo(caller, 1, 10));
    network.sent.clear();
    close(&mut network);
    for caller in 2..201 {
        let kinds = network.sent.iter().filter(|it| it.to == address(caller)).map(|it| it.bytes[0]);
        assert_eq!(Vec::from_iter(kinds), [kind::FROM_SERVER; 3]);
    }
}

/// Rule D1. The successor is up for the call's last 100 ms. Its grants come too late, and its frames take 5 ms.
#[test]
fn a_long_request_that_waited_for_a_successor_is_withdrawn_as_early_as_any_other() {
    let mut network = Network::new(2);
    network.echo(0, 1, 10);
    close(&mut network);
    network.run(100 * MS);
    network.restart(1);
    network.hosts[1].frozen = true;
    let call = network.call(0, 1, ECHO, payload(35_000));
    network.run(1_800 * MS);
    network.hosts[1].frozen = false;
    network.loses_relayed = true;
    network.script = Box::new(|packet| match packet.bytes[0] {
        kind::FROM_SERVER => vec![5 * MS],
        kind::GRANT => vec![100 * MS],
        _ => on_time(),
    });
    assert_eq!(network.finish(call), Err(Failure::NotExecuted(Refusal::Expired)));
    assert_eq!(network.hosts[1].express.sessions(), 1, "CONTROL: the call never left");
}

/// Rule S3.
#[test]
fn a_goodbye_that_is_lost_altogether_still_spares_the_next_call() {
    let mut network = Network::new(2);
    network.echo(0, 1, 10);
    network.script = Box::new(|_| vec![]);
    close(&mut network);
    network.run(100 * MS);
    network.script = Box::new(|_| on_time());
    network.restart(1);
    let call = network.call(0, 1, ECHO, payload(10));
    assert_eq!(network.finish(call), Ok(payload(10)));
}

/// Host 1 says its goodbyes, and then reads nothing more.
fn close(network: &mut Network) {
    network.hosts[1].express.close(network.now);
    if let Some(until) = network.hosts[1].express.lingers_until() {
        network.run_until(until, |network| network.hosts[1].express.lingers_until().is_none());
    }
    network.run(Duration::ZERO);
    network.hosts[1].frozen = true;
}

/// Rule S3. The first call has reached its handler.
#[test]
fn a_call_that_crosses_a_goodbye_is_not_executed_and_the_one_before_it_is_unknown() {
    for (has_successor, length) in [(false, 10), (true, 10), (true, 100_000)] {
        let mut network = Network::new(2);
        let running = network.call(0, 1, HOLD, payload(10));
        network.run(MS);
        let crossing = network.call(0, 1, ECHO, payload(length));
        close(&mut network);
        network.run(100 * MS);
        if has_successor {
            network.restart(1);
        }
        assert_eq!(network.finish(crossing), Err(Failure::NotExecuted(Refusal::Unreachable)));
        assert_eq!(network.finish(running).unwrap_err().outcome(), Outcome::Unknown);
        assert_eq!(network.executed.len(), 1);
    }
}

/// Rule S3. The session has been idle, and a welcome has just made its caller trust it again.
#[test]
fn a_caller_that_has_only_just_checked_its_session_is_told_goodbye_too() {
    for gap in [Duration::ZERO, 100 * MS] {
        let mut network = Network::new(2);
        network.echo(0, 1, 10);
        network.run(5_000 * MS);
        let check = network.call(0, 1, ECHO, payload(10));
        network.run_until(network.now + MS, |network| {
            network.hosts[0].express.counters().sessions_confirmed == 1
        });
        close(&mut network);
        network.run(gap);
        let next = network.call(0, 1, ECHO, payload(10));
        network.run(100 * MS);
        network.restart(1);
        assert_eq!(network.finish(check), Err(Failure::NotExecuted(Refusal::Unreachable)));
        assert!(!network.finish(next).is_err_and(|failure| failure.outcome() != Outcome::NotExecuted));
    }
}

/// Rules S3 and K7.
#[test]
fn a_sessions_first_call_that_crosses_a_goodbye_is_not_executed() {
    // Any one packet may be lost, or none.
    for (lost, length) in (0..6).flat_map(|lost| [10, 100_000].map(|length| (lost, length))) {
        let (mut network, mut count) = (Network::new(2), 1..);
        let first = network.call(0, 1, ECHO, payload(length));
        network.run_until(network.now + MS, |network| network.hosts[0].express.sessions() == 1);
        network.script = Box::new(move |_| if count.next() == Some(lost) { vec![] } else { on_time() });
        close(&mut network);
        network.run(10 * MS);
        assert!(network.has_ended(first), "packet {lost}");
        assert_eq!(network.finish(first).unwrap_err().outcome(), Outcome::NotExecuted);
    }
}

/// Rules S3 and K7.
#[test]
fn a_replayed_hello_earns_no_goodbye_and_holds_a_close_for_only_a_moment() {
    for (age, limit) in [(MS, 250 * MS), (2_000 * MS, Duration::ZERO)] {
        let mut network = Network::new(3);
        network.echo(0, 1, 10);
        network.restart(1);
        network.inject(Packet { from: address(2), ..network.sent[0].clone() }, network.now);
        network.run(age);
        let began = network.now;
        close(&mut network);
        assert!(network.now - began <= limit);
        let kinds = network.sent.iter().filter(|it| it.to == address(2)).map(|it| it.bytes[0]);
        assert_eq!(Vec::from_iter(kinds), [kind::WELCOME]);
    }
}

/// A long request has waited until about 80 ms are left. Its successor's frames are then 100 ms late, and so are all packets of
/// the kind `late`. Returns how the call ends.
fn wait_for_a_slow_successor(network: &mut Network, late: u8) -> Outcome {
    network.echo(0, 1, 10);
    close(network);
    network.run(100 * MS);
    network.restart(1);
    network.hosts[1].frozen = true;
    let call = network.call(0, 1, ECHO, payload(35_000));
    network.run(1_800 * MS);
    network.hosts[1].frozen = false;
    network.script = Box::new(move |packet| match packet.bytes[0] {
        // These are the first grants, which the express lane carries.
        kind::FROM_SERVER if late != kind::GRANT && packet.bytes.len() > 2 * GRANT_BYTES => on_time(),
        it if it == kind::FROM_SERVER || it == late => vec![100 * MS],
        _ => on_time(),
    });
    network.finish(call).unwrap_err().outcome()
}

/// Rules D1 and O4.
#[test]
fn a_long_request_that_waited_for_a_successor_and_got_no_grant_is_not_executed() {
    let mut network = Network::new(2);
    let outcome = wait_for_a_slow_successor(&mut network, kind::GRANT);
    assert!(network.sent.iter().all(|packet| packet.bytes[0] != kind::DATA), "a chunk has left");
    assert_eq!(outcome, Outcome::NotExecuted);
}

/// Its caller cannot tell this from a call that ran.
#[test]
fn a_long_request_that_waited_for_a_successor_and_whose_chunks_are_late_is_not_executed() {
    expect_failure("bug-a-call-that-waited-for-a-successor-ends-unknown", "Unknown", || {
        assert_eq!(wait_for_a_slow_successor(&mut Network::new(2), kind::DATA), Outcome::NotExecuted);
    });
}

/// Rule O4. It gets no grant, and the round trip brings the verdict too late. Returns how the call ends, if its
/// server stands still from `alive_ms` on.
fn run_out_of_time_in_a_long_request(rtt: Duration, timeout_ms: u32, alive_ms: u32) -> Failure {
    let mut network = Network::new(2);
    network.loses_relayed = true;
    network.script =
        Box::new(move |packet| if packet.bytes[0] == kind::GRANT { vec![] } else { vec![rtt / 2] });
    (0..10).for_each(|_| network.echo(0, 1, 10));
    let call = NewCall { timeout: timeout_ms * MS, ..network.new_call(1, ECHO, payload(100_000)) };
    let (call, _) = network.start(0, call);
    network.run(alive_ms * MS);
    network.hosts[1].frozen = true;
    network.finish(call).unwrap_err()
}

#[test]
fn a_long_request_that_runs_out_of_time_blames_its_server_only_if_that_is_silent() {
    for timeout_ms in (500..1_000).step_by(30) {
        let end = |alive_ms| run_out_of_time_in_a_long_request(20 * MS, timeout_ms, alive_ms);
        assert_eq!(end(timeout_ms), Failure::NotExecuted(Refusal::Expired), "of {timeout_ms} ms");
        assert_eq!(end(0), Failure::NotExecuted(Refusal::Unreachable), "of {timeout_ms} ms");
        assert_eq!(end(timeout_ms - 300), Failure::NotExecuted(Refusal::Unreachable), "of {timeout_ms} ms");
    }
}

#[test]
fn a_long_request_that_runs_out_of_time_does_not_blame_a_server_that_is_far_away() {
    for rtt in [50, 80, 100, 150, 200, 280].map(|ms| ms * MS) {
        for timeout_ms in (300..1_900).step_by(37) {
            let end = |alive_ms| run_out_of_time_in_a_long_request(rtt, timeout_ms, alive_ms);
            assert_eq!(end(timeout_ms), Failure::NotExecuted(Refusal::Expired), "{rtt:?}, {timeout_ms} ms");
            assert_eq!(end(0), Failure::NotExecuted(Refusal::Unreachable), "{rtt:?}, {timeout_ms} ms");
        }
    }
}

/// Rule O4. No frame of the server's arrives, so only the caller can say it. The calls are cancelled or run out of time at any
/// point of their requests, whose packets are lost, repeated and reordered.
#[test]
fn no_long_request_that_its_caller_calls_not_executed_has_run() {
    let (mut cut_short, mut ran) = (0, 0);
    for seed in 0..200 {
        let (mut network, mut random) = (Network::new(2), fastrand::Rng::with_seed(seed));
        // This opens the bulk lane's flow.
        network.echo(0, 1, 8_500);
        let mut fates = random.fork();
        network.script = Box::new(move |packet| match packet.bytes[0] {
            kind::FROM_SERVER | kind::DONE => vec![],
            _ => (0..[0, 1, 1, 1, 1, 1, 1, 2][fates.usize(..8)]).map(|_| fates.u32(..1_000) * US).collect(),
        });
        let mut calls = Vec::new();
        for nth in 0..10 {
            // Its length tells it from the others.
            let length = [9_000, 30_000, 200_000][random.usize(..3)] + nth;
            let timeout = [random.u32(1..20) * MS, MAX_TIMEOUT][random.usize(..2)];
            let (call, id) =
                network.start(0, NewCall { timeout, ..network.new_call(1, ECHO, payload(length)) });
            network.run(random.u32(..5_000) * US);
            if timeout == MAX_TIMEOUT {
                network.hosts[0].express.cancel(network.now, id);
            }
            calls.push((call, length));
        }
        network.run(2_000 * MS);
        for (call, length) in calls {
            let runs = network.executed.iter().filter(|(_, request)| request.body.len() == length).count();
            let failure = network.finish(call).unwrap_err();
            let is_denied = failure.outcome() == Outcome::NotExecuted;
            assert!(runs <= usize::from(!is_denied), "seed {seed}: {length} bytes ran {runs} times");
            cut_short += usize::from(failure == Failure::NotExecuted(Refusal::Unreachable));
            ran += runs;
        }
    }
    assert!(cut_short > 100 && ran > 100, "CONTROL: {cut_short} were cut short, and {ran} ran");
}

/// Rules S3 and O5. Calls of every kind are lost, repeated and reordered around a close.
#[test]
fn no_call_that_a_goodbye_calls_not_executed_has_run() {
    for seed in 0..200 {
        let (mut network, mut random) = (Network::new(2), fastrand::Rng::with_seed(seed));
        network.echo(0, 1, 1);
        let mut fates = random.fork();
        network.script = Box::new(move |_| {
            (0..[0, 1, 1, 1, 2][fates.usize(..5)]).map(|_| fates.u32(..3_000) * US).collect()
        });
        let (closes_at, mut calls) = (random.usize(..30), Vec::new());
        for nth in 0..30 {
            if nth == closes_at {
                network.hosts[1].express.close(network.now);
                network.run(Duration::ZERO);
                // It goes on reading, but its refusals never leave.
                network.hosts[1].cannot_send = true;
            }
            // Its length tells it from the others.
            let length = [10, 5_000, 30_000][random.usize(..3)] + nth;
            let call = NewCall {
                one_way: random.bool(),
                timeout: [2 * MS, MAX_TIMEOUT][random.usize(..2)],
                ..network.new_call(1, [ECHO, HOLD][random.usize(..2)], payload(length))
            };
            calls.push((network.start(0, call).0, length));
            network.run(random.u32(..500) * US);
        }
        network.run(10 * MS);
        if random.bool() {
            network.restart(1);
        }
        network.run(2_000 * MS);
        for (call, length) in calls {
            let runs = network.executed.iter().filter(|(_, request)| request.body.len() == length).count();
            let is_denied = network.finish(call).is_err_and(|it| it.outcome() == Outcome::NotExecuted);
            assert!(runs <= usize::from(!is_denied), "seed {seed}: {length} bytes ran {runs} times");
        }
    }
}

/// Rule S3. The request is held until the goodbye has left, and the refusal is lost.
#[test]
fn a_server_that_has_said_goodbye_runs_no_call_that_it_had_not_heard_of() {
    let mut network = Network::new(2);
    network.echo(0, 1, 10);
    let crossing = network.call(0, 1, ECHO, payload(10));
    network.hosts[1].express.close(network.now);
    network.run(Duration::ZERO);
    network.script = Box::new(|packet| if packet.to == address(0) { vec![] } else { on_time() });
    assert_eq!(network.finish(crossing).unwrap_err().outcome(), Outcome::NotExecuted);
    assert_eq!(network.executed.len(), 1);
}

/// The welcome is from before the restart, and reaches the caller only after the second call has begun.
#[test]
fn a_late_welcome_lets_only_the_calls_leave_that_began_soon_after_its_hello() {
    let mut network = Network::new(2);
    network.script = Box::new(|packet| vec![1_200 * MS * u32::from(packet.bytes[0] == kind::WELCOME)]);
    network.call(0, 1, ECHO, payload(10));
    network.run(MS);
    network.restart(1);
    network.run(1_199 * MS);
    network.script = Box::new(|_| on_time());
    network.echo(0, 1, 10);
}

/// Both servers lie behind a queue, for which calls to the first keep waiting.
#[test]
fn a_restart_costs_no_call_to_a_server_behind_the_callers_bottleneck() {
    assert_no_call_is_lost_behind_a_bottleneck(Network::restart);
}

/// The same where the successor finds no watermarks, as in a new container.
#[test]
fn a_replacement_costs_no_call_to_a_server_behind_the_callers_bottleneck() {
    assert_no_call_is_lost_behind_a_bottleneck(Network::replace);
}

fn assert_no_call_is_lost_behind_a_bottleneck(succeed: fn(&mut Network, usize)) {
    for (one_way, gap) in [40, 60, 90].into_iter().flat_map(|ms| [10, 20, 30].map(|gap| (ms * MS, gap))) {
        let mut network = Network::new(3);
        network.echo(0, 1, 10);
        network.echo(0, 2, 10);
        network.script = Box::new(move |_| vec![one_way]);
        network.echo(0, 2, 10);
        network.run(300 * MS);
        succeed(&mut network, 2);
        let mut calls = Vec::new();
        for tick in 0..3_000 / gap {
            network.call(0, 1, ECHO, payload(10));
            calls.extend((tick == 1_050 / gap).then(|| network.call(0, 2, ECHO, payload(10))));
            network.run(gap * MS);
        }
        assert_ne!(network.finish(calls[0]), Err(Failure::Unknown(Doubt::SessionLost)));
    }
}

/// The same, where the caller's calls go to many servers in turn, so that most of them find their sessions lapsed.
#[test]
fn a_restart_costs_no_call_of_a_congested_caller_that_seldom_calls_any_one_server() {
    assert_restarts_cost_no_call([60, 90]);
}

/// The same behind a delay that makes calls wait for the shared window.
#[test]
fn a_restart_costs_no_call_of_such_a_caller_while_its_calls_wait() {
    assert_restarts_cost_no_call([200, 300]);
}

fn assert_restarts_cost_no_call(one_way_ms: [u32; 2]) {
    const SERVERS: usize = 200;
    for (one_way, gap) in one_way_ms.into_iter().flat_map(|ms| [10, 20].map(|gap| (ms * MS, gap * MS))) {
        let mut network = Network::new(1 + SERVERS);
        (1..=SERVERS).for_each(|server| network.echo(0, server, 10));
        network.script = Box::new(move |_| vec![one_way]);
        let mut calls = Vec::new();
        for nth in 0..3 * SERVERS {
            calls.push(network.call(0, 1 + nth % SERVERS, ECHO, payload(10)));
            network.run(gap);
            // Its next call is over a second away, and its last has long been answered.
            if nth % 10 == 0 {
                network.restart(1 + (nth + SERVERS * 3 / 5) % SERVERS);
            }
        }
        for call in calls {
            assert_ne!(network.finish(call), Err(Failure::Unknown(Doubt::SessionLost)));
        }
    }
}

/// Rule S3.
#[test]
fn a_call_that_crosses_a_goodbye_ends_as_soon_as_that_arrives() {
    let mut network = Network::new(2);
    network.echo(0, 1, 10);
    let crossing = network.call(0, 1, ECHO, payload(10));
    close(&mut network);
    network.run(50 * US);
    assert!(network.has_ended(crossing));
}

/// Rule S3.
#[test]
fn a_goodbye_speaks_for_a_refusal_that_was_lost_during_the_drain() {
    let mut network = Network::new(2);
    network.echo(0, 1, 10);
    network.hosts[1].express.drain();
    network.script = Box::new(|packet| if packet.is_callers { on_time() } else { vec![] });
    let refused = network.call(0, 1, ECHO, payload(10));
    network.run(MS);
    network.script = Box::new(|_| on_time());
    close(&mut network);
    assert_eq!(network.finish(refused).unwrap_err().outcome(), Outcome::NotExecuted);
}

/// How long host 1 takes to drain.
fn drain(network: &mut Network) -> Duration {
    let began = network.now;
    network.hosts[1].express.drain();
    network.run_until(began + 5_000 * MS, |network| network.hosts[1].express.unfinished_requests() == 0);
    network.now - began
}

/// Rule S9.
#[test]
fn a_drain_lasts_until_an_answer_has_got_through_however_long_nothing_does() {
    for outage in [0, 300, 1_500].map(|ms| ms * MS) {
        let mut network = Network::new(2);
        let call = network.call(0, 1, HOLD, payload(10));
        network.run(MS);
        network.script = Box::new(|_| vec![]);
        let (server, id) = (&mut network.hosts[1].express, network.executed[0].1.id);
        server.answer(network.now, id, Answer::Response(payload(1_000).into()));
        server.drain();
        network.run(outage);
        network.script = Box::new(|_| on_time());
        assert!(drain(&mut network) < 300 * MS);
        close(&mut network);
        assert_eq!(network.finish(call), Ok(payload(1_000)), "after {outage:?}");
    }
}

/// Rule S9.
#[test]
fn a_drain_waits_for_a_dead_caller_until_its_deadline_and_not_for_one_that_has_closed() {
    for closes in [false, true] {
        let mut network = Network::new(2);
        network.echo(0, 1, 10);
        if closes {
            network.hosts[0].express.close(network.now);
        }
        network.run(MS);
        network.hosts[0].frozen = true;
        let limits = if closes { Duration::ZERO..MS } else { 1_800 * MS..2_000 * MS };
        assert!(limits.contains(&drain(&mut network)));
    }
}

/// Rule S9.
#[test]
fn calls_that_a_drain_refuses_do_not_prolong_it() {
    let mut network = Network::new(2);
    network.echo(0, 1, 10);
    network.hosts[1].express.drain();
    network.call(0, 1, ECHO, payload(10));
    network.run(MS);
    assert_eq!(drain(&mut network), Duration::ZERO);
}

/// A caller overloads its link with calls to eight peers. Then it calls so many `idle` ones, of which the last has been replaced
/// by a server without its watermarks.
fn call_a_replaced_server_amid_congestion(idle: usize) {
    const BUSY: usize = 8;
    for (spacing_us, gap_us) in [(500, 900), (500, 500), (1_000, 1_800), (1_000, 1_000)] {
        let mut network = Network::new(1 + BUSY + idle);
        for peer in 1..=BUSY + idle {
            network.echo(0, peer, 10);
        }
        network.replace(BUSY + idle);
        let queue = Rc::new(Cell::new(Duration::ZERO));
        let link = queue.clone();
        network.script = Box::new(move |_| {
            if link.get() > 100 * MS {
                return vec![];
            }
            link.set(link.get() + Duration::from_micros(spacing_us));
            vec![link.get()]
        });
        let (mut calls, gap) = (Vec::new(), Duration::from_micros(gap_us));
        for tick in 0..2_500_000 / gap_us {
            network.call(0, 1 + tick as usize % BUSY, ECHO, payload(1_000));
            if tick == 1_200_000 / gap_us {
                calls.extend((1..=idle).map(|peer| network.call(0, BUSY + peer, ECHO, payload(10))));
            }
            network.run(gap);
            queue.set(queue.get().saturating_sub(gap));
        }
        assert_eq!(network.finish(calls[idle - 1]), Ok(payload(10)), "a call every {gap:?}");
    }
}

#[test]
fn a_congested_caller_with_a_few_busy_peers_still_shakes_hands_with_an_idle_one() {
    call_a_replaced_server_amid_congestion(1);
}

#[test]
fn a_congested_callers_burst_to_idle_peers_costs_no_call_to_a_replaced_one() {
    call_a_replaced_server_amid_congestion(8);
}
