//! For how long the host has had each of its addresses, which can float from one host to another.
//!
//! The kernel's news of them waits in a socket until somebody asks. What must stay true: no tenure is overstated, so an address
//! counts only from when its news is read.

use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use netlink_packet_core::{NetlinkMessage, NetlinkPayload};
use netlink_packet_route::RouteNetlinkMessage::{DelAddress, NewAddress};
use netlink_packet_route::address::{AddressAttribute, AddressMessage};
use netlink_sys::{Socket, SocketAddr};

use crate::link::own_ips;

/// Follows the host's addresses.
#[derive(Debug)]
pub struct Tenures {
    news: Socket,
    since: Mutex<HashMap<IpAddr, Instant>>,
}

impl Tenures {
    /// The addresses that the host has count from now.
    pub fn follow() -> io::Result<Self> {
        let news = Socket::new(libc::NETLINK_ROUTE)?;
        news.bind(&SocketAddr::new(0, (libc::RTMGRP_IPV4_IFADDR | libc::RTMGRP_IPV6_IFADDR) as u32))?;
        Ok(Self { news, since: all_from_now().into() })
    }

    /// The host has had `ip` for at least this long, without a break.
    pub fn of(&self, ip: IpAddr) -> Duration {
        let (mut since, mut buffer) = (self.since.lock().unwrap_or_else(PoisonError::into_inner), [0; 1_024]);
        let mut has_gap = false;
        loop {
            let message = match self.news.recv(&mut buffer, libc::MSG_DONTWAIT) {
                Ok(bytes) => NetlinkMessage::deserialize(&buffer[..bytes]).ok(),
                Err(error) if error.raw_os_error() == Some(libc::ENOBUFS) => None,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(_) => return Duration::ZERO,
            };
            match message.map(|message| message.payload) {
                // This is also sent whenever a lease is renewed.
                Some(NetlinkPayload::InnerMessage(NewAddress(new))) => {
                    ips_in(new).for_each(|ip| _ = since.entry(ip).or_insert_with(Instant::now));
                }
                Some(NetlinkPayload::InnerMessage(DelAddress(gone))) => {
                    ips_in(gone).for_each(|ip| _ = since.remove(&ip));
                }
                _ => has_gap = true,
            }
        }
        if has_gap {
            *since = all_from_now();
        }
        since.get(&ip).map_or(Duration::ZERO, Instant::elapsed)
    }
}

fn all_from_now() -> HashMap<IpAddr, Instant> {
    own_ips().map(|ip| (ip, Instant::now())).collect()
}

fn ips_in(message: AddressMessage) -> impl Iterator<Item = IpAddr> {
    message.attributes.into_iter().filter_map(|attribute| match attribute {
        AddressAttribute::Local(ip) | AddressAttribute::Address(ip) => Some(ip),
        _ => None,
    })
}
