//! The commands that an operator uses, as real processes.

mod copying;
mod doctor;
mod documents;
mod faults;
mod rack;
mod relay;
mod service;
mod support;
mod wireshark;
