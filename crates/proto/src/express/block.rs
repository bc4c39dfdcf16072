//! Blocks: the bytes of a bundle's requests, or of some of its answers, one after another.
//!
//! A block never changes once it has been sent, so its pieces may come from different tries, cut at different places.

use bytes::{BufMut, Bytes, BytesMut};
use zerocopy::IntoBytes;
use zerocopy::network_endian::{U16, U32, U64};

use crate::express::Pool;
use crate::failure::Verdict;
use crate::payload::Payload;
use crate::ranges::Ranges;
use crate::units::Method;
use crate::wire::bundle::{Mask, Piece};
use crate::wire::fields::{Gap, MAX_PREFIX_BYTES, RawVerdict, take};
use crate::wire::{Dropped, MAX_HEAD_BYTES};

/// A block takes no further message that would make it longer, so that one send does not hold up the next for long.
pub const FULL_BYTES: usize = 16_000;
/// Pieces of the smallest packets leave far fewer holes than this.
const MAX_HOLES: usize = 128;

const HAS_METHOD: u8 = 1;
const ONE_WAY: u8 = 2;
const IS_LONG: u8 = 4;
const IS_PAGE: u8 = 8;
const IS_URGENT: u8 = 16;

const RESPONSE: u8 = 0;
const ERROR: u8 = 1;
const VERDICT: u8 = 2;
const LONG_RESPONSE: u8 = 128 | RESPONSE;

/// What the head of a long message says of the whole.
#[derive(Clone, Copy, Debug)]
pub struct Extent {
    pub length: usize,
    pub chunk_bytes: usize,
}

impl Extent {
    fn put(self, block: &mut Vec<u8>) {
        block.put_u32(self.length as u32);
        block.put_u16(self.chunk_bytes as u16);
    }

    fn take(block: &mut &[u8]) -> Result<Self, Dropped> {
        Ok(Self { length: take::<U32>(block)?.get() as usize, chunk_bytes: take::<U16>(block)?.get().into() })
    }
}

/// One call of a bundle, at its server.
#[derive(Debug)]
pub struct Request {
    /// Its place in its bundle.
    pub index: usize,
    /// The handler to run.
    pub method: Method,
    /// The caller wants an empty response as soon as the handler starts.
    pub one_way: bool,
    /// The request.
    pub body: Bytes,
}

/// Appends a request. `method` is `None` if the request before it has the same.
pub fn put_request(
    block: &mut BytesMut,
    method: Option<Method>,
    (one_way, is_urgent): (bool, bool),
    body: &Payload,
) {
    let flag = |is_set: bool, flag| u8::from(is_set) * flag;
    block.put_u8(flag(method.is_some(), HAS_METHOD) | flag(one_way, ONE_WAY) | flag(is_urgent, IS_URGENT));
    block.put_u16(body.len() as u16);
    if let Some(Method(method)) = method {
        block.put_u64(method);
    }
    body.pieces().iter().for_each(|piece| block.put_slice(piece));
}

/// The block of a long request, which is the only call of its bundle.
pub fn long_request(method: Method, one_way: bool, (head, extent): (&[u8], Extent)) -> Bytes {
    let mut block = Vec::with_capacity(MAX_PREFIX_BYTES + head.len());
    block.put_u8(HAS_METHOD | IS_LONG | if one_way { ONE_WAY } else { 0 });
    block.put_u16(head.len() as u16);
    block.put_u64(method.0);
    extent.put(&mut block);
    block.put_slice(head);
    block.into()
}

/// The same block for a request that is offered as a page, of which so many `leased` bytes follow unasked.
pub fn page_request(long_request: Bytes, leased: usize) -> Bytes {
    let mut block = Vec::from(long_request);
    block[0] |= IS_PAGE;
    block.put_u32(leased as u32);
    block.into()
}

/// The inverse of that.
pub fn no_page_request(page_request: &[u8]) -> Bytes {
    let mut block = page_request[..page_request.len() - size_of::<u32>()].to_vec();
    block[0] &= !IS_PAGE;
    block.into()
}

/// Whether the block that starts so offers a page.
pub fn is_page(start: &[u8]) -> bool {
    start.first().is_some_and(|flags| flags & IS_PAGE != 0)
}

/// The leased bytes, if the block of a long request is a page's.
pub fn leased_bytes(block: &[u8]) -> Option<usize> {
    block.last_chunk().filter(|_| is_page(block)).map(|&leased| u32::from_be_bytes(leased) as usize)
}

/// A long request's method, whether it is one-way, and its head.
pub fn parse_long_request(mut block: &[u8]) -> Result<(Method, bool, &[u8], Extent), Dropped> {
    let (flags, length, method): (u8, U16, U64) = (take(&mut block)?, take(&mut block)?, take(&mut block)?);
    let extent = Extent::take(&mut block)?;
    if flags & IS_PAGE != 0 {
        block = block.split_last_chunk::<4>().ok_or(Dropped::Malformed)?.0;
    }
    if flags & !(ONE_WAY | IS_PAGE) != HAS_METHOD | IS_LONG || block.len() != usize::from(length.get()) {
        return Err(Dropped::Malformed);
    }
    Ok((Method(method.get()), flags & ONE_WAY != 0, block, extent))
}

/// The block that answers one call with the head of a long response.
pub fn long_response(head: &[u8], extent: Extent) -> Bytes {
    let mut block = Vec::with_capacity(MAX_PREFIX_BYTES + head.len());
    block.put_u8(LONG_RESPONSE);
    block.put_u16(head.len() as u16);
    extent.put(&mut block);
    block.put_slice(head);
    block.into()
}

/// The head in such a block. `None` for a block of any other kind.
#[inline]
pub fn parse_long_response(block: &[u8]) -> Option<(&[u8], Extent)> {
    let mut rest = block.strip_prefix(&[LONG_RESPONSE])?;
    let (length, extent) = (take::<U16>(&mut rest).ok()?, Extent::take(&mut rest).ok()?);
    (rest.len() == usize::from(length.get())).then_some((rest, extent))
}

/// Each request's method, whether it is one-way, and its body. A malformed one gives an error, and is the last.
pub fn requests(mut block: &[u8]) -> impl Iterator<Item = Result<(Method, bool, &[u8]), Dropped>> {
    let mut method = None;
    std::iter::from_fn(move || {
        (!block.is_empty()).then(|| take_request(&mut block, &mut method).inspect_err(|_| block = &[]))
    })
}

/// Takes the next request off the front of a block. `method` is that of the request before.
#[inline]
pub fn take_request<'a>(
    block: &mut &'a [u8],
    method: &mut Option<Method>,
) -> Result<(Method, bool, &'a [u8]), Dropped> {
    let (flags, length) = (take::<u8>(block)?, take::<U16>(block)?);
    if flags & HAS_METHOD != 0 {
        *method = Some(Method(take::<U64>(block)?.get()));
    }
    let body = block.split_off(..length.get().into());
    let is_known = flags & !(HAS_METHOD | ONE_WAY | IS_URGENT) == 0;
    let (method, body) = method.zip(body).filter(|_| is_known).ok_or(Dropped::Malformed)?;
    Ok((method, flags & ONE_WAY != 0, body))
}

/// The requests of a block that their caller has marked as urgent.
pub fn urgent_requests(mut block: &[u8]) -> Mask {
    let mut method = None;
    let flags = std::iter::from_fn(|| {
        block.first().copied().filter(|_| take_request(&mut block, &mut method).is_ok())
    });
    (0..Mask::CALLS).zip(flags).filter(|&(_, flags)| flags & IS_URGENT != 0).map(|(index, _)| index).collect()
}

/// What became of a request. `B` is how it holds its bytes.
#[derive(Clone, Copy, Debug)]
pub enum Answer<B = Payload> {
    /// The handler's response.
    Response(B),
    /// The handler's own error, as [`Status::to_bytes`](crate::Status::to_bytes) gives it.
    Error(B),
    /// Anything else. Give a "not executed" verdict only if the handler has not started and never will.
    Verdict(Verdict),
}

impl Answer {
    pub(super) fn body_bytes(&self) -> usize {
        match self {
            Self::Response(body) | Self::Error(body) => body.len(),
            Self::Verdict(_) => size_of::<RawVerdict>(),
        }
    }

    /// How many bytes it takes in a block.
    pub(super) fn bytes(&self) -> usize {
        size_of::<u8>() + size_of::<U16>() + self.body_bytes()
    }

    pub(crate) fn put(&self, block: &mut impl BufMut) {
        block.put_u8(match self {
            Self::Response(_) => RESPONSE,
            Self::Error(_) => ERROR,
            Self::Verdict(_) => VERDICT,
        });
        block.put_u16(self.body_bytes() as u16);
        match self {
            Self::Response(body) | Self::Error(body) => {
                body.pieces().iter().for_each(|piece| block.put_slice(piece))
            }
            Self::Verdict(verdict) => block.put_slice(RawVerdict::from(*verdict).as_bytes()),
        }
    }
}

/// Takes the next answer off the front of a block.
pub fn take_answer<'a>(block: &mut &'a [u8]) -> Result<Answer<&'a [u8]>, Dropped> {
    let (kind, length) = (take::<u8>(block)?, take::<U16>(block)?);
    let mut body = block.split_off(..length.get().into()).ok_or(Dropped::Malformed)?;
    match kind {
        RESPONSE => Ok(Answer::Response(body)),
        ERROR => Ok(Answer::Error(body)),
        VERDICT => Ok(Answer::Verdict(take::<RawVerdict>(&mut body)?.into())),
        _ => Err(Dropped::Malformed),
    }
}

/// Whether a block of requests is well formed, and has every call of `mask`.
pub fn has_requests(block: &[u8], mask: Mask) -> bool {
    let count = requests(block).try_fold(0, |count, request| request.map(|_| count + 1));
    count.is_ok_and(|count| (mask.end()..=Mask::CALLS).contains(&count))
}

/// Whether a message of so many bytes is to be copied out of its block, since whoever keeps a slice keeps the whole block alive. A
/// [`Pool`] bounds that for the blocks in its slabs. Any other block `is_own`, as [`Bytes::is_unique`] shows while it is whole.
#[inline]
pub fn must_copy(message_bytes: usize, (block_bytes, is_own): (usize, bool)) -> bool {
    is_own && 2 * (MAX_PREFIX_BYTES + message_bytes) < block_bytes
}

/// A block that is arriving.
#[derive(Debug, Default)]
pub struct Assembly {
    bytes: BytesMut,
    block_bytes: usize,
    arrived: Ranges,
}

impl Assembly {
    /// Returns the block once it is whole, and is then empty again.
    #[inline]
    pub fn add(&mut self, piece: Piece, data: &[u8], pool: &mut Pool) -> Result<Option<Bytes>, Dropped> {
        if self.block_bytes == 0 && piece.block_bytes <= MAX_HEAD_BYTES + MAX_PREFIX_BYTES {
            (self.bytes, self.block_bytes) = (pool.take_block(piece.block_bytes), piece.block_bytes);
        }
        if piece.block_bytes != self.block_bytes || self.arrived.pieces() > MAX_HOLES {
            return Err(Dropped::Malformed);
        }
        let place = piece.offset..piece.offset + data.len();
        if place.start == self.bytes.len() {
            self.bytes.extend_from_slice(data);
        } else {
            self.bytes.resize(self.bytes.len().max(place.end), 0);
            self.bytes[place.clone()].copy_from_slice(data);
        }
        self.arrived.insert(place.start as u64..place.end as u64);
        let is_whole = self.arrived.covers(&(0..self.block_bytes as u64));
        Ok(is_whole.then(|| std::mem::take(self).bytes.freeze()))
    }

    /// Whether no piece has come.
    pub fn is_empty(&self) -> bool {
        self.block_bytes == 0
    }

    /// From the first byte that is lacking to the last.
    pub fn gap(&self) -> Gap {
        let (Some(first), Some(last)) = (self.arrived.first(), self.arrived.last()) else { return Gap::ALL };
        let start = if first.start == 0 { first.end as usize } else { 0 };
        let end = if last.end as usize == self.block_bytes { last.start as usize } else { self.block_bytes };
        Gap::new(start..end)
    }
}
