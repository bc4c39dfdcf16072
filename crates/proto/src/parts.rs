//! A message to send, whose start may lie apart from the rest. The receiver cannot tell.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;

#[derive(Debug)]
pub(crate) struct Parts {
    pub preface: Box<[u8]>,
    pub body: Bytes,
}

impl Parts {
    pub fn len(&self) -> usize {
        self.preface.len() + self.body.len()
    }

    /// A copy only if the range begins in the preface.
    pub fn get(&self, range: Range<usize>) -> Cow<'_, [u8]> {
        let preface = &self.preface;
        let body = &self.body[..range.end.saturating_sub(preface.len())];
        match range.start.checked_sub(preface.len()) {
            Some(start) => body[start..].into(),
            None => [&preface[range.start..range.end.min(preface.len())], body].concat().into(),
        }
    }

    pub fn joined(self) -> Bytes {
        if self.preface.is_empty() { self.body } else { self.get(0..self.len()).into_owned().into() }
    }
}

impl From<Bytes> for Parts {
    fn from(body: Bytes) -> Self {
        Self { preface: Box::default(), body }
    }
}
