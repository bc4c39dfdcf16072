//! A `Close` ends its stream whenever it comes, and wherever its `Open` went.

use futures_util::FutureExt;
use lanebreak::Service;
use tokio::sync::mpsc;

use crate::forged::{CLOSE, FINISHED, JOIN, TRUNK};
use crate::*;

/// An endpoint that answers no call, and passes each on to the test.
fn recorder(calls: mpsc::UnboundedSender<(usize, Bytes, lanebreak::Responder)>, nth: usize) -> Endpoint {
    forged::server(Handler::deferred(move |request, responder| {
        drop(calls.send((nth, request.into_body(), responder)))
    }))
}

/// The `Open` and the `Close` of a stream that is cancelled before it has an answer.
async fn open_and_close(is_patient: bool) -> [Bytes; 2] {
    let (calls, mut recorded) = mpsc::unbounded_channel();
    let server = recorder(calls, 0);
    let client = Client::new(&server, server.address(), "obey");
    let client = if is_patient { client.patient() } else { client };
    let (_, open, _unanswered) = tokio::select! {
        _ = client.stream("hang") => panic!("it was answered"),
        open = recorded.recv() => open.unwrap(),
    };
    [open, recorded.recv().await.unwrap().1]
}

#[tokio::test]
async fn a_stream_whose_close_overtook_its_open_never_runs() {
    for is_patient in [false, true] {
        let (pair, [open, close]) = (Pair::new(), open_and_close(is_patient).await);
        pair.forge(TRUNK, close).await.unwrap();
        pair.forge("obey", open).await.unwrap();
        assert_eq!((pair.server.open_streams(), pair.counts.begun.load(SeqCst)), (0, 0));
    }
}

/// It is patient, so only the `Close` can end it this soon.
#[tokio::test]
async fn a_stream_that_is_closed_while_its_open_is_held_ends() {
    let (pair, [open, close]) = (Pair::new(), open_and_close(true).await);
    let _opening = pair.forge("obey", open);
    eventually(|| pair.counts.begun.load(SeqCst) == 1).await;
    pair.forge(TRUNK, close).await.unwrap();
    assert_eq!(pair.server.open_streams(), 0);
    pair.keeps_nothing().await;
}

#[tokio::test]
async fn the_close_of_an_unanswered_stream_goes_to_the_member_that_has_its_open() {
    let (calls, mut recorded) = mpsc::unbounded_channel();
    let members = [0, 1, 2, 3].map(|nth| recorder(calls.clone(), nth));
    let service = Service::new(members.iter().map(Endpoint::address)).unwrap();
    let client = Client::new(&builder().bind("127.0.0.1:0").unwrap(), service.any(), "obey");
    let mut unanswered = Vec::new();
    for _ in 0..20 {
        let (opened_at, open, responder) = tokio::select! {
            _ = client.stream("") => panic!("it was answered"),
            open = recorded.recv() => open.unwrap(),
        };
        let (closed_at, close, _) = recorded.recv().await.unwrap();
        assert_eq!(close[25..], forged::tell(CLOSE, forged::stream_of(&open))[25..]);
        assert_eq!(closed_at, opened_at);
        unanswered.push(responder);
    }
}

/// As when the answer to its `Open` and its `Close` are both lost.
#[tokio::test]
async fn a_live_trunk_keeps_no_stream_that_its_client_has_not_named() {
    let pair = Pair::new();
    let _live = pair.client().stream("hang").await.unwrap();
    pair.forge("obey", forged::open(1, &forged::frame(0, &[(0, b"hang"), FINISHED]))).await.unwrap();
    eventually(|| pair.counts.ended.load(SeqCst) == 1).await;
    assert_eq!(pair.server.open_streams(), 1);
    let absent = pair.forge(TRUNK, forged::tell(JOIN, 1)).await.unwrap();
    assert_eq!(absent[16..], 1_u64.to_be_bytes());
}

/// Their silence is far longer than the test waits.
#[tokio::test]
async fn an_endpoint_that_closes_or_is_dropped_tells_its_servers() {
    let pair = Pair::new();
    for closes in [true, false] {
        let calling = builder().bind("127.0.0.1:0").unwrap();
        let client = Client::new(&calling, pair.serving.address(), "obey").with_silence(100 * LONG);
        let mut responses = client.stream("count").await.unwrap();
        while responses.recv().await.unwrap().unwrap().len() < PIECE_BYTES {}
        if closes {
            calling.close();
        } else {
            drop((responses, client, calling));
        }
        pair.keeps_nothing().await;
    }
}

#[tokio::test]
async fn a_client_that_closes_while_its_open_is_held_loses_its_handler_whatever_its_silence() {
    let pair = Pair::new();
    let client = pair.client().with_silence(100 * LONG);
    let closing = async { (eventually(|| pair.counts.begun.load(SeqCst) == 1).await, pair.calling.close()) };
    tokio::join!(client.call("hang"), closing).0.unwrap_err();
    pair.keeps_nothing().await;
}

#[tokio::test]
async fn a_client_that_closes_before_it_has_read_the_answer_to_its_open_loses_its_handler() {
    let pair = Pair::new();
    let client = pair.client().with_silence(100 * LONG);
    pair.calling.connect(pair.serving.address()).await.unwrap();
    let ended = || pair.calling.stats().counters.inner_calls_ok;
    let (before, mut unread) = (ended(), Box::pin(client.stream("count")));
    if (&mut unread).now_or_never().is_none() {
        eventually(|| ended() > before).await;
    }
    pair.calling.close();
    pair.keeps_nothing().await;
}
