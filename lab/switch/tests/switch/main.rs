//! The switch by itself, with plain UDP and TCP.
//!
//! A busy machine can only make packets later. So these tests check that nothing is early, and read order,
//! loss and depth from slow links, whose queues last for hundreds of milliseconds.

mod capture;
mod faults;
mod limits;
mod network;
mod paths;
mod ports;
mod tun;
