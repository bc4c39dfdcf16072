//! gRPC's libraries say `UNAVAILABLE` of each call on a connection that ends, and a retry then runs its handler again.

use std::io::Write;

use bytes::Bytes;
use lanebreak_grpc::Server;
use lanebreak_grpc_testbed::{Witness, eventually};
use tokio::net::TcpStream;
use tonic::Code;

use crate::raw::{self, CONTINUATION, DATA, END_HEADERS, HEADERS, NEWEST_ENTRY, SETTINGS, frame};
use crate::support::{h2_client, post, proxy_in, read_all, reader, serve, soon, verdict};

async fn assert_harms_no_other_call(frames: impl IntoIterator<Item = Vec<u8>>) {
    let (server, bytes) = (serve(reader()), frames.into_iter().flatten().collect::<Vec<_>>());
    let mut client = raw::Client::connect(proxy_in(&server).await).await;
    client.write(&bytes).await;
    assert!(client.first_call_succeeds().await, "the connection was ended");
}

#[tokio::test]
async fn calls_that_are_cancelled_before_they_are_read_end_no_other() {
    assert_harms_no_other_call(raw::others(20_000).flat_map(|id| [raw::open(id, "/", &[]), raw::cancel(id)]))
        .await;
}

#[tokio::test]
async fn malformed_calls_end_no_other() {
    assert_harms_no_other_call(raw::others(3_000).map(|id| raw::open(id, "/", b"\0\x02te\x01x"))).await;
}

#[tokio::test]
async fn empty_frames_end_no_call() {
    assert_harms_no_other_call(vec![frame(DATA, 0, 1, &[]); 1_000]).await;
}

#[tokio::test]
async fn short_frames_that_nobody_reads_end_no_other_call() {
    let upload = |id| [raw::open(id, "/hold", &[]), frame(DATA, 0, id, &[0]).repeat(500_000)];
    assert_harms_no_other_call(raw::others(10).flat_map(upload)).await;
}

#[tokio::test]
async fn metadata_that_expands_beyond_all_bounds_ends_no_other_call() {
    assert_harms_no_other_call([raw::open(
        3,
        "/",
        &[raw::long_entry(), vec![NEWEST_ENTRY; 10_000]].concat(),
    )])
    .await;
}

#[tokio::test]
async fn a_header_block_in_many_frames_ends_no_other_call() {
    let (first, last) =
        (frame(HEADERS, 0, 3, &raw::block("/", &[])), frame(CONTINUATION, END_HEADERS, 3, &[]));
    assert_harms_no_other_call([first, frame(CONTINUATION, 0, 3, b"\0\x01a\x01b").repeat(1_000), last]).await;
}

#[tokio::test]
async fn metadata_that_is_too_long_fails_only_its_own_call() {
    let server = serve(reader());
    let socket = TcpStream::connect(proxy_in(&server).await).await.unwrap();
    let mut client = h2_client(socket, &h2::client::Builder::new()).await;
    let (other, mut requests) = client.send_request(post("/read"), false).unwrap();
    for (length, is_taken) in
        [(900_000, true), (1_100_000, false), (2_000_000, false), (9_000_000, false), (1, true)]
    {
        let mut request = post("/read");
        request.headers_mut().insert("long", "x".repeat(length).parse().unwrap());
        request.headers_mut().insert("after", length.into());
        client = client.ready().await.unwrap();
        let (_, status) = soon(read_all(client.send_request(request, true).unwrap().0)).await.unwrap();
        let refusal = (!is_taken).then_some((Code::ResourceExhausted, "not-executed"));
        assert_eq!(status.as_ref().map(verdict), refusal, "with {length} bytes");
    }
    requests.send_data(Bytes::new(), true).unwrap();
    assert_eq!(soon(read_all(other)).await.unwrap().0, 9);
}

#[tokio::test]
async fn a_breach_of_the_protocol_leaves_each_call_that_had_started_with_a_status() {
    let control_character = raw::open(99, "/", b"\0\x01a\x01\x01");
    let only_padding = frame(DATA, raw::PADDED, 1, &[0]).repeat(200);
    for breach in
        [frame(SETTINGS, 0, 1, &[]), raw::open(99, "/", b"\xff\x10"), control_character, only_padding]
    {
        let witness = Witness::default();
        let server = serve(Server::new(witness.service()));
        let mut behind_its_back = std::net::TcpStream::connect(proxy_in(&server).await).unwrap();
        behind_its_back.set_nonblocking(true).unwrap();
        let socket = TcpStream::from_std(behind_its_back.try_clone().unwrap()).unwrap();
        let mut client = h2_client(socket, &h2::client::Builder::new()).await;
        // One has had its response's headers, and one has not.
        let (unanswered, _open) = client.send_request(post("/testbed.Talk/Gather"), false).unwrap();
        client = client.ready().await.unwrap();
        let (answered, _open) = client.send_request(post("/testbed.Talk/Converse"), false).unwrap();
        let mut answered = soon(answered).await.unwrap().into_body();
        eventually("both handlers start", async || witness.records().len() == 2).await;

        behind_its_back.write_all(&breach).unwrap();
        let first = soon(read_all(unanswered)).await.expect("the call got no status").1.unwrap();
        let second = tonic::Status::from_header_map(&answered.trailers().await.unwrap().unwrap()).unwrap();
        assert_eq!([verdict(&first), verdict(&second)], [(Code::Unknown, "unknown"); 2]);
    }
}

#[tokio::test]
async fn an_upload_that_its_client_resets_does_not_look_complete_whatever_the_code() {
    for reason in [h2::Reason::NO_ERROR, h2::Reason::CANCEL] {
        let witness = Witness::default();
        let server = serve(Server::new(witness.service()));
        let socket = TcpStream::connect(proxy_in(&server).await).await.unwrap();
        let mut client = h2_client(socket, &h2::client::Builder::new()).await;
        let (_response, mut upload) = client.send_request(post("/testbed.Talk/Gather"), false).unwrap();
        eventually("the handler starts", async || !witness.records().is_empty()).await;
        upload.send_reset(reason);
        assert_ne!(witness.ending(0).await, lanebreak_grpc_testbed::Ending::Finished);
    }
}
