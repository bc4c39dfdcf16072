use std::net::UdpSocket;
use std::thread::sleep;
use std::time::Instant;

use super::*;

#[test]
fn a_calling_partition_that_comes_into_use_learns_the_suspects_without_calling_them() {
    let endpoint = Endpoint::builder().without_keys().bind("127.0.0.1:0").unwrap();
    let lanes = &endpoint.inner.lanes;
    // With one core there is one partition, and nothing to share.
    let Some(second) = lanes.callers().nth(1) else { return };
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let (dead, began) = (socket.local_addr().unwrap(), Instant::now());
    let wait = |what| {
        assert!(began.elapsed() < Duration::from_secs(60), "never happened: {what}");
        sleep(Duration::from_millis(5));
    };

    let first = lanes.callers().next().unwrap();
    while first.suspects().is_empty() {
        drop(endpoint.call(dead, "echo", "hello").detached());
        wait("the peer is suspect");
    }
    // The lane goes back to one partition whenever it finds the load light.
    while second.suspects() != [dead] {
        lanes.use_callers(2);
        wait("the second partition knows");
    }
}
