use std::net::UdpSocket;
use std::thread::sleep;

use lanebreak::Key;
use lanebreak_test_support::{forked_child_finishes, in_own_process};

use super::*;

fn endpoint() -> Endpoint {
    Endpoint::builder().keys(Key::from([7; 32])).bind("127.0.0.1:0").unwrap()
}

/// A watch on a peer that never answers, with one ping under way.
fn unanswered(endpoint: &Endpoint) -> (Watch, UdpSocket) {
    let silent = UdpSocket::bind("127.0.0.1:0").unwrap();
    let watch = Watch::new(endpoint, silent.local_addr().unwrap());
    sleep(PING_AFTER);
    watch.check(endpoint, Waker::noop()).unwrap();
    (watch, silent)
}

fn pings_of(watch: &Watch) -> Vec<Instant> {
    lock(&watch.state).pings.iter().map(|(sent_at, _)| *sent_at).collect()
}

/// Whether the watch fails when its oldest ping ends. It pings on, unless it does.
fn fails_with_its_ping(watch: &Watch, endpoint: &Endpoint) -> bool {
    let oldest = pings_of(watch)[0];
    while pings_of(watch).first() == Some(&oldest) {
        if let Err(error) = watch.check(endpoint, Waker::noop()) {
            assert!(matches!(error, TransferError::Silent { .. }), "{error:?}");
            return true;
        }
    }
    assert!(watch.is_pinging());
    false
}

#[test]
fn a_ping_that_ran_out_while_we_were_paused_is_sent_again_until_we_have_watched_for_long_enough() {
    let endpoint = endpoint();
    let [(first, _a), (repeated, _b)] = [(); 2].map(|()| unanswered(&endpoint));
    lock(&repeated.state).watched = LEAST_WATCHED;
    // Nothing looks at those two while they run out.
    endpoint.with_timeout(PING_TIMEOUT + PING_AFTER).ping(first.peer, "").wait().unwrap_err();
    assert!(!fails_with_its_ping(&first, &endpoint));
    assert!(fails_with_its_ping(&repeated, &endpoint));
}

#[test]
fn transfers_share_their_pings_and_what_they_hear() {
    let endpoint = endpoint();
    let (watch, silent) = unanswered(&endpoint);
    let others = [(); 50].map(|()| Watch::new(&endpoint, silent.local_addr().unwrap()));
    sleep(PING_AFTER);
    others.iter().for_each(|other| _ = other.check(&endpoint, Waker::noop()));
    assert!(pings_of(&watch).windows(2).all(|pair| pair[1] >= pair[0] + PING_AFTER));
    others[0].on_answer();
    assert!(!watch.is_pinging());

    drop((watch, others));
    let _next = Watch::new(&endpoint, endpoint.address());
    assert_eq!(lock(&endpoint.extension::<Contacts>()).len(), 1);
}

#[test]
fn a_ping_that_a_goodbye_ends_early_leaves_the_peer_its_time_to_come_back() {
    let mut state = State::new(Instant::now());
    state.watched = LEAST_WATCHED;
    assert!(!state.proves_silence(LEAST_WATCHED, || false));
    assert!(state.proves_silence(Duration::ZERO, || true) && state.proves_silence(PING_TIMEOUT, || false));
    state.watched = PING_TIMEOUT;
    assert!(state.proves_silence(Duration::ZERO, || false));
}

#[test]
fn a_child_that_was_forked_while_a_transfer_began_may_watch_its_own_peers() {
    let watch = || {
        let endpoint = endpoint();
        Watch::new(&endpoint, endpoint.address());
    };
    in_own_process(|| {
        let contacts = endpoint().extension::<Contacts>();
        let _held = lock(&contacts);
        assert!(forked_child_finishes(watch), "the child hung");
    });
}

/// Carries one caller's express lane to `server`, and holds each answer for `delay`.
fn relay_slowly(relay: UdpSocket, server: SocketAddr, delay: Duration) {
    relay.set_read_timeout(Some(3 * PING_TIMEOUT)).unwrap();
    let (relay, mut packet, mut caller) = (Arc::new(relay), [0; 2_000], server);
    std::thread::spawn(move || {
        while let Ok((length, from)) = lanebreak_test_support::receive(&relay, &mut packet) {
            if from == server {
                let relay = relay.clone();
                std::thread::spawn(move || {
                    sleep(delay);
                    relay.send_to(&packet[..length], caller)
                });
            } else {
                caller = from;
                _ = relay.send_to(&packet[..length], server);
            }
        }
    });
}

#[test]
fn a_ping_that_has_spent_half_of_its_time_on_a_handshake_proves_no_silence() {
    let (relay, client) = (UdpSocket::bind("127.0.0.1:0").unwrap(), endpoint());
    let peer = relay.local_addr().unwrap();
    let server = Endpoint::builder().keys(Key::from([7; 32])).alias(peer).bind("127.0.0.1:0").unwrap();
    relay_slowly(relay, server.address(), Duration::from_millis(900));
    let (watch, began) = (Watch::new(&client, peer), Instant::now());
    while began.elapsed() < 3 * PING_TIMEOUT {
        watch.check(&client, Waker::noop()).unwrap();
        sleep(PING_AFTER / 10);
    }
}

#[test]
fn a_peer_that_hears_nothing_is_silent_though_its_own_requests_arrive() {
    let relay = UdpSocket::bind("127.0.0.1:0").unwrap();
    let between = relay.local_addr().unwrap();
    let bind = |_| Endpoint::builder().keys(Key::from([7; 32])).alias(between).bind("127.0.0.1:0").unwrap();
    let ([client, peer], is_deaf) = ([(); 2].map(bind), Arc::new(AtomicBool::new(false)));
    let (ends, is_cut) = ([client.address(), peer.address()], is_deaf.clone());
    relay.set_read_timeout(Some(3 * PING_TIMEOUT)).unwrap();
    std::thread::spawn(move || {
        let mut packet = [0; 2_000];
        while let Ok((length, from)) = relay.recv_from(&mut packet) {
            if from == ends[1] || from == ends[0] && !is_cut.load(SeqCst) {
                _ = relay.send_to(&packet[..length], ends[usize::from(from == ends[0])]);
            }
        }
    });
    [&client, &peer].into_iter().for_each(|end| _ = end.ping(between, "").wait().unwrap());
    let watch = Watch::new(&client, between);
    is_deaf.store(true, SeqCst);
    let mut pings = 0;
    while watch.check(&client, Waker::noop()).is_ok() {
        drop(peer.ping(between, "").detached());
        sleep(PING_AFTER);
        pings += 1;
        assert!(pings <= 25, "it still waits for its peer");
    }
}
