//! When calls behind `proxy out` end.

use std::time::{Duration, Instant};

use futures_util::stream;
use http::{Request, Response};
use lanebreak_grpc::Server;
use lanebreak_grpc_testbed::talk_client::TalkClient;
use lanebreak_grpc_testbed::{Ending, Note, Witness};
use tokio::sync::mpsc;
use tokio::time::sleep;
use tonic::Code;
use tonic::body::Body;
use tower::ServiceExt;

use crate::support::{Process, channel_to, h2_server, notes, post, proxy_out, serve, soon, verdict};

#[tokio::test]
async fn a_frozen_server_ends_its_calls_and_a_short_pause_does_not() {
    let (process, witness) = (Process::start(), Witness::default());
    let proxy = proxy_out(process.serve(&witness, tonic::transport::Server::builder()));
    let (mut client, (sender, notes)) = (TalkClient::new(channel_to(&proxy)), notes());
    let mut answers = client.converse(notes).await.unwrap().into_inner();

    let _pause = process.pause(Duration::from_millis(850)).await;
    sender.send(Note::default()).unwrap();
    answers.message().await.unwrap().unwrap();

    let (frozen, frozen_at) = (process.pause(Duration::from_secs(60)).await, Instant::now());
    let (begun, new) =
        soon(async { tokio::join!(answers.message(), client.converse(stream::pending::<Note>())) }).await;
    // Two seconds, and one for a busy host, as in the other tests of faults.
    assert!(frozen_at.elapsed() < Duration::from_secs(3));
    assert_eq!(verdict(&begun.unwrap_err()), (Code::Unknown, "unknown"));
    assert_eq!(verdict(&new.unwrap_err()), (Code::Unavailable, "not-executed"));

    drop(frozen);
    assert_ne!(witness.ending(0).await, Ending::Finished, "its requests looked complete");
    client.say(Note::default()).await.unwrap();
    assert_eq!(witness.records().len(), 2);
}

fn timeout_of<B>(request: &Request<B>) -> Duration {
    let text = request.headers()["grpc-timeout"].to_str().unwrap();
    Duration::from_millis(text.strip_suffix('m').unwrap().parse().unwrap())
}

#[tokio::test]
async fn a_server_is_told_only_of_the_time_that_is_left() {
    const TIMEOUT: Duration = Duration::from_secs(5);
    let (process, (sender, mut told)) = (Process::start(), mpsc::unbounded_channel());
    let tell = move |timeout| sender.send(timeout).is_ok();
    let (also_tell, inside) = (tell.clone(), process.runtime.enter());
    let direct = serve(Server::new(tower::service_fn(move |request: Request<Body>| {
        tell(timeout_of(&request));
        std::future::ready(Ok::<_, tonic::Status>(Response::new(Body::empty())))
    })));
    drop(inside);
    let upstream = process
        .runtime
        .spawn(h2_server(move |request, _| std::future::ready(also_tell(timeout_of(&request)))));
    let behind_proxy = proxy_out(upstream.await.unwrap());

    for server in [direct, behind_proxy] {
        let (mut request, pause) = (post("/").map(|()| Body::empty()), process.pause(TIMEOUT).await);
        request.headers_mut().insert("grpc-timeout", "5000m".parse().unwrap());
        let (call, began) = (channel_to(&server).oneshot(request), Instant::now());
        let _ = tokio::join!(call, async { (sleep(Duration::from_millis(600)).await, drop(pause)) });
        let (told, spent) = (soon(told.recv()).await.unwrap(), began.elapsed());
        assert!(told < TIMEOUT - Duration::from_millis(300), "it was told of {told:?}");
        assert!(told + spent >= TIMEOUT, "it was told of {told:?} after {spent:?}");
    }
}
