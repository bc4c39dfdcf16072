//! A response that fails in the middle of a message.

use bytes::Bytes;
use futures_util::stream;
use http::Response;
use http_body::Frame;
use lanebreak_grpc_testbed::Note;
use lanebreak_grpc_testbed::talk_client::TalkClient;
use tonic::{Code, Status};

use crate::support::{Frames, answering, plain, proxy_in, serve, soon};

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
