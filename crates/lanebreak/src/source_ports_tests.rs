#[path = "../tests/common/address.rs"]
mod address;

use std::net::UdpSocket;

use super::*;

#[test]
fn a_port_that_was_taken_for_a_moment_is_tried_again_but_not_at_once_nor_after_closing() {
    let (address, path, now) = (address::own_address(), Path::all().nth(3).unwrap(), Instant::now());
    let ports = SourcePorts::new(address, true);
    let opens = |traffic, at| ports.open_if_due(traffic, path, at).is_some();
    let stranger = Socket::bind(path.source(address).unwrap(), &Options::default()).unwrap();
    assert_eq!((opens(Traffic::Express, now), ports.lacking.load(Relaxed)), (false, 1 << 3));

    stranger.release_to(&Inert::new().unwrap());
    assert!(!opens(Traffic::Express, now + RETRY_EVERY / 2));
    assert_eq!((opens(Traffic::Express, now + RETRY_EVERY), ports.lacking.load(Relaxed)), (true, 0));

    ports.close(&Closable::new(Inert::new().unwrap()));
    assert!(!opens(Traffic::Data(0), now + RETRY_EVERY));
    UdpSocket::bind(stranger.local_addr()).unwrap();
}
