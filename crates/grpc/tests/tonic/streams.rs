use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::StreamExt;
use futures_util::future::join_all;
use lanebreak::{Bytes, Handler};
use lanebreak_grpc_testbed::Ending;
use tokio::time::sleep;

use crate::*;

/// Two pipes, each with a window and one write more, and a megabyte for tonic's own buffers.
const MOST_BUFFERED_BYTES: u64 = 7 << 20;
const NOTE_BYTES: usize = 10_000;

async fn expect_notes(answers: &mut Streaming<Note>, call: u64, numbers: std::ops::Range<u64>) {
    for number in numbers {
        assert!(answers.message().await.unwrap().unwrap().is(call, number), "note {number} of call {call}");
    }
}

async fn converse_in_many_lengths(mut client: TalkClient<Channel>, call: u64) {
    let length = move |number| [0, 1, 2_000, 9_000, 70_000, 5, 1_200_000][(number + call) as usize % 7];
    let notes = stream::iter((0..30).map(move |number| Note::new(call, number, length(number))));
    let mut answers = client.converse(Witness::request(call, notes)).await.unwrap().into_inner();
    expect_notes(&mut answers, call, 0..30).await;
    assert_eq!(answers.message().await.unwrap(), None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn streams_side_by_side_keep_their_order_and_their_bytes() {
    let pair = Pair::new();
    join_all((0..12).map(|call| converse_in_many_lengths(pair.client(), call))).await;
    pair.keeps_nothing().await;
}

/// Between client and server stands an endpoint that passes each call on, and then lets every third answer get
/// lost, in the way that leaves a caller in doubt.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_push_or_pull_whose_answer_is_lost_is_sent_again_and_counts_once() {
    let (pair, passed) = (Pair::new(), Arc::new(AtomicU64::new(0)));
    let (onward, server, count) = (pair.calling.for_streams(), pair.serving.address(), passed.clone());
    let forgetful = Handler::deferred(move |request, responder| {
        let lose = request.method() != METHOD && count.fetch_add(1, Relaxed) % 3 == 0;
        let call = onward.call(server, request.method(), request.into_body());
        std::thread::spawn(move || match call.wait() {
            Ok(_) if lose => drop(responder),
            answer => responder.respond(answer.map_err(Into::into)),
        });
    });
    let between = builder().handle_others(forgetful.for_streams()).bind("127.0.0.1:0").unwrap();
    converse_in_many_lengths(pair.client_of(between.address()), 1).await;
    assert!(passed.load(Relaxed) > 9);
}

#[tokio::test]
async fn a_stream_may_be_empty_either_way() {
    let pair = Pair::new();
    assert!(pair.client().gather(Witness::request(1, stream::empty())).await.unwrap().get_ref().is(1, 0));
    let mut answers = pair.client().scatter(request(Note::new(2, 0, 0))).await.unwrap().into_inner();
    assert_eq!(answers.message().await.unwrap(), None);
}

#[tokio::test]
async fn an_idle_stream_outlives_two_seconds() {
    let pair = Pair::new();
    let (sender, mut answers) = pair.conversation(1).await;
    sleep(LONG).await;
    sender.send(Note::new(1, 1, 10)).await.unwrap();
    drop(sender);
    expect_notes(&mut answers, 1, 1..2).await;
    assert_eq!((answers.message().await.unwrap(), pair.witness.ending(1).await), (None, Ending::Finished));
}

#[tokio::test]
async fn a_client_that_does_not_read_holds_back_its_handler_and_no_other() {
    let pair = Pair::new();
    let mut answers =
        pair.client().scatter(request(Note::new(1, 2_000, NOTE_BYTES))).await.unwrap().into_inner();
    sleep(LONG).await;
    assert!(pair.witness.records()[0].notes_given * NOTE_BYTES as u64 <= MOST_BUFFERED_BYTES);
    converse_in_many_lengths(pair.client(), 2).await;
    expect_notes(&mut answers, 1, 0..2_000).await;
}

#[tokio::test]
async fn a_handler_that_does_not_read_holds_back_its_client() {
    let (pair, taken) = (Pair::new(), Arc::new(AtomicU64::new(0)));
    let (counted, mut client) = (taken.clone(), pair.client());
    let notes = stream::iter(0..2_000).map(move |number| {
        counted.store(number, Relaxed);
        Note::new(1, number, NOTE_BYTES).delayed(if number == 0 { LONG_MS } else { 0 })
    });
    let (answer, ()) = tokio::join!(client.gather(Witness::request(1, notes)), async {
        while pair.witness.records().first().is_none_or(|record| record.notes_read <= 1) {
            assert!(taken.load(Relaxed) * NOTE_BYTES as u64 <= MOST_BUFFERED_BYTES);
            sleep(Duration::from_millis(10)).await;
        }
    });
    assert!(answer.unwrap().get_ref().is(1, 2_000) && !pair.witness.records()[0].spoilt);
}

#[tokio::test]
async fn nonsense_is_refused_and_harms_no_stream() {
    let pair = Pair::new();
    let (sender, mut answers) = pair.conversation(1).await;
    for kind in 0..6 {
        for length in [1, 9, 17, 40] {
            let nonsense = Bytes::from(vec![kind; length]);
            pair.calling.for_streams().call(pair.serving.address(), METHOD, nonsense).await.unwrap_err();
        }
    }
    sender.send(Note::new(1, 1, 10)).await.unwrap();
    expect_notes(&mut answers, 1, 1..2).await;
}
