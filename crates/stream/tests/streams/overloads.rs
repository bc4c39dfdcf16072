//! Servers that have no room for a stream's calls.

use std::sync::Mutex;

use futures_util::FutureExt;

use crate::*;

type Hoard = Arc<Mutex<Vec<Box<dyn Send>>>>;

/// A stream outlasts `length`, for which the server's handler "hoard" keeps a request of `bytes`.
/// Short batches need memory, but no place in the queue.
async fn outlast(server: Builder, hoarder: fn(Hoard) -> Handler, bytes: usize, length: Duration) {
    let hoard = Hoard::default();
    let serving =
        server.handle("talk", Server::new(repeat).handler()).handle("hoard", hoarder(hoard.clone()));
    let (serving, calling) = (serving.bind("127.0.0.1:0").unwrap(), builder().bind("127.0.0.1:0").unwrap());
    let (mut sender, requests) = channel();
    let mut responses = Client::new(&calling, serving.address(), "talk").open(requests).await.unwrap();

    // The stream's own calls may have the room for a moment.
    while hoard.lock().unwrap().is_empty() {
        calling.call(serving.address(), "hoard", vec![1; bytes]).await.unwrap_err();
    }
    sender.send(item(7)).await.unwrap();
    if bytes == 0 {
        expect(&mut responses, 7..8).await;
    }
    let early = timeout(length, responses.recv()).await;
    assert!(early.is_err(), "during the overload the stream gave {:?}", early.unwrap().map(drop));

    hoard.lock().unwrap().clear();
    if bytes == 0 {
        sender.send(item(7)).await.unwrap();
    }
    expect(&mut responses, 7..8).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stream_waits_out_half_a_minute_in_which_its_server_has_no_memory_or_a_full_queue() {
    const LENGTH: Duration = Duration::from_secs(30);
    let holding_memory =
        |hoard: Hoard| Handler::deferred(move |_, responder| hoard.lock().unwrap().push(Box::new(responder)));
    let filling_the_queue =
        |hoard: Hoard| Handler::queued(move |job| hoard.lock().unwrap().push(Box::new(job)));
    tokio::join!(
        outlast(builder().memory_bytes(8_000_000), holding_memory, 4_100_000, LENGTH),
        outlast(builder().handler_queue(1), filling_the_queue, 0, LENGTH),
    );
}

/// The streams that are watched are not read.
#[tokio::test]
async fn idle_streams_live_beside_thousands_of_running_calls_from_their_thread() {
    const CALLS: u32 = 8_000;
    const LENGTH: usize = 4 << 20;
    let server = Server::new(async |mut stream: Exchange| Ok(stream.responses.send(vec![1; LENGTH]).await?));
    // With eight serving partitions, as on any host of five cores or more, this is the default.
    let partitions = std::thread::available_parallelism().unwrap().get().next_power_of_two().min(8);
    let serving = builder().memory_bytes(partitions * (256 << 20)).handle("watch", server.handler());
    let serving =
        serving.handle("wait", Handler::tokio(|_| std::future::pending())).bind("127.0.0.1:0").unwrap();
    let calling = builder().bind("127.0.0.1:0").unwrap();
    let (client, mut streams) = (Client::new(&calling, serving.address(), "watch"), Vec::new());
    for _ in 0..8 {
        streams.push(client.stream("").await.unwrap());
        sleep(Duration::from_millis(50)).await;
    }
    for nth in 0..CALLS {
        let (calling, server) = (calling.clone(), serving.address());
        tokio::spawn(async move {
            sleep(Duration::from_millis(300) * nth / CALLS).await;
            let _ = calling.call(server, "wait", "").await;
        });
    }
    sleep(LONG).await;
    for mut stream in streams {
        assert_eq!(stream.recv().await.expect("both ends lived").unwrap().len(), LENGTH);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stream_moves_between_endpoints_with_less_memory_than_its_longest_part() {
    let small = || builder().memory_bytes(1_000_000);
    let serving = small().handle("talk", Server::new(repeat).handler()).bind("127.0.0.1:0").unwrap();
    let client = Client::new(&small().bind("127.0.0.1:0").unwrap(), serving.address(), "talk");
    let item = Bytes::from(vec![7; 10_000_000]);
    assert!(client.call(item.clone()).await.unwrap() == item);
}

/// The thread has both ends of every stream, and cannot make all their calls in time.
#[test]
fn streams_that_are_opened_faster_than_their_thread_can_serve_them_are_refused_or_live() {
    const STREAMS: u32 = 16_000;
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let (_serving, client) = serve(async |_: Exchange| std::future::pending().await);
        let open = join_all((0..100).map(|_| client.stream(""))).await;
        let until = tokio::time::Instant::now() + Duration::from_secs(5);
        let streams = (0..STREAMS).map(|nth| {
            let client = client.clone();
            tokio::spawn(tokio::time::timeout_at(until, async move {
                sleep(Duration::from_secs(1) * nth / STREAMS).await;
                // This stands in for a slow core, so that the thread falls behind on any machine.
                std::thread::sleep(Duration::from_micros(150));
                client.call("").await.unwrap_err().outcome()
            }))
        });
        let endings = join_all(streams).await;
        let ended = endings.iter().filter(|ending| matches!(ending, Ok(Ok(Outcome::Unknown)))).count();
        let of_open = open.into_iter().filter_map(|stream| stream.unwrap().recv().now_or_never());
        let of_open = Vec::from_iter(of_open.map(|end| end.unwrap_err().outcome()));
        assert!(endings.iter().all(Result::is_ok), "a stream ended well, though its handler never does");
        assert!(!of_open.contains(&Outcome::NotExecuted));
        assert!(ended + of_open.len() == 0, "{ended} new and {} open streams ended", of_open.len());
    });
}

/// Only a handler makes an answer that is long enough to be refused.
#[tokio::test]
async fn a_stream_whose_first_answer_is_refused_was_executed() {
    let (calling, (hoard, hoarded)) =
        (builder().bind("127.0.0.1:0").unwrap(), tokio::sync::watch::channel(None));
    let hoarder = Handler::deferred(move |request, responder| _ = hoard.send(Some((request, responder))));
    let (begun, mut begins) = tokio::sync::mpsc::unbounded_channel();
    let server = Server::new(move |mut stream: Exchange| {
        let (_, mut hoarded) = (begun.send(()), hoarded.clone());
        async move {
            hoarded.changed().await?;
            Ok(stream.responses.send(vec![1; 50_000]).await?)
        }
    });
    let serving = builder().memory_bytes(1_000_000).handle("hoard", hoarder).handle("talk", server.handler());
    let serving = serving.bind("127.0.0.1:0").unwrap();
    // Its `Open` is held for all that time.
    let client = Client::new(&calling, serving.address(), "talk").with_timeout(Duration::from_millis(1_900));
    let (answer, _filling) = tokio::join!(client.call(""), async {
        begins.recv().await;
        [calling.call(serving.address(), "hoard", vec![1; 900_000])]
    });
    assert_eq!(answer.unwrap_err().failure, Failure::Executed(Fault::ResponseRefused));
}
