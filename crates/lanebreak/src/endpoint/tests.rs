use std::collections::BTreeSet;
use std::net::UdpSocket;
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use super::*;

/// Forwards one client's short calls from `outside` to `server`, by whichever of the `ips` is current.
fn translate(outside: UdpSocket, server: SocketAddr, ips: [&str; 2]) -> &'static AtomicUsize {
    let sockets = ips.map(|ip| UdpSocket::bind((ip, 0)).unwrap());
    let (outside, sockets, client, current) =
        &*Box::leak(Box::new((outside, sockets, OnceLock::new(), AtomicUsize::new(0))));
    thread::spawn(move || {
        let mut packet = [0; 2_048];
        while let Ok((length, from)) = outside.recv_from(&mut packet) {
            client.get_or_init(|| from);
            _ = sockets[current.load(SeqCst)].send_to(&packet[..length], server);
        }
    });
    for socket in sockets {
        thread::spawn(move || {
            let mut packet = [0; 2_048];
            while let Ok(length) = socket.recv(&mut packet) {
                _ = outside.send_to(&packet[..length], client.wait());
            }
        });
    }
    current
}

/// The names by which a server knows one caller, after its router has moved from the first of the `ips` to the second and a
/// second calling partition has come into use. With one core there is none.
fn names_after_a_move(ips: [&str; 2]) -> Option<BTreeSet<crate::Bytes>> {
    let outside = UdpSocket::bind("127.0.0.1:0").unwrap();
    let peer = outside.local_addr().unwrap();
    let tell = crate::Handler::inline(|request| Ok(request.caller().0.to_string().into()));
    let server =
        Endpoint::builder().without_keys().alias(peer).handle("who", tell).bind("127.0.0.1:0").unwrap();
    let caller = Endpoint::builder().without_keys().bind("127.0.0.1:0").unwrap();
    caller.inner.lanes.callers().nth(1)?;
    let current = translate(outside, server.address(), ips);
    let ask = || caller.call(peer, "who", "").wait().unwrap();
    // An answer of several packets needs a validated address (rule V1).
    caller.ping(peer, vec![0; 4_000]).wait().unwrap();
    current.store(1, SeqCst);
    // New threads take the partitions in turn.
    let ask_from_a_new_thread = |_| {
        caller.inner.lanes.use_callers(2);
        thread::scope(|scope| scope.spawn(ask).join().unwrap())
    };
    Some((0..40).map(ask_from_a_new_thread).skip(20).collect())
}

/// A stream is known by that name, and its calls may take any partition.
#[test]
fn a_caller_has_one_name_after_its_router_has_moved() {
    let Some(unmoved) = names_after_a_move(["127.0.0.2", "127.0.0.2"]) else { return };
    assert_eq!(unmoved.len(), 1, "{unmoved:?}");
    let moved = names_after_a_move(["127.0.0.2", "127.0.0.3"]).unwrap();
    assert_eq!(moved.len(), 1, "one caller has several names: {moved:?}");
}
