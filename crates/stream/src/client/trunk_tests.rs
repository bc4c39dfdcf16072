//! A path that carries `Tell`s and little else, with a limit that a test can wait for.

use std::future::pending;

use lanebreak::{Endpoint, Handler, Key};
use tokio::time::{sleep, timeout};

use super::*;
use crate::wire::Ask;
use crate::{Client, channel};

/// The result of a stream whose server answers its `Open` and its `Tell`s, no `Push`, and perhaps each `Fetch`.
async fn result_when(answers_fetches: bool) -> Result<Option<Bytes>, CallError> {
    let handler = Handler::tokio(move |call| async move {
        let mut out = Writer::default();
        let Ok((_, ask)) = Header::decode(call.body()) else { return Ok(Bytes::from_static(&[0; 3])) };
        Contact { epoch: 1, stamp: 0 }.write(&mut out);
        match ask {
            Ask::Tell(_) => {}
            Ask::Fetch(fetch) if answers_fetches => sleep(fetch.hold).map(|()| out.tail.push(0)).await,
            _ => pending().await,
        }
        Ok(out.finish().joined())
    });
    let endpoint = Endpoint::builder().keys(Key::generate()).handle_others(handler.for_streams());
    let (endpoint, (mut sender, requests)) = (endpoint.bind("127.0.0.1:0").unwrap(), channel());
    let mut responses = Client::new(&endpoint, endpoint.address(), "talk").open(requests).await?;
    if answers_fetches {
        sender.send("an item").await.unwrap();
    }
    timeout(Duration::from_secs(20), responses.recv()).await.expect("it neither moved nor ended")
}

#[tokio::test]
async fn a_direction_that_never_moves_ends_its_streams_although_other_calls_are_answered() {
    let (fetching, pushing) = tokio::join!(result_when(false), result_when(true));
    for error in [fetching.unwrap_err(), pushing.unwrap_err()] {
        assert_eq!(error.failure, Failure::Unknown(Doubt::Stalled));
    }
}

#[tokio::test]
async fn an_answer_renews_the_limit() {
    let handler = Handler::tokio(move |call| async move {
        let mut out = Writer::default();
        let Ok((_, ask)) = Header::decode(call.body()) else { return Ok(Bytes::from_static(&[0; 3])) };
        Contact { epoch: 1, stamp: 0 }.write(&mut out);
        match ask {
            Ask::Fetch(fetch) if fetch.number % 2 == 0 => out.tail.push(0),
            Ask::Fetch(_) => {
                sleep(STALL_LIMIT / 2).await;
                std::panic::resume_unwind(Box::new("the answer is lost"))
            }
            _ => {}
        }
        Ok(out.finish().joined())
    });
    let endpoint = Endpoint::builder().keys(Key::generate()).handle_others(handler.for_streams());
    let endpoint = endpoint.bind("127.0.0.1:0").unwrap();
    let mut responses = Client::new(&endpoint, endpoint.address(), "talk").stream("").await.unwrap();
    assert!(timeout(3 * STALL_LIMIT, responses.recv()).await.is_err());
}

#[tokio::test]
async fn refusals_do_not_use_up_the_limit() {
    let echo = crate::Server::new(async |mut stream: crate::Exchange| {
        let item = stream.requests.recv().await?.unwrap_or_default();
        Ok(stream.responses.send(item).await?)
    });
    let (hoard, mut hoarded) = tokio::sync::mpsc::unbounded_channel();
    let hoarder = Handler::deferred(move |_, responder| drop(hoard.send(responder)));
    let endpoint = Endpoint::builder().keys(Key::generate()).memory_bytes(8_000_000).handle("hoard", hoarder);
    let endpoint = endpoint.handle("talk", echo.handler()).bind("127.0.0.1:0").unwrap();
    let (mut sender, requests) = channel();
    let mut responses = Client::new(&endpoint, endpoint.address(), "talk").open(requests).await.unwrap();
    endpoint.call(endpoint.address(), "hoard", vec![1; 4_100_000]).detached();
    let memory = hoarded.recv().await;
    sender.send("an item").await.unwrap();
    assert!(timeout(3 * STALL_LIMIT, responses.recv()).await.is_err());
    drop(memory);
    assert_eq!(responses.recv().await.unwrap().unwrap(), "an item");
}

#[test]
fn a_trunk_that_fails_between_a_deadline_and_its_timer_has_timed_out() {
    let (responses, deadline) = (Pipe::default(), Deadline(Some(Instant::now())));
    let stream = Stream::new(channel().1, responses.clone(), "127.0.0.1:1".parse().unwrap(), deadline, None);
    stream.fail(Failure::Unknown(Doubt::SessionLost));
    assert_eq!(responses.end().unwrap().0.unwrap_err().failure, Failure::Unknown(Doubt::TimedOut));
}
