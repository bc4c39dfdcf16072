//! Binds an endpoint's two ports.

use std::io;
use std::net::SocketAddr;

use lanebreak_proto::HELLO_BYTE;
use lanebreak_udp::{Options, Socket};

use crate::BindError;
use crate::builder::Settings;
use crate::bulk::BulkPort;

const BUFFER_BYTES: usize = 4 << 20;
/// How many free ports to try for one whose neighbour is free too.
const TRIES: usize = 64;

/// The sockets of each lane's threads.
pub(super) struct Sockets {
    /// Each express thread has two on the same port. The kernel puts hellos in the second.
    pub express: Vec<(Socket, Socket)>,
    pub bulk: BulkPort,
}

pub(super) fn bind(address: SocketAddr, settings: &Settings) -> Result<Sockets, BindError> {
    let mut bound = bind_pair(address, settings);
    for _ in 0..if address.port() == 0 { TRIES } else { 0 } {
        bound = bound.or_else(|_| bind_pair(address, settings));
    }
    bound
}

fn bind_pair(address: SocketAddr, settings: &Settings) -> Result<Sockets, BindError> {
    let options = Options {
        receive_buffer_bytes: BUFFER_BYTES,
        send_buffer_bytes: BUFFER_BYTES,
        local_addresses: address.ip().is_unspecified(),
        offloads: settings.offloads,
        ..Options::default()
    };
    let at = |address| move |reason| BindError::Socket { address, reason };
    let express = Socket::bind_sorting_group(address, &options, settings.express_threads, HELLO_BYTE)
        .map_err(at(address))?;
    let address = express[0].0.local_addr();
    if address.port() == u16::MAX {
        return Err(at(address)(io::ErrorKind::AddrNotAvailable.into()));
    }
    let bulk = BulkPort::bind(address, settings)?;
    express
        .iter()
        .flat_map(|(socket, hellos)| [socket, hellos])
        .try_for_each(Socket::stamp_arrivals)
        .map_err(at(address))?;
    Ok(Sockets { express, bulk })
}
