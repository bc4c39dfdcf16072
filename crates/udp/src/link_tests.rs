use std::process::Command;

use lanebreak_test_support::in_own_network;

use super::*;
use crate::route_mtu;

fn sh(script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).status().unwrap().success(), "{script}");
}

/// A veth named as the host's own first interface is, which is how containers name theirs.
fn plug_in_eth0() {
    sh("ip link add eth0 type veth peer name far; ip link set eth0 up; ip link set far up
        ip addr add 10.99.0.1/24 dev eth0; ip addr add fd00::1/64 dev eth0 nodad");
}

#[test]
fn a_veth_has_no_rate_though_sysfs_shows_hardware_of_its_name() {
    in_own_network(|| {
        plug_in_eth0();
        sh("mount -t tmpfs tmpfs /sys/class/net; mkdir -p /sys/class/net/eth0/device");
        assert_eq!(link_of([10, 99, 0, 1].into()), Some(Link { mtu: 1500, bits_per_second: None }));
        assert!(is_hardware("lo"), "an interface without a kind is told from one with");
    });
}

#[test]
fn a_routes_mtu_counts_before_its_interfaces() {
    in_own_network(|| {
        plug_in_eth0();
        sh("ip route add 10.78.0.0/24 dev eth0 mtu 1400; ip route add fd01::/64 dev eth0 mtu 1300");
        let toward = |peer: &str| route_mtu(peer.parse().unwrap(), None).map_err(|error| error.kind());
        assert_eq!(toward("10.99.0.2:7400"), Ok(1500));
        assert_eq!(toward("10.78.0.2:7400"), Ok(1400));
        assert_eq!(toward("[::ffff:10.78.0.2]:7400"), Ok(1400));
        assert_eq!(toward("[fd01::2]:7400"), Ok(1300));
        assert_eq!(toward("10.79.0.2:7400"), Err(std::io::ErrorKind::NetworkUnreachable));
    });
}
