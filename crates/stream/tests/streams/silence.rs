//! How each end knows that the other is there: a real client and server, with a relay that delays or loses their calls.

use std::sync::atomic::AtomicBool;
use std::time::Instant;

use futures_util::FutureExt;
use lanebreak_test_support::Stopwatch;
use tokio::sync::mpsc;

use crate::*;

/// The promise, and a tick of the timer.
const TWO_SECONDS: Duration = Duration::from_millis(2_001);

fn client_through(relay: &Endpoint) -> Client {
    Client::new(&builder().bind("127.0.0.1:0").unwrap(), relay.address(), "obey")
}

#[tokio::test]
async fn a_client_that_cannot_hear_does_not_keep_its_handler_alive_by_sending() {
    let (pair, is_deaf) = (Pair::new(), Arc::<AtomicBool>::default());
    let deafness = is_deaf.clone();
    let relay = pair.relay_with(move |_| (Duration::ZERO, !deafness.load(SeqCst)));
    let (mut sender, requests) = channel();
    sender.write(["echo".into(), item(0)], None);
    let mut responses = client_through(&relay).open(requests).await.unwrap();
    expect(&mut responses, 0..1).await;
    is_deaf.store(true, SeqCst);
    let sending = async {
        while sender.send("a note").await.is_ok() {
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::join!(sending, sleep(TWO_SECONDS));
    assert_eq!(pair.server.open_streams(), 0);
}

/// The last answer before the cut takes 0.6 s longer, as after a short pause of either end. No other answer comes after it.
#[tokio::test]
async fn a_late_answer_hides_a_cut_from_neither_end() {
    let (pair, is_cut, (cuts, mut cut)) = (Pair::new(), AtomicBool::new(false), mpsc::unbounded_channel());
    let (onward, server) = (pair.calling.for_streams(), pair.serving.address());
    let relay = forged::server(Handler::tokio(move |request| {
        let was_cut = is_cut.fetch_or(request.body()[0] == FETCH, SeqCst);
        let (is_last, cuts) = (!was_cut && request.body()[0] == FETCH, cuts.clone());
        let call = onward.call(server, request.method(), request.into_body());
        async move {
            // Each end's cut begins when its last word has passed.
            _ = is_last.then(|| cuts.send(tokio::time::Instant::now()));
            let answer = call.await?;
            if is_last {
                cuts.send(tokio::time::Instant::now())?;
                sleep(Duration::from_millis(600)).await;
            }
            if was_cut { std::future::pending().await } else { Ok(answer) }
        }
    }));
    let mut responses = client_through(&relay).stream("hang").await.unwrap();
    tokio::time::sleep_until(cut.recv().await.unwrap() + TWO_SECONDS).await;
    responses.recv().now_or_never().expect("the stream has ended").unwrap_err();
    tokio::time::sleep_until(cut.recv().await.unwrap() + TWO_SECONDS).await;
    assert_eq!(pair.server.open_streams(), 0);
}

/// Every call takes two round trips, as the first do on either side of a pause, since a handshake goes before them.
#[tokio::test]
async fn a_pause_as_a_hold_ends_is_ridden_out_on_a_long_path() {
    const PAUSE: Duration = Duration::from_millis(880);
    const ROUND_TRIP: Duration = Duration::from_millis(100);
    let ride_out = async |paused| {
        let (pair, has_paused) = (Pair::new(), AtomicBool::new(false));
        let relay = pair.relay_with(move |kind| {
            let pauses = kind == paused && !has_paused.swap(true, SeqCst);
            (2 * ROUND_TRIP + if pauses { PAUSE } else { Duration::ZERO }, true)
        });
        client_through(&relay).call("slow").await.expect("both ends lived");
    };
    join_all([OPEN, TELL, FETCH].map(ride_out)).await;
}

#[tokio::test]
async fn a_stream_outlasts_the_silence_that_it_was_given_and_no_more() {
    const SILENCE: Duration = Duration::from_secs(3);
    let (pair, is_cut) = (Pair::new(), Arc::<AtomicBool>::default());
    let [refusing, losing] = [is_cut.clone(), is_cut.clone()];
    let relay = pair.relay(move |_| refusing.load(SeqCst), move |_| losing.load(SeqCst));
    let (mut sender, requests) = channel();
    sender.write(["echo".into(), item(0)], None);
    let mut responses = client_through(&relay).with_silence(SILENCE).open(requests).await.unwrap();
    let mut hasty = client_through(&relay).stream("hang").await.unwrap();
    expect(&mut responses, 0..1).await;

    is_cut.store(true, SeqCst);
    sender.send(item(1)).await.unwrap();
    sleep(SILENCE).await;
    is_cut.store(false, SeqCst);
    expect(&mut responses, 1..2).await;
    assert_eq!(hasty.recv().await.unwrap_err().failure, Failure::Unknown(Doubt::TimedOut));

    is_cut.store(true, SeqCst);
    assert_eq!(responses.recv().await.unwrap_err().failure, Failure::Unknown(Doubt::TimedOut));
    pair.keeps_nothing().await;
}

#[tokio::test]
async fn a_patient_stream_outlasts_the_loss_of_its_first_answer_and_runs_once() {
    let pair = Pair::new();
    let relay = pair.relay_with(|kind| (if kind == OPEN { LONG } else { Duration::ZERO }, true));
    let results: Vec<_> = client_through(&relay).patient().stream("fail").await.unwrap().collect().await;
    let [Ok(first), Err(error)] = &results[..] else { panic!("{results:?}") };
    assert_eq!((&first[..], error.outcome()), (&b"first"[..], Outcome::Executed));
    pair.keeps_nothing().await;
    assert_eq!(pair.counts.begun.load(SeqCst), 1);
}

#[tokio::test]
async fn quick_patient_streams_take_a_call_each_and_keep_no_place() {
    let pair = Pair::at(address::own_address(), |server| server.max_streams(1));
    let fetches = Arc::<AtomicU64>::default();
    let counted = fetches.clone();
    let relay = pair.relay_with(move |kind| {
        (counted.fetch_add((kind == FETCH).into(), SeqCst), (Duration::ZERO, true)).1
    });
    let client = client_through(&relay).patient();
    for _ in 0..20 {
        client.call("echo").await.unwrap();
    }
    pair.server.drain().await;
    assert_eq!(fetches.load(SeqCst), 0);
}

/// Whatever their methods.
#[tokio::test]
async fn idle_streams_share_the_calls_of_one() {
    let (pair, calls) = (Pair::new(), Arc::<std::sync::Mutex<Vec<u8>>>::default());
    pair.serving.handle("hang", Server::new(|_| std::future::pending()).handler());
    let counted = calls.clone();
    let relay = pair.relay_with(move |kind| (counted.lock().unwrap().push(kind), (Duration::ZERO, true)).1);
    let client = client_through(&relay);
    let clients = [client.clone(), client.with_method("hang")];
    let mut streams = join_all(clients.iter().cycle().take(200).map(|client| client.stream("hang"))).await;
    let rest = async || {
        let (began, before) = (Instant::now(), calls.lock().unwrap().len());
        sleep(LONG).await;
        let (kinds, most) = (calls.lock().unwrap()[before..].to_vec(), 2 + began.elapsed().as_millis() / 350);
        assert!(kinds.iter().filter(|&&kind| kind == FETCH).count() <= most as usize, "{kinds:?}");
        (kinds, most as usize)
    };
    // At first the client also confirms the streams that it has opened. Later it says more only while a fetch is late.
    let (_, watch, (kinds, most)) = (rest().await, Stopwatch::start(), rest().await);
    watch.unless_stalled(Duration::from_millis(50), || assert!(kinds.len() <= most, "{kinds:?}"));
    assert!(streams.iter_mut().all(|stream| stream.as_mut().unwrap().recv().now_or_never().is_none()));
}

/// The successor's trunk has the same name, and must not pass for the first one's.
#[tokio::test]
async fn a_new_stream_to_a_successor_lives_and_keeps_no_old_one_waiting() {
    let pair = Pair::new();
    let client = pair.client().with_silence(100 * LONG);
    let mut old = client.stream("count").await.unwrap();
    expect(&mut old, 0..10).await;
    pair.serving.close();
    let _successor = Pair::at(pair.serving.address(), |server| server);
    echo(client, 10).await;
    assert_eq!(expect_until_broken(&mut old, 10).await.failure, Failure::Unknown(Doubt::SessionLost));
}

/// The `Open` has lost a second of its time, as in a pause of the server, and its client died once it had sent it.
#[tokio::test]
async fn an_open_that_was_taken_up_late_does_not_keep_a_dead_clients_handler_for_longer() {
    const LOST: Duration = Duration::from_secs(1);
    let (pair, open) = (Pair::new(), forged::open(1, &forged::frame(0, &[(0, b"hang")])));
    let late = pair.calling.for_streams().with_timeout(lanebreak::MAX_TIMEOUT - LOST);
    late.call(pair.serving.address(), "obey", open).await.unwrap();
    sleep(TWO_SECONDS - LOST).await;
    assert_eq!(pair.server.open_streams(), 0);
}

/// A busy trunk is mostly between two calls. A client that is held up just then may miss the close, but not every time.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_server_that_closes_tells_a_busy_client_with_a_long_silence() {
    let mut told = 0;
    for _ in 0..10 {
        let (serving, client) = serve(async |mut stream: Exchange| {
            loop {
                stream.responses.send("a token").await?;
                tokio::task::yield_now().await;
            }
        });
        let mut tokens = client.with_silence(LONG).stream("").await.unwrap().skip(1_000);
        tokens.next().await;
        serving.close();
        let error = tokens.filter_map(async |token| token.err()).boxed().next().await.unwrap();
        told += u32::from(error.failure == Failure::Unknown(Doubt::SessionLost));
    }
    assert!(told >= 8, "{told}");
}

#[tokio::test]
async fn a_stream_that_its_server_does_not_have_ends_alone() {
    let first = std::sync::OnceLock::new();
    let server = forged::server(Handler::deferred(move |call, responder| match call.body()[0] {
        OPEN => {
            first.get_or_init(|| forged::stream_of(call.body()).to_be_bytes());
            responder.respond(Ok(forged::frame(0, &[]).into()));
        }
        TELL => responder.respond(Ok(forged::answer(first.get().unwrap()))),
        _ => drop(responder),
    }));
    let client = client_through(&server);
    let (mut forgotten, mut other) = (client.stream("").await.unwrap(), client.stream("").await.unwrap());
    assert_eq!(forgotten.recv().await.unwrap_err().failure, Failure::Unknown(Doubt::SessionLost));
    assert!(timeout(LONG, other.recv()).await.is_err());
}
