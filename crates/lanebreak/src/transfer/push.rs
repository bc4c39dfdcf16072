//! A push: take the peer's draft, make one pass over it, commit it.

use std::ops::Range;

use bytes::Bytes;

use super::error::Setback;
use super::link::{Link, Pending};
use super::message::{Ticket, Verb, hash};
use super::pass::{self, Direction};
use super::{Source, TransferError};

pub(super) fn run(link: &mut Link<'_>, source: &Source) -> Result<(), TransferError> {
    link.persist(|link| {
        let draft = link.ask_for_offer(Verb::Begin, source.length)?;
        pass::run(link, Push { source, ticket: draft.ticket }, source.length, draft.bytes)?;
        link.ask(&link.header(Verb::Commit, draft.ticket, 0..0)).map(drop)
    })
}

struct Push<'a> {
    source: &'a Source,
    ticket: Ticket,
}

impl Direction for Push<'_> {
    fn hash_request(&self, link: &Link<'_>, piece: Range<u64>) -> Vec<u8> {
        link.header(Verb::HashDraft, self.ticket, piece)
    }

    fn own_hash(&mut self, piece: &Range<u64>) -> Result<Bytes, Setback> {
        Ok(hash(&self.source.read(piece)?))
    }

    fn start_move(&self, link: &Link<'_>, piece: Range<u64>) -> Result<Pending, Setback> {
        let data = self.source.read(&piece)?;
        Ok(link.call(&link.header(Verb::Write, self.ticket, piece), data))
    }

    fn moved(&mut self, _: &Link<'_>, _: &Range<u64>, _: &[u8]) -> Result<(), Setback> {
        Ok(())
    }
}
