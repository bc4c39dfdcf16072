use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use lanebreak_test_support::certificates::{Authority, Folder};

use super::*;

/// Each rule, with the lanes that it blocks.
const BLOCKS: [(&str, [bool; 2]); 6] = [
    (ALL_UDP, [true, true]),
    ("udp dport 7400", [true, false]),
    ("udp sport 7400", [true, false]),
    ("udp dport 7401", [false, true]),
    ("udp sport 7401", [false, true]),
    ("ip daddr 127.0.0.3 meta l4proto udp", [true, true]),
];

#[test]
fn a_first_call_falls_back_in_just_the_lane_that_is_blocked() {
    in_own_network(|| {
        for (rule, lanes) in BLOCKS {
            block(&[rule]);
            let (server, caller) = pair();
            assert_served(&caller);
            let count = lanes.into_iter().filter(|&it| it).count();
            assert_eq!(
                (by_tcp(&caller), gauge(&caller, "caller"), gauge(&server, "server")),
                (lanes, count, count),
                "{rule}"
            );
            assert_eq!(caller.call(SERVER, "peer", "").wait().unwrap(), CALLER);
            assert_eq!(caller.stats().counters.sessions_lost, 0);
        }
    });
}

#[test]
fn a_session_goes_to_tcp_and_back_under_load_and_no_call_runs_twice() {
    in_own_network(|| {
        let ((server, caller), is_over) = (pair(), AtomicBool::new(false));
        thread::scope(|scope| {
            for bytes in SIZES {
                let (caller, is_over) = (&caller, &is_over);
                scope.spawn(move || {
                    while !is_over.load(Relaxed) {
                        _ = (call(caller, bytes), thread::sleep(Duration::from_millis(2)));
                    }
                });
            }
            let changes = scope.spawn(|| {
                for (rule, lanes) in BLOCKS {
                    block(&[rule]);
                    eventually(|| by_tcp(&caller) == lanes);
                    assert_served(&caller);
                    block(&[]);
                    eventually(|| by_tcp(&caller) == [false; 2] && gauge(&server, "server") == 0);
                    assert_served(&caller);
                }
            });
            let result = changes.join();
            is_over.store(true, Relaxed);
            result.unwrap();
        });
        assert_eq!(caller.stats().counters.sessions_lost, 0);
    });
}

#[test]
fn pages_go_by_a_connection_of_their_own() {
    in_own_network(|| {
        block(&[ALL_UDP]);
        let (_server, caller) = pair();
        let pages = || caller.stats().counters.pages_received;
        eventually(|| caller.call(SERVER, "page", "").wait().is_ok() && pages() > 0);
        // The bytes that each of the server's connections has sent, which the kernel counts.
        let sent = || {
            let listing = Command::new("ss").args(["-tinH", "sport", "=", ":7400"]).output().unwrap().stdout;
            let listing = String::from_utf8(listing).unwrap();
            let counts =
                listing.split_whitespace().filter_map(|word| word.strip_prefix("bytes_sent:")?.parse().ok());
            Vec::<u64>::from_iter(counts)
        };
        let before = pages();
        eventually(|| caller.call(SERVER, "page", "").wait().is_ok() && pages() > before + 500);
        let of_pages = sent().into_iter().max().unwrap();
        assert!(of_pages > 50_000_000);
        (0..2_000).for_each(|_| _ = call(&caller, 2_000));
        assert!(sent().contains(&of_pages));
    });
}

/// The caller's ports in its established connections.
fn ports() -> Vec<String> {
    let listing = Command::new("ss").args(["-tnH", "dport", "=", ":7400"]).output().unwrap().stdout;
    let listing = String::from_utf8(listing).unwrap();
    let open = listing.lines().filter(|line| line.starts_with("ESTAB"));
    open.filter_map(|line| Some(line.split_once("127.0.0.3:")?.1.split_once(' ')?.0.to_owned())).collect()
}

/// Makes short calls. If the caller then has two connections, returns its port in the one that has not carried them.
fn port_for_pages(caller: &Endpoint) -> Option<String> {
    (0..100).try_for_each(|_| call(caller, 1_000)).ok()?;
    let listing = Command::new("ss").args(["-tinHO", "dport", "=", ":7400"]).output().unwrap().stdout;
    let listing = String::from_utf8(listing).unwrap();
    let sent_from = |line: &str| {
        let after = |label| line.split_once(label)?.1.split_whitespace().next();
        Some((after("bytes_sent:")?.parse::<u64>().ok()?, after("127.0.0.3:")?.to_owned()))
    };
    let open = Vec::from_iter(listing.lines().filter(|line| line.starts_with("ESTAB")).filter_map(sent_from));
    (open.len() == 2).then(|| open.into_iter().min())?.map(|(_, port)| port)
}

/// The server's end of a connection, as the kernel counts it.
struct ServersSocket {
    callers_port: String,
    bytes_sent: u64,
    bytes_received: u64,
}

impl ServersSocket {
    /// Whether it has brought nothing but a handshake and a few requests for an echo.
    fn only_sends(&self) -> bool {
        let (handshake_bytes, echo_bytes) = (44, 14);
        (0..10).any(|echoes| self.bytes_received == handshake_bytes + echoes * echo_bytes)
    }
}

/// Those that the server is still closing are listed too.
fn at_the_server() -> Vec<ServersSocket> {
    let listing = Command::new("ss").args(["-tinHO", "sport", "=", ":7400"]).output().unwrap().stdout;
    let socket = |line: &str| {
        let after = |label| line.split_once(label)?.1.split_whitespace().next();
        let count = |label| after(label).map_or(0, |number| number.parse().unwrap());
        let (bytes_sent, bytes_received) = (count("bytes_sent:"), count("bytes_received:"));
        Some(ServersSocket { callers_port: after("127.0.0.3:")?.to_owned(), bytes_sent, bytes_received })
    };
    String::from_utf8(listing).unwrap().lines().filter_map(socket).collect()
}

#[test]
fn a_connection_for_pages_that_is_dropped_in_silence_is_replaced() {
    in_own_network(|| {
        block(&[ALL_UDP]);
        let ((_server, caller), mut dropped) = (pair(), String::new());
        eventually(|| port_for_pages(&caller).map(|port| dropped = port).is_some());
        block(&[ALL_UDP, &format!("tcp sport {dropped}"), &format!("tcp dport {dropped}")]);
        let pull = || caller.call(SERVER, "page", "").wait().is_ok();
        // The server gives it up when a page gets no acknowledgement, and the caller when an echo or a keepalive gets none.
        eventually(|| pull() && at_the_server().iter().all(|it| it.callers_port != dropped));
        eventually(|| !ports().contains(&dropped) && at_the_server().iter().any(ServersSocket::only_sends));
        let before = caller.stats().counters.pages_received;
        eventually(|| pull() && caller.stats().counters.pages_received > before);
        eventually(|| pull() && at_the_server().iter().any(|it| it.only_sends() && it.bytes_sent > 200_000));
    });
}

#[test]
fn a_caller_whose_first_flows_are_dead_leaves_tcp_once_other_flows_pass() {
    in_own_network(|| {
        block(&[ALL_UDP]);
        let (_server, caller) = pair();
        assert_served(&caller);
        assert_eq!(by_tcp(&caller), [true; 2]);
        block(&["udp sport { 7500, 7501 }", "udp dport { 7500, 7501 }"]);
        eventually(|| by_tcp(&caller) == [false; 2]);
        assert_served(&caller);
    });
}

/// An echo's datagram has 18 bytes, so only the spare port's get through.
#[test]
fn an_echo_that_no_call_can_follow_keeps_no_caller_from_tcp() {
    in_own_network(|| {
        block(&["udp sport { 7500, 7501 }", "udp length != 18"]);
        let (_server, caller) = pair();
        eventually(|| call(&caller, 100).is_ok());
    });
}

#[test]
fn a_firewall_that_forgets_its_flows_has_both_lanes_connect_again_when_one_finds_out() {
    in_own_network(|| {
        block(&[ALL_UDP]);
        let (_server, caller) = pair();
        assert_served(&caller);
        let forgotten = ports();
        block(&[ALL_UDP, &format!("tcp sport {{ {} }}", forgotten.join(", "))]);
        eventually(|| call(&caller, 100).is_ok());
        // No long message has been tried, and no keepalive is due yet.
        let began = Instant::now();
        eventually(|| ports().iter().all(|port| !forgotten.contains(port)));
        assert!(began.elapsed() < PATIENCE / 2);
        assert_served(&caller);
    });
}

#[test]
fn two_endpoints_that_call_each_other_both_fall_back() {
    in_own_network(|| {
        block(&[ALL_UDP]);
        let [one, other] = [SERVER, CALLER].map(|address| builder().tcp(true).bind(address).unwrap());
        let is_over = AtomicBool::new(false);
        eventually(|| other.ping(SERVER, "").wait().is_ok());
        thread::scope(|scope| {
            // What it hears by TCP must not pass for a sign that UDP works.
            scope.spawn(|| {
                std::iter::repeat_with(|| other.ping(SERVER, "").wait()).find(|_| is_over.load(Relaxed))
            });
            let is_answered = (0..5).any(|_| one.ping(CALLER, vec![0; 5_000_000]).wait().is_ok());
            is_over.store(true, Relaxed);
            assert!(is_answered);
        });
    });
}

#[test]
fn callers_that_a_router_gives_one_address_are_told_apart() {
    in_own_network(|| {
        block(&[ALL_UDP]);
        let rule = "table ip n { chain c { type nat hook postrouting priority 100; tcp dport 7400 snat to 127.0.0.9; }; }";
        assert!(Command::new("nft").arg(rule).status().unwrap().success());
        let ((server, one), other) = (pair(), builder().bind("127.0.0.4:7500").unwrap());
        [&one, &other, &one, &other].into_iter().for_each(assert_served);
        assert_eq!(other.call(SERVER, "peer", "").wait().unwrap(), "127.0.0.9:7500");
        assert_eq!(gauge(&server, "server"), 4);
    });
}

#[test]
fn wildcards_and_both_ip_versions_fall_back() {
    in_own_network(|| {
        block(&[ALL_UDP]);
        let (_server, caller) =
            (builder().tcp(true).bind("[::]:7400").unwrap(), builder().bind("0.0.0.0:0").unwrap());
        for server in ["127.0.0.5:7400", "[::1]:7400"] {
            eventually(|| caller.ping(server, vec![0; 5_000_000]).wait().is_ok());
        }
    });
}

pub fn certified(folder: &Folder) -> Builder {
    let builder = Endpoint::builder().certificate(folder.path("tls.crt"));
    builder.private_key(folder.path("tls.key")).ca(folder.path("ca.crt"))
}

#[test]
fn a_restarted_server_is_reached_again_with_a_key_and_with_certificates() {
    in_own_network(|| {
        block(&[ALL_UDP]);
        let files = Authority::new("root").folder_for("spiffe://example.org/worker");
        let builders: [&dyn Fn() -> Builder; 2] = [&|| builder().tcp(true), &|| certified(&files)];
        for builder in builders {
            let caller = builder().bind(CALLER).unwrap();
            for _ in 0..3 {
                let server = serving(builder()).bind(SERVER).unwrap();
                assert_served(&caller);
                server.close();
            }
        }
    });
}

/// Any three attempts in three seconds will do, so a stall of the machine only costs another look.
#[test]
fn a_peer_that_has_long_been_dead_is_still_tried_more_than_once_a_second() {
    in_own_network(|| {
        block(&[ALL_UDP]);
        let caller = builder().bind(CALLER).unwrap();
        eventually(|| call(&caller, 100).is_err() && connections_begun() >= 6);
        eventually(|| {
            let (before, began) = (connections_begun(), Instant::now());
            eventually(|| call(&caller, 100).is_err() && connections_begun() >= before + 3);
            began.elapsed() < Duration::from_secs(3)
        });
        let _server = serving(builder()).tcp(true).bind(SERVER).unwrap();
        eventually(|| call(&caller, 100).is_ok());
    });
}

#[test]
fn calls_return_to_udp_when_tcp_is_blocked_in_its_turn() {
    in_own_network(|| {
        let (_server, caller) = pair();
        for rule in [ALL_UDP, "meta l4proto tcp", ALL_UDP] {
            block(&[rule]);
            assert_served(&caller);
        }
    });
}

#[test]
fn where_nobody_listens_the_error_says_what_to_set() {
    in_own_network(|| {
        let (_server, caller) = (serving(builder()).bind(SERVER).unwrap(), builder().bind(CALLER).unwrap());
        // The port is still the application's.
        drop(std::net::TcpListener::bind(SERVER).unwrap());
        for (rule, bytes) in [(ALL_UDP, 100), ("udp dport 7401", 5_000_000)] {
            block(&[rule]);
            eventually(|| call(&caller, bytes).unwrap_err().to_string().contains("`tcp=True`"));
        }
    });
}

#[test]
fn either_end_can_forbid_it() {
    in_own_network(|| {
        block(&[ALL_UDP]);
        let server = serving(builder()).tcp(true).bind(SERVER).unwrap();
        let error = call(&builder().tcp_fallback(false).bind(CALLER).unwrap(), 100).unwrap_err();
        assert_eq!((error.failure, connections_begun()), (Failure::NotExecuted(Refusal::Unreachable), 0));
        server.close();

        let files = Authority::new("root").folder_for("spiffe://example.org/worker");
        let _server = serving(certified(&files)).tcp(false).bind(SERVER).unwrap();
        let error = call(&certified(&files).bind(CALLER).unwrap(), 100).unwrap_err();
        assert_eq!(error.failure, Failure::NotExecuted(Refusal::Unreachable));
    });
}

#[test]
fn a_wrong_key_or_certificate_gets_the_error_that_it_gets_by_udp() {
    in_own_network(|| {
        block(&[ALL_UDP]);
        let server = serving(builder()).tcp(true).bind(SERVER).unwrap();
        let caller = Endpoint::builder().keys(Key::from([8; 32])).bind("127.0.0.3:0").unwrap();
        eventually(|| call(&caller, 100).unwrap_err().failure == Failure::NotExecuted(Refusal::KeyMismatch));
        assert_eq!((by_tcp(&caller), gauge(&server, "server")), ([false; 2], 0));
        caller.set_keys(Key::from([7; 32]));
        eventually(|| call(&caller, 100).is_ok());
        server.close();

        let [ours, theirs] =
            ["ours", "theirs"].map(|ca| Authority::new(ca).folder_for("spiffe://example.org/worker"));
        let (_server, caller) =
            (certified(&theirs).bind(SERVER).unwrap(), certified(&ours).bind(CALLER).unwrap());
        eventually(|| {
            matches!(call(&caller, 100).unwrap_err().failure, Failure::NotExecuted(Refusal::Untrusted(_)))
        });
    });
}

#[test]
fn a_port_that_is_taken_on_tcp_is_an_error_and_a_close_frees_it() {
    in_own_network(|| {
        pair().0.close();
        let _taken = std::net::TcpListener::bind(SERVER).unwrap();
        let error = builder().tcp(true).bind(SERVER).unwrap_err().to_string();
        assert!(error.contains("cannot bind TCP 127.0.0.2:7400"), "{error}");
    });
}
