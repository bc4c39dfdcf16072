//! A gRPC call counts by its status, though its stream has ended well.

use std::time::Duration;

use futures_util::stream;
use http::Response;
use http_body::Frame;
use lanebreak_grpc::{Channel, Server};
use tonic::Status;

use crate::support::{Frames, answering, builder, get, listener, next_frame, plain, serve, soon};

#[tokio::test]
async fn both_ends_count_a_call_by_its_status() {
    let in_trailers = |status: Status| {
        let trailers = status.into_http::<()>().headers().clone();
        answering(move || Response::new(Frames::of(stream::iter([Ok(Frame::trailers(trailers.clone()))]))))
    };
    let in_headers = answering(|| Status::not_found("").into_http().map(|()| Frames::of(stream::empty())));
    let unreachable = Server::new(plain(listener().await.1));
    let cases = [
        (in_trailers(Status::ok("")), "ok"),
        (in_trailers(Status::not_found("")), "executed"),
        (in_headers, "executed"),
        (unreachable, "not_executed"),
    ];
    for (server, outcome) in cases {
        let (server, client) = (serve(server), builder().bind("127.0.0.1:0").unwrap());
        if let Ok(mut body) = get(&Channel::new(&client, server.address()), "/m").await {
            while next_frame(&mut body).await.is_some() {}
        }
        for (endpoint, metric) in [(client, "streams"), (server, "served_streams")] {
            let line = format!("lanebreak_{metric}_total{{outcome=\"{outcome}\"}} 1");
            soon(async {
                while !endpoint.metrics().to_string().contains(&line) {
                    tokio::time::sleep(Duration::from_millis(2)).await;
                }
            })
            .await;
        }
    }
}
