use nix::sys::socket::{ControlMessageOwned, recvmsg, setsockopt, sockopt};
use quinn::udp::EcnCodepoint;

use super::*;

#[tokio::test]
async fn each_packet_of_a_batch_carries_the_dscp_beside_its_ecn_bits() {
    let [sender, receiver] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    setsockopt(&receiver, sockopt::IpRecvTos, &true).unwrap();
    let transmit = Transmit {
        destination: receiver.local_addr().unwrap(),
        ecn: Some(EcnCodepoint::Ect0),
        contents: &[7; 150],
        segment_size: Some(100),
        src_ip: None,
    };
    wrap(sender, 56).unwrap().try_send(&transmit).unwrap();
    for length in [100, 50] {
        let (mut bytes, mut options) = ([0; 200], [0; 64]);
        let mut buffers = [IoSliceMut::new(&mut bytes)];
        let packet =
            recvmsg::<()>(receiver.as_raw_fd(), &mut buffers, Some(&mut options), MsgFlags::empty()).unwrap();
        let class = packet.cmsgs().unwrap().next();
        assert_eq!((packet.bytes, class), (length, Some(ControlMessageOwned::Ipv4Tos(56 << 2 | 2))));
    }
}
