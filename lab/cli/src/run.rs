//! `lanebreak lab`: runs a scenario on real processes, checks the promises, and reports.

use std::process::ExitCode;

use anyhow::ensure;
use lanebreak_runner::{Machine, Options, RackKind};
use lanebreak_workload::Topology;

use super::interrupt;
use super::scenario::{ScenarioArguments, conclude};
use super::transport::TransportName;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    /// What carries the calls
    #[arg(long, value_name = "T", value_enum, default_value_t)]
    transport: TransportName,
    /// What joins the hosts
    #[arg(long, value_enum, default_value_t)]
    rack: RackName,
    /// On the process rack, put the hosts on TUN ports, as the transports over TCP always are. Needs root, or `unshare -Ur`
    #[arg(long)]
    tun: bool,
    /// Give Lanebreak this many threads in each lane, on tuned hosts with 20,000 calls a second or more
    /// [default: one for each 12.5 Gbit/s of the link, up to 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=8))]
    lane_threads: Option<u8>,
    /// Have the kernel rack drop all UDP, and Lanebreak's hosts listen on TCP
    #[arg(long)]
    no_udp: bool,
    /// Write the start of every delivered packet to DIR/rack-R-start-N.pcap. It slows the switches
    #[arg(long)]
    pcap: bool,
}

#[derive(Clone, Copy, Default, PartialEq, clap::ValueEnum)]
enum RackName {
    /// The lab's own switch, a process for each rack
    #[default]
    Process,
    /// Network namespaces, veth and HTB. Needs iproute2, and root or `unshare -Ur`
    Kernel,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        ensure!(!self.pcap || self.rack == RackName::Process, "--pcap needs --rack process");
        ensure!(!self.no_udp || self.rack == RackName::Kernel, "--no-udp needs --rack kernel");
        self.transport.check_fail_fast(self.scenario.fail_fast)?;
        let machine = Machine::claim()?;
        let workload = self.scenario.load(machine.scale())?;
        let dir = self.scenario.make_out_dir()?;
        let usual = self.scenario.lab_options(self.transport, &workload.topology);
        let options = Options {
            rack: match self.rack {
                RackName::Process => RackKind::Process,
                RackName::Kernel => RackKind::Kernel,
            },
            no_udp: self.no_udp,
            host_environment: match usual.host_environment {
                [] if self.no_udp => &[("LANEBREAK_TCP", "true")],
                usual => usual,
            },
            tun: usual.tun || self.tun,
            lane_threads: self.lane_threads.map_or(usual.lane_threads, usize::from),
            pcap_folder: self.pcap.then(|| dir.clone()),
            ..usual
        };
        let history =
            interrupt::catching(|asked| lanebreak_runner::run(&workload, &machine, &options, asked))?;
        drop(machine);
        conclude(&dir, &workload, &history)
    }
}

impl ScenarioArguments {
    /// How the lab runs this transport, unless it is told more.
    pub fn lab_options(&self, transport: TransportName, topology: &Topology) -> Options {
        Options {
            transport: transport.to_string(),
            host_environment: transport.environment(),
            seed: self.seed,
            warm: self.warm,
            fail_fast: self.fail_fast,
            no_priorities: self.no_priorities,
            hosts: self.hosts.into(),
            rack: RackKind::Process,
            tun: transport.needs_tun(),
            small_batches: transport == TransportName::Quic,
            separate_calls: matches!(
                transport,
                TransportName::Grpc | TransportName::GrpcLanebreak | TransportName::Quic
            ),
            lane_threads: lane_threads_for(topology.link_gbps),
            no_udp: false,
            pcap_folder: None,
        }
    }
}

/// As a service would choose: one thread receives at least half of a 25 Gbit/s link.
fn lane_threads_for(link_gbps: f64) -> usize {
    ((link_gbps / 12.5).ceil() as usize).clamp(1, 3)
}
