//! A real client and server, with answers withheld between them.

use std::future::pending;

use futures_util::future::{join_all, select_all};
use lanebreak::Endpoint;
use lanebreak_test_support::{HELD_BYTES, hold_a_request};
use tokio::sync::mpsc;
use tokio::time::{sleep, sleep_until};

use super::*;
use crate::timing::PING_AFTER;
use crate::wire::StreamId;
use crate::{Client, channel};

/// A quiet stream whose client hears only the chosen answers, and whose `Close` is lost.
struct Conversation {
    server: Server,
    notes: Sender,
    /// Each call as it reaches the server, with the time that it has left.
    asks: mpsc::UnboundedReceiver<(Ask, Duration)>,
}

impl Conversation {
    fn answering(is_answered: fn(&Ask) -> bool) -> Self {
        let server = Server::new(|mut stream: Exchange| async move {
            while let Some(note) = stream.requests.recv().await? {
                stream.responses.send(note).await?;
            }
            Ok(())
        });
        let (serving, (seen, asks)) = (Arc::new(server.clone()), mpsc::unbounded_channel());
        let handler = Handler::tokio(move |call| {
            let (serving, (_, ask)) = (serving.clone(), Ask::decode(call.body().clone()).unwrap());
            let (lost, answered) = (matches!(ask, Ask::Close), is_answered(&ask));
            let _ = seen.send((ask, Instant::from(call.deadline()) - Instant::now()));
            async move {
                let answer = if lost { pending().await } else { serving.answer(call).await };
                if answered { answer } else { pending().await }
            }
        });
        let builder = Endpoint::builder().keys(lanebreak::Key::generate());
        let endpoint = builder.handle("talk", handler.for_streams()).bind("127.0.0.1:0").unwrap();
        let (notes, unsent) = channel();
        tokio::spawn(async move {
            let _answers = Client::new(&endpoint, endpoint.address(), "talk").open(unsent).await;
            pending::<()>().await
        });
        Self { server, notes, asks }
    }

    async fn until(&mut self, wanted: impl Fn(&Ask, Duration) -> bool) {
        let looking = async { while self.asks.recv().await.is_none_or(|(ask, left)| !wanted(&ask, left)) {} };
        timeout(Duration::from_secs(10), looking).await.expect("no such call came");
    }
}

/// A slow machine cannot make the stream late: its timer and ours are in one runtime, and are set in this order.
#[tokio::test]
async fn a_client_that_cannot_hear_does_not_keep_its_handler_alive_by_sending() {
    const DEAF_FOR: Duration = Duration::from_millis(300);
    let mut talk = Conversation::answering(|ask| matches!(ask, Ask::Open(..)));
    talk.until(|ask, _| matches!(ask, Ask::Ping)).await;
    sleep(DEAF_FOR).await;
    talk.notes.send("a note").await.unwrap();
    talk.until(|ask, _| matches!(ask, Ask::Push(..))).await;
    assert_eq!(talk.server.open_streams(), 1);

    sleep(SILENCE - DEAF_FOR).await;
    sleep(Duration::from_millis(1)).await;
    assert_eq!(talk.server.open_streams(), 0);
}

/// Otherwise what the server knows would be two pings old, and little would be left for a pause.
#[tokio::test]
async fn a_client_that_only_pings_tells_the_server_at_once_that_it_has_heard() {
    let mut talk = Conversation::answering(|ask| !matches!(ask, Ask::Pull(_)));
    talk.until(|ask, _| matches!(ask, Ask::Ping)).await;
    talk.until(|ask, time_left| matches!(ask, Ask::Ping) && time_left > SILENCE - PING_AFTER / 2).await;
}

/// At an overloaded caller, the retry of a lost ping may wait for longer than the stream can.
#[tokio::test]
async fn a_ping_that_is_not_answered_is_followed_by_another_before_it_times_out() {
    let mut talk = Conversation::answering(|ask| matches!(ask, Ask::Open(..)));
    talk.until(|ask, _| matches!(ask, Ask::Ping)).await;
    talk.until(|ask, _| matches!(ask, Ask::Ping)).await;
}

/// The `Open` waits, as in a pause of the server, and its client dies once it has sent it.
#[tokio::test]
async fn an_open_that_was_taken_up_late_does_not_keep_a_dead_clients_handler_for_longer() {
    let server = Server::new(|mut stream: Exchange| async move {
        stream.responses.send("welcome").await?;
        pending().await
    });
    let (serving, (seen, mut deadlines)) = (Arc::new(server.clone()), mpsc::unbounded_channel());
    let late = Handler::tokio(move |call| {
        let (serving, _) = (serving.clone(), seen.send(Instant::from(call.deadline())));
        async move {
            sleep(Duration::from_millis(400)).await;
            serving.answer(call).await
        }
    });
    let builder = Endpoint::builder().keys(lanebreak::Key::generate());
    let endpoint = builder.handle("talk", late).bind("127.0.0.1:0").unwrap();
    let open = Ask::Open(None, Chunk::default()).encode(StreamId(1));
    endpoint.call(endpoint.address(), "talk", open).await.unwrap();

    let came_at = deadlines.recv().await.unwrap() - SILENCE;
    sleep_until(came_at + Duration::from_secs(2)).await;
    sleep(Duration::from_millis(1)).await;
    assert_eq!(server.open_streams(), 0);
}

/// The `Open` starts in time. The stream's handler would start after its client's deadline, but before one that is counted
/// from the `Open`'s arrival.
#[tokio::test]
async fn a_handler_does_not_start_late_if_its_open_was_held_on_its_way() {
    let (begins, mut begun) = mpsc::unbounded_channel();
    let server = Arc::new(Server::new(move |_: Exchange| {
        let begins = begins.clone();
        async move {
            let _ = begins.send(());
            Ok(())
        }
    }));
    let (go, may_go) = tokio::sync::watch::channel(false);
    let late = Handler::tokio(move |call| {
        let (server, mut may_go) = (server.clone(), may_go.clone());
        async move {
            let _ = may_go.wait_for(|&may_go| may_go).await;
            server.answer(call).await
        }
    });
    let relay = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let alias = relay.local_addr().unwrap();
    let builder = Endpoint::builder().keys(lanebreak::Key::generate()).alias(alias);
    let endpoint = builder.handle("talk", late.for_streams()).bind("127.0.0.1:0").unwrap();
    hold_a_request(relay, endpoint.address(), Duration::from_millis(300));
    let client = Client::new(&endpoint, alias, "talk").with_timeout(Duration::from_millis(500));
    client.call(vec![0; HELD_BYTES]).await.unwrap_err();
    sleep(Duration::from_millis(150)).await;
    go.send_replace(true);
    sleep(Duration::from_millis(50)).await;
    assert!(begun.try_recv().is_err(), "the handler began");
}

/// The last answer before the cut is 0.6 s late, as after a short pause of the client. No `Close` can follow a cut, since a
/// caller that hears nothing sends only hellos.
#[tokio::test]
async fn a_late_answer_does_not_hide_a_cut_from_the_server() {
    let server = Server::new(|_: Exchange| pending());
    let (serving, (cuts, mut cut)) = (Arc::new(server.clone()), mpsc::unbounded_channel());
    let has_pulled = AtomicBool::new(false);
    let handler = Handler::tokio(move |call| {
        let (serving, cuts, (_, ask)) =
            (serving.clone(), cuts.clone(), Ask::decode(call.body().clone()).unwrap());
        let is_last = matches!(ask, Ask::Pull(_)) && !has_pulled.swap(true, Relaxed);
        async move {
            let answer = if ask == Ask::Close { pending().await } else { serving.answer(call).await };
            if is_last {
                cuts.send(()).unwrap();
                sleep(Duration::from_millis(600)).await;
            }
            if is_last || matches!(ask, Ask::Open(..)) { answer } else { pending().await }
        }
    });
    let builder = Endpoint::builder().keys(lanebreak::Key::generate());
    let endpoint = builder.handle("talk", handler.for_streams()).bind("127.0.0.1:0").unwrap();
    let (_sender, unsent) = channel();
    let _responses = Client::new(&endpoint, endpoint.address(), "talk").open(unsent).await.unwrap();

    cut.recv().await;
    sleep(Duration::from_secs(2)).await;
    sleep(Duration::from_millis(1)).await;
    assert_eq!(server.open_streams(), 0);
}

/// The server pauses as it answers the `Open`. Every call takes two round trips, as the first do on either side of a pause,
/// since a handshake goes before them.
#[test]
fn a_pause_as_the_hold_of_an_open_ends_is_ridden_out_on_a_long_path() {
    const PAUSE: Duration = Duration::from_millis(880);
    const ROUND_TRIP: Duration = Duration::from_millis(100);
    let call = async {
        let server = Arc::new(Server::new(|mut stream: Exchange| async move {
            sleep(SILENCE).await;
            Ok(stream.responses.send("done").await?)
        }));
        let handler = Handler::tokio(move |call| {
            let (server, (_, ask)) = (server.clone(), Ask::decode(call.body().clone()).unwrap());
            let pause = if matches!(ask, Ask::Open(..)) { PAUSE } else { Duration::ZERO };
            async move {
                let answer = server.answer(call).await;
                sleep(pause + 2 * ROUND_TRIP).await;
                answer
            }
        });
        let builder = Endpoint::builder().keys(lanebreak::Key::generate());
        let endpoint = builder.handle("talk", handler.for_streams()).bind("127.0.0.1:0").unwrap();
        Client::new(&endpoint, endpoint.address(), "talk").call("").await
    };
    let answer = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(call);
    answer.expect("both ends lived");
}

/// With a ping for each, a thread that is late with its streams' calls would have twice as many to make.
#[tokio::test]
async fn streams_whose_calls_are_late_share_their_pings_and_one_that_is_forgotten_ends_alone() {
    const STREAMS: usize = 2 * wire::STREAMS_IN_A_PING;
    let server = Server::new(async |mut stream: Exchange| {
        stream.responses.send("welcome").await?;
        pending().await
    });
    let (serving, (seen, mut pings)) = (Arc::new(server.clone()), mpsc::unbounded_channel());
    let handler = Handler::tokio(move |call| {
        let (serving, (_, ask)) = (serving.clone(), Ask::decode(call.body().clone()).unwrap());
        let _ =
            (ask == Ask::Ping).then(|| seen.send((ClientId::of(&call), wire::pinged(call.body()).nth(1))));
        async move { if matches!(ask, Ask::Pull(_)) { pending().await } else { serving.answer(call).await } }
    });
    let builder = Endpoint::builder().keys(lanebreak::Key::generate());
    let endpoint = builder.handle("talk", handler.for_streams()).bind("127.0.0.1:0").unwrap();
    let open = async |_| {
        let mut responses = Client::new(&endpoint, endpoint.address(), "talk").stream("").await.unwrap();
        responses.recv().await.unwrap();
        responses
    };
    let mut streams = join_all((0..STREAMS).map(open)).await;

    // All their pings fall due meanwhile.
    std::thread::sleep(PING_AFTER);
    let sharing = async {
        loop {
            if let (client, Some(id)) = pings.recv().await.unwrap() {
                break Key { client, id };
            }
        }
    };
    let key = timeout(SILENCE, sharing).await.expect("each had a ping of its own");
    server.table.find(key, Instant::now()).unwrap().close();
    let (ended, ..) = select_all(streams.iter_mut().map(|responses| Box::pin(responses.recv()))).await;
    assert_eq!(ended.unwrap_err().failure, Failure::Unknown(lanebreak::Doubt::SessionLost));
    sleep(HOLD).await;
    assert_eq!(server.open_streams(), STREAMS - 1);
}

#[tokio::test]
async fn a_ping_for_many_streams_is_answered_while_the_servers_runtime_is_blocked() {
    let blocked = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let handler = Server::new(|_: Exchange| pending()).handler_on(blocked.handle().clone());
    let builder = Endpoint::builder().keys(lanebreak::Key::generate());
    let endpoint = builder.handle("talk", handler).bind("127.0.0.1:0").unwrap();
    let streams = (0..wire::STREAMS_IN_A_PING as u64).map(StreamId);
    let answer = endpoint.for_streams().call(endpoint.address(), "talk", wire::encode_ping(streams)).await;
    blocked.shutdown_background();
    assert!(answer.unwrap_err().to_string().contains("no longer has the stream"));
}
