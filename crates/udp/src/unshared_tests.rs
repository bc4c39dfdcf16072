use std::net::UdpSocket;

use super::*;

#[test]
fn a_port_is_free_just_after_a_fork_though_the_child_is_slow_to_start() {
    extern "C" fn dawdle() {
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    lanebreak_test_support::in_own_process(|| {
        // SAFETY: the handler only sleeps. It runs before that of `Unshared`, which is registered later.
        unsafe { libc::pthread_atfork(None, None, Some(dawdle)) };
        let socket = Unshared::new(UdpSocket::bind("127.0.0.1:0").unwrap());
        let address = socket.local_addr().unwrap();
        // SAFETY: the child ends at once.
        unsafe {
            if libc::fork() == 0 {
                libc::_exit(0);
            }
        }
        drop(socket);
        UdpSocket::bind(address).unwrap();
    });
}
