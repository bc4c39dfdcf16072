//! Each session finds the packet size that its path carries, and follows that as it changes (rules T1 to T5).

use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use super::network::*;
use crate::wire::kind;
use crate::*;

const LONG: usize = 2_000_000;

/// From now on, IP packets of over `mtu` bytes are lost on the way from these `hosts`.
fn narrow(network: &mut Network, mtu: usize, hosts: &'static [usize]) {
    network.script = Box::new(move |packet| {
        let is_lost = packet.bytes.len() + 28 > mtu && hosts.contains(&host_at(packet.from));
        if is_lost { vec![] } else { on_time() }
    });
}

/// The largest IP packet of a message that each host sends in one more call.
fn mtus_in_use(network: &mut Network) -> [usize; 2] {
    network.run(10 * MS);
    network.sent.clear();
    network.echo(0, 1, LONG);
    [0, 1].map(|host| {
        let data = network.sent.iter().filter(|it| host_at(it.from) == host && it.bytes[0] == kind::DATA);
        data.map(|packet| packet.bytes.len() + 28).max().unwrap()
    })
}

fn with_routes(route_mtu: fn(std::net::SocketAddr, Option<std::net::IpAddr>) -> Option<usize>) -> Network {
    Network::with(2, Config { may_grow: true, route_mtu, ..Network::new(0).config })
}

#[test]
fn a_first_call_of_any_length_gets_through_a_black_hole_in_either_direction() {
    for (mtu, length) in
        [576, 1_000, 1_280, 1_400, 1_499].into_iter().flat_map(|mtu| [(mtu, 4_000), (mtu, LONG)])
    {
        for hosts in [&[0][..], &[1], &[0, 1]] {
            let mut network = Network::new(2);
            narrow(&mut network, mtu, hosts);
            let began = network.now;
            network.echo(0, 1, length);
            assert!(
                network.now - began < 500 * MS,
                "{:?} at {mtu}, {length}, {hosts:?}",
                network.now - began
            );
            let in_use = mtus_in_use(&mut network);
            assert!(in_use.iter().all(|it| (mtu - 12..=mtu).contains(it)), "{in_use:?} at {mtu}");
            network.assert_nothing_is_left();
        }
    }
}

#[test]
fn a_route_with_a_small_mtu_at_either_end_costs_no_packet() {
    let mut network = with_routes(|_, _| Some(1_400));
    narrow(&mut network, 1_400, &[0, 1]);
    [4_000, LONG].into_iter().for_each(|length| network.echo(0, 1, length));
    assert_eq!(network.sent.iter().map(|packet| packet.bytes.len() + 28).max(), Some(1_400));
}

/// Rule T3. Tests of paths are rationed over all peers, unless they find something.
#[test]
fn a_caller_whose_own_mtu_falls_soon_reaches_all_of_its_peers_again() {
    static MTU: AtomicUsize = AtomicUsize::new(1_500);
    let config = Config { route_mtu: |_, _| Some(MTU.load(Relaxed)), ..Network::new(0).config };
    let mut network = Network::with(21, config);
    (1..21).for_each(|peer| network.echo(0, peer, 100_000));
    MTU.store(1_450, Relaxed);
    narrow(&mut network, 1_450, &[0]);
    let calls = Vec::from_iter((1..21).map(|peer| network.call(0, peer, ECHO, payload(100_000))));
    assert_eq!(calls.into_iter().filter(|&call| network.finish(call).is_err()).count(), 0);
}

/// Rules K4 and T5.
#[test]
fn messages_that_are_under_way_when_the_mtu_falls_arrive_whole_and_no_nonce_seals_two_packets() {
    for after in (1..8).map(|nth| nth * 450 * US) {
        let mut network = with_routes(|_, _| Some(9_000));
        assert_eq!([(); 2].map(|()| mtus_in_use(&mut network))[1], [9_000; 2]);
        let call = network.call(0, 1, ECHO, payload(LONG));
        network.run(after);
        narrow(&mut network, 1_300, &[0, 1]);
        assert!(network.finish(call) == Ok(payload(LONG)), "after {after:?}");
        assert!(network.hosts.iter().any(|host| host.bulk.counters().chunks_in_parts > 0));
        let mut by_nonce = BTreeMap::new();
        for Packet { bytes, .. } in network.sent.iter().filter(|packet| packet.bytes[0] == kind::DATA) {
            assert_eq!(*by_nonce.entry(&bytes[2..18]).or_insert(bytes), bytes);
        }
        network.assert_nothing_is_left();
    }
}

/// Rules W5 and T5. A forged packet is opened in its chunk's place, before it is found out.
#[test]
fn a_forged_chunk_between_the_parts_of_the_true_one_spoils_nothing() {
    let mut network = Network::new(2);
    let call = network.call(0, 1, ECHO, payload(200_000));
    narrow(&mut network, 1_300, &[0, 1]);
    let mut forgeries = 0;
    network.script = Box::new(|packet| match packet.bytes.len() {
        1_273.. => vec![],
        _ => vec![50 * US * u32::from(packet.bytes[0] == kind::DATA && packet.bytes[15] >> 6 == 1)],
    });
    while !network.has_ended(call) {
        network.run(10 * US);
        for mut packet in std::mem::take(&mut network.sent) {
            if packet.bytes[0] == kind::DATA && packet.bytes[14] != 0 {
                (packet.bytes[14], packet.bytes[15]) = (0, 0);
                packet.bytes.resize(1_472, 0);
                network.inject(packet, network.now + 25 * US);
                forgeries += 1;
            }
        }
    }
    assert!(network.finish(call) == Ok(payload(200_000)));
    assert!(forgeries > 100 && network.hosts[1].bulk.counters().dropped_unauthentic > 100);
}

#[test]
fn a_session_grows_as_far_as_both_routes_and_the_path_between_allow() {
    for (mtu, least) in [(9_216, 9_000), (4_000, 3_988), (1_500, 1_500)] {
        let mut network = with_routes(|_, _| Some(9_000));
        narrow(&mut network, mtu, &[0, 1]);
        network.echo(0, 1, LONG);
        let in_use = mtus_in_use(&mut network);
        assert!(in_use.iter().all(|it| (least..=mtu.min(9_000)).contains(it)), "{in_use:?} at {mtu}");
        assert!(network.hosts.iter().all(|host| host.bulk.counters().chunks_lost == 0));
    }
}

#[test]
fn a_session_grows_again_once_its_path_has_widened() {
    let mut network = Network::new(2);
    narrow(&mut network, 1_300, &[0, 1]);
    network.echo(0, 1, LONG);
    narrow(&mut network, 1_500, &[0, 1]);
    network.run(3_000 * MS);
    assert_eq!([(); 2].map(|()| mtus_in_use(&mut network))[1], [1_500; 2]);
}

#[test]
fn a_path_that_fits_is_never_tested_and_random_loss_does_not_shrink_it() {
    let (mut network, mut random) = (Network::new(2), fastrand::Rng::with_seed(1));
    [10, 4_000, LONG].into_iter().for_each(|length| network.echo(0, 1, length));
    assert_eq!(network.hosts[0].express.counters().path_tests_sent, 0);
    network.script = Box::new(move |_| if random.u8(..20) == 0 { vec![] } else { on_time() });
    (0..500).for_each(|nth| network.echo(0, 1, if nth % 10 == 0 { 100_000 } else { 8_000 }));
    let counters = network.hosts[0].express.counters();
    assert_eq!((counters.mtu_lowered, counters.marks_given_up), (0, 0));
}

/// Rule T3.
#[test]
fn a_silent_peer_does_not_delay_the_finding_of_a_black_hole_on_the_way_to_another() {
    let wait = |is_silent: bool, after_ms: u32| {
        let mut network = Network::new(3);
        [1, 2].into_iter().for_each(|server| network.echo(0, server, LONG));
        network.hosts[2].frozen = is_silent;
        let keep_calling = |network: &mut Network, ms: u32| {
            for _ in 0..ms / 5 {
                [2, 1].into_iter().for_each(|server| _ = network.call(0, server, ECHO, payload(10)));
                network.run(5 * MS);
            }
        };
        keep_calling(&mut network, after_ms);
        narrow(&mut network, 1_450, &[0, 1]);
        keep_calling(&mut network, 150);
        let (began, call) = (network.now, network.call(0, 1, ECHO, payload(200_000)));
        keep_calling(&mut network, 2_000);
        network.ended_at(call) - began
    };
    let longest = |is_silent| (0..8).map(|nth| wait(is_silent, 1_400 + 50 * nth)).max().unwrap();
    assert!(longest(false) < 500 * MS, "CONTROL: it takes as long with no silent peer");
    let wait = longest(true);
    assert!(wait < 500 * MS, "a call took {wait:?}");
}
