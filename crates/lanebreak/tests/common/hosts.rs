use std::net::{SocketAddr, ToSocketAddrs};
use std::process::Command;

/// Makes `two.test:7400` lead to two addresses, or else skips the test. Only for use within `in_own_network`.
pub fn name_with_two_addresses() -> Option<[SocketAddr; 2]> {
    let hosts = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&hosts, "127.0.0.2 two.test\n127.0.0.3 two.test\n").unwrap();
    let mount = Command::new("mount").arg("--bind").arg(hosts.path()).arg("/etc/hosts").status();
    assert!(mount.unwrap().success());
    let addresses = Vec::from_iter("two.test:7400".to_socket_addrs().unwrap()).try_into().ok();
    if addresses.is_none() {
        lanebreak_test_support::skip("its resolver takes only one line of /etc/hosts for a name");
    }
    addresses
}
