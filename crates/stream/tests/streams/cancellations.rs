//! A `Close` ends its stream whenever it comes, and wherever its `Open` went.

use lanebreak::Service;
use tokio::sync::mpsc;

use crate::*;

const CLOSE: u8 = 4;

/// An endpoint that answers no call, and passes each on to the test.
fn recorder(calls: mpsc::UnboundedSender<(usize, Bytes, lanebreak::Responder)>, nth: usize) -> Endpoint {
    let record = move |request: lanebreak::Request, responder| {
        drop(calls.send((nth, request.into_body(), responder)));
    };
    builder().handle("obey", Handler::deferred(record).for_streams()).bind("127.0.0.1:0").unwrap()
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
        let call = |request| pair.calling.for_streams().call(pair.serving.address(), "obey", request);
        let _ = call(close).await;
        call(open).await.unwrap();
        assert_eq!((pair.server.open_streams(), pair.counts.begun.load(SeqCst)), (0, 0));
    }
}

/// Pings keep the stream from ending by silence, so only the `Close` can end it.
#[tokio::test]
async fn a_stream_that_is_closed_while_its_open_is_held_ends() {
    let (pair, [open, close]) = (Pair::new(), open_and_close(false).await);
    let call = |request| pair.calling.for_streams().call(pair.serving.address(), "obey", request);
    let (opening, ping) = (call(open), Bytes::from([&[PING], &close[1..]].concat()));
    eventually(|| pair.counts.begun.load(SeqCst) == 1).await;
    let _ = call(close).await;
    opening.await.unwrap();
    let pinging = async {
        loop {
            let _ = call(ping.clone()).await;
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        () = pair.keeps_nothing() => {}
        () = pinging => {}
    }
}

#[tokio::test]
async fn the_close_of_an_unanswered_stream_goes_to_the_member_that_has_its_open() {
    let (calls, mut recorded) = mpsc::unbounded_channel();
    let members = [0, 1, 2, 3].map(|nth| recorder(calls.clone(), nth));
    let service = Service::new(members.iter().map(Endpoint::address)).unwrap();
    let client = Client::new(&builder().bind("127.0.0.1:0").unwrap(), service.any(), "obey");
    for _ in 0..20 {
        let (opened_at, open, _unanswered) = tokio::select! {
            _ = client.stream("") => panic!("it was answered"),
            open = recorded.recv() => open.unwrap(),
        };
        let (closed_at, close, _) = recorded.recv().await.unwrap();
        assert_eq!((open[0], close[0], closed_at), (OPEN, CLOSE, opened_at));
    }
}
