//! An outsider that drops nothing, and only copies packets with other addresses, gains no more than the guide says (section V).

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use super::network::*;
use crate::wire::kind;
use crate::*;

const LONG: usize = 2_000_000;
/// How much later than an outsider's copy a caller's true packet arrives.
const HEAD_START: Duration = Duration::from_micros(500);
const VICTIM: usize = 5;

/// Runs until a call ends, and shows the `outsider` each packet as it leaves.
fn watch(network: &mut Network, call: usize, mut outsider: impl FnMut(&mut Network, Packet)) {
    while !network.has_ended(call) {
        network.run_until(network.now + MS, |network| !network.sent.is_empty());
        std::mem::take(&mut network.sent).into_iter().for_each(|packet| outsider(network, packet));
    }
}

fn slow_callers() -> Network {
    let mut network = Network::new(2);
    network.script = Box::new(|packet| vec![HEAD_START * u32::from(packet.is_callers)]);
    network
}

/// The outsider outruns the caller's packets from the victim's address, and passes on what goes there. Returns the bytes of that, by kind.
fn pass_for_a_router(network: &mut Network, call: usize) -> BTreeMap<u8, usize> {
    let mut got = BTreeMap::new();
    watch(network, call, |network, mut packet| {
        if packet.is_callers {
            packet.from.set_ip(address(VICTIM).ip());
        } else if host_at(packet.to) == VICTIM {
            *got.entry(packet.bytes[0]).or_default() += packet.bytes.len();
            packet.to.set_ip(address(0).ip());
        } else {
            return;
        }
        network.inject(packet, network.now);
    });
    got
}

/// Rule V3. A parked call hears nothing between its polls, but it is not waiting for anything then.
#[test]
fn a_slow_handler_does_not_make_a_caller_believe_in_a_forged_address() {
    for timeout in [200 * MS, 500 * MS, MAX_TIMEOUT] {
        let mut network = slow_callers();
        network.echo(0, 1, 10);
        network.sent.clear();
        let (call, _) = network.start(0, NewCall { timeout, ..network.new_call(1, HOLD, payload(10)) });
        let got = pass_for_a_router(&mut network, call);
        assert!(got.keys().eq(&[kind::CHALLENGE]), "{got:?} with a timeout of {timeout:?}");
    }
}

/// Rule V3. The caller remembers an address that it has believed in, so the harm would show in every later session.
#[test]
fn a_pause_between_a_handshake_and_its_first_call_does_not_make_a_caller_believe_in_a_forged_address() {
    let mut network = slow_callers();
    let connecting = network.connect(0, 1);
    pass_for_a_router(&mut network, connecting);
    network.run(200 * MS);
    let first = network.call(0, 1, ECHO, payload(10));
    pass_for_a_router(&mut network, first);
    network.run(100_000 * MS);
    network.sent.clear();
    let later = network.call(0, 1, ECHO, payload(8_000));
    let got = pass_for_a_router(&mut network, later);
    assert!(got.values().sum::<usize>() < 8_000, "{got:?}");
}

/// Rule W1. A stateful firewall would drop an answer from any other address.
#[test]
fn a_copy_to_another_address_of_the_server_does_not_change_where_it_answers_from() {
    let mut network = slow_callers();
    network.echo(0, 1, 10);
    network.hosts[1].cannot_send = true;
    network.call(0, 1, ECHO, payload(10));
    network.run(US);
    let request = network.sent.last().unwrap().clone();
    network.inject(Packet { to: ([10, 0, 1, 1], 7400).into(), ..request }, network.now);
    network.run(MS);
    let response = network.hosts[1].express.poll_transmit(network.now, &mut Box::new([0; MAX_BATCH_BYTES]));
    assert_eq!(response.unwrap().from, Some(address(1).ip()));
}

/// Rules V4 and V5. A router moves the caller's bulk ports, and the outsider outruns their packets from the ports that they had.
#[test]
fn copies_from_the_address_that_a_caller_has_left_do_not_keep_its_grants_going_there() {
    let (mut network, offset) = (Network::new(2), Rc::new(Cell::new(0)));
    let shared = offset.clone();
    network.script = Box::new(move |packet| {
        let (Addresses { from, to }, offset) = (packet.addresses(), shared.get());
        if packet.is_callers && to.port() == 7401 {
            (packet.from, packet.path) = (SocketAddr::new(from.ip(), from.port() + offset), Path::FIRST);
        } else if from.port() == 7401 && !packet.is_callers {
            let Some(above) = to.port().checked_sub(7400 + offset) else { return vec![] };
            (packet.to, packet.path) = (bulk_address(address(0)), Path::from_low_bits(above as u8 / 2));
        }
        vec![HEAD_START * u32::from(packet.is_callers)]
    });
    network.echo(0, 1, LONG);
    offset.set(1_000);
    network.sent.clear();
    let (began, call) = (network.now, network.call(0, 1, Method(3), payload(20 * LONG)));
    watch(&mut network, call, |network, packet| {
        if packet.is_callers {
            network.inject(packet, network.now);
        }
    });
    assert_eq!(network.finish(call), Ok(payload(0)));
    assert!(network.now - began < 300 * MS, "{:?}", network.now - began);
}

/// Rule W5. These are signed as a whole, whatever their length.
#[test]
fn challenges_and_echoes_of_any_length_are_only_dropped() {
    let mut network = slow_callers();
    network.echo(0, 1, 10);
    let (call, mut kinds) = (network.call(0, 1, ECHO, payload(100_000)), BTreeSet::new());
    watch(&mut network, call, |network, packet| {
        if packet.is_callers {
            let from = SocketAddr::new(address(VICTIM).ip(), packet.from.port());
            return network.inject(Packet { from, ..packet }, network.now);
        }
        for length in [56, 200, 9_000, 65_000].into_iter().filter(|_| host_at(packet.to) == VICTIM) {
            let mut bytes = packet.bytes.clone();
            kinds.insert(bytes[0]);
            bytes.resize(length, 0);
            let to = SocketAddr::new(address(0).ip(), packet.to.port());
            network.inject(Packet { to, bytes: bytes.clone(), ..packet }, network.now);
            bytes[0] = kind::BULK_ECHO;
            network.inject(Packet::new(packet.to, packet.from, bytes), network.now);
        }
    });
    assert!(network.finish(call) == Ok(payload(100_000)));
    assert_eq!(kinds, [kind::CHALLENGE, kind::BULK_CHALLENGE].into());
}

/// Rules K4, K7 and O2. The outsider sends any packet that it has seen, old or new, from or to any address but the server's.
#[test]
fn random_copies_end_no_call_reuse_no_nonce_and_draw_fewer_bytes_than_they_cost() {
    for seed in 0..300 {
        let (mut network, mut random) = (slow_callers(), fastrand::Rng::with_seed(seed));
        let (mut seen, mut by_nonce, mut balance) = (Vec::<Packet>::new(), BTreeMap::new(), 0);
        for _ in 0..12 {
            let length = random.choice([10, 1_000, 8_000, 20_000, 200_000]).unwrap();
            let (began, call) = (network.now, network.call(0, 1, ECHO, payload(length)));
            watch(&mut network, call, |network, packet| {
                let bytes = &packet.bytes;
                let nonce = match bytes[0] {
                    kind::FROM_CALLER | kind::FROM_SERVER => [&bytes[..9], &bytes[10..17]].concat(),
                    kind::DATA | kind::MARKER => [&[kind::DATA], &bytes[2..18]].concat(),
                    kind::GRANT | kind::DONE => [&[kind::GRANT], &bytes[2..18]].concat(),
                    _ => bytes.clone(),
                };
                assert_eq!(by_nonce.entry(nonce).or_insert(bytes.clone()), bytes, "seed {seed}");
                if host_at(packet.to) == VICTIM {
                    balance -= bytes.len() as isize;
                    assert!(balance >= 0, "seed {seed}");
                }
                seen.push(packet);
                let age = random.choice([0, 0, 0, 3, seen.len()]).unwrap();
                let mut copy = seen[seen.len() - 1 - random.usize(..=age.min(seen.len() - 1))].clone();
                if random.u8(..4) == 0 {
                    copy.path = Path::from_low_bits(random.u8(..));
                }
                if !copy.is_callers {
                    copy.to.set_ip(address(0).ip());
                } else if random.bool() {
                    copy.from.set_ip(address(VICTIM).ip());
                    balance += copy.bytes.len() as isize;
                }
                network.inject(copy, network.now + random.u32(..2) * random.u32(..1_000) * US);
            });
            assert!(network.finish(call) == Ok(payload(length)), "seed {seed}");
            assert!(network.now - began < 100 * MS, "{:?}, seed {seed}", network.now - began);
            network.run(random.choice([0, 1, 150, 800, 70_000]).unwrap() * MS);
        }
        network.assert_nothing_is_left();
    }
}

/// Rule V1. The outsider outruns only the hello, and passes on its welcome.
#[test]
fn a_forged_hello_does_not_change_the_name_that_handlers_are_told() {
    for length in [10, LONG] {
        let mut network = slow_callers();
        let first = network.call(0, 1, ECHO, payload(length));
        watch(&mut network, first, |network, packet| match packet.bytes[0] {
            kind::HELLO => network.inject(Packet { from: address(VICTIM), ..packet }, network.now),
            kind::WELCOME => network.inject(Packet { to: address(0), ..packet }, network.now),
            _ => {}
        });
        network.run(10 * MS);
        network.echo(0, 1, 10);
        let names = Vec::from_iter(network.executed.iter().map(|(_, request)| request.peer));
        assert_eq!(names, [address(0); 2], "{length} bytes");
    }
}

/// Rule V1. Now it outruns every packet.
#[test]
fn an_outsider_that_outruns_a_new_session_does_not_change_the_name_that_handlers_are_told() {
    let names = [10, LONG].map(|first| {
        let mut network = slow_callers();
        for length in [first, 10] {
            let call = network.call(0, 1, ECHO, payload(length));
            pass_for_a_router(&mut network, call);
            network.run(10 * MS);
        }
        Vec::from_iter(network.executed.iter().map(|(_, request)| request.peer))
    });
    assert_eq!(names, [[address(0); 2]; 2]);
}

/// The bytes of frames and chunks that go to a forged address, which `forge` makes of the caller's, while a call lasts.
fn divert(network: &mut Network, call: usize, forge: fn(SocketAddr) -> SocketAddr) -> usize {
    let (mut true_sources, mut diverted) = (BTreeMap::new(), 0);
    watch(network, call, |network, packet| {
        if packet.is_callers {
            true_sources.insert(forge(packet.addresses().from), (packet.from, packet.path));
            let from = forge(packet.addresses().from);
            network.inject(Packet { from, path: Path::FIRST, ..packet }, network.now);
        } else if let Some(&(to, path)) = true_sources.get(&packet.addresses().to) {
            if matches!(packet.bytes[0], kind::FROM_SERVER | kind::DATA) {
                diverted += packet.bytes.len();
            }
            network.inject(Packet { to, path, ..packet }, network.now);
        }
    });
    diverted
}

/// Rule V3.
#[test]
fn an_outsider_that_is_far_ahead_diverts_no_response_of_a_live_session_to_another_host() {
    for (lead, length) in [150 * MS, 400 * MS].into_iter().flat_map(|lead| [(lead, 8_000), (lead, 100_000)]) {
        let mut network = Network::new(2);
        network.echo(0, 1, length);
        network.sent.clear();
        network.script = Box::new(move |packet| vec![lead * u32::from(packet.is_callers)]);
        let call = network.call(0, 1, ECHO, payload(length));
        let to_victim = |it: SocketAddr| SocketAddr::new(address(VICTIM).ip(), it.port());
        assert_eq!(divert(&mut network, call, to_victim), 0, "{lead:?} ahead of {length} bytes");
    }
}

/// Rule V3.
#[test]
fn an_outsider_diverts_no_response_of_a_new_session_to_another_port_of_its_caller() {
    let mut network = Network::new(2);
    network.script = Box::new(|packet| match packet.is_callers {
        true => vec![HEAD_START],
        false if packet.addresses().to.port() >= 9_000 => vec![],
        false => on_time(),
    });
    let call = network.call(0, 1, ECHO, payload(8_000));
    assert_eq!(divert(&mut network, call, |it| SocketAddr::new(it.ip(), it.port() + 2_000)), 0);
    assert!(network.finish(call) == Ok(payload(8_000)));
}
