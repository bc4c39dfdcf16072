use std::net::UdpSocket;
use std::thread::sleep;
use std::time::Duration;

use crate::{Endpoint, Failure, Fault, Handler, ToPeer};

/// The guard is what ends a call whose process wakes from a pause after the deadline. Here it is told that the time has come.
#[test]
fn a_backups_own_error_is_not_lost_if_the_deadlines_guard_ends_the_call() {
    let keyless = || Endpoint::builder().without_keys();
    let backup = keyless().handle("fail", Handler::inline(|_| Err("no".into()))).bind("127.0.0.1:0").unwrap();
    let (caller, dead) = (keyless().bind("127.0.0.1:0").unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
    let call = caller.call(dead.local_addr().unwrap().or(backup.address()), "fail", "");
    // Legs are counted as they end.
    while caller.stats().counters.calls_executed == 0 && !call.slot.has_ended() {
        sleep(Duration::from_millis(1));
    }
    call.slot.expire();
    let failure = call.wait().unwrap_err().failure;
    assert!(matches!(failure, Failure::Executed(Fault::Handler(_))), "{failure:?}");
}
