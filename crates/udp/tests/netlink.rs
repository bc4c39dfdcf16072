//! A file of its own, since a process has only one netlink port with its number.

use lanebreak_udp::AddressAges;
use netlink_sys::{Socket, SocketAddr};

#[test]
fn the_netlink_port_with_the_number_of_the_process_is_left_to_the_program() {
    let _address_ages = AddressAges::follow().unwrap();
    Socket::new(libc::NETLINK_ROUTE).unwrap().bind(&SocketAddr::new(std::process::id(), 0)).unwrap();
}
