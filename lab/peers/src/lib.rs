//! The transports that Lanebreak is measured against, each set up as its advocate would.
//!
//! All of them get what Lanebreak gets from a host: short calls and bulk are kept apart, on two ports, two
//! connections and two sets of threads; they run on the same cores, from Tokio on a plain host and polling on a
//! tuned one; and a call ends within
//! two seconds. Only QUIC pays for encryption, as Lanebreak does. `lab/peers/README.md` lists every setting.

mod call;
mod grpc;
mod header;
mod lanes;
pub mod pipe;
mod quic;
mod sockets;
mod tcp;

pub use grpc::{Grpc, GrpcOverLanebreak, ShortGrpc};
pub use quic::Quic;
pub use sockets::KERNEL_SETTINGS;
pub use tcp::{ShortTcp, Tcp, TcpCareful, TcpDscp};

/// For the environment of a peer's process. By default the allocator maps each long message afresh and unmaps it
/// after use, and the page faults then cost more than the transport. Lanebreak pools its buffers; this has glibc
/// keep what is freed, and use huge pages.
pub const ENVIRONMENT: &[(&str, &str)] = &[(
    "GLIBC_TUNABLES",
    "glibc.malloc.hugetlb=1:glibc.malloc.mmap_threshold=33554432:glibc.malloc.trim_threshold=4294967296",
)];
