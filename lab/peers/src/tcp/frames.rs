//! Messages on a TCP stream. A frame is a header and a body.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice};
use std::sync::{Mutex, MutexGuard, OnceLock};

use bytes::{Buf, Bytes, BytesMut};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::Notify;

use crate::header::Header;

const READ_BYTES: usize = 16 << 10;
/// A frame up to this long is written by whoever sends it, with no hand-over to another thread.
const DIRECT_BYTES: usize = 16 << 10;
const PIECES_A_WRITE: usize = 64;

/// The sending side of a connection, which any thread may use, even before it is connected.
#[derive(Default)]
pub struct Outbox {
    writer: OnceLock<OwnedWriteHalf>,
    unsent: Mutex<Unsent>,
    stuck: Notify,
}

#[derive(Default)]
struct Unsent {
    pieces: VecDeque<Bytes>,
    bytes: usize,
    /// Whether the connection's task is writing, so that nobody else may.
    handed_over: bool,
}

impl Outbox {
    /// Queues a frame, to leave with the next [`Self::flush`].
    pub fn push(&self, row: usize, body: Bytes) {
        let mut unsent = self.unsent();
        unsent.bytes += Header::BYTES + body.len();
        unsent.pieces.extend([Header::encode(row, &body), body]);
    }

    /// Writes what is queued if it is little, and leaves the rest to the connection's task.
    pub fn flush(&self) {
        let mut unsent = self.unsent();
        if unsent.handed_over || unsent.bytes == 0 {
            return;
        }
        if let Some(writer) = self.writer.get().filter(|_| unsent.bytes <= DIRECT_BYTES) {
            // If this fails, the task will meet the same error.
            let written = write(writer, unsent.pieces.iter()).unwrap_or(0);
            unsent.advance(written);
        }
        if unsent.bytes > 0 {
            unsent.handed_over = true;
            self.stuck.notify_one();
        }
    }

    /// Has the connection's task write what is queued, so that several connections can be written at once.
    pub fn hand_over(&self) {
        let mut unsent = self.unsent();
        if unsent.bytes > 0 && !std::mem::replace(&mut unsent.handed_over, true) {
            self.stuck.notify_one();
        }
    }

    /// Carries frames both ways until the connection ends. Each that arrives goes to `deliver`, and whatever
    /// that pushes is flushed when no whole frame is left.
    pub async fn carry(&self, stream: TcpStream, deliver: impl FnMut(usize, Bytes)) -> io::Result<()> {
        let (reader, writer) = stream.into_split();
        let writer = self.writer.get_or_init(|| writer);
        tokio::select! {
            ended = self.read_frames(reader, deliver) => ended,
            ended = self.write_handed_over(writer) => ended,
        }
    }

    async fn read_frames(
        &self,
        mut reader: OwnedReadHalf,
        mut deliver: impl FnMut(usize, Bytes),
    ) -> io::Result<()> {
        let mut buffer = BytesMut::new();
        loop {
            let mut wanted = Header::BYTES;
            while let Some(header) = buffer.first_chunk().map(Header::decode) {
                wanted = Header::BYTES + header.body_bytes;
                if buffer.len() < wanted {
                    break;
                }
                deliver(header.row, buffer.split_to(wanted).freeze().slice(Header::BYTES..));
                wanted = Header::BYTES;
            }
            self.flush();
            // A long body is read straight into the place where it will stay.
            buffer.reserve(if wanted > READ_BYTES { wanted - buffer.len() } else { READ_BYTES });
            if reader.read_buf(&mut buffer).await? == 0 {
                return Ok(());
            }
        }
    }

    async fn write_handed_over(&self, writer: &OwnedWriteHalf) -> io::Result<()> {
        loop {
            self.stuck.notified().await;
            // The lock is not held while the kernel copies megabytes.
            while let Some(pieces) = self.next_pieces() {
                writer.writable().await?;
                let written = write(writer, pieces.iter())?;
                self.unsent().advance(written);
            }
        }
    }

    fn next_pieces(&self) -> Option<Vec<Bytes>> {
        let mut unsent = self.unsent();
        unsent.handed_over = unsent.bytes > 0;
        unsent.handed_over.then(|| unsent.pieces.iter().take(PIECES_A_WRITE).cloned().collect())
    }

    fn unsent(&self) -> MutexGuard<'_, Unsent> {
        self.unsent.lock().expect("a panic ends the process")
    }
}

impl Unsent {
    fn advance(&mut self, mut written: usize) {
        self.bytes -= written;
        while let Some(piece) = self.pieces.front_mut() {
            if written < piece.len() {
                return piece.advance(written);
            }
            written -= piece.len();
            self.pieces.pop_front();
        }
    }
}

/// Returns how many bytes the socket took, which may be none.
fn write<'a>(writer: &OwnedWriteHalf, pieces: impl Iterator<Item = &'a Bytes>) -> io::Result<usize> {
    let slices: Vec<IoSlice> = pieces.take(PIECES_A_WRITE).map(|piece| IoSlice::new(piece)).collect();
    match writer.try_write_vectored(&slices) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
        written => written,
    }
}
