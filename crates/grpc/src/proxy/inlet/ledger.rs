//! Which calls of a connection are open, as the wire shows it.
//!
//! A call is open from its client's headers until the last byte of its status has been written, or either end has reset
//! it. h2 forgets what it has not yet written when a connection ends, so only this knows who is still owed a status.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::OwnedSemaphorePermit;
use tonic::Status;

use super::hpack;
use crate::budget::Charge;
use crate::proxy::frame::{
    self, CONTINUATION, DATA, END_HEADERS, END_STREAM, HEAD_BYTES, HEADERS, Head, RST_STREAM, StreamId,
};
use crate::{status, wire};

/// Sets the dynamic table's size to nothing, which is valid whatever the client has asked for.
const EMPTY_TABLE: u8 = 0x20;
/// From the static table.
const STATUS_200: u8 = 0x88;

/// A call's share of the limits, which it keeps while it is open and while its task runs.
pub struct Place {
    pub _call: OwnedSemaphorePermit,
    pub _metadata: Charge,
}

struct Call {
    admitted: Result<Arc<Place>, Status>,
    has_started: bool,
    has_sent_headers: bool,
}

#[derive(Default)]
pub struct Ledger {
    open: BTreeMap<StreamId, Call>,
    /// As much as has been written of the head of a frame, and of its payload.
    written_head: Vec<u8>,
    written_payload_bytes: usize,
    /// The header block that is being written ends its stream.
    block_ends_stream: bool,
}

impl Ledger {
    pub fn open(&mut self, stream: StreamId, admitted: Result<Place, Status>) {
        self.open.insert(
            stream,
            Call { admitted: admitted.map(Arc::new), has_started: false, has_sent_headers: false },
        );
    }

    pub fn close(&mut self, stream: StreamId) {
        self.open.remove(&stream);
    }

    pub fn is_open(&self, stream: StreamId) -> bool {
        self.open.contains_key(&stream)
    }

    /// The place of a call that is to be made now, or the status that refuses it. `None` if it is no longer open.
    pub fn start(&mut self, stream: StreamId, refusal: Option<Status>) -> Option<Result<Arc<Place>, Status>> {
        let call = self.open.get_mut(&stream)?;
        let admitted = refusal.map_or_else(|| call.admitted.clone(), Err);
        call.has_started = admitted.is_ok();
        Some(admitted)
    }

    pub fn has_started_calls(&self) -> bool {
        self.open.values().any(|call| call.has_started)
    }

    /// Follows the frames in the next bytes that the socket has taken.
    pub fn count_written(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let (of_head, rest) = bytes.split_at(bytes.len().min(HEAD_BYTES - self.written_head.len()));
            self.written_head.extend_from_slice(of_head);
            let Some(head) = Head::read(&self.written_head) else { return };
            let of_payload = rest.len().min(head.length - self.written_payload_bytes);
            self.written_payload_bytes += of_payload;
            bytes = &rest[of_payload..];
            if self.written_payload_bytes == head.length {
                self.written_head.clear();
                self.written_payload_bytes = 0;
                self.count_frame(head);
            }
        }
    }

    fn count_frame(&mut self, head: Head) {
        if head.kind == HEADERS {
            self.block_ends_stream = head.has(END_STREAM);
            self.open.entry(head.stream).and_modify(|call| call.has_sent_headers = true);
        }
        let is_last = match head.kind {
            HEADERS | CONTINUATION => self.block_ends_stream && head.has(END_HEADERS),
            DATA => head.has(END_STREAM),
            kind => kind == RST_STREAM,
        };
        if is_last {
            self.close(head.stream);
        }
    }

    /// The frames that give a status to each call that has started, for when h2 has ended the connection.
    pub fn end_started_calls(&mut self) -> Vec<u8> {
        let mut out = Vec::new();
        // h2 stops in the middle of a frame only if the socket has failed.
        if !self.written_head.is_empty() {
            return out;
        }
        let status =
            status::unknown("the proxy closed the connection, on which the client broke HTTP/2's rules");
        let trailers = wire::trailers_of(&status);
        for (stream, call) in std::mem::take(&mut self.open).into_iter().filter(|(_, call)| call.has_started)
        {
            let mut block = vec![EMPTY_TABLE];
            block.extend((!call.has_sent_headers).then_some(STATUS_200));
            trailers
                .iter()
                .for_each(|(name, value)| hpack::put_literal(&mut block, name.as_ref(), value.as_ref()));
            frame::put_block(&mut out, stream, true, &block);
        }
        out
    }
}
