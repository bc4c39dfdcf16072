//! What goes around a [cut](super::c_core), so that the core reports the reset before it fails any read.
//!
//! - The core must get the end of the false message and all that follows in one read of its socket. One write does not ensure that:
//!   the core fills each of its buffers to the last byte before it takes another, even when it is idle. So a cut that would
//!   not fit the buffer is moved on by frames that mean nothing, and the buffer ends before the message does.
//! - A ping follows. Otherwise the core unlocks the connection just before it reports the reset, and a read that a handler
//!   begins in between fails first. With an answer to write, it keeps the lock until afterwards.

use std::io;

use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::proxy::frame::{HEAD_BYTES, Head, PING, PRIORITY_BYTES, PRIORITY_FRAME};

/// The core's buffers are multiples of this: `kSmallAlloc`, in its `posix_endpoint.cc`.
pub const BUFFER_BYTES: usize = 8 << 10;
const RESET_BYTES: usize = HEAD_BYTES + size_of::<u32>();
const PING_BYTES: usize = 8;

/// How much has been written to a connection. It wraps, at a multiple of [`BUFFER_BYTES`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Offset(pub u16);

impl Offset {
    pub fn advance(&mut self, bytes: usize) {
        self.0 = self.0.wrapping_add(bytes as u16);
    }

    /// What to write here for `cut`, which ends with a reset. The core takes frequent pings for an attack.
    pub fn place(self, cut: &[u8], may_ping: bool) -> Vec<u8> {
        let Some(Head { stream, .. }) = Head::read(cut) else { return cut.into() };
        let (mut before, mut after) = (Vec::new(), Vec::new());
        if may_ping {
            Head { length: PING_BYTES, kind: PING, flags: 0, stream: 0 }.put(&[0; PING_BYTES], &mut after);
        }
        let (end, after_message) = (usize::from(self.0) + cut.len() + after.len(), RESET_BYTES + after.len());
        while (1..=after_message).contains(&((end + before.len()) % BUFFER_BYTES)) {
            Head { length: PRIORITY_BYTES, kind: PRIORITY_FRAME, flags: 0, stream }
                .put(&[0; PRIORITY_BYTES], &mut before);
        }
        [&before, cut, &after].concat()
    }
}

/// The standby's socket.
pub struct Counted {
    pub socket: TcpStream,
    pub offset: Offset,
}

impl Counted {
    pub async fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.offset.advance(bytes.len());
        self.socket.write_all(bytes).await
    }
}

#[cfg(test)]
#[path = "cut_tests.rs"]
mod tests;
