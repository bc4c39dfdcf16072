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

/// The stream's own tasks, on other threads, have yet to hear that it was cancelled.
#[tokio::test]
async fn a_request_that_ends_after_its_call_was_dropped_does_not_look_whole() {
    for is_dropped in [false, true] {
        let ((sender, mut requests), (producer, produced)) =
            (lanebreak_stream::channel(), oneshot::channel());
        let mut call =
            Some(Blame { deadline: None, request: Some(spawn_rest(sender, Box::pin(Produced(produced)))) });
        call.take_if(|_| is_dropped);
        drop(producer);
        assert_eq!(requests.recv().await.is_err(), is_dropped);
    }
}
