//! Messages on a TCP stream. A frame is a header and a body.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice};
use std::sync::{Mutex, MutexGuard, OnceLock};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::Notify;

use super::buffers::Buffers;
use crate::header::Header;

/// A row, and its request or response.
pub type Frame = (usize, Bytes);

/// Enough for all of a step's short calls to one peer. A longer body is read straight into a buffer of its own.
const READ_BYTES: usize = 32 << 10;
/// Up to this much is written by whoever sends it, with no hand-over to another thread.
const DIRECT_BYTES: usize = 64 << 10;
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
            let t = lanebreak_udp::probe::now(); let written = write(writer, unsent.pieces.iter()).unwrap_or(0); lanebreak_udp::probe::rec("Ssend", lanebreak_udp::probe::now() - t);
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

    /// Carries frames both ways until the connection ends. Those that arrive together go to `deliver` together, and
    /// it must take them all. Long ones are read into `buffers`, if there are any.
    pub async fn carry(
        &self,
        stream: TcpStream,
        buffers: Option<&'static Buffers>,
        deliver: impl FnMut(&mut Vec<Frame>),
    ) -> io::Result<()> {
        let (reader, writer) = stream.into_split();
        let writer = self.writer.get_or_init(|| writer);
        tokio::select! {
            biased;
            ended = self.write_handed_over(writer) => ended,
            ended = read_frames(reader, buffers, deliver) => ended,
        }
    }

    async fn write_handed_over(&self, writer: &OwnedWriteHalf) -> io::Result<()> {
        loop {
            self.stuck.notified().await;
            // The lock is not held while the kernel copies megabytes.
            while let Some(pieces) = self.next_pieces() {
                writer.writable().await?;
                let t = lanebreak_udp::probe::now(); let written = write(writer, pieces.iter())?; lanebreak_udp::probe::rec("Csend", lanebreak_udp::probe::now() - t); lanebreak_udp::probe::since_latest("6sent");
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

async fn read_frames(
    mut reader: OwnedReadHalf,
    buffers: Option<&'static Buffers>,
    mut deliver: impl FnMut(&mut Vec<Frame>),
) -> io::Result<()> {
    let (mut unread, mut frames) = (BytesMut::new(), Vec::new());
    loop {
        let header = unread.first_chunk().map(Header::decode);
        match header {
            Some(Header { row, body_bytes }) if unread.len() >= Header::BYTES + body_bytes => {
                unread.advance(Header::BYTES);
                frames.push((row, unread.split_to(body_bytes).freeze()));
            }
            _ if !frames.is_empty() => deliver(&mut frames),
            Some(Header { row, body_bytes }) if body_bytes > READ_BYTES => {
                let mut body =
                    buffers.map_or_else(|| Vec::with_capacity(body_bytes), |it| it.take(body_bytes));
                body.extend_from_slice(&unread.split()[Header::BYTES..]);
                while let missing @ 1.. = body_bytes - body.len() {
                    read_some(&mut reader, &mut (&mut body).limit(missing)).await?;
                }
                frames
                    .push((row, if let Some(buffers) = buffers { buffers.lend(body) } else { body.into() }));
            }
            _ => {
                // Waiting first lets the last frames be dropped, so that their memory is used again.
                reader.readable().await?;
                unread.reserve(READ_BYTES);
                read_some(&mut reader, &mut unread).await?;
            }
        }
    }
}

async fn read_some(reader: &mut OwnedReadHalf, buffer: &mut impl BufMut) -> io::Result<()> {
    if reader.read_buf(buffer).await? == 0 { Err(ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
}

/// Returns how many bytes the socket took, which may be none.
fn write<'a>(writer: &OwnedWriteHalf, pieces: impl Iterator<Item = &'a Bytes>) -> io::Result<usize> {
    let slices: Vec<IoSlice> = pieces.take(PIECES_A_WRITE).map(|piece| IoSlice::new(piece)).collect();
    match writer.try_write_vectored(&slices) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
        written => written,
    }
}
