//! Samples the depths of the ports that face hosts. The kernel keeps no high-water mark, so a peak between two
//! samples is missed.

use std::cmp::Reverse;
use std::io;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use lanebreak_switch::model::Fabric;
use lanebreak_switch::{Namespace, PortId};
use lanebreak_workload::{Host, PortSamples, QueueSample, Workload};

use super::classes::Classes;
use super::wiring::port_to_host;
use crate::clock::monotonic_ns;

const SAMPLE_EVERY: Duration = Duration::from_millis(1);
/// So many ports, those to which the trace sends most, are in every sample. The others take turns, one in each.
const ALWAYS_WATCHED: usize = 2;

/// For each host, its port's samples, on the monotonic clock.
type Samples = Vec<Vec<QueueSample>>;

/// Samples until it is finished or dropped.
pub struct Monitor {
    running: Sender<()>,
    thread: JoinHandle<io::Result<Samples>>,
}

impl Monitor {
    pub fn start(workload: &Workload, &fabric: &Fabric, switches: &[Namespace]) -> io::Result<Self> {
        let mut racks = switches[..fabric.racks].iter().map(Classes::open).collect::<io::Result<Vec<_>>>()?;
        let hosts = busiest_first(workload);
        let (running, ended) = mpsc::channel();
        let thread = thread::Builder::new().name("port monitor".into()).spawn(move || {
            let (always, others) = hosts.split_at(ALWAYS_WATCHED.min(hosts.len()));
            let (mut others, mut samples) = (others.iter().cycle(), vec![Vec::new(); fabric.hosts()]);
            while ended.recv_timeout(SAMPLE_EVERY) == Err(RecvTimeoutError::Timeout) {
                for &host in always.iter().chain(others.next()) {
                    let queues = racks[fabric.rack_of(host)].read(&port_to_host(host))?;
                    let bytes = queues.map(|queue| queue.queued_bytes);
                    if bytes.iter().any(|&bytes| bytes > 0) {
                        samples[host].push(QueueSample { at_ns: monotonic_ns(), bytes });
                    }
                }
            }
            Ok(samples)
        })?;
        Ok(Self { running, thread })
    }

    /// The samples from `zero_ns` on, and the most that a port held in any.
    pub fn finish(self, zero_ns: u64) -> io::Result<(Vec<PortSamples>, u64)> {
        drop(self.running);
        let by_host = self.thread.join().expect("sampling does not panic")?;
        let from_zero =
            |sample: QueueSample| Some(QueueSample { at_ns: sample.at_ns.checked_sub(zero_ns)?, ..sample });
        let ports = by_host.into_iter().enumerate().map(|(host, samples)| PortSamples {
            name: PortId::Downlink(host).to_string(),
            samples: samples.into_iter().filter_map(from_zero).collect(),
        });
        let ports = Vec::from_iter(ports.filter(|port| !port.samples.is_empty()));
        let depths = ports.iter().flat_map(|port| &port.samples).map(|sample| sample.bytes.map(u64::from));
        let peak_bytes = depths.map(|bytes| bytes.iter().sum()).max().unwrap_or(0);
        Ok((ports, peak_bytes))
    }
}

/// The first host of each machine, by the bytes that the trace sends to the machine.
fn busiest_first(Workload { topology, trace, .. }: &Workload) -> Vec<usize> {
    let port_of = |host| topology.machine_of(host).start as usize;
    let mut bytes = vec![0; topology.hosts() as usize];
    for row in trace {
        bytes[port_of(row.dst)] += u64::from(row.request_bytes);
        bytes[port_of(row.src)] += u64::from(row.response_bytes);
    }
    let mut ports = Vec::from_iter((0..topology.hosts()).map(Host).map(port_of));
    ports.dedup();
    ports.sort_by_key(|&port| Reverse(bytes[port]));
    ports
}
