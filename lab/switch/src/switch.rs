//! The top-of-rack switch: its ports, its threads, and the monitor that keeps its panel up to date.

use std::convert::Infallible;
use std::io;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread;
use std::time::Duration;

use crossbeam_utils::CachePadded;
use lanebreak_udp::Doorbell;
use nix::sys::resource::{Resource, getrlimit, setrlimit};

use crate::capture::Capture;
use crate::clock::now_ns;
use crate::medium::{DropCount, Loopback, Medium, Tun};
use crate::model::{Fabric, Flow, Forwarder};
use crate::relay::{Relay, SharedPort, SharedRelay, Worker};
use crate::{Config, Counter, Flaws, Lane, Panel, PortId, QueueSample, Role};

/// Is the switch of `config.rack` until the process ends. Returns only an error.
///
/// Each thread first calls `on_thread_start`, which is the place to pin it. The calling thread becomes the
/// [`Role::Monitor`]. Once packets can flow, [`Panel::starts`] grows.
pub fn run(config: &Config, on_thread_start: impl Fn(Role) + Sync) -> io::Result<Infallible> {
    run_until(config, on_thread_start, &AtomicBool::new(false))?;
    unreachable!("nothing can have asked the switch to stop")
}

/// Like [`run`], but returns soon after `stop` is set. The packets in the switch are then lost.
pub fn run_until(
    config: &Config,
    on_thread_start: impl Fn(Role) + Sync,
    stop: &AtomicBool,
) -> io::Result<()> {
    config.validate()?;
    // Every partition has a socket for each of its ports, or a queue for each host.
    let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files)?;
    let rack = Rack::new(config)?;
    if config.plan.is_tun() {
        serve::<Tun>(&rack, config, &on_thread_start, stop)
    } else {
        serve::<Loopback>(&rack, config, &on_thread_start, stop)
    }
}

/// What the threads of a switch share.
pub(crate) struct Rack {
    pub(crate) number: usize,
    pub(crate) fabric: Fabric,
    pub(crate) flaws: Flaws,
    pub(crate) panel: Panel,
    pub(crate) capture: Option<Capture>,
    pub(crate) forwarder: Option<CachePadded<Mutex<Forwarder>>>,
    ports: Vec<SharedPort>,
}

impl Rack {
    fn new(config: &Config) -> io::Result<Self> {
        let fabric = *config.plan.fabric();
        let ports = PortId::all(&fabric, config.rack).into_iter().map(|id| SharedPort::new(id, &fabric));
        let panel = Panel::open(&config.panel, &fabric, config.rack)?;
        let pcap_name = format!("rack-{}-start-{}.pcap", config.rack, panel.starts());
        let capture =
            config.pcap_folder.as_ref().map(|folder| Capture::create(&folder.join(pcap_name))).transpose()?;
        let forwarder = fabric.forwarder().map(|forwarder| Mutex::new(forwarder).into());
        Ok(Self {
            number: config.rack,
            fabric,
            flaws: config.flaws,
            panel,
            capture,
            forwarder,
            ports: ports.collect(),
        })
    }

    /// The port with this [`PortId::index`].
    pub(crate) fn port(&self, index: usize) -> &SharedPort {
        &self.ports[index]
    }

    /// The port that a packet comes in by, unless it has no business in this rack.
    pub(crate) fn ingress(&self, flow: Flow) -> Option<PortId> {
        if self.holds(flow.source) {
            Some(PortId::HostLink(flow.source))
        } else {
            self.holds(flow.destination).then(|| PortId::UplinkIn(self.number, self.fabric.path_of(flow)))
        }
    }

    /// The port that a packet leaves by.
    pub(crate) fn egress(&self, flow: Flow) -> PortId {
        if self.holds(flow.destination) {
            PortId::Downlink(flow.destination)
        } else {
            PortId::UplinkOut(self.number, self.fabric.path_of(flow))
        }
    }

    pub(crate) fn holds(&self, host: usize) -> bool {
        self.fabric.hosts_in(self.number).contains(&host)
    }

    fn sample_queues(&self) {
        let at_ns = now_ns();
        for port in &self.ports {
            if let Some(depth_bytes) = port.take_deepest() {
                self.panel.append(&QueueSample { port: port.id, at_ns, depth_bytes });
            }
        }
    }
}

fn serve<M: Medium>(
    rack: &Rack,
    config: &Config,
    on_thread_start: &(impl Fn(Role) + Sync),
    stop: &AtomicBool,
) -> io::Result<()> {
    let mut media = M::open(config)?;
    let drop_counts = media.iter_mut().map(M::kernel_drops).collect();
    let mut media = media.into_iter();
    let [express, bulk] = Lane::ALL.map(|lane| {
        let relay = |(partition, medium)| Relay::new(rack, config, partition, medium).map(SharedRelay::new);
        config.partitions(lane).zip(&mut media).map(relay).collect::<io::Result<Vec<_>>>()
    });
    let (express, bulk, mut workers) = (express?, bulk?, Vec::new());
    for (lane, relays) in Lane::ALL.into_iter().zip([&express, &bulk]) {
        let threads = config.threads(lane);
        workers.extend(
            (0..threads.count).map(|thread| (lane.role(thread), Worker::new(relays, threads, thread))),
        );
    }
    let doorbells = workers.iter().map(|_| Doorbell::new()).collect::<io::Result<Vec<_>>>()?;
    let (halt, starting) = (AtomicBool::new(false), AtomicUsize::new(workers.len()));
    let relay = |role, worker: Worker<M>, doorbell| {
        on_thread_start(role);
        lanebreak_udp::tighten_timers();
        if starting.fetch_sub(1, Relaxed) == 1 {
            rack.panel.announce_start();
        }
        worker.run(&halt, doorbell)
    };
    thread::scope(|scope| {
        let spawn = |((role, state), doorbell)| {
            let named = thread::Builder::new().name(format!("sw-{role:?}").to_lowercase());
            named.spawn_scoped(scope, move || relay(role, state, doorbell)).expect("a thread can be started")
        };
        let threads: Vec<_> = workers.into_iter().zip(&doorbells).map(spawn).collect();
        on_thread_start(Role::Monitor);
        let should_stop = || stop.load(Relaxed) || threads.iter().any(|thread| thread.is_finished());
        let monitored = monitor(rack, drop_counts, should_stop);
        halt.store(true, Relaxed);
        doorbells.iter().for_each(Doorbell::ring);
        threads
            .into_iter()
            .try_for_each(|thread| thread.join().expect("a thread of the switch panicked"))
            .and(monitored)
    })
}

/// Does the bookkeeping that would cost a relaying thread a system call or a page fault.
fn monitor(rack: &Rack, mut drop_counts: Vec<DropCount>, should_stop: impl Fn() -> bool) -> io::Result<()> {
    let mut reported_drops = 0;
    loop {
        thread::sleep(Duration::from_nanos(QueueSample::INTERVAL_NS));
        let is_last = should_stop();
        rack.sample_queues();
        let drops = drop_counts.iter_mut().map(|count| count()).sum::<u64>().max(reported_drops);
        rack.panel.monitor_tally().add(Counter::KernelDrops, drops - reported_drops);
        reported_drops = drops;
        rack.capture.as_ref().map_or(Ok(()), Capture::flush)?;
        if is_last {
            return Ok(());
        }
    }
}
