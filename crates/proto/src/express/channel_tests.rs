use super::*;
use crate::crypto::TokenKey;
use crate::{Config, Key, Keys};

fn channel(side: Side) -> Channel {
    let (peer, keys) = (SocketAddr::from(([10, 0, 0, 1], 7_400)), Keys::from(Key::from([1; 32])));
    let keyed = (keys.first().id, keys.first().secret(peer.into(), &[1; 16], &[2; 8], 3));
    let parameters = Config::default().parameters_for(peer);
    let addressing = match side {
        Side::Caller => Addressing::Caller(Tokens::new(Time(0), Arc::default())),
        Side::Server => {
            let back = ReturnAddress::new(TokenKey::new(&[1; 32]), peer, Path::FIRST);
            Addressing::Server { back, bulk_port: 0, keeps_ports: false }
        }
    };
    Channel::new(addressing, SessionId(3), (None, peer), keyed, parameters, parameters)
}

/// Rules W5 and K3.
#[test]
fn only_an_authentic_packet_of_a_later_epoch_replaces_the_cipher() {
    let (mut caller, mut server) = (channel(Side::Caller), channel(Side::Server));
    caller.next_number = (1 << EPOCH_BITS) - 1;
    let [last, next] = [(); 2].map(|()| {
        let mut packet = [0; 64];
        caller.seal(Salt::draw(), &mut packet);
        packet
    });
    let mut forged = next;
    forged[63] ^= 1;
    for (packet, is_authentic, epoch) in [(forged, false, 0), (next, true, 1), (last, true, 1)] {
        assert_eq!(server.open(&Sealed::parse(&packet).unwrap(), &mut [0; 64]).is_ok(), is_authentic);
        assert_eq!(server.opener_epoch, epoch);
    }
}

fn sealed(channel: &mut Channel) -> [u8; 64] {
    let mut packet = [0; 64];
    channel.seal(Salt::draw(), &mut packet);
    packet
}

fn deliver(packet: [u8; 64], to: &mut Channel) {
    to.open(&Sealed::parse(&packet).unwrap(), &mut [0; 64]).unwrap();
}

/// Rule W10. There are enough packets for every count to come round.
#[test]
fn a_caller_counts_each_lost_packet_of_either_direction_once() {
    let (mut caller, mut server) = (channel(Side::Caller), channel(Side::Server));
    for _ in 0..30_000 {
        deliver([(); 3].map(|()| sealed(&mut caller))[2], &mut server);
        deliver([(); 4].map(|()| sealed(&mut server))[3], &mut caller);
        assert_eq!(caller.take_losses(), Losses { packets: 7, lost: 5 });
    }
    assert_eq!(caller.take_losses(), Losses::default());
}

/// Rule W10.
#[test]
fn steady_reordering_counts_as_one_loss() {
    let (mut caller, mut server, mut lost) = (channel(Side::Caller), channel(Side::Server), 0);
    for _ in 0..100 {
        for packet in [(); 2].map(|()| sealed(&mut server)).into_iter().rev() {
            deliver(packet, &mut caller);
            lost += caller.take_losses().lost;
        }
    }
    assert_eq!(lost, 1);
}
