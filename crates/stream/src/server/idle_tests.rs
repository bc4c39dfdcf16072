//! What idle streams cost.

use std::collections::HashMap;

use lanebreak::Endpoint;
use tokio::sync::{mpsc, watch};

use super::table::MANY_STREAMS;
use super::*;
use crate::Client;
use crate::timing::IDLE_HOLD;

/// A slow machine can only make a hold longer.
#[tokio::test]
async fn many_idle_streams_pull_seldom_and_live() {
    let (speak, may_speak) = watch::channel(false);
    let server = Server::new(move |mut stream: Exchange| {
        let mut may_speak = may_speak.clone();
        async move {
            may_speak.wait_for(|&may| may).await.map(drop)?;
            Ok(stream.responses.send("done").await?)
        }
    });
    let (serving, (held, mut holds)) = (Arc::new(server.clone()), mpsc::unbounded_channel());
    let handler = server.for_streams(Handler::tokio(move |call| {
        let (serving, held, began) = (serving.clone(), held.clone(), Instant::now());
        async move {
            let ((id, ask), answer) = (Ask::decode(call.body().clone())?, serving.answer(call).await);
            let _ = matches!(ask, Ask::Pull(_)).then(|| held.send((id, began, began.elapsed())));
            answer
        }
    }));
    let builder = Endpoint::builder().keys(lanebreak::Key::generate());
    let endpoint = builder.handle("talk", handler).bind("127.0.0.1:0").unwrap();
    let client = Client::new(&endpoint, endpoint.address(), "talk");
    let streams = futures_util::future::join_all((0..MANY_STREAMS).map(|_| client.stream(""))).await;

    let (all_open_at, mut seen) = (Instant::now(), HashMap::<_, Vec<_>>::new());
    let longest = loop {
        let (id, began, took) = timeout(10 * SILENCE, holds.recv()).await.unwrap().unwrap();
        let of_stream = seen.entry(id).or_default();
        of_stream.extend((began > all_open_at).then_some(took));
        if of_stream.len() == 3 {
            break *of_stream.iter().max().unwrap();
        }
    };
    assert!(longest >= IDLE_HOLD, "a stream pulled three times, at most {longest:?} apart");
    speak.send_replace(true);
    for stream in streams {
        assert_eq!(stream.unwrap().recv().await.expect("both ends lived").unwrap(), "done");
    }
}
