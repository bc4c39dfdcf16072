//! A pull: find the peer's object, make one pass over a draft here, commit it. If the object is replaced
//! meanwhile, the pass is made again against the new one.

use std::io;
use std::ops::Range;
use std::time::Instant;

use bytes::Bytes;

use crate::client::destination::{Destination, Landing};
use crate::client::link::{Link, Pending};
use crate::client::pass::{self, Direction};
use crate::common::error::AttemptError;
use crate::common::error::TransferError;
use crate::common::message::{Offer, Ticket, Verb, length_of};
use crate::disk::source::SETTLING_TIME;
use crate::lock;

/// An object that has been replaced so often before it could settle is published by renaming, and would never settle.
const MAX_UNSETTLED_FILES: usize = 2;

pub(crate) fn run<D: Destination>(
    link: &mut Link<'_>,
    destination: &mut D,
) -> Result<D::Output, TransferError> {
    let mut unsettled_files = Vec::new();
    link.persist(TransferError::Changed, |link| {
        let object = link.find()?;
        check_ground(link, &object)?;
        unsettled_files.extend(object.unsettled.map(|it| it.file));
        unsettled_files.dedup();
        let unsettled = object.unsettled.filter(|_| unsettled_files.len() <= MAX_UNSETTLED_FILES);
        if unsettled.is_some() {
            // After this, a write through a map shows.
            link.ask(&link.header(Verb::HashObject, object.ticket, 0..object.bytes.min(1)))?;
        }
        let settles_at = unsettled.map(|it| Instant::now() + it.time_left.min(SETTLING_TIME));
        let draft = loop {
            let destination = &mut *destination;
            match link.at_disk(move |_| destination.draft(object.bytes, object.mode))? {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => link.pause_for_local(&error)?,
                draft => break draft?,
            }
        };
        if object.bytes == 0 {
            // No piece will show whether the object was replaced during the wait for the draft.
            check_unchanged(link, object.ticket)?;
        }
        let held = draft.held();
        pass::run(link, Pull { draft, ticket: object.ticket }, object.bytes, held)?;
        if let Some(at) = settles_at {
            link.let_settle(at)?;
            check_unchanged(link, object.ticket)?;
        }
        if object.may_change_unseen
            && !pass::confirm(link, Pull { draft, ticket: object.ticket }, object.bytes)?
        {
            return Err(AttemptError::Stale);
        }
        destination.finish(object.bytes, link)
    })
}

/// Fails if `object` may lie under a bare mount point. Nothing tells such a file from a replica of one that was never read whole.
fn check_ground(link: &Link<'_>, object: &Offer) -> Result<(), AttemptError> {
    let (Some(ground), mut from) = (object.ground, lock(&link.controls.pulled_from)) else {
        return Ok(());
    };
    if from.is_some_and(|earlier| ground.is_bare_after(&earlier)) {
        return Err(link.unmounted());
    }
    *from = Some(ground);
    Ok(())
}

fn check_unchanged(link: &mut Link<'_>, ticket: Ticket) -> Result<(), AttemptError> {
    link.ask(&link.header(Verb::HashObject, ticket, 0..0)).map(drop)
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
