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
