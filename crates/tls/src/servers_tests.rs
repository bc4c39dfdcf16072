use lanebreak_test_support::certificates::Authority;

use super::*;
use crate::files::{Files, Paths};

#[test]
fn a_closed_port_is_held_against_a_server_only_once_it_has_rejected_a_hello_since() {
    let folder = Authority::new("root").folder_for("caller");
    let [certificate, private_key, ca] = ["tls.crt", "tls.key", "ca.crt"].map(|name| folder.path(name));
    let files =
        Files::open(Paths { certificate, private_key, ca, crl: None }, |path| std::fs::read(path)).unwrap();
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
