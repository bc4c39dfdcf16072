//! Every way that a call can be cut short ends it at both ends, with a status that says what is known.

use lanebreak_grpc_testbed::Ending;

use crate::*;

const NEVER_MS: u64 = 1_000_000;

#[tokio::test]
async fn a_deadline_short_or_long_ends_the_call_and_drops_its_handler() {
    let pair = Pair::new();
    for deadline_ms in [500, LONG_MS] {
        let (began, note) = (std::time::Instant::now(), Note::new(deadline_ms, 0, 1).delayed(NEVER_MS));
        let status = pair.client().say(within(deadline_ms, request(note))).await.unwrap_err();
        assert_eq!(status.code(), Code::DeadlineExceeded, "{status}");
        assert!(began.elapsed() >= Duration::from_millis(deadline_ms));
        assert_eq!(pair.witness.ending(deadline_ms).await, Ending::Dropped);
    }
    pair.keeps_nothing().await;
}

#[tokio::test]
async fn dropping_a_call_or_its_answers_cancels_the_handler() {
    let pair = Pair::new();
    let mut client = pair.client();
    tokio::select! {
        answer = client.say(request(Note::new(1, 0, 1).delayed(NEVER_MS))) => panic!("{answer:?}"),
        () = eventually("the handler starts", async || !pair.witness.records().is_empty()) => {}
    }
    drop(client.scatter(request(Note::new(2, u64::MAX, 100))).await.unwrap());
    let (_sender, answers) = pair.conversation(3).await;
    drop(answers);
    assert_eq!([pair.witness.ending(1).await, pair.witness.ending(2).await], [Ending::Dropped; 2]);
    assert_eq!(pair.witness.ending(3).await, Ending::Broken(Code::Aborted));
    pair.keeps_nothing().await;
}

#[tokio::test]
async fn a_client_that_vanishes_does_not_pass_for_one_that_has_finished() {
    let pair = Pair::new();
    let (_sender, mut answers) = pair.conversation(1).await;
    pair.calling.close();
    assert_eq!(verdict(&answers.message().await.unwrap_err()), (Code::Unknown, "unknown"));
    assert_eq!(pair.witness.ending(1).await, Ending::Broken(Code::Aborted));
    pair.keeps_nothing().await;
}

#[tokio::test]
async fn a_server_that_vanishes_leaves_every_begun_call_unknown() {
    let pair = Pair::new();
    let (_sender, mut answers) = pair.conversation(1).await;
    let mut client = pair.client();
    let (unary, streaming, ()) =
        tokio::join!(client.say(request(Note::new(2, 0, 1).delayed(NEVER_MS))), answers.message(), async {
            eventually("the handler starts", async || pair.witness.records().len() == 2).await;
            pair.serving.close();
        });
    assert_eq!(verdict(&unary.unwrap_err()), (Code::Unknown, "unknown"));
    assert_eq!(verdict(&streaming.unwrap_err()), (Code::Unknown, "unknown"));
}

#[tokio::test]
async fn a_restarted_server_ends_old_streams_unknown_and_takes_new_calls() {
    let (pair, successor) = (Pair::new(), Witness::default());
    let (_sender, mut answers) = pair.conversation(1).await;
    pair.serving.close();
    let _restarted = serve(&Server::new(successor.service()), pair.serving.address());
    let status = answers.message().await.unwrap_err();
    assert_eq!(verdict(&status), (Code::Unknown, "unknown"));
    assert!(status.message().contains("restarted"), "{status}");
    pair.client().say(request(Note::new(2, 0, 1))).await.unwrap();
    assert_eq!(successor.records().len(), 1);
}

#[tokio::test]
async fn a_full_server_refuses_calls_until_one_has_ended() {
    let pair = Pair::with(|server| server.max_calls(1));
    let first = pair.conversation(1).await;
    let status = pair.client().say(Note::default()).await.unwrap_err();
    assert_eq!((verdict(&status), pair.witness.records().len()), ((Code::Unavailable, "not-executed"), 1));
    drop(first);
    eventually("a call is taken", async || pair.client().say(Note::default()).await.is_ok()).await;
}

#[tokio::test]
async fn a_draining_server_refuses_new_calls_and_finishes_its_streams() {
    let pair = Pair::new();
    let (sender, mut answers) = pair.conversation(1).await;
    let mut draining = std::pin::pin!(pair.server.drain());
    assert!(futures_util::FutureExt::now_or_never(&mut draining).is_none());
    let status = pair.client().say(Note::default()).await.unwrap_err();
    assert_eq!(verdict(&status), (Code::Unavailable, "not-executed"));
    sender.send(Note::new(1, 1, 10)).await.unwrap();
    drop(sender);
    assert!(answers.message().await.unwrap().unwrap().is(1, 1));
    assert_eq!(answers.message().await.unwrap(), None);
    draining.await;
}

#[tokio::test]
async fn a_stream_whose_endpoint_refuses_its_later_calls_is_not_taken_for_unexecuted() {
    let pair = Pair::new();
    let (_sender, mut answers) = pair.conversation(1).await;
    pair.serving.drain().await;
    assert_eq!(verdict(&answers.message().await.unwrap_err()), (Code::Unknown, "unknown"));
}
