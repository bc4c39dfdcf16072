use std::fs;

use lanebreak::Failure;
use lanebreak_test_support::Stopwatch;

use crate::address::own_address;
use crate::*;

const LENGTH: usize = 40 * MB;

/// Ends a server at its gate, with no word to anyone.
fn crash(server: Endpoint, gate: &Gate) -> std::net::SocketAddr {
    gate.wait_until_reached();
    server.close();
    gate.demolish();
    server.address()
}

#[test]
fn a_push_rides_out_a_quick_restart_of_its_server() {
    let (there, gate, client) = (TempDir::new().unwrap(), Gate::new(), bind(builder()));
    let server = builder().serve(gate.before(folder(&there))).bind(own_address()).unwrap();
    let mut push = client.push(server.address(), "a", object(LENGTH, 1));
    let _server = builder().serve(folder(&there)).bind(crash(server, &gate)).unwrap();
    push.wait().unwrap();
    assert!(push.progress().resumed_bytes > 0);
    assert!(fs::read(there.path().join("a")).unwrap() == object(LENGTH, 1));
}

#[test]
fn a_push_that_gets_further_each_time_rides_out_any_number_of_restarts() {
    let (there, client, address) = (TempDir::new().unwrap(), bind(builder()), own_address());
    let start = |gate: &Gate| builder().serve(gate.before(folder(&there))).bind(address).unwrap();
    let mut push = client.push(address, "a", object(LENGTH, 1));
    for _ in 0..20 {
        // One more piece, of at most 2 MiB.
        let gate = Gate::after(1);
        crash(start(&gate), &gate);
    }
    let _server = start(&Gate::opened());
    push.wait().unwrap();
    assert!(fs::read(there.path().join("a")).unwrap() == object(LENGTH, 1));
}

#[test]
fn a_pull_into_memory_fails_within_two_seconds_of_silence_and_resumes_from_a_new_server() {
    let (gate, client) = (Gate::new(), bind(builder()));
    let [old, new] = [store(), store()];
    [&old, &new].into_iter().for_each(|store| store.insert("a", object(LENGTH, 1)));
    let server = builder().serve(gate.before(old)).bind(own_address()).unwrap();
    let mut pull = client.pull(server.address(), "a");
    let (address, silent_since) = (crash(server, &gate), Stopwatch::start());
    assert!(matches!(pull.wait(), Err(TransferError::Silent { .. })));
    assert!(silent_since.elapsed() < Duration::from_secs(2), "{:?}", silent_since.elapsed());

    let (_server, done_bytes) = (builder().serve(new).bind(address).unwrap(), pull.progress().done_bytes);
    pull.resume();
    assert!(pull.wait().unwrap() == object(LENGTH, 1));
    assert!(done_bytes > 0 && pull.progress().resumed_bytes == done_bytes);
}

#[test]
fn a_peer_that_is_slow_but_there_is_waited_for() {
    let (store, gate, client) = (store(), Gate::new(), bind(builder()));
    let server = serve(gate.before(store.clone()));
    let mut push = client.push(server.address(), "a", object(LENGTH, 1));
    gate.wait_until_reached();
    std::thread::sleep(Duration::from_millis(2_500));
    gate.open();
    push.wait().unwrap();
    assert!(store.get("a").unwrap() == object(LENGTH, 1));
}

#[test]
fn a_commit_that_outlasts_its_call_is_waited_for() {
    let (store, gate, client) = (store(), Gate::shut(), bind(builder()));
    let server = serve(gate.before(store.clone()));
    let mut push = client.push(server.address(), "a", object(0, 1));
    gate.wait_until_reached();
    std::thread::sleep(Duration::from_millis(2_500));
    gate.open();
    push.wait().unwrap();
    assert!(store.get("a").unwrap().is_empty());
}

#[test]
fn a_push_that_has_asked_to_commit_never_ends_as_not_executed() {
    let (store, gate, client) = (store(), Gate::shut(), bind(builder()));
    let server = serve(gate.before(store.clone()));
    let mut push = client.push(server.address(), "a", "");
    gate.wait_until_reached();
    // By then the commit has outlasted its call, and the push mostly waits to ask again.
    std::thread::sleep(Duration::from_millis(2_500));
    client.close();
    let assert_unknown = |result| match result {
        Err(TransferError::Call(error)) => assert!(matches!(error.failure, Failure::Unknown(_)), "{error}"),
        other => panic!("{other:?}"),
    };
    assert_unknown(push.wait());
    push.resume();
    assert_unknown(push.wait());
    gate.open();
    eventually("the commit goes on", || store.get("a").is_some());
}

/// The first version is cut off. Then a new client brings each of these, which shares that much with it.
fn successors() -> [(Bytes, bool); 4] {
    let mut one_bit_off = object(LENGTH, 1).to_vec();
    one_bit_off[200_000] ^= 1;
    [
        (object(LENGTH, 1), true),
        (one_bit_off.into(), true),
        (object(LENGTH, 2), false),
        (object(1_000, 3), false),
    ]
}

#[test]
fn a_restarted_client_resumes_a_push_with_only_the_bytes_that_are_still_right() {
    for (successor, shares_bytes) in successors() {
        let (there, gate, client) = (TempDir::new().unwrap(), Gate::new(), bind(builder()));
        let server = serve(gate.before(folder(&there)));
        let mut first = client.push(server.address(), "a", object(LENGTH, 1));
        gate.wait_until_reached();
        client.close();
        first.wait().unwrap_err();
        gate.open();
        assert!(!there.path().join("a").exists());

        let mut second = bind(builder()).push(server.address(), "a", successor.clone());
        second.wait().unwrap();
        assert_eq!(second.progress().resumed_bytes > 0, shares_bytes);
        assert!(fs::read(there.path().join("a")).unwrap() == successor);
    }
}

#[test]
fn a_restarted_client_resumes_a_pull_with_only_the_bytes_that_are_still_right() {
    for (successor, shares_bytes) in successors() {
        let (here, store, gate, client) = (TempDir::new().unwrap(), store(), Gate::new(), bind(builder()));
        let (server, path) = (serve(gate.before(store.clone())), here.path().join("a"));
        store.insert("a", object(LENGTH, 1));
        let mut first = client.pull_to_file(server.address(), "a", &path);
        gate.wait_until_reached();
        client.close();
        first.wait().unwrap_err();
        gate.open();
        assert!(!path.exists());

        store.insert("a", successor.clone());
        let mut second = bind(builder()).pull_to_file(server.address(), "a", &path);
        second.wait().unwrap();
        assert_eq!(second.progress().resumed_bytes > 0, shares_bytes);
        assert!(fs::read(&path).unwrap() == successor);
    }
}

#[test]
fn a_transfer_by_name_moves_on_from_a_dead_address() {
    lanebreak_test_support::in_own_network(|| {
        let Some([_, second]) = crate::hosts::name_with_two_addresses() else { return };
        let (_server, client) = (builder().serve(store()).bind(second).unwrap(), bind(builder()));
        let mut push = client.push("two.test:7400", "a", "new");
        assert!(matches!(push.wait(), Err(TransferError::Silent { .. })));
        push.resume();
        push.wait().unwrap();
        eventually("the first address is suspect", || !client.suspects().is_empty());
        assert_eq!(client.pull("two.test:7400", "a").wait().unwrap(), "new");
    });
}

fn for_pushers_only() -> Builder {
    let keys = lanebreak::Keys::named([("trainer", Key::from([7; 32]))]).unwrap();
    builder().keys(keys).allow("trainer", ["transfer.push"])
}

#[test]
fn a_role_that_may_only_push_rides_out_a_restart_between_its_commit_and_the_answer() {
    let (there, gate, client) = (TempDir::new().unwrap(), Gate::opened(), bind(builder()));
    let server = for_pushers_only().serve(gate.before(folder(&there))).bind(own_address()).unwrap();
    gate.shut_after_commit();
    let mut push = client.push(server.address(), "a", "new");
    let _server = for_pushers_only().serve(folder(&there)).bind(crash(server, &gate)).unwrap();
    push.wait().unwrap();
    assert_eq!(fs::read(there.path().join("a")).unwrap(), b"new");
}

#[test]
fn a_role_that_may_only_push_does_not_take_a_later_file_for_its_own_commit() {
    let (there, gate, client) = (TempDir::new().unwrap(), Gate::opened(), bind(builder()));
    let server = for_pushers_only().serve(gate.before(folder(&there))).bind(own_address()).unwrap();
    gate.shut_after_commit();
    let mut push = client.push(server.address(), "a", "new");
    let address = crash(server, &gate);
    written(&folder(&there), "a", b"NEW").commit().unwrap();
    let _server = for_pushers_only().serve(folder(&there)).bind(address).unwrap();
    let result = push.wait();
    assert!(
        matches!(&result, Err(TransferError::Call(error)) if matches!(error.failure, Failure::Unknown(_))),
        "{result:?}"
    );
    assert_eq!(fs::read(there.path().join("a")).unwrap(), b"NEW");
}

#[test]
fn a_push_that_is_resumed_keeps_to_its_server_though_its_name_has_another() {
    lanebreak_test_support::in_own_network(|| {
        let Some([first, second]) = crate::hosts::name_with_two_addresses() else { return };
        let ([own, other], gate, client) = ([store(), store()], Gate::shut(), bind(builder()));
        let server = builder().serve(gate.before(own.clone())).bind(first).unwrap();
        let _other = builder().serve(other.clone()).bind(second).unwrap();
        let mut push = client.push("two.test:7400", "a", "new");
        crash(server, &gate);
        assert!(matches!(push.wait(), Err(TransferError::Silent { .. })));
        push.resume();
        assert!(matches!(push.wait(), Err(TransferError::Silent { peer }) if peer == first));
        assert!(push.outage() > Some(Duration::ZERO), "the other's answer has ended the outage");
        let _server = builder().serve(own.clone()).bind(first).unwrap();
        push.resume();
        push.wait().unwrap();
        assert!(own.get("a").unwrap() == "new" && other.get("a").is_none());
    });
}

#[test]
fn a_push_that_is_resumed_moves_on_to_another_server_of_the_same_folder() {
    lanebreak_test_support::in_own_network(|| {
        let Some([first, second]) = crate::hosts::name_with_two_addresses() else { return };
        let (there, client) = (TempDir::new().unwrap(), bind(builder()));
        let server = builder().link_gbps(0.01).serve(folder(&there)).bind(first).unwrap();
        let _other = builder().serve(folder(&there)).bind(second).unwrap();
        let mut push = client.push("two.test:7400", "a", object(LENGTH, 1));
        eventually("the push moves", || push.progress().done_bytes > 0);
        server.close();
        assert!(matches!(push.wait(), Err(TransferError::Silent { .. })));
        push.resume();
        push.wait().unwrap();
        assert!(fs::read(there.path().join("a")).unwrap() == object(LENGTH, 1));
    });
}

/// Is slow to hand out a draft, as a resume on a network file system is.
struct SlowToResume(Folder);

impl Store for SlowToResume {
    fn source(&self, name: &str) -> std::io::Result<Source> {
        self.0.source(name)
    }

    fn draft(&self, name: &str, length: u64) -> std::io::Result<Box<dyn Draft>> {
        self.0.draft(name, length).inspect(|_| std::thread::sleep(Duration::from_millis(700)))
    }

    fn folder(&self) -> Option<Folder> {
        Some(self.0.clone())
    }
}

#[test]
fn a_push_stays_with_another_server_of_the_same_folder_that_is_slow_to_open_its_draft() {
    lanebreak_test_support::in_own_network(|| {
        let Some([first, second]) = crate::hosts::name_with_two_addresses() else { return };
        let (there, client) = (TempDir::new().unwrap(), bind(builder()));
        let server = builder().link_gbps(0.01).serve(folder(&there)).bind(first).unwrap();
        let _other = builder().serve(SlowToResume(folder(&there))).bind(second).unwrap();
        let mut push = client.push("two.test:7400", "a", object(LENGTH, 1));
        eventually("the push moves", || push.progress().done_bytes > 0);
        server.close();
        assert!(matches!(push.wait(), Err(TransferError::Silent { .. })));
        push.resume();
        push.wait().unwrap();
        assert!(fs::read(there.path().join("a")).unwrap() == object(LENGTH, 1));
    });
}

#[test]
fn a_push_that_is_resumed_after_each_of_many_crashes_ends_if_it_gets_no_further() {
    let (client, address) = (bind(builder()), own_address());
    let mut push = None;
    let error = (1..=20).find_map(|crashes| {
        let gate = Gate::shut();
        let server = builder().serve(gate.before(store())).bind(address).unwrap();
        eventually("the server is heard", || client.ping(address, "").wait().is_ok());
        let push = push.get_or_insert_with(|| client.push(address, "a", "new"));
        push.resume();
        crash(server, &gate);
        push.wait().err().filter(|_| push.outage().is_none()).map(|error| (crashes, error))
    });
    assert!(matches!(error, Some((16.., TransferError::Restarting { .. }))), "{error:?}");
}
