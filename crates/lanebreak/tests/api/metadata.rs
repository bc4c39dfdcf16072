use lanebreak::{Failure, Method, Refusal, ToPeer};

use crate::*;

const TRACEPARENT: &str = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";

/// Answers with the metadata and then the body.
fn server() -> Endpoint {
    let both = |request: lanebreak::Request| {
        assert_eq!(request.method(), Method::named("both"));
        Ok([request.metadata(), request.body()].concat().into())
    };
    bind(builder().handle("both", Handler::inline(both)))
}

#[test]
fn metadata_reaches_the_handler_beside_a_request_of_any_length() {
    let (server, client) = (server(), bind(builder()));
    for metadata in [0, 1, 52, 53, 600].map(payload) {
        for body in [0, 100, 8_190, 300_000].map(payload) {
            let call = client.with_metadata(metadata.clone()).call(server.address(), "both", body.clone());
            assert!(call.wait().unwrap() == [metadata.clone(), body].concat());
        }
    }
}

#[test]
fn a_body_that_is_kept_does_not_pin_longer_metadata() {
    let is_moved = |request: lanebreak::Request| {
        let arrived = request.body().clone();
        let kept = request.into_body();
        assert!(kept == arrived);
        Ok(vec![u8::from(kept.as_ptr() != arrived.as_ptr())].into())
    };
    let server = bind(builder().handle("is_moved", Handler::inline(is_moved)));
    for (metadata_bytes, moved) in [(55, 0), (1 << 20, 1)] {
        let call = server.with_metadata(payload(metadata_bytes));
        assert_eq!(call.call(server.address(), "is_moved", payload(100_000)).wait().unwrap(), [moved][..]);
    }
}

#[test]
fn every_kind_of_call_carries_metadata_and_the_endpoint_that_it_came_from_does_not() {
    let (server, plain) = (server(), bind(builder()));
    let (peer, traced) = (server.address(), plain.with_metadata(TRACEPARENT));
    assert!(traced.step([(peer, "both", ""); 3]).wait().into_iter().all(|got| got.unwrap() == TRACEPARENT));
    assert_eq!(traced.call(peer.or(peer), "both", "").wait().unwrap(), TRACEPARENT);
    let (buffer, length) = traced.call_into(peer, "both", "", [0; 100]).wait().unwrap();
    assert_eq!(&buffer[..length], TRACEPARENT.as_bytes());
    assert_eq!(traced.ping(peer, "only this").wait().unwrap(), "only this");
    assert_eq!(plain.call(peer, "both", "").wait().unwrap(), "");
}

#[test]
fn an_unknown_method_or_a_broken_envelope_is_not_executed() {
    let (server, client) = (server(), bind(builder()));
    let broken = [&Method::named("both").0.to_be_bytes()[..], &[0xff; 4]].concat();
    for call in [
        client.with_metadata(TRACEPARENT).call(server.address(), "other", ""),
        client.with_metadata(TRACEPARENT).call(server.address(), "other", payload(300_000)),
        client.call(server.address(), "lanebreak.metadata", ""),
        client.call(server.address(), "lanebreak.metadata", broken),
    ] {
        assert_eq!(call.wait().unwrap_err().failure, Failure::NotExecuted(Refusal::UnknownMethod));
    }
}

#[tokio::test]
async fn tower_layers_wrap_both_sides() {
    use lanebreak::tower::{Client, Message};
    use lanebreak::{HandlerError, Request, Status};
    use tower::{ServiceBuilder, ServiceExt};

    let service = ServiceBuilder::new().concurrency_limit(1).service_fn(|request: Request| async move {
        match request.metadata() {
            [] => Err(HandlerError::from(Status::new(16, "who is it?"))),
            metadata => Ok(metadata.to_vec()),
        }
    });
    let (server, endpoint) = (bind(builder().handle("who", Handler::tower(service))), bind(builder()));
    let client = Client::new(&endpoint, server.address(), "who");
    assert_eq!(client.clone().oneshot("".into()).await.unwrap_err().status().unwrap().code, 16);
    let traced = client.map_request(|message| Message { metadata: TRACEPARENT.into(), ..message });
    assert_eq!(traced.oneshot("".into()).await.unwrap(), TRACEPARENT);
}
