//! The network as pure logic. Time is an argument, in nanoseconds on any one clock.
//!
//! A packet crosses its host's link, then (between racks) an uplink port in each switch, then its receiver's
//! downlink. Each is a [`Port`] followed by [`Fabric::delay_ns`] of cable. In each switch it passes a
//! [`Forwarder`] on its way from one port to the next. A host's [`Faults`] and [`Jitter`] strike as a packet leaves
//! that host's link or its downlink.

mod fabric;
mod faults;
mod forwarder;
mod packet;
mod port;

pub use fabric::{FAULTY_PATH, Fabric, Flow};
pub use faults::{BitFlip, Dice, Fate, Fault, Faults, Jitter};
pub use forwarder::{FORWARDER_QUEUE_NS, Forwarder};
pub use lanebreak_udp::Ecn;
pub use packet::{ETHERNET_BYTES, IPV4_UDP_HEADER_BYTES, PRIORITIES, Packet, Priority};
pub use port::{Departure, Port, PortConfig};

#[cfg(test)]
mod fabric_tests;
#[cfg(test)]
mod faults_tests;
#[cfg(test)]
mod forwarder_tests;
#[cfg(test)]
mod port_tests;
