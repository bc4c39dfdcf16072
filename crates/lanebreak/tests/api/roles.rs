//! Named keys, the policy, and a key for each peer.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use lanebreak::{BindError, Builder, Bytes, CallError, Endpoint, Failure, Handler, Key, Keys, Refusal};

use crate::{bind, eventually, payload};

fn key(number: u8) -> Key {
    Key::from([number; 32])
}

fn named(keys: &[(&str, u8)]) -> Keys {
    Keys::named(keys.iter().map(|&(role, number)| (role, key(number)))).unwrap()
}

fn caller(keys: impl Into<Keys>) -> Endpoint {
    bind(Endpoint::builder().keys(keys))
}

/// Answers every method with the caller's role, and counts the calls that ran.
fn teller(keys: Keys) -> (Builder, Arc<AtomicUsize>) {
    let runs = Arc::new(AtomicUsize::new(0));
    let counted = runs.clone();
    let tell = Handler::inline(move |request| {
        counted.fetch_add(1, SeqCst);
        Ok(request.role().unwrap_or("nobody").to_owned().into())
    });
    (Endpoint::builder().keys(keys).handle_others(tell), runs)
}

fn refusal<T: std::fmt::Debug>(result: Result<T, CallError>) -> Refusal {
    match result.unwrap_err().failure {
        Failure::NotExecuted(refusal) => refusal,
        other => panic!("{other}"),
    }
}

fn role_at(server: &Endpoint, client: &Endpoint) -> Result<Bytes, CallError> {
    client.call(server.address(), "get", "").wait()
}

#[test]
fn a_handler_sees_the_role_that_its_own_keys_give_and_not_the_callers_claim() {
    let server = bind(teller(named(&[("router", 1), ("admin", 2)]).also(key(3))).0);
    assert_eq!(role_at(&server, &caller(key(2))).unwrap(), "admin");
    assert_eq!(role_at(&server, &caller(named(&[("admin", 1)]))).unwrap(), "router");
    assert_eq!(role_at(&server, &caller(key(3))).unwrap(), "nobody");
}

#[test]
fn a_policy_denies_the_rest_however_a_call_is_made() {
    let (builder, runs) = teller(named(&[("router", 1), ("admin", 2), ("guest", 4)]).also(key(3)));
    let envelopes = ["get", "lanebreak.metadata", "lanebreak.stream"];
    let server = bind(builder.allow("router", envelopes).allow("admin", ["*"]).allow("*", ["version"]));
    let (router, peer) = (caller(key(1)), server.address());
    for client in [router.clone(), router.with_metadata("trace"), caller(key(3)), caller(key(4))] {
        for bytes in [0, 5_000, 3 << 20] {
            assert_eq!(refusal(client.call(peer, "clear", payload(bytes)).wait()), Refusal::Forbidden);
            assert_eq!(refusal(client.send(peer, "clear", payload(bytes)).wait()), Refusal::Forbidden);
        }
        assert_eq!(client.ping(peer, "there?").wait().unwrap(), "there?");
        assert_eq!(refusal(client.call(peer, "lanebreak.watch", "").wait()), Refusal::Forbidden);
    }
    assert_eq!(refusal(role_at(&server, &caller(key(4)))), Refusal::Forbidden);
    assert_eq!(runs.load(SeqCst), 0);
    assert_eq!(router.with_metadata("trace").call(peer, "get", payload(3 << 20)).wait().unwrap(), "router");
    assert_eq!(caller(key(2)).call(peer, "clear", "").wait().unwrap(), "admin");
    assert_eq!(caller(key(3)).call(peer, "version", "").wait().unwrap(), "nobody");
}

#[test]
fn a_handlers_own_judgement_replaces_its_methods_and_forbids_if_it_panics() {
    let handler = Handler::inline(|_| Ok("ran".into()))
        .permit_if(|access, _, body| access.allows(["read", "write"][usize::from(body[0])]));
    let builder = Endpoint::builder().keys(named(&[("reader", 1)])).handle("table", handler);
    let server = bind(builder.allow("reader", ["read"]));
    let call = |verb: u8| caller(key(1)).call(server.address(), "table", vec![verb]).wait();
    assert_eq!(refusal(call(1)), Refusal::Forbidden);
    assert_eq!(refusal(call(2)), Refusal::Forbidden);
    assert_eq!(call(0).unwrap(), "ran");
}

#[test]
fn a_rule_that_could_never_match_is_refused_at_the_start() {
    let secret = key(1).to_hex();
    for (role, method) in [("two words", "get"), ("", "get"), (&*secret, "get"), ("a", "kv.*"), ("a", "")] {
        let error = Endpoint::builder().keys(key(1)).allow(role, [method]).bind("127.0.0.1:0").unwrap_err();
        assert!(
            error.to_string().starts_with("cannot allow") && !error.to_string().contains(&secret),
            "{error}"
        );
    }
}

#[test]
fn an_open_session_follows_its_keys_name_and_ends_with_its_key() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let write = |lines: &[(&str, u8)]| {
        let lines = lines.iter().map(|&(role, number)| format!("{role} {}\n", key(number).to_hex()));
        std::fs::write(file.path(), String::from_iter(lines)).unwrap()
    };
    write(&[("admin", 2), ("", 1)]);
    let server = bind(teller(Keys::none()).0.key_file(file.path()));
    let (client, admin) = (caller(key(1)), caller(key(2)));
    assert_eq!(role_at(&server, &client).unwrap(), "nobody");
    write(&[("admin", 2), ("router", 1)]);
    eventually("the key has its name", || role_at(&server, &client).unwrap() == "router");
    assert_eq!(server.stats().counters.sessions_forgotten, 0);
    assert!(server.metrics().to_string().contains(r#"role="router""#));
    write(&[("admin", 2)]);
    eventually("the metric loses the key", || !server.metrics().to_string().contains(r#"role="router""#));
    assert!(role_at(&server, &client).is_err());
    assert_eq!(refusal(role_at(&server, &client)), Refusal::KeyMismatch);
    assert_eq!(role_at(&server, &admin).unwrap(), "admin");
}

#[test]
fn a_caller_shows_each_server_its_own_key() {
    let kv = bind(teller(named(&[("router", 1)])).0);
    let weights = bind(teller(named(&[("puller", 2)])).0);
    let client = caller(named(&[("kv", 1), ("weights", 2)]));
    let _guard = client.call_as("weights", [weights.address()]).unwrap();
    let step = client.step([(kv.address(), "get", ""), (weights.address(), "get", "")]).wait();
    assert_eq!(Vec::from_iter(step.into_iter().map(Result::unwrap)), ["router", "puller"]);
    assert!(matches!(client.call_as("other", []), Err(BindError::NoSuchRole(_))));
}

#[test]
fn the_newest_guard_counts_and_a_role_never_falls_back_on_another_key() {
    let keys = named(&[("a", 1), ("b", 2), ("c", 3), ("b", 4)]);
    let (server, client) = (bind(teller(keys.clone()).0), caller(keys));
    assert_eq!(role_at(&server, &client).unwrap(), "a");
    let as_b = client.call_as("b", [server.address()]).unwrap();
    let as_c = client.call_as("c", [server.address()]).unwrap();
    assert_eq!(role_at(&server, &client).unwrap(), "c");
    drop(as_c);
    assert_eq!(role_at(&server, &client).unwrap(), "b");
    client.set_keys(named(&[("a", 1), ("b", 4)]));
    assert_eq!(role_at(&server, &client).unwrap(), "b");
    client.set_keys(named(&[("a", 1)]));
    let hasty = client.with_timeout(Duration::from_millis(500));
    assert_eq!(refusal(role_at(&server, &hasty)), Refusal::KeyMismatch);
    drop(as_b);
    assert_eq!(role_at(&server, &client).unwrap(), "a");
}

#[test]
fn a_key_file_reads_the_same_however_an_editor_saved_it() {
    let (one, two) = (key(0xa1).to_hex(), key(0xb2).to_hex());
    let clean = named(&[("router", 0xa1)]).also(key(0xb2));
    for text in [
        format!("router {one}\n{two}"),
        format!("router {one} # old\r{two}\r"),
        format!("\u{feff}router\t{}\r\n\r\n  {two}  # until Friday\r\n{two}\r\n", one.to_uppercase()),
        format!("# role key\nrouter\u{a0}{one}\n\u{feff}{two}\n"),
    ] {
        assert_eq!(text.parse::<Keys>().unwrap().fingerprints(), clean.fingerprints(), "{text:?}");
    }
}

#[test]
fn a_bad_line_of_keys_is_named_by_its_number_and_never_quoted() {
    let (one, two) = (key(0xa1).to_hex(), key(0xb2).to_hex());
    for (line, advice) in [
        (format!("b {one}"), "a key of its own"),
        (one.clone(), "a key of its own"),
        (format!("{two} b"), "stands before its key"),
        (format!("b: {two}"), "stands before its key"),
        (format!("b c {two}"), "stands before its key"),
        (format!("b {}", &two[1..]), "64 hexadecimal digits"),
    ] {
        let error = format!("a {one}\n\n{line}").parse::<Keys>().unwrap_err().to_string();
        assert!(error.starts_with("line 3: ") && error.contains(advice), "{error}");
        assert!(!error.contains("a1a1") && !error.contains("b2b2"), "{error}");
    }
}

#[test]
fn a_forbidden_long_request_is_refused_by_its_head_though_it_has_metadata_or_a_handlers_own_rule() {
    let store = Handler::inline(|_| Ok("ran".into())).permit_caller_if(|access, _| access.allows("write"));
    let server = bind(
        teller(named(&[("guest", 1), ("writer", 2)])).0.handle("store", store).allow("writer", ["write"]),
    );
    let (guest, request) = (caller(key(1)), Bytes::from(vec![0; 64 << 20]));
    for (client, method) in [(guest.with_metadata("trace"), "get"), (guest.clone(), "store")] {
        assert_eq!(
            refusal(client.call(server.address(), method, request.clone()).wait()),
            Refusal::Forbidden
        );
        let received = server.stats().counters.bulk_bytes_received;
        assert!(received < 32 << 20, "{received} bytes of {method} were received");
    }
    assert_eq!(
        caller(key(2))
            .with_metadata("trace")
            .call(server.address(), "store", payload(1 << 20))
            .wait()
            .unwrap(),
        "ran"
    );
}
