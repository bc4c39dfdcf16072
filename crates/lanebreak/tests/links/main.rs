//! Real endpoints behind the kernel's queues, with TCP as the control.
//!
//! A panic that begins with SETUP or CONTROL says nothing of the library.
#![allow(unsafe_code)]

mod counter;
mod hosts;
mod limited_peers;

use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use hosts::*;
use lanebreak::{Bytes, Endpoint, Handler, Lane};
use lanebreak_test_support::Stopwatch;

/// What TCP finishes within this fits.
const FITS: Duration = Duration::from_millis(1_200);

fn pull(client: &Endpoint, server: SocketAddr, bytes: usize) -> bool {
    client.call(server, "get", ask(bytes)).wait().is_ok_and(|response| response == SHARD[..bytes])
}

/// Runs `measure` while so many `callers` each do what `make` gives them, over and over.
fn beside<T, F: FnMut()>(callers: usize, make: impl Fn(usize) -> F + Sync, measure: impl FnOnce() -> T) -> T {
    let (stop, make, began) = (&AtomicBool::new(false), &make, Instant::now());
    std::thread::scope(|scope| {
        for caller in 0..callers {
            scope.spawn(move || {
                let mut once = make(caller);
                while !stop.load(Relaxed) && began.elapsed() < Duration::from_secs(30) {
                    once();
                }
            });
        }
        std::thread::sleep(Duration::from_millis(300));
        let result = measure();
        stop.store(true, Relaxed);
        result
    })
}

/// The link loses nothing, so nothing need be sent twice. It carries a round in 0.4 s.
#[test]
fn a_full_socket_makes_no_packet_leave_twice_without_offloads() {
    if !has_hosts() {
        return;
    }
    let [far, near] = pair(100, 1_450);
    let server = far.bind(server().without_offloads().threads(Lane::Bulk, 8), "10.99.0.1:7400");
    let (client, to) = (near.bind(builder().threads(Lane::Bulk, 8), "10.99.0.2:7400"), server.address());
    let counters = near.run(move || {
        (0..4).for_each(|_| _ = client.step((0..16).map(|_| (to, "get", ask(300_000)))).wait());
        client.stats().counters
    });
    let (twice, all) = (counters.dropped_replayed, counters.packets_received);
    assert!(all > 3_000 && twice * 20 < all, "{twice} of {all} packets were copies");
}

/// A server on a wildcard has a slow link, which sixteen callers keep full, and a fast one that is idle.
#[test]
fn a_full_link_does_not_hold_up_messages_for_another() {
    if !has_hosts() {
        return;
    }
    let ([hub, slow], fast) = (pair(100, 1_500), Host::new());
    hub.sh(format!("ip link add fast type veth peer name wire netns {}", fast.thread));
    hub.sh("ip addr add 10.78.0.1/24 dev fast; ip link set fast up");
    fast.sh("ip addr add 10.78.0.2/24 dev wire; ip link set wire up");
    let _server = hub.bind(server().threads(Lane::Bulk, 8), "0.0.0.0:7400");
    hub.serve_tcp("0.0.0.0:7000");
    let caller =
        |number| slow.bind(builder().threads(Lane::Bulk, 1), &format!("10.99.0.2:{}", 7400 + 16 * number));
    let (callers, client) = (Vec::from_iter((0..16).map(caller)), fast.bind(builder(), "10.78.0.2:7400"));
    let [by_slow, by_fast] = ["10.99.0.1:7400", "10.78.0.1:7400"].map(|to| to.parse().unwrap());
    let (by_tcp, came) = slow.run(move || {
        let steadily = |_| {
            let mut stream = TcpStream::connect("10.99.0.1:7000").unwrap();
            move || _ = pull_by_tcp(&mut stream, 300_000)
        };
        let once = || pull_by_tcp(&mut TcpStream::connect("10.78.0.1:7000").unwrap(), 64 * MB);
        let by_tcp = beside(16, steadily, || fast.run(move || [(); 2].map(|()| once())));
        let callers = &callers;
        let steadily = |caller: usize| move || _ = pull(&callers[caller], by_slow, 300_000);
        (by_tcp, beside(16, steadily, || fast.run(move || [(); 2].map(|()| pull(&client, by_fast, 64 * MB)))))
    });
    assert!(by_tcp.iter().all(|&time| time < FITS), "CONTROL: TCP took {by_tcp:.0?}");
    assert!(came == [true; 2], "which came: {came:?}. TCP took {by_tcp:.0?}");
}

/// The other way round: sixteen callers keep their slow link to a server full, and another sends by an idle one.
#[test]
fn senders_behind_a_full_link_do_not_hold_up_a_message_from_another() {
    if !has_hosts() {
        return;
    }
    let ([slow, hub], fast) = (pair(100, 1_500), Host::new());
    hub.sh(format!("ip link add fast type veth peer name wire netns {}", fast.thread));
    hub.sh("ip addr add 10.78.0.1/24 dev fast; ip link set fast up");
    fast.sh("ip addr add 10.78.0.2/24 dev wire; ip link set wire up");
    let _server = hub.bind(builder().handle("put", Handler::inline(|_| Ok(Bytes::new()))), "0.0.0.0:7400");
    let caller =
        |number| slow.bind(builder().threads(Lane::Bulk, 1), &format!("10.99.0.1:{}", 7400 + 16 * number));
    let (callers, client) = (Vec::from_iter((0..16).map(caller)), fast.bind(builder(), "10.78.0.2:7400"));
    let put = |client: &Endpoint, to: &str, bytes| client.call(to, "put", SHARD.slice(..bytes)).wait();
    let (callers, once) = (&callers, || put(&client, "10.78.0.1:7400", 64 * MB));
    let steadily = |caller: usize| move || _ = put(&callers[caller], "10.99.0.2:7400", 300_000);
    let timed = || (Stopwatch::start(), once());
    let judge = |what, (watch, result): (Stopwatch, Result<_, _>)| {
        watch.unless_stalled(Duration::from_millis(500), || assert!(result.is_ok(), "{what}: {result:?}"));
    };
    judge("beside the others", beside(16, steadily, timed));
    judge("CONTROL: alone", timed());
}

#[test]
fn the_kernel_tells_which_interface_leads_to_a_peer_and_which_neighbours_do_not_answer() {
    if !has_hosts() {
        return;
    }
    let [host, _other] = pair(100, 1_500);
    let ip = |text: &str| text.parse::<std::net::IpAddr>().unwrap();
    let mut subnets = vec!["10.99.0."];
    if host.run(|| UdpSocket::bind("[::1]:0").is_ok()) {
        host.sh("ip addr add fd00::1/64 dev wire nodad");
        subnets.push("fd00::");
    }
    for subnet in subnets {
        let [own, live, dead, far] = [1, 2, 3, 4].map(|number| ip(&format!("{subnet}{number}")));
        host.sh(format!(
            "ip neigh add {live} lladdr 02:00:00:00:00:02 dev wire; ip route add {far} via {dead}"
        ));
        host.run(move || {
            let toward = |peer, local| lanebreak_udp::next_hop(peer, local).map(|hop| hop.interface);
            let neighbour = |peer| lanebreak_udp::next_hop(peer, None).unwrap().neighbour;
            assert_eq!([live, far].map(neighbour), [live, dead]);
            assert!(toward(live, None).is_some() && toward(live, None) != toward(own, None));
            assert_eq!((toward(dead, Some(own)), toward(ip("192.0.2.1"), None)), (toward(live, None), None));
            UdpSocket::bind((own, 0)).unwrap().send_to(&[0], (dead, 9)).unwrap();
            let unresolved = lanebreak_udp::unresolved_neighbours().unwrap();
            assert!(unresolved.contains(&dead) && !unresolved.contains(&live), "{unresolved:?}");
        });
    }
}

/// A host goes on calling 240 addresses of its own subnet whose machine is unplugged, and one that is well.
#[test]
fn dead_neighbours_do_not_hold_up_calls_to_a_live_peer() {
    if !has_hosts() {
        return;
    }
    let (switch, hosts) = rack(&["0.1", "0.2", "1.0"]);
    hosts[2].sh("for n in $(seq 240); do ip addr add 10.99.1.$n/16 dev wire; done");
    switch.sh("ip link set port2 down");
    let (server, client) =
        (hosts[1].bind(server(), "10.99.0.2:7400"), hosts[0].bind(builder(), "10.99.0.1:7400"));
    let (tcp, to) = (hosts[1].serve_tcp("10.99.0.2:7000"), server.address());
    let (by_tcp, slowest, failed, refused_sends) = hosts[0].run(move || {
        let (mut stream, mut doomed, mut open) = (TcpStream::connect(tcp).unwrap(), vec![], vec![]);
        let (mut by_tcp, mut slowest, mut failed) = (Duration::ZERO, Duration::ZERO, 0);
        for tick in 0..450 {
            shrink_send_buffers();
            if tick < 250 {
                let dead = (1..=240).map(|n| (SocketAddr::from(([10, 99, 1, n], 7400)), "get", ask(100)));
                doomed.extend((tick % 2 == 0).then(|| client.step(dead)));
                open.push((Stopwatch::start(), client.call(to, "get", ask(100))));
                let (watch, _) = (Stopwatch::start(), pull_by_tcp(&mut stream, 100));
                by_tcp = by_tcp.max(watch.elapsed());
            }
            std::thread::sleep(Duration::from_millis(10));
            open.retain_mut(|(began, call)| {
                let Some(result) = call.try_result() else { return true };
                (slowest, failed) = (slowest.max(began.elapsed()), failed + usize::from(result.is_err()));
                false
            });
        }
        (by_tcp, slowest, failed, client.stats().failed_sends)
    });
    assert!(by_tcp < Duration::from_millis(200), "CONTROL: TCP took {by_tcp:.0?}");
    assert!(
        failed == 0 && slowest < Duration::from_millis(500),
        "{failed} of 250 failed, and the slowest took {slowest:.0?}. TCP's took {by_tcp:.0?}. The kernel refused \
         {refused_sends} sends"
    );
}
