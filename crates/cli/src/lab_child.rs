//! The hidden subcommand by which the lab starts its hosts and switches, and the transports that a host knows.

use std::fmt;
use std::process::ExitCode;

use clap::ValueEnum;
use lanebreak_lab::{Child, Part};
use lanebreak_peers::{Grpc, Quic, Tcp, TcpDscp};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum TransportName {
    /// Kernel TCP, with separate connections for short calls and bulk
    #[default]
    Tcp,
    /// The same, with short calls in the top priority
    TcpDscp,
    /// gRPC by tonic
    Grpc,
    /// QUIC by quinn, with a stream for each call
    Quic,
}

impl TransportName {
    /// Whether it is something other than UDP, which is all that a switch relays on loopback.
    pub fn needs_tun(self) -> bool {
        matches!(self, Self::Tcp | Self::TcpDscp | Self::Grpc)
    }
}

impl fmt::Display for TransportName {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(self.to_possible_value().ok_or(fmt::Error)?.get_name())
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    child: Child,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let never = match self.child.enter()? {
            Part::Switch(switch) => switch.run()?,
            Part::Host(host) => {
                match TransportName::from_str(&host.transport, false).map_err(anyhow::Error::msg)? {
                    TransportName::Tcp => host.run::<Tcp>()?,
                    TransportName::TcpDscp => host.run::<TcpDscp>()?,
                    TransportName::Grpc => host.run::<Grpc>()?,
                    TransportName::Quic => host.run::<Quic>()?,
                }
            }
        };
        match never {}
    }
}
