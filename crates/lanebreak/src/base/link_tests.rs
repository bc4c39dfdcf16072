use std::process::Command;

use super::*;

fn link(mtu: usize, gbps: Option<u64>) -> Link {
    Link { mtu, bits_per_second: gbps.map(|gbps| gbps * 1_000_000_000) }
}

#[test]
fn a_lone_interface_gives_its_rate_and_its_mtu_short_of_jumbo_frames() {
    assert_eq!(common_to(&[link(9_000, Some(100))]), link(1_500, Some(100)));
    assert_eq!(common_to(&[link(1_460, None)]), link(1_460, None));
    assert_eq!(common_to(&[]), link(1_500, None));
}

#[test]
fn a_management_port_does_not_set_the_rate_of_a_gpu_host() {
    let management = link(1_500, Some(1));
    for fabric in [link(4_200, Some(400)), link(4_200, None), management] {
        assert_eq!(common_to(&[management, fabric]), link(1_500, None));
    }
}

/// The test runs itself again, in a network namespace of its own.
#[test]
fn a_wildcard_takes_the_smallest_mtu_of_the_interfaces_in_use_whatever_the_default_route() {
    const INSIDE: &str = "LANEBREAK_TEST_NAMESPACE";
    const HOST: &str = "set -e; ip link set lo up mtu 1000
        nic() { ip link add $1 mtu $2 type veth peer name $1-far mtu $2; ip address add $3 dev $1; }
        nic management 1500 10.0.0.2/24; nic fabric 1400 10.1.0.2/24; nic spare 1300 10.2.0.2/24
        for name in management fabric; do ip link set $name up; ip link set $name-far up; done
        ip route add default via 10.0.0.1";
    if std::env::var_os(INSIDE).is_some() {
        let mtu_at = |local: &str| assumed_at(local.parse().unwrap()).mtu;
        return assert_eq!(
            ["0.0.0.0", "::", "10.0.0.2", "10.1.0.2"].map(mtu_at),
            [1_400, 1_400, 1_500, 1_400]
        );
    }
    let unshare = |script: &str| {
        let mut command = Command::new("unshare");
        command.args(["--net", "--map-root-user", "sh", "-c", script]).arg(std::env::current_exe().unwrap());
        command.arg(std::thread::current().name().unwrap()).env(INSIDE, "").output()
    };
    if !unshare(HOST).is_ok_and(|output| output.status.success()) {
        return eprintln!("skipped: this needs iproute2, and the right to make a network namespace");
    }
    let said = String::from_utf8(unshare(&format!("{HOST}; exec \"$0\" \"$1\"")).unwrap().stdout).unwrap();
    assert!(said.contains("1 passed"), "{said}");
}
