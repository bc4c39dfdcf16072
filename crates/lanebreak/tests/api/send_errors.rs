//! Errors that quote the kernel.

use std::process::Command;
use std::time::Duration;

use lanebreak::{Doubt, Failure, Refusal};
use lanebreak_test_support::in_own_network;

use super::*;

const SOON: Duration = Duration::from_millis(300);

#[test]
fn a_call_with_no_route_says_so_and_a_call_to_a_dead_peer_does_not() {
    in_own_network(|| {
        let caller = builder().bind("0.0.0.0:0").unwrap().with_timeout(SOON);
        let error = caller.call("10.99.0.1:7400", "echo", "").wait().unwrap_err();
        assert_eq!(error.failure, Failure::NotExecuted(Refusal::Unreachable));
        assert_eq!(error.send_error.unwrap().code, libc::ENETUNREACH);
        assert!(error.to_string().contains("this host has no route to the peer"), "{error}");
        assert_eq!(caller.call("127.0.0.1:7400", "echo", "").wait().unwrap_err().send_error, None);
    });
}

#[test]
fn a_call_that_the_hosts_firewall_cuts_off_says_that_udp_is_blocked() {
    in_own_network(|| {
        let (server, caller) = (bind(echo_builder()), bind(builder()));
        caller.call(server.address(), "echo", "").wait().unwrap();
        let rule = "table inet t { chain c { type filter hook output priority 0; meta l4proto udp drop; }; }";
        assert!(Command::new("nft").arg(rule).status().unwrap().success());
        let error = caller.with_timeout(SOON).call(server.address(), "echo", "").wait().unwrap_err();
        assert!(matches!(
            error.failure,
            Failure::Unknown(Doubt::TimedOut) | Failure::NotExecuted(Refusal::Unreachable)
        ));
        assert!(error.to_string().contains("block UDP to the peer: Operation not permitted"), "{error}");
    });
}
