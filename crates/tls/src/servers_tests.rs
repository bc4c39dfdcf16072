use lanebreak_proto::Key;
use lanebreak_test_support::certificates::{Authority, Issued};

use super::*;
use crate::callers::MAX_LIFETIME;
use crate::exchange::Grant;
use crate::files::tests::open;
use crate::trust::End;

#[test]
fn a_closed_port_is_held_against_a_server_only_once_it_has_rejected_a_hello_since() {
    let files = open(&Authority::new("root").folder_for("caller"));
    let (own, peer) = (files.in_use().own.clone(), "127.0.0.1:7400".parse().unwrap());
    let reject = |servers: &Servers| servers.on_reject(peer, &Demand::Any, KeyId::of_hello(1));
    let refuse =
        |servers: &Servers| servers.finish(&servers.take_wishes()[0], &own, Err(Failure::NoListener));

    let servers = Servers::default();
    servers.finish(
        &Wish { peer, not_before: Instant::now(), is_renewal: true },
        &own,
        Err(Failure::NoListener),
    );
    assert_eq!(reject(&servers), Refusal::TlsUnfinished);

    let servers = Servers::default();
    for _ in 0..2 {
        assert_eq!(reject(&servers), Refusal::TlsUnfinished);
        refuse(&servers);
    }
    assert!(matches!(reject(&servers), Refusal::Untrusted(_)));
}

#[test]
fn calls_that_demand_another_name_do_not_replace_the_key_of_the_other_calls() {
    let ca = Authority::new("root");
    let files = open(&ca.folder_for("caller")).in_use();
    let (servers, peer) = (Servers::default(), "127.0.0.1:7400".parse().unwrap());
    let ask_for = |name: &str, found: &Issued, id| {
        servers.on_reject(peer, &Demand::of(name), KeyId::of_hello(1));
        let chain = crate::pem::certificates(found.certificate.as_bytes()).unwrap();
        let (server, grant) =
            (files.trust.verify(&chain, End::Server).unwrap(), Grant { id, lifetime: MAX_LIFETIME });
        let agreed = Agreed { key: Key::generate(), server, grant, granted_after: Instant::now() };
        servers.finish(&servers.take_wishes()[0], &files.own, Ok(agreed));
        servers.find(peer, &Demand::Any).unwrap().id.on_the_wire()
    };
    let (trainer, store) = (ca.issue(&["trainer"]), ca.issue(&["store"]));
    assert_eq!(ask_for("trainer", &trainer, 10), 10);
    assert_eq!(ask_for("store", &trainer, 11), 10);
    assert_eq!(ask_for("store", &store, 12), 12);
}
