//! A handler that says that it has not started.

use std::sync::Arc;

use lanebreak::{Failure, Outcome, Refusal};
use lanebreak_stream::NotStarted;
use tokio::sync::Notify;

use crate::serve;

#[tokio::test]
async fn a_stream_that_has_opened_never_ends_not_executed() {
    let has_opened = Arc::new(Notify::new());
    let awaited = has_opened.clone();
    let (_server, client) = serve(move |_| {
        let awaited = awaited.clone();
        async move {
            awaited.notified().await;
            Err(NotStarted::Draining.into())
        }
    });
    let mut responses = client.stream("").await.unwrap();
    has_opened.notify_one();
    assert_eq!(responses.recv().await.unwrap_err().outcome(), Outcome::Unknown);
}

#[tokio::test]
async fn a_long_call_is_not_executed_whenever_its_handler_says_so() {
    let (_server, client) = serve(async |_| Err(NotStarted::Draining.into()));
    for client in [client.clone(), client.patient()] {
        assert_eq!(client.call("").await.unwrap_err().failure, Failure::NotExecuted(Refusal::Draining));
    }
}

#[tokio::test]
async fn a_handler_that_has_sent_an_item_has_run_whatever_it_says() {
    for trailer in [None, Some("")] {
        let (_server, client) = serve(move |mut stream| async move {
            stream.responses.write(["first".into()], trailer.map(Into::into));
            Err(NotStarted::Overloaded.into())
        });
        for client in [client.clone(), client.patient()] {
            let mut responses = client.stream("").await.unwrap();
            assert_eq!(responses.recv().await.unwrap().unwrap(), "first");
            assert_eq!(responses.recv().await.unwrap_err().outcome(), Outcome::Executed);
        }
    }
}
