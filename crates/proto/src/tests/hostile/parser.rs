//! Any bytes, read as everything that the crate parses.

use bytes::Bytes;

use crate::MAX_TIMEOUT;
use crate::crypto::Keys;
use crate::express::Pool;
use crate::express::block::{
    Assembly, has_requests, parse_long_request, parse_long_response, requests, take_answer, urgent_requests,
};
use crate::express::tests::encode;
use crate::wire::bundle::{Frame, Mask, Says};
use crate::wire::challenge::{BulkChallenge, Challenge};
use crate::wire::handshake::{Hello, Welcome};
use crate::wire::terms::Test;
use crate::wire::{Sealed, SessionHeader, bulk};

/// Nothing panics, each frame that is accepted is within its limits and survives being written and read again, and a block that has
/// been put together is as long as its pieces say.
pub fn attack_parser(bytes: &[u8]) {
    let _ = String::from_utf8_lossy(bytes).parse::<Keys>();
    let _ = Sealed::<SessionHeader>::parse(bytes);
    let _ = bulk::Packet::parse(bytes).map(|packet| packet.header.place());
    let _ = (Sealed::<Challenge>::parse(bytes), Sealed::<BulkChallenge>::parse(bytes), Test::parse(bytes));
    let _ = Sealed::<Hello>::parse(bytes).map(|hello| hello.header.parameters.validate());
    let _ = Sealed::<Welcome>::parse(bytes).map(|welcome| welcome.header.parameters.validate());

    let (mut body, mut assembly, mut pool) = (bytes, Assembly::default(), Pool::default());
    parse_block(&Bytes::copy_from_slice(bytes));
    while let Ok(Some((frame, data))) = Frame::read(&mut body) {
        if let Says::Requests(this_try, _) = frame.says {
            assert!(this_try.floor <= frame.first && this_try.time_left <= MAX_TIMEOUT);
        }
        if let Says::Requests(_, piece) | Says::Answers(_, piece) = frame.says
            && let Ok(Some(block)) = assembly.add(piece, data, &mut pool)
        {
            assert_eq!((block.len(), &block[piece.offset..][..data.len()]), (piece.block_bytes, data));
            parse_block(&block);
        }
        let has_data = matches!(frame.says, Says::Requests(..) | Says::Answers(..) | Says::Relay);
        let (written, data) = (encode(frame, data), if has_data { data } else { &[] });
        assert_eq!(Frame::read(&mut &written[..]), Ok(Some((frame, data))));
    }
}

fn parse_block(block: &Bytes) {
    let (_, _, mut rest) = (parse_long_request(block), parse_long_response(block), &block[..]);
    while take_answer(&mut rest).is_ok() {}
    if has_requests(block, Mask::NONE) {
        assert!(urgent_requests(block).end() <= requests(block).count());
    }
}
