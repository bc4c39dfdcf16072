//! The hidden subcommand by which the lab starts its hosts and switches.

use std::convert::Infallible;
use std::process::ExitCode;

use clap::ValueEnum;
use lanebreak_runner::{Child, HostPlan, Part, Transport};

use super::transport::{TransportName, WithTransport};

#[derive(clap::Args)]
pub struct Arguments {}

impl Arguments {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let never = match Child::enter()? {
            Part::Switch(switch) => switch.run()?,
            Part::Host(host) => {
                TransportName::from_str(&host.transport, false).map_err(anyhow::Error::msg)?.dispatch(host)?
            }
        };
        match never {}
    }
}

impl WithTransport for HostPlan {
    type Output = anyhow::Result<Infallible>;

    fn run<T: Transport>(self) -> Self::Output {
        Self::run::<T>(self)
    }
}
