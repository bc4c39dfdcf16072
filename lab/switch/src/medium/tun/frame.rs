//! The frames of a TUN device with offloads: a virtio header, then one IPv4 packet that may stand for many.
//!
//! Such a batch has one set of IP and transport headers, and a payload to be cut into segments. Sending part of
//! it takes the headers that a NIC would have given that part. Transport checksums stay unfinished, as the
//! virtio header says they are, and the receiving kernel trusts them.

use std::ops::Range;

use crate::AddressPlan;
use crate::medium::ipv4::{self, Headers, get_u16, set_u16};
use crate::medium::{Arrival, Run};
use crate::model::{Ecn, Flow};

/// `struct virtio_net_hdr`, and the offsets of its fields, which are in the machine's byte order.
pub(super) const VIRTIO_BYTES: usize = 10;
const GSO_TYPE: usize = 1;
const HEADER_LENGTH: usize = 2;
const GSO_SIZE: usize = 4;

const GSO_NONE: u8 = 0;
const GSO_TCP: u8 = 1;
const GSO_UDP: u8 = 5;
/// Added to the type when the batch's first segment has TCP's CWR flag.
const GSO_ECN: u8 = 0x80;

const TCP_SEQUENCE: Range<usize> = 4..8;
const TCP_DATA_OFFSET: usize = 12;
const TCP_FLAGS: usize = 13;
const TCP_FIN_AND_PSH: u8 = 0x09;
const TCP_CWR: u8 = 0x80;

/// Describes a frame, if it holds IPv4 between hosts of `plan`.
pub(super) fn parse(frame: &[u8], plan: &AddressPlan) -> Option<Arrival> {
    let (virtio, packet) = frame.split_at_checked(VIRTIO_BYTES)?;
    let (ip, transport) = packet.split_at_checked(ipv4::header_bytes(packet)?)?;
    let gso_size = usize::from(u16::from_ne_bytes([virtio[GSO_SIZE], virtio[GSO_SIZE + 1]]));
    let (transport_bytes, segment_bytes) = match virtio[GSO_TYPE] & !GSO_ECN {
        GSO_NONE => (0, packet.len()),
        GSO_TCP => (usize::from(transport.get(TCP_DATA_OFFSET)? >> 4).max(5) * 4, gso_size),
        GSO_UDP => (ipv4::UDP_HEADER_BYTES, gso_size),
        _ => return None,
    };
    let header_bytes = ip.len() + transport_bytes;
    let address = |at: Range<usize>| plan.host_at((<[u8; 4]>::try_from(&ip[at]).ok()?, 0).into());
    let (source, destination) = (address(ipv4::SOURCE)?, address(ipv4::DESTINATION)?);
    let [source_port, destination_port] = ipv4::ports(ip, transport)
        .map_or([0; 2], |ports| ports.map(|port| port.wrapping_sub(plan.host_port())));
    (segment_bytes > 0 && transport_bytes <= transport.len()).then_some(Arrival {
        flow: Flow { source, destination, source_port, destination_port },
        dscp: ip[ipv4::TRAFFIC_CLASS] >> 2,
        ecn: Ecn::of_traffic_class(ip[ipv4::TRAFFIC_CLASS]),
        header_bytes,
        payload: VIRTIO_BYTES + header_bytes..frame.len(),
        segment_bytes,
        stamp: None,
    })
}

/// The IP and transport headers for `run`.
pub(super) fn headers(arrival: &Arrival, frame: &[u8], run: &Run) -> Headers {
    let mut headers = Headers::from(&frame[VIRTIO_BYTES..arrival.payload.start]);
    let payload = arrival.payload_of(run.packets.clone());
    let ip_bytes = ipv4::header_bytes(&headers).expect("the frame was parsed");
    let (ip, transport) = headers.split_at_mut(ip_bytes);
    set_u16(
        ip,
        ipv4::IDENTIFICATION,
        get_u16(ip, ipv4::IDENTIFICATION).wrapping_add(run.packets.start as u16),
    );
    ipv4::finish(ip, run.ecn.traffic_class(arrival.dscp), arrival.header_bytes + payload.len());
    match frame[GSO_TYPE] & !GSO_ECN {
        GSO_TCP => {
            cut_tcp(transport, payload.start - arrival.payload.start, payload.end == arrival.payload.end)
        }
        GSO_UDP => set_u16(transport, ipv4::UDP_LENGTH, (transport.len() + payload.len()) as u16),
        _ => {}
    }
    headers
}

fn cut_tcp(header: &mut [u8], offset: usize, is_last: bool) {
    let sequence = u32::from_be_bytes(header[TCP_SEQUENCE].try_into().expect("four bytes"));
    header[TCP_SEQUENCE].copy_from_slice(&sequence.wrapping_add(offset as u32).to_be_bytes());
    if offset > 0 {
        header[TCP_FLAGS] &= !TCP_CWR;
    }
    if !is_last {
        header[TCP_FLAGS] &= !TCP_FIN_AND_PSH;
    }
}

/// Calls `send` with a frame that holds just `run`.
///
/// The payload is not copied: the run's headers are written over the bytes before it, which are then restored.
pub(super) fn with_run<R>(
    arrival: &Arrival,
    frame: &mut [u8],
    run: &Run,
    send: impl FnOnce(&[u8]) -> R,
) -> R {
    let (virtio, headers) = (virtio_header(arrival, frame, run), headers(arrival, frame, run));
    let payload = arrival.payload_of(run.packets.clone());
    let part = &mut frame[payload.start - arrival.payload.start..payload.end];
    let covered = Headers::from(&part[..arrival.payload.start]);
    part[..VIRTIO_BYTES].copy_from_slice(&virtio);
    part[VIRTIO_BYTES..covered.len()].copy_from_slice(&headers);
    let result = send(part);
    part[..covered.len()].copy_from_slice(&covered);
    result
}

fn virtio_header(arrival: &Arrival, frame: &[u8], run: &Run) -> [u8; VIRTIO_BYTES] {
    let mut virtio = *frame.first_chunk().expect("the frame was parsed");
    virtio[HEADER_LENGTH..][..2].copy_from_slice(&(arrival.header_bytes as u16).to_ne_bytes());
    if run.packets.len() == 1 {
        virtio[GSO_TYPE] = GSO_NONE;
    } else if run.packets.start > 0 {
        virtio[GSO_TYPE] &= !GSO_ECN;
    }
    virtio
}
