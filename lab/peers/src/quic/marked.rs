//! A socket for quinn whose packets carry a DSCP. quinn's own writes the whole traffic class of every packet, with
//! the ECN bits alone, so a socket option would have no effect.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, sendmsg};
use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, Runtime, TokioRuntime, UdpPoller};

#[derive(Debug)]
struct Marked {
    /// Does all but the sending.
    usual: Arc<dyn AsyncUdpSocket>,
    socket: UdpSocket,
    dscp: u8,
}

/// Must be called within a runtime.
pub fn wrap(socket: UdpSocket, dscp: u8) -> io::Result<Arc<dyn AsyncUdpSocket>> {
    let usual = TokioRuntime.wrap_udp_socket(socket.try_clone()?)?;
    Ok(if dscp == 0 { usual } else { Arc::new(Marked { usual, socket, dscp }) })
}

impl AsyncUdpSocket for Marked {
    /// What the kernel refuses is lost, and QUIC sends it again.
    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        let class = self.dscp << 2 | transmit.ecn.map_or(0, |ecn| ecn as u8);
        let segment = transmit.segment_size.unwrap_or(0) as u16;
        let options = [ControlMessage::Ipv4Tos(&class), ControlMessage::UdpGsoSegments(&segment)];
        let options = &options[..1 + usize::from(segment > 0)];
        let (contents, to) = ([IoSlice::new(transmit.contents)], SockaddrStorage::from(transmit.destination));
        let _ = sendmsg(self.socket.as_raw_fd(), &contents, options, MsgFlags::empty(), Some(&to));
        Ok(())
    }

    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Arc::clone(&self.usual).create_io_poller()
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        meta: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        self.usual.poll_recv(context, buffers, meta)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.usual.local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        self.usual.max_transmit_segments()
    }

    fn max_receive_segments(&self) -> usize {
        self.usual.max_receive_segments()
    }

    fn may_fragment(&self) -> bool {
        self.usual.may_fragment()
    }
}

#[cfg(test)]
#[path = "marked_tests.rs"]
mod tests;
