//! A message to send, which may lie in many pieces. The receiver cannot tell where they were joined.

use std::ops::Range;
use std::slice;
use std::sync::{Arc, Weak};

use bytes::Bytes;

/// A message to send: one buffer, or many that are gathered as they leave, with no copy beforehand.
///
/// Whatever converts into [`Bytes`] converts into this, and an iterator of such things collects into it.
/// Clones are cheap.
#[derive(Clone, Debug)]
pub struct Payload {
    kind: Kind,
    is_lent: bool,
}

#[derive(Clone, Debug)]
enum Kind {
    One(Bytes),
    Many(Arc<(Vec<Bytes>, PieceEnds)>),
}

/// Finds a message for as long as somebody else keeps it.
pub(crate) struct WeakPayload {
    pieces: Weak<(Vec<Bytes>, PieceEnds)>,
    is_lent: bool,
}

impl WeakPayload {
    pub fn upgrade(&self) -> Option<Payload> {
        Some(Payload { kind: Kind::Many(self.pieces.upgrade()?), is_lent: self.is_lent })
    }
}

impl Payload {
    /// The length of the whole message.
    pub fn len(&self) -> usize {
        match &self.kind {
            Kind::One(bytes) => bytes.len(),
            Kind::Many(many) => many.1.total_bytes(),
        }
    }

    /// Whether the message has no bytes.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The buffers, in order. There is at least one.
    pub fn pieces(&self) -> &[Bytes] {
        match &self.kind {
            Kind::One(bytes) => slice::from_ref(bytes),
            Kind::Many(many) => &many.0,
        }
    }

    /// The same buffers, to keep.
    pub fn into_pieces(self) -> impl Iterator<Item = Bytes> {
        let (one, many) = match self.kind {
            Kind::One(bytes) => (Some(bytes), Vec::new()),
            Kind::Many(many) => (None, Arc::unwrap_or_clone(many).0),
        };
        one.into_iter().chain(many)
    }

    /// The message in one buffer, which is a copy if it was in several.
    pub fn joined(self) -> Bytes {
        match self.kind {
            Kind::One(bytes) => bytes,
            Kind::Many(many) => many.0.concat().into(),
        }
    }

    /// Says whether somebody waits for the lanes to drop it. If so, that must be quick and never block.
    pub fn lent(self, is_lent: bool) -> Self {
        Self { is_lent, ..self }
    }

    /// Whether it is [lent](Self::lent).
    pub fn is_lent(&self) -> bool {
        self.is_lent
    }

    pub(crate) fn downgrade(&mut self) -> WeakPayload {
        let many = match std::mem::replace(&mut self.kind, Kind::One(Bytes::new())) {
            Kind::One(bytes) => {
                let ends = PieceEnds(vec![bytes.len()]);
                Arc::new((vec![bytes], ends))
            }
            Kind::Many(many) => many,
        };
        let weak = WeakPayload { pieces: Arc::downgrade(&many), is_lent: self.is_lent };
        self.kind = Kind::Many(many);
        weak
    }

    /// The bytes in `range`, as they lie in their pieces.
    pub(crate) fn runs(&self, range: Range<usize>) -> impl Iterator<Item = &[u8]> {
        let (first, mut within) = match &self.kind {
            Kind::One(_) => (0, range.start),
            Kind::Many(many) => many.1.find(range.start).unwrap_or_default(),
        };
        let mut left = range.len();
        self.pieces()[first..].iter().map_while(move |piece| {
            let rest = (left > 0).then(|| &piece[std::mem::take(&mut within)..])?;
            let run = &rest[..left.min(rest.len())];
            left -= run.len();
            Some(run)
        })
    }

    /// The same, to keep.
    pub(crate) fn slices(&self, range: Range<usize>) -> impl Iterator<Item = Bytes> {
        let first = match &self.kind {
            Kind::One(_) => 0,
            Kind::Many(many) => many.1.find(range.start).unwrap_or_default().0,
        };
        let runs = std::iter::zip(&self.pieces()[first..], self.runs(range));
        runs.filter(|(_, run)| !run.is_empty()).map(|(piece, run)| piece.slice_ref(run))
    }

    /// The bytes in `range`. They are `gathered` only if they lie in several pieces.
    pub(crate) fn contiguous<'a>(&'a self, range: Range<usize>, gathered: &'a mut Vec<u8>) -> &'a [u8] {
        gathered.clear();
        for run in self.runs(range.clone()) {
            if run.len() == range.len() {
                return run;
            }
            gathered.extend_from_slice(run);
        }
        gathered
    }

    /// Fills `out` with the bytes from `offset` on, which must exist.
    pub(crate) fn read(&self, offset: usize, out: &mut [u8]) {
        let mut filled = 0;
        for run in self.runs(offset..offset + out.len()) {
            out[filled..][..run.len()].copy_from_slice(run);
            filled += run.len();
        }
    }
}

impl Default for Payload {
    fn default() -> Self {
        Bytes::new().into()
    }
}

impl<T: Into<Bytes>> From<T> for Payload {
    fn from(bytes: T) -> Self {
        Self { kind: Kind::One(bytes.into()), is_lent: false }
    }
}

impl<T: Into<Bytes>> FromIterator<T> for Payload {
    fn from_iter<I: IntoIterator<Item = T>>(pieces: I) -> Self {
        let mut pieces = pieces.into_iter().map(Into::into).peekable();
        let first: Bytes = pieces.next().unwrap_or_default();
        if pieces.peek().is_none() {
            return first.into();
        }
        let pieces: Vec<_> = [first].into_iter().chain(pieces).collect();
        let ends = pieces.iter().map(Bytes::len).collect();
        Self { kind: Kind::Many(Arc::new((pieces, ends))), is_lent: false }
    }
}

/// Where each piece of a message ends. It is collected from their lengths.
#[derive(Clone, Debug)]
pub struct PieceEnds(Vec<usize>);

impl PieceEnds {
    /// The length of all the pieces.
    pub fn total_bytes(&self) -> usize {
        self.0.last().copied().unwrap_or(0)
    }

    /// Which piece holds the byte at `offset`, and where in that piece the byte lies.
    pub fn find(&self, offset: usize) -> Option<(usize, usize)> {
        let piece = self.0.partition_point(|&end| end <= offset);
        let start = piece.checked_sub(1).map_or(0, |before| self.0[before]);
        (piece < self.0.len()).then_some((piece, offset - start))
    }
}

impl FromIterator<usize> for PieceEnds {
    fn from_iter<I: IntoIterator<Item = usize>>(lengths: I) -> Self {
        let add = |end: &mut usize, length| {
            *end = end.saturating_add(length);
            Some(*end)
        };
        Self(lengths.into_iter().scan(0, add).collect())
    }
}
