use std::net::UdpSocket;

use super::*;
use crate::Key;

#[test]
fn an_answer_that_waited_behind_an_earlier_piece_does_not_vouch_for_a_silent_peer() {
    let silent = UdpSocket::bind("127.0.0.1:0").unwrap();
    let endpoint = Endpoint::builder().keys(Key::generate()).bind("127.0.0.1:0").unwrap();
    let controls = Controls::default();
    let mut link =
        Link::new(&endpoint, &silent.local_addr().unwrap().to_string(), "object", &controls).unwrap();

    let mut wait_around_an_old_answer = || {
        link.pause(PING_TIMEOUT - PING_AFTER)?;
        link.finish(Box::pin(async { Ok(Bytes::new()) }))?;
        link.pause(PING_TIMEOUT)
    };
    assert!(matches!(wait_around_an_old_answer(), Err(Setback::Failed(TransferError::Silent { .. }))));
}
