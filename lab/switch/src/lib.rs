//! The rack: switch ports and faults as pure logic, and a top-of-rack switch that runs them on real packets.
//!
//! - [`model`] has no I/O, clock or thread. The simulator and the switch share it.
//! - [`Config`] and [`AddressPlan`] say what a switch is to do, and where hosts find it.
//! - [`run`] is the switch: threads that move packets from a medium, through the model, and back.
//! - [`Panel`] is how another process turns faults on and reads statistics, even after the switch is killed.
//!
//! The switch reads addresses, ports, length, DSCP and ECN, and nothing of the protocol that it carries.

mod addresses;
mod capture;
mod clock;
mod config;
mod deliveries;
mod medium;
pub mod model;
mod namespace;
mod panel;
mod relay;
mod switch;

pub use addresses::{AddressPlan, HOST_PORTS, Reservation};
pub use config::{Config, Flaws, Lane, Role, Threads, Waiting};
pub use deliveries::{Delivery, DeliverySampler};
pub use namespace::Namespace;
pub use panel::{Counter, Lag, LaneLag, Panel, PortId, QueueSample, Statistics};
pub use switch::{run, run_until};
