//! Streams between real endpoints on loopback. The gRPC layer's tests, and the proxies' under faults, run this code too.

#[path = "../../lanebreak/tests/common/address.rs"]
mod address;
#[path = "streams/blocked.rs"]
mod blocked;
#[path = "streams/cancellations.rs"]
mod cancellations;
#[path = "streams/certificates.rs"]
mod certificates;
#[path = "streams/closes.rs"]
mod closes;
#[path = "streams/drains.rs"]
mod drains;
#[path = "streams/endings.rs"]
mod endings;
#[path = "streams/forged.rs"]
mod forged;
#[path = "streams/forks.rs"]
mod forks;
#[path = "streams/lateness.rs"]
mod lateness;
#[path = "streams/links.rs"]
mod links;
#[path = "streams/memory.rs"]
mod memory;
#[path = "streams/metrics.rs"]
mod metrics;
#[path = "streams/overloads.rs"]
mod overloads;
#[path = "streams/pauses.rs"]
mod pauses;
#[path = "streams/refusals.rs"]
mod refusals;
#[path = "streams/restarts.rs"]
mod restarts;
#[path = "streams/rests.rs"]
mod rests;
#[path = "streams/roles.rs"]
mod roles;
#[path = "streams/silence.rs"]
mod silence;
#[path = "streams/starts.rs"]
mod starts;
#[path = "streams/turns.rs"]
mod turns;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use lanebreak::{
    Builder, Bytes, CallError, Doubt, Endpoint, Failure, Fault, Handler, HandlerError, Key, Outcome, Refusal,
    Status,
};
use lanebreak_stream::{Client, Exchange, PIECE_BYTES, Receiver, Server, channel};
use tokio::time::{sleep, timeout};

use self::forged::{FETCH, OPEN, PUSH, TELL};

/// Longer than any Lanebreak call, and than either end bears silence.
const LONG: Duration = Duration::from_millis(2_500);

fn builder() -> Builder {
    Endpoint::builder().keys(Key::from([7; 32]))
}

/// Item `number` of a stream. Its length and its bytes both depend on that.
fn item(number: u64) -> Bytes {
    let length = [8, 0, 100, 9_000, PIECE_BYTES, PIECE_BYTES + 1, 1, 1_200_000][number as usize % 8];
    number.to_le_bytes().repeat(length.div_ceil(8))[..length].to_vec().into()
}

/// How many handlers have begun and ended, and how many items they have sent.
#[derive(Default)]
struct Counts {
    begun: AtomicU64,
    ended: AtomicU64,
    sent: AtomicU64,
    /// Those that were dropped by a panic.
    panicked: AtomicU64,
}

struct Running(Arc<Counts>);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.panicked.fetch_add(std::thread::panicking().into(), SeqCst);
        self.0.ended.fetch_add(1, SeqCst);
    }
}

/// Does what its first request says.
async fn obey(mut stream: Exchange, Running(counts): &Running) -> Result<(), HandlerError> {
    match &stream.requests.recv().await?.unwrap_or_default()[..] {
        b"count" => loop {
            stream.responses.send(item(counts.sent.fetch_add(1, SeqCst))).await?;
        },
        b"echo" => {
            while let Some(request) = stream.requests.recv().await? {
                stream.responses.send(request).await?;
            }
        }
        b"slow" => {
            sleep(LONG).await;
            stream.responses.send(stream.metadata).await?;
        }
        b"hang" => std::future::pending().await,
        b"fail" => {
            stream.responses.send("first").await?;
            return Err(Status::new(5, "no more").into());
        }
        _ => std::panic::resume_unwind(Box::new("as the test intends")),
    }
    Ok(())
}

/// An endpoint that serves `handler` as "talk", and a client of that on another.
fn serve<F>(handler: impl Fn(Exchange) -> F + Send + Sync + 'static) -> (Endpoint, Client)
where
    F: Future<Output = Result<(), HandlerError>> + Send + 'static,
{
    let serving = builder().handle("talk", Server::new(handler).handler()).bind("127.0.0.1:0").unwrap();
    let client = Client::new(&builder().bind("127.0.0.1:0").unwrap(), serving.address(), "talk");
    (serving, client)
}

async fn repeat(mut stream: Exchange) -> Result<(), HandlerError> {
    while let Some(item) = stream.requests.recv().await? {
        stream.responses.send(item).await?;
    }
    Ok(())
}

struct Pair {
    counts: Arc<Counts>,
    server: Server,
    serving: Endpoint,
    calling: Endpoint,
}

impl Pair {
    fn new() -> Self {
        Self::at(address::own_address(), |server| server)
    }

    fn at(address: SocketAddr, settings: fn(Server) -> Server) -> Self {
        let counts = Arc::<Counts>::default();
        let counted = counts.clone();
        let server = settings(Server::new(move |stream| {
            counted.begun.fetch_add(1, SeqCst);
            let running = Running(counted.clone());
            async move { obey(stream, &running).await }
        }));
        let serving = builder().handle("obey", server.handler()).bind(address).unwrap();
        Self { counts, server, serving, calling: builder().bind("127.0.0.1:0").unwrap() }
    }

    fn client(&self) -> Client {
        Client::new(&self.calling, self.serving.address(), "obey")
    }

    /// An endpoint between the two. By a call's first byte, it `refuses` to pass it on or `loses` its answer.
    fn relay(
        &self,
        refuses: impl Fn(u8) -> bool + Send + Sync + 'static,
        loses: impl Fn(u8) -> bool + Send + Sync + 'static,
    ) -> Endpoint {
        self.relay_as(move |kind| (!refuses(kind)).then(|| (Duration::ZERO, !loses(kind))))
    }

    /// One that passes every call on. By its first byte, `fate` says how much later its answer is, and whether it comes at all.
    fn relay_with(&self, fate: impl Fn(u8) -> (Duration, bool) + Send + Sync + 'static) -> Endpoint {
        self.relay_as(move |kind| Some(fate(kind)))
    }

    fn relay_as(&self, fate: impl Fn(u8) -> Option<(Duration, bool)> + Send + Sync + 'static) -> Endpoint {
        let (onward, server) = (self.calling.for_streams(), self.serving.address());
        forged::server(Handler::deferred(move |request, responder| {
            let Some((delay, is_answered)) = fate(request.body()[0]) else { return };
            let onward = onward.with_timeout(request.deadline() - std::time::Instant::now());
            let call = onward.call(server, request.method(), request.into_body());
            std::thread::spawn(move || match (call.wait(), std::thread::sleep(delay)).0 {
                Ok(answer) if is_answered => responder.respond(Ok(answer)),
                Err(error) if error.status().is_some() => responder.respond(Err(error.into())),
                _ => drop(responder),
            });
        }))
    }

    /// Makes a call of streams that the test has written.
    fn forge(&self, method: &str, request: impl Into<Bytes>) -> lanebreak::Call {
        self.calling.for_streams().call(self.serving.address(), method, request.into())
    }

    async fn keeps_nothing(&self) {
        let Counts { begun, ended, .. } = &*self.counts;
        eventually(|| self.server.open_streams() == 0 && begun.load(SeqCst) == ended.load(SeqCst)).await;
    }
}

async fn eventually(happened: impl Fn() -> bool) {
    let waiting = async {
        while !happened() {
            sleep(Duration::from_millis(2)).await;
        }
    };
    timeout(Duration::from_secs(20), waiting).await.expect("it never happened");
}

/// Runs `then` on the thread that stops `sender`, amid that thread's work, unless the result has been dropped by then.
fn when_stopped<F: FnOnce() + Send + 'static>(
    sender: &lanebreak_stream::Sender,
    then: F,
) -> impl Sized + use<F> {
    struct Then(std::sync::Mutex<Option<Box<dyn FnOnce() + Send>>>);

    impl std::task::Wake for Then {
        fn wake(self: Arc<Self>) {
            self.0.lock().unwrap().take().into_iter().for_each(|then| then());
        }
    }

    let (mut stopped, waker) =
        (Box::pin(sender.stopped()), Arc::new(Then(std::sync::Mutex::new(Some(Box::new(then))))).into());
    assert!(stopped.as_mut().poll(&mut std::task::Context::from_waker(&waker)).is_pending());
    stopped
}

async fn expect(responses: &mut Receiver, numbers: std::ops::Range<u64>) {
    for number in numbers {
        assert!(responses.recv().await.unwrap().unwrap() == item(number), "item {number}");
    }
}

/// Reads a count to its error, which must not claim that nothing ran.
async fn expect_until_broken(responses: &mut Receiver, mut number: u64) -> CallError {
    loop {
        match responses.recv().await {
            Ok(got) => assert!(got.expect("a count has no end") == item(number), "item {number}"),
            Err(error) => return Some(error).filter(|error| error.outcome() == Outcome::Unknown).unwrap(),
        }
        number += 1;
    }
}

async fn echo(client: Client, items: u64) {
    let (mut sender, requests) = channel();
    sender.send("echo").await.unwrap();
    let mut responses = client.open(requests).await.unwrap();
    let sending = async {
        for number in 0..items {
            sender.send(item(number)).await.unwrap();
        }
        sender.finish();
    };
    tokio::join!(sending, expect(&mut responses, 0..items));
    assert_eq!(responses.recv().await, Ok(None));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn items_of_any_length_keep_their_order_and_their_bounds_both_ways() {
    let pair = Pair::new();
    join_all([0, 1, 24, 24].map(|items| echo(pair.client(), items))).await;
    pair.keeps_nothing().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_item_is_repeated_or_skipped_when_calls_are_refused_and_answers_are_lost() {
    let pair = Pair::new();
    let one_in = |period| {
        let count = AtomicU64::new(0);
        move |kind| kind != OPEN && count.fetch_add(1, SeqCst).is_multiple_of(period)
    };
    let relay = pair.relay(one_in(5), one_in(3));
    echo(Client::new(&pair.calling, relay.address(), "obey"), 40).await;
    assert_eq!(pair.counts.begun.load(SeqCst), 1);
}

/// As at an overloaded caller, which sheds all but urgent calls.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stream_outlasts_a_long_spell_in_which_only_its_pings_get_through() {
    let (pair, began) = (Pair::new(), std::time::Instant::now());
    let relay = pair.relay(move |kind| kind != OPEN && kind != TELL && began.elapsed() < LONG, |_| false);
    echo(Client::new(&pair.calling, relay.address(), "obey"), 8).await;
}

#[tokio::test]
async fn a_long_call_runs_once_and_has_its_metadata() {
    let pair = Pair::new();
    let client = Client::new(&pair.calling.with_metadata("trace"), pair.serving.address(), "obey");
    assert_eq!(client.call("slow").await.unwrap(), "trace");
    assert_eq!(pair.counts.begun.load(SeqCst), 1);
    pair.keeps_nothing().await;
}

#[tokio::test]
async fn a_handlers_error_follows_its_items_and_a_panic_fails_only_its_stream() {
    let pair = Pair::new();
    let results: Vec<_> = pair.client().stream("fail").await.unwrap().collect().await;
    let [Ok(first), Err(error)] = &results[..] else { panic!("{results:?}") };
    assert_eq!((&first[..], error.status()), (&b"first"[..], Some(&Status::new(5, "no more"))));
    assert_eq!(error.peer, Some(pair.serving.address()));
    assert_eq!(pair.client().call("panic").await.unwrap_err().failure, Failure::Executed(Fault::Panicked));
    echo(pair.client(), 1).await;
}

#[tokio::test]
async fn a_reader_that_stops_holds_back_its_handler_and_loses_nothing() {
    let pair = Pair::new();
    let mut responses = pair.client().stream("count").await.unwrap();
    sleep(LONG).await;
    // Eight items are 1.3 MB. Each end holds a window and one write more, and a chunk is on its way.
    assert!(pair.counts.sent.load(SeqCst) <= 48);
    expect(&mut responses, 0..100).await;
}

#[tokio::test]
async fn dropping_either_half_or_a_timeout_drops_the_handler() {
    let pair = Pair::new();
    drop(pair.client().stream("count").await.unwrap());

    let (mut sender, requests) = channel();
    sender.send("hang").await.unwrap();
    let mut responses = pair.client().open(requests).await.unwrap();
    // A stream that is cancelled before its handler has begun never starts it.
    eventually(|| pair.counts.begun.load(SeqCst) == 2).await;
    drop(sender);
    assert_eq!(responses.recv().await.unwrap_err().failure, Failure::Unknown(Doubt::BrokenOff));

    let error = pair.client().with_timeout(LONG).call("hang").await.unwrap_err();
    assert_eq!((error.failure, pair.counts.begun.load(SeqCst)), (Failure::Unknown(Doubt::TimedOut), 3));
    pair.keeps_nothing().await;
}

#[tokio::test]
async fn both_ends_notice_a_cut_within_two_seconds() {
    let pair = Pair::new();
    let relay = pair.relay(|_| false, |_| false);
    let (mut sender, requests) = channel();
    sender.send("hang").await.unwrap();
    let mut responses = Client::new(&pair.calling, relay.address(), "obey").open(requests).await.unwrap();
    relay.close();
    sleep(Duration::from_secs(2)).await;
    sleep(Duration::from_millis(1)).await;
    assert_eq!(pair.server.open_streams(), 0);
    let ending = futures_util::FutureExt::now_or_never(responses.recv()).expect("the stream has ended");
    assert_eq!(ending.unwrap_err().failure, Failure::Unknown(Doubt::TimedOut));
    assert!(sender.send("more").await.is_err());
}

#[tokio::test]
async fn a_server_that_restarts_ends_its_streams_and_never_begins_them_again() {
    let pair = Pair::new();
    let mut responses = pair.client().stream("count").await.unwrap();
    expect(&mut responses, 0..10).await;
    pair.serving.close();
    let successor = Pair::at(pair.serving.address(), |server| server);
    let error = expect_until_broken(&mut responses, 10).await;
    assert_eq!((responses.recv().await, successor.counts.begun.load(SeqCst)), (Err(error), 0));
    echo(pair.client(), 1).await;
}

#[tokio::test]
async fn a_client_that_vanishes_has_its_handler_dropped() {
    let pair = Pair::new();
    let mut responses = pair.client().stream("count").await.unwrap();
    pair.calling.close();
    expect_until_broken(&mut responses, 0).await;
    pair.keeps_nothing().await;
}

#[tokio::test]
async fn a_server_that_is_full_or_draining_does_not_execute_a_new_stream() {
    let pair = Pair::at(address::own_address(), |server| server.max_streams(1));
    let first = pair.client().stream("count").await.unwrap();
    let refusal = async || pair.client().call("echo").await.unwrap_err().failure;
    assert!(matches!(refusal().await, Failure::NotExecuted(Refusal::Overloaded { .. })));
    drop(first);
    pair.server.drain().await;
    assert_eq!(
        (refusal().await, pair.counts.begun.load(SeqCst)),
        (Failure::NotExecuted(Refusal::Draining), 1)
    );
}

#[tokio::test]
async fn a_plain_call_to_a_stream_is_told_so() {
    let pair = Pair::new();
    let error = pair.calling.call(pair.serving.address(), "obey", "count").await.unwrap_err();
    assert!(error.to_string().contains("expects a stream"), "{error}");
}

#[tokio::test]
async fn a_plain_call_never_starts_a_stream_whatever_its_bytes() {
    let pair = Pair::new();
    let open = forged::open(1, &forged::frame(0, &[forged::FINISHED]));
    for plain in [pair.calling.clone(), pair.calling.with_metadata("trace")] {
        let error = plain.call(pair.serving.address(), "obey", open.clone()).await.unwrap_err();
        assert_eq!(error.failure, Failure::NotExecuted(Refusal::UnknownMethod));
    }
    assert_eq!(pair.counts.begun.load(SeqCst), 0);
    pair.calling.for_streams().call(pair.serving.address(), "obey", open).await.unwrap();
    assert_eq!(pair.counts.begun.load(SeqCst), 1);
}

#[tokio::test]
async fn a_stream_never_reaches_a_plain_handler() {
    let runs = Arc::<AtomicU64>::default();
    let counted = runs.clone();
    // Its answer reads as the end of a stream.
    let plain = Handler::inline(move |_| {
        counted.fetch_add(1, SeqCst);
        Ok(forged::frame(0, &[forged::FINISHED]).into())
    });
    let endpoint = builder().handle("plain", plain.clone()).handle_others(plain).bind("127.0.0.1:0").unwrap();
    for (method, length) in [("plain", 0), ("plain", 50_000), ("any other", 0)] {
        let result = Client::new(&endpoint, endpoint.address(), method).call(vec![0; length]).await;
        assert_eq!(result.unwrap_err().failure, Failure::NotExecuted(Refusal::UnknownMethod));
    }
    endpoint.drain().await;
    assert_eq!(runs.load(SeqCst), 0);
}

#[tokio::test]
async fn a_services_streams_leave_a_draining_server_and_run_once() {
    let (draining, live) = (Pair::new(), Pair::new());
    draining.server.drain().await;
    let service = lanebreak::Service::new([&draining, &live].map(|pair| pair.serving.address())).unwrap();
    let client = Client::new(&live.calling, service.any(), "obey");
    for _ in 0..50 {
        client.call("echo").await.unwrap();
    }
    assert_eq!([&draining, &live].map(|pair| pair.counts.begun.load(SeqCst)), [0, 50]);

    let client = Client::new(&live.calling, service.member(&draining.serving.address().to_string()), "obey");
    assert_eq!(client.call("echo").await.unwrap_err().failure, Failure::NotExecuted(Refusal::Draining));
}

/// Of two members that are drawn, the one with fewer is taken. So the new one gets three in four, where chance would give it half.
#[tokio::test]
async fn any_counts_open_streams_and_each_says_which_member_took_it() {
    let (busy, new) = (Pair::new(), Pair::new());
    let service = lanebreak::Service::new([busy.serving.address()]).unwrap();
    let client = Client::new(&busy.calling, service.any(), "obey");
    let _open = join_all((0..500).map(|_| client.stream("hang"))).await;
    service.set_members([&busy, &new].map(|pair| pair.serving.address())).unwrap();
    let streams = join_all((0..400).map(|_| client.stream("hang"))).await;
    let at_new =
        streams.iter().filter(|it| it.as_ref().unwrap().peer() == Some(new.serving.address())).count();
    assert!(at_new > 250, "{at_new}");
    eventually(|| new.counts.begun.load(SeqCst) == at_new as u64).await;
}

#[test]
fn a_client_needs_no_runtime() {
    let servers = tokio::runtime::Runtime::new().unwrap();
    let pair = servers.block_on(async { Pair::new() });
    let echoing = std::pin::pin!(echo(pair.client(), 16));
    assert!(lanebreak::block_for(echoing, 20 * LONG).is_some());
}
