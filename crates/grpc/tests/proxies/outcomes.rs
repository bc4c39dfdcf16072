//! An outcome is stated only by the layer that knows it.

use futures_util::{StreamExt, stream};
use http::{Request, Response};
use http_body::Frame;
use lanebreak_grpc::{Channel, Server};
use lanebreak_grpc_testbed::Note;
use lanebreak_grpc_testbed::talk_client::TalkClient;
use tonic::body::Body;
use tonic::{Code, Status};
use tower::ServiceExt;

use crate::support::{
    Frames, answering, channel_to, get, h2_server, listener, plain, post, proxy_out, reader, serve, verdict,
};

/// What a handler gets from a service that is full, and passes on with `?`.
async fn refusal() -> Status {
    let full = serve(reader().max_calls(0));
    let status = get(&channel_to(&full), "/").await.err().unwrap();
    assert_eq!(verdict(&status), (Code::Unavailable, "not-executed"));
    status
}

async fn assert_invites_no_retry(channel: Channel, way: &str) {
    let status = TalkClient::new(channel).say(Note::default()).await.unwrap_err();
    assert_eq!(verdict(&status), (Code::Unknown, "unknown"), "{way}");
    assert!(status.message().starts_with("outcome unknown"), "{way}: {status}");
    assert!(!status.metadata().contains_key("grpc-retry-pushback-ms"), "{way}");
}

#[tokio::test]
async fn a_handler_that_passes_on_another_calls_refusal_is_not_reported_as_not_executed() {
    let refusal = refusal().await;
    let headers = refusal.clone().into_http::<()>().headers().clone();
    let (status, trailers) = (refusal.clone(), headers.clone());
    let in_headers = answering(move || status.clone().into_http().map(|()| Frames::of(stream::empty())));
    let in_trailers =
        answering(move || Response::new(Frames::of(stream::iter([Ok(Frame::trailers(trailers.clone()))]))));
    let status = refusal.clone();
    let from_body = answering(move || Response::new(Frames::of(stream::iter([Err(status.clone())]))));
    let from_service = Server::new(tower::service_fn(move |_| {
        std::future::ready(Err::<Response<Body>, _>(refusal.clone()))
    }));
    let upstream = h2_server(move |request, mut reply| {
        let _ = reply.send_response(Response::new(()), false).unwrap().send_trailers(headers.clone());
        async move { (std::future::pending::<()>().await, request) }
    });
    for (way, server) in [
        ("in headers", serve(in_headers)),
        ("in trailers", serve(in_trailers)),
        ("from a body", serve(from_body)),
        ("from a service", serve(from_service)),
        ("behind a proxy", proxy_out(upstream.await)),
    ] {
        assert_invites_no_retry(channel_to(&server), way).await;
    }
}

/// In most languages an error has a status's code and text, but not its trailers.
#[tokio::test]
async fn a_refusal_that_is_passed_on_without_its_metadata_is_recognised_unless_its_code_was_changed() {
    let text = format!("cannot pay: {}", refusal().await.message());
    let ways = |status: Status| {
        let copy = status.clone();
        let failing = tower::service_fn(move |_| std::future::ready(Err::<Response<Body>, _>(copy.clone())));
        let in_headers = answering(move || status.clone().into_http().map(|()| Frames::of(stream::empty())));
        [serve(Server::new(failing)), serve(in_headers)]
    };
    for server in ways(Status::unavailable(&text)) {
        assert_invites_no_retry(channel_to(&server), "without metadata").await;
    }
    for server in ways(Status::aborted(&text)) {
        let status = TalkClient::new(channel_to(&server)).say(Note::default()).await.unwrap_err();
        assert_eq!((verdict(&status), status.message()), ((Code::Aborted, ""), &*text));
    }
}

#[tokio::test]
async fn a_proxy_is_believed_only_about_the_call_that_it_was_given() {
    let nobody = listener().await.1;
    let status = get(&channel_to(&proxy_out(nobody)), "/").await.err().unwrap();
    assert_eq!(verdict(&status), (Code::Unavailable, "not-executed"));

    let calls_another = tower::service_fn(move |_| plain(nobody).oneshot(post("/").map(|()| Body::empty())));
    assert_invites_no_retry(channel_to(&serve(Server::new(calls_another))), "from an upstream").await;
}

#[tokio::test]
async fn a_request_that_fails_with_another_calls_refusal_is_not_reported_as_not_executed() {
    let (server, (fail, failure)) = (serve(reader()), tokio::sync::oneshot::channel());
    let requests = Frames::of(stream::once(failure).map(|status| Err(status.unwrap())));
    let request = Request::post("/open").body(requests).unwrap();
    let mut responses = channel_to(&server).oneshot(request).await.unwrap().into_body();
    fail.send(refusal().await).unwrap();
    let status = crate::support::next_frame(&mut responses).await.unwrap().unwrap_err();
    assert_eq!(verdict(&status), (Code::Unknown, "unknown"));
}
