use socket2::{Domain, Socket, Type};

use super::*;

/// The receive and send buffers of a socket that asked for `bytes` of each.
fn granted(bytes: usize) -> [usize; 2] {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None).unwrap();
    socket.set_recv_buffer_size(bytes).unwrap();
    socket.set_send_buffer_size(bytes).unwrap();
    [socket.recv_buffer_size(), socket.send_buffer_size()].map(|doubled| doubled.unwrap() / 2)
}

#[test]
fn a_socket_gets_what_it_asks_for_up_to_the_limit_on_any_later_thread() {
    let limited = thread::spawn(|| {
        impose(50_000).unwrap();
        thread::spawn(|| [granted(20_000), granted(4 << 20)]).join().unwrap()
    });
    assert_eq!(limited.join().unwrap(), [[20_000; 2], [50_000; 2]]);
    assert_eq!(granted(100_000), [100_000; 2]);
}
