//! The sockets, over loopback.

#[path = "../../lanebreak/tests/common/address.rs"]
mod address;

use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::time::{Duration, Instant, SystemTime};

use lanebreak_udp::{Doorbell, Ecn, Envelope, Inbox, Options, Socket, Sorting, link_toward, shard_of, wait};

const PATIENCE: Duration = Duration::from_secs(10);

fn bind(address: &str, options: &Options) -> Socket {
    Socket::bind(address.parse().unwrap(), options).unwrap()
}

fn has_ipv6() -> bool {
    UdpSocket::bind("[::1]:0").inspect_err(|_| eprintln!("skipped: no IPv6 here")).is_ok()
}

fn envelope(to: SocketAddr) -> Envelope {
    Envelope { to, from: None, segment_bytes: 1000, dscp: 40, ecn: Ecn::Ect0 }
}

#[derive(Debug)]
struct Packet {
    from: SocketAddr,
    to: Option<IpAddr>,
    class: (u8, Ecn),
    bytes: Vec<u8>,
}

fn receive(socket: &Socket, count: usize) -> Vec<Packet> {
    receive_where(socket, count, |_| true)
}

fn receive_where(socket: &Socket, count: usize, keep: impl Fn(&Packet) -> bool) -> Vec<Packet> {
    let (mut inbox, mut packets, start) = (Inbox::new(4), Vec::new(), Instant::now());
    while packets.len() < count {
        assert!(start.elapsed() < PATIENCE, "only {} of {count} packets came", packets.len());
        wait([socket.as_fd()], None, &Doorbell::new().unwrap(), Some(PATIENCE));
        socket.receive(&mut inbox).unwrap();
        for batch in inbox.iter_mut() {
            let (from, to, class) = (batch.from, batch.to, (batch.dscp, batch.ecn));
            let packet = |bytes: &[u8]| Packet { from, to, class, bytes: bytes.to_vec() };
            packets.extend(batch.bytes.chunks(batch.segment_bytes).map(packet).filter(&keep));
        }
    }
    packets
}

fn assert_a_long_batch_crosses(sender: &Socket, receiver: &Socket) {
    let bytes: Vec<u8> = (0..70_300).map(|i| (i % 251) as u8).collect();
    sender.send(&envelope(receiver.local_addr()), &bytes).unwrap();
    // Another program may still be sending to the port's last owner.
    let packets = receive_where(receiver, 71, |packet| packet.from == sender.local_addr());
    let starts: Vec<_> = packets.iter().map(|packet| (packet.bytes[0], packet.bytes.len())).collect();
    assert!(packets.iter().map(|packet| &packet.bytes[..]).eq(bytes.chunks(1000)), "{starts:?}");
    assert!(packets.iter().all(|packet| packet.class == (40, Ecn::Ect0)));
}

#[test]
fn a_batch_arrives_as_its_packets_with_or_without_offloads_at_either_end() {
    let addresses = if has_ipv6() { &["127.0.0.1:0", "[::1]:0"][..] } else { &["127.0.0.1:0"] };
    for address in addresses {
        for (sending, receiving) in [(true, true), (true, false), (false, true), (false, false)] {
            let socket = |offloads| bind(address, &Options { offloads, ..Options::default() });
            assert_a_long_batch_crosses(&socket(sending), &socket(receiving));
        }
    }
}

#[test]
fn a_socket_whose_batches_are_refused_sends_packet_by_packet_from_then_on() {
    use std::os::fd::{AsFd, AsRawFd};
    let sender = bind("127.0.0.1:0", &Options::default());
    // Linux refuses GSO on a socket that sends no checksums.
    let (fd, on) = (sender.as_fd().as_raw_fd(), 1_i32);
    #[allow(unsafe_code)]
    // SAFETY: the pointer and the length describe `on`.
    let result =
        unsafe { libc::setsockopt(fd, libc::SOL_SOCKET, libc::SO_NO_CHECK, (&raw const on).cast(), 4) };
    assert_eq!(result, 0);
    assert_a_long_batch_crosses(&sender, &bind("127.0.0.1:0", &Options::default()));
    assert_eq!(sender.max_segments(), 1);
}

#[test]
fn a_route_that_refuses_batches_does_not_end_batching_to_other_peers() {
    use std::os::fd::AsRawFd;
    if !has_ipv6() {
        return;
    }
    let [sender, refusing, other] =
        ["[::]:0", "127.0.0.1:0", "[::1]:0"].map(|address| bind(address, &Options::default()));
    // Linux refuses GSO without checksums, and this option holds only for IPv4. So it stands for one peer's route.
    let (fd, on) = (sender.as_fd().as_raw_fd(), 1_i32);
    #[allow(unsafe_code)]
    // SAFETY: the pointer and the length describe `on`.
    let result =
        unsafe { libc::setsockopt(fd, libc::SOL_SOCKET, libc::SO_NO_CHECK, (&raw const on).cast(), 4) };
    assert_eq!(result, 0);
    let arrives_as_one_batch = || {
        sender.send(&envelope(other.local_addr()), &[7; 3_000]).unwrap();
        wait([other.as_fd()], None, &Doorbell::new().unwrap(), Some(PATIENCE));
        let mut inbox = Inbox::new(4);
        other.receive(&mut inbox).unwrap();
        inbox.iter_mut().any(|batch| batch.bytes.len() == 3_000)
    };
    if !arrives_as_one_batch() {
        return lanebreak_test_support::skip("this kernel does not carry batches whole");
    }
    sender.send(&envelope(refusing.local_addr()), &[7; 3_000]).unwrap();
    lanebreak_test_support::expect_failure("bug-one-route-ends-batching-for-every-peer", "split", || {
        assert!(arrives_as_one_batch(), "the other peer's batch was split");
    });
}

#[test]
fn a_wildcard_socket_answers_ipv4_from_the_address_that_was_called() {
    let wildcards = if has_ipv6() { &["0.0.0.0:0", "[::]:0"][..] } else { &["0.0.0.0:0"] };
    for wildcard in wildcards {
        let server = bind(wildcard, &Options { local_addresses: true, ..Options::default() });
        let client = bind("127.0.0.2:0", &Options::default());
        let called = SocketAddr::from(([127, 0, 0, 9], server.local_addr().port()));
        client.send(&envelope(called), b"ping").unwrap();
        let ping = receive(&server, 1).remove(0);
        assert_eq!(
            (ping.from, ping.to, ping.class),
            (client.local_addr(), Some(called.ip()), (40, Ecn::Ect0))
        );
        server.send(&Envelope { from: ping.to, ..envelope(ping.from) }, &[7; 1500]).unwrap();
        assert!(receive(&client, 2).iter().all(|pong| pong.from == called && pong.class == (40, Ecn::Ect0)));
    }
}

#[test]
fn a_group_steers_each_peer_to_its_shard() {
    let mut cases = vec![("127.0.0.1:0", "127.0.3.7")];
    if has_ipv6() {
        cases.extend([("[::1]:0", "::1"), ("[::]:0", "127.0.3.7")]);
    }
    for (address, peer_ip) in cases {
        let peer_ip: IpAddr = peer_ip.parse().unwrap();
        let group = Socket::bind_group(address.parse().unwrap(), &Options::default(), 3, 1).unwrap();
        let mut to = group[0].local_addr();
        if to.ip().is_unspecified() {
            to.set_ip([127, 0, 0, 1].into());
        }
        for _ in 0..30 {
            let peer = Socket::bind((peer_ip, 0).into(), &Options::default()).unwrap();
            peer.send(&envelope(to), b"hello").unwrap();
            let shard = shard_of((peer_ip, peer.local_addr().port() - 1).into(), 3);
            assert_eq!(receive(&group[shard], 1)[0].from, peer.local_addr());
        }
    }
}

#[test]
fn what_arrives_while_a_group_is_being_bound_is_not_left_at_the_wrong_socket() {
    const SOCKETS: usize = 32;
    let (address, peer) = (address::own_address(), bind("127.0.0.1:0", &Options::default()));
    let strays_after_binding = |_| {
        let group = Socket::bind_group(address, &Options::default(), SOCKETS, 0).unwrap();
        let others = (0..SOCKETS).filter(|&shard| shard != shard_of(peer.local_addr(), SOCKETS));
        others.filter(|&shard| group[shard].receive_into(&mut [0; 8]).unwrap().is_some()).count()
    };
    std::thread::scope(|scope| {
        let binding = scope.spawn(|| (0..50).map(strays_after_binding).sum::<usize>());
        while !binding.is_finished() {
            peer.send(&envelope(address), b"hello").unwrap();
            std::thread::sleep(Duration::from_micros(100));
        }
        assert_eq!(binding.join().unwrap(), 0);
    });
}

#[test]
fn a_sorted_group_steers_by_the_first_rule_that_matches() {
    let rules = [
        Sorting { first_byte: Some(b'h'), offset: 1, shift: 4, sockets: 3..5 },
        Sorting { first_byte: None, offset: 2, shift: 0, sockets: 0..3 },
    ];
    let group = Socket::bind_sorted("127.0.0.1:0".parse().unwrap(), &Options::default(), &rules).unwrap();
    for (packet, socket) in [(&b"h\x20"[..], 3), (b"h\x3f", 4), (b"..\x05", 2), (b"..\x04", 1), (b".", 0)] {
        let peer = bind("127.0.0.1:0", &Options::default());
        peer.send(&envelope(group[0].local_addr()), packet).unwrap();
        assert_eq!(receive(&group[socket], 1)[0].from, peer.local_addr());
    }
}

#[test]
fn a_released_socket_leaves_its_port_free() {
    let socket = Socket::bind(address::own_address(), &Options::default()).unwrap();
    socket.release_to(&lanebreak_udp::Inert::new().unwrap());
    Socket::bind(socket.local_addr(), &Options::default()).unwrap();
    assert_eq!(socket.receive(&mut Inbox::new(1)).unwrap(), 0);
}

#[test]
fn a_relay_spreads_one_hosts_fan_out_over_its_sockets() {
    let shared = Options { share_port: true, ..Options::default() };
    let first = bind("0.0.0.0:0", &shared);
    let address = first.local_addr();
    let group = [first, Socket::bind(address, &shared).unwrap(), Socket::bind(address, &shared).unwrap()];
    group[0].steer_by_both_ends(group.len()).unwrap();
    let caller = bind("127.0.0.1:0", &Options::default());
    for host in 1..=30 {
        caller.send(&envelope(([127, 0, 3, host], address.port()).into()), b"hello").unwrap();
    }
    for socket in &group {
        assert!(receive(socket, 8).len() >= 8);
    }
}

#[test]
fn a_second_group_cannot_join_the_first() {
    let group = Socket::bind_group("127.0.0.1:0".parse().unwrap(), &Options::default(), 2, 0).unwrap();
    let error = Socket::bind_group(group[0].local_addr(), &Options::default(), 2, 0).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::AddrInUse);
}

#[test]
fn what_overflows_the_receive_buffer_is_counted() {
    let small = bind("127.0.0.1:0", &Options { receive_buffer_bytes: 4096, ..Options::default() });
    assert_eq!((small.receive_buffer_bytes(), small.kernel_drops()), (4096, 0));
    let sender = bind("127.0.0.1:0", &Options::default());
    (0..100).for_each(|_| sender.send(&envelope(small.local_addr()), &[0; 1000]).unwrap());
    assert!((50..100).contains(&small.kernel_drops()));
}

#[test]
fn a_batch_can_be_received_into_the_callers_memory_with_its_time_of_arrival() {
    let (socket, mut memory) = (bind("127.0.0.1:0", &Options::default()), [0; 100]);
    socket.stamp_arrivals().unwrap();
    assert!(socket.receive_into(&mut memory).unwrap().is_none());
    let before = SystemTime::now();
    socket.send(&envelope(socket.local_addr()), b"hello").unwrap();
    wait([socket.as_fd()], None, &Doorbell::new().unwrap(), Some(PATIENCE));
    let batch = socket.receive_into(&mut memory).unwrap().unwrap();
    assert_eq!(batch.bytes, b"hello");
    assert!((before..=SystemTime::now()).contains(&batch.arrived.unwrap()));
}

#[test]
fn a_ring_ends_one_wait_only() {
    let (socket, doorbell) = (bind("127.0.0.1:0", &Options::default()), Doorbell::new().unwrap());
    doorbell.ring();
    wait([socket.as_fd()], None, &doorbell, None);
    let (start, timeout) = (Instant::now(), Duration::from_millis(5));
    wait([socket.as_fd()], None, &doorbell, Some(timeout));
    assert!(start.elapsed() >= timeout);
    assert_eq!(socket.receive(&mut Inbox::new(1)).unwrap(), 0);
}

#[test]
fn loopback_has_an_mtu_and_no_speed() {
    let link = link_toward([127, 1, 2, 3].into()).unwrap();
    assert!(link.mtu >= 1500 && link.bits_per_second.is_none());
}

#[test]
fn a_port_that_another_program_holds_is_not_bound_though_it_allows_reuse() {
    let rules = [Sorting { first_byte: None, offset: 0, shift: 0, sockets: 0..2 }];
    let mut cases = vec![("127.0.0.1", "127.0.0.1"), ("0.0.0.0", "127.0.0.1"), ("127.0.0.1", "0.0.0.0")];
    if has_ipv6() {
        cases.extend([("[::]", "[::]"), ("[::]", "127.0.0.1"), ("0.0.0.0", "[::]"), ("[::1]", "[::]")]);
    }
    for (theirs, ours) in cases {
        let at = |ip, port| format!("{ip}:{port}").parse::<SocketAddr>().unwrap();
        let holder =
            socket2::Socket::new(socket2::Domain::for_address(at(theirs, 0)), socket2::Type::DGRAM, None)
                .unwrap();
        holder.set_reuse_address(true).and_then(|()| holder.bind(&at(theirs, 0).into())).unwrap();
        let port = holder.local_addr().unwrap().as_socket().unwrap().port();
        let bound = Socket::bind_sorted(at(ours, port), &Options::default(), &rules).map(drop);
        assert_eq!(bound.map_err(|error| error.kind()), Err(ErrorKind::AddrInUse), "{ours} after {theirs}");
    }
}
