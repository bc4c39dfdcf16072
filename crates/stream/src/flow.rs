//! One stream at one end, between its two pipes and its frames. It has no clock and makes no call.
//!
//! A sender keeps pieces until it knows that they have arrived, and may then cut them anew. A receiver knows what it already has
//! by its position. So a frame that comes again, whole or cut differently, changes nothing.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::task::Waker;

use lanebreak::CallError;

use crate::frame::{
    End, FRAME_HEADER_BYTES, Frame, GRANULE_BYTES, Malformed, PIECE_HEADER_BYTES, Piece, TRAILER_BYTES,
    Writer, decode_end,
};
use crate::pipe::{Pipe, STEP_BYTES, WINDOW_BYTES, Wakes};
use crate::wire::BATCH_WEIGHT;

/// What an `Open`, or its answer, may carry if that is all of its direction.
pub const WHOLE_FIRST_BYTES: usize = 64 << 10;
/// What it may carry otherwise. Neither is ever sent again, so they keep to the express lane unless that saves all other calls.
const FIRST_BYTES: usize = 4 << 10;

/// What a frame may still take.
#[derive(Clone, Copy)]
pub struct Room {
    pub bytes: usize,
    /// As its [reader](Frame::read) counts.
    pub weight: usize,
    /// Whether a piece that does not fit is cut, and not left for the next frame.
    pub may_cut: bool,
}

/// The direction in which this end sends.
pub struct Outgoing {
    pub pipe: Pipe,
    /// Out of the pipe, and not known to have arrived. The first `in_flight` are on their way.
    unconfirmed: VecDeque<Piece>,
    in_flight: usize,
    /// That of the first of those.
    position: u64,
    /// No piece of an item may begin here or beyond.
    credit: u64,
    has_taken_end: bool,
    /// A client's failure stays with it. Otherwise a handler that stops with its requests could end the stream cleanly.
    sends_failures: bool,
}

impl Outgoing {
    pub fn of_requests(pipe: Pipe) -> Self {
        Self { sends_failures: false, ..Self::of_responses(pipe) }
    }

    pub fn of_responses(pipe: Pipe) -> Self {
        let (unconfirmed, credit) = (VecDeque::new(), WINDOW_BYTES as u64);
        Self {
            pipe,
            unconfirmed,
            in_flight: 0,
            position: 0,
            credit,
            has_taken_end: false,
            sends_failures: true,
        }
    }

    /// About how many bytes wait, or 0 if none may be sent.
    fn backlog_bytes(&self) -> usize {
        if self.has_sent_end() {
            return 0;
        }
        let (of_pipe, first) = (self.pipe.backlog(), self.unconfirmed.front());
        let is_item_next = first.map_or(of_pipe.has_pieces, |piece| !piece.is_of_end);
        if is_item_next && self.position >= self.credit
            || of_pipe.is_whole == Some(false) && !self.sends_failures
        {
            return 0;
        }
        let taken =
            self.unconfirmed.iter().map(|piece| piece.bytes.len() + PIECE_HEADER_BYTES).sum::<usize>();
        taken + if self.has_taken_end { 0 } else { of_pipe.bytes }
    }

    /// Whether the end is on its way, or has arrived.
    pub fn has_sent_end(&self) -> bool {
        self.has_taken_end && self.in_flight == self.unconfirmed.len()
    }

    /// Writes the frame of an `Open`, or of its answer.
    pub fn write_first(&mut self, out: &mut Writer, wakes: &mut Wakes) {
        let backlog = self.pipe.backlog();
        let is_whole = backlog.is_whole.is_some() && backlog.bytes <= WHOLE_FIRST_BYTES;
        out.tail.reserve(backlog.bytes.min(FIRST_BYTES) + FRAME_HEADER_BYTES);
        // The slack is for a handler's status.
        let bytes = if is_whole { WHOLE_FIRST_BYTES + FIRST_BYTES } else { FIRST_BYTES };
        self.write(0, &mut Room { bytes, weight: BATCH_WEIGHT - GRANULE_BYTES, may_cut: false }, out, wakes);
    }

    /// Writes a frame with as much as fits. It is then on its way until [`settle`](Self::settle).
    fn write(&mut self, credit: u64, room: &mut Room, out: &mut Writer, wakes: &mut Wakes) {
        let mut position = self.position;
        while let Some(piece) = self.next(wakes) {
            let (length, is_of_end) = (piece.bytes.len(), piece.is_of_end);
            let Some(bytes) = room.bytes.checked_sub(PIECE_HEADER_BYTES) else { break };
            let Some(fits) = room.weight.checked_sub(GRANULE_BYTES).map(|weight| weight.min(bytes)) else {
                break;
            };
            if position >= self.credit && !is_of_end
                || fits < length && (fits < GRANULE_BYTES || !room.may_cut)
            {
                break;
            }
            if fits < length {
                let start = self.unconfirmed[self.in_flight].split_to(fits - fits % GRANULE_BYTES);
                self.unconfirmed.insert(self.in_flight, start);
            }
            let piece = &self.unconfirmed[self.in_flight];
            room.bytes -= piece.bytes.len() + PIECE_HEADER_BYTES;
            room.weight -= piece.bytes.len() + GRANULE_BYTES;
            position += piece.weight() as u64;
            self.in_flight += 1;
        }
        out.put_frame(credit, self.position, self.unconfirmed.range(..self.in_flight));
    }

    /// The first piece that is not on its way.
    fn next(&mut self, wakes: &mut Wakes) -> Option<&Piece> {
        if self.in_flight == self.unconfirmed.len() && !self.has_taken_end {
            match self.pipe.pop(wakes) {
                Ok(piece) => self.unconfirmed.push_back(piece),
                Err(Some(end)) if end.is_ok() || self.sends_failures => {
                    self.has_taken_end = true;
                    self.unconfirmed.extend(Piece::all_of_end(&end));
                }
                Err(_) => {}
            }
        }
        self.unconfirmed.get(self.in_flight)
    }

    /// The last frame has arrived, or else is to be sent again.
    pub fn settle(&mut self, has_arrived: bool) {
        let arrived = if has_arrived { self.in_flight } else { 0 };
        self.position += self.unconfirmed.drain(..arrived).map(|piece| piece.weight() as u64).sum::<u64>();
        self.in_flight = 0;
    }
}

/// The direction in which this end receives.
pub struct Incoming {
    position: u64,
    /// The most that the peer has been offered.
    credit: u64,
    /// The peer may not know of that.
    owes_credit: bool,
    /// The pieces so far of the end.
    end: Vec<u8>,
    has_ended: bool,
}

impl Default for Incoming {
    fn default() -> Self {
        Self {
            position: 0,
            credit: WINDOW_BYTES as u64,
            owes_credit: false,
            end: Vec::new(),
            has_ended: false,
        }
    }
}

impl Incoming {
    /// Leaves in `frame` the pieces of items that are new, and gives the end if they complete it.
    pub fn accept(&mut self, frame: &mut Frame, peer: Option<SocketAddr>) -> Result<Option<End>, Malformed> {
        let known = self.position.checked_sub(frame.position).ok_or(Malformed)?;
        let (mut known, mut end) = (usize::try_from(known).unwrap_or(usize::MAX), Ok(None));
        frame.pieces.retain_mut(|piece| {
            if end.is_err() || known >= piece.weight() {
                known = known.saturating_sub(piece.weight());
                return false;
            }
            end = self.accept_piece(piece, std::mem::take(&mut known));
            !piece.is_of_end
        });
        Ok(end?.map(|end| end.map_err(|error| CallError::new(peer, error.failure))))
    }

    /// Takes away the start of a piece that is `known`.
    fn accept_piece(&mut self, piece: &mut Piece, known: usize) -> Result<Option<End>, Malformed> {
        if self.has_ended || known > piece.bytes.len() {
            return Err(Malformed);
        }
        if known > 0 {
            piece.bytes = piece.bytes[known..].to_vec().into();
        }
        // Tiny pieces would take far more memory than they weigh.
        let is_ill_cut =
            piece.continues && (piece.bytes.is_empty() || !piece.bytes.len().is_multiple_of(GRANULE_BYTES));
        let is_allowed = match piece.is_of_end {
            true => self.end.len() + piece.bytes.len() <= size_of::<u8>() + TRAILER_BYTES,
            false => self.end.is_empty() && self.position - (known as u64) < self.credit,
        };
        if is_ill_cut || !is_allowed {
            return Err(Malformed);
        }
        self.position += piece.weight() as u64;
        if piece.is_of_end {
            self.end.extend_from_slice(&piece.bytes);
            self.has_ended = !piece.continues;
        }
        self.has_ended.then(|| decode_end(std::mem::take(&mut self.end).into())).transpose()
    }

    /// Raises the credit once a step of it has been read from `pipe`.
    fn review_credit(&mut self, pipe: &Pipe) {
        let next_step = |credit: u64| credit + STEP_BYTES as u64 - WINDOW_BYTES as u64;
        while !self.has_ended
            && self.position >= next_step(self.credit)
            && let Some(read) = pipe.read_at_least(next_step(self.credit))
        {
            (self.credit, self.owes_credit) = (read + WINDOW_BYTES as u64, true);
        }
    }
}

/// Both directions.
pub struct Flow {
    pub outgoing: Outgoing,
    incoming: Incoming,
    /// Where the peer's items go.
    pub inbox: Pipe,
    /// The frame that is on its way has credit.
    is_offering: bool,
}

impl Flow {
    pub fn new(outgoing: Outgoing, incoming: Incoming, inbox: Pipe) -> Self {
        Self { outgoing, incoming, inbox, is_offering: false }
    }

    /// Has `waker` called whenever the application may have given it something to send, or has let go of a pipe.
    pub fn watch(&self, waker: Waker) {
        self.outgoing.pipe.set_drainer(waker.clone());
        self.inbox.set_filler(waker);
    }

    /// About how many bytes it has to send, if it needs a frame. No frame may be on its way.
    pub fn backlog_bytes(&mut self) -> Option<usize> {
        self.incoming.review_credit(&self.inbox);
        Some(self.outgoing.backlog_bytes()).filter(|&bytes| bytes > 0 || self.incoming.owes_credit)
    }

    pub fn write(&mut self, room: &mut Room, out: &mut Writer, wakes: &mut Wakes) {
        self.is_offering = std::mem::take(&mut self.incoming.owes_credit);
        self.outgoing.write(if self.is_offering { self.incoming.credit } else { 0 }, room, out, wakes);
    }

    pub fn settle(&mut self, has_arrived: bool) {
        self.incoming.owes_credit |= std::mem::take(&mut self.is_offering) && !has_arrived;
        self.outgoing.settle(has_arrived);
    }

    /// Gives the frame's new pieces, and its end, for the inbox.
    pub fn accept(&mut self, frame: &mut Frame, peer: Option<SocketAddr>) -> Result<Option<End>, Malformed> {
        self.outgoing.credit = self.outgoing.credit.max(frame.credit);
        self.incoming.accept(frame, peer)
    }
}
