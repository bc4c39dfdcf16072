//! The pcap files.

use std::fs::File;

use lanebreak_switch::AddressPlan;
use lanebreak_switch::Lane::Bulk;
use pcap_file::pcap::PcapReader;

use crate::network::{Network, fast_fabric, payload};
use crate::tun::reserve_tun;

#[test]
fn a_batch_is_captured_as_its_packets_by_the_switch_that_delivers_it() {
    for plan in AddressPlan::reserve(fast_fabric()).into_iter().chain(reserve_tun(fast_fabric())) {
        let folder = tempfile::tempdir().unwrap();
        let network = Network::start_with(plan, |config| config.pcap_folder = Some(folder.path().into()));
        let receiver = network.host(5, Bulk);
        network.host(0, Bulk).send(5, 3, 0..10);
        receiver.receive(10);
        drop(network);

        let open = |name| PcapReader::new(File::open(folder.path().join(name)).unwrap()).unwrap();
        assert!(open("rack-0-start-0.pcap").next_packet().is_none());
        let mut reader = open("rack-1-start-0.pcap");
        for number in 0..10 {
            let packet = reader.next_packet().unwrap().unwrap();
            let (bytes, field) =
                (packet.data(), |at: usize| u16::from_be_bytes([packet.data()[at], packet.data()[at + 1]]));
            assert_eq!((packet.orig_len(), field(2), field(24)), (962, 962, 942));
            assert_eq!((bytes[1] >> 5, bytes[15], bytes[19]), (3, 1, 6));
            assert_eq!(field(22), receiver.socket.local_addr().port());
            assert_eq!((0..20).step_by(2).map(|at| u32::from(field(at))).sum::<u32>() % 0xffff, 0);
            assert_eq!(bytes[28..], payload(number)[..228]);
        }
        assert!(reader.next_packet().is_none());
    }
}
