use lanebreak::{Endpoint, Handler, Key};

use super::*;
use crate::wire::{Lag, StreamId};

#[tokio::test]
async fn an_answer_counts_from_when_its_call_was_made_however_long_it_took() {
    let late = Handler::tokio(async |_| {
        sleep(2 * HOLD).await;
        Ok(Bytes::new())
    });
    let builder = Endpoint::builder().keys(Key::generate()).handle("talk", late.for_streams());
    let endpoint = builder.bind("127.0.0.1:0").unwrap();
    let client = Client::new(&endpoint, endpoint.address(), "talk");
    let opened_at = Instant::now() - 4 * HOLD;
    let driver = Driver::new(
        Opened { client, id: StreamId(1), ended: true, sent_at: opened_at, first_call: None },
        Deadline(None),
    );
    assert_eq!(driver.contact.heard.when(), opened_at);

    let asked_at = Instant::now();
    driver.ask(Ask::Ping).await.unwrap();
    assert!(driver.contact.heard.when() >= asked_at && driver.contact.heard.when().elapsed() >= 2 * HOLD);
}

/// Or an idle stream would make nearly twice the calls, and a thread would keep far fewer alive. A slow machine can only
/// make the ping later.
#[tokio::test]
async fn a_call_that_was_held_for_the_usual_time_is_not_followed_by_a_ping_before_the_next_is_answered() {
    let (pings, mut pinged) = tokio::sync::mpsc::unbounded_channel();
    let server = Handler::tokio(move |_| {
        let _ = pings.send(Instant::now());
        pending()
    });
    let builder = Endpoint::builder().keys(Key::generate()).handle("talk", server.for_streams());
    let endpoint = builder.bind("127.0.0.1:0").unwrap();
    let (client, opened_at) = (Client::new(&endpoint, endpoint.address(), "talk"), Instant::now() - HOLD);
    let driver = Driver::new(
        Opened { client, id: StreamId(1), ended: true, sent_at: opened_at, first_call: None },
        Deadline(None),
    );
    tokio::select! {
        ended = driver.ping_when_idle(None, Pipe::default()).join() => panic!("{ended:?}"),
        at = pinged.recv() => assert!(at.unwrap() > opened_at + 2 * HOLD),
    }
}

/// The server counts the lag as silence, and would have that much less left for a pause or a queue.
#[tokio::test]
async fn the_hold_of_a_pull_that_brought_nothing_is_no_lag() {
    let (lags, mut lag) = tokio::sync::mpsc::unbounded_channel();
    let server = Handler::tokio(move |call| {
        let _ = lags.send(Lag::decode(call.metadata()).0);
        async {
            sleep(HOLD).await;
            Ok(Bytes::new())
        }
    });
    let builder = Endpoint::builder().keys(Key::generate()).handle("talk", server.for_streams());
    let endpoint = builder.bind("127.0.0.1:0").unwrap();
    let (client, opened_at) = (Client::new(&endpoint, endpoint.address(), "talk"), Instant::now());
    let driver = Driver::new(
        Opened { client, id: StreamId(1), ended: true, sent_at: opened_at, first_call: None },
        Deadline(None),
    );

    driver.ask(Ask::Pull(Wanted { offset: Default::default(), most_bytes: 1 })).await.unwrap();
    let took = opened_at.elapsed();
    driver.ask(Ask::Ping).await.unwrap();
    driver.ask(Ask::Ping).await.unwrap();
    lag.recv().await;
    assert!(lag.recv().await.unwrap() <= took - HOLD);
    assert!(lag.recv().await.unwrap() >= HOLD, "a ping is never held");
}

/// The timer rounds up to a millisecond, and a call on a closed endpoint fails at once.
#[tokio::test]
async fn a_call_that_fails_between_the_deadline_and_its_timer_is_a_timeout() {
    let endpoint = Endpoint::builder().keys(Key::generate()).bind("127.0.0.1:0").unwrap();
    endpoint.close();
    for _ in 0..20 {
        let stream = Opened {
            first_call: None,
            client: Client::new(&endpoint, endpoint.address(), "talk"),
            id: StreamId(1),
            ended: true,
            sent_at: Instant::now(),
        };
        let (now, responses) = (Instant::now(), Pipe::default());
        Driver::new(stream, Deadline(Some(now))).spawn(None, responses.clone());
        responses.readable().await;
        assert_eq!(responses.take(1).end.unwrap().unwrap_err().failure, Failure::Unknown(Doubt::TimedOut));
    }
}

/// A sender that is dropped on another thread wakes the push first. A handler that stops with its requests could then answer
/// with a clean end before the driver hears that the stream is cancelled.
#[tokio::test]
async fn the_failure_of_the_requests_ends_the_stream_at_its_client_and_is_not_pushed() {
    let server = Handler::inline(|_| Ok(wire::encode_room(true)));
    let builder = Endpoint::builder().keys(Key::generate()).handle("talk", server.for_streams());
    let endpoint = builder.bind("127.0.0.1:0").unwrap();
    let (client, opened_at) = (Client::new(&endpoint, endpoint.address(), "talk"), Instant::now());
    let driver = Driver::new(
        Opened { client, id: StreamId(1), ended: true, sent_at: opened_at, first_call: None },
        Deadline(None),
    );
    let (sender, requests) = crate::channel();
    drop(sender);
    assert_eq!(driver.push_all(Some(&requests.pipe)).await, Err(Failure::Unknown(Doubt::BrokenOff)));
}
