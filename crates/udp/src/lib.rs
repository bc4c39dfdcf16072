//! Batched UDP sockets for Linux. All of the transport's unsafe code is here, but for the calls to the cipher.
//!
//! A *batch* is a run of packets of one size (the last may be shorter) with the same addresses, DSCP and
//! ECN. It crosses the kernel once: GSO on the way out, GRO on the way in. Where either is missing, the same
//! calls work a packet at a time. Sending and receiving neither block nor allocate.
#![allow(unsafe_code)]

mod address_ages;
mod ancillary;
mod byte_lock;
mod ecn;
mod fallback;
mod group;
mod lasting_file;
mod link;
mod listener;
mod netlink;
mod own_descriptors;
mod pages;
mod process;
mod receive;
mod routes;
mod scheduling;
mod send;
mod send_errors;
mod socket;
mod sys;
pub mod trial;
mod unshared;
mod wait;

pub use address_ages::AddressAges;
pub use byte_lock::try_lock_byte;
pub use ecn::Ecn;
pub use fallback::Fallback;
pub use group::{Sorting, can_sort, shard_of};
pub use lasting_file::LastingFile;
pub use link::{Link, interface_of, link_of, link_toward, links_of_wildcard, source_toward};
pub use listener::defer_accept;
pub use own_descriptors::read_without_descriptors;
pub use pages::{HUGE_PAGE_BYTES, prefer_huge_pages};
#[doc(hidden)]
pub use process::Process;
pub use receive::{Batch, Inbox, read_stamped, stamp_segments};
pub use routes::{NextHop, next_hop, route_mtu, unresolved_neighbours};
pub use scheduling::{current_core, never_preempt, restore_time_slice, shorten_time_slice, tighten_timers};
pub use send::{Envelope, MAX_BATCH_BYTES};
pub use send_errors::SendError;
pub use socket::{Inert, Options, Socket, receive_buffer_limit};
pub use unshared::{Unshared, outside_fork};
#[cfg(feature = "tokio")]
pub use wait::watch_with_tokio;
pub use wait::{Alarm, Doorbell, any_readable, wait, wait_to_read};
