//! For how long the host has had each of its addresses, which can float from one host to another.
//!
//! The kernel's news of them waits in a socket until somebody asks, and they are then listed again. What must stay true: no age
//! is overstated, so an address counts only from when it is first listed.

use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use netlink_packet_core::NLM_F_DUMP;
use netlink_packet_route::RouteNetlinkMessage::{self, GetAddress, NewAddress};
use netlink_packet_route::address::{AddressAttribute, AddressMessage};
use netlink_sys::Socket;

use crate::netlink;

/// Follows the host's addresses.
#[derive(Debug)]
pub struct AddressAges {
    news: Socket,
    known: Mutex<Known>,
}

#[derive(Debug, Default)]
struct Known {
    /// An address that has left and come back has another stamp. One on several interfaces has several.
    since: HashMap<IpAddr, HashMap<Stamp, Instant>>,
    is_outdated: bool,
}

/// When an address was given to an interface, by a clock of the kernel's own.
type Stamp = u32;

impl AddressAges {
    /// The addresses that the host has count from now.
    pub fn follow() -> io::Result<Self> {
        let news = netlink::subscribe((libc::RTMGRP_IPV4_IFADDR | libc::RTMGRP_IPV6_IFADDR) as u32)?;
        let mut known = Known::default();
        known.renew()?;
        Ok(Self { news, known: known.into() })
    }

    /// The host has had `ip` for at least this long, without a break.
    pub fn of(&self, ip: IpAddr) -> Duration {
        let mut known = self.known.lock().unwrap_or_else(PoisonError::into_inner);
        if self.take_news() || known.is_outdated {
            known.is_outdated = known.renew().is_err();
        }
        let stamps = known.since.get(&ip).filter(|_| !known.is_outdated);
        stamps.and_then(|stamps| stamps.values().min()).map_or(Duration::ZERO, Instant::elapsed)
    }

    /// Returns whether there was any. An error says that some has been lost.
    fn take_news(&self) -> bool {
        let mut has_news = false;
        loop {
            match self.news.recv(&mut [0], libc::MSG_DONTWAIT) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return has_news,
                Err(error) if error.raw_os_error() != Some(libc::ENOBUFS) => return true,
                _ => has_news = true,
            }
        }
    }
}

impl Known {
    fn renew(&mut self) -> io::Result<()> {
        let listed = netlink::ask(GetAddress(AddressMessage::default()), NLM_F_DUMP)?;
        let (before, now) = (std::mem::take(&mut self.since), Instant::now());
        for (ip, stamp) in listed.into_iter().filter_map(parse) {
            let since = before.get(&ip).and_then(|stamps| stamps.get(&stamp)).unwrap_or(&now);
            self.since.entry(ip).or_default().insert(stamp, *since);
        }
        Ok(())
    }
}

fn parse(message: RouteNetlinkMessage) -> Option<(IpAddr, Stamp)> {
    let NewAddress(message) = message else { return None };
    let (mut ip, mut stamp) = (None, None);
    for attribute in message.attributes {
        match attribute {
            AddressAttribute::Local(local) => ip = Some(local),
            // Beside a local one, this is the other end of a link.
            AddressAttribute::Address(address) => ip = ip.or(Some(address)),
            AddressAttribute::CacheInfo(times) => stamp = Some(times.cstamp),
            _ => {}
        }
    }
    ip.zip(stamp)
}
