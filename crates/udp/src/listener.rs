//! The one option that the admin port's listener needs.

use std::io;
use std::net::TcpListener;
use std::time::Duration;

/// Has the kernel keep each new connection back until its first bytes have come, or for about `patience`.
pub fn defer_accept(listener: &TcpListener, patience: Duration) -> io::Result<()> {
    crate::sys::set_option(listener, libc::IPPROTO_TCP, libc::TCP_DEFER_ACCEPT, patience.as_secs() as _)
}
