//! Packs frames of one session into sealed packets, back to back in the buffer of one send.
//!
//! Every packet but the last is padded to the session's full size, as segmentation offload requires.

use bytes::{Buf, Bytes};

use super::channel::Channel;
use crate::crypto::TRAILER_BYTES;
use crate::units::Priority;
use crate::wire::frame::{Frame, MAX_FRAME_BYTES, Says};
use crate::wire::{SessionHeader, Transmit};

pub(super) struct Batch<'a> {
    channel: &'a mut Channel,
    buffer: &'a mut [u8],
    /// Where the open packet starts.
    start: usize,
    /// Where the open packet's next frame goes.
    end: usize,
    has_head: bool,
}

impl<'a> Batch<'a> {
    pub fn new(channel: &'a mut Channel, buffer: &'a mut [u8]) -> Self {
        Self { channel, buffer, start: 0, end: size_of::<SessionHeader>(), has_head: false }
    }

    /// How much of the buffer has been written.
    pub fn bytes(&self) -> usize {
        self.end
    }

    /// Writes a frame. Data that does not fit in the open packet goes on in further frames and packets.
    pub fn add(&mut self, mut frame: Frame, mut data: Bytes) {
        self.has_head |= !data.is_empty();
        // A relayed packet cannot be cut.
        let least_room = MAX_FRAME_BYTES + if frame.says == Says::Relay { data.len() } else { 0 };
        loop {
            if self.limit() - self.end <= least_room {
                self.next_packet();
            }
            let room = self.end..self.limit();
            let (written, taken) = frame.write(&data, &mut self.buffer[room]);
            self.end += written;
            if taken == data.len() {
                return;
            }
            frame.skip(taken);
            data.advance(taken);
        }
    }

    /// Where the open packet's frames must end.
    fn limit(&self) -> usize {
        self.start + self.channel.packet_bytes() - TRAILER_BYTES
    }

    /// Pads and seals the open packet, and opens another.
    fn next_packet(&mut self) {
        let limit = self.limit();
        self.buffer[self.end..limit].fill(0);
        self.channel.seal(&mut self.buffer[self.start..limit + TRAILER_BYTES]);
        self.start = limit + TRAILER_BYTES;
        self.end = self.start + size_of::<SessionHeader>();
    }

    /// Seals the last packet.
    pub fn finish(self, priority: Priority) -> Transmit {
        let bytes = (self.end + TRAILER_BYTES).max(self.start + self.channel.least_packet_bytes());
        self.buffer[self.end..bytes - TRAILER_BYTES].fill(0);
        self.channel.seal(&mut self.buffer[self.start..bytes]);
        let segment_bytes = bytes.min(self.channel.packet_bytes());
        let (to, from, path) = (self.channel.destination(), self.channel.local, self.channel.path);
        Transmit {
            to,
            path,
            from,
            priority,
            bytes,
            segment_bytes,
            has_head: self.has_head,
            ecn_capable: false,
            is_marked: self.channel.terms().is_marked,
        }
    }
}
