//! Where in its frames and messages a connection's socket stands, so that the [standby](super::standby) is offered the cut
//! of an upload exactly when that could be written next, and so that no reset overtakes the end of a request.

use std::io::{self, IoSlice};
use std::task::Poll;

use tokio::sync::watch;

use super::stage::Staged;
use super::standby::Handover;
use crate::proxy::frame::{
    CONTINUATION, DATA, END_HEADERS, END_STREAM, HEAD_BYTES, HEADERS, Head, PREFACE_BYTES, RST_STREAM,
    StreamId,
};
use crate::proxy::whole_messages::Boundaries;

#[derive(Debug)]
pub struct Written {
    place: Place,
    /// Of the place's upload.
    handover: Option<Handover>,
    /// The latest stream whose request has been written to its end.
    pub ended: watch::Sender<StreamId>,
}

#[derive(Clone, Debug)]
struct Place {
    /// As much as has been written of the next frame's head.
    next_head: Vec<u8>,
    /// The last whole head. Its length is what has yet to be written. h2 pads nothing.
    frame: Head,
    upload: Option<(StreamId, Boundaries)>,
}

impl Written {
    pub fn new() -> Self {
        let frame = Head { length: PREFACE_BYTES, ..Head::default() };
        let place = Place { next_head: Vec::new(), frame, upload: None };
        Self { place, handover: None, ended: watch::Sender::default() }
    }

    /// One upload at a time is.
    pub fn is_handed_over(&self) -> bool {
        self.handover.is_some()
    }

    /// Before any of the data of `stream` is written.
    pub fn hand_over(&mut self, stream: StreamId, handover: Handover) {
        (self.place.upload, self.handover) = (Some((stream, Boundaries::default())), Some(handover));
        self.offer_if_a_cut_may_follow();
    }

    /// The server has ended `stream`, or has read how its request ends. Until then the standby must keep the connection open,
    /// and the core ignores a cut that follows an end.
    pub fn take_back(&mut self, stream: StreamId) {
        if self.place.upload.as_ref().is_some_and(|&(upload, _)| upload == stream)
            && self.handover.take_if(|handover| handover.withdraw().is_ok()).is_some()
        {
            self.place.upload = None;
        }
    }

    /// Lets the standby finish a write of `slices`, if a cut may come both before and after them.
    pub fn stage(&self, slices: &[IoSlice]) -> Option<Staged> {
        let handover = self.handover.as_ref().filter(|handover| handover.is_on_offer)?;
        let mut after = self.place.clone();
        slices.iter().for_each(|slice| after.follow(slice, |_| {}));
        after.may_be_cut().then(|| handover.stage.put(slices))?
    }

    /// Has `write` write some of `slices`, unless the standby has cut the upload.
    pub fn write(
        &mut self,
        slices: &[IoSlice],
        write: impl FnOnce() -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        self.handover.as_mut().map_or(Ok(()), Handover::withdraw)?;
        let written = write();
        let mut left = if let Poll::Ready(Ok(bytes)) = written { bytes } else { 0 };
        for slice in slices {
            let ended = |stream: StreamId| self.ended.send_modify(|latest| *latest = stream.max(*latest));
            self.place.follow(&slice[..left.min(slice.len())], ended);
            left = left.saturating_sub(slice.len());
        }
        self.offer_if_a_cut_may_follow();
        written
    }

    fn offer_if_a_cut_may_follow(&mut self) {
        if let Some(handover) = self.handover.as_mut().filter(|_| self.place.may_be_cut()) {
            handover.offer();
        }
    }
}

impl Place {
    /// Tells `ended` of each request that ends in `bytes`.
    fn follow(&mut self, mut bytes: &[u8], ended: impl Fn(StreamId)) {
        while !bytes.is_empty() {
            let wanted =
                if self.frame.length > 0 { self.frame.length } else { HEAD_BYTES - self.next_head.len() };
            let part;
            (part, bytes) = bytes.split_at(wanted.min(bytes.len()));
            if self.frame.length > 0 {
                self.frame.length -= part.len();
                if let Some((stream, messages)) = &mut self.upload
                    && (DATA, *stream) == (self.frame.kind, self.frame.stream)
                {
                    messages.last_in(part);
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
                ended(frame.stream);
            }
        }
    }

    fn may_be_cut(&self) -> bool {
        let is_in_block = matches!(self.frame.kind, HEADERS | CONTINUATION) && !self.frame.has(END_HEADERS);
        self.frame.length == 0
            && self.next_head.is_empty()
            && !is_in_block
            && self.upload.as_ref().is_some_and(|(_, messages)| messages.is_at_one())
    }
}

#[cfg(test)]
#[path = "written_tests.rs"]
mod tests;
