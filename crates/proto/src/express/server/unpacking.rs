//! The requests of a bundle that has been accepted, which are taken out of their block one at a time.

use bytes::{Buf, Bytes};

use crate::express::block::{Request, must_copy, take_request};
use crate::units::Method;
use crate::wire::bundle::Mask;

/// The calls to run, in the order of their indexes.
#[derive(Clone, Debug)]
pub struct Unpacking {
    left: Mask,
    /// The index of the request with which `bytes` begins.
    index: u8,
    /// `None` for a block. Otherwise `bytes` is the only call's body, and this says whether it is one-way.
    alone: Option<bool>,
    /// That of the request before.
    method: Option<Method>,
    bytes: Bytes,
    /// The whole block's length, and whether it has an allocation of its own.
    whole: (u16, bool),
}

impl Unpacking {
    /// These `calls` of a well-formed block.
    pub(super) fn of_block(calls: Mask, block: Bytes) -> Self {
        let whole = (block.len() as u16, block.is_unique());
        Self { left: calls, index: 0, alone: None, method: None, bytes: block, whole }
    }

    /// A bundle's only call, which is in no block.
    pub(super) fn alone(method: Method, one_way: bool, body: Bytes) -> Self {
        Self {
            left: Mask::of(0),
            index: 0,
            alone: Some(one_way),
            method: Some(method),
            bytes: body,
            whole: (0, false),
        }
    }

    /// Those that have not been taken.
    #[inline]
    pub fn left(&self) -> Mask {
        self.left
    }

    /// About how long they are in all. For one request it is at most its length.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }
}

impl Iterator for Unpacking {
    type Item = Request;

    #[inline]
    fn next(&mut self) -> Option<Request> {
        let wanted = self.left.indexes().next()?;
        self.left -= Mask::of(wanted);
        if let Some((one_way, method)) = self.alone.zip(self.method) {
            return Some(Request { index: wanted, method, one_way, body: std::mem::take(&mut self.bytes) });
        }
        let mut rest = &self.bytes[..];
        let (method, one_way, body) = loop {
            let request = take_request(&mut rest, &mut self.method).ok()?;
            self.index += 1;
            if usize::from(self.index) > wanted {
                break request;
            }
        };
        let length = body.len();
        self.bytes.advance(self.bytes.len() - rest.len() - length);
        // The last body takes the block's own reference.
        let mut body = self.bytes.split_to(length);
        if must_copy(length, (self.whole.0.into(), self.whole.1)) {
            body = Bytes::copy_from_slice(&body);
        }
        Some(Request { index: wanted, method, one_way, body })
    }

    #[inline]
    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.left.len(), Some(self.left.len()))
    }
}

impl ExactSizeIterator for Unpacking {}
