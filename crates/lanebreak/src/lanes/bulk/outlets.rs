//! An *outlet* is an interface by which long messages leave, numbered in the order of first use.
//!
//! The kernel limits what waits in a socket, whatever it waits for. So each outlet has its own data sockets, and one
//! that is full holds up no other. An endpoint that uses only one interface opens nothing more.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::Duration;

use lanebreak_proto::Time;
use lanebreak_udp::{NextHop, Options, Socket};

use crate::lanes::source_ports::MAX_OUTLETS;

/// Routes are forgotten this often, since they can change, and when there are so many.
const FORGET_EVERY: Duration = Duration::from_secs(10);
const MAX_ROUTES: usize = 16_384;

pub(super) struct Outlets {
    /// The endpoint's own address.
    bound: IpAddr,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    /// By outlet.
    interfaces: Vec<u32>,
    /// The outlet for each peer and local address.
    routes: HashMap<(IpAddr, Option<IpAddr>), usize>,
    forget_at: Time,
}

impl Outlets {
    pub fn new(bound: IpAddr) -> Self {
        Self { bound, known: Mutex::default() }
    }

    /// The outlet toward `peer`. It is the first if the kernel will not tell.
    pub fn toward(&self, now: Time, peer: IpAddr, local: Option<IpAddr>) -> usize {
        if self.bound.is_loopback() {
            return 0;
        }
        let local = local.or(Some(self.bound)).filter(|local| !local.is_unspecified());
        let Known { interfaces, routes, forget_at } =
            &mut *self.known.lock().unwrap_or_else(PoisonError::into_inner);
        if now >= *forget_at || routes.len() == MAX_ROUTES {
            routes.clear();
            *forget_at = now + FORGET_EVERY;
        }
        *routes.entry((peer, local)).or_insert_with(|| {
            let Some(NextHop { interface, .. }) = lanebreak_udp::next_hop(peer, local) else { return 0 };
            if !interfaces.contains(&interface) && interfaces.len() < MAX_OUTLETS {
                interfaces.push(interface);
            }
            interfaces.iter().position(|&known| known == interface).unwrap_or(MAX_OUTLETS - 1)
        })
    }
}

/// One thread's data sockets on the first path, by outlet.
pub(super) struct DataSockets {
    /// The first of them serves outlet 0, and any outlet whose own socket cannot be opened.
    receiving: Arc<[Socket]>,
    own: [OnceLock<Socket>; MAX_OUTLETS],
    options: Options,
}

impl DataSockets {
    pub fn new(receiving: Arc<[Socket]>, offloads: bool) -> Self {
        Self { receiving, own: Default::default(), options: Options { offloads, ..Options::default() } }
    }

    /// Tries to give `outlet` a socket of its own, unless it needs none.
    pub fn open(&self, outlet: usize) {
        if outlet > 0
            && self.own[outlet].get().is_none()
            && let Ok(socket) = self.receiving[0].bind_beside(&self.options)
        {
            let _ = self.own[outlet].set(socket);
        }
    }

    pub fn get(&self, outlet: usize) -> &Socket {
        self.own[outlet].get().unwrap_or(&self.receiving[0])
    }
}
