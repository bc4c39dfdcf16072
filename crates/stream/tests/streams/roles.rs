//! A stream keeps the role that it was opened in.

use lanebreak::{Endpoint, Key, Keys, Outcome, Service};
use lanebreak_stream::{Client, Exchange, Server, channel};

fn echo() -> Server {
    Server::new(async |Exchange { mut requests, mut responses, .. }| {
        while let Some(item) = requests.recv().await? {
            responses.send(item).await?;
        }
        responses.finish();
        Ok(())
    })
}

#[tokio::test]
async fn a_stream_keeps_its_role_after_its_peers_address_has_lost_it() {
    let (first, weights) = (("first", Key::generate()), ("weights", Key::generate()));
    let keys = Keys::named([first, weights.clone()]).unwrap();
    let caller = Endpoint::builder().keys(keys).bind("127.0.0.1:0").unwrap();
    let server =
        Endpoint::builder().keys(weights.1).handle("echo", echo().handler()).bind("127.0.0.1:0").unwrap();
    let service = Service::new([server.address()]).unwrap();
    service.call_as(&caller, "weights").unwrap();
    let (mut requests, receiver) = channel();
    let mut responses = Client::new(&caller, service.any(), "echo").open(receiver).await.unwrap();

    // This ends the address's role now, which would otherwise take a minute.
    service.set_members([""; 0]).unwrap();
    service.call_as(&caller, "weights").unwrap();
    for _ in 0..3 {
        requests.send("item").await.unwrap();
        assert_eq!(responses.recv().await, Ok(Some("item".into())));
    }
}

#[tokio::test]
async fn a_stream_outlasts_its_callers_move_from_a_key_without_a_role_to_one_with() {
    let (old, new) = (Key::generate(), Key::generate());
    let both = Keys::named([("router", new)]).unwrap().also(old.clone());
    let server =
        Endpoint::builder().keys(both.clone()).handle("echo", echo().handler()).bind("127.0.0.1:0").unwrap();
    let caller = Endpoint::builder().keys(old).bind("127.0.0.1:0").unwrap();
    let (client, (mut requests, receiver)) = (Client::new(&caller, server.address(), "echo"), channel());
    let mut responses = client.open(receiver).await.unwrap();
    caller.set_keys(both);
    for _ in 0..3 {
        requests.send("item").await.unwrap();
        assert_eq!(responses.recv().await, Ok(Some("item".into())));
        assert_eq!(client.call("new").await.unwrap(), "new");
    }
}

#[tokio::test]
async fn a_stream_of_the_first_key_follows_its_rotation_outlasts_call_as_and_ends_with_its_role() {
    let keys = |numbers: &[u8]| {
        Keys::named(numbers.iter().map(|&it| (if it < 3 { "old" } else { "new" }, Key::from([it; 32]))))
            .unwrap()
    };
    let server = Endpoint::builder().keys(keys(&[1, 2, 3])).handle("echo", echo().handler());
    let [server, caller] =
        [server, Endpoint::builder().keys(keys(&[1]))].map(|it| it.bind("127.0.0.1:0").unwrap());
    let (mut requests, receiver) = channel();
    let mut responses = Client::new(&caller, server.address(), "echo").open(receiver).await.unwrap();
    caller.set_keys(keys(&[2, 3]));
    let _guard = caller.call_as("new", [server.address()]).unwrap();
    for _ in 0..3 {
        requests.send("item").await.unwrap();
        assert_eq!(responses.recv().await, Ok(Some("item".into())));
    }
    server.set_keys(keys(&[3]));
    caller.set_keys(keys(&[3]));
    let _ = requests.send("item").await;
    assert_eq!(responses.recv().await.unwrap_err().outcome(), Outcome::Unknown);
}

#[tokio::test]
async fn streams_in_two_roles_to_one_server_both_outlast_a_resting_reader() {
    let flood = Server::new(async |mut stream: Exchange| {
        for _ in 0..100 {
            stream.responses.send(vec![0; 200_000]).await?;
        }
        Ok(())
    });
    let keys = Keys::named([("one", Key::generate()), ("two", Key::generate())]).unwrap();
    let endpoint =
        Endpoint::builder().keys(keys).handle("flood", flood.handler()).bind("127.0.0.1:0").unwrap();
    let mut streams = Vec::new();
    for role in ["one", "two"] {
        let service = Service::new([endpoint.address()]).unwrap();
        service.call_as(&endpoint, role).unwrap();
        streams.push(Client::new(&endpoint, service.any(), "flood").stream("").await.unwrap());
    }
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    for mut stream in streams {
        for _ in 0..100 {
            assert_eq!(stream.recv().await.unwrap().unwrap().len(), 200_000);
        }
    }
}

#[tokio::test]
async fn a_trunk_opens_no_forbidden_stream_and_takes_over_none_of_another_role() {
    use crate::forged;

    let keys = Keys::named([("one", Key::generate()), ("two", Key::generate())]).unwrap();
    let serving = Endpoint::builder().keys(keys).allow("one", ["echo"]).allow("two", ["secret"]);
    let serving = serving.handle("echo", echo().handler()).handle("secret", echo().handler());
    let endpoint = serving.bind("127.0.0.1:0").unwrap();
    let (client, (_sender, requests)) = (Client::new(&endpoint, endpoint.address(), "echo"), channel());
    let _on_a_trunk = client.open(requests).await.unwrap();
    let refusal = client.with_method("secret").call("").await.unwrap_err().failure;
    assert_eq!(refusal, lanebreak::Failure::NotExecuted(lanebreak::Refusal::Forbidden));

    let forge = |method, request| endpoint.for_streams().call(endpoint.address(), method, request);
    let guard = endpoint.call_as("two", [endpoint.address()]).unwrap();
    forge("secret", forged::open(1, &forged::frame(0, &[]))).await.unwrap();
    drop(guard);
    let absent = forge(forged::TRUNK, forged::tell(forged::JOIN, 1)).await.unwrap();
    assert_eq!(absent[16..], 1_u64.to_be_bytes());
}

#[tokio::test]
async fn a_removed_key_ends_a_stream_at_both_ends_whatever_its_silence() {
    let (pair, long) = (crate::Pair::new(), 100 * crate::LONG);
    let mut responses = pair.client().with_silence(long).stream("hang").await.unwrap();
    pair.serving.set_keys(Key::generate());
    pair.keeps_nothing().await;
    let ending = tokio::time::timeout(long / 10, responses.recv()).await.expect("the stream goes on");
    assert_eq!(ending.unwrap_err().outcome(), Outcome::Unknown);
}
