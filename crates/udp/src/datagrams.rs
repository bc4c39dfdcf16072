//! All that a lane's driver needs of a socket, so that something other than the kernel's can stand in for one.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;

use crate::{Envelope, Inbox, Socket};

/// Sends and receives batches of datagrams, and never blocks. Its descriptor is readable while a batch waits.
pub trait Datagrams: AsFd + Send + Sync {
    /// The address that it is bound to.
    fn local_addr(&self) -> SocketAddr;

    /// Sends `bytes` as packets of `envelope.segment_bytes`. It fails with `WouldBlock` if it has no room for now. Any other
    /// error is as good as a loss, and success promises no delivery.
    fn send(&self, envelope: &Envelope, bytes: &[u8]) -> io::Result<()>;

    /// Replaces the contents of `inbox` with some of what has arrived, and returns the number of batches.
    fn receive(&self, inbox: &mut Inbox) -> io::Result<usize>;
}

impl Datagrams for Socket {
    fn local_addr(&self) -> SocketAddr {
        self.local_addr()
    }

    fn send(&self, envelope: &Envelope, bytes: &[u8]) -> io::Result<()> {
        self.send(envelope, bytes)
    }

    fn receive(&self, inbox: &mut Inbox) -> io::Result<usize> {
        self.receive(inbox)
    }
}
