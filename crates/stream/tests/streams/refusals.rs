//! A server of streams refuses in a response. Its name or its service must hear of that all the same.

#[path = "../../../lanebreak/tests/common/hosts.rs"]
mod hosts;

use std::net::ToSocketAddrs;
use std::sync::Arc;

use futures_util::TryFutureExt;
use lanebreak::{Endpoint, Failure, Fault, Handler, Refusal, Service};
use lanebreak_stream::{Client, Server};
use lanebreak_test_support::in_own_network;
use tokio::sync::Semaphore;

use crate::{builder, forged};

fn server() -> Server {
    Server::new(async |_| Ok(()))
}

fn serve(server: &Server, address: impl ToSocketAddrs) -> Endpoint {
    builder().handle("work", server.handler()).bind(address).unwrap()
}

#[test]
fn streams_by_a_name_move_on_from_a_server_that_drains() {
    in_own_network(|| {
        let Some(addresses) = hosts::name_with_two_addresses() else { return };
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let draining = server();
            let [_first, second] = [serve(&draining, addresses[0]), serve(&server(), addresses[1])];
            draining.drain().await;
            let client = Client::new(&second, "two.test:7400", "work");
            assert_eq!(client.call("").await.unwrap_err().failure, Failure::NotExecuted(Refusal::Draining));
            client.call("").await.unwrap();
        });
    });
}

#[tokio::test]
async fn a_stream_that_may_move_does_so_once_from_a_full_member() {
    let [full, also_full, idle] = [0, 0, 100].map(|most| serve(&server().max_streams(most), "127.0.0.1:0"));
    let client = |other: &Endpoint| {
        Client::new(&idle, Service::new([full.address(), other.address()]).unwrap().any(), "work")
    };
    for _ in 0..30 {
        client(&idle).call("").await.unwrap();
    }
    for other in [&full, &also_full] {
        let error = client(other).call("").await.unwrap_err();
        assert!(matches!(error.failure, Failure::NotExecuted(Refusal::Overloaded { .. })), "{error}");
    }
}

#[tokio::test]
async fn a_stream_whose_open_its_server_cannot_read_is_not_executed() {
    let server = serve(&server(), "127.0.0.1:0");
    // This one stands for a release that lacks the kind of `Open`, and answers as `server` does to such a kind.
    let error = server.for_streams().call(server.address(), "work", vec![200; 20]).await.unwrap_err();
    let Failure::Executed(Fault::Handler(status)) = error.failure else { panic!("{error}") };
    let older = Handler::inline(move |_| Err(status.clone().into())).for_streams();
    let older = builder().handle("work", older).bind("127.0.0.1:0").unwrap();
    let error = Client::new(&server, older.address(), "work").patient().call("").await.unwrap_err();
    assert_eq!(error.failure, Failure::NotExecuted(Refusal::StreamsMismatch));
}

/// The client never confirms an end. It gains one place by that, and no more, since such a stream keeps its memory.
#[tokio::test]
async fn a_stream_whose_end_has_left_on_a_trunk_has_freed_its_place() {
    let may_end = Arc::new(Semaphore::new(0));
    let told = may_end.clone();
    let server =
        Server::new(move |_| told.clone().acquire_owned().map_ok(|permit| permit.forget()).err_into());
    let endpoint = serve(&server.max_streams(1), "127.0.0.1:0");
    let call = |method, request: Vec<u8>| endpoint.for_streams().call(endpoint.address(), method, request);
    let mut were_taken = Vec::new();
    for stream in 1..=3 {
        let empty = forged::frame(0, &[]);
        let answer = call("work", forged::open_on_terms(stream, [60_000; 2], &empty)).await.unwrap();
        were_taken.push(answer == empty);
        if answer == empty {
            // Each has a trunk of its own, whose number ends with the message's ninth byte.
            let on_its_trunk = |mut request: Vec<u8>| {
                request[8] = stream as u8;
                call(forged::TRUNK, request)
            };
            let contact = on_its_trunk(forged::tell(forged::JOIN, stream)).await.unwrap();
            may_end.add_permits(1);
            assert!(on_its_trunk(forged::fetch(&contact)).await.unwrap().len() > forged::fetched(&[]).len());
        }
    }
    assert_eq!(were_taken, [true, true, false]);
}
