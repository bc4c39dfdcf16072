//! When a request is too old to run, by clocks that disagree (rules D1, D2 and D4).

use std::time::Duration;

use super::network::*;
use crate::wire::kind;
use crate::*;

/// Holds what goes to the server, and what comes back, for so long.
fn delay(network: &mut Network, there: Duration, back: Duration) {
    network.script = Box::new(move |packet| vec![if host_at(packet.to) == 1 { there } else { back }]);
}

fn call_within(network: &mut Network, timeout: Duration, length: usize) -> usize {
    network.start(0, NewCall { timeout, ..network.new_call(1, ECHO, payload(length)) }).0
}

/// To the server this is the same as a caller that is paused between sealing a request and sending it.
#[test]
fn a_request_that_the_network_has_held_past_its_deadline_does_not_start() {
    for (timeout, held) in [(100, 1_000), (1_900, 3_000), (1_900, 4_400), (1_900, 45_000)] {
        let mut network = Network::new(2);
        network.echo(0, 1, 10);
        network.script = Box::new(move |packet| vec![MS * held * u32::from(packet.to == address(1))]);
        let call = NewCall { timeout: MS * timeout, ..network.new_call(1, HOLD, payload(10)) };
        let (call, _) = network.start(0, call);
        assert!(network.finish(call).is_err());
        network.run(MS * held);
        assert!(network.executed.len() == 1, "a handler started after {held} ms, of a call with {timeout}");
    }
}

/// The other side of that: a quiet session or a slow path does not make a request late.
#[test]
fn a_request_that_is_delayed_within_its_deadline_does_start() {
    let mut network = Network::new(2);
    for held in [0, 1, 300, 0, 1_500, 0] {
        network.script = Box::new(|_| on_time());
        network.run(5_000 * MS);
        network.echo(0, 1, 10);
        network.script = Box::new(move |packet| vec![MS * held * u32::from(packet.to == address(1))]);
        network.echo(0, 1, 10);
    }
}

/// The path is slow already, so that no earlier packet shows the server what "on time" would be.
#[test]
fn a_handler_is_given_no_moment_beyond_its_callers_deadline_to_start() {
    for (one_way, idle, length) in
        [(0, 0, 10), (0, 700, 5_000), (20, 0, 10), (20, 700, 10), (1, 5_000, 20_000)]
    {
        for held in (0..300).step_by(7) {
            let mut network = Network::new(2);
            delay(&mut network, one_way * MS, one_way * MS);
            network.echo(0, 1, 10);
            network.run(idle * MS);
            let (deadline, call) = (network.now + 200 * MS, call_within(&mut network, 200 * MS, length));
            network.run(3 * one_way * MS * u32::from(idle > 750));
            delay(&mut network, (one_way + held) * MS, one_way * MS);
            let _ = network.finish(call);
            network.run(1_000 * MS);
            let start_by = network.executed.get(1).map(|(_, request)| request.start_by);
            assert!(start_by.is_none_or(|at| at <= deadline), "{one_way} ms each way, and held for {held}");
        }
    }
}

/// The server's driver hands the request in as if it had only just come, as when the wall clock has been stepped forward and back.
#[test]
fn a_request_does_not_start_late_if_its_wait_in_the_socket_is_not_known() {
    for waited in [1_901, 3_900, 45_000] {
        let mut network = Network::new(2);
        network.echo(0, 1, 10);
        network.hosts[1].frozen = true;
        network.sent.clear();
        network.call(0, 1, ECHO, payload(10));
        network.run(waited * MS);
        network.hosts[1].frozen = false;
        for packet in network.sent.clone() {
            network.inject(packet, network.now);
        }
        network.run(MS);
        assert_eq!(network.executed.len(), 1, "after {waited} ms");
    }
}

/// The caller's thread takes the time, loses its core, and then finds a packet that another thread has read meanwhile.
#[test]
fn a_request_does_not_start_late_if_its_caller_was_held_up_in_the_turn_that_read_the_clock() {
    let mut network = Network::new(2);
    network.echo(0, 1, 10);
    let held = network.call(0, 1, HOLD, payload(10));
    network.run(MS);
    let pass_began = network.now;
    network.hosts[0].frozen = true;
    network.run(300 * MS);
    network.sent.clear();
    let (now, id) = (network.now, network.executed[1].1.id);
    network.hosts[1].express.answer(now, id, Answer::Response(payload(10).into()));
    network.run(MS);
    let Packet { from, to, bytes, .. } = network.sent[0].clone();
    network.hosts[0].express.handle_arrival(pass_began, network.now, from, to, &bytes);
    network.hosts[0].frozen = false;
    assert!(network.finish(held).is_ok());
    delay(&mut network, 200 * MS, Duration::ZERO);
    call_within(&mut network, 100 * MS, 10);
    network.run(1_000 * MS);
    assert_eq!(network.executed.len(), 2);
}

/// The same at a server.
#[test]
fn a_request_loses_no_time_if_its_server_was_held_up_in_the_turn_that_opened_it() {
    let mut network = Network::new(2);
    network.echo(0, 1, 10);
    let pass_began = network.now;
    network.hosts[1].frozen = true;
    network.run(300 * MS);
    network.sent.clear();
    let callers_deadline = network.now + 100 * MS;
    call_within(&mut network, 100 * MS, 10);
    network.run(MS / 10);
    let (Packet { from, to, bytes, .. }, server) = (network.sent[0].clone(), &mut network.hosts[1].express);
    server.handle_arrival(pass_began, network.now, from, to, &bytes);
    let Some(Event::Request(request)) = server.poll_event() else { panic!("it was not taken") };
    assert!(request.deadline >= callers_deadline, "it lost {:?}", callers_deadline - request.deadline);
    assert!(request.start_by + MS > callers_deadline);
}

#[test]
fn a_call_that_has_just_the_time_for_a_long_path_succeeds() {
    for (there, back) in [(300, 300), (590, 10), (10, 590)] {
        let mut network = Network::new(2);
        delay(&mut network, there * MS, back * MS);
        network.echo(0, 1, 10);
        let call = call_within(&mut network, 601 * MS, 10);
        assert_eq!(network.finish(call), Ok(payload(10)), "{there} ms there and {back} back");
    }
}

/// To a caller, a server's clock leaps ahead when its own has stood still, as in a virtual machine that was paused.
#[test]
fn a_clock_that_has_stood_still_costs_no_call() {
    for (leap, length) in [50, 1_800, 1_900, 5_000, 25_000]
        .into_iter()
        .flat_map(|ms| [10, 5_000, 20_000_000].map(|it| (ms * MS, it)))
    {
        for leaping in [0, 1] {
            let mut network = Network::new(2);
            network.port_rate = Rate::from_gbps(1.0);
            network.echo(0, 1, 10);
            network.hosts[leaping].ahead += leap;
            let call =
                NewCall { issued: network.clock(0), ..network.new_call(1, Method(3), payload(length)) };
            let (call, _) = network.start(0, call);
            assert!(network.finish(call).is_ok(), "{length} bytes, after host {leaping} has gained {leap:?}");
        }
    }
}

#[test]
fn a_request_does_not_start_late_once_a_server_whose_clock_stood_still_has_been_heard_again() {
    let mut network = Network::new(2);
    network.echo(0, 1, 10);
    network.hosts[0].ahead += 20_000 * MS;
    let call = |network: &mut Network| {
        network.start(0, NewCall { issued: network.clock(0), ..network.new_call(1, ECHO, payload(10)) })
    };
    call(&mut network);
    network.run(MS);
    delay(&mut network, 1_901 * MS, Duration::ZERO);
    call(&mut network);
    network.run(5_000 * MS);
    assert_eq!(network.executed.len(), 2);
}

/// The server's clock gains a tenth, which is a thousand times what a crystal's does.
#[test]
fn a_clock_that_drifts_costs_no_call_however_long_the_session_lasts() {
    for gap in [MS, 90 * MS, 700 * MS, 20_000 * MS] {
        let mut network = Network::new(2);
        for _ in 0..300 {
            let call = call_within(&mut network, 5 * MS, 10);
            assert_eq!(network.finish(call), Ok(payload(10)), "every {gap:?}");
            network.run(gap);
            network.hosts[1].ahead += gap / 10;
        }
    }
}

#[test]
fn a_welcome_that_was_held_up_costs_no_call() {
    for held in [500, 940, 950, 1_500] {
        let mut network = Network::new(2);
        network.script =
            Box::new(move |packet| vec![held * MS * u32::from(packet.bytes[0] == kind::WELCOME)]);
        network.echo(0, 1, 10);
    }
}

/// Readings come round after 2^32 microseconds.
#[test]
fn a_clock_whose_readings_come_round_costs_no_call_and_lets_none_start_late() {
    for before in [10, 1_000, 3_000] {
        let mut network = Network::new(2);
        network.hosts[1].ahead = Time(1_000 << 32) - network.now - before * MS;
        network.echo(0, 1, 10);
        network.echo(0, 1, 10);
        assert_eq!(network.hosts[0].express.counters().retransmits, 0);
        delay(&mut network, 1_901 * MS, Duration::ZERO);
        network.call(0, 1, ECHO, payload(10));
        network.run(5_000 * MS);
        assert_eq!(network.executed.len(), 2);
    }
}

/// After 36 minutes a reading that has passed seems yet to come. Only checks of the session keep it alive meanwhile.
#[test]
fn a_request_that_is_held_until_its_deadline_has_come_round_does_not_start() {
    for minutes in [20, 29, 30, 31, 37, 70] {
        let mut network = Network::new(2);
        network.echo(0, 1, 10);
        network.sent.clear();
        network.script = Box::new(|_| vec![]);
        network.call(0, 1, ECHO, payload(10));
        network.run(2_000 * MS);
        let held = network.sent[0].clone();
        network.script = Box::new(|_| on_time());
        for _ in 0..3 * minutes {
            let check = network.connect(0, 1);
            assert!(network.finish(check).is_ok());
            network.run(20_000 * MS);
        }
        network.inject(held, network.now);
        network.run(MS);
        assert_eq!(network.executed.len(), 1, "after {minutes} minutes");
        network.echo(0, 1, 10);
        network.assert_nothing_is_left();
    }
}

/// The server is stopped, and is then not told how long the request has lain in its socket.
#[test]
fn a_request_that_lies_in_a_socket_until_its_deadline_has_come_round_does_not_start() {
    let mut network = Network::new(2);
    network.echo(0, 1, 10);
    network.hosts[1].frozen = true;
    network.sent.clear();
    network.call(0, 1, ECHO, payload(10));
    network.run(Duration::from_secs(40 * 60));
    network.hosts[1].frozen = false;
    let Packet { from, to, bytes, .. } = &network.sent[0];
    network.hosts[1].express.handle_packet(network.now, *from, *to, bytes);
    network.run(MS);
    assert_eq!(network.executed.len(), 1);
}

/// Once it has come round, an old reading seems to be ahead of the server's clock. Calls keep the session alive meanwhile.
#[test]
fn a_reading_that_is_held_until_it_has_come_round_lets_no_request_start_late() {
    for minutes in [20, 37, 71] {
        let mut network = Network::new(2);
        network.echo(0, 1, 10);
        network.run(200 * MS);
        delay(&mut network, Duration::ZERO, Duration::from_secs(60 * minutes));
        network.call(0, 1, ECHO, payload(10));
        let arrives_at = network.now + Duration::from_secs(60 * minutes);
        network.run(MS);
        delay(&mut network, Duration::ZERO, Duration::ZERO);
        while network.now + 10_100 * MS < arrives_at {
            network.echo(0, 1, 10);
            network.run(10_000 * MS);
        }
        network.run(arrives_at - network.now - 10 * MS);
        network.echo(0, 1, 10);
        network.run(20 * MS);
        assert_eq!(network.hosts[0].express.counters().sessions_opened, 1);
        let executed = network.executed.len();
        delay(&mut network, 1_000 * MS, Duration::ZERO);
        call_within(&mut network, 100 * MS, 10);
        network.run(2_000 * MS);
        assert_eq!(network.executed.len(), executed, "after {minutes} minutes");
    }
}

#[test]
fn a_session_that_makes_calls_outlasts_many_turns_of_the_readings() {
    let mut network = Network::new(2);
    for _ in 0..1_000 {
        network.echo(0, 1, 10);
        network.run(20_000 * MS);
    }
    assert_eq!(network.hosts[0].express.counters().sessions_opened, 1);
}

/// The caller's driver hands an answer in as older than it is, as when the wall clock has been stepped back and forward.
#[test]
fn a_request_does_not_start_late_if_an_answer_seemed_to_have_waited_in_its_callers_socket() {
    let mut network = Network::new(2);
    network.echo(0, 1, 10);
    let held = network.call(0, 1, HOLD, payload(10));
    network.run(MS);
    network.hosts[0].frozen = true;
    network.run(300 * MS);
    network.sent.clear();
    let (now, id) = (network.now, network.executed[1].1.id);
    network.hosts[1].express.answer(now, id, Answer::Response(payload(10).into()));
    network.run(MS);
    let Packet { from, to, bytes, .. } = network.sent[0].clone();
    network.hosts[0].express.handle_stale_packet(network.now, 300 * MS, from, to, &bytes);
    network.hosts[0].frozen = false;
    assert!(network.finish(held).is_ok());
    delay(&mut network, 200 * MS, Duration::ZERO);
    call_within(&mut network, 100 * MS, 10);
    network.run(1_000 * MS);
    assert_eq!(network.executed.len(), 2);
}

/// The other side of that. The welcome of a new session waits too, and then has no earlier reading to bear it out.
#[test]
fn a_caller_that_was_paused_with_a_reading_in_its_socket_loses_no_call() {
    for has_session in [false, true] {
        let mut network = Network::new(2);
        if has_session {
            network.echo(0, 1, 10);
            network.run(5_000 * MS);
        }
        let check = network.connect(0, 1);
        network.run(Duration::ZERO);
        network.hosts[0].frozen = true;
        network.run(300 * MS);
        let Packet { from, to, bytes, .. } = network.sent.last().unwrap().clone();
        network.hosts[0].express.handle_stale_packet(network.now, 299 * MS, from, to, &bytes);
        network.hosts[0].frozen = false;
        assert!(network.finish(check).is_ok());
        let call = call_within(&mut network, 100 * MS, 10);
        assert!(network.finish(call).is_ok());
        assert_eq!(network.hosts[0].express.counters().retransmits, u64::from(!has_session));
    }
}

/// Only checks have kept the session alive. A call's request is lost for a while, and the session is checked meanwhile.
#[test]
fn a_first_call_after_half_an_hour_of_checks_is_not_lost_with_its_session() {
    for seconds in (19 * 60..31 * 60).step_by(20) {
        let mut network = Network::new(2);
        let began = network.now;
        for at in (0..seconds).step_by(20).map(|at| 1_000 * at).chain([1_000 * seconds - 500]) {
            network.run(began + at * MS - network.now);
            let check = network.connect(0, 1);
            assert!(network.finish(check).is_ok());
        }
        network.script = Box::new(|it| if it.bytes[0] == kind::FROM_CALLER { vec![] } else { on_time() });
        let call = network.call(0, 1, ECHO, payload(10));
        network.run(800 * MS);
        network.connect(0, 1);
        network.run(MS);
        network.script = Box::new(|_| on_time());
        assert_eq!(network.finish(call), Ok(payload(10)), "after {seconds} s");
    }
}

/// The caller's clock stands still for half of the time.
#[test]
fn a_session_that_has_only_been_checked_for_half_an_hour_takes_a_call() {
    for last_check_ms in [1_799_700, 1_780_000, 1_745_000, 1_730_000] {
        let mut network = Network::new(2);
        network.hosts[0].ahead = Duration::from_secs(3_600);
        let began = network.now;
        for at in (0..last_check_ms).step_by(20_000).chain([last_check_ms]) {
            let half = (began + at * MS - network.now) / 2;
            network.hosts[0].frozen = true;
            network.run(half);
            network.hosts[0].ahead -= half;
            network.hosts[0].frozen = false;
            network.run(half);
            let check = network.connect(0, 1);
            assert!(network.finish(check).is_ok());
        }
        let sessions = network.hosts[1].express.counters().sessions_opened;
        network.run(500 * MS);
        let call = NewCall { issued: network.clock(0), ..network.new_call(1, ECHO, payload(10)) };
        let call = network.start(0, call).0;
        assert_eq!(network.finish(call), Ok(payload(10)), "after {last_check_ms} ms");
        assert_eq!(sessions, 1, "after {last_check_ms} ms");
    }
}

/// The first answer after each pause comes too late for its call. The caller's clock gains what a crystal's may.
#[test]
fn a_caller_follows_a_drifting_clock_though_every_reading_names_a_call_that_has_ended() {
    let mut network = Network::new(2);
    let call_within = |network: &mut Network, timeout| {
        let call = NewCall { issued: network.clock(0), timeout, ..network.new_call(1, ECHO, payload(10)) };
        network.start(0, call).0
    };
    delay(&mut network, Duration::ZERO, 4 * MS);
    network.echo(0, 1, 10);
    for _ in 0..4_000 {
        network.run(500 * MS);
        network.hosts[0].ahead += MS / 20;
        call_within(&mut network, 3 * MS);
        network.run(5 * MS);
        let call = call_within(&mut network, 100 * MS);
        assert!(network.finish(call).is_ok());
    }
    let executed = network.executed.len();
    delay(&mut network, 101 * MS, 4 * MS);
    call_within(&mut network, 100 * MS);
    network.run(1_000 * MS);
    assert_eq!(network.executed.len(), executed);
}

/// To the server its request is the same as one that was held for a second.
#[test]
fn a_call_has_all_of_its_time_though_its_callers_clock_has_just_stood_still() {
    let mut network = Network::new(2);
    network.hosts[0].ahead = Duration::from_secs(60);
    let call = |network: &mut Network, method| {
        let call = NewCall { issued: network.clock(0), ..network.new_call(1, method, payload(10)) };
        network.start(0, call).0
    };
    let first = call(&mut network, ECHO);
    assert!(network.finish(first).is_ok());
    network.hosts[0].frozen = true;
    network.run(1_000 * MS);
    network.hosts[0].ahead -= 1_000 * MS;
    network.hosts[0].frozen = false;
    let slow = call(&mut network, HOLD);
    network.run(1_200 * MS);
    let (now, id) = (network.now, network.executed[1].1.id);
    network.hosts[1].express.answer(now, id, Answer::Response(payload(10).into()));
    assert_eq!(network.finish(slow), Ok(payload(10)));
}
