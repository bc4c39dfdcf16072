//! What the switch itself costs, measured with plain UDP on 28 cores or more.
//!
//! Host 0 calls echo servers in two racks: directly, through idle switches, and while other hosts keep its
//! port full of bulk. Run `cargo run --release -p lanebreak-switch --example relay_bench`.

mod flood;

use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicUsize};
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use lanebreak_switch::model::{Ecn, Fabric};
use lanebreak_switch::{AddressPlan, Config, Counter, Panel, Role, Threads, Waiting, run_until};
use lanebreak_udp::{Envelope, Inbox, Options, Socket};
use nix::sched::{CpuSet, sched_setaffinity};

const SEGMENT_BYTES: usize = 1472;
const SERVERS: [usize; 22] = [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 41, 42, 43, 44, 45, 46, 47, 48, 49, 50, 51];
const FIRST_BULK_SENDERS: [usize; 2] = [15, 55];

/// A step that has lost a packet counts as this long.
const GIVE_UP: Duration = Duration::from_millis(20);

#[derive(Parser)]
struct Arguments {
    /// The rate of each link.
    #[arg(long, default_value_t = 10)]
    gbps: u64,
    /// Express threads in each switch.
    #[arg(long, default_value_t = 2)]
    express: usize,
    /// Bulk threads in each switch.
    #[arg(long, default_value_t = 1)]
    bulk: usize,
    /// Puts the hosts on TUN ports, which needs root.
    #[arg(long)]
    tun: bool,
    /// Floods with the kernel's TCP.
    #[arg(long, requires = "tun")]
    tcp: bool,
    /// Bulk senders in each rack, up to 25.
    #[arg(long, default_value_t = 2)]
    senders: usize,
    /// Packets in each bulk batch.
    #[arg(long, default_value_t = 44)]
    batch: usize,
    /// Bulk bytes in flight.
    #[arg(long, default_value_t = 500_000)]
    window: i64,
    /// Milliseconds for each figure.
    #[arg(long, default_value_t = 200)]
    ms: u64,
}

struct Bench {
    arguments: Arguments,
    plan: AddressPlan,
    next_core: AtomicUsize,
    stop: AtomicBool,
    /// The bulk bytes that may be sent, and those that have come.
    credit: AtomicI64,
    delivered: AtomicI64,
}

fn main() -> std::io::Result<()> {
    let arguments = Arguments::parse();
    let fabric = Fabric { link_bits_per_second: arguments.gbps * 1_000_000_000, ..Fabric::default() };
    let (plan, _reservation) =
        if arguments.tun { AddressPlan::reserve_tun(fabric)? } else { AddressPlan::reserve(fabric)? };
    let (next_core, stop, credit, delivered) = (1.into(), false.into(), 0.into(), 0.into());
    let bench = &Bench { arguments, plan, next_core, stop, credit, delivered };
    let folder = tempfile::tempdir_in("/dev/shm")?;
    let path = |rack: usize| folder.path().join(rack.to_string());
    let panels = [Panel::create(&path(0), &fabric, 0)?, Panel::create(&path(1), &fabric, 1)?];
    thread::scope(|scope| {
        for rack in 0..fabric.racks {
            let config = Config::new(bench.plan.clone(), rack, path(rack));
            scope.spawn(move || bench.switch(config));
        }
        for hosts in SERVERS.chunks(2) {
            scope.spawn(move || bench.echo(hosts));
        }
        thread::sleep(Duration::from_millis(500));
        let hosts = FIRST_BULK_SENDERS.map(|first| first..first + bench.arguments.senders);
        if bench.arguments.tcp {
            bench.flood_with_tcp(scope, hosts)
        } else {
            bench.flood_with_udp(scope, hosts)
        }
        thread::sleep(Duration::from_millis(50));
        bench.measure();
        bench.stop.store(true, Relaxed);
    });
    panels.iter().for_each(report);
    Ok(())
}

fn report(panel: &Panel) {
    let statistics = panel.statistics();
    let lags =
        [statistics.express_lag, statistics.bulk_lag].map(|lag| (lag.reading.p99_ns, lag.sending.p99_ns));
    println!(
        "switch: {} drops, {} kernel drops, {} batches, P99 lag in ns (read, send) of express and bulk {lags:?}",
        statistics.switch_drops(),
        statistics[Counter::KernelDrops],
        statistics[Counter::ForwardedBatches],
    );
}

fn pin(core: usize) {
    let mut cores = CpuSet::new();
    cores
        .set(core)
        .and_then(|()| sched_setaffinity(nix::unistd::Pid::from_raw(0), &cores))
        .expect("too few cores");
}

fn send(socket: &Socket, to: SocketAddr, priority: u8, bytes: &[u8]) {
    let envelope =
        Envelope { to, from: None, segment_bytes: SEGMENT_BYTES, dscp: priority << 3, ecn: Ecn::NotEct };
    socket.send(&envelope, bytes).expect("loopback takes everything");
}

fn receive_bytes(socket: &Socket, inbox: &mut Inbox) -> usize {
    socket.receive(inbox).expect("the socket is sound");
    inbox.iter_mut().map(|batch| batch.bytes.len()).sum()
}

impl Bench {
    fn take_core(&self) {
        pin(self.next_core.fetch_add(1, Relaxed));
    }

    /// Also moves the calling thread to the port of `host`.
    fn bind(&self, host: usize, address: SocketAddr) -> Socket {
        self.plan
            .enter(host)
            .and_then(|()| Socket::bind(address, &Options::default()))
            .expect("the port is free")
    }

    fn poll(&self, mut turn: impl FnMut()) {
        self.take_core();
        while !self.stop.load(Relaxed) {
            turn();
        }
    }

    fn switch(&self, config: Config) {
        let threads = |count| Threads { count, waiting: Waiting::Poll };
        let config =
            Config { express: threads(self.arguments.express), bulk: threads(self.arguments.bulk), ..config };
        let place = |role| if role == Role::Monitor { pin(0) } else { self.take_core() };
        run_until(&config, place, &self.stop).expect("the switch runs");
    }

    fn echo(&self, hosts: &[usize]) {
        let sockets: Vec<_> =
            hosts.iter().map(|&host| self.bind(host, self.plan.bind_address(host))).collect();
        let mut frame = vec![0; 1 << 16];
        self.poll(|| {
            for socket in &sockets {
                if let Ok(Some(batch)) = socket.receive_into(&mut frame) {
                    send(socket, batch.from, 7, batch.bytes);
                }
            }
        });
    }

    fn measure(&self) {
        self.take_core();
        let socket = self.bind(0, self.plan.bind_address(0));
        let row = |name: &str, address: &dyn Fn(usize) -> SocketAddr| {
            let cases =
                [(&SERVERS[..1], 100), (&SERVERS[11..12], 100), (&SERVERS[11..12], 2048), (&SERVERS, 600)];
            let (start, before) = (Instant::now(), self.delivered.load(Relaxed));
            let cells = cases.map(|(hosts, bytes)| {
                self.time_steps(&socket, &Vec::from_iter(hosts.iter().map(|&host| address(host))), bytes)
            });
            let gbps =
                (self.delivered.load(Relaxed) - before) as f64 * 8.0 / start.elapsed().as_nanos() as f64;
            println!("{name:7}| {} | {gbps:.2}", cells.join(" | "));
        };
        println!(
            "us at P50 P99 P99.9 | 100 B in rack | 100 B across | 2 KB across | step of 22 | bulk Gbit/s"
        );
        if !self.arguments.tun {
            row("direct", &|host| self.plan.bind_address(host));
        }
        row("quiet", &|host| self.plan.peer_address(0, host));
        self.credit.store(self.arguments.window, Relaxed);
        row("flood", &|host| self.plan.peer_address(0, host));
    }

    /// Calls all of `servers` at once, again and again with a random pause between.
    fn time_steps(&self, socket: &Socket, servers: &[SocketAddr], bytes: usize) -> String {
        let (request, mut inbox, mut times) = (vec![0; bytes], Inbox::new(8), Vec::new());
        let (end, mut random) =
            (Instant::now() + Duration::from_millis(self.arguments.ms), fastrand::Rng::with_seed(1));
        while Instant::now() < end {
            let (start, mut awaited) = (Instant::now(), bytes * servers.len());
            servers.iter().for_each(|&server| send(socket, server, 7, &request));
            while awaited > 0 && start.elapsed() < GIVE_UP {
                awaited = awaited.saturating_sub(receive_bytes(socket, &mut inbox));
            }
            times.push(start.elapsed());
            let resume = Instant::now() + Duration::from_nanos(random.u64(..20_000));
            while Instant::now() < resume {}
        }
        times.sort_unstable();
        let at =
            |per_mille: usize| format!("{:5.1}", times[times.len() * per_mille / 1000].as_secs_f64() * 1e6);
        [500, 990, 999].map(at).join(" ")
    }
}
