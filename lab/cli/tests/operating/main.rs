//! The commands that an operator uses, as real processes.

#[path = "../../../../crates/lanebreak/tests/common/address.rs"]
mod address;
mod cleaning;
mod copying;
mod doctor;
mod documents;
#[path = "../common/exit.rs"]
mod exit;
mod faults;
mod format_1;
#[path = "../../../../crates/lanebreak/tests/common/hosts.rs"]
mod hosts;
mod metrics_port;
mod pipes;
mod rack;
mod revoking;
mod service;
#[path = "../common/signal.rs"]
mod signal;
mod support;
#[path = "../common/transfer_wire.rs"]
mod transfer_wire;
mod warnings;
mod wireshark;
