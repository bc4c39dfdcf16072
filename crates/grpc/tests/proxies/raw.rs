//! A client that writes HTTP/2's frames by hand.

use std::net::SocketAddr;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::mpsc;

use crate::support::soon;

pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const RST_STREAM: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const GOAWAY: u8 = 7;
pub const CONTINUATION: u8 = 9;
pub const END_STREAM: u8 = 1;
pub const END_HEADERS: u8 = 4;
pub const PADDED: u8 = 8;

pub fn preface() -> Vec<u8> {
    [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(SETTINGS, 0, 0, &[])].concat()
}

pub fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// The block of a request, with `more` fields.
pub fn block(path: &str, more: &[u8]) -> Vec<u8> {
    [b"\x83\x86\x04", &[path.len() as u8][..], path.as_bytes(), b"\x01\x01a", more].concat()
}

pub fn open(stream: u32, path: &str, more: &[u8]) -> Vec<u8> {
    frame(HEADERS, END_HEADERS, stream, &block(path, more))
}

pub fn cancel(stream: u32) -> Vec<u8> {
    frame(RST_STREAM, 0, stream, &[0, 0, 0, 8])
}

/// Streams 3, 5 and so on.
pub fn others(count: u32) -> impl Iterator<Item = u32> {
    (1..=count).map(|nth| 2 * nth + 1)
}

/// A field of 3,700 bytes that becomes the table's newest entry.
pub fn long_entry() -> Vec<u8> {
    [&b"\x40\x01x\x7f\xf5\x1b"[..], &[b'z'; 3_700]].concat()
}

pub const NEWEST_ENTRY: u8 = 0xbe;

/// It has one call open, on stream 1, whose server answers when its request ends.
pub struct Client {
    writer: OwnedWriteHalf,
    /// The kind and the stream of each frame that has come.
    frames: mpsc::UnboundedReceiver<(u8, u32)>,
}

impl Client {
    pub async fn connect(address: SocketAddr) -> Self {
        let (mut reader, writer) = TcpStream::connect(address).await.unwrap().into_split();
        let ((sender, frames), mut head) = (mpsc::unbounded_channel(), [0; 9]);
        tokio::spawn(async move {
            loop {
                reader.read_exact(&mut head).await.ok()?;
                let length = u32::from_be_bytes([0, head[0], head[1], head[2]]);
                reader.read_exact(&mut vec![0; length as usize]).await.ok()?;
                let Ok(()) = sender.send((head[3], u32::from_be_bytes(*head.last_chunk()?))) else {
                    return Some(());
                };
            }
        });
        let mut client = Self { writer, frames };
        client.write(&preface()).await;
        assert!(client.gets(SETTINGS, 0).await);
        client.write(&[frame(SETTINGS, 1, 0, &[]), open(1, "/read", &[])].concat()).await;
        client
    }

    pub async fn write(&mut self, bytes: &[u8]) {
        let _ = soon(self.writer.write_all(bytes)).await;
    }

    /// Whether such a frame comes before the connection ends.
    pub async fn gets(&mut self, kind: u8, stream: u32) -> bool {
        while let Some(frame) = soon(self.frames.recv()).await.filter(|&(kind, _)| kind != GOAWAY) {
            if frame == (kind, stream) {
                return true;
            }
        }
        false
    }

    pub async fn first_call_succeeds(&mut self) -> bool {
        self.write(&frame(DATA, END_STREAM, 1, &[])).await;
        self.gets(DATA, 1).await
    }
}
