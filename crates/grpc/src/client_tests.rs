use futures_util::FutureExt;
use lanebreak::Key;
use tokio::sync::oneshot;

use super::*;

/// A request that ends when its producer is dropped, as one from a channel does.
struct Produced(oneshot::Receiver<()>);

impl Body for Produced {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        Pin::new(&mut self.0).poll(context).map(|_| None)
    }
}

/// The request's task, on this thread, has yet to hear that its call was dropped.
#[tokio::test]
async fn a_request_that_ends_after_its_call_was_dropped_does_not_look_whole() {
    let (ends, mut ended) = tokio::sync::mpsc::unbounded_channel();
    let server = lanebreak_stream::Server::new(move |stream| {
        let (mut requests, mut responses, ends) = (stream.requests, stream.responses, ends.clone());
        // On a task, which outlives the handler.
        tokio::spawn(async move { ends.send(requests.recv().await) });
        async move {
            responses.send(wire::encode_response_head(http::StatusCode::OK, &HeaderMap::new())).await?;
            std::future::pending().await
        }
    });
    let builder = Endpoint::builder().keys(Key::generate()).handle(METHOD, server.handler());
    let endpoint = builder.bind("127.0.0.1:0").unwrap();
    for is_dropped in [false, true] {
        let ((sender, requests), (producer, produced)) = (lanebreak_stream::channel(), oneshot::channel());
        let stopped = sender.stopped();
        let blame = Blame { deadline: None, request: Some(spawn_rest(sender, Box::pin(Produced(produced)))) };
        let mut call = Some(Channel::new(&endpoint, endpoint.address()).open(requests, blame).await.unwrap());
        call.take_if(|_| is_dropped);
        assert_eq!(stopped.now_or_never().is_some(), is_dropped);
        drop(producer);
        assert_eq!(ended.recv().await.unwrap().is_err(), is_dropped);
    }
}
