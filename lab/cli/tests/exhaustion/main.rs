//! One member sends whatever it likes to `serve` or `cache`, as fast as it can. The server's memory must stay
//! within what its guide states, and another caller must still be served.

mod cache;
#[path = "../common/exit.rs"]
mod exit;
mod hog;
mod serve;
#[path = "../common/signal.rs"]
mod signal;
#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "../operating/support.rs"]
mod support;
#[path = "../common/transfer_wire.rs"]
mod transfer_wire;

const MIB: usize = 1 << 20;
