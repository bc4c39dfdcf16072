//! Who may hold a server's connections, and for how long.

use std::io::{Read, Write};
use std::net::TcpStream;

use lanebreak::Keys;
use lanebreak_test_support::certificates::Authority;
use lanebreak_test_support::forked_child_finishes;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::*;
use crate::falling_back::certified;

#[test]
fn the_connections_of_a_key_that_is_removed_end_and_no_others() {
    in_own_network(|| {
        block(&[ALL_UDP]);
        let (good, bad) = (Key::from([7; 32]), Key::from([8; 32]));
        let server = serving(builder()).keys(Keys::from(good.clone()).also(bad.clone())).tcp(true);
        let server = server.bind(SERVER).unwrap();
        let callers = [&good, &bad].map(|key| builder().keys(key.clone()).bind("127.0.0.3:0").unwrap());
        callers.iter().for_each(assert_served);
        server.set_keys(good);
        eventually(|| by_tcp(&callers[1]) == [false; 2] && gauge(&server, "server") == 2);
        assert_eq!(by_tcp(&callers[0]), [true; 2]);
    });
}

#[test]
fn a_rotation_ends_no_connection_of_a_caller_that_is_in_use() {
    assert_a_rotation_keeps_connections(&[&[ALL_UDP]]);
}

#[test]
fn a_rotation_ends_no_connection_though_the_first_syns_of_its_renewal_are_lost() {
    assert_a_rotation_keeps_connections(&[&[ALL_UDP, "tcp flags == syn"], &[ALL_UDP], &[ALL_UDP]]);
}

/// While the caller has both keys, it calls for a second behind each of the `firewalls`.
fn assert_a_rotation_keeps_connections(firewalls: &[&[&str]]) {
    in_own_network(|| {
        block(&[ALL_UDP]);
        let (server, caller) = pair();
        let mut old = Key::from([7; 32]);
        // A stall of the machine can break a connection by itself, so there are several rotations.
        let keeps_connections = |byte| {
            let new = Key::from([byte; 32]);
            assert_served(&caller);
            let before = callers_ports();
            server.set_keys(Keys::from(old.clone()).also(new.clone()));
            for rules in firewalls {
                block(rules);
                caller.set_keys(Keys::from(new.clone()).also(old.clone()));
                for _ in 0..100 {
                    _ = call(&caller, 100);
                    thread::sleep(Duration::from_millis(10));
                }
            }
            server.set_keys(new.clone());
            caller.set_keys(new.clone());
            old = new;
            assert_served(&caller);
            !before.is_empty() && callers_ports().is_superset(&before)
        };
        assert!((10..15).any(keeps_connections));
    });
}

#[test]
fn a_rotation_ends_no_connection_of_an_idle_caller() {
    in_own_network(|| {
        block(&[ALL_UDP]);
        let (server, caller) = pair();
        let mut old = Key::from([7; 32]);
        let keeps_connections = |byte| {
            let new = Key::from([byte; 32]);
            assert_served(&caller);
            // By then the caller has stopped watching its connections.
            thread::sleep(Duration::from_secs(1));
            let before = callers_ports();
            server.set_keys(Keys::from(old.clone()).also(new.clone()));
            caller.set_keys(Keys::from(new.clone()).also(old.clone()));
            thread::sleep(Duration::from_secs(1));
            server.set_keys(new.clone());
            caller.set_keys(new.clone());
            old = new;
            assert_served(&caller);
            !before.is_empty() && callers_ports().is_superset(&before)
        };
        assert!((10..15).any(keeps_connections));
    });
}

/// The far ends of the server's open connections.
fn callers_ports() -> HashSet<String> {
    let table = std::fs::read_to_string("/proc/thread-self/net/tcp").unwrap();
    let rows = table.lines().map(|row| Vec::from_iter(row.split_whitespace()));
    let (servers_port, established) = (format!(":{:04X}", 7400), "01");
    rows.filter(|row| row[1].ends_with(&servers_port) && row[3] == established)
        .map(|row| row[2].into())
        .collect()
}

#[test]
fn the_connections_of_a_certificate_that_is_revoked_end() {
    in_own_network(|| {
        block(&[ALL_UDP]);
        let ca = Authority::new("root");
        let (ours, theirs) =
            (ca.folder_for("spiffe://example.org/server"), ca.issue(&["spiffe://example.org/worker"]));
        ours.write("ca.crl", ca.crl(&[]));
        let server = serving(certified(&ours)).crl(ours.path("ca.crl")).bind(SERVER).unwrap();
        let files = ca.folder(&theirs);
        let caller = certified(&files).bind(CALLER).unwrap();
        assert_served(&caller);
        ours.write("ca.crl", ca.crl(&[&theirs.serial]));
        eventually(|| gauge(&server, "server") == 0);
    });
}

/// Set in the process of a server that has few descriptors.
const IS_THE_SERVER: &str = "LANEBREAK_TEST_CRAMPED_SERVER";

#[test]
fn one_host_that_has_taken_all_connections_keeps_no_other_out() {
    if std::env::var_os(IS_THE_SERVER).is_some() {
        let _server = serving(builder()).tcp(true).bind(SERVER).unwrap();
        let open = std::fs::read_dir("/proc/self/fd").unwrap().count() as u64;
        // Half of the limit is for connections.
        let limit = Rlimit { current: Some(2 * open + 60), ..getrlimit(Resource::Nofile) };
        setrlimit(Resource::Nofile, limit).unwrap();
        _ = std::io::stdin().read(&mut [0]);
        return;
    }
    in_own_network(|| {
        block(&[ALL_UDP]);
        let mut server = Command::new(std::env::current_exe().unwrap());
        let server = server.args(std::env::args().skip(1)).env(IS_THE_SERVER, "1");
        let mut server = server.stdin(std::process::Stdio::piped()).spawn().unwrap();
        let first = builder().bind("127.0.0.3:0").unwrap();
        eventually(|| call(&first, 100).is_ok());
        // It grows, ten endpoints at a time, until all of those are refused.
        let mut crowd = Vec::new();
        eventually(|| {
            let more = [(); 10].map(|()| builder().bind("127.0.0.3:0").unwrap());
            let pings = more.each_ref().map(|caller| caller.ping(SERVER, ""));
            let refused = pings.into_iter().map(|ping| ping.wait()).filter(Result::is_err).count();
            crowd.extend(more);
            refused == 10
        });
        assert_served(&builder().bind("127.0.0.5:0").unwrap());
        drop(server.stdin.take());
        assert!(server.wait().unwrap().success());
    });
}

#[test]
fn a_child_of_fork_keeps_no_connection_that_is_still_in_its_handshake() {
    in_own_network(|| {
        let _server = builder().tcp(true).bind(SERVER).unwrap();
        let sockets = || {
            let targets =
                std::fs::read_dir("/proc/self/fd").unwrap().flat_map(|it| it.unwrap().path().read_link());
            HashSet::<String>::from_iter(
                targets.map(|it| it.display().to_string()).filter(|it| it.starts_with("socket:")),
            )
        };
        let greeted = || {
            let mut stream = TcpStream::connect(SERVER).unwrap();
            stream.write_all(&[0x21]).and_then(|()| stream.read_exact(&mut [0; 2])).unwrap();
            stream
        };
        // The server's thread makes sockets of its own as it starts, and has started once it has greeted anybody.
        let _first = greeted();
        let before = sockets();
        let _stream = greeted();
        // Of the connection's two ends, the child has only the test's own.
        assert!(forked_child_finishes(|| assert_eq!(sockets().difference(&before).count(), 1)));
    });
}
