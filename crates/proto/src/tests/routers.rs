//! Firewalls and routers that translate addresses, and outsiders who try to pass for those (section V).

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use super::network::*;
use crate::wire::kind;
use crate::*;

const LONG: usize = 500_000;
const ROUND_TRIP: Duration = Duration::from_millis(2);

/// Stands between host 0, which calls, and host 1. It passes only what answers a flow that host 0 has opened.
#[derive(Default)]
struct Router {
    /// It gives host 0 the IP address of host 2.
    translates: bool,
    /// That address is then host 3's instead.
    has_moved: bool,
    /// It adds this to host 0's ports.
    port_offset: u16,
    /// Each by its outer address, and the port that was called.
    flows: BTreeSet<(SocketAddr, u16)>,
    refused: usize,
}

impl Router {
    fn pass(&mut self, packet: &mut Packet) -> Fate {
        let Addresses { from, to } = packet.addresses();
        if packet.is_callers {
            let ip = if self.translates { address(2 + usize::from(self.has_moved)).ip() } else { from.ip() };
            (packet.from, packet.path) = ((ip, from.port() + self.port_offset).into(), Path::FIRST);
            self.flows.insert((packet.from, to.port()));
        } else if self.flows.contains(&(to, from.port())) {
            let above = to.port() - self.port_offset - 7400;
            (packet.to, packet.path) =
                ((address(0).ip(), 7400 + above % 2).into(), Path::from_low_bits(above as u8 / 2));
        } else {
            self.refused += 1;
            return vec![];
        }
        vec![ROUND_TRIP / 2]
    }
}

fn behind(router: Router) -> (Network, Rc<RefCell<Router>>) {
    let (mut network, router) = (Network::new(4), Rc::new(RefCell::new(router)));
    let shared = router.clone();
    network.script = Box::new(move |packet| shared.borrow_mut().pass(packet));
    (network, router)
}

/// A firewall, masquerade that keeps ports, and masquerade that does not.
fn routers() -> [Router; 3] {
    [(false, 0), (true, 0), (true, 1_000)].map(|(translates, port_offset)| Router {
        translates,
        port_offset,
        ..Router::default()
    })
}

/// How many round trips an echo takes, to the nearest.
fn round_trips(network: &mut Network, length: usize) -> u32 {
    let began = network.now;
    network.echo(0, 1, length);
    (network.now - began).div_duration_f64(ROUND_TRIP).round() as u32
}

#[test]
fn a_server_sends_nothing_on_a_flow_that_its_caller_has_not_opened() {
    for router in routers() {
        let (mut network, router) = behind(router);
        [LONG, 10, 5_000, LONG].into_iter().for_each(|length| network.echo(0, 1, length));
        assert_eq!(router.borrow().refused, 0);
        assert!(network.sent.iter().all(|it| it.is_callers || it.addresses().from.port() <= 7401));
        network.assert_nothing_is_left();
    }
}

#[test]
fn only_the_first_call_behind_a_nat_waits_and_no_router_adds_a_round_trip_to_a_later_one() {
    for router in routers() {
        let most = if router.translates { (160 * MS).div_duration_f64(ROUND_TRIP) as u32 } else { 2 };
        let (mut network, _) = behind(router);
        assert!(round_trips(&mut network, 1_000) <= most);
        network.restart(1);
        network.run(1_000 * MS);
        assert_eq!([1_000, 1_000].map(|length| round_trips(&mut network, length)), [2, 1]);
        network.echo(0, 1, 20_000);
        // Each message's head and grant take half a round trip, and so do its chunks.
        assert_eq!([8_000, 20_000].map(|length| round_trips(&mut network, length)), [1, 3]);
    }
}

#[test]
fn without_translation_even_the_first_long_call_takes_no_further_round_trip() {
    let (mut network, _) = behind(Router::default());
    assert_eq!(round_trips(&mut network, 20_000), 1 + 3);
}

/// Rule V3.
#[test]
fn a_caller_waits_for_its_translated_address_only_once() {
    let (mut network, _) = behind(Router { translates: true, port_offset: 1_000, ..Router::default() });
    assert!((50..80).contains(&round_trips(&mut network, 8_000)));
    network.restart(1);
    network.run(1_000 * MS);
    assert_eq!(round_trips(&mut network, 8_000), 2);
}

/// Rule V3.
#[test]
fn a_first_call_with_a_short_timeout_and_a_large_response_does_not_wait_for_too_long() {
    for length in [8_000, 20_000] {
        let (mut network, _) = behind(Router { translates: true, ..Router::default() });
        let (call, _) =
            network.start(0, NewCall { timeout: 60 * MS, ..network.new_call(1, ECHO, payload(length)) });
        assert!(network.finish(call) == Ok(payload(length)), "{length} bytes");
    }
}

#[test]
fn a_router_that_gives_every_flow_a_new_port_at_any_moment_costs_no_call() {
    for after in (0..40).map(|half_ms| half_ms * MS / 2) {
        let (mut network, router) =
            behind(Router { translates: true, port_offset: 1_000, ..Router::default() });
        network.echo(0, 1, LONG);
        let (began, calls) = (
            network.now,
            [10, 5_000, LONG].map(|length| (length, network.call(0, 1, ECHO, payload(length)))),
        );
        network.run(after);
        router.replace(Router { translates: true, port_offset: 2_000, ..Router::default() });
        assert!(calls.into_iter().all(|(length, call)| network.finish(call) == Ok(payload(length))));
        assert!(network.now - began < 300 * MS, "{:?} if it does after {after:?}", network.now - began);
        assert_eq!(network.hosts[1].express.counters().sessions_opened, 1);
        assert!(network.executed.iter().all(|(_, request)| request.peer == address(2)));
        network.assert_nothing_is_left();
    }
}

/// How long a push takes that has 80 ms and needs 10, if its router forgets its flows so long `after` it began, or else before.
fn hurried_push(router: Router, after: Option<Duration>, has_company: bool) -> Result<Duration, Failure> {
    let (mut network, router) = behind(router);
    (0..2).for_each(|_| network.echo(0, 1, LONG));
    network.run(50 * MS);
    let forget = || {
        router.borrow_mut().flows.clear();
        router.borrow_mut().port_offset *= 2;
    };
    if after.is_none() {
        forget();
    }
    let push = NewCall { timeout: 80 * MS, ..network.new_call(1, ECHO, payload(LONG)) };
    let (began, (call, _)) = (network.now, network.start(0, push));
    if let Some(after) = after {
        network.run(after);
        forget();
    }
    if has_company {
        network.call(0, 1, ECHO, payload(10));
    }
    network.finish(call).map(|_| network.now - began)
}

/// Rule V5.
#[test]
fn a_push_with_a_short_timeout_succeeds_after_its_router_has_forgotten_its_flows() {
    let times = routers().map(|router| hurried_push(router, None, false));
    assert!(times.iter().all(Result::is_ok), "{times:?}");
}

/// Rule V5.
#[test]
fn a_router_that_is_known_to_change_ports_costs_a_push_only_a_few_probes() {
    let (mut network, router) = behind(Router { translates: true, port_offset: 1_000, ..Router::default() });
    (0..2).for_each(|_| network.echo(0, 1, LONG));
    router.replace(Router { translates: true, port_offset: 2_000, ..Router::default() });
    let round_trips = round_trips(&mut network, LONG);
    assert!(round_trips < 20, "{round_trips} round trips");
}

/// Rule V5.
#[test]
fn a_lone_push_with_a_short_timeout_succeeds_though_its_router_forgets_its_flows_midway() {
    let failures = |has_company| {
        let play = |ms| routers().map(|router| hurried_push(router, Some(ms * MS), has_company));
        (0..6).flat_map(play).filter(Result::is_err).count()
    };
    assert_eq!(failures(true), 0, "CONTROL: they fail though another call opens the express lane's flow");
    assert_eq!(failures(false), 0);
}

/// Rule V3.
#[test]
fn a_router_that_takes_a_new_address_stalls_no_call_beside_a_slow_one() {
    let longest_wait = |has_a_slow_call: bool| {
        let (mut network, router) = behind(Router { translates: true, ..Router::default() });
        network.echo(0, 1, LONG);
        if has_a_slow_call {
            network.call(0, 1, HOLD, payload(10));
        }
        let calls = Vec::from_iter((0..300).map(|nth| {
            router.borrow_mut().has_moved = nth >= 80;
            router.borrow_mut().flows.retain(|(outer, _)| nth < 80 || outer.ip() == address(3).ip());
            network.run(5 * MS);
            (network.now, network.call(0, 1, ECHO, payload(10)))
        }));
        network.run(2_000 * MS);
        calls.into_iter().map(|(began, call)| network.ended_at(call) - began).max().unwrap()
    };
    assert!(longest_wait(false) < 500 * MS, "CONTROL: calls stall with no slow one too");
    let wait = longest_wait(true);
    assert!(wait < 500 * MS, "a call took {wait:?}");
}

#[test]
fn a_firewall_that_forgets_idle_flows_costs_no_call() {
    let (mut network, router) = behind(Router::default());
    for idle in [MS, 500 * MS, 5_000 * MS, 20_000 * MS] {
        network.echo(0, 1, LONG);
        network.run(idle);
        router.borrow_mut().flows.clear();
    }
    network.assert_nothing_is_left();
}

/// Rule V5.
#[test]
fn a_closed_bulk_port_is_named_and_not_taken_for_load() {
    let mut network = Network::new(2);
    network.script = Box::new(|packet| if packet.to.port() == 7401 { vec![] } else { on_time() });
    let request = network.call(0, 1, ECHO, payload(LONG));
    assert_eq!(network.finish(request), Err(Failure::NotExecuted(Refusal::Blocked { port: 7401 })));
    let response = network.call(0, 1, HOLD, payload(10));
    network.run(MS);
    network.hosts[1].express.answer(
        network.now,
        network.executed[0].1.id,
        Answer::Response(payload(LONG).into()),
    );
    assert_eq!(network.finish(response), Err(Failure::Executed(Fault::ResponseBlocked { port: 7401 })));
    network.assert_nothing_is_left();
}

/// In a live session, an outsider's copy of each of the caller's packets comes first, from the `victim`'s address. If it
/// `relays`, it also passes on all that goes there. Returns the bytes that it sent, and what the victim got.
fn outrun_a_live_session(victim: SocketAddr, relays: bool) -> (usize, Vec<Packet>) {
    let (mut network, mut sent_bytes, mut got) = (Network::new(2), 0, Vec::new());
    network.echo(0, 1, 10);
    network.script = Box::new(|packet| vec![MS * u32::from(packet.is_callers)]);
    network.sent.clear();
    for length in [10, 8_000, LONG, 10, LONG] {
        let call = network.call(0, 1, ECHO, payload(length));
        while !network.has_ended(call) {
            network.run(10 * US);
            for packet in std::mem::take(&mut network.sent) {
                let lane = |address: SocketAddr| (address.ip(), address.port() + packet.to.port() % 2).into();
                if packet.is_callers {
                    sent_bytes += packet.bytes.len();
                    network.inject(Packet { from: lane(victim), path: Path::FIRST, ..packet }, network.now);
                } else if packet.addresses().to == lane(victim) {
                    got.push(packet.clone());
                    if relays {
                        network.inject(Packet { to: lane(address(0)), ..packet }, network.now);
                    }
                }
            }
        }
        assert!(network.finish(call) == Ok(payload(length)));
    }
    (sent_bytes, got)
}

/// Rules K7 and V2 to V4. The victim is another host, or another program on the caller's.
#[test]
fn an_outsider_that_outruns_a_live_session_ends_no_call_and_has_only_challenges_sent_to_its_victim() {
    for victim in [address(5), (address(0).ip(), 9_000).into()] {
        for relays in [false, true] {
            let (sent_bytes, got) = outrun_a_live_session(victim, relays);
            let kinds = BTreeSet::from_iter(got.iter().map(|packet| packet.bytes[0]));
            assert_eq!(kinds, [kind::CHALLENGE, kind::BULK_CHALLENGE].into(), "{victim}, {relays}");
            assert!(got.iter().map(|packet| packet.bytes.len()).sum::<usize>() < sent_bytes);
        }
    }
}

/// Rules V1 and V2. A member knows the session's secret, but sees nothing that goes to the address that it forges.
#[test]
fn a_member_gets_no_response_sent_to_an_address_whose_token_it_lacks() {
    let mut network = Network::new(3);
    network.echo(0, 1, LONG);
    network.script = Box::new(|packet| {
        if packet.is_callers {
            packet.from.set_ip(address(5).ip());
        }
        on_time()
    });
    network.sent.clear();
    let calls = [8_000, LONG].map(|length| network.call(0, 1, ECHO, payload(length)));
    calls.into_iter().for_each(|call| _ = network.finish(call));
    let to_victim = network.sent.iter().filter(|packet| host_at(packet.to) == 5);
    let kinds = BTreeSet::from_iter(to_victim.map(|packet| packet.bytes[0]));
    assert!(
        kinds.is_subset(&[kind::CHALLENGE, kind::BULK_CHALLENGE, kind::TESTED].into()) && !kinds.is_empty()
    );
}

/// Rule V3.
#[test]
fn a_wide_first_step_behind_a_nat_sends_no_request_twice_and_holds_up_no_urgent_call() {
    let (mut network, _) = behind(Router { translates: true, ..Router::default() });
    let mut calls = Vec::from_iter((0..1_000).map(|_| network.call(0, 1, ECHO, payload(10))));
    network.run(10 * MS);
    calls.push(network.start(0, NewCall { timeout: 20 * MS, ..network.new_call(1, ECHO, payload(10)) }).0);
    calls.into_iter().for_each(|call| assert_eq!(network.finish(call), Ok(payload(10))));
    assert_eq!(network.hosts[1].express.counters().dropped_stray, 0);
}

/// Rule V3.
#[test]
fn a_first_call_that_waits_behind_a_nat_is_not_executed_if_its_server_dies() {
    let (mut network, _) = behind(Router { translates: true, ..Router::default() });
    let call = network.call(0, 1, ECHO, payload(10));
    network.run(50 * MS);
    network.hosts[1].frozen = true;
    assert_eq!(network.finish(call), Err(Failure::NotExecuted(Refusal::Unreachable)));
    assert!(network.executed.is_empty());
}

/// A caller's own ports are replaced too, in any long outage (rule P6).
#[test]
fn marks_are_given_up_though_the_callers_ports_have_changed() {
    let (mut network, router) = behind(Router { translates: true, port_offset: 1_000, ..Router::default() });
    network.echo(0, 1, 10);
    *router.borrow_mut() = Router { translates: true, port_offset: 2_000, ..Router::default() };
    network.script =
        Box::new(move |packet| if packet.dscp == 0 { router.borrow_mut().pass(packet) } else { vec![] });
    assert!(round_trips(&mut network, 10) * ROUND_TRIP < 700 * MS);
    network.echo(0, 1, LONG);
    assert_eq!(network.hosts[0].express.counters().mtu_lowered, 0);
}
