use std::net::UdpSocket;

use lanebreak::{Handler, Key};

use super::*;
use crate::client::attempts::MAX_ATTEMPTS;
use crate::client::drains::{LONGEST_GAP_IN_A_DRAIN, MAX_DRAINS, RESTART_GRACE};
use crate::client::ping::PING_TIMEOUT;
use crate::client::waiting::STALLED_AFTER;

fn endpoint(key: &Key) -> Endpoint {
    Endpoint::builder().keys(key.clone()).bind("127.0.0.1:0").unwrap()
}

fn ready_answer() -> Pending {
    Box::pin(async { Ok(Bytes::new()) })
}

#[test]
fn an_answer_that_waited_behind_an_earlier_piece_does_not_vouch_for_a_silent_peer() {
    let silent = UdpSocket::bind("127.0.0.1:0").unwrap();
    let endpoint = endpoint(&Key::generate());
    let controls = Controls::default();
    let mut link =
        Link::new(&endpoint, &silent.local_addr().unwrap().to_string(), "object", &controls).unwrap();

    let mut wait_around_an_old_answer = || {
        link.pause(PING_TIMEOUT - PING_AFTER)?;
        link.finish(ready_answer())?;
        link.pause(PING_TIMEOUT)
    };
    assert!(matches!(wait_around_an_old_answer(), Err(AttemptError::Failed(TransferError::Silent { .. }))));
}

#[test]
fn a_ping_whose_answer_waited_for_the_disk_does_not_put_off_the_next() {
    let (key, controls) = (Key::generate(), Controls::default());
    let (client, server) = (endpoint(&key), endpoint(&key));
    let mut link = Link::new(&client, &server.address().to_string(), "object", &controls).unwrap();

    thread::sleep(PING_AFTER);
    assert!(link.finish(ready_answer()).is_ok());
    thread::sleep(PING_AFTER);
    server.close();
    assert!(link.finish(ready_answer()).is_ok());
    assert!(link.watch.is_pinging());
}

#[test]
fn a_peer_that_answers_pings_but_never_opens_the_object_is_given_up() {
    let (key, controls) = (Key::generate(), Controls::default());
    let (client, server) = (endpoint(&key), endpoint(&key));
    let hang = |_| {
        thread::sleep(MAX_TIMEOUT * 2);
        Ok(Bytes::new())
    };
    server.handle(METHOD, Handler::blocking(hang));
    let mut link = Link::new(&client, &server.address().to_string(), "object", &controls).unwrap();

    link.stall_timer.lost_since = Some(Instant::now() - STALLED_AFTER);
    assert!(matches!(link.find(), Err(AttemptError::Failed(TransferError::Stalled { .. }))));
}

#[test]
fn a_peer_that_is_shutting_down_is_waited_for_but_only_as_long_as_a_silent_one() {
    let (key, controls) = (Key::generate(), Controls::default());
    let (client, server) = (endpoint(&key), endpoint(&key));
    server.drain().wait();
    let mut link = Link::new(&client, &server.address().to_string(), "object", &controls).unwrap();

    let began = Instant::now();
    let Err(AttemptError::Failed(TransferError::Call(error))) = link.find() else {
        panic!("it was not refused")
    };
    assert_eq!(error.failure, Failure::NotExecuted(Refusal::Draining));
    assert!(began.elapsed() >= PING_TIMEOUT);

    // An answer shows that the peer is back, and its next restart gets as long again.
    assert!(link.finish(ready_answer()).is_ok());
    assert!(matches!(link.judge(Err(error), true), Ok(Reply::Later(_))));
}

#[test]
fn a_peer_that_drains_again_after_a_restart_is_waited_for_as_long_again() {
    let (key, controls) = (Key::generate(), Controls::default());
    let client = endpoint(&key);
    let mut link = Link::new(&client, &client.address().to_string(), "object", &controls).unwrap();

    let began = Instant::now() - RESTART_GRACE;
    link.drains.latest = Some(began..began + PAUSE);
    let refusal = CallError::new(None, Failure::NotExecuted(Refusal::Draining));
    assert!(matches!(link.judge(Err(refusal), true), Ok(Reply::Later(_))));
}

/// How many attempts are made, of at most a hundred, if the nth gets as far as `done_bytes(n)` and each takes long.
fn attempts(done_bytes: impl Fn(u64) -> u64, each_takes: Duration) -> u64 {
    let (endpoint, controls, mut attempts) = (endpoint(&Key::generate()), Controls::default(), 0);
    let mut link = Link::new(&endpoint, &endpoint.address().to_string(), "object", &controls).unwrap();
    let result = link.persist(TransferError::Changed, |link| {
        attempts += 1;
        link.controls.progress().done_bytes = done_bytes(attempts);
        link.attempts.furthest_at -= each_takes;
        if attempts < 100 { Err(AttemptError::Stale) } else { Ok(()) }
    });
    assert_eq!(result.is_ok(), attempts == 100);
    attempts
}

#[test]
fn only_attempts_that_get_no_further_count_against_a_transfer() {
    assert_eq!(attempts(|nth| nth, STALLED_AFTER), 100);
    assert_eq!(attempts(|nth| nth.min(30), STALLED_AFTER), 30 + MAX_ATTEMPTS as u64);
    assert_eq!(attempts(|nth| nth % 2, STALLED_AFTER), 1 + MAX_ATTEMPTS as u64);
    // Nor do restarts that come too quickly for it to get anywhere.
    assert_eq!(attempts(|nth| nth / 18, Duration::ZERO), 100);
}

#[test]
fn a_draft_that_is_held_on_this_host_is_not_waited_for_for_ever() {
    let (endpoint, controls, busy) =
        (endpoint(&Key::generate()), Controls::default(), io::ErrorKind::WouldBlock.into());
    let mut link = Link::new(&endpoint, &endpoint.address().to_string(), "object", &controls).unwrap();
    assert!(link.pause_for_local(&busy).is_ok());
    link.stall_timer.finished_at -= MAX_WAIT;
    assert!(matches!(link.pause_for_local(&busy), Err(AttemptError::Failed(TransferError::Local(_)))));
}

/// As on a long path, where every refusal comes so long after the last that it may be of a new drain.
#[test]
fn a_peer_that_stays_drained_is_given_up_on_however_far_apart_its_refusals_are() {
    let (client, controls) = (endpoint(&Key::generate()), Controls::default());
    let mut link = Link::new(&client, &client.address().to_string(), "object", &controls).unwrap();
    let refusal = || CallError::new(None, Failure::NotExecuted(Refusal::Draining));
    for _ in 0..2 {
        let waits = (0..100).take_while(|_| {
            let last = Instant::now() - LONGEST_GAP_IN_A_DRAIN;
            link.drains.latest = Some(last..last);
            link.judge(Err(refusal()), true).is_ok()
        });
        assert_eq!(waits.count(), MAX_DRAINS);
        assert!(link.finish(ready_answer()).is_ok());
    }
}

#[test]
fn attempts_that_fail_for_want_of_descriptors_end_with_that_error() {
    let (endpoint, controls) = (endpoint(&Key::generate()), Controls::default());
    let mut link = Link::new(&endpoint, &endpoint.address().to_string(), "object", &controls).unwrap();
    link.attempts.furthest_at -= STALLED_AFTER;
    let shortage = || AttemptError::of_draft(io::Error::from_raw_os_error(libc::EMFILE));
    let error = link.persist(TransferError::Changed, |_| Err::<(), _>(shortage())).unwrap_err();
    assert!(error.to_string().contains("Too many open files"), "{error}");
}
