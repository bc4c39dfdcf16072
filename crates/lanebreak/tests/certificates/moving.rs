//! Shared keys beside certificates, as while a fleet moves from them.

use lanebreak::{Key, Keys, Service, SharedKeys};

use lanebreak_test_support::expect_failure;

use super::*;

#[test]
fn each_stage_of_a_move_works_with_the_next_in_both_directions() {
    let (key, files) = (Key::generate(), Authority::new("root").folder_for(WORKER));
    let at = |stage| builder(&files).keys(key.clone()).shared_keys(stage).bind("127.0.0.1:0").unwrap();
    let only_key = Endpoint::builder().keys(key.clone()).bind("127.0.0.1:0").unwrap();
    let stages = [only_key, at(SharedKeys::Call), at(SharedKeys::Accept), endpoint(&files)];
    for [earlier, later] in stages.array_windows() {
        for (client, server) in [(earlier, later), (later, earlier), (later, later)] {
            client.ping(server.address(), "").wait().unwrap();
        }
    }
    assert_eq!(who(&stages[1], &stages[2]).unwrap(), "key without role");
    assert_eq!(who(&stages[2], &stages[1]).unwrap(), WORKER);
    stages[3].set_keys(key);
    assert_eq!(who(&stages[0], &stages[3]).unwrap_err().failure, Failure::NotExecuted(Refusal::KeyMismatch));
}

#[test]
fn a_caller_that_names_its_key_with_call_as_works_with_the_next_stage() {
    let files = Authority::new("root").folder_for(WORKER);
    let keys = Keys::named([("weights", Key::generate())]).unwrap();
    let second = builder(&files).keys(keys).shared_keys(SharedKeys::Accept).bind("127.0.0.1:0").unwrap();
    let third = endpoint(&files);
    let _guard = second.call_as("weights", [third.address()]).unwrap();
    expect_failure("bug-call-as-fails-in-the-last-stage-of-a-move", "KeyMismatch", || {
        assert_eq!(who(&second, &third).map_err(|it| it.failure), Ok(WORKER.into()));
    });
}

#[test]
fn failed_tls_never_falls_back_on_a_key_that_both_hold() {
    let (key, other) = (Key::generate(), Authority::new("another").folder_for(TRAINER));
    let keys = Keys::named([("old", key.clone())]).unwrap();
    let with_both =
        |files, stage| builder(files).keys(keys.clone()).shared_keys(stage).bind("127.0.0.1:0").unwrap();
    let files = Authority::new("root").folder_for(WORKER);
    let (server, client) = (with_both(&other, SharedKeys::Accept), with_both(&files, SharedKeys::Accept));
    assert_untrusted(who(&client, &server), "not issued");
    client.set_keys(keys.clone().also(Key::generate()));
    assert_untrusted(who(&client, &server), "not issued");

    let demanding =
        builder(&files).keys(keys.clone()).shared_keys(SharedKeys::Accept).server_identity(TRAINER);
    let error = demanding.bind("127.0.0.1:0").unwrap().call_as("old", [server.address()]).unwrap_err();
    assert!(error.to_string().contains("proves no"), "{error}");

    // Only a role that is asked for by name shows a key, and never against a demand.
    let (service, client) = (Service::new([server.address()]).unwrap(), with_both(&files, SharedKeys::Call));
    service.call_as(&client, "old").unwrap();
    assert_eq!(client.call(service.any(), "who", "").wait().unwrap(), "key old");
    let (name, by_certificate) =
        (format!("localhost:{}", server.address().port()), with_both(&files, SharedKeys::Accept));
    let _guard = by_certificate.call_as("old", [server.address()]).unwrap();
    assert_eq!(by_certificate.call(&name, "who", "").wait().unwrap(), "key old");
    assert_eq!(
        by_certificate.call(Service::new([name]).unwrap().any(), "who", "").wait().unwrap(),
        "key old"
    );
    let demanding = client.with_server_identity(TRAINER).unwrap();
    assert_untrusted(who(&demanding, &server), "not issued");
    assert!(demanding.call(service.any(), "who", "").wait().is_err());
}

#[test]
fn a_key_never_passes_for_an_identity_nor_a_certificate_for_a_role() {
    let (ca, router, late) = (Authority::new("root"), Key::generate(), Key::generate());
    let files = ca.folder_for(TRAINER);
    let server = |keys| {
        builder(&files)
            .keys(keys)
            .shared_keys(SharedKeys::Accept)
            .allow("router", ["who"])
            .allow("a.example", ["who"])
            .bind("127.0.0.1:0")
    };
    let both = Keys::named([("router", router.clone()), ("a.example", late.clone())]).unwrap();
    assert!(server(both.clone()).unwrap_err().to_string().contains("a role with no dot"));
    let server = server(Keys::named([("router", router.clone())]).unwrap()).unwrap();
    server.set_keys(both);
    let with_key = |key| Endpoint::builder().keys(key).bind("127.0.0.1:0").unwrap();
    assert_eq!(who(&with_key(router), &server).unwrap(), "key router");
    assert_eq!(who(&endpoint(&ca.folder_for("a.example")), &server).unwrap(), "a.example");
    for client in [with_key(late), endpoint(&ca.folder_for("router"))] {
        assert_eq!(who(&client, &server).unwrap_err().failure, Failure::NotExecuted(Refusal::Forbidden));
    }
}

#[test]
fn settings_that_contradict_each_other_are_refused() {
    let files = Authority::new("root").folder_for(WORKER);
    let cases = [
        (builder(&files).keys(Key::generate()), "takes no keys"),
        (builder(&files).without_keys(), "takes no keys"),
        (builder(&files).server_identity("a:7400"), "no wildcard or port"),
        (
            builder(&files).keys(Key::generate()).shared_keys(SharedKeys::Call).server_identity(TRAINER),
            "proves no",
        ),
        (Endpoint::builder().keys(Key::generate()).server_identity(TRAINER), "all three"),
        (Endpoint::builder().certificate(files.path("tls.crt")), "all three"),
        (
            Endpoint::builder().keys(Key::generate()).allow(TRAINER, ["*"]),
            "only an endpoint with a certificate",
        ),
    ];
    for (builder, words) in cases {
        let error = builder.bind("127.0.0.1:0").unwrap_err().to_string();
        assert!(error.contains(words), "{error}");
    }
}
