//! `proxy in` makes a call again if it was not executed, and only then.

use std::future::pending;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream;
use h2::Reason;
use http_body::Frame;
use lanebreak::{Endpoint, Service};
use lanebreak_grpc::Channel;
use lanebreak_grpc::proxy::Inlet;
use lanebreak_test_support::expect_failure;
use tonic::body::Body;
use tonic::{Code, Status};
use tower::ServiceExt;

use crate::support::{
    Frames, builder, channel_to, get, h2_server, listener, message, plain, post, proxy_out, soon, verdict,
};

/// What the server read of each attempt.
type Attempts = Arc<Mutex<Vec<Vec<u8>>>>;

/// It resets its first `resets` calls, each after 300 KB or at its end, and ends the others with `code`.
async fn server(resets: usize, reason: Reason, code: Code) -> (SocketAddr, Attempts) {
    let attempts = Attempts::default();
    let told = attempts.clone();
    let address = h2_server(move |mut request, mut reply| {
        let told = told.clone();
        async move {
            let (is_reset, body, mut read) =
                (told.lock().unwrap().len() < resets, request.body_mut(), Vec::new());
            while !(is_reset && read.len() > 300_000)
                && let Some(data) = body.data().await.map(Result::unwrap)
            {
                body.flow_control().release_capacity(data.len()).unwrap();
                read.extend_from_slice(&data);
            }
            told.lock().unwrap().push(read);
            if is_reset {
                return reply.send_reset(reason);
            }
            reply.send_response(Status::new(code, "").into_http(), true).unwrap();
        }
    });
    (address.await, attempts)
}

async fn call(server: SocketAddr, wait: Duration, data: Bytes) -> Status {
    let (outlet, (listener, address)) = (proxy_out(server), listener().await);
    tokio::spawn(Inlet::new(listener, channel_to(&outlet)).wait(wait).serve_with_shutdown(pending()));
    let request = post("/").map(|()| Body::new(Frames::of(stream::iter([Ok(Frame::data(data))]))));
    Status::from_header_map(soon(plain(address).oneshot(request)).await.unwrap().headers()).unwrap()
}

#[tokio::test]
async fn a_call_that_was_refused_is_made_again_from_its_start() {
    for length in [0, 100, 100_000, 10_000_000_u32] {
        let (address, attempts) = server(2, Reason::REFUSED_STREAM, Code::Ok).await;
        let data = message(&Vec::from_iter((0..length / 4).flat_map(u32::to_le_bytes)));
        assert_eq!(call(address, Duration::MAX, data.clone()).await.code(), Code::Ok, "{length}");
        let attempts = attempts.lock().unwrap();
        assert!(attempts.len() == 3 && attempts[2] == data, "{length}");
    }
}

#[tokio::test]
async fn a_call_that_may_have_run_is_not_made_again() {
    for (resets, expected) in [(1, (Code::Unknown, "unknown")), (0, (Code::Unavailable, ""))] {
        let (address, attempts) = server(resets, Reason::INTERNAL_ERROR, Code::Unavailable).await;
        assert_eq!(verdict(&call(address, Duration::MAX, message(b"")).await), expected);
        assert_eq!(attempts.lock().unwrap().len(), 1);
    }
}

#[tokio::test]
async fn a_call_that_is_refused_for_the_whole_wait_ends_as_not_executed() {
    let (address, _) = server(usize::MAX, Reason::REFUSED_STREAM, Code::Ok).await;
    let status = call(address, Duration::from_millis(300), message(b"")).await;
    assert_eq!(verdict(&status), (Code::Unavailable, "not-executed"));
}

/// The healthy member has open calls, so the other is the less loaded. One call in three or more then meets only that one.
#[tokio::test]
async fn a_call_that_one_members_dead_server_refuses_is_made_again_at_another_member() {
    let healthy = h2_server(async |request, mut reply| {
        if request.uri().path() == "/long" {
            let _open = reply.send_response(http::Response::new(()), false);
            pending::<()>().await;
        }
        let _ = reply.send_response(Status::ok("").into_http(), true);
    });
    let dead = listener().await.1;
    let members = [proxy_out(healthy.await), proxy_out(dead)];
    let service = Service::new(members.iter().map(Endpoint::address)).unwrap();
    let (channel, mut long_calls) =
        (Channel::new(&builder().bind("127.0.0.1:0").unwrap(), service.any()), Vec::new());
    while long_calls.len() < 8 {
        long_calls.extend(get(&channel, "/long").await);
    }
    let (listener, address) = listener().await;
    tokio::spawn(
        Inlet::new(listener, channel).wait(Duration::from_millis(150)).serve_with_shutdown(pending()),
    );
    let (mut calls, mut code) = (0..100, Code::Ok);
    while code == Code::Ok && calls.next().is_some() {
        let response = soon(plain(address).oneshot(post("/").map(|()| Body::empty()))).await.unwrap();
        code = Status::from_header_map(response.headers()).unwrap().code();
    }
    expect_failure("bug-proxy-in-keeps-calling-a-member-whose-server-is-down", "Unavailable", || {
        assert_eq!(code, Code::Ok);
    });
}
