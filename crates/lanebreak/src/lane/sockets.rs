//! Binds an endpoint's two ports.

use std::io;
use std::net::SocketAddr;

use lanebreak_proto::bulk_address;
use lanebreak_udp::{Options, Socket};

use crate::BindError;
use crate::builder::Settings;

const BUFFER_BYTES: usize = 4 << 20;
/// Small, so that a full NIC pushes back on the bulk lane before short calls have much to wait behind.
const BULK_SEND_BUFFER_BYTES: usize = 128 << 10;
/// How many free ports to try for one whose neighbour is free too.
const TRIES: usize = 64;

/// A socket for each express thread, and one for each bulk thread.
pub(super) fn bind(address: SocketAddr, settings: &Settings) -> Result<[Vec<Socket>; 2], BindError> {
    let mut bound = bind_pair(address, settings);
    for _ in 0..if address.port() == 0 { TRIES } else { 0 } {
        bound = bound.or_else(|_| bind_pair(address, settings));
    }
    bound
}

fn bind_pair(address: SocketAddr, settings: &Settings) -> Result<[Vec<Socket>; 2], BindError> {
    let group = |address: SocketAddr, threads, send_buffer_bytes, port_offset| {
        let options = Options {
            receive_buffer_bytes: BUFFER_BYTES,
            send_buffer_bytes,
            offloads: settings.offloads,
            ..Options::default()
        };
        Socket::bind_group(address, &options, threads, port_offset)
            .and_then(|sockets| sockets.iter().try_for_each(Socket::stamp_arrivals).map(|()| sockets))
            .map_err(|reason| BindError::Socket { address, reason })
    };
    let express = group(address, settings.express_threads, BUFFER_BYTES, 0)?;
    let address = express[0].local_addr();
    if address.port() == u16::MAX {
        return Err(BindError::Socket { address, reason: io::ErrorKind::AddrNotAvailable.into() });
    }
    Ok([express, group(bulk_address(address), settings.bulk_threads, BULK_SEND_BUFFER_BYTES, 1)?])
}
