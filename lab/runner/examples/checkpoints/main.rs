//! Many hosts push a large object each to host 0, through the software rack, while short calls go there too.
//!
//! Every host and switch is a process. Host 0 compares each byte as it arrives and keeps none, so no disk is measured.
//! Run `cargo run --release -p lanebreak-runner --example checkpoints`, on 24 cores or more for the times to mean anything.

mod caller;
mod part;
mod sink;

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::Parser;
use lanebreak_switch::model::Fabric;
use lanebreak_switch::{AddressPlan, Counter, Panel};
use serde::de::DeserializeOwned;

use self::caller::{SIZES, Times};
use self::part::{CALLERS, Part, Pushed, Setup};

const PART_VARIABLE: &str = "CHECKPOINTS_PART";

#[derive(Parser)]
struct Arguments {
    /// How many hosts push, half of them in each rack
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u8).range(2..=76))]
    senders: u8,
    /// The length of each object
    #[arg(long, default_value_t = 1_000)]
    mb: usize,
    /// The rate of each host's link. The short calls are scaled to it
    #[arg(long, default_value_t = 10.0)]
    gbps: f64,
}

fn main() -> anyhow::Result<()> {
    if let Ok(part) = std::env::var(PART_VARIABLE) {
        let (part, setup): (Part, Setup) = serde_json::from_str(&part)?;
        return part.play(&setup);
    }
    let Arguments { senders, mb, gbps } = Arguments::parse();
    let fabric = Fabric { link_bits_per_second: (gbps * 1e9) as u64, ..Fabric::default() };
    let ((plan, _ports), folder) = (AddressPlan::reserve(fabric)?, tempfile::tempdir()?);
    let setup = Setup { plan, folder: folder.path().into(), object_bytes: mb * 1_000_000, gbps };
    setup.fill_pool()?;
    let panels = [0, 1].map(|rack| Panel::create(&setup.panel(rack), &fabric, rack));
    let panels: Vec<_> = panels.into_iter().collect::<Result<_, _>>()?;

    let senders: Vec<_> =
        (0..senders.into()).map(|nth: usize| 2 + nth / 2 + nth % 2 * fabric.hosts_per_rack).collect();
    let start = |part| Process::start(part, &setup);
    let _switches = [start(Part::Switch(0))?, start(Part::Switch(1))?];
    let receiver = start(Part::Receiver)?;
    let only_callers = CALLERS.into_iter().filter(|host| !senders.contains(host));
    let hosts = senders.iter().map(|&host| (host, true)).chain(only_callers.map(|host| (host, false)));
    let mut hosts = hosts
        .map(|(host, pushes)| Ok((host, start(Part::Host { host, pushes })?)))
        .collect::<anyhow::Result<Vec<_>>>()?;

    part::sit(None);
    hosts.iter_mut().try_for_each(|(_, process)| process.advance())?;
    std::thread::sleep(Duration::from_secs(2));
    hosts.iter_mut().try_for_each(|(_, process)| process.advance())?;
    let peaks = std::thread::scope(|scope| {
        let ids = [receiver.child.id(), hosts[0].1.child.id()];
        let pushes = scope.spawn(|| report_pushes(&mut hosts[..senders.len()], setup.object_bytes));
        let mut peaks = [0; 2];
        while !pushes.is_finished() {
            peaks = [0, 1].map(|nth| own_memory_kb(ids[nth]).unwrap_or(0).max(peaks[nth]));
            std::thread::sleep(Duration::from_millis(20));
        }
        pushes.join().expect("reporting does not panic").map(|()| peaks)
    })?;
    println!(
        "peak memory, the shared payloads apart: receiver {} MB, a sender {} MB",
        peaks[0] / 1_000,
        peaks[1] / 1_000
    );
    let statistics: Vec<_> = panels.iter().map(Panel::statistics).collect();
    let drops: u64 = statistics.iter().map(|rack| rack.switch_drops() + rack[Counter::KernelDrops]).sum();
    println!("the switches dropped {drops} packets");
    hosts.iter_mut().try_for_each(|(_, process)| process.advance())?;
    report_calls(hosts.iter_mut().filter(|(host, _)| CALLERS.contains(host)))
}

fn report_pushes(senders: &mut [(usize, Process)], object_bytes: usize) -> anyhow::Result<()> {
    let began = Instant::now();
    let pushes =
        senders.iter_mut().map(|(_, process)| process.hear()).collect::<anyhow::Result<Vec<Pushed>>>()?;
    let (seconds, count) = (began.elapsed().as_secs_f64(), pushes.len());
    let gbps = (count * object_bytes) as f64 * 8e-9 / seconds;
    println!(
        "{count} objects of {} MB arrived byte-exact in {seconds:.1} s: {gbps:.2} Gbit/s",
        object_bytes / 1_000_000
    );
    let first = pushes.iter().map(|push| push.took).min().unwrap_or_default();
    let pause = pushes.iter().map(|push| push.longest_pause).max().unwrap_or_default();
    println!(
        "the first was done after {first:.1?}; the longest that any went without finishing a piece was {pause:.0?}"
    );
    Ok(())
}

fn report_calls<'a>(callers: impl Iterator<Item = &'a mut (usize, Process)>) -> anyhow::Result<()> {
    println!("host  bytes  lone P50 us  calls meanwhile  P50 us  P99 us  P99.9 us  P99 over lone");
    let mut worst = 0.0_f64;
    for (host, process) in callers {
        let Times { mut lone, mut flood } = process.hear()?;
        for (size, bytes) in SIZES.into_iter().enumerate() {
            let (calls, lone) = (flood[size].len(), quantile(&mut lone[size], 0.5));
            let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|part| quantile(&mut flood[size], part));
            worst = worst.max(p99 / lone);
            println!(
                "{host:4} {bytes:6} {lone:12.1} {calls:16} {p50:7.1} {p99:7.1} {p999:9.1} {:13.1}x",
                p99 / lone
            );
        }
    }
    println!("no short call failed, and the worst P99 was {worst:.1} times the lone median");
    Ok(())
}

/// In microseconds.
fn quantile(times_ns: &mut [u32], part: f64) -> f64 {
    times_ns.sort_unstable();
    times_ns.get((times_ns.len() as f64 * part) as usize).map_or(f64::NAN, |&ns| f64::from(ns) / 1e3)
}

fn own_memory_kb(process: u32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{process}/status")).ok()?;
    status.split_once("RssAnon:")?.1.split_whitespace().next()?.parse().ok()
}

/// A part in a process of its own. Each line of its input starts its next phase, and the input's end stops it.
struct Process {
    child: Child,
    output: BufReader<ChildStdout>,
}

impl Process {
    /// Returns once it is ready.
    fn start(part: Part, setup: &Setup) -> anyhow::Result<Self> {
        let mut child = Command::new(std::env::current_exe()?)
            .env(PART_VARIABLE, serde_json::to_string(&(part, setup))?)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let mut process = Self { output: BufReader::new(child.stdout.take().context("no pipe")?), child };
        process.hear().map(|()| process)
    }

    fn advance(&mut self) -> anyhow::Result<()> {
        Ok(self.child.stdin.as_mut().context("no pipe")?.write_all(b"\n")?)
    }

    fn hear<T: DeserializeOwned>(&mut self) -> anyhow::Result<T> {
        let mut line = String::new();
        ensure!(self.output.read_line(&mut line)? > 0, "a process failed");
        Ok(serde_json::from_str(&line)?)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // This closes its input first.
        let _ = self.child.wait();
    }
}
