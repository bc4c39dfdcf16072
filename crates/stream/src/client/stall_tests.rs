//! A path that carries pings and nothing else, with a limit that a test can wait for.

use std::future::pending;

use lanebreak::Handler;
use tokio::time::timeout;

use super::*;

/// The result of a stream whose server answers its `Open`, its pings, and of the other calls only `is_answered`.
async fn result_when(is_answered: fn(&Ask) -> bool) -> Result<Option<Bytes>, CallError> {
    let handler = Handler::tokio(move |call| async move {
        match Ask::decode(call.into_body())?.1 {
            Ask::Open(..) => return Ok(Chunk::default().encode()),
            Ask::Ping => return Ok(Bytes::new()),
            ask if !is_answered(&ask) => pending().await,
            _ => tokio::time::sleep(crate::timing::HOLD).await,
        }
        Ok(Bytes::new())
    });
    let builder = Endpoint::builder().keys(lanebreak::Key::generate());
    let endpoint = builder.handle("talk", handler.for_streams()).bind("127.0.0.1:0").unwrap();
    let client = Client::new(&endpoint, endpoint.address(), "talk");
    let (mut sender, requests) = channel();
    let mut responses = Client { stall_limit: Duration::from_secs(2), ..client }.open(requests).await?;
    if is_answered(&Ask::Pull(Default::default())) {
        sender.send("an item").await.unwrap();
    }
    timeout(Duration::from_secs(20), responses.recv()).await.expect("it neither moved nor ended")
}

#[tokio::test]
async fn a_direction_that_never_moves_ends_its_stream_although_other_calls_are_answered() {
    let (pulling, pushing) =
        tokio::join!(result_when(|_| false), result_when(|ask| matches!(ask, Ask::Pull(_))));
    for error in [pulling.unwrap_err(), pushing.unwrap_err()] {
        assert_eq!(error.failure, Failure::Unknown(Doubt::Stalled));
    }
}
