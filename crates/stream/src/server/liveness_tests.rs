//! A real client and server, with answers withheld between them.

use std::future::pending;

use lanebreak::Endpoint;
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::*;
use crate::timing::PING_AFTER;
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
