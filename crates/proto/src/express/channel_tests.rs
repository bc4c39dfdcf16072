use super::*;
use crate::{Config, Key, Keys};

fn channel(side: Side) -> Channel {
    let (peer, keys) = (SocketAddr::from(([10, 0, 0, 1], 7_400)), Keys::from(Key::from([1; 32])));
    let keyed = (keys.first().id, keys.first().secret(peer.into(), &[1; 16], &[2; 16], 3));
    let parameters = Config::default().parameters_for(peer);
    Channel::new(side, SessionId(3), (None, peer), keyed, parameters, parameters)
}

/// Rules W5 and K3.
#[test]
fn only_an_authentic_packet_of_a_later_epoch_replaces_the_cipher() {
    let (mut caller, mut server) = (channel(Side::Caller), channel(Side::Server));
    caller.next_number = (1 << EPOCH_BITS) - 1;
    let [last, next] = [(); 2].map(|()| {
        let mut packet = [0; 40];
        caller.seal(&mut packet);
        packet
    });
    let mut forged = next;
    forged[39] ^= 1;
    for (packet, is_authentic, epoch) in [(forged, false, 0), (next, true, 1), (last, true, 1)] {
        assert_eq!(server.open(&Sealed::parse(&packet).unwrap(), &mut [0; 40]).is_ok(), is_authentic);
        assert_eq!(server.opener.0, epoch);
    }
}
