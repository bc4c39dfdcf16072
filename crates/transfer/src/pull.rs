//! A pull: find the peer's object, make one pass over a draft here, commit it. If the object is replaced
//! meanwhile, the pass is made again against the new one.

use std::io;
use std::ops::Range;

use bytes::Bytes;

use crate::TransferError;
use crate::destination::{Destination, Landing};
use crate::error::AttemptError;
use crate::link::{Link, PAUSE, Pending};
use crate::message::{Ticket, Verb, length_of};
use crate::pass::{self, Direction};

pub(crate) fn run<D: Destination>(
    link: &mut Link<'_>,
    destination: &mut D,
) -> Result<D::Output, TransferError> {
    link.persist(|link| {
        let object = link.find()?;
        let draft = loop {
            match destination.draft(object.bytes) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => link.pause(PAUSE)?,
                draft => break draft?,
            }
        };
        let held = draft.held();
        pass::run(link, Pull { draft, ticket: object.ticket }, object.bytes, held)?;
        Ok(destination.finish(object.bytes)?)
    })
}

struct Pull<'a> {
    draft: &'a mut dyn Landing,
    ticket: Ticket,
}

impl Direction for Pull<'_> {
    fn hash_request(&self, link: &Link<'_>, piece: Range<u64>) -> Vec<u8> {
        link.header(Verb::HashObject, self.ticket, piece)
    }

    fn own_hash(&mut self, piece: &Range<u64>) -> Result<Bytes, AttemptError> {
        Ok(self.draft.hash(piece)?)
    }

    fn start_move(&self, link: &Link<'_>, piece: Range<u64>) -> Result<Pending, AttemptError> {
        Ok(self.draft.fetch(link, link.header(Verb::Read, self.ticket, piece.clone()), &piece))
    }

    fn moved(&mut self, link: &Link<'_>, piece: &Range<u64>, answer: &[u8]) -> Result<(), AttemptError> {
        if answer.len() != length_of(piece) {
            return Err(link.garbled());
        }
        Ok(self.draft.keep(piece, answer)?)
    }
}
