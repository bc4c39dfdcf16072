//! `lanebreak proxy`: real processes between stock gRPC clients and servers.

#[path = "../../../../crates/lanebreak/tests/common/address.rs"]
mod address;
mod faults;
mod history;
mod interop;
mod load;
mod operating;
#[path = "../common/signal.rs"]
mod signal;
mod support;
