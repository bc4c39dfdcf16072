//! A response that fails in the middle of a message, and an upload whose proxy shuts down.

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http::Response;
use http_body::Frame;
use lanebreak_grpc_testbed::talk_client::TalkClient;
use lanebreak_grpc_testbed::{Ending, Note, Record, Witness, eventually};
use tonic::{Code, Status};

use crate::support::{Frames, Process, answering, plain, proxy_in, serve, soon};

#[tokio::test]
async fn a_failure_in_a_message_of_40_mib_reaches_the_client_as_it_is() {
    let server = serve(answering(|| {
        let prefix = Bytes::from_static(&[0, 3, 0, 0, 0]);
        let data = std::iter::once(prefix).chain(vec![Bytes::from(vec![0; 1 << 20]); 40]);
        Response::new(Frames::of(stream::iter(
            data.map(Frame::data).map(Ok).chain([Err(Status::unknown("cut"))]),
        )))
    }));
    let mut client = TalkClient::new(plain(proxy_in(&server).await)).max_decoding_message_size(usize::MAX);
    let status = soon(client.say(Note::default())).await.unwrap_err();
    assert_eq!((status.code(), status.message()), (Code::Unknown, "cut"));
}

/// On a runtime with several workers the connection's task can outlive the upload's by chance. Here it is on another runtime.
#[tokio::test]
async fn an_upload_whose_runtime_shuts_down_does_not_look_complete() {
    let (server, proxy, witness) = (Process::start(), Process::start(), Witness::default());
    let mut client = TalkClient::new(plain(server.serve(&witness, tonic::transport::Server::builder())));
    client.say(Witness::request(1, Note::default())).await.unwrap();

    let upload = stream::iter([Note::new(2, 0, 10)]).chain(stream::pending());
    proxy.runtime.spawn(async move { client.gather(Witness::request(2, upload)).await });
    let has_read = |record: &Record| record.call == 2 && record.notes_read == 1;
    eventually("the handler reads", async || witness.records().iter().any(has_read)).await;
    drop(proxy);
    assert_ne!(witness.ending(2).await, Ending::Finished);
}
