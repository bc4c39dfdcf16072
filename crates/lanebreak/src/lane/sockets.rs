//! Binds an endpoint's two ports.

use std::io;
use std::net::SocketAddr;

use lanebreak_proto::{HELLO_BYTE, bulk_address};
use lanebreak_udp::{Options, Socket};

use crate::BindError;
use crate::builder::Settings;

const BUFFER_BYTES: usize = 4 << 20;
/// Small, so that a full NIC pushes back on the bulk lane before short calls have much to wait behind.
const BULK_SEND_BUFFER_BYTES: usize = 128 << 10;
/// How many free ports to try for one whose neighbour is free too.
const TRIES: usize = 64;

/// The sockets of each lane's threads.
pub(super) struct Sockets {
    /// Each express thread has two on the same port. The kernel puts hellos in the second.
    pub express: Vec<(Socket, Socket)>,
    pub bulk: Vec<Socket>,
}

pub(super) fn bind(address: SocketAddr, settings: &Settings) -> Result<Sockets, BindError> {
    let mut bound = bind_pair(address, settings);
    for _ in 0..if address.port() == 0 { TRIES } else { 0 } {
        bound = bound.or_else(|_| bind_pair(address, settings));
    }
    bound
}

fn bind_pair(address: SocketAddr, settings: &Settings) -> Result<Sockets, BindError> {
    let options = |send_buffer_bytes, local_addresses| Options {
        receive_buffer_bytes: BUFFER_BYTES,
        send_buffer_bytes,
        local_addresses,
        offloads: settings.offloads,
        ..Options::default()
    };
    let at = |address| move |reason| BindError::Socket { address, reason };
    let of_express = options(BUFFER_BYTES, address.ip().is_unspecified());
    let express = Socket::bind_sorting_group(address, &of_express, settings.express_threads, HELLO_BYTE)
        .map_err(at(address))?;
    let address = express[0].0.local_addr();
    if address.port() == u16::MAX {
        return Err(at(address)(io::ErrorKind::AddrNotAvailable.into()));
    }
    let second = bulk_address(address);
    let bulk = Socket::bind_group(second, &options(BULK_SEND_BUFFER_BYTES, false), settings.bulk_threads, 1)
        .map_err(at(second))?;
    express
        .iter()
        .flat_map(|(socket, hellos)| [socket, hellos])
        .chain(&bulk)
        .try_for_each(Socket::stamp_arrivals)
        .map_err(at(address))?;
    Ok(Sockets { express, bulk })
}
