use lanebreak_proto::carrier::plain;

use super::*;

const OFFER: Offer = Offer { stands_for: (Port::Bulk, 5), port: 7400, number: NonZeroU32::MAX };

fn peer() -> SocketAddr {
    ([10, 0, 0, 1], 50_000).into()
}

fn key(byte: u8) -> Key {
    Key::from([byte; 32])
}

type Answer = io::Result<Option<Proved>>;

/// `meddle` sees each message, with its number, and may change it.
async fn meet(
    ours: &Keys,
    theirs: &Keys,
    mut meddle: impl FnMut(usize, &mut Vec<u8>),
) -> (Result<(), Failure>, Answer) {
    let ((mut caller, near), (far, mut server)) = (tokio::io::duplex(4_096), tokio::io::duplex(4_096));
    let relay = async move {
        let mut ends = [near, far];
        for number in 0..5 {
            let mut message = Vec::with_capacity(4_096);
            _ = ends[number % 2].read_buf(&mut message).await;
            meddle(number, &mut message);
            _ = ends[1 - number % 2].write_all(&message).await;
            if number > 2 {
                _ = ends[1 - number % 2].shutdown().await;
            }
        }
    };
    let calling = async move { call(&mut caller, OFFER, &ours.for_carrier(peer())).await };
    let answering = async move {
        let answering = answer(&mut server, peer(), || Some(theirs.clone()));
        tokio::time::timeout(std::time::Duration::from_secs(5), answering).await?
    };
    let (called, answered, ()) = tokio::join!(calling, answering, relay);
    (called, answered)
}

#[tokio::test(start_paused = true)]
async fn any_key_that_both_ends_hold_will_do() {
    let both =
        [(Keys::from(key(1)).also(key(2)), Keys::from(key(3)).also(key(2))), (Keys::none(), Keys::none())];
    for (ours, theirs) in both {
        let (called, answered) = meet(&ours, &theirs, |_, _| ()).await;
        let Proved { stands_for: port, from, .. } = called.map(|()| answered.unwrap().unwrap()).unwrap();
        assert_eq!((port, plain(from)), ((Port::Bulk, 5), ([10, 0, 0, 1], 7400).into()));
        assert_ne!(from, plain(from));
    }
}

#[tokio::test(start_paused = true)]
async fn ends_with_no_key_in_common_are_told_so() {
    for (ours, theirs) in
        [(key(1).into(), key(2).into()), (Keys::none(), key(2).into()), (key(1).into(), Keys::none())]
    {
        assert!(matches!(meet(&ours, &theirs, |_, _| ()).await, (Err(Failure::NoKey), Ok(None))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_change_to_any_byte_lets_no_caller_in() {
    let keys = Keys::from(key(1));
    for (number, length) in [1, 2, 27, 33, 16].into_iter().enumerate() {
        for place in 0..length {
            let flip = |nth, message: &mut Vec<u8>| {
                if nth == number {
                    assert_eq!(message.len(), length);
                    message[place] ^= 3;
                }
            };
            let (called, answered) = meet(&keys, &keys, flip).await;
            assert!(
                !matches!(answered, Ok(Some(_))) && (number == 4 || called.is_err()),
                "{number}, {place}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_recorded_handshake_passes_at_neither_end() {
    // That is the key of `check_any_peer`.
    let (keys, mut recorded) = (Keys::from(key(7)), Vec::new());
    meet(&keys, &keys, |_, message| recorded.push(message.clone())).await.0.unwrap();
    check_any_peer(&[&recorded[0][..], &recorded[2], &recorded[4]].concat());
    check_any_peer(&[&recorded[1][..], &recorded[3]].concat());
}
