//! Who is let in, who is believed, and what each is told.

use std::net::{TcpListener, UdpSocket};
use std::time::SystemTime;

use lanebreak::{BindError, Key, Service};
use lanebreak_test_support::certificates::rcgen::ExtendedKeyUsagePurpose;

use super::*;

#[test]
fn a_handler_sees_its_callers_identity_after_one_handshake() {
    let pair = Pair::new();
    for _ in 0..100 {
        assert_eq!(pair.who().unwrap(), WORKER);
    }
    let demanding = pair.client.with_server_identity(TRAINER).unwrap();
    assert_eq!(who(&demanding, &pair.server).unwrap(), WORKER);
    assert_eq!(agreed(&pair.client), 1);
    assert_eq!(who(&pair.server, &pair.client).unwrap(), TRAINER);
}

#[test]
fn an_identity_is_the_one_spiffe_id_or_else_the_first_dns_name() {
    let pair = Pair::new();
    let cases: [(&[&str], &str); 4] = [
        (&["a.example", WORKER], WORKER),
        (&["B.Example", "a.example"], "b.example"),
        (&[TRAINER, WORKER, "a.example"], "a.example"),
        (&["https://example.org/trainer", "a.example"], "a.example"),
    ];
    for (names, identity) in cases {
        assert_eq!(who(&endpoint(&pair.ca.folder(&pair.ca.issue(names))), &pair.server).unwrap(), identity);
    }
}

#[test]
fn a_dns_name_that_spells_a_spiffe_id_is_no_identity() {
    use lanebreak_test_support::certificates::rcgen::SanType;
    let pair = Pair::new();
    let forged = pair
        .ca
        .issue_with(&[], |it| it.subject_alt_names = vec![SanType::DnsName(TRAINER.try_into().unwrap())]);
    assert!(who(&endpoint(&pair.ca.folder(&forged)), &pair.server).is_err());
}

#[test]
fn a_worker_cannot_pose_as_its_trainer() {
    let ca = Authority::new("root");
    let [trainer, worker] = [TRAINER, WORKER].map(|name| ca.folder_for(name));
    let server = builder(&worker).allow(TRAINER, ["who"]).bind("127.0.0.1:0").unwrap();
    assert_eq!(who(&endpoint(&trainer), &server).unwrap(), TRAINER);
    let client = endpoint(&worker);
    assert_eq!(who(&client, &server).unwrap_err().failure, Failure::NotExecuted(Refusal::Forbidden));

    // It has a key for that server by now, which must not serve a call that demands another.
    let complaint = format!("is for {WORKER}, and not for {TRAINER}");
    assert_untrusted(who(&client.with_server_identity(TRAINER).unwrap(), &server), &complaint);
    let demanding = builder(&trainer).server_identity(TRAINER).bind("127.0.0.1:0").unwrap();
    assert_untrusted(who(&demanding, &server), &complaint);
}

#[test]
fn a_hedged_call_demands_the_identity_of_both_servers() {
    use lanebreak::ToPeer;
    let pair = Pair::new();
    let (impostor, nobody) = (endpoint(&pair.files[1]), UdpSocket::bind("127.0.0.1:0").unwrap());
    let client = pair.client.with_server_identity(TRAINER).unwrap();
    assert_eq!(client.call(impostor.address().or(pair.server.address()), "who", "").wait().unwrap(), WORKER);
    assert!(client.call(nobody.local_addr().unwrap().or(impostor.address()), "who", "").wait().is_err());
    assert_eq!(impostor.stats().counters.sessions_opened, 0);
}

#[test]
fn a_policy_names_any_dns_name_of_a_certificate() {
    let ca = Authority::new("root");
    let (server, client) =
        (ca.folder_for(TRAINER), ca.folder(&ca.issue(&[WORKER, "worker.jobs.svc", "worker"])));
    for (rule, is_allowed) in [("Worker.jobs.svc", true), ("worker", true), ("jobs.svc", false), ("*", true)]
    {
        let server = builder(&server).allow(rule, ["who"]).bind("127.0.0.1:0").unwrap();
        assert_eq!(who(&endpoint(&client), &server).is_ok(), is_allowed, "{rule}");
    }
    let error = builder(&server).allow("spiffe://example.org/*", ["who"]).bind("127.0.0.1:0").unwrap_err();
    assert!(error.to_string().contains("no wildcard"), "{error}");
}

#[test]
fn a_call_by_name_checks_that_name() {
    let pair = Pair::new();
    let named = endpoint(&pair.ca.folder_for("localhost"));
    let name = |server: &Endpoint| format!("localhost:{}", server.address().port());
    let (client, quick) = (&pair.client, pair.client.fail_fast());
    assert_eq!(client.call(name(&named), "who", "").wait().unwrap(), WORKER);
    assert_eq!(client.call(Service::new([name(&named)]).unwrap().any(), "who", "").wait().unwrap(), WORKER);

    assert_eq!(pair.who().unwrap(), WORKER);
    assert_untrusted(client.call(name(&pair.server), "who", "").wait(), "not for localhost");
    assert_untrusted(client.step([(name(&pair.server), "who", "")]).wait().remove(0), "not for localhost");
    for service in [Service::new([name(&pair.server)]), Service::dns(&name(&pair.server))] {
        assert!(quick.call(service.unwrap().any(), "who", "").wait().is_err());
    }
    // A demand takes the name's place.
    let demanding = client.with_server_identity(TRAINER).unwrap();
    assert_eq!(demanding.call(name(&pair.server), "who", "").wait().unwrap(), WORKER);
}

#[test]
fn each_bad_certificate_is_refused_with_its_reason_at_either_end() {
    let pair = Pair::new();
    let (ca, hour) = (&pair.ca, Duration::from_secs(3_600));
    let usage = |only| ca.issue_with(&[WORKER], |it| it.extended_key_usages = vec![only]);
    let cases = [
        (Authority::new("another").issue(&[WORKER]), "not issued by a CA"),
        (Authority::new("root").issue(&[WORKER]), "not issued by a CA"),
        (ca.issue_until(&[WORKER], SystemTime::now() - hour), "has expired"),
        (ca.issue_with(&[WORKER], |it| it.not_before = (SystemTime::now() + hour).into()), "not valid yet"),
        (ca.issue(&[]), "subject alternative name"),
        (usage(ExtendedKeyUsagePurpose::CodeSigning), "extended key usage"),
    ];
    for (issued, words) in cases {
        let bad = endpoint(&ca.folder(&issued));
        for (result, whose) in
            [(who(&bad, &pair.server), "refuses our"), (who(&pair.client, &bad), "the peer's")]
        {
            assert_untrusted(result.clone(), words);
            assert_untrusted(result, whose);
        }
    }
    let only_calls = endpoint(&ca.folder(&usage(ExtendedKeyUsagePurpose::ClientAuth)));
    assert_eq!(who(&only_calls, &pair.server).unwrap(), WORKER);
    assert_untrusted(who(&pair.client, &only_calls), "without serverAuth");
}

#[test]
fn an_endpoint_without_a_certificate_is_refused_and_has_no_tcp_port() {
    let pair = Pair::new();
    for builder in [Endpoint::builder().keys(Key::generate()), Endpoint::builder().without_keys()] {
        // No other test uses this address, so nothing else can have the port on TCP.
        let plain = builder.bind("127.76.0.1:0").unwrap();
        assert_eq!(
            who(&plain, &pair.server).unwrap_err().failure,
            Failure::NotExecuted(Refusal::KeyMismatch)
        );
        assert_untrusted(who(&pair.client, &plain), "give it a certificate");
        assert!(plain.with_server_identity(TRAINER).is_err());
    }
}

#[test]
fn a_dead_peer_draws_no_tls_and_without_the_fallback_no_connection() {
    let pair = Pair::new();
    let listener = TcpListener::bind("127.76.0.2:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let call = |client: &Endpoint| {
        let error = client.ping(listener.local_addr().unwrap(), "").wait().unwrap_err();
        assert_eq!(error.failure, Failure::NotExecuted(Refusal::Unreachable));
    };
    call(&builder(&pair.files[1]).tcp_fallback(false).bind("127.0.0.1:0").unwrap());
    assert!(listener.accept().is_err());

    call(&pair.client);
    pair.client.close();
    for (connection, _) in std::iter::from_fn(|| listener.accept().ok()) {
        let mut first = [0];
        assert!(connection.peek(&mut first).is_err() || first != [22]);
    }
}

#[test]
fn a_restart_costs_no_call_a_second_later_and_frees_the_tcp_port() {
    let Pair { files, client, .. } = Pair::new();
    let mut server = builder(&files[0]).bind("127.76.0.3:0").unwrap();
    let address = server.address();
    for restarts in 1..=3 {
        assert_eq!(who(&client, &server).unwrap(), WORKER);
        assert_eq!(agreed(&client), restarts);
        server.close();
        server = builder(&files[0]).bind(address).unwrap();
        thread::sleep(Duration::from_secs(1));
    }
}

#[test]
fn a_stale_address_is_asked_again_once_the_right_server_has_it() {
    let Pair { files, client, .. } = Pair::new();
    let (client, wrong) =
        (client.with_server_identity(TRAINER).unwrap(), builder(&files[1]).bind("127.76.0.4:0").unwrap());
    assert_untrusted(who(&client, &wrong), "and not for");
    wrong.close();
    let right = builder(&files[0]).bind(wrong.address()).unwrap();
    thread::sleep(Duration::from_secs(1));
    assert_eq!(who(&client, &right).unwrap(), WORKER);
}

#[test]
fn a_taken_tcp_port_is_named() {
    let (taken, files) =
        (TcpListener::bind("127.76.0.5:0").unwrap(), Authority::new("root").folder_for(TRAINER));
    assert!(matches!(builder(&files).bind(taken.local_addr().unwrap()), Err(BindError::Tcp { .. })));
}

#[tokio::test]
async fn an_endpoint_starts_and_closes_within_a_runtime_and_on_a_wildcard() {
    let files = Authority::new("root").folder_for(WORKER);
    let both = builder(&files).bind("0.0.0.0:0").unwrap();
    assert_eq!(both.call(both.address(), "who", "").await.unwrap(), WORKER);
}

/// Thousands of such callers wait for a server that has restarted, which must read all that they send.
#[test]
fn a_caller_that_waits_for_tls_sends_few_hellos() {
    let (pair, stalled) = (Pair::new(), TcpListener::bind("127.76.0.6:0").unwrap());
    let server = Endpoint::builder().keys(Key::generate()).bind(stalled.local_addr().unwrap()).unwrap();
    assert_eq!(who(&pair.client, &server).unwrap_err().failure, Failure::NotExecuted(Refusal::TlsUnfinished));
    let hellos = pair.client.stats().counters.hellos_sent;
    assert!(hellos <= 8, "{hellos}");
}

#[test]
fn calls_that_go_on_by_address_keep_checking_the_name_of_a_member_that_has_left() {
    let pair = Pair::new();
    let name = format!("localhost:{}", pair.server.address().port());
    let service = Service::new([&name]).unwrap();
    service.set_members(["127.0.0.1:9"]).unwrap();
    let going_on = pair.client.in_role_at(service.member(&name), pair.server.address());
    assert_untrusted(who(&going_on, &pair.server), "not for localhost");
}

#[test]
fn tls_passes_a_hop_that_drops_large_packets_in_silence() {
    lanebreak_test_support::in_own_network(|| {
        let rules = "add table ip hop; add chain ip hop in { type filter hook input priority 0; }; add rule ip hop in ip length > 1000 drop";
        // With offloads, the hop would see many segments as one.
        let script = format!("ip link set lo gso_max_segs 1 && nft '{rules}'");
        if !std::process::Command::new("sh").args(["-c", &script]).status().unwrap().success() {
            return lanebreak_test_support::skip("it needs nft");
        }
        assert_eq!(Pair::new().who().unwrap(), WORKER);
    });
}
