//! Which calls are sent again, and where.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use lanebreak::{Bytes, CallError, Doubt, Endpoint, Failure, Handler, Key, Keys, Outcome, Refusal, Service};
use lanebreak_test_support::in_own_network;

use crate::{builder, caller, eventually, key_of, server, server_at, silent_peer, who};

fn service_of(servers: &[Endpoint]) -> Service {
    Service::new(servers.iter().map(Endpoint::address)).unwrap()
}

fn who_answers_any(caller: &Endpoint, service: &Service) -> Vec<String> {
    Vec::from_iter(BTreeSet::from_iter((0..100).map(|_| who(caller, service.any()).unwrap())))
}

#[test]
fn calls_by_key_go_to_its_owner_and_others_to_every_member() {
    let (caller, servers) = (caller(), ["a", "b", "c"].map(server));
    let service = service_of(&servers);
    let calls = servers.iter().map(|server| (service.by_key(key_of(&service, server.address())), "who", ""));
    assert_eq!(caller.step(calls).wait(), ["a", "b", "c"].map(|title| Ok(title.into())));
    assert_eq!(who(&caller, service.member(&servers[1].address().to_string())).unwrap(), "b");
    assert_eq!(who_answers_any(&caller, &service), ["a", "b", "c"]);
}

#[test]
fn a_draining_member_is_avoided_until_its_successor_answers() {
    in_own_network(|| {
        let (caller, servers) = (caller(), ["old", "other"].map(server));
        let service = service_of(&servers);
        servers[0].drain().wait();
        assert_eq!(who_answers_any(&caller, &service), ["other"]);
        assert!((0..100).all(|_| service.any().address() == Ok(servers[1].address())));
        servers[0].close();
        let _successor = server_at(servers[0].address(), "new");
        eventually("the successor is called", || who(&caller, service.any()).unwrap() == "new");
    });
}

#[test]
fn calls_move_away_from_a_member_that_never_answers_or_has_another_key() {
    let (caller, live, (_socket, dead)) = (caller(), server("live"), silent_peer());
    let stranger = Endpoint::builder().keys(Key::generate()).bind("127.0.0.1:0").unwrap();
    let service = Service::new([live.address(), dead, stranger.address()]).unwrap();
    assert_eq!(who_answers_any(&caller, &service), ["live"]);
    let error = who(&caller, service.by_key(key_of(&service, stranger.address()))).unwrap_err();
    assert_eq!(error.failure, Failure::NotExecuted(Refusal::KeyMismatch));
}

#[test]
fn a_call_by_key_moves_only_if_it_asks_to() {
    let (caller, servers) = (caller(), ["owner", "next"].map(server));
    let service = service_of(&servers);
    let owner = service.by_key(key_of(&service, servers[0].address()));
    servers[0].drain().wait();
    assert_eq!(who(&caller, owner.clone().with_backup()).unwrap(), "next");
    assert_eq!(who(&caller, owner.clone().or_next()).unwrap(), "next");
    for caller in [caller.with_timeout(Duration::from_secs(1)), caller.fail_fast()] {
        let error = who(&caller, &owner).unwrap_err();
        assert_eq!(error.failure, Failure::NotExecuted(Refusal::Draining));
        assert_eq!(error.peer, Some(servers[0].address()));
    }
}

#[test]
fn a_member_that_is_avoided_as_a_call_begins_is_still_its_backup() {
    in_own_network(|| {
        let hang = Handler::deferred(|_, responder| std::mem::forget(responder));
        let (caller, backup) = (caller(), server("old"));
        let owner = builder().handle("who", hang).bind("127.0.0.1:0").unwrap();
        let service = Service::new([owner.address(), backup.address()]).unwrap();
        backup.close();
        who(&caller, service.member(&backup.address().to_string())).unwrap_err();
        let call = caller.call(service.by_key(key_of(&service, owner.address())).with_backup(), "who", "");
        let _successor = server_at(backup.address(), "new");
        assert_eq!(call.wait().unwrap(), "new");
    });
}

#[test]
fn no_leg_leaves_for_an_avoided_backup_until_that_has_answered() {
    let (relay, alias) = silent_peer();
    let (caller, owner) = (caller(), server("owner"));
    let backup = builder().alias(alias).bind("127.0.0.1:0").unwrap();
    let service = Service::new([owner.address(), alias]).unwrap();
    let choice = service.by_key(key_of(&service, owner.address()));
    // Only the handshake passes.
    let (connected, mut packet) = (caller.connect(alias), [0; 2_000]);
    relay.set_read_timeout(Some(Duration::from_millis(10))).unwrap();
    std::thread::scope(|scope| {
        let waiter = scope.spawn(|| connected.wait().unwrap());
        let mut from = alias;
        while !waiter.is_finished() {
            let Ok((length, source)) = relay.recv_from(&mut packet) else { continue };
            from = if source == backup.address() { from } else { source };
            relay.send_to(&packet[..length], if source == from { backup.address() } else { from }).unwrap();
        }
    });
    let other = crate::caller();
    choice.avoid(&other, &CallError::new(Some(alias), Failure::NotExecuted(Refusal::Unreachable)));
    let error = caller.call(choice.with_backup(), "absent", "").wait().unwrap_err();
    assert_eq!(error.outcome(), Outcome::NotExecuted, "{error}");
}

#[test]
fn a_call_by_key_waits_for_its_owners_successor_at_the_same_address_or_another() {
    in_own_network(|| {
        for keeps_address in [true, false] {
            let (caller, old) = (caller(), server("old"));
            let service = Service::new([old.address()]).unwrap();
            old.drain().wait();
            let call = caller.call_into(service.by_key("key"), "who", "", vec![0; 3]);
            eventually("the member is avoided", || service.any().address().is_err());
            old.close();
            let new = if keeps_address { server_at(old.address(), "new") } else { server("new") };
            service.set_members([new.address()]).unwrap();
            assert_eq!(call.wait().unwrap(), (b"new".to_vec(), 3));
        }
    });
}

#[test]
fn long_messages_and_one_way_messages_move_whole_and_run_once() {
    let runs = Arc::new(AtomicUsize::new(0));
    let servers = [(); 2].map(|()| {
        let runs = runs.clone();
        let echo = Handler::inline(move |request| {
            runs.fetch_add(1, SeqCst);
            Ok(request.into_body())
        });
        builder().handle("echo", echo).bind("127.0.0.1:0").unwrap()
    });
    servers[0].drain().wait();
    let (caller, body) = (caller(), Bytes::from_iter((0..1_000_000).map(|at| (at % 251) as u8)));
    // A new service has not yet learned to avoid the owner.
    let owner = || {
        let service = service_of(&servers);
        service.by_key(key_of(&service, servers[0].address())).or_next()
    };
    assert!(caller.call(owner(), "echo", body.clone()).wait().unwrap() == body);
    assert!(caller.call_into(owner(), "echo", body.clone(), vec![0; body.len()]).wait().unwrap().0 == body);
    drop(caller.send(owner(), "echo", body));
    eventually("the message arrives", || runs.load(SeqCst) >= 3);
    assert_eq!(runs.load(SeqCst), 3);
}

#[test]
fn a_call_that_may_have_run_is_never_sent_again() {
    in_own_network(|| {
        let (caller, servers) = (caller(), ["owner", "next"].map(server));
        let service = service_of(&servers);
        let owner = service.by_key(key_of(&service, servers[0].address())).or_next();
        servers[0].handle("who", Handler::inline(|_| Err("no".into())));
        assert_eq!(who(&caller, &owner).unwrap_err().outcome(), Outcome::Executed);

        // The owner's answer and its goodbye are lost, and its successor knows nothing of the call.
        let nft =
            |rules: &str| assert!(std::process::Command::new("nft").arg(rules).status().unwrap().success());
        let (started, has_started) = std::sync::mpsc::channel();
        let handler = move |_| {
            nft("table ip cut { chain input { type filter hook input priority 0; policy drop; }; }");
            started.send(()).unwrap();
            Ok(Bytes::new())
        };
        servers[0].handle("who", Handler::blocking(handler));
        let call = caller.call(&owner, "who", "");
        has_started.recv().unwrap();
        servers[0].close();
        let _successor = server_at(servers[0].address(), "successor");
        nft("delete table ip cut");
        assert_eq!(call.wait().unwrap_err().failure, Failure::Unknown(Doubt::SessionLost));
    });
}

#[test]
fn a_member_that_holds_its_calls_gets_fewer() {
    let (caller, servers, held) = (caller(), ["slow", "quick"].map(server), Arc::new(Mutex::new(Vec::new())));
    let (service, jobs) = (service_of(&servers), held.clone());
    servers[0].handle("who", Handler::queued(move |job| jobs.lock().unwrap().push(job)));
    let _open = caller.call(service.member(&servers[0].address().to_string()), "who", "");
    let slow = (0..4_000).filter(|_| service.any().address() == Ok(servers[0].address())).count();
    assert!((800..1_200).contains(&slow), "it is drawn twice a quarter of the time, but got {slow}");
}

fn full() -> Endpoint {
    builder().handler_queue(0).handle("who", Handler::queued(drop)).bind("127.0.0.1:0").unwrap()
}

#[test]
fn a_call_ends_as_overloaded_if_no_other_member_is_left() {
    let (full, draining) = (full(), server("draining"));
    static REQUESTS: AtomicUsize = AtomicUsize::new(0);
    full.handle(
        "who",
        Handler::queued(drop).permit_if(|_, _, _| {
            REQUESTS.fetch_add(1, SeqCst);
            true
        }),
    );
    draining.drain().wait();
    let [alone, both] =
        [1, 2].map(|count| Service::new(&[full.address(), draining.address()][..count]).unwrap());
    for choice in [alone.any(), both.by_key(key_of(&both, draining.address())).or_next()] {
        let error = who(&caller(), choice).unwrap_err();
        assert!(matches!(error.failure, Failure::NotExecuted(Refusal::Overloaded { .. })), "{error}");
        assert_eq!((error.peer, REQUESTS.swap(0, SeqCst)), (Some(full.address()), 1));
    }
}

#[test]
fn an_overloaded_members_call_moves_once() {
    assert_eq!(who_answers_any(&caller(), &service_of(&[full(), server("free")])), ["free"]);
    let (caller, servers) = (caller(), [full(), full(), full()]);
    let error = who(&caller, service_of(&servers).any()).unwrap_err();
    assert!(matches!(error.failure, Failure::NotExecuted(Refusal::Overloaded { .. })), "{error}");
    eventually("two tries are counted", || caller.stats().counters.calls_not_executed == 2);
}

#[test]
fn a_waiting_call_ends_when_it_is_cancelled_or_its_endpoint_closes() {
    let (caller, server) = (caller(), server("draining"));
    let service = Service::new([server.address()]).unwrap();
    server.drain().wait();
    let [cancelled, closed] = [(); 2].map(|()| caller.call(service.any(), "who", ""));
    eventually("both are refused", || caller.stats().counters.calls_not_executed > 3);
    cancelled.cancel();
    assert_eq!(cancelled.wait().unwrap_err().failure, Failure::NotExecuted(Refusal::Cancelled));
    caller.close();
    assert_eq!(closed.wait().unwrap_err().failure, Failure::NotExecuted(Refusal::Closed));
}

#[test]
fn an_empty_service_and_a_stranger_to_it_are_not_executed() {
    let (caller, service) = (caller(), Service::new(["127.0.0.1:7400"]).unwrap());
    let stranger = who(&caller, service.member("127.0.0.1:7416")).unwrap_err();
    service.set_members([""; 0]).unwrap();
    let [any, by_key] =
        [service.any(), service.by_key("key")].map(|choice| who(&caller, choice).unwrap_err());
    for (error, words) in
        [(stranger, "no member \"127.0.0.1:7416\""), (any, "no members"), (by_key, "no members")]
    {
        assert!(error.outcome() == Outcome::NotExecuted && error.to_string().contains(words), "{error}");
    }
}

#[test]
fn a_role_follows_the_members_and_a_forbidden_call_does_not_move() {
    let (role, other) = (("router", Key::generate()), ("other", Key::generate()));
    let caller =
        Endpoint::builder().keys(Keys::named([other, role.clone()]).unwrap()).bind("127.0.0.1:0").unwrap();
    let servers = ["a", "b"].map(|title| {
        let builder = Endpoint::builder().keys(Keys::named([role.clone()]).unwrap()).allow("router", ["who"]);
        builder.handle_others(Handler::inline(move |_| Ok(title.into()))).bind("127.0.0.1:0").unwrap()
    });
    let service = service_of(&servers[..1]);
    assert!(service.call_as(&caller, "admin").is_err());
    service.call_as(&caller, "router").unwrap();
    assert_eq!(who(&caller, service.any()).unwrap(), "a");
    service.set_members([format!("localhost:{}", servers[1].address().port())]).unwrap();
    assert_eq!(who(&caller, service.any()).unwrap(), "b");

    service.set_members(servers.iter().map(Endpoint::address)).unwrap();
    let error = caller.call(service.any(), "clear", "").wait().unwrap_err();
    assert_eq!(error.failure, Failure::NotExecuted(Refusal::Forbidden));
    eventually("one try is counted", || caller.stats().counters.calls_not_executed == 1);
}

/// A page needs a short round trip and a prompt handler, so on a busy machine it may take some calls.
#[test]
fn a_response_into_a_buffer_comes_as_a_page() {
    let page = Handler::inline(|_| Ok(vec![7; 20_000].into()));
    let server = builder().handle("page", page).bind("127.0.0.1:0").unwrap();
    let service = Service::new([server.address()]).unwrap();
    eventually("a page", || {
        let caller = caller();
        for _ in 0..10 {
            let result = caller.call_into(service.any(), "page", "", vec![0; 20_000]).wait();
            result.into_iter().for_each(|(buffer, length)| assert!(buffer[..length] == [7; 20_000]));
        }
        caller.close();
        caller.stats().counters.pages_received > 0
    });
}
