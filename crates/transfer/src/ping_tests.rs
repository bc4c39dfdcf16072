use std::net::UdpSocket;

use lanebreak::Key;

use super::*;

#[test]
fn a_ping_that_ran_out_while_we_were_paused_is_sent_again_until_we_have_watched_for_long_enough() {
    let silent = UdpSocket::bind("127.0.0.1:0").unwrap();
    let endpoint = Endpoint::builder().keys(Key::generate()).bind("127.0.0.1:0").unwrap();
    let peer = (&endpoint, silent.local_addr().unwrap());
    let [first, repeated] = [Duration::ZERO, LEAST_WATCHED].map(|watched| Ping::send(peer, watched));
    // Nothing looks at those two while they run out.
    endpoint.with_timeout(PING_TIMEOUT + PING_AFTER).ping(peer.1, "").wait().unwrap_err();
    let is_sent_again = |ping: Ping| {
        let (sent_at, mut ping) = (ping.sent_at, Some(ping));
        while ping.as_ref().is_some_and(|ping| ping.sent_at == sent_at) {
            check_ping(peer, &mut Instant::now(), &mut ping, Waker::noop())?;
        }
        Ok(ping.is_some())
    };
    assert!(matches!(is_sent_again(first), Ok(true)));
    assert!(matches!(is_sent_again(repeated), Err(TransferError::Silent { .. })));
}
