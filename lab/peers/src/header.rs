//! What goes before each message in TCP and QUIC streams: four bytes of row, and four of length.

use bytes::Bytes;

#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub row: usize,
    pub body_bytes: usize,
}

impl Header {
    pub const BYTES: usize = 8;

    pub fn encode(row: usize, body: &[u8]) -> Bytes {
        Bytes::copy_from_slice(&((row as u64) << 32 | body.len() as u64).to_be_bytes())
    }

    pub fn decode(bytes: &[u8; Self::BYTES]) -> Self {
        let word = u64::from_be_bytes(*bytes);
        Self { row: (word >> 32) as usize, body_bytes: word as u32 as usize }
    }
}
