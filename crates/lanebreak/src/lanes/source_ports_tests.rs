use std::net::UdpSocket;

use super::*;

fn ports() -> (SourcePorts, impl Fn(&SourcePorts, u64) -> SocketAddr) {
    let ports = SourcePorts::new(([127, 0, 0, 1], 7400).into(), Options::default(), 1).unwrap();
    let send_at = |ports: &SourcePorts, ms| {
        let (now, path) = (Time(0) + Duration::from_millis(ms), Path::all().nth(3).unwrap());
        ports.for_sending(now, path).unwrap().socket(0).local_addr()
    };
    (ports, send_at)
}

/// Rule P6.
#[test]
fn a_port_that_keeps_sending_and_gets_nothing_is_replaced_and_freed() {
    let (ports, send_at) = ports();
    let first = send_at(&ports, 0);
    assert_eq!([5_000, 5_999].map(|ms| send_at(&ports, ms)), [first; 2]);
    assert_ne!(send_at(&ports, 6_000), first);
    UdpSocket::bind(first).unwrap();
}

/// Rule P6.
#[test]
fn a_port_that_gets_answers_is_kept() {
    let (ports, send_at) = ports();
    let (first, peer) = (send_at(&ports, 0), UdpSocket::bind("127.0.0.1:0").unwrap());
    for ms in (0..5_000).step_by(900) {
        assert_eq!([ms, ms + 1].map(|ms| send_at(&ports, ms)), [first; 2]);
        assert!(ports.next_readable(0).is_none());
        peer.send_to(b"answer", first).unwrap();
        assert!(lanebreak_udp::any_readable([std::os::fd::AsFd::as_fd(&ports.readiness(0).unwrap())]));
        ports.next_readable(0).unwrap().socket(0).receive_into(&mut [0; 6]).unwrap().unwrap();
    }
}

#[test]
fn the_table_of_descriptors_has_room_for_every_port_before_one_is_opened() {
    let (ports, _) = ports();
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let size = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
    // Each path has nine sockets for eight bulk threads, and two for each of eight calling partitions.
    let needed = ports.readiness(0).unwrap().as_raw_fd() as usize + Path::COUNT * (9 + 2 * 8);
    assert!(size.trim().parse::<usize>().unwrap() > needed, "{size}");
}
