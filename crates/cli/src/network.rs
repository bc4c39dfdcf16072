//! The settings of every command that talks to other hosts.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::time::Duration;

use anyhow::Context;
use lanebreak::{Builder, Endpoint};

use crate::keys;

/// How long each of a name's addresses has to answer.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(next_help_heading = "Network")]
pub struct NetworkArguments {
    /// The largest IP packet [default: what the path carries]
    #[arg(long, value_name = "BYTES")]
    mtu: Option<usize>,
    /// The rate to pace long messages to [default: what the interface reports, if anything]
    #[arg(long, value_name = "GBPS")]
    link_gbps: Option<f64>,
    /// The DSCP for each of the eight priorities, lowest first [default: 0,8,16,24,32,40,48,56]
    #[arg(long, value_name = "LIST", value_parser = parse_dscp)]
    dscp: Option<[u8; 8]>,
    /// Do without the kernel's segmentation and receive offloads
    #[arg(long)]
    no_offloads: bool,
    /// Use no key: anyone who can reach the port can call, and anyone on the path can read
    #[arg(long, visible_alias = "without-keys")]
    no_key: bool,
}

impl NetworkArguments {
    pub fn builder(&self) -> anyhow::Result<Builder> {
        let builder = Endpoint::builder();
        let builder = if self.no_key { builder.without_keys() } else { keys::give_to(builder)? };
        let builder = self.mtu.into_iter().fold(builder, Builder::mtu);
        let builder = self.link_gbps.into_iter().fold(builder, Builder::link_gbps);
        let builder = self.dscp.into_iter().fold(builder, Builder::dscp);
        Ok(if self.no_offloads { builder.without_offloads() } else { builder })
    }

    pub fn has_keys(&self) -> bool {
        !self.no_key
    }
}

fn parse_dscp(list: &str) -> Result<[u8; 8], &'static str> {
    let codes: Option<Vec<u8>> = list.split(',').map(|code| code.parse().ok()).collect();
    codes
        .and_then(|codes| codes.try_into().ok())
        .ok_or("give eight numbers from 0 to 63, with commas between")
}

/// The settings of a command that only calls.
#[derive(clap::Args)]
pub struct ClientArguments {
    #[command(flatten)]
    pub network: NetworkArguments,
    /// Call from this address, as a firewall may require [default: any]
    #[arg(long, value_name = "IP:PORT")]
    bind: Option<SocketAddr>,
}

impl ClientArguments {
    /// An endpoint that can reach `peer`.
    pub fn endpoint(&self, peer: SocketAddr) -> anyhow::Result<Endpoint> {
        self.bind(self.network.builder()?, peer)
    }

    /// The first of `HOST:PORT`'s addresses that answers, or else its first, with an endpoint that can reach it.
    pub fn reach(&self, peer: &str) -> anyhow::Result<(Endpoint, SocketAddr)> {
        let addresses = addresses_of(peer)?;
        for &address in addresses.iter().filter(|_| addresses.len() > 1) {
            let Ok(endpoint) = self.endpoint(address) else { continue };
            if endpoint.with_timeout(PROBE_TIMEOUT).ping(address, "").wait().is_ok() {
                return Ok((endpoint, address));
            }
            endpoint.close();
        }
        Ok((self.endpoint(addresses[0])?, addresses[0]))
    }

    pub fn bind(&self, builder: Builder, peer: SocketAddr) -> anyhow::Result<Endpoint> {
        Ok(builder.bind(self.bind.map_or_else(|| facing(peer), Ok)?)?)
    }
}

/// An address on the interface that leads to `peer`, so that the endpoint takes its MTU and rate. Sends nothing.
pub fn facing(peer: SocketAddr) -> anyhow::Result<SocketAddr> {
    let any = if peer.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind(SocketAddr::new(any, 0))?;
    socket.connect(peer).with_context(|| format!("this host has no route to {peer}"))?;
    let mut address = socket.local_addr()?;
    address.set_port(0);
    Ok(address)
}

/// The address of `HOST:PORT`: IPv4 if it has both, as the library chooses.
pub fn resolve(peer: &str) -> anyhow::Result<SocketAddr> {
    Ok(addresses_of(peer)?[0])
}

/// The addresses of `HOST:PORT`: at least one, and those of IPv4 first.
fn addresses_of(peer: &str) -> anyhow::Result<Vec<SocketAddr>> {
    let advice = || format!("cannot find {peer}; give HOST:PORT, such as 10.0.0.7:7400");
    let mut addresses = Vec::from_iter(peer.to_socket_addrs().with_context(advice)?);
    anyhow::ensure!(!addresses.is_empty(), advice());
    addresses.sort_by_key(SocketAddr::is_ipv6);
    Ok(addresses)
}
