use std::net::SocketAddr;
use std::time::Duration;

use lanebreak::diagnosis::inspect;
use lanebreak::{Builder, Endpoint, Key};
use lanebreak_switch::Flaws;
use lanebreak_switch::model::Fabric;
use lanebreak_test_support::Stopwatch;

use crate::address::own_address;
use crate::rack::Racks;
use crate::support::*;

/// The doctor tells hosts apart by their IP addresses. So each end has one of its own.
fn bind(builder: Builder) -> Endpoint {
    builder.bind(own_address()).unwrap()
}

#[track_caller]
fn examine(site: &Site, peer: SocketAddr, code: i32) -> String {
    site.run(&format!("doctor {peer} --gentle --bind {}", own_address()), code)
}

/// What the doctor at host 0 says of host 1.
fn across(racks: Racks, options: &str, code: i32) -> String {
    let (site, plan) = (Site::new(), &racks.plan);
    let (peer, own) = (plan.peer_address(0, 1), plan.bind_address(0));
    let _server = site.builder().alias(peer).bind(plan.bind_address(1)).unwrap();
    site.run(&format!("doctor {peer} --bind {own}{options}"), code)
}

/// What the doctor says through a switch with this MTU that clears DSCP, and passes only so many of each host's ports.
fn through_bad_hop(mtu: u32, open_ports: u16, code: i32) -> String {
    let fabric = Fabric { racks: 1, hosts_per_rack: 2, mtu, ..Fabric::default() };
    across(
        Racks::flawed(fabric, Flaws { clears_dscp: true, open_ports: Some(open_ports) }),
        " --gentle",
        code,
    )
}

/// What the doctor says across an uplink that is much slower than the hosts' links, so that a queue forms there.
fn through_switches(priorities: bool) -> String {
    let fabric =
        Fabric { hosts_per_rack: 1, uplink_bits_per_second: 20_000_000, priorities, ..Fabric::default() };
    across(Racks::start(fabric), "", 0)
}

#[test]
fn a_sound_path_gets_a_clean_bill() {
    let site = Site::new();
    let server = bind(site.builder().link_gbps(25.0));
    let said = examine(&site, server.address(), 0);
    for line in [
        "key       ok",
        "ports     ok",
        "MTU       ok",
        "paths     ok",
        "DSCP out  ok",
        "DSCP back ok",
        "paced to 25 Gbit/s",
    ] {
        assert_says(&said, line);
    }
    assert_says(&said, "offloads  ok       On the peer");
}

#[test]
fn a_wrong_key_and_a_dead_peer_are_told_apart() {
    let site = Site::new();
    let server = bind(site.builder().keys(Key::generate()));
    assert_says(&examine(&site, server.address(), 1), "does not hold our key");
    let silent = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    assert_says(&examine(&site, silent.local_addr().unwrap(), 1), "Nothing answers");
}

#[test]
fn a_missing_right_and_a_missing_key_are_named() {
    let site = Site::new();
    let server = bind(site.builder().allow("other", ["echo"]));
    let said = examine(&site, server.address(), 0);
    for line in ["key       unclear", "lanebreak.doctor", "ports     ok", "paths     ok"] {
        assert_says(&said, line);
    }
    assert_says(&site.run(&format!("doctor {} --no-key", server.address()), 1), "Leave out --no-key");
}

#[test]
fn a_slow_link_is_not_taken_for_a_firewall() {
    let fabric = Fabric { hosts_per_rack: 1, uplink_bits_per_second: 1_200_000, ..Fabric::default() };
    let said = across(Racks::start(fabric), " --gentle", 0);
    assert_says(&said, "ports     ok");
    assert_says(&said, "paths     ok");
}

#[test]
fn a_hop_that_clears_dscp_is_found_in_both_directions() {
    let said = through_bad_hop(1_500, 2, 0);
    assert_says(&said, "56 arrives as 0");
    assert_says(&said, "DSCP back poor");
    // The two ports that it listens on are all that a firewall must open.
    assert_says(&said, "paths     ok");
}

#[test]
fn a_hop_with_a_small_mtu_is_measured() {
    let said = through_bad_hop(1_420, 2, 0);
    assert!((1_408..=1_420).any(|mtu| said.contains(&format!("Use --mtu {mtu},"))), "{said}");
    assert_says(&through_bad_hop(576, 2, 0), "Use --mtu 576,");
}

#[test]
fn a_firewall_on_the_bulk_port_is_named() {
    assert_says(&through_bad_hop(1_500, 1, 1), "Short calls work and long ones do not");
}

#[test]
fn a_fallback_to_tcp_is_named_and_where_there_is_none_so_is_the_setting() {
    lanebreak_test_support::in_own_network(|| {
        let block = |rule: &str| {
            let table = format!(
                "flush ruleset; table inet t {{ chain c {{ type filter hook input priority 0; {rule} drop; }}; }}"
            );
            assert!(std::process::Command::new("nft").arg(table).status().unwrap().success());
        };
        let site = Site::new();
        let (listening, plain) =
            (site.builder().tcp(true).bind("127.0.0.2:7400").unwrap(), bind(site.builder()));
        block("udp dport 7401");
        assert_says(&examine(&site, listening.address(), 0), "on 7401, so long messages go by TCP");
        block("meta l4proto udp");
        assert_says(&examine(&site, listening.address(), 0), "on 7400 or 7401, so all calls go by TCP");
        assert_says(&examine(&site, plain.address(), 1), "run the peer with --tcp");
        site.run("ping 127.0.0.2:7400 --count 1 --no-tcp-fallback", 1);
    });
}

#[test]
fn a_neighbour_on_the_next_ports_costs_no_path() {
    let site = Site::new();
    let address = own_address();
    let _neighbour = site.builder().bind((address.ip(), 17_404)).unwrap();
    let server = site.builder().bind(address).unwrap();
    let said = examine(&site, server.address(), 0);
    assert_says(&said, "paths     ok");
}

#[test]
fn a_peer_without_offloads_is_named() {
    let site = Site::new();
    let server = bind(site.builder().without_offloads());
    assert_says(&examine(&site, server.address(), 0), "On the peer, packets leave one by one");
}

#[test]
fn socket_buffers_are_judged_by_what_the_kernel_allows() {
    let site = Site::new();
    let server = bind(site.builder());
    let said = site.run(&format!("doctor {} --gentle", server.address()), 0);
    let Ok(allowed) = std::fs::read_to_string("/proc/sys/net/core/rmem_max") else { return };
    assert_eq!(
        said.contains("net.core.rmem_max"),
        allowed.trim().parse::<u64>().unwrap() < 4 << 20,
        "{said}"
    );
}

#[test]
fn a_switch_with_priority_queues_is_told_from_one_without() {
    for (priorities, finding) in [(true, "priority  ok"), (false, "priority  unclear")] {
        let (watch, said) = (Stopwatch::start(), through_switches(priorities));
        // The doctor takes the median of 500 ms of calls.
        watch.unless_stalled(Duration::from_millis(200), || assert_says(&said, finding));
    }
}

#[test]
fn a_doctor_does_not_disturb_another_hosts_inspection() {
    let site = Site::new();
    let (server, other) = (bind(site.builder()), bind(site.builder().dscp([1; 8])));
    let seen = inspect(&other, server.address(), || {
        assert_says(&examine(&site, server.address(), 0), "DSCP out  ok");
        other.ping(server.address(), "").wait().map(drop)
    });
    assert_eq!(seen.unwrap().theirs.express.dscps, 1 << 1);
}
