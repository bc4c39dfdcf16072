//! A drain tells its handlers, and may have a limit.

use crate::*;

#[tokio::test]
async fn a_subscription_that_heeds_the_drain_ends_cleanly() {
    let server = Server::new(async |mut stream: Exchange| {
        assert!(!stream.client.is_draining());
        stream.responses.send("subscribed").await?;
        stream.client.draining().await;
        Ok(stream.responses.send("goodbye").await?)
    });
    let endpoint = builder().handle("talk", server.handler()).bind("127.0.0.1:0").unwrap();
    let mut events = Client::new(&endpoint, endpoint.address(), "talk").stream("").await.unwrap();
    assert_eq!(events.recv().await.unwrap().unwrap(), "subscribed");
    assert!(server.drain_within(100 * LONG).await);
    assert_eq!((events.recv().await, events.recv().await), (Ok(Some("goodbye".into())), Ok(None)));
}

#[tokio::test]
async fn at_its_limit_a_drain_cuts_short_a_stuck_handler_and_one_whose_reader_has_stopped() {
    let pair = Pair::new();
    let (mut stuck, mut unread) =
        (pair.client().stream("hang").await.unwrap(), pair.client().stream("count").await.unwrap());
    eventually(|| pair.counts.sent.load(SeqCst) > 16).await;
    assert!(!pair.server.drain_within(Duration::from_millis(50)).await);
    eventually(|| pair.counts.ended.load(SeqCst) == 2).await;
    assert_eq!(stuck.recv().await.unwrap_err().outcome(), Outcome::Unknown);
    pair.serving.drain().await;
    expect_until_broken(&mut unread, 0).await;
}

#[tokio::test]
async fn a_stream_that_opens_as_a_drain_begins_is_not_told_of_an_overload() {
    for _ in 0..20 {
        let pair = Pair::new();
        let opening = async {
            loop {
                if let Err(error) = pair.client().call("echo").await {
                    break error.failure;
                }
            }
        };
        let draining =
            async { (eventually(|| pair.counts.begun.load(SeqCst) > 2).await, pair.server.drain().await) };
        assert_eq!(tokio::join!(opening, draining).0, Failure::NotExecuted(Refusal::Draining));
    }
}

/// The client exits once it has the answer, so it never says that it has.
#[tokio::test]
async fn a_drain_does_not_wait_for_a_patient_stream_that_has_been_answered_in_full() {
    let pair = Pair::new();
    let request = forged::frame(0, &[(0, b"echo"), forged::FINISHED]);
    pair.forge("obey", forged::open_on_terms(1, [60_000; 2], &request)).await.unwrap();
    eventually(|| pair.counts.ended.load(SeqCst) == 1).await;
    let has_drained = timeout(LONG, pair.server.drain()).await.is_ok();
    lanebreak_test_support::expect_failure(
        "bug-a-drain-waits-for-a-client-that-has-exited",
        "the drain waits",
        || {
            assert!(has_drained, "the drain waits");
        },
    );
}

#[tokio::test]
async fn a_drain_refuses_plain_calls_while_it_waits_for_a_stream() {
    let (pair, (mut sender, requests)) = (Pair::new(), channel());
    sender.send("echo").await.unwrap();
    let mut responses = pair.client().open(requests).await.unwrap();
    pair.serving.handle("echo", Handler::inline(|request| Ok(request.into_body())));
    let plain = |bytes| pair.calling.call(pair.serving.address(), "echo", vec![0; bytes]);
    // A short request, pages, and a long one.
    let lengths = [10, 20_000, 200_000, 3_000_000];
    for bytes in lengths.repeat(3) {
        plain(bytes).await.unwrap();
    }
    let draining = tokio::spawn(pair.serving.drain_after(async move { pair.server.drain().await }));
    for bytes in lengths {
        let answer = plain(bytes).await.map(drop).map_err(|error| error.failure);
        assert_eq!(answer, Err(Failure::NotExecuted(Refusal::Draining)), "{bytes}");
    }
    for number in 0..8 {
        sender.send(item(number)).await.unwrap();
        expect(&mut responses, number..number + 1).await;
    }
    sender.finish();
    assert_eq!(responses.recv().await, Ok(None));
    draining.await.unwrap();
}
