//! Where a pull ends up. In memory, each piece is received straight into its place.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use memmap2::MmapMut;

use crate::checkpoint;
use crate::client::divided::{Divided, Window};
use crate::client::link::{Link, Pending};
use crate::common::descriptors::busy_if_short;
use crate::common::error::TransferError;
use crate::common::error::{AttemptError, at_path};
use crate::common::message::hash;
use crate::common::pages::{allocate, fault_in_to_write};
use crate::disk::file_draft::FileDraft;
use crate::disk::place::Place;
use crate::disk::rights::mode::SourceMode;
use crate::disk::store::Draft;
use crate::lock;

const HAS_DRAFT: &str = "a destination is finished once, and has a draft until then";
/// A program that waits for a server resumes its transfer well within this time.
const LINGER_FOR: Duration = Duration::from_secs(2);

pub(crate) trait Destination {
    type Output;

    fn draft(&mut self, length: u64, mode: SourceMode) -> io::Result<&mut dyn Landing>;

    /// Called once, after the last `draft` has been filled.
    fn finish(&mut self, length: u64, link: &mut Link<'_>) -> Result<Self::Output, AttemptError>;
}

/// A pull's draft.
pub(crate) trait Landing {
    /// As for [`Draft::held`].
    fn held(&self) -> u64;
    fn hash(&mut self, piece: &Range<u64>) -> io::Result<Bytes>;
    /// Sends `request`, whose answer is the piece.
    fn fetch(&self, link: &Link<'_>, request: Vec<u8>, piece: &Range<u64>) -> Pending;
    fn keep(&mut self, piece: &Range<u64>, answer: &[u8]) -> io::Result<()>;
}

struct InPlace<B> {
    buffer: Divided<B>,
    held: u64,
}

impl<B: AsMut<[u8]>> InPlace<B> {
    fn new(buffer: B) -> Self {
        Self { buffer: Divided::new(buffer), held: 0 }
    }

    /// After a call for these bytes has failed, this waits for the lanes to let go. That needs no word from
    /// the peer.
    fn window(&self, piece: &Range<u64>) -> Window<B> {
        self.buffer.window(piece.start as usize..piece.end as usize)
    }
}

impl<B: AsMut<[u8]> + Send + 'static> Landing for InPlace<B> {
    fn held(&self) -> u64 {
        self.held
    }

    fn hash(&mut self, piece: &Range<u64>) -> io::Result<Bytes> {
        Ok(hash(self.window(piece).as_ref()))
    }

    fn fetch(&self, link: &Link<'_>, request: Vec<u8>, piece: &Range<u64>) -> Pending {
        let mut window = self.window(piece);
        fault_in_to_write(window.as_mut());
        link.call_into(request, window)
    }

    fn keep(&mut self, piece: &Range<u64>, _: &[u8]) -> io::Result<()> {
        self.held = self.held.max(piece.end);
        Ok(())
    }
}

#[derive(Default)]
pub(crate) struct NewMemory(Option<InPlace<MmapMut>>);

impl Destination for NewMemory {
    type Output = Bytes;

    fn draft(&mut self, length: u64, _: SourceMode) -> io::Result<&mut dyn Landing> {
        let kept = self.0.take().filter(|draft| draft.buffer.bytes() as u64 == length);
        Ok(self.0.insert(kept.map_or_else(|| allocate(length).map(InPlace::new), Ok)?))
    }

    fn finish(&mut self, _: u64, _: &mut Link<'_>) -> Result<Bytes, AttemptError> {
        Ok(Bytes::from_owner(self.0.take().expect(HAS_DRAFT).buffer.into_inner()))
    }
}

pub(crate) struct GivenMemory<B>(Option<InPlace<B>>);

impl<B: AsMut<[u8]>> GivenMemory<B> {
    pub fn new(buffer: B) -> Self {
        Self(Some(InPlace::new(buffer)))
    }
}

impl<B: AsMut<[u8]> + Send + 'static> Destination for GivenMemory<B> {
    type Output = (B, usize);

    fn draft(&mut self, length: u64, _: SourceMode) -> io::Result<&mut dyn Landing> {
        let draft = self.0.as_mut().expect(HAS_DRAFT);
        let room = draft.buffer.bytes();
        if length > room as u64 {
            let reason =
                format!("the object has {length} bytes and the buffer only {room}; give a larger one");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, reason));
        }
        Ok(draft)
    }

    fn finish(&mut self, length: u64, _: &mut Link<'_>) -> Result<(B, usize), AttemptError> {
        Ok((self.0.take().expect(HAS_DRAFT).buffer.into_inner(), length as usize))
    }
}

struct OnDisk(Box<dyn Draft>);

impl Landing for OnDisk {
    fn held(&self) -> u64 {
        self.0.held()
    }

    fn hash(&mut self, piece: &Range<u64>) -> io::Result<Bytes> {
        self.0.hash(piece)
    }

    fn fetch(&self, link: &Link<'_>, request: Vec<u8>, _: &Range<u64>) -> Pending {
        link.call(&request, Bytes::new())
    }

    fn keep(&mut self, piece: &Range<u64>, answer: &[u8]) -> io::Result<()> {
        self.0.write_at(piece.start, answer)
    }
}

pub(crate) struct File {
    path: PathBuf,
    /// Found at once, since the working directory may change.
    place: io::Result<Place>,
    draft: Option<OnDisk>,
    /// The draft of a run that has ended in an outage.
    lingering: Arc<Mutex<Option<OnDisk>>>,
    /// It then takes even a checkpoint's file that is cut short.
    as_is: bool,
}

impl File {
    pub fn new(path: PathBuf, as_is: bool) -> Self {
        Self { place: Place::local(&path), path, draft: None, lingering: Arc::default(), as_is }
    }

    /// For the start of each run.
    pub fn take_up(&mut self) {
        // The next lingering gets a place of its own, so that this one's timer cannot cut it short.
        let lingering = std::mem::take(&mut self.lingering);
        self.draft = lock(&lingering).take();
        self.place.iter().for_each(Place::note_ground);
    }

    /// Gives up the draft's lock.
    pub fn close(&mut self) {
        self.draft = None;
    }

    /// The same after [`LINGER_FOR`], unless a further run has [taken it up](Self::take_up). So a pull that is resumed
    /// throughout an outage keeps its draft from being cleaned away, and one that is not makes way for the next.
    pub fn close_soon(&mut self) {
        let Some(draft) = self.draft.take() else { return };
        *lock(&self.lingering) = Some(draft);
        let lingering = Arc::downgrade(&self.lingering);
        let timer = std::thread::Builder::new().name("lb-linger".into()).spawn(move || {
            std::thread::sleep(LINGER_FOR);
            lingering.upgrade().and_then(|it| lock(&it).take());
        });
        if timer.is_err() {
            self.lingering = Arc::default();
        }
    }
}

impl Destination for File {
    type Output = ();

    fn draft(&mut self, length: u64, mode: SourceMode) -> io::Result<&mut dyn Landing> {
        self.close();
        let place = self.place.as_ref().map_err(|error| at_path(&self.path, error))?;
        let draft = FileDraft::open(place.clone(), length, mode)
            .map_err(|error| at_path(&self.path, &busy_if_short(error)))?;
        Ok(self.draft.insert(OnDisk(Box::new(draft))))
    }

    fn finish(&mut self, length: u64, link: &mut Link<'_>) -> Result<(), AttemptError> {
        if !self.as_is {
            let draft = &mut self.draft.as_mut().expect(HAS_DRAFT).0;
            let read = |offset, into: &mut [u8]| draft.read_at(offset, into);
            link.at_disk(|link| checkpoint::check_file(link.name, length, || Ok(read)))?
                .map_err(AttemptError::of_draft)?;
        }
        let (decision, draft) = (link.controls.decision(), self.draft.take().expect(HAS_DRAFT).0);
        let here = |reason| format!("{}: {reason}", self.path.display());
        link.at_commit(&decision, || decision.commit(draft))?.map_err(|error| match decision.explain(error) {
            TransferError::Displaced { reason } => TransferError::Displaced { reason: here(reason) }.into(),
            TransferError::Unsynced { reason } => TransferError::Unsynced { reason: here(reason) }.into(),
            _ if link.controls.is_cancelled() => TransferError::Cancelled.into(),
            error => AttemptError::of_draft(error),
        })
    }
}
