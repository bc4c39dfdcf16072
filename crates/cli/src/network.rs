//! The settings of every command that talks to other hosts.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use lanebreak::{Builder, Endpoint, SharedKeys};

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
    /// Also listen on TCP, for callers whose UDP is blocked [env: LANEBREAK_TCP]
    #[arg(long)]
    tcp: bool,
    /// Let calls fail where UDP is blocked, and never send them by TCP [env: LANEBREAK_TCP_FALLBACK=false]
    #[arg(long)]
    no_tcp_fallback: bool,
    /// Use no key: anyone who can reach the port can call, and anyone on the path can read and forge
    #[arg(long, visible_alias = "without-keys")]
    no_key: bool,
    /// Use the certificate in this PEM file, and not keys. It also listens on TCP then [env: LANEBREAK_CERTIFICATE]
    #[arg(long, value_name = "FILE", help_heading = "Certificates")]
    certificate: Option<PathBuf>,
    /// That certificate's key [env: LANEBREAK_PRIVATE_KEY]
    #[arg(long, value_name = "FILE", help_heading = "Certificates")]
    private_key: Option<PathBuf>,
    /// The CAs whose certificates are accepted [env: LANEBREAK_CA]
    #[arg(long, value_name = "FILE", help_heading = "Certificates")]
    ca: Option<PathBuf>,
    /// Their revocation lists [env: LANEBREAK_CRL]
    #[arg(long, value_name = "FILE", help_heading = "Certificates")]
    crl: Option<PathBuf>,
    /// The SPIFFE ID or DNS name that a server must have [default: the name that is called] [env: LANEBREAK_SERVER_IDENTITY]
    #[arg(long, value_name = "IDENTITY", help_heading = "Certificates")]
    server_identity: Option<String>,
    /// While a fleet moves from keys: `call` with them, then only `accept` them [default: refuse] [env: LANEBREAK_SHARED_KEYS]
    #[arg(long, value_name = "STAGE", help_heading = "Certificates")]
    shared_keys: Option<SharedKeys>,
}

impl NetworkArguments {
    pub fn builder(&self) -> anyhow::Result<Builder> {
        let builder = self.certificate.iter().fold(Endpoint::builder(), Builder::certificate);
        let builder = self.private_key.iter().fold(builder, Builder::private_key);
        let builder = self.ca.iter().fold(builder, Builder::ca);
        let builder = self.crl.iter().fold(builder, Builder::crl);
        let builder = self.server_identity.iter().fold(builder, Builder::server_identity);
        let builder = self.shared_keys.into_iter().fold(builder, Builder::shared_keys);
        let builder = match self.no_key {
            true => builder.without_keys(),
            false => builder.with_keys_if_needed(keys::give_to)?,
        };
        let builder = self.mtu.into_iter().fold(builder, Builder::mtu);
        let builder = self.link_gbps.into_iter().fold(builder, Builder::link_gbps);
        let builder = self.dscp.into_iter().fold(builder, Builder::dscp);
        let builder = if self.tcp { builder.tcp(true) } else { builder };
        let builder = if self.no_tcp_fallback { builder.tcp_fallback(false) } else { builder };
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
    /// An endpoint that can reach `peer`, which is an address of `name`.
    pub fn endpoint(&self, name: &str, peer: SocketAddr) -> anyhow::Result<Endpoint> {
        self.bind(self.network.builder()?, name, peer)
    }

    /// The first of `HOST:PORT`'s addresses that answers, or else its first, with an endpoint that can reach it.
    pub fn reach(&self, peer: &str) -> anyhow::Result<(Endpoint, SocketAddr)> {
        let addresses = addresses_of(peer)?;
        for &address in addresses.iter().filter(|_| addresses.len() > 1) {
            let Ok(endpoint) = self.endpoint(peer, address) else { continue };
            if endpoint.with_timeout(PROBE_TIMEOUT).ping(address, "").wait().is_ok() {
                return Ok((endpoint, address));
            }
            endpoint.close();
        }
        Ok((self.endpoint(peer, addresses[0])?, addresses[0]))
    }

    /// Its calls check the server's certificate for `name`, though they go by address.
    pub fn bind(&self, builder: Builder, name: &str, peer: SocketAddr) -> anyhow::Result<Endpoint> {
        Ok(builder.bind(self.bind.map_or_else(|| facing(peer), Ok)?)?.in_role_at(name, peer))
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
    addresses.iter_mut().for_each(|address| address.set_ip(address.ip().to_canonical()));
    addresses.sort_by_key(SocketAddr::is_ipv6);
    Ok(addresses)
}
