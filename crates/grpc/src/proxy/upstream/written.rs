//! Where in its frames and messages a connection's socket stands, so that the [standby](super::standby) is offered the cut
//! of an upload exactly when that could be written next, and so that no reset overtakes the end of a request.

use std::io::{self, IoSlice};
use std::task::Poll;

use tokio::sync::watch;

use super::standby::Handover;
use crate::proxy::frame::{
    CONTINUATION, DATA, END_HEADERS, END_STREAM, HEAD_BYTES, HEADERS, Head, PREFACE_BYTES, RST_STREAM,
    StreamId,
};
use crate::proxy::whole_messages::Boundaries;

#[derive(Debug)]
pub struct Written {
    /// As much as has been written of the next frame's head.
    next_head: Vec<u8>,
    /// The last whole head. Its length is what has yet to be written. h2 pads nothing.
    frame: Head,
    upload: Option<Upload>,
    /// The latest stream whose request has been written to its end.
    pub ended: watch::Sender<StreamId>,
}

#[derive(Debug)]
struct Upload {
    stream: StreamId,
    messages: Boundaries,
    handover: Handover,
}

impl Written {
    pub fn new() -> Self {
        let frame = Head { length: PREFACE_BYTES, ..Head::default() };
        Self { next_head: Vec::new(), frame, upload: None, ended: watch::Sender::default() }
    }

    /// One upload at a time is.
    pub fn is_handed_over(&self) -> bool {
        self.upload.is_some()
    }

    /// Before any of the data of `stream` is written.
    pub fn hand_over(&mut self, stream: StreamId, handover: Handover) {
        self.upload = Some(Upload { stream, messages: Boundaries::default(), handover });
        self.offer_if_between_messages();
    }

    /// The server has ended `stream`, or is about to be told of its end.
    pub fn take_back(&mut self, stream: StreamId) {
        self.upload.take_if(|upload| upload.stream == stream && upload.handover.withdraw().is_ok());
    }

    /// Has `write` write some of `slices`, unless the standby has cut the upload.
    pub fn write(
        &mut self,
        slices: &[IoSlice],
        write: impl FnOnce() -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        self.upload.as_mut().map_or(Ok(()), |upload| upload.handover.withdraw())?;
        let written = write();
        let mut left = if let Poll::Ready(Ok(bytes)) = written { bytes } else { 0 };
        for slice in slices {
            self.follow(&slice[..left.min(slice.len())]);
            left = left.saturating_sub(slice.len());
        }
        self.offer_if_between_messages();
        written
    }

    fn follow(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let wanted =
                if self.frame.length > 0 { self.frame.length } else { HEAD_BYTES - self.next_head.len() };
            let part;
            (part, bytes) = bytes.split_at(wanted.min(bytes.len()));
            if self.frame.length > 0 {
                self.frame.length -= part.len();
                let is_its_data =
                    |upload: &&mut Upload| (DATA, upload.stream) == (self.frame.kind, self.frame.stream);
                if let Some(upload) = self.upload.as_mut().filter(is_its_data) {
                    upload.messages.last_in(part);
                }
            } else {
                self.next_head.extend(part);
                let Some(head) = Head::read(&self.next_head) else { return };
                self.frame = head;
                self.next_head.clear();
            }
            let frame = self.frame;
            let ends_stream = frame.kind == RST_STREAM || frame.kind == DATA && frame.has(END_STREAM);
            if frame.length == 0 && ends_stream {
                self.upload.take_if(|upload| upload.stream == frame.stream);
                self.ended.send_modify(|latest| *latest = frame.stream.max(*latest));
            }
        }
    }

    fn offer_if_between_messages(&mut self) {
        let is_in_block = matches!(self.frame.kind, HEADERS | CONTINUATION) && !self.frame.has(END_HEADERS);
        if let Some(upload) = &mut self.upload
            && self.frame.length == 0
            && self.next_head.is_empty()
            && !is_in_block
            && upload.messages.is_at_one()
        {
            upload.handover.offer();
        }
    }
}

#[cfg(test)]
#[path = "written_tests.rs"]
mod tests;
