//! What stands in for [`tcp`](self) in a build without that feature, where every packet goes by UDP.

use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::SystemTime;

use lanebreak_proto::{Addresses, Time, Transmit};
use lanebreak_udp::{Batch, Socket};

use crate::BindError;
use crate::lanes::express::Lanes;

#[derive(Clone, Copy, Default)]
pub(crate) struct Given {}

pub(crate) struct Tcp {
    pub carries: bool,
}

impl Tcp {
    pub fn bind(_: SocketAddr, _: Given) -> Result<Self, BindError> {
        Ok(Self { carries: false })
    }

    pub fn start(&self, _: &Arc<Lanes>) -> std::io::Result<()> {
        Ok(())
    }
}

#[derive(Default)]
pub(crate) struct Carrier;

impl Carrier {
    pub fn send(&self, _: &Transmit, _: &[u8], _: Option<&Arc<Inlet>>) -> bool {
        false
    }

    pub fn takes(&self, _: &Socket, _: &Batch<'_>) -> bool {
        false
    }

    pub fn on_bulk_sent(&self, _: Time, _: SocketAddr) {}

    pub fn on_bulk_heard(&self, _: SocketAddr) {}

    pub fn fallbacks(&self) -> [usize; 2] {
        [0; 2]
    }

    pub fn close(&self) {}
}

pub(crate) struct Inlet;

impl Inlet {
    pub const EVENT: u64 = u64::MAX;

    pub fn within(_: Option<Arc<OwnedFd>>) -> Arc<Self> {
        Arc::new(Self)
    }

    pub fn has_any(&self) -> bool {
        false
    }

    pub fn read(&self, _: &mut Frames) -> bool {
        false
    }
}

#[derive(Default)]
pub(crate) struct Frames {}

pub(crate) struct Frame<'a> {
    pub addresses: Addresses,
    pub segment_bytes: usize,
    pub arrived: Option<SystemTime>,
    pub bytes: &'a [u8],
}

impl Frames {
    pub fn iter(&self) -> std::iter::Empty<Frame<'_>> {
        std::iter::empty()
    }
}
