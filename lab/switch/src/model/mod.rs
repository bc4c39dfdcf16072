//! The network as pure logic. Time is an argument, in nanoseconds on any one clock.
//!
//! A packet crosses its host's link, then (between racks) an uplink port in each switch, then its receiver's
//! downlink. Each is a [`Port`] followed by [`Fabric::delay_ns`] of cable. A host's [`Faults`] strike as a
//! packet leaves that host's link or its downlink.

mod fabric;
mod faults;
mod packet;
mod port;

pub use fabric::Fabric;
pub use faults::{BitFlip, Dice, Fate, Fault, Faults};
pub use lanebreak_udp::Ecn;
pub use packet::{ETHERNET_BYTES, IPV4_UDP_HEADER_BYTES, PRIORITIES, Packet, Priority};
pub use port::{Departure, Port, PortConfig};

#[cfg(test)]
mod faults_tests;
#[cfg(test)]
mod port_tests;
