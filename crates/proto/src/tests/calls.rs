//! Short calls: their ends, their verdicts and their packets.

use bytes::Bytes;

use super::network::*;
use crate::*;

fn warm(hosts: usize) -> Network {
    let mut network = Network::new(hosts);
    network.echo(0, 1, 1);
    network.executed.clear();
    network.sent.clear();
    network
}

/// Rules M1, M2 and G1.
#[test]
fn messages_of_every_length_around_the_limits_come_back_whole() {
    let mut network = Network::new(2);
    for length in (0..3).chain(1_380..1_450).chain(2_790..2_870).chain(8_185..8_200).chain([1_000_000]) {
        network.echo(0, 1, length);
    }
    network.assert_nothing_is_left();
}

/// Rules M3 and R1.
#[test]
fn a_short_call_costs_one_packet_each_way_at_the_top_priority() {
    let mut network = warm(2);
    network.echo(0, 1, 100);
    network.run(5_000 * MS);
    assert_eq!(network.sent.iter().map(|packet| packet.priority.level()).collect::<Vec<_>>(), [7, 7]);
}

/// Rule W3.
#[test]
fn calls_made_together_to_one_peer_share_packets() {
    let mut network = warm(2);
    let calls: Vec<_> =
        (100..110).map(|length| (length, network.call(0, 1, ECHO, payload(length)))).collect();
    for (length, call) in calls {
        assert_eq!(network.finish(call), Ok(payload(length)));
    }
    assert!(network.sent.len() <= 4, "{}", network.sent.len());
}

/// Rule O5.
#[test]
fn a_call_to_nobody_ends_not_executed() {
    let mut network = Network::new(1);
    let call = network.call(0, 9, ECHO, payload(100_000));
    assert_eq!(network.finish(call), Err(Failure::NotExecuted(Refusal::Unreachable)));
    network.assert_nothing_is_left();
}

/// Rules D1 and D3.
#[test]
fn a_handler_that_never_answers_is_cancelled_and_its_call_ends_unknown() {
    let mut network = warm(2);
    let call = network.call(0, 1, HOLD, payload(10));
    assert_eq!(network.finish(call), Err(Failure::Unknown(Doubt::TimedOut)));
    network.run(MS);
    assert_eq!(network.cancelled, [network.executed[0].1.id]);
    network.assert_nothing_is_left();
}

/// Rule D3.
#[test]
fn a_handler_is_cancelled_at_its_deadline_even_if_its_caller_has_died() {
    for timeout in [70 * MS, 1_100 * MS] {
        let mut network = warm(2);
        network.start(0, NewCall { timeout, ..network.new_call(1, HOLD, payload(10)) });
        network.run(MS);
        network.hosts[0].frozen = true;
        network.run(timeout + 25 * MS);
        assert_eq!(network.cancelled.len(), 1);
    }
}

#[test]
fn a_request_that_is_still_being_sent_at_its_deadline_ends_not_executed() {
    let mut network = warm(2);
    let (call, _) =
        network.start(0, NewCall { timeout: 20 * MS, ..network.new_call(1, ECHO, payload(30_000_000)) });
    assert_eq!(network.finish(call), Err(Failure::NotExecuted(Refusal::Expired)));
    network.assert_nothing_is_left();
}

#[test]
fn a_slow_answer_that_is_lost_is_fetched_within_round_trips() {
    let mut network = warm(2);
    let call = network.call(0, 1, HOLD, payload(10));
    network.run(300 * MS);
    let mut first = true;
    network.script = Box::new(move |_| if std::mem::take(&mut first) { Vec::new() } else { on_time() });
    let (answered, id) = (network.now, network.executed[0].1.id);
    network.hosts[1].express.answer(answered, id, Answer::Response(payload(7).into()));
    assert_eq!(network.finish(call), Ok(payload(7)));
    assert!(network.now - answered < 300 * US);
}

/// Rule M4.
#[test]
fn a_handlers_error_reaches_the_caller_as_executed() {
    let mut network = warm(2);
    let call = network.call(0, 1, HOLD, Bytes::new());
    network.run(MS);
    network.hosts[1].express.answer(
        network.now,
        network.executed[0].1.id,
        Answer::Error("no such shard".into()),
    );
    assert_eq!(network.finish(call), Err(Failure::Executed(Fault::Handler("no such shard".into()))));
}

/// Rule O4.
#[test]
fn a_request_that_its_cancellation_overtook_never_runs() {
    let mut network = warm(2);
    let mut first = true;
    network.script = Box::new(move |_| if std::mem::take(&mut first) { vec![5 * MS] } else { on_time() });
    let (call, handle) = network.start(0, network.new_call(1, ECHO, payload(10)));
    network.run(US);
    network.hosts[0].express.cancel(network.now, handle);
    assert_eq!(network.finish(call), Err(Failure::NotExecuted(Refusal::Cancelled)));
    network.run(20 * MS);
    assert!(network.executed.is_empty());
    assert_eq!(network.hosts[1].express.counters().cancels_early, 1);
    network.assert_nothing_is_left();
}

/// Rule O4.
#[test]
fn a_cancelled_call_that_has_started_waits_for_the_handlers_verdict() {
    let mut network = warm(2);
    let (call, handle) = network.start(0, network.new_call(1, HOLD, payload(10)));
    network.run(MS);
    network.hosts[0].express.cancel(network.now, handle);
    network.run(MS);
    assert!(!network.has_ended(call));
    network.hosts[1].express.answer(network.now, network.cancelled[0], Answer::Verdict(Verdict::Interrupted));
    assert_eq!(network.finish(call), Err(Failure::Executed(Fault::Interrupted)));
}

/// Rule O6.
#[test]
fn one_slow_handler_neither_blocks_later_calls_nor_keeps_their_responses() {
    let mut network = warm(2);
    network.call(0, 1, HOLD, payload(10));
    for _ in 0..3_000 {
        network.echo(0, 1, 1_000);
    }
    assert!(network.hosts[1].express.held_bytes() < 400_000);
    network.assert_nothing_is_left();
}

/// Rule A6.
#[test]
fn a_draining_server_finishes_what_it_began_and_refuses_the_rest() {
    let mut network = warm(2);
    let begun = network.call(0, 1, ECHO, payload(3_000_000));
    network.run(MS);
    network.hosts[1].express.drain();
    let late = network.call(0, 1, ECHO, payload(10));
    assert_eq!(network.finish(late), Err(Failure::NotExecuted(Refusal::Draining)));
    assert!(network.finish(begun).is_ok());
    network.run(MS);
    assert_eq!(network.hosts[1].express.unfinished_calls(), 0);
}

/// Rule A6.
#[test]
fn a_drain_takes_only_short_requests_for_an_exempt_method_and_only_until_it_is_total() {
    let (mut network, refused) = (warm(2), Err(Failure::NotExecuted(Refusal::Draining)));
    let ask = |network: &mut Network, method, bytes| {
        let call = network.call(0, 1, method, payload(bytes));
        network.finish(call)
    };
    network.hosts[1].express.drain_except(vec![ECHO]);
    assert!(ask(&mut network, ECHO, 10).is_ok());
    assert_eq!(ask(&mut network, ECHO, 3_000_000), refused);
    assert_eq!(ask(&mut network, crate::Method::named("other"), 10), refused);
    network.hosts[1].express.drain();
    network.hosts[1].express.drain_except(vec![ECHO]);
    assert_eq!(ask(&mut network, ECHO, 10), refused);
}

/// Rule M1.
#[test]
fn an_oversized_request_is_refused_before_it_leaves() {
    let mut network = warm(2);
    let call = network.call(0, 1, ECHO, vec![0; MAX_MESSAGE_BYTES + 1].into());
    assert_eq!(network.finish(call), Err(Failure::NotExecuted(Refusal::TooLarge)));
    assert!(network.sent.is_empty());
}

/// Rules R4 and G7.
#[test]
fn a_cut_shorter_than_the_deadline_is_ridden_out() {
    let mut network = warm(2);
    let calls = [100, 4_000_000].map(|length| network.call(0, 1, ECHO, payload(length)));
    network.run(15 * US);
    network.script = Box::new(|_| Vec::new());
    network.run(1_500 * MS);
    network.script = Box::new(|_| on_time());
    assert!(calls.iter().all(|&call| network.finish(call).is_ok()));
    network.assert_nothing_is_left();
}

/// Rule O6.
#[test]
fn acks_for_the_calls_around_a_slow_one_leave_it_alone() {
    let mut network = warm(2);
    let mut slow = Vec::new();
    for _ in 0..3 {
        slow.push(network.call(0, 1, HOLD, payload(10)));
        (0..300).for_each(|_| network.echo(0, 1, 10));
    }
    for (_, request) in network.executed.iter().filter(|(_, request)| request.method == HOLD) {
        network.hosts[1].express.answer(network.now, request.id, Answer::Response(payload(3).into()));
    }
    assert!(network.cancelled.is_empty());
    assert!(slow.into_iter().all(|call| network.finish(call) == Ok(payload(3))));
}
