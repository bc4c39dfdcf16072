use crate::*;

#[test]
fn objects_of_every_size_go_there_and_back_through_memory() {
    let (store, client) = (store(), bind(builder()));
    let server = serve(store.clone());
    for length in [0, 1, 8_192, 131_072, 131_073, 2 << 20, 20 * MB + 1] {
        let sent = object(length, 1);
        let mut push = client.push(server.address(), "a", sent.clone());
        push.wait().unwrap();
        let progress = push.progress();
        assert_eq!((progress.total_bytes, progress.done_bytes), (Some(length as u64), length as u64));
        assert!(store.get("a").unwrap() == sent);
        assert!(client.pull(server.address(), "a").wait().unwrap() == sent);
        let (buffer, filled) = client.pull_into(server.address(), "a", vec![9; length + 3]).wait().unwrap();
        assert!(buffer[..filled] == sent && buffer[filled..] == [9; 3]);
    }
}

#[tokio::test]
async fn an_object_larger_than_any_message_can_be_awaited() {
    let (server, client) = (serve(store()), bind(builder()));
    let sent = object(lanebreak::MAX_MESSAGE_BYTES + 1, 1);
    client.push(server.address(), "a", sent.clone()).await.unwrap();
    assert!(client.pull(server.address(), "a").await.unwrap() == sent);
}

#[test]
fn an_object_is_not_seen_until_it_is_whole() {
    let (store, gate, client) = (store(), Gate::new(), bind(builder()));
    store.insert("a", "old");
    let server = serve(gate.before(store.clone()));
    let mut push = client.push(server.address(), "a", object(30 * MB, 1));
    gate.wait_until_reached();
    assert_eq!(store.get("a").unwrap(), "old");
    gate.open();
    push.wait().unwrap();
    assert!(store.get("a").unwrap() == object(30 * MB, 1));
}

#[test]
fn a_cancelled_push_leaves_nothing_to_see_and_can_be_resumed() {
    let (store, gate, client) = (store(), Gate::new(), bind(builder()));
    let server = serve(gate.before(store.clone()));
    let mut push = client.push(server.address(), "a", object(30 * MB, 1));
    gate.wait_until_reached();
    push.cancel();
    assert!(matches!(push.wait(), Err(TransferError::Cancelled)));
    let done_bytes = push.progress().done_bytes;
    gate.open();
    assert_eq!(store.get("a"), None);
    push.resume();
    push.wait().unwrap();
    assert!(done_bytes > 0 && push.progress().resumed_bytes >= done_bytes);
    assert!(store.get("a").unwrap() == object(30 * MB, 1));
}

#[test]
fn a_pull_into_a_buffer_resumes_over_pieces_that_were_cancelled_in_flight() {
    let (store, gate, client) = (store(), Gate::new(), bind(builder()));
    store.insert("a", object(30 * MB, 1));
    let server = serve(gate.before(store));
    let mut pull = client.pull_into(server.address(), "a", vec![9; 30 * MB]);
    gate.wait_until_reached();
    pull.cancel();
    assert!(matches!(pull.wait(), Err(TransferError::Cancelled)));
    pull.resume();
    gate.open();
    assert!(pull.wait().unwrap().0 == object(30 * MB, 1));
    assert!(pull.progress().resumed_bytes > 0);
}

#[test]
fn an_object_replaced_during_a_pull_arrives_as_the_new_version_alone() {
    let (store, gate, client) = (store(), Gate::new(), bind(builder()));
    store.insert("a", object(30 * MB, 1));
    let server = serve(gate.before(store.clone()));
    let mut pull = client.pull(server.address(), "a");
    gate.wait_until_reached();
    store.insert("a", object(30 * MB, 2));
    gate.open();
    assert!(pull.wait().unwrap() == object(30 * MB, 2));
}

#[test]
fn of_two_pushes_to_one_name_the_later_takes_over_and_nothing_is_mixed() {
    let (store, client) = (store(), bind(builder()));
    let server = serve(store.clone());
    // Far too slow to finish first.
    let mut first = bind(builder().link_gbps(0.01)).push(server.address(), "a", object(30 * MB, 1));
    eventually("the first push moves", || first.progress().done_bytes > 0);
    client.push(server.address(), "a", object(30 * MB, 2)).wait().unwrap();
    assert!(matches!(first.wait(), Err(TransferError::Superseded)));
    assert!(store.get("a").unwrap() == object(30 * MB, 2));
}

#[test]
fn mistakes_get_errors_that_say_how_to_mend_them() {
    let (server, client) = (serve(MemoryStore::new(100)), bind(builder()));
    let peer = server.address();
    client.push(peer, "a", vec![0; 60]).wait().unwrap();
    for (error, advice) in [
        (client.push(peer, "b", vec![0; 60]).wait().unwrap_err(), "60 bytes and 40 are free"),
        (client.pull(peer, "b").wait().unwrap_err(), "no object named \"b\""),
        (client.pull_into(peer, "a", [0; 59]).wait().unwrap_err(), "give a larger one"),
        (client.pull(peer, &"n".repeat(70_000)).wait().unwrap_err(), "at most 4096 bytes"),
        (client.pull("nonsense", "a").wait().unwrap_err(), "HOST:PORT"),
        (client.pull(client.address(), "a").wait().unwrap_err(), "serves no objects"),
        (bind(builder().keys(Key::generate())).pull(peer, "a").wait().unwrap_err(), "LANEBREAK_KEY_FILE"),
    ] {
        assert!(error.to_string().contains(advice), "{error}");
    }
}

#[test]
fn malformed_requests_are_refused_and_nothing_panics() {
    let (store, client) = (store(), bind(builder()));
    store.insert("a", "object");
    let server = serve(store.clone());
    let call = |request: Vec<u8>| client.call(server.address(), "lanebreak.transfer", request).wait();
    let request = |verb: u8, ticket: &[u8], start: u64, end: u64, data: &[u8]| {
        [&[verb], ticket, &start.to_le_bytes(), &end.to_le_bytes(), b"\x01\0a", data].concat()
    };
    let object = call(request(0, &[0; 8], 0, 0, b"")).unwrap().slice(..8);
    let claim = call(request(7, &[0; 8], 0, 0, b"")).unwrap().slice(..25);
    let draft = call(request(3, &[0; 8], 0, 6, &claim)).unwrap().slice(claim.len()..claim.len() + 8);
    for bad in [
        Vec::new(),
        request(8, &object, 0, 1, b""),
        request(3, &[0; 8], 0, 6, &claim[1..]),
        request(1, &object, 0, 7, b""),
        request(1, &object, 3, 2, b""),
        request(2, &object, u64::MAX - 1, u64::MAX, b""),
        request(4, &draft, 6, 7, b"x"),
        request(4, &draft, 0, 1, b"longer than the draft"),
        request(5, &draft, 0, u64::MAX, b""),
    ] {
        assert!(call(bad).unwrap_err().to_string().contains("malformed"));
    }
}
