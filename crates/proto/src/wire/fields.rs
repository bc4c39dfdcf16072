//! The fields that frames and blocks are made of.

use std::ops::Range;
use std::time::Duration;

use zerocopy::network_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::{Dropped, from_micros, to_micros};
use crate::failure::Verdict;
use crate::units::{Seq, Time};

/// The most that a message has before its body in a block.
pub(crate) const MAX_PREFIX_BYTES: usize = 17;

/// Far beyond any real session's life, and far enough below `u64::MAX` that no sum overflows.
const MAX_SEQ: u64 = 1 << 62;

/// When a frame left its caller, as in RFC 7323. It is the low bits of the caller's nanoseconds, which come round
/// after 4.3 s: more than two calls' lives.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Stamp(U32);

impl Stamp {
    pub fn of(time: Time) -> Self {
        Self((time.0 as u32).into())
    }

    /// Rounds down to a lowest byte of 255 if the frame's request is too large for the top priority. An echo then shows that
    /// after its call has ended. One other stamp in 256 looks the same, which does no harm.
    pub fn sized(self, is_large: bool) -> Self {
        if is_large { Self((self.0.get().wrapping_sub(0xff) | 0xff).into()) } else { self }
    }

    pub fn is_large(self) -> bool {
        self.0.get() as u8 == 0xff
    }

    /// The latest time with this stamp that is not after `now`.
    pub fn before(self, now: Time) -> Time {
        now - Duration::from_nanos((now.0 as u32).wrapping_sub(self.0.get()).into())
    }
}

/// The part of a block from its first missing byte to its last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Gap {
    from: U16,
    to: U16,
}

impl Gap {
    pub const NONE: Self = Self { from: U16::ZERO, to: U16::ZERO };
    pub const ALL: Self = Self { from: U16::ZERO, to: U16::MAX_VALUE };

    pub fn new(bytes: Range<usize>) -> Self {
        Self { from: (bytes.start as u16).into(), to: (bytes.end as u16).into() }
    }

    /// The bytes that it covers in a block of this length.
    pub fn within(self, block_bytes: usize) -> Range<usize> {
        let to = block_bytes.min(self.to.get().into());
        to.min(self.from.get().into())..to
    }
}

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable)]
#[repr(C)]
pub(crate) struct RawVerdict {
    code: u8,
    retry_after_us: U32,
}

/// The verdicts in the order of their codes, which start at 1.
fn verdicts(retry_after: Duration) -> [Verdict; 13] {
    [
        Verdict::UnknownMethod,
        Verdict::Overloaded { retry_after },
        Verdict::Draining,
        Verdict::Expired,
        Verdict::Cancelled,
        Verdict::TooLarge,
        Verdict::Panicked,
        Verdict::Interrupted,
        Verdict::ResponseRefused,
        Verdict::ResponseTooLarge,
        Verdict::Forgotten,
        Verdict::Blocked,
        Verdict::Forbidden,
    ]
}

impl From<Verdict> for RawVerdict {
    fn from(verdict: Verdict) -> Self {
        let retry_after = match verdict {
            Verdict::Overloaded { retry_after } => retry_after,
            _ => Duration::ZERO,
        };
        let index = verdicts(retry_after).iter().position(|&known| known == verdict);
        Self {
            code: index.expect("every verdict has a code") as u8 + 1,
            retry_after_us: to_micros(retry_after),
        }
    }
}

impl From<RawVerdict> for Verdict {
    /// A later release's verdict may mean any outcome.
    fn from(raw: RawVerdict) -> Self {
        let known = verdicts(from_micros(raw.retry_after_us));
        *known.get(usize::from(raw.code).wrapping_sub(1)).unwrap_or(&Self::Forgotten)
    }
}

pub(crate) fn take<T: FromBytes>(body: &mut &[u8]) -> Result<T, Dropped> {
    let (value, rest) = T::read_from_prefix(body).map_err(|_| Dropped::Malformed)?;
    *body = rest;
    Ok(value)
}

#[inline(always)]
pub(crate) fn checked_seq(raw: U64) -> Result<Seq, Dropped> {
    if raw.get() < MAX_SEQ { Ok(Seq(raw.get())) } else { Err(Dropped::Malformed) }
}
