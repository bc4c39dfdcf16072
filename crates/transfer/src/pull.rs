//! A pull: find the peer's object, make one pass over a draft here, commit it. If the object is replaced
//! meanwhile, the pass is made again against the new one.

use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Instant;

use bytes::Bytes;

use crate::destination::{Destination, Landing};
use crate::error::AttemptError;
use crate::ground::Ground;
use crate::link::{Link, Pending};
use crate::message::{Offer, Ticket, Verb, length_of};
use crate::pass::{self, Direction};
use crate::source::SETTLING_TIME;
use crate::{Progress, TransferError, lock};

/// An object that has been replaced so often before it could settle is published by renaming, and would never settle.
const MAX_UNSETTLED_FILES: usize = 2;

pub(crate) fn run<D: Destination>(
    link: &mut Link<'_>,
    destination: &mut D,
) -> Result<D::Output, TransferError> {
    let mut unsettled_files = Vec::new();
    link.persist(TransferError::Changed, |link| {
        let object = link.find()?;
        let replica_of = check_ground(link, &object)?;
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
            match link.at_disk(move |_| destination.draft(object.bytes))? {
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
        if let Some(earlier) = replica_of {
            if link.controls.progress().resumed_bytes < earlier.done_bytes {
                return Err(link.unmounted());
            }
            *lock(&link.controls.pulled_from) = PulledFrom::new(link, &object);
        }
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

/// Where a pull has its bytes from.
#[derive(Clone, Copy)]
pub(crate) struct PulledFrom {
    peer: SocketAddr,
    ground: Ground,
    /// The draft may have bytes from other ground by now, and so shows no replica any more.
    is_mixed: bool,
}

impl PulledFrom {
    fn new(link: &Link<'_>, object: &Offer) -> Option<Self> {
        object.ground.map(|ground| Self { peer: link.peer, ground, is_mixed: false })
    }
}

/// Fails if `object` may lie under a bare mount point. At another address it may also be a replica. That must have all that has
/// come so far, which this then gives.
fn check_ground(link: &Link<'_>, object: &Offer) -> Result<Option<Progress>, AttemptError> {
    let (mut from, progress) = (lock(&link.controls.pulled_from), *link.controls.progress());
    let Some(earlier) =
        from.as_mut().filter(|it| object.ground.is_some_and(|now| now.is_bare_after(&it.ground)))
    else {
        *from = PulledFrom::new(link, object).or(*from);
        return Ok(None);
    };
    if earlier.peer == link.peer || earlier.is_mixed || progress.total_bytes != Some(object.bytes) {
        return Err(link.unmounted());
    }
    earlier.is_mixed = true;
    Ok(Some(progress))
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
