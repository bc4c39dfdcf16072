//! What an application can set and ask about the fallback to TCP.

use std::net::SocketAddr;

use lanebreak_tcp::Port;

use crate::lanes::express::dialled;
use crate::{Builder, Endpoint, Lane};

/// If one of these is not given, it is taken from `LANEBREAK_TCP` or `LANEBREAK_TCP_FALLBACK`, which hold `true` or `false`.
impl Builder {
    /// Also listens on TCP at the endpoint's port. Callers whose UDP does not reach it then send their packets there, by themselves.
    ///
    /// An endpoint with a certificate listens anyway, and takes such packets unless this is `false`.
    pub fn tcp(mut self, listens: bool) -> Self {
        self.settings.tcp.listens = Some(listens);
        self
    }

    /// With `false`, this endpoint's calls never go by TCP. They fail where UDP is blocked, instead of becoming slower.
    pub fn tcp_fallback(mut self, falls_back: bool) -> Self {
        self.settings.tcp.falls_back = Some(falls_back);
        self
    }
}

impl Endpoint {
    /// Whether this endpoint's calls to `peer` go by TCP in this `lane` at present, since UDP is blocked.
    pub fn has_fallen_back(&self, peer: SocketAddr, lane: Lane) -> bool {
        let port = if lane == Lane::Bulk { Port::Bulk } else { Port::Express };
        self.lanes().settings.carrier.carries(dialled(peer), port)
    }
}
