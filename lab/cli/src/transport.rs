//! The transports that a host knows, by their names on the command line.

use std::fmt;

use clap::ValueEnum;
use lanebreak_peers::{Grpc, GrpcOverLanebreak, Quic, Tcp, TcpCareful, TcpDscp};
use lanebreak_runner::{Classic, Lanebreak, Transport};

/// Work that can be done over any transport.
pub trait WithTransport {
    type Output;

    fn run<T: Transport>(self) -> Self::Output;
}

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
    /// The same, with reused buffers, small receive buffers and at most two long calls open at a caller
    TcpCareful,
    /// gRPC by tonic
    Grpc,
    /// The same tonic service over Lanebreak
    GrpcLanebreak,
    /// QUIC by quinn, with a stream for each call
    Quic,
}

impl TransportName {
    /// The other transports have no suspects.
    pub fn check_fail_fast(self, is_asked: bool) -> anyhow::Result<()> {
        let is_ours = matches!(self, Self::Lanebreak | Self::Classic);
        anyhow::ensure!(is_ours || !is_asked, "--fail-fast needs --transport lanebreak or classic");
        Ok(())
    }

    pub fn dispatch<W: WithTransport>(self, work: W) -> W::Output {
        match self {
            Self::Lanebreak => work.run::<Lanebreak>(),
            Self::Classic => work.run::<Classic>(),
            Self::Tcp => work.run::<Tcp>(),
            Self::TcpDscp => work.run::<TcpDscp>(),
            Self::TcpCareful => work.run::<TcpCareful>(),
            Self::Grpc => work.run::<Grpc>(),
            Self::GrpcLanebreak => work.run::<GrpcOverLanebreak>(),
            Self::Quic => work.run::<Quic>(),
        }
    }

    /// Whether it is something other than UDP, which is all that a switch relays on loopback.
    pub fn needs_tun(self) -> bool {
        matches!(self, Self::Tcp | Self::TcpDscp | Self::TcpCareful | Self::Grpc)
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
