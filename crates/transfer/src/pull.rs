//! A pull: find the peer's object, make one pass over a draft here, commit it. If the object is replaced
//! meanwhile, the pass is made again against the new one.

use std::io;
use std::ops::Range;

use bytes::Bytes;

use crate::TransferError;
use crate::destination::{Destination, Landing};
use crate::error::AttemptError;
use crate::link::{Link, Pending};
use crate::message::{Ticket, Verb, length_of};
use crate::pass::{self, Direction};

pub(crate) fn run<D: Destination>(
    link: &mut Link<'_>,
    destination: &mut D,
) -> Result<D::Output, TransferError> {
    link.persist(TransferError::Changed, |link| {
        let object = link.find()?;
        let draft = loop {
            let destination = &mut *destination;
            match link.at_disk(move |_| destination.draft(object.bytes))? {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => link.pause_for_local(&error)?,
                draft => break draft?,
            }
        };
        if object.bytes == 0 {
            // No piece will show whether the object was replaced during the wait for the draft.
            link.ask(&link.header(Verb::HashObject, object.ticket, 0..0))?;
        }
        let held = draft.held();
        pass::run(link, Pull { draft, ticket: object.ticket }, object.bytes, held)?;
        if object.may_change_unseen
            && !pass::confirm(link, Pull { draft, ticket: object.ticket }, object.bytes)?
        {
            return Err(AttemptError::Stale);
        }
        destination.finish(object.bytes, link)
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
        self.draft.hash(piece).map_err(AttemptError::of_draft)
    }

    fn start_move(&self, link: &Link<'_>, piece: Range<u64>) -> Result<Pending, AttemptError> {
        Ok(self.draft.fetch(link, link.header(Verb::Read, self.ticket, piece.clone()), &piece))
    }

    fn moved(&mut self, link: &Link<'_>, piece: &Range<u64>, answer: &[u8]) -> Result<(), AttemptError> {
        if answer.len() != length_of(piece) {
            return Err(link.garbled());
        }
        self.draft.keep(piece, answer).map_err(AttemptError::of_draft)
    }
}
