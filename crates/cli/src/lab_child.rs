//! The hidden subcommand by which the lab starts its hosts and switches, and the transports that a host knows.

use std::fmt;
use std::process::ExitCode;

use clap::ValueEnum;
use lanebreak_lab::{Child, Classic, Lanebreak, Part};
use lanebreak_peers::{Grpc, Quic, Tcp, TcpDscp};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum TransportName {
    /// Lanebreak, with keys on
    #[default]
    Lanebreak,
    /// An imitation of Homa: the same engine with Homa's default settings
    Classic,
    /// Kernel TCP, with separate connections for short calls and bulk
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

    pub fn environment(self) -> &'static [(&'static str, &'static str)] {
        if matches!(self, Self::Lanebreak | Self::Classic) { &[] } else { lanebreak_peers::ENVIRONMENT }
    }
}

impl fmt::Display for TransportName {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(self.to_possible_value().ok_or(fmt::Error)?.get_name())
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    plan: String,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let never = match Child::enter(&self.plan)? {
            Part::Switch(switch) => switch.run()?,
            Part::Host(host) => {
                match TransportName::from_str(&host.transport, false).map_err(anyhow::Error::msg)? {
                    TransportName::Lanebreak => host.run::<Lanebreak>()?,
                    TransportName::Classic => host.run::<Classic>()?,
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
