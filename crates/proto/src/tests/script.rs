//! Frames for a [member](super::hostile::member) to say.

use std::time::Duration;

use bytes::{Bytes, BytesMut};

use super::network::ECHO;
use crate::express::block::{Answer, put_request};
use crate::units::Seq;
use crate::wire::bundle::{Echo, Frame, Piece, Says, Try};
use crate::wire::fields::Stamp;
use crate::{MAX_TIMEOUT, Mask, Time};

/// The only call of a bundle.
pub const ONE: Mask = Mask(1);

/// The frame for the first piece of a block of requests.
pub fn start_of_block(first: u64, block_bytes: usize, time_left: Duration) -> Frame {
    let (stamp, floor, round_trip, is_copy, is_idempotent) = Default::default();
    let this_try = Try { stamp, floor, time_left, start_by: Time::NEVER, round_trip, is_copy, is_idempotent };
    Frame { first: Seq(first), mask: ONE, says: Says::Requests(this_try, Piece { block_bytes, offset: 0 }) }
}

/// A bundle of one empty call, and its block.
pub fn whole_request(first: u64) -> (Frame, Bytes) {
    let mut block = BytesMut::new();
    put_request(&mut block, Some(ECHO), (false, false), &Bytes::new().into());
    (start_of_block(first, block.len(), MAX_TIMEOUT), block.freeze())
}

/// The response to a channel's first call, and its block.
pub fn first_response(echo: Echo, body: &'static str) -> (Frame, Vec<u8>) {
    let mut block = Vec::new();
    Answer::Response(Bytes::from(body).into()).put(&mut block);
    let piece = Piece { block_bytes: block.len(), offset: 0 };
    (Frame { first: Seq(0), mask: ONE, says: Says::Answers(echo, piece) }, block)
}

/// The echo of a frame that left at this time, and did not wait.
pub fn echo_at(time: Time) -> Echo {
    let [waited, queued, served, held] = Default::default();
    Echo { stamp: Stamp::of(time), waited, queued, served, held, clock: Time(0) }
}
