//! A name has an address of each IP version, and its server can be reached only by IPv6.

use std::time::{Duration, Instant};

use lanebreak::Service;
use lanebreak_test_support::{expect_failure, in_own_network};

use crate::name_server::SystemFile;
use crate::{builder, eventually, server_at, who};

const NAME: &str = "both.test:7400";

/// P142. This network has no route to the IPv4 address.
#[test]
fn a_service_from_dns_takes_ipv6_if_ipv4_has_no_route() {
    in_own_network(|| {
        let _hosts = SystemFile::hosts("10.99.0.1 both.test\n::1 both.test");
        let (caller, _server) = (builder().bind("0.0.0.0:0").unwrap(), server_at("[::1]:7400", "six"));
        eventually("a call by the name succeeds", || who(&caller, NAME).is_ok());
        let service = Service::dns(NAME).unwrap();
        eventually("it has a member", || !service.members().is_empty());
        let result = who(&caller, service.any()).map_err(|error| (service.members(), error));
        expect_failure("bug-a-dns-service-takes-ipv4-addresses-that-have-no-route", "10.99.0.1", || {
            assert_eq!(result.unwrap(), "six");
        });
    });
}

/// The calls last for longer than it takes a silent peer to become suspect.
#[test]
fn calls_by_name_move_on_to_ipv6_if_nobody_answers_by_ipv4() {
    in_own_network(|| {
        let _hosts = SystemFile::hosts("127.0.0.1 both.test\n::1 both.test");
        let (caller, _server) = (builder().bind("0.0.0.0:0").unwrap(), server_at("[::1]:7400", "six"));
        let hasty = caller.with_timeout(Duration::from_millis(500));
        let (began, mut result) = (Instant::now(), who(&hasty, NAME));
        while result.is_err() && began.elapsed() < Duration::from_secs(4) {
            std::thread::sleep(Duration::from_millis(50));
            result = who(&hasty, NAME);
        }
        eventually("a call to the address succeeds", || who(&caller, "[::1]:7400").is_ok());
        expect_failure("bug-a-name-never-moves-on-to-its-ipv6-address", "no call got through", || {
            result.expect("no call got through");
        });
    });
}
