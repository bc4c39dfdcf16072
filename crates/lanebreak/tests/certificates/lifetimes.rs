//! Renewal, expiry and revocation, while sessions are open.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::SystemTime;

use super::*;

fn in_seconds(seconds: u64) -> SystemTime {
    SystemTime::now() + Duration::from_secs(seconds)
}

#[test]
fn renewals_at_both_ends_lose_no_call_though_each_certificate_soon_expires() {
    let ca = Authority::new("root");
    let issue = |name| ca.issue_until(&[name], in_seconds(6));
    let files = [TRAINER, WORKER].map(|name| ca.folder(&issue(name)));
    let [server, client] = files.each_ref().map(endpoint);
    under_load(&client, server.address(), || {
        for _ in 0..6 {
            thread::sleep(Duration::from_secs(2));
            files.iter().zip([TRAINER, WORKER]).for_each(|(folder, name)| folder.renew(&issue(name)));
        }
    });
    assert!((3..30).contains(&agreed(&client)), "{}", agreed(&client));
}

#[test]
fn a_server_that_renews_alone_loses_no_call_when_its_old_certificate_expires() {
    let ca = Authority::new("root");
    let (end, client) = (in_seconds(5), endpoint(&ca.folder_for(WORKER)));
    let files = ca.folder(&ca.issue_until(&[TRAINER], end));
    let server = endpoint(&files);
    under_load(&client, server.address(), || {
        files.renew(&ca.issue(&[TRAINER]));
        eventually(|| SystemTime::now() > end + Duration::from_secs(4));
    });
}

#[test]
fn an_expired_certificate_stops_working_in_an_open_session_until_it_is_renewed() {
    for (end, name) in [TRAINER, WORKER].into_iter().enumerate() {
        let (ca, expiry) = (Authority::new("root"), in_seconds(4));
        let files = [TRAINER, WORKER].map(|name| ca.folder_for(name));
        files[end].renew(&ca.issue_until(&[name], expiry));
        let [server, client] = files.each_ref().map(endpoint);
        assert_eq!(who(&client, &server).unwrap(), WORKER);
        eventually(|| is_untrusted(who(&client, &server), "has expired"));
        assert!(SystemTime::now() > expiry - Duration::from_secs(1));
        eventually(|| complaint([&server, &client][end]).contains("has expired"));

        files[end].renew(&ca.issue(&[name]));
        eventually(|| who(&client, &server).is_ok());
    }
}

#[test]
fn a_server_drops_the_key_of_an_expired_caller_by_itself() {
    let pair = Pair::new();
    let client = endpoint(&pair.ca.folder(&pair.ca.issue_until(&[WORKER], in_seconds(3))));
    assert_eq!(who(&client, &pair.server).unwrap(), WORKER);
    eventually(|| pair.server.certificate_summary().unwrap().pair_keys[1] == 0);
    eventually(|| pair.server.stats().sessions == 0);
}

#[test]
fn a_revoked_caller_is_expelled_and_no_other() {
    let pair = Pair::new();
    let (kept, kept_accesses) = std::sync::mpsc::channel();
    pair.server.handle(
        "keep",
        Handler::inline(move |request| Ok(kept.send(request.access().clone()).map(|()| Bytes::new())?)),
    );
    let issued = pair.ca.issue(&[WORKER]);
    let doomed = endpoint(&pair.ca.folder(&issued));
    doomed.call(pair.server.address(), "keep", "").wait().unwrap();
    let access = kept_accesses.recv().unwrap();
    under_load(&pair.client, pair.server.address(), || {
        assert!(!access.is_expelled());
        pair.files[0].write("ca.crl", pair.ca.crl(&[&issued.serial]));
        eventually(|| is_untrusted(who(&doomed, &pair.server), "is revoked in its CRL"));
        assert!(access.is_expelled());
    });
    assert_eq!(agreed(&pair.client), 1);
}

#[test]
fn a_caller_leaves_a_server_whose_certificate_or_issuer_is_revoked() {
    let root = Authority::new("root");
    let below = root.intermediate("below");
    let issued = below.issue(&[TRAINER]);
    let server = endpoint(&below.folder(&issued));
    let below_as_ca = &issued.certificate[issued.certificate.rfind("-----BEGIN").unwrap()..];
    let cases = [
        ("", below.crl(&[&issued.serial])),
        ("", root.crl(&[&below.serial])),
        (below_as_ca, root.crl(&[&below.serial])),
    ];
    for (more_cas, crl) in cases {
        let files = root.folder_for(WORKER);
        files.write("ca.crt", [more_cas, &root.root].concat());
        let client = endpoint(&files);
        assert_eq!(who(&client, &server).unwrap(), WORKER);
        files.write("ca.crl", root.crl(&[]) + &crl);
        eventually(|| is_untrusted(who(&client, &server), "is revoked in our CRL"));
    }
}

#[test]
fn a_crl_of_another_ca_with_the_same_name_revokes_nothing() {
    let (ca, namesake) = (Authority::new("root"), Authority::new("root"));
    let (issued, files) = (ca.issue(&[WORKER]), ca.folder_for(TRAINER));
    files.write("ca.crl", namesake.crl(&[&issued.serial]));
    assert_eq!(who(&endpoint(&ca.folder(&issued)), &endpoint(&files)).unwrap(), WORKER);
}

#[test]
fn a_certificate_can_be_renewed_and_then_revoked_with_no_call_lost() {
    let pair = Pair::new();
    let old = pair.ca.issue(&[WORKER]);
    let files = pair.ca.folder(&old);
    let client = endpoint(&files);
    under_load(&client, pair.server.address(), || {
        files.renew(&pair.ca.issue(&[WORKER]));
        eventually(|| agreed(&client) == 2);
        pair.files[0].write("ca.crl", pair.ca.crl(&[&old.serial]));
        eventually(|| pair.server.certificate_summary().unwrap().pair_keys[1] == 1);
    });
}

#[test]
fn a_ca_is_replaced_with_no_call_lost_and_its_last_holder_is_then_expelled() {
    let (pair, new) = (Pair::new(), Authority::new("new"));
    let laggard = pair.ca.folder_for(WORKER);
    laggard.write("ca.crt", pair.ca.root.clone() + &new.root);
    let laggard = endpoint(&laggard);
    under_load(&pair.client, pair.server.address(), || {
        pair.files.iter().for_each(|it| it.write("ca.crt", pair.ca.root.clone() + &new.root));
        pair.files.iter().zip([TRAINER, WORKER]).for_each(|(it, name)| it.renew(&new.issue(&[name])));
        eventually(|| agreed(&pair.client) >= 2);
        assert_eq!(who(&laggard, &pair.server).unwrap(), WORKER);
        pair.files.iter().for_each(|it| it.write("ca.crt", &new.root));
        eventually(|| is_untrusted(who(&laggard, &pair.server), "not issued by a CA in its"));
    });
}

#[test]
fn a_quiet_pair_keeps_its_key_and_its_session() {
    let pair = Pair::new();
    for _ in 0..3 {
        assert_eq!(pair.who().unwrap(), WORKER);
        thread::sleep(Duration::from_secs(1));
    }
    assert_eq!((agreed(&pair.client), pair.server.stats().counters.sessions_opened), (1, 1));
}

fn admin_page(server: &Endpoint, page: &str) -> String {
    let (mut stream, mut response) =
        (TcpStream::connect(server.admin_address().unwrap()).unwrap(), String::new());
    stream.write_all(format!("GET {page} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
    stream.read_to_string(&mut response).map(|_| response).unwrap()
}

#[test]
fn an_expired_certificate_makes_a_server_unready_from_the_second_stage_of_a_move() {
    use lanebreak::{Key, SharedKeys};
    let ca = Authority::new("root");
    let files = ca.folder(&ca.issue_until(&[TRAINER], SystemTime::now() - Duration::from_secs(60)));
    for (stage, status) in [(SharedKeys::Call, " 200 "), (SharedKeys::Accept, " 503 ")] {
        let builder = builder(&files).keys(Key::generate()).shared_keys(stage);
        let server = builder.admin(([127, 0, 0, 1], 0).into()).bind("127.0.0.1:0").unwrap();
        assert!(admin_page(&server, "/readyz").contains(status), "{stage:?}");
    }
}

#[test]
fn the_admin_port_has_the_guides_metrics_and_is_unready_while_the_certificate_has_expired() {
    let ca = Authority::new("root");
    let files = ca.folder(&ca.issue_until(&[TRAINER], SystemTime::now() - Duration::from_secs(60)));
    let server = builder(&files).admin(([127, 0, 0, 1], 0).into()).bind("127.0.0.1:0").unwrap();
    let get = |page| admin_page(&server, page);
    let (metrics, guide) = (get("/metrics"), include_str!("../../../../docs/certificates.md"));
    for name in guide.split('`').filter(|word| word.starts_with("lanebreak_")) {
        assert!(metrics.contains(&format!("# TYPE {name} ")), "{name}");
    }
    assert!(metrics.contains("lanebreak_certificate_trouble 1\n") && get("/readyz").contains(" 503 "));
    files.renew(&ca.issue(&[TRAINER]));
    eventually(|| {
        get("/readyz").contains(" 200 ") && get("/metrics").contains("lanebreak_certificate_trouble 0\n")
    });
}

#[test]
fn a_revoked_ca_takes_those_below_it_out_of_the_ca_file() {
    let root = Authority::new("root");
    let upper = root.intermediate("upper");
    let lower = upper.intermediate("lower");
    let (issued, files) = (lower.issue(&[WORKER]), root.folder_for(TRAINER));
    let (_, issuers) = issued.certificate.split_once("-----END CERTIFICATE-----").unwrap();
    files.write("ca.crt", [issuers, &root.root].concat());
    let (server, client) = (endpoint(&files), endpoint(&lower.folder(&issued)));
    assert_eq!(who(&client, &server).unwrap(), WORKER);
    files.write("ca.crl", root.crl(&[&upper.serial]));
    eventually(|| is_untrusted(who(&client, &server), "is revoked"));
}

#[test]
fn an_endpoint_knows_when_its_issuer_ends_and_begins() {
    let (root, end) = (Authority::new("root"), in_seconds(3));
    let brief = root.intermediate_with("brief", |it| it.not_after = end.into());
    let files = brief.folder_for(TRAINER);
    let server = endpoint(&files);
    let expires_at = || server.certificate_summary().unwrap().expires_at;
    assert!(expires_at() <= end);
    eventually(|| complaint(&server).contains("has expired"));
    assert!(expires_at() <= end);

    files.renew(&root.issue(&[TRAINER]));
    eventually(|| complaint(&server).is_empty());
    files.renew(&root.intermediate_with("early", |it| it.not_before = in_seconds(3).into()).issue(&["new"]));
    eventually(|| server.certificate_summary().unwrap().identity.unwrap() == "new");
}

#[test]
fn a_renewal_may_drop_only_a_usage_that_the_endpoint_does_without() {
    use lanebreak_test_support::certificates::rcgen::ExtendedKeyUsagePurpose::ServerAuth;
    let pair = Pair::new();
    assert_eq!(pair.who().unwrap(), WORKER);
    let only_to_serve = pair.ca.issue_with(&["new"], |it| it.extended_key_usages = vec![ServerAuth]);
    pair.files.iter().for_each(|files| files.renew(&only_to_serve));
    eventually(|| pair.server.certificate_summary().unwrap().identity.unwrap() == "new");
    eventually(|| complaint(&pair.client).contains("without clientAuth"));
    assert_eq!(pair.who().unwrap(), WORKER);
}

/// Whatever a lane spares a quiet pair with a shared key (P221), it must spare one with certificates.
#[test]
fn quiet_calls_to_many_peers_take_no_more_packets_than_with_a_key() {
    lanebreak_test_support::in_own_network(|| {
        let files = Authority::new("root").folder_for(WORKER);
        let with_key = || Endpoint::builder().keys(lanebreak::Key::from([7; 32]));
        let packets_a_call = |builder: &dyn Fn() -> Builder| {
            let (server, client) =
                (builder().bind("0.0.0.0:0").unwrap(), builder().bind("127.0.0.1:0").unwrap());
            let echo = Handler::inline(|request| Ok(request.body().clone()));
            server.handle("echo", echo);
            let packets =
                || [&server, &client].map(|it| it.stats().counters.packets_sent).iter().sum::<u64>();
            let round = |client: &Endpoint| {
                let before = packets();
                for nth in 0..300 {
                    let peer = SocketAddr::from((
                        std::net::Ipv4Addr::from_bits(0x7f01_0001 + nth),
                        server.address().port(),
                    ));
                    client.call(peer, "echo", "hello").wait().unwrap();
                }
                thread::sleep(Duration::from_millis(1_500));
                (packets() - before) as f64 / 300.0
            };
            round(&client);
            // A busy machine adds retries to some rounds.
            round(&client).min(round(&client))
        };
        let (by_key, by_certificate) = (packets_a_call(&with_key), packets_a_call(&|| builder(&files)));
        println!("packets for a quiet call: {by_key:?} with a key, {by_certificate:?} with certificates");
        assert!(by_certificate <= by_key + 0.5, "{by_key} {by_certificate}");
        let declared = packets_a_call(&|| builder(&files).idempotent(["echo"]));
        assert!(declared <= 2.5, "a declared call takes {declared} packets");
    });
}
