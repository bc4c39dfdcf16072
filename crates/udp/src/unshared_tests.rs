use std::net::UdpSocket;

use super::*;

static DAWDLES: AtomicBool = AtomicBool::new(false);

/// Registers a handler that runs in the child before that of `Unshared`.
#[used]
// SAFETY: as for `AT_LOAD`.
#[unsafe(link_section = ".preinit_array")]
static BEFORE_LOAD: extern "C" fn() = {
    extern "C" fn dawdle() {
        if DAWDLES.load(Relaxed) {
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
    }
    extern "C" fn register() {
        // SAFETY: the handler only sleeps.
        unsafe { libc::pthread_atfork(None, None, Some(dawdle)) };
    }
    register
};

#[test]
fn a_port_is_free_just_after_a_fork_though_the_child_is_slow_to_start() {
    lanebreak_test_support::in_own_process(|| {
        DAWDLES.store(true, Relaxed);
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
