//! Any bytes, read as everything that the crate parses.

use crate::crypto::Keys;
use crate::wire::challenge::{BulkChallenge, Challenge};
use crate::wire::frame::{Frame, MAX_FRAME_BYTES, Says};
use crate::wire::handshake::{Hello, Welcome};
use crate::wire::terms::Test;
use crate::wire::{Sealed, SessionHeader, bulk};
use crate::{MAX_MESSAGE_BYTES, MAX_TIMEOUT};

/// Nothing panics, and each frame that is accepted is within its limits and survives being written and read again.
pub fn attack_parser(bytes: &[u8]) {
    let _ = String::from_utf8_lossy(bytes).parse::<Keys>();
    let _ = Sealed::<SessionHeader>::parse(bytes);
    let _ = bulk::Packet::parse(bytes).map(|packet| packet.header.place());
    let _ = (Sealed::<Challenge>::parse(bytes), Sealed::<BulkChallenge>::parse(bytes), Test::parse(bytes));
    let _ = Sealed::<Hello>::parse(bytes).map(|hello| hello.header.parameters.validate());
    let _ = Sealed::<Welcome>::parse(bytes).map(|welcome| welcome.header.parameters.validate());

    let mut body = bytes;
    while let Ok(Some((frame, data))) = Frame::read(&mut body) {
        if let Says::Request { floor, time_left, .. } = frame.says {
            assert!(floor <= frame.seq && time_left <= MAX_TIMEOUT);
        }
        if let Says::Request { piece, .. } | Says::Response { piece, .. } = frame.says {
            assert!(piece.offset + data.len() <= piece.length && piece.length <= MAX_MESSAGE_BYTES);
        }
        let mut written = vec![0; MAX_FRAME_BYTES + data.len()];
        let (length, _) = frame.write(data, &mut written);
        assert_eq!(Frame::read(&mut &written[..length]), Ok(Some((frame, data))));
    }
}
