//! Where in its frames and messages a connection's socket stands, so that the [standby](super::standby) is offered the cut
//! of an upload exactly when it could write that, or finish the message first, and so that no reset overtakes the end of a request.

use std::io::{self, IoSlice};
use std::sync::Arc;
use std::task::Poll;

use tokio::sync::watch;

use super::cut::Offset;
use super::kept::Kept;
use super::stage::{Mark, Staged};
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
    /// A write of which the socket has yet to take some. h2 offers the same bytes again.
    pub staged: Option<Staged>,
    /// How much of the upload's data has been written.
    uploaded: watch::Sender<u64>,
    /// The latest stream whose request has been written to its end.
    pub ended: watch::Sender<StreamId>,
}

#[derive(Clone, Debug)]
struct Place {
    offset: Offset,
    /// As much as has been written of the next frame's head.
    next_head: Vec<u8>,
    /// The last whole head. Its length is what has yet to be written. h2 pads nothing.
    frame: Head,
    upload: Option<Upload>,
}

#[derive(Clone, Debug, Default)]
struct Upload {
    stream: StreamId,
    messages: Boundaries,
    bytes: u64,
    /// How much of what is kept has yet to be written.
    kept_left: u32,
}

impl Written {
    pub fn new() -> Self {
        let frame = Head { length: PREFACE_BYTES, ..Head::default() };
        let place = Place { offset: Offset::default(), next_head: Vec::new(), frame, upload: None };
        Self {
            place,
            handover: None,
            staged: None,
            uploaded: watch::Sender::default(),
            ended: watch::Sender::default(),
        }
    }

    pub fn offset(&self) -> Offset {
        self.place.offset
    }

    pub fn may_insert_frames_after(&self, bytes: &[u8]) -> bool {
        let mut place = self.place.clone();
        place.follow(bytes, |_| {});
        place.is_between_frames() && self.staged.is_none()
    }

    /// One upload at a time is.
    pub fn is_handed_over(&self) -> bool {
        self.handover.is_some()
    }

    /// Before any of the data of `stream` is written.
    pub fn hand_over(&mut self, stream: StreamId, handover: Handover) {
        (self.place.upload, self.handover) = (Some(Upload { stream, ..Upload::default() }), Some(handover));
        self.offer_if_a_cut_may_follow();
    }

    /// Follows an upload that no standby has, unless another is followed. Before any of the data of `stream` is written.
    pub fn follow_upload(&mut self, stream: StreamId) {
        self.place.upload.get_or_insert_with(|| Upload { stream, ..Upload::default() });
    }

    /// An upload that has not ended and that no standby has, if its cut could be written here.
    pub fn upload_to_cut(&self) -> Option<StreamId> {
        let stream = self.place.upload.as_ref()?.stream;
        let is_open = *self.ended.borrow() < stream;
        (is_open && !self.is_handed_over() && self.place.mark().is_some()).then_some(stream)
    }

    pub fn handover_of(&mut self, stream: StreamId) -> Option<&mut Handover> {
        self.place.upload_on(stream).and(self.handover.as_mut())
    }

    /// Where the messages of `stream` are kept, and how much of its data has been written, until it is taken back.
    pub fn kept_of(&mut self, stream: StreamId) -> Option<(Arc<Kept>, watch::Receiver<u64>)> {
        Some((self.handover_of(stream)?.kept.clone(), self.uploaded.subscribe()))
    }

    /// The next `bytes` of the data of `stream` have been kept.
    pub fn set_kept(&mut self, stream: StreamId, bytes: u32) {
        self.place.upload_on(stream).into_iter().for_each(|upload| upload.kept_left = bytes);
    }

    /// The server has ended `stream`, or has read how its request ends. Until then the standby must keep the connection open,
    /// and the core ignores a cut that follows an end.
    pub fn take_back(&mut self, stream: StreamId) {
        if self.place.upload_on(stream).is_none() {
            return;
        }
        self.staged = None;
        self.handover.take_if(|handover| handover.withdraw().is_ok());
        if !self.is_handed_over() {
            (self.place.upload, self.uploaded) = Default::default();
        }
    }

    /// Lets the standby finish a write of `slices`, or of the frames in them that fit, if a cut may come both before and after.
    pub fn stage(&self, slices: &[IoSlice]) -> Option<Staged> {
        let handover = self.handover.as_ref().filter(|handover| handover.is_on_offer)?;
        let is_too_long = slices.iter().map(|slice| slice.len()).sum::<usize>() > handover.stage.room;
        let fitting = is_too_long.then(|| frames_within(handover.stage.room, slices));
        let fitting = fitting.as_deref().map(|frames| [IoSlice::new(frames)]);
        let (slices, mut after) = (fitting.as_ref().map_or(slices, |only| only), self.place.clone());
        slices.iter().for_each(|slice| after.follow(slice, |_| {}));
        handover.stage.put(slices, after.mark()?)
    }

    /// Has `write` write some of `slices`, unless the standby has cut the upload.
    pub fn write(
        &mut self,
        slices: &[IoSlice],
        write: impl FnOnce() -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        self.handover.as_mut().map_or(Ok(()), Handover::withdraw)?;
        let (written, was_kept) =
            (write(), self.place.upload.as_ref().is_some_and(|upload| upload.kept_left > 0));
        let mut left = if let Poll::Ready(Ok(bytes)) = written { bytes } else { 0 };
        for slice in slices {
            let ended = |stream: StreamId| self.ended.send_modify(|latest| *latest = stream.max(*latest));
            self.place.follow(&slice[..left.min(slice.len())], ended);
            left = left.saturating_sub(slice.len());
        }
        self.offer_if_a_cut_may_follow();
        if let Some((upload, handover)) = self.place.upload.as_ref().zip(self.handover.as_ref()) {
            if was_kept && upload.kept_left == 0 {
                handover.kept.clear();
            }
            self.uploaded.send_replace(upload.bytes);
        }
        written
    }

    fn offer_if_a_cut_may_follow(&mut self) {
        if let Some((handover, mark)) = self.handover.as_mut().zip(self.place.mark()) {
            handover.offer(mark);
        }
    }
}

/// A connection that is dropped in a write, as with its runtime, has yet to have its upload cut.
impl Drop for Written {
    fn drop(&mut self) {
        self.staged.take().into_iter().for_each(Staged::leave);
    }
}

/// `slices` begin with a frame.
fn frames_within(room: usize, slices: &[IoSlice]) -> Vec<u8> {
    let (mut bytes, mut end) = (Vec::new(), 0);
    for slice in slices {
        bytes.extend_from_slice(&slice[..slice.len().min(room - bytes.len())]);
    }
    while let Some(head) = Head::read(&bytes[end..])
        && end + HEAD_BYTES + head.length <= bytes.len()
    {
        end += HEAD_BYTES + head.length;
    }
    bytes.truncate(end);
    bytes
}

impl Place {
    fn upload_on(&mut self, stream: StreamId) -> Option<&mut Upload> {
        self.upload.as_mut().filter(|upload| upload.stream == stream)
    }

    /// Tells `ended` of each request that ends in `bytes`.
    fn follow(&mut self, mut bytes: &[u8], ended: impl Fn(StreamId)) {
        self.offset.advance(bytes.len());
        while !bytes.is_empty() {
            let wanted =
                if self.frame.length > 0 { self.frame.length } else { HEAD_BYTES - self.next_head.len() };
            let part;
            (part, bytes) = bytes.split_at(wanted.min(bytes.len()));
            if self.frame.length > 0 {
                self.frame.length -= part.len();
                if self.frame.kind == DATA
                    && let Some(upload) = self.upload_on(self.frame.stream)
                {
                    upload.messages.last_in(part);
                    upload.bytes += part.len() as u64;
                    upload.kept_left = upload.kept_left.saturating_sub(part.len() as u32);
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

    fn is_between_frames(&self) -> bool {
        let is_in_block = matches!(self.frame.kind, HEADERS | CONTINUATION) && !self.frame.has(END_HEADERS);
        self.frame.length == 0 && self.next_head.is_empty() && !is_in_block
    }

    /// `None` if the standby could not go on from here.
    fn mark(&self) -> Option<Mark> {
        let upload = self.upload.as_ref().filter(|_| self.is_between_frames())?;
        let kept_left =
            if upload.messages.is_at_one() { 0 } else { Some(upload.kept_left).filter(|&left| left > 0)? };
        Some(Mark { kept_left, offset: self.offset })
    }
}

#[cfg(test)]
#[path = "written_tests.rs"]
mod tests;
