//! A caller with the usual address, `0.0.0.0:0`, among peers of both IP versions.

use std::process::Command;

use lanebreak_test_support::in_own_network;

use super::calls::echoes_every_length;
use super::*;

/// Makes `both.test` lead to these two addresses. Only for use within `in_own_network`.
fn name_both(v4: &str, v6: &str) {
    let hosts = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&hosts, format!("{v4} both.test\n{v6} both.test\n")).unwrap();
    let mount = Command::new("mount").arg("--bind").arg(hosts.path()).arg("/etc/hosts").status();
    assert!(mount.unwrap().success());
}

#[test]
fn a_caller_on_any_address_reaches_both_ip_versions_and_is_called_at_its_own() {
    in_own_network(|| {
        let caller = echo_builder().bind("0.0.0.0:0").unwrap();
        for server in ["127.0.0.1:0", "[::1]:0"].map(|address| echo_builder().bind(address).unwrap()) {
            echoes_every_length(&caller, server.address());
        }
        assert_eq!(caller.address().ip().to_string(), "0.0.0.0");
        echoes_every_length(&bind(builder()), caller.address());
    });
}

#[test]
fn a_server_on_a_fixed_port_of_the_ipv4_wildcard_is_not_open_to_ipv6() {
    in_own_network(|| {
        let _server = echo_builder().bind("0.0.0.0:7400").unwrap();
        std::net::UdpSocket::bind("[::1]:7400").expect("the port is free in IPv6");
    });
}

#[test]
fn the_first_call_by_name_takes_ipv6_if_ipv4_has_no_route() {
    in_own_network(|| {
        name_both("10.99.0.1", "::1");
        let _server = echo_builder().bind("[::1]:7400").unwrap();
        let caller = builder().bind("0.0.0.0:0").unwrap();
        assert_eq!(caller.call("both.test:7400", "echo", "first").wait().unwrap(), "first");
    });
}

#[test]
fn a_failed_call_does_not_move_a_name_to_ipv6_where_its_server_may_not_listen() {
    in_own_network(|| {
        name_both("127.0.0.1", "::1");
        let caller = builder().bind("0.0.0.0:0").unwrap();
        caller.call("both.test:7400", "echo", "").wait().unwrap_err();
        let _server = echo_builder().bind("127.0.0.1:7400").unwrap();
        assert_eq!(caller.wait_for_ready().call("both.test:7400", "echo", "next").wait().unwrap(), "next");
    });
}
