use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use lanebreak::{Failure, Handler, Key, Keys, Refusal};
use lanebreak_test_support::Stopwatch;
use lanebreak_transfer::EndpointExt;
use rustix::process::Signal;

use crate::support::*;
use crate::transfer_wire::{METHOD, Verb, header};

#[test]
fn sigterm_lets_a_call_that_has_begun_finish_and_refuses_the_next() {
    let site = Site::new();
    // The response takes 0.8 s to leave.
    let (mut server, peer) = site.serve("127.0.0.1:0", "--link-gbps 0.02");
    let client = site.builder().bind("127.0.0.1:0").unwrap();
    let sent = site.write_random("served/file", 2_000_000);
    let offer = client.call(peer, METHOD, header(Verb::Find, &[0; 8], 0, "file")).wait().unwrap();
    let watch = Stopwatch::start();
    let begun = client.call(peer, METHOD, header(Verb::Read, &offer[..8], sent.len(), "file"));
    eventually("the response is on its way", || client.stats().counters.bulk_bytes_received > 0);
    server.signal(Signal::TERM);
    let refusal = std::iter::repeat_with(|| client.ping(peer, "").wait()).find_map(Result::err).unwrap();
    assert_eq!(refusal.failure, Failure::NotExecuted(Refusal::Draining));
    let response = watch.unless_stalled(std::time::Duration::from_millis(500), || begun.wait().unwrap());
    assert!(response.is_none_or(|response| response == sent));
    assert!(server.wait().success());
}

#[test]
fn sighup_rotates_keys_under_load_and_a_bad_file_changes_nothing() {
    let (site, new, stop) = (Site::new(), Key::generate(), AtomicBool::new(false));
    let ((mut server, peer), old) = (site.serve("127.0.0.1:0", ""), &site.key);
    let (client, sent) =
        (site.builder().bind("127.0.0.1:0").unwrap(), site.write_random("served/file", 5_000_000));
    let run_for_a_while = || {
        let enough = client.stats().counters.calls_ok + 500;
        eventually("calls go on", || client.stats().counters.calls_ok > enough);
    };
    let until_stopped = || std::iter::from_fn(|| (!stop.load(SeqCst)).then_some(()));
    thread::scope(|scope| {
        scope.spawn(|| until_stopped().for_each(|()| drop(client.ping(peer, "").wait().unwrap())));
        scope.spawn(|| {
            until_stopped().for_each(|()| assert!(client.pull(peer, "file").wait().unwrap() == sent))
        });
        let rotation = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            for keys in [&[old, &new][..], &[&new, old], &[], &[&new]] {
                site.write_keys(keys);
                server.signal(Signal::HUP);
                server.wait_for(if keys.is_empty() { "keeping the old keys" } else { "keys reloaded" });
                run_for_a_while();
                if let Ok(keys) = fs::read_to_string(site.path("keys")).unwrap().parse::<Keys>() {
                    client.set_keys(keys);
                }
                run_for_a_while();
            }
        }));
        stop.store(true, SeqCst);
        rotation.unwrap();
    });
    let counters = client.stats().counters;
    assert_eq!(
        counters.calls_not_executed + counters.calls_executed + counters.calls_unknown,
        0,
        "{counters:?}"
    );
    let error = site.builder().bind("127.0.0.1:0").unwrap().ping(peer, "").wait().unwrap_err();
    assert_eq!(error.failure, Failure::NotExecuted(Refusal::KeyMismatch));
}

#[test]
fn a_key_that_leaves_the_file_just_after_a_sighup_is_refused() {
    let (site, passing) = (Site::new(), Key::generate());
    let (mut server, peer) = site.serve("127.0.0.1:0", "");
    // Twice, since the endpoint's own look at the file may chance to fall between the two changes.
    for _ in 0..2 {
        site.write_keys(&[&site.key, &passing]);
        server.signal(Signal::HUP);
        server.wait_for("keys reloaded");
        site.write_keys(&[&site.key]);
        eventually("the key is refused", || {
            let holder = site.builder().keys(passing.clone()).bind("127.0.0.1:0").unwrap();
            let failure = holder.ping(peer, "").wait().err().map(|error| error.failure);
            failure == Some(Failure::NotExecuted(Refusal::KeyMismatch))
        });
    }
}

#[test]
fn promtool_accepts_the_metrics_of_a_server_and_of_a_caller() {
    let site = Site::new();
    let mut server = site.start("serve served --listen 127.0.0.1:0 --metrics 127.0.0.1:0");
    let (url, peer) = (server.wait_for("metrics at http://"), server.wait_for("listening on "));
    let client = site.builder().bind("127.0.0.1:0").unwrap();
    let metrics = client.metrics();
    client.push(&peer, "file", vec![0; 3_000_000]).wait().unwrap();
    client.pull(&peer, "absent").wait().unwrap_err();
    client.handle("drop", Handler::inline(|_| Ok("".into())));
    client.call(client.address(), "drop", vec![0; 1_000_000]).wait().unwrap();

    let (mut connection, mut response) =
        (TcpStream::connect(url.trim_end_matches("/metrics")).unwrap(), String::new());
    connection.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    connection.read_to_string(&mut response).unwrap();
    let served = response.split_once("\r\n\r\n").unwrap().1;
    assert_says(
        served,
        r#"lanebreak_method_handler_duration_seconds_bucket{method="lanebreak.transfer",result="ok",le="+Inf"}"#,
    );
    let pages = [served.into(), metrics.to_string()];
    assert_says(&pages[1], r#"lanebreak_handler_duration_seconds_bucket{size="1MiB",result="ok",le="+Inf"}"#);
    let guide = fs::read_to_string(repository().join("docs/deploying.md")).unwrap();
    for name in guide.split('`').filter(|word| word.starts_with("lanebreak_")) {
        assert_says(&pages.concat(), &format!("# TYPE {name} "));
    }
    for page in pages.iter().filter(|_| has_tool("promtool")) {
        fs::write(site.path("page"), page).unwrap();
        expect_exit(
            Command::new("promtool").args(["check", "metrics"]).stdin(File::open(site.path("page")).unwrap()),
            0,
        );
    }
}

#[test]
fn ping_is_answered_by_an_endpoint_with_no_handlers_and_fails_without_one() {
    let site = Site::new();
    let endpoint = site.builder().bind("127.0.0.1:0").unwrap();
    let ping = format!("ping {} --count 3 --interval 1 --bytes 100000", endpoint.address());
    assert_says(&site.run(&ping, 0), "3 of 3 answered");
    assert_says(&expect_exit(site.command(&ping).env("LANEBREAK_LOG", "lanebreak=debug"), 0), "call{peer=");
    endpoint.drain().wait();
    assert_says(&site.run(&ping, 1), "0 of 3 answered");
}

#[test]
fn ping_reaches_an_ipv4_mapped_address() {
    let site = Site::new();
    let endpoint = site.builder().bind("127.0.0.1:0").unwrap();
    let ping = format!("ping [::ffff:127.0.0.1]:{} --count 1", endpoint.address().port());
    assert_says(&site.run(&ping, 0), "1 of 1 answered");
}

#[test]
fn two_rules_in_one_flag_are_refused() {
    let site = Site::new();
    for second_role in [",trainer=", ";trainer=", " trainer=", "\ntrainer=", ",trainer:", ",trainer,"] {
        let rules = format!("--allow=engine=transfer.pull{second_role}transfer.pull,transfer.push");
        let output = site.command("serve no-such-folder").arg(&rules).output().unwrap();
        assert_says(&String::from_utf8_lossy(&output.stderr), "Each role needs its own --allow");
    }
    site.serve(
        "127.0.0.1:0",
        "--allow=a=transfer.pull,lanebreak.doctor --allow=*=/a.B/*,/a.C/Get --allow=b=*",
    );
}
