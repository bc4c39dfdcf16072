//! A pull: find the peer's object, make one pass over a draft here, commit it. If the object is replaced meanwhile,
//! the pass is made again against the new one.

use std::io;
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use memmap2::MmapMut;

use super::error::Setback;
use super::link::{Link, PAUSE};
use super::message::{Ticket, Verb, length_of};
use super::pass::{self, Direction};
use super::store::{InMemory, allocate};
use super::{Draft, TransferError, folder};

/// Where a pull ends up.
pub(super) trait Destination {
    type Output;

    fn draft(&mut self, length: u64) -> io::Result<&mut dyn Draft>;

    /// Called once, after the last `draft` has been filled.
    fn finish(&mut self, length: u64) -> io::Result<Self::Output>;
}

pub(super) fn run<D: Destination>(
    link: &mut Link<'_>,
    destination: &mut D,
) -> Result<D::Output, TransferError> {
    link.persist(|link| {
        let object = link.ask_for_offer(Verb::Find, 0)?;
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
    draft: &'a mut dyn Draft,
    ticket: Ticket,
}

impl Direction for Pull<'_> {
    fn hash_request(&self, link: &Link<'_>, piece: Range<u64>) -> Vec<u8> {
        link.header(Verb::HashObject, self.ticket, piece)
    }

    fn own_hash(&mut self, piece: &Range<u64>) -> Result<Bytes, Setback> {
        Ok(self.draft.hash(piece)?)
    }

    fn move_request(&self, link: &Link<'_>, piece: Range<u64>) -> Result<Bytes, Setback> {
        Ok(link.header(Verb::Read, self.ticket, piece).into())
    }

    fn moved(&mut self, link: &Link<'_>, piece: &Range<u64>, answer: &[u8]) -> Result<(), Setback> {
        if answer.len() != length_of(piece) {
            return Err(link.garbled());
        }
        Ok(self.draft.write_at(piece.start, answer)?)
    }
}

const HAS_DRAFT: &str = "a destination is finished once, and has a draft until then";

#[derive(Default)]
pub(super) struct NewMemory(Option<InMemory<MmapMut>>);

impl Destination for NewMemory {
    type Output = Bytes;

    fn draft(&mut self, length: u64) -> io::Result<&mut dyn Draft> {
        let kept = self.0.take().filter(|draft| draft.buffer.len() as u64 == length);
        Ok(self.0.insert(kept.map_or_else(|| allocate(length), Ok)?))
    }

    fn finish(&mut self, _: u64) -> io::Result<Bytes> {
        Ok(Bytes::from_owner(self.0.take().expect(HAS_DRAFT).buffer))
    }
}

pub(super) struct GivenMemory<B>(Option<InMemory<B>>);

impl<B> GivenMemory<B> {
    pub fn new(buffer: B) -> Self {
        Self(Some(InMemory::new(buffer)))
    }
}

impl<B: AsMut<[u8]> + Send> Destination for GivenMemory<B> {
    type Output = (B, usize);

    fn draft(&mut self, length: u64) -> io::Result<&mut dyn Draft> {
        let draft = self.0.as_mut().expect(HAS_DRAFT);
        let room = draft.buffer.as_mut().len();
        if length > room as u64 {
            let reason =
                format!("the object has {length} bytes and the buffer only {room}; give a larger one");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, reason));
        }
        Ok(draft)
    }

    fn finish(&mut self, length: u64) -> io::Result<(B, usize)> {
        Ok((self.0.take().expect(HAS_DRAFT).buffer, length as usize))
    }
}

pub(super) struct File<'a> {
    path: &'a Path,
    draft: Option<Box<dyn Draft>>,
}

impl<'a> File<'a> {
    pub fn new(path: &'a Path) -> Self {
        Self { path, draft: None }
    }
}

impl Destination for File<'_> {
    type Output = ();

    fn draft(&mut self, length: u64) -> io::Result<&mut dyn Draft> {
        // The old one holds the lock.
        self.draft = None;
        let named =
            |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", self.path.display()));
        let draft = folder::draft_at(self.path, length).map_err(named)?;
        Ok(&mut **self.draft.insert(draft))
    }

    fn finish(&mut self, _: u64) -> io::Result<()> {
        self.draft.take().expect(HAS_DRAFT).commit()
    }
}
