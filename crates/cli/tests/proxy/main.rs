//! `lanebreak proxy`: real processes between stock gRPC clients and servers.

mod faults;
mod history;
mod interop;
mod load;
mod operating;
mod support;
