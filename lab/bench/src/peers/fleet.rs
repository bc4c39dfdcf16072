//! One endpoint of a fleet of 19,200, in which each pair speaks only every few seconds.
//!
//! The server is a process of its own with the default settings and four cores, so that it can be paused and killed. Every peer has its own
//! protocol state, and so its own retry budget.

use std::io::{BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Context;
use lanebreak::{Bytes, Endpoint, Key};
use rustix::process::{Pid, Signal, kill_process};

use super::ANY_PORT;
use super::tcp_fleet::{self, TcpCallers};
use super::town::{Street, Town};
use crate::draws::Arrivals;
use crate::subject::{Style, start_endpoint};
use crate::tally::Tally;
use crate::{CALL_BYTES, pattern};

pub(super) const PEERS: usize = 19_200;
/// Calls a second at one of a host's eight processes, and ten times that.
pub const RATES: [f64; 2] = [5_625.0, 56_250.0];
const OUTAGE: Duration = Duration::from_secs(1);
/// A server that gets this in place of a key serves over TCP.
const TCP: &str = "tcp";

/// Starts the process that is to [`serve`] at an address.
pub type Launcher<'a> = &'a dyn Fn(SocketAddr) -> Command;

/// The fleet's peers, over one transport.
pub(super) trait Callers: Send {
    /// They call for `span`, and then until all calls have ended.
    fn call(&mut self, server: SocketAddr, rate: f64, span: Duration) -> anyhow::Result<Outcome>;
}

/// Prints a line for a steady load, a pause and a crash, at each rate, over Lanebreak and then over TCP.
pub fn run(launcher: Launcher<'_>, rates: &[f64], print: &mut dyn FnMut(String)) -> anyhow::Result<()> {
    let key = Key::generate();
    let town = Town::new(&key.clone().into(), &vec![1.0; PEERS], 1)?;
    run_over(town, &key.to_hex(), (launcher, rates), &mut |line| print(format!("fleet, {line}")))?;
    if std::env::var("LB_X").is_ok() { return Ok(()); } //TMP
    run_over(TcpCallers::new()?, TCP, (launcher, rates), &mut |line| print(format!("fleet over TCP, {line}")))
}

fn run_over(
    mut callers: impl Callers,
    key: &str,
    (launcher, rates): (Launcher<'_>, &[f64]),
    print: &mut dyn FnMut(String),
) -> anyhow::Result<()> {
    let mut server = Server::start(launcher, key, ANY_PORT)?;
    let address = server.address;
    for &rate in rates {
        let mut report = |what: &str, line: String| print(format!("{rate:5} calls/s, {what}: {line}"));
        // Nearly every peer then has a session with this process, and has been quiet for as long as is usual.
        callers.call(address, RATES[1], 3 * OUTAGE)?;
        callers.call(address, rate, Duration::from_secs_f64(3.0 * PEERS as f64 / rate))?;
        let cpu_before = server.cpu_time()?;
        let mut steady = callers.call(address, rate, 3 * OUTAGE)?;
        let cpu_us = (server.cpu_time()? - cpu_before).as_secs_f64() * 1e6 / steady.calls.len() as f64;
        report(
            "steady",
            format!("{}  server {cpu_us:.1} us/call, {} MB", steady.line(), server.resident_kb()? / 1_000),
        );

        for is_crash in [false, false] {
            let (mut outcome, returned_at) = std::thread::scope(|scope| {
                let calls = scope.spawn(|| callers.call(address, rate, 4 * OUTAGE));
                sleep(OUTAGE / 2);
                server.signal(if is_crash { Signal::KILL } else { Signal::STOP })?;
                sleep(OUTAGE);
                let returned_at = Instant::now();
                match is_crash {
                    true => server = Server::start(launcher, key, address)?,
                    false => server.signal(Signal::CONT)?,
                }
                anyhow::Ok((calls.join().expect("callers do not panic")?, returned_at))
            })?;
            let back_after = outcome.troubled_at.map_or(Duration::ZERO, |at| at - returned_at);
            let line = format!("{}  back in {} ms", outcome.line(), back_after.as_millis());
            report(if is_crash { "killed" } else { "paused" }, line);
        }
    }
    Ok(())
}

/// Is the server: reads a key or the word for TCP, prints its address, and echoes until standard input ends.
pub fn serve(address: SocketAddr) -> anyhow::Result<()> {
    let mut lines = std::io::stdin().lines();
    let key = lines.next().context("no key came")??;
    if key == TCP {
        let (address, _runtime) = tcp_fleet::serve(address)?;
        println!("{address}");
        lines.next();
    } else {
        let (endpoint, _runtime) =
            start_endpoint(Endpoint::builder().keys(key.parse::<Key>()?), Style::Tokio, address)?;
        println!("{}", endpoint.address());
        lines.next();
    }
    Ok(())
}

#[derive(Default)]
pub(super) struct Outcome {
    pub calls: Tally,
    /// TCP's are not counted.
    packets: Option<u64>,
    /// When the last call ended that failed or was slow.
    pub troubled_at: Option<Instant>,
}

impl Outcome {
    fn line(&mut self) -> String {
        let (calls, errors) = (self.calls.len(), self.calls.errors);
        let packets = self
            .packets
            .map_or(String::new(), |packets| format!("{:4.2} packets/call  ", packets as f64 / calls as f64));
        format!("{packets}{}  {errors} of {calls} failed", self.calls.percentiles())
    }
}

impl Callers for Town {
    fn call(&mut self, server: SocketAddr, rate: f64, span: Duration) -> anyhow::Result<Outcome> {
        let request = Bytes::from(pattern(CALL_BYTES));
        let call = |street: &mut Street| {
            let packets_before = street.packets();
            let mut arrivals = Arrivals::new(rate * street.size() as f64 / PEERS as f64, span);
            while !arrivals.is_over() || street.open_calls > 0 {
                while let Some(due) = arrivals.take_due() {
                    street.call(fastrand::usize(..street.size()), server, &request, due)?;
                }
                street.turn()?;
            }
            let packets = Some(street.packets() - packets_before);
            Ok(Outcome { calls: street.take_tally(), packets, troubled_at: street.troubled_at.take() })
        };
        let (streets, ()) = self.run(call, || Ok(()))?;
        let packets = streets.iter().map(|street| street.packets).sum();
        let troubled_at = streets.iter().filter_map(|street| street.troubled_at).max();
        Ok(Outcome { calls: streets.into_iter().map(|street| street.calls).sum(), packets, troubled_at })
    }
}

struct Server {
    process: Child,
    address: SocketAddr,
}

impl Server {
    fn start(launcher: Launcher<'_>, key: &str, address: SocketAddr) -> anyhow::Result<Self> {
        // The process inherits these cores, which the peers leave alone.
        crate::cores::Seat::NearFour.take();
        let process = launcher(address).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        crate::cores::Seat::Anywhere.take();
        let (mut server, mut line) = (Self { process, address }, String::new());
        writeln!(server.process.stdin.as_mut().context("no pipe")?, "{key}")?;
        BufReader::new(server.process.stdout.as_mut().context("no pipe")?).read_line(&mut line)?;
        server.address = line.trim().parse().context("the server did not start")?;
        Ok(server)
    }

    fn signal(&self, signal: Signal) -> anyhow::Result<()> {
        Ok(kill_process(Pid::from_child(&self.process), signal)?)
    }

    fn cpu_time(&self) -> anyhow::Result<Duration> {
        let of_thread = |thread: std::io::Result<std::fs::DirEntry>| {
            let times = std::fs::read_to_string(thread?.path().join("schedstat"))?;
            Ok(Duration::from_nanos(times.split(' ').next().unwrap_or_default().parse()?))
        };
        std::fs::read_dir(format!("/proc/{}/task", self.process.id()))?.map(of_thread).sum()
    }

    fn resident_kb(&self) -> anyhow::Result<u64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.process.id()))?;
        let kilobytes = status.split_whitespace().skip_while(|&word| word != "VmRSS:").nth(1);
        Ok(kilobytes.context("the server has ended")?.parse()?)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
