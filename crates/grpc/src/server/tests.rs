//! A real client and server, with answers withheld between them.

use futures_util::stream;
use lanebreak_grpc_testbed::talk_client::TalkClient;
use lanebreak_grpc_testbed::{Note, Witness};
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::*;
use crate::Channel;
use crate::timing::PING_AFTER;

/// A quiet stream whose client hears only the chosen answers, and whose `Close` is lost.
struct Conversation {
    server: Server,
    notes: mpsc::Sender<Note>,
    /// Each call as it reaches the server, with the time that it has left.
    asks: mpsc::UnboundedReceiver<(Ask, Duration)>,
}

impl Conversation {
    fn answering(is_answered: fn(&Ask) -> bool) -> Self {
        let server = Server::new(Witness::default().service());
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
        let endpoint = builder.handle(METHOD, handler).bind("127.0.0.1:0").unwrap();
        let (notes, mut unsent) = mpsc::channel(1);
        let request = Witness::request(1, stream::poll_fn(move |context| unsent.poll_recv(context)));
        tokio::spawn(async move {
            let _answers =
                TalkClient::new(Channel::new(&endpoint, endpoint.address())).converse(request).await;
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
    talk.notes.send(Note::new(1, 0, 10)).await.unwrap();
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
