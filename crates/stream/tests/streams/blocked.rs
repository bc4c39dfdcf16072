//! Streams whose `Open` waits behind a handler that blocks their server's only thread.

use std::sync::mpsc;

use tokio::sync::oneshot;

use crate::*;

struct Blocked {
    client: Client,
    server: Server,
    /// How many handlers have begun.
    begun: Arc<AtomicU64>,
    /// Dropping this frees the thread.
    block: Option<mpsc::Sender<()>>,
    /// Dropping this shuts the runtime down as soon as it is free.
    life: Option<oneshot::Sender<()>>,
    serving: Endpoint,
}

impl Blocked {
    /// One for each kind of handler.
    fn both(serving: fn() -> Builder) -> [Self; 2] {
        [false, true].map(|is_read_there| Self::new(serving(), is_read_there))
    }

    fn new(serving: Builder, is_read_there: bool) -> Self {
        let own = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (begun, id) = (Arc::<AtomicU64>::default(), own.handle().id());
        let counted = begun.clone();
        let server = Server::new(move |stream| {
            counted.fetch_add(1, SeqCst);
            assert_eq!(tokio::runtime::Handle::current().id(), id);
            repeat(stream)
        });
        let entered = own.enter();
        let handler = if is_read_there { server.handler() } else { server.handler_on(own.handle().clone()) };
        drop(entered);
        let serving = serving.handle("talk", handler).bind("127.0.0.1:0").unwrap();
        let ((block, blocked), (life, mut death)) = (mpsc::channel(), oneshot::channel());
        std::thread::spawn(move || {
            let _ = blocked.recv();
            if death.try_recv() == Err(oneshot::error::TryRecvError::Empty) {
                let _ = own.block_on(death);
            }
        });
        let client = Client::new(&builder().bind("127.0.0.1:0").unwrap(), serving.address(), "talk");
        Self { client, server, begun, block: Some(block), life: Some(life), serving }
    }
}

#[tokio::test]
async fn a_stream_that_was_opened_and_written_meanwhile_runs_once_on_its_own_runtime() {
    join_all(Blocked::both(builder).map(async |mut blocked| {
        let (mut sender, requests) = channel();
        let mut responses = blocked.client.open(requests).await.expect("both ends lived");
        sender.send(item(7)).await.unwrap();
        sender.finish();
        sleep(LONG).await;
        blocked.block.take();
        expect(&mut responses, 7..8).await;
        assert_eq!((responses.recv().await.unwrap(), blocked.begun.load(SeqCst)), (None, 1));
    }))
    .await;
}

#[tokio::test]
async fn a_stream_that_was_cancelled_meanwhile_never_runs() {
    for mut blocked in Blocked::both(builder) {
        drop(blocked.client.stream("").await.unwrap());
        eventually(|| blocked.server.open_streams() == 0).await;
        let mut next = blocked.client.stream("next").await.unwrap();
        blocked.block.take();
        assert_eq!(next.recv().await.unwrap().unwrap(), "next");
        assert_eq!(blocked.begun.load(SeqCst), 1);
    }
}

#[tokio::test]
async fn a_call_ends_if_the_runtime_shuts_down_before_its_turn() {
    for mut blocked in Blocked::both(builder) {
        let (answer, ()) = tokio::join!(blocked.client.call(""), async {
            eventually(|| blocked.server.open_streams() == 1).await;
            blocked.life.take();
            blocked.block.take();
        });
        // A `Pull` may learn of the shutdown first, and that cannot tell whether the handler has begun.
        assert_ne!(answer.unwrap_err().outcome(), Outcome::Executed);
        eventually(|| blocked.server.open_streams() == 0).await;
        assert_eq!(blocked.begun.load(SeqCst), 0);
    }
}

#[tokio::test]
async fn a_stream_is_cut_short_if_the_runtime_shuts_down_after_its_turn() {
    for mut blocked in Blocked::both(builder) {
        let (_sender, requests) = channel();
        let mut responses = blocked.client.open(requests).await.unwrap();
        blocked.block.take();
        eventually(|| blocked.begun.load(SeqCst) == 1).await;
        blocked.life.take();
        assert_eq!(responses.recv().await.unwrap_err().outcome(), Outcome::Unknown);
    }
}

#[tokio::test]
async fn a_stream_counts_in_the_handler_queue_until_its_turn() {
    for blocked in Blocked::both(|| builder().handler_queue(1)) {
        let _waiting = blocked.client.stream("").await.unwrap();
        let refused = blocked.client.call("").await.unwrap_err().failure;
        assert!(matches!(refused, Failure::NotExecuted(Refusal::Overloaded { .. })), "{refused:?}");
    }
}

#[tokio::test]
async fn a_stream_whose_key_was_removed_meanwhile_never_runs() {
    for mut blocked in Blocked::both(builder) {
        let _waiting = blocked.client.stream("").await.unwrap();
        let key = Key::generate();
        blocked.serving.set_keys(key.clone());
        blocked.block.take();
        let newcomer = Endpoint::builder().keys(key).bind("127.0.0.1:0").unwrap();
        Client::new(&newcomer, blocked.serving.address(), "talk").call("").await.unwrap();
        assert_eq!(blocked.begun.load(SeqCst), 1);
    }
}
