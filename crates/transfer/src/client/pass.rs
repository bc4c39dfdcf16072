//! One pass over an object, in either direction. When it ends, each byte of the draft has been compared with
//! the source or moved from it, under one ticket. It holds no more than a few pieces at once.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Instant;

use bytes::Bytes;

use crate::client::handle::Progress;
use crate::client::link::{Link, Pending, Reply};
use crate::client::pace::Pace;
use crate::common::error::AttemptError;
use crate::common::error::TransferError;

/// What differs between a push and a pull.
pub(crate) trait Direction {
    /// The request for the hash of the peer's copy.
    fn hash_request(&self, link: &Link<'_>, piece: Range<u64>) -> Vec<u8>;
    fn own_hash(&mut self, piece: &Range<u64>) -> Result<Bytes, AttemptError>;
    fn start_move(&self, link: &Link<'_>, piece: Range<u64>) -> Result<Pending, AttemptError>;

    fn moved(&mut self, _: &Link<'_>, _piece: &Range<u64>, _answer: &[u8]) -> Result<(), AttemptError> {
        Ok(())
    }
}

#[derive(Clone, Copy)]
enum Task {
    Compare,
    Move,
    /// Compares what is done already.
    Confirm,
}

struct Flight {
    task: Task,
    piece: Range<u64>,
    call: Pending,
    began: Instant,
}

struct Pass<'a, 'b, D> {
    link: &'a mut Link<'b>,
    direction: D,
    to_do: VecDeque<(Task, Range<u64>)>,
    flights: VecDeque<Flight>,
    pace: Pace,
    /// When the peer has said that it will have room, or a rest is over.
    resume_at: Instant,
}

/// Brings a draft that holds `held` doubtful bytes into line with a source of `length`.
pub(crate) fn run(
    link: &mut Link<'_>,
    direction: impl Direction,
    length: u64,
    held: u64,
) -> Result<(), AttemptError> {
    *link.controls.progress() = Progress { total_bytes: Some(length), ..Progress::default() };
    let held = held.min(length);
    work_through(link, direction, [(Task::Compare, 0..held), (Task::Move, held..length)].into())
}

/// Whether the source still has the bytes that a pass has put in the draft. If so, it had them all at once, between the two.
pub(crate) fn confirm(
    link: &mut Link<'_>,
    direction: impl Direction,
    length: u64,
) -> Result<bool, AttemptError> {
    match work_through(link, direction, [(Task::Confirm, 0..length)].into()) {
        Err(AttemptError::Failed(TransferError::Changed)) => Ok(false),
        result => result.map(|()| true),
    }
}

fn work_through(
    link: &mut Link<'_>,
    direction: impl Direction,
    mut to_do: VecDeque<(Task, Range<u64>)>,
) -> Result<(), AttemptError> {
    to_do.retain(|(_, range)| !range.is_empty());
    let flights = VecDeque::new();
    let mut pass = Pass { link, direction, to_do, flights, pace: Pace::new(), resume_at: Instant::now() };
    while !(pass.to_do.is_empty() && pass.flights.is_empty()) {
        pass.start_piece()?;
        match pass.flights.pop_front() {
            Some(flight) => pass.finish_piece(flight)?,
            None => pass.link.pause(pass.resume_at.saturating_duration_since(Instant::now()))?,
        }
    }
    Ok(())
}

impl<D: Direction> Pass<'_, '_, D> {
    fn start_piece(&mut self) -> Result<(), AttemptError> {
        while self.flights.len() < self.pace.pieces_at_once
            && Instant::now() >= self.resume_at
            && let Some((task, range)) = self.to_do.pop_front()
        {
            let piece = range.start..range.end.min(range.start.saturating_add(self.pace.piece_bytes()));
            if piece.end < range.end {
                self.to_do.push_front((task, piece.end..range.end));
            }
            let call = match task {
                Task::Compare | Task::Confirm => {
                    self.link.call(&self.direction.hash_request(self.link, piece.clone()), Bytes::new())
                }
                Task::Move => self.link.at_disk(|link| self.direction.start_move(link, piece.clone()))??,
            };
            self.flights.push_back(Flight { task, piece, call, began: Instant::now() });
        }
        Ok(())
    }

    fn finish_piece(&mut self, Flight { task, piece, call, began }: Flight) -> Result<(), AttemptError> {
        let bytes = piece.end - piece.start;
        match self.link.finish(call)? {
            Reply::Answer(answer) => {
                let rest = self.pace.moved(bytes, began.elapsed());
                self.resume_at = self.resume_at.max(Instant::now() + rest);
                return self.accept(task, piece, &answer);
            }
            Reply::Later(pause) => self.resume_at = Instant::now() + pause,
            Reply::Lost => {}
        }
        self.pace.failed(bytes);
        self.pace.back_off(bytes, began.elapsed());
        self.to_do.push_front((task, piece));
        Ok(())
    }

    fn accept(&mut self, task: Task, piece: Range<u64>, answer: &[u8]) -> Result<(), AttemptError> {
        let bytes = piece.end - piece.start;
        match task {
            Task::Move => self.link.at_disk(|link| self.direction.moved(link, &piece, answer))??,
            Task::Confirm if self.link.at_disk(|_| self.direction.own_hash(&piece))?? == answer => {
                return Ok(());
            }
            Task::Confirm => return Err(TransferError::Changed.into()),
            Task::Compare if self.link.at_disk(|_| self.direction.own_hash(&piece))?? == answer => {
                self.link.controls.progress().resumed_bytes += bytes;
            }
            Task::Compare => {
                self.to_do.push_front((Task::Move, piece));
                return Ok(());
            }
        }
        self.link.controls.progress().done_bytes += bytes;
        Ok(())
    }
}

#[cfg(test)]
#[path = "pass_tests.rs"]
mod tests;
