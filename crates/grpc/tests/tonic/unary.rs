use lanebreak_grpc_testbed::Name;
use lanebreak_grpc_testbed::greeter_client::GreeterClient;
use tonic::metadata::MetadataValue;
use tonic::service::Routes;

use crate::*;

#[tokio::test]
async fn a_small_call_is_exactly_one_lanebreak_call() {
    let pair = Pair::new();
    for (call, length) in (0..300).zip([0, 100, 2_048, 60_000].into_iter().cycle()) {
        let answer = pair.client().say(request(Note::new(call, 0, length))).await.unwrap();
        assert_eq!(*answer.get_ref(), Note::new(call, 0, length));
    }
    pair.client().say(request(Note::new(300, 0, 1).delayed(100))).await.unwrap();
    pair.client().say(within(1_900, request(Note::new(301, 0, 1).delayed(1_100)))).await.unwrap();
    pair.serving.drain().await;
    let dispatched = || pair.serving.stats().counters.requests_dispatched;
    eventually("every call is counted", async || dispatched() >= 302).await;
    assert_eq!((dispatched(), pair.server.open_streams()), (302, 0));
}

#[tokio::test]
async fn messages_of_any_length_arrive_whole() {
    let pair = Pair::new();
    let around = |length: usize| length - 30..length + 2;
    for (call, length) in (0..).zip(around(64 << 10).chain(around(1 << 20).step_by(3)).chain([20_000_000])) {
        let note = Note::new(call, 0, length);
        assert!(pair.client().say(request(note.clone())).await.unwrap().into_inner() == note, "{length}");
    }
    pair.keeps_nothing().await;
}

#[tokio::test]
async fn metadata_travels_both_ways_and_the_handler_knows_its_caller() {
    let (pair, mut request) = (Pair::new(), request(Note::new(1, 0, 1)));
    request.metadata_mut().append("tag", MetadataValue::from_static("first"));
    request.metadata_mut().append("tag", MetadataValue::from_static("second"));
    request.metadata_mut().insert_bin("key-bin", MetadataValue::from_bytes(&[0xff; 20_000]));
    let (metadata, ..) = pair.client().say(request).await.unwrap().into_parts();
    assert_eq!(Vec::from_iter(metadata.get_all("tag")), ["first", "second"]);
    assert_eq!(metadata.get_bin("key-bin").unwrap().to_bytes().unwrap(), [0xff; 20_000][..]);
    assert_eq!(metadata.get("caller").unwrap(), &pair.calling.address().to_string());
}

#[tokio::test]
async fn a_handler_that_panics_early_or_late_fails_only_its_own_call() {
    let pair = Pair::new();
    for delay_ms in [0, 1_200] {
        let mut request = request(Note::new(1, 0, 1).delayed(delay_ms));
        request.metadata_mut().insert("panic", MetadataValue::from_static("please"));
        assert_eq!(verdict(&pair.client().say(request).await.unwrap_err()), (Code::Internal, "executed"));
    }
    pair.client().say(request(Note::new(2, 0, 1))).await.unwrap();
}

#[tokio::test]
async fn a_call_with_a_long_deadline_or_none_outlives_two_seconds_and_runs_once() {
    let pair = Pair::new();
    let slow = |call| request(Note::new(call, 0, 1).delayed(LONG_MS));
    let (mut patient, mut timeless) = (pair.client(), pair.client());
    tokio::try_join!(patient.say(within(60_000, slow(1))), timeless.say(slow(2))).unwrap();
    assert_eq!(pair.witness.records().len(), 2);
    pair.keeps_nothing().await;
}

#[tokio::test]
async fn one_endpoint_serves_several_servers_and_routes() {
    let (pair, other) = (Pair::new(), Witness::default());
    let routed = Server::new(Routes::new(other.service()));
    let serving = builder().handle("other", routed.handler()).bind("127.0.0.1:0").unwrap();
    let channel = Channel::new(&pair.calling, format!("localhost:{}", serving.address().port()));
    let no_server = TalkClient::new(channel.clone()).say(Note::default()).await.unwrap_err();
    assert_eq!(verdict(&no_server), (Code::Unimplemented, "not-executed"));

    let channel = channel.with_method("other");
    TalkClient::new(channel.clone()).say(request(Note::new(1, 0, 3_000_000))).await.unwrap();
    let no_service = GreeterClient::new(channel).greet(Name::default()).await.unwrap_err();
    assert_eq!((no_service.code(), other.records().len()), (Code::Unimplemented, 1));
}
