//! A pause counts the same wherever it falls, and whatever came just before it.

use std::net::UdpSocket;
use std::sync::atomic::AtomicBool;

use lanebreak_test_support::expect_failure;
use tokio::sync::mpsc::unbounded_channel;

use crate::forged::{JOIN_UNANSWERED, TRUNK, frame};
use crate::*;

/// The server answers nothing for longer than two holds, as if either end had been paused.
#[tokio::test]
async fn after_a_pause_a_client_asks_for_fresh_news_before_it_waits_for_another_hold() {
    let (calls, mut made) = unbounded_channel();
    let server = forged::server(Handler::deferred(move |call, responder| {
        drop(calls.send((call.into_body(), responder)))
    }));
    let client = Client::new(&builder().bind("127.0.0.1:0").unwrap(), server.address(), "talk");
    let script = async {
        let (mut holds, mut unanswered) = (Vec::new(), Vec::new());
        while holds.len() < 2 {
            let (call, responder) = made.recv().await.unwrap();
            match call[0] {
                OPEN => responder.respond(Ok(frame(0, &[]).into())),
                TELL if holds.is_empty() => responder.respond(Ok(forged::answer(&[]))),
                FETCH => {
                    holds.push(forged::hold_of(&call));
                    if holds.len() == 1 {
                        sleep(Duration::from_millis(1_100)).await;
                    }
                    responder.respond(Ok(forged::fetched(&[])));
                }
                _ => unanswered.push(responder),
            }
        }
        holds
    };
    // With this silence a hold has half a second.
    let client = client.with_silence(Duration::from_secs(5));
    assert_eq!(tokio::join!(client.stream(""), script).1[1], Duration::ZERO);
}

/// The end of one stream holds up the sweep that ends it, for longer than another's patience.
#[tokio::test]
async fn a_pause_of_a_server_amid_its_sweep_costs_a_patient_stream_no_patience() {
    let case = async |joins_amid_the_pause: bool| {
        let ((begun, mut has_begun), (paused, mut is_paused)) = (unbounded_channel(), unbounded_channel());
        let (serving, _) = serve(move |stream: Exchange| {
            let _ = begun.send(stream.responses);
            std::future::pending()
        });
        let member = builder().bind("127.0.0.1:0").unwrap().for_streams();
        let open = |stream, patience_ms| {
            let open = forged::open_on_terms(stream, [60_000, patience_ms], &frame(0, &[]));
            member.call(serving.address(), "talk", open)
        };
        open(1, 2_500).await.unwrap();
        let patient = has_begun.recv().await.unwrap();
        open(2, 1_500).await.unwrap();
        let _pause = when_stopped(&has_begun.recv().await.unwrap(), move || {
            paused.send(()).unwrap();
            std::thread::sleep(Duration::from_secs(2));
            paused.send(()).unwrap();
        });
        is_paused.recv().await;
        if joins_amid_the_pause {
            sleep(Duration::from_millis(1_500)).await;
            member.call(serving.address(), TRUNK, forged::tell(JOIN_UNANSWERED, 1)).await.unwrap();
        }
        is_paused.recv().await;
        assert!(timeout(Duration::from_millis(200), patient.stopped()).await.is_err(), "it was given up");
    };
    tokio::join!(case(false), case(true));
}

/// A relay stands for a server that dies without a word, so soon after a first stream that the second needs no handshake.
#[tokio::test]
async fn a_stream_with_a_long_silence_that_never_reached_its_server_fails_as_a_call_would() {
    let (relay, is_dead) = (UdpSocket::bind("127.0.0.1:0").unwrap(), Arc::<AtomicBool>::default());
    let serving = builder().alias(relay.local_addr().unwrap()).handle("talk", Server::new(repeat).handler());
    let [serving, calling] = [serving, builder()].map(|builder| builder.bind("127.0.0.1:0").unwrap());
    let client = Client::new(&calling, relay.local_addr().unwrap(), "talk");
    let (server, caller, has_died) = (serving.address(), calling.address(), is_dead.clone());
    std::thread::spawn(move || {
        let mut packet = [0; 2_000];
        while let Ok((length, from)) = lanebreak_test_support::receive(&relay, &mut packet) {
            if !has_died.load(SeqCst) {
                let _ = relay.send_to(&packet[..length], if from == server { caller } else { server });
            }
        }
    });
    client.call("echo").await.unwrap();
    is_dead.store(true, SeqCst);
    let ended = timeout(2 * LONG, client.with_silence(Duration::from_secs(60)).call("echo")).await;
    if ended
        .as_ref()
        .is_ok_and(|ended| ended.as_ref().is_err_and(|error| error.outcome() == Outcome::NotExecuted))
    {
        return lanebreak_test_support::skip("the machine stalled, so a handshake came first");
    }
    expect_failure("bug-a-stream-to-a-dead-server-waits-out-its-silence", "it still waits", || {
        assert!(ended.is_ok(), "it still waits");
    });
}
