//! Which calls of a connection are open, as the wire shows it.
//!
//! A call is open from its client's headers until the last byte of its status has been written, or either end has reset
//! it. h2 forgets what it has not yet written when a connection ends, so only this knows who is still owed a status.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;
use tonic::Status;

use super::hpack;
use crate::budget::Charge;
use crate::proxy::frame::{
    self, CONTINUATION, DATA, END_HEADERS, END_STREAM, Follower, HEADERS, Head, RST_STREAM, StreamId,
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

/// Until when a client wants the answer to a call.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Deadline {
    At(Instant),
    Never,
}

impl Deadline {
    pub fn has_passed(self) -> bool {
        self <= Self::At(Instant::now())
    }
}

struct Call {
    admitted: Result<Arc<Place>, Status>,
    /// `None` until it has started.
    deadline: Option<Deadline>,
    has_sent_headers: bool,
}

#[derive(Default)]
pub struct Ledger {
    open: BTreeMap<StreamId, Call>,
    written: Follower,
    /// The header block that is being written ends its stream.
    block_ends_stream: bool,
    /// The latest deadline of the calls whose ends have been written, but may not have left the socket.
    pub unsent: Option<Deadline>,
    /// When the end of a call was last written.
    pub last_answer: Option<Instant>,
}

impl Ledger {
    pub fn open(&mut self, stream: StreamId, admitted: Result<Place, Status>) {
        self.open.insert(
            stream,
            Call { admitted: admitted.map(Arc::new), deadline: None, has_sent_headers: false },
        );
    }

    pub fn close(&mut self, stream: StreamId) {
        self.open.remove(&stream);
    }

    pub fn is_open(&self, stream: StreamId) -> bool {
        self.open.contains_key(&stream)
    }

    /// The place of a call that is to be made now, or the status that refuses it. `None` if it is no longer open.
    pub fn start(
        &mut self,
        stream: StreamId,
        deadline: Deadline,
        refusal: Option<Status>,
    ) -> Option<Result<Arc<Place>, Status>> {
        let call = self.open.get_mut(&stream)?;
        let admitted = refusal.map_or_else(|| call.admitted.clone(), Err);
        call.deadline = admitted.is_ok().then_some(deadline);
        Some(admitted)
    }

    /// Whether any call that has started is within its deadline.
    pub fn has_live_calls(&self) -> bool {
        self.open.values().filter_map(|call| call.deadline).any(|deadline| !deadline.has_passed())
    }

    /// Follows the frames in the next bytes that the socket has taken.
    pub fn count_written(&mut self, mut bytes: &[u8]) {
        while let Some(head) = self.written.next_in(&mut bytes) {
            self.count_frame(head);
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
        if is_last && let Some(call) = self.open.remove(&head.stream) {
            (self.unsent, self.last_answer) = (self.unsent.max(call.deadline), Some(Instant::now()));
        }
    }

    /// The frames that give a status to each call that has started, for when h2 has ended the connection.
    pub fn end_started_calls(&mut self) -> Vec<u8> {
        let mut out = Vec::new();
        // h2 stops in the middle of a frame only if the socket has failed, or its client has stopped reading.
        if !self.written.is_between_frames() {
            return out;
        }
        for (stream, call) in std::mem::take(&mut self.open) {
            let Some(deadline) = call.deadline else { continue };
            self.unsent = self.unsent.max(call.deadline);
            let trailers = wire::trailers_of(&if deadline.has_passed() {
                status::deadline_exceeded()
            } else {
                status::unknown("the proxy closed the connection, on which the client broke HTTP/2's rules")
            });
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
