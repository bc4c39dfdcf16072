//! Peers that are dead, slow or somebody else, and callers that hold no key.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};

use socket2::{Domain, Socket, Type};

use super::*;

/// Calls for some seconds from 32 threads, and returns how many seconds.
fn hammer(caller: &Endpoint, method: &str) -> u64 {
    let (began, caller) = (Instant::now(), caller.with_timeout(Duration::from_millis(500)));
    thread::scope(|scope| {
        for _ in 0..32 {
            scope.spawn(|| {
                while began.elapsed() < Duration::from_secs(3) {
                    _ = (caller.call(SERVER, method, "").wait(), thread::sleep(Duration::from_millis(5)));
                }
            });
        }
    });
    began.elapsed().as_secs()
}

#[test]
fn a_dead_peer_draws_two_syns_a_second_however_often_it_is_called() {
    in_own_network(|| {
        let seconds = hammer(&builder().bind(CALLER).unwrap(), "once");
        assert!((1..=3 + 2 * seconds).contains(&connections_begun()), "{}", connections_begun());
    });
}

#[test]
fn a_server_whose_handlers_are_far_behind_is_not_left_on_tcp() {
    in_own_network(|| {
        let slow = Handler::inline(|_| (thread::sleep(Duration::from_millis(30)), Ok(Bytes::new())).1);
        let (_server, caller) =
            (builder().handle("slow", slow).tcp(true).bind(SERVER).unwrap(), builder().bind(CALLER).unwrap());
        let seconds = hammer(&caller, "slow");
        assert!(connections_begun() <= seconds, "{}", connections_begun());
        eventually(|| by_tcp(&caller) == [false; 2]);
    });
}

#[test]
fn another_program_at_the_port_gets_one_byte_whether_it_echoes_greets_or_is_silent() {
    in_own_network(|| {
        let (listener, caller) = (TcpListener::bind(SERVER).unwrap(), builder().bind(CALLER).unwrap());
        let other = thread::spawn(move || {
            let replies: [fn(u8) -> Vec<u8>; 3] =
                [|byte| vec![byte; 64], |_| b"220 ready\r\n".into(), |_| vec![]];
            replies.map(|reply| {
                let (mut stream, mut said) = (listener.accept().unwrap().0, vec![0]);
                stream.read_exact(&mut said).and_then(|()| stream.write_all(&reply(said[0]))).unwrap();
                _ = stream.read_to_end(&mut said);
                said.len()
            })
        });
        while !other.is_finished() {
            assert_eq!(call(&caller, 100).unwrap_err().failure, Failure::NotExecuted(Refusal::Unreachable));
            thread::sleep(Duration::from_millis(10));
        }
        assert_eq!(other.join().unwrap(), [1; 3]);
    });
}

#[test]
fn strangers_hold_few_descriptors_and_keep_no_member_out() {
    in_own_network(|| {
        block(&[ALL_UDP]);
        let (server, caller) = pair();
        let stranger = |nth: usize| {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            socket.bind(&SocketAddr::from(([127, 0, 0, 66], 0)).into()).unwrap();
            socket.connect(&server.address().into()).unwrap();
            let words: [&[u8]; 4] = [b"", &[0x21], b"GET / HTTP/1.1\r\n\r\n", &[0x30; 2_000]];
            _ = socket.send(words[nth % 2 + 2 * usize::from(nth < 20)]);
            TcpStream::from(socket)
        };
        // The strangers' connections for which the server has a descriptor. One that still waits in the kernel has no inode.
        let held = || {
            let table = std::fs::read_to_string("/proc/thread-self/net/tcp").unwrap();
            let rows = table.lines().map(|line| Vec::from_iter(line.split_whitespace()));
            HashSet::<String>::from_iter(
                rows.filter(|row| row[2].starts_with("4200007F:") && row[9] != "0").map(|row| row[9].into()),
            )
            .len()
        };
        let strangers = Vec::from_iter((0..400).map(stranger));
        eventually(|| held() > 0);
        // The table is not read at one instant, so a reading may count both a connection and the one that took its place.
        let is_bounded = || (0..3).any(|_| held() <= 256);
        assert!(is_bounded());
        assert_served(&caller);
        assert!(is_bounded());
        assert_eq!(gauge(&server, "server"), 2);
        for mut stranger in strangers {
            stranger.set_read_timeout(Some(PATIENCE)).unwrap();
            let end = stranger.read_to_end(&mut Vec::new());
            assert!(end.map_or_else(
                |error| error.kind() == std::io::ErrorKind::ConnectionReset,
                |bytes| bytes <= 2
            ));
        }
    });
}
