//! The messages of streams, written by hand, for peers that misbehave.

use bytes::BufMut;

use crate::*;

pub const TRUNK: &str = "lanebreak.stream.trunk";
/// The first byte of these calls.
pub const OPEN: u8 = 16;
pub const TELL: u8 = 17;
pub const FETCH: u8 = 18;
pub const PUSH: u8 = 19;
/// Chores.
pub const JOIN: u8 = 0;
pub const JOIN_UNANSWERED: u8 = 1;
pub const CLOSE: u8 = 2;
/// A piece's flags.
pub const CONTINUES: usize = 1;
pub const OF_END: usize = 2;
/// The end of a direction that is whole.
pub const FINISHED: (usize, &[u8]) = (OF_END, &[2]);
/// What an item weighs beside its bytes.
pub const GRANULE: usize = 128;

fn put_varint(out: &mut Vec<u8>, mut number: usize) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

pub fn frame(position: usize, pieces: &[(usize, &[u8])]) -> Vec<u8> {
    let mut out = vec![0];
    put_varint(&mut out, position);
    put_varint(&mut out, pieces.len());
    for (flags, bytes) in pieces {
        put_varint(&mut out, bytes.len() << 2 | flags);
        out.put_slice(bytes);
    }
    out
}

/// With no timeout, and the usual silence.
pub fn open(stream: u64, frame: &[u8]) -> Vec<u8> {
    open_on_terms(stream, [1_900; 2], frame)
}

/// With no timeout, and a silence and a patience in milliseconds.
pub fn open_on_terms(stream: u64, terms: [u32; 2], frame: &[u8]) -> Vec<u8> {
    [&[OPEN][..], &stream.to_be_bytes(), &[255; 8], terms.map(u32::to_be_bytes).as_flattened(), frame]
        .concat()
}

/// The first `Fetch` of the first slot, with a hold of 1.5 s.
pub fn fetch(contact: &[u8]) -> Vec<u8> {
    let (number, received, most_bytes, hold) = (1_u64, 0_u64, 8_000_u32, 1_500_000_u32);
    let fields = [
        &[0][..],
        &number.to_be_bytes(),
        &received.to_be_bytes(),
        &most_bytes.to_be_bytes(),
        &hold.to_be_bytes(),
    ];
    request(FETCH, contact, &fields.concat())
}

/// The hold that a `Fetch` asks for.
pub fn hold_of(fetch: &[u8]) -> Duration {
    Duration::from_micros(u32::from_be_bytes(*fetch.last_chunk().unwrap()).into())
}

/// A request on trunk 1, from a client that has heard `contact`.
pub fn request(kind: u8, contact: &[u8], rest: &[u8]) -> Vec<u8> {
    [&[kind][..], &1_u64.to_be_bytes(), &contact[..16], rest].concat()
}

pub fn tell(chore: u8, stream: u64) -> Vec<u8> {
    request(TELL, &[0; 16], &[&[chore][..], &stream.to_be_bytes()].concat())
}

pub fn batch(stream: u64, frame: &[u8]) -> Vec<u8> {
    [&stream.to_be_bytes()[..], frame].concat()
}

/// The number of the stream that an `Open` is for.
pub fn stream_of(open: &[u8]) -> u64 {
    u64::from_be_bytes(open[1..9].try_into().unwrap())
}

/// A server's answer on a trunk.
pub fn answer(rest: &[u8]) -> Bytes {
    [&1_u64.to_be_bytes()[..], &[0; 8], rest].concat().into()
}

/// The answer to a `Fetch`.
pub fn fetched(batch: &[u8]) -> Bytes {
    answer(&[batch, &[0]].concat())
}

/// An endpoint that gives `handler` every call of streams.
pub fn server(handler: Handler) -> Endpoint {
    builder().handle_others(handler.for_streams()).bind(address::own_address()).unwrap()
}
