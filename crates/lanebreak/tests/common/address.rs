//! An address for a server that is stopped and started again. The tests of other crates include this too.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;

/// A loopback address that no other test has, with a port below those that the kernel hands out. So it stays
/// free while its server is down.
pub fn own_address() -> SocketAddr {
    static TAKEN: AtomicU16 = AtomicU16::new(0);
    let [.., high, low] = std::process::id().to_be_bytes();
    let nth = TAKEN.fetch_add(1, Relaxed);
    (Ipv4Addr::new(127, high, low, 1 + (nth % 254) as u8), 17_400 + nth / 254 * 32).into()
}
