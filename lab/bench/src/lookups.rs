//! `lanebreak lookups`: one caller makes steps among a fleet's worth of peers, so nearly every call finds its peer quiet.
//!
//! One process stands for the fleet. It is bound to the wildcard, on the loopback of a network namespace, and so answers at every
//! peer's address. TCP keeps an unencrypted connection to each.

use std::io::{self, BufRead, BufReader, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::ValueEnum;
use futures_util::future::try_join_all;
use lanebreak::{Bytes, Endpoint, Handler, Key};
use lanebreak_switch::Namespace;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CpuSet, sched_setaffinity};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::Mutex;

use crate::draws::{Arrivals, MAX_CALL_BYTES, draw_length};
use crate::tally::Tally;
use crate::{cores, pattern};

const PORT: u16 = 7_000;
const STEP_CALLS: usize = 36;
const SERVER_CORES: usize = 2;
/// After every peer has had one of the longest calls, the load runs for so long before it is measured.
const WARM_UP: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Transport {
    /// Lanebreak, with the method declared idempotent
    Declared,
    Undeclared,
    Tcp,
}

/// The load.
#[derive(clap::Args)]
pub struct Options {
    /// What to measure
    #[arg(value_enum)]
    transport: Transport,
    /// How many endpoints the fleet has
    #[arg(long, default_value_t = 19_200, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    peers: u32,
    /// Calls a second, in steps of 36
    #[arg(long, default_value_t = 5_625, value_parser = clap::value_parser!(u32).range(36..))]
    rate: u32,
    /// For how long to measure
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u64).range(1..=3_600))]
    seconds: u64,
    /// The caller's cores. The server has the next two
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    cores: u8,
    /// Serve for the parent process
    #[arg(long, hide = true)]
    serve: bool,
}

#[derive(Clone)]
enum Caller {
    Lanebreak(Endpoint),
    Tcp(Arc<[Mutex<Option<TcpStream>>]>),
}

impl Options {
    /// Gives `print` a line of results.
    pub fn run(&self, print: &mut dyn FnMut(String)) -> anyhow::Result<()> {
        let most = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;
        if self.serve {
            return serve(self.transport);
        }
        let (namespace, key, own) = (Namespace::new()?, Key::generate(), usize::from(self.cores));
        ensure!(
            cores::count() >= own + SERVER_CORES,
            "the caller and the server need {} cores",
            own + SERVER_CORES
        );
        namespace.run("ip", "link set lo mtu 1500 up")?;
        let line = namespace.within(|| {
            keep_to(&cores::all()[own..][..SERVER_CORES])?;
            let server = Server::spawn(self.transport, &key)?;
            keep_to(&cores::all()[..own])?;
            Ok(self.measure(&server, key))
        })?;
        line.map(print)
    }

    fn measure(&self, server: &Server, key: Key) -> anyhow::Result<String> {
        let (runtime, peers) = (Runtime::new()?, self.peers as usize);
        let caller = match self.transport {
            Transport::Tcp => Caller::Tcp((0..peers).map(|_| Mutex::default()).collect()),
            transport => {
                let _declared = (transport == Transport::Declared).then_some("echo");
                Caller::Lanebreak(Endpoint::builder().keys(key).bind("127.0.0.1:8000")?)
            }
        };
        let longest = Bytes::from(pattern(MAX_CALL_BYTES));
        for peers in Vec::from_iter(0..peers).chunks(STEP_CALLS) {
            runtime
                .block_on(caller.step(&Vec::from_iter(peers.iter().map(|&peer| (peer, longest.clone())))))?;
        }
        self.call_for(WARM_UP, &caller, &runtime)?;
        let totals =
            || anyhow::Ok([caller.packets()?, cores::cpu_time().as_secs_f64() * 1e6, server.cpu_us()?]);
        let before = totals()?;
        let mut steps = self.call_for(Duration::from_secs(self.seconds), &caller, &runtime)?;
        let (after, calls) = (totals()?, steps.len() * STEP_CALLS);
        let [packets, caller_us, server_us] = [0, 1, 2].map(|nth| (after[nth] - before[nth]) / calls as f64);
        let sessions = match &caller {
            Caller::Lanebreak(endpoint) => {
                format!("; {} sessions opened", endpoint.stats().counters.sessions_opened)
            }
            Caller::Tcp(_) => String::new(),
        };
        Ok(format!(
            "{:?}: {packets:.2} packets a call; CPU {caller_us:.1} + {server_us:.1} us; step {}; {} of {calls} failed{sessions}",
            self.transport,
            steps.percentiles(),
            steps.errors
        ))
    }

    fn call_for(&self, span: Duration, caller: &Caller, runtime: &Runtime) -> anyhow::Result<Tally> {
        let pool = Bytes::from(pattern(2 * MAX_CALL_BYTES));
        let call = |_| {
            let offset = fastrand::usize(..MAX_CALL_BYTES);
            (fastrand::usize(..self.peers as usize), pool.slice(offset..offset + draw_length()))
        };
        let steps =
            Vec::from_iter(Arrivals::new(f64::from(self.rate) / STEP_CALLS as f64, span).map(|due| {
                let (calls, caller) = (Vec::from_iter((0..STEP_CALLS).map(call)), caller.clone());
                std::thread::sleep(due.saturating_duration_since(Instant::now()));
                runtime.spawn(async move { (caller.step(&calls).await, due.elapsed()) })
            }));
        let mut tally = Tally::default();
        for step in steps {
            let (failed, took) = runtime.block_on(step)?;
            tally.add(took, failed?);
        }
        Ok(tally)
    }
}

impl Caller {
    /// How many both ends have sent. TCP's are those of this thread's namespace.
    fn packets(&self) -> anyhow::Result<f64> {
        if let Self::Lanebreak(endpoint) = self {
            let counters = endpoint.stats().counters;
            return Ok((counters.packets_sent + counters.packets_received) as f64);
        }
        let table = std::fs::read_to_string("/proc/thread-self/net/snmp")?;
        let rows = Vec::from_iter(table.lines().filter(|row| row.starts_with("Tcp:")));
        let [names, values] = rows[..] else { anyhow::bail!("the kernel has no counters of TCP") };
        let sent = names.split(' ').zip(values.split(' ')).find(|&(name, _)| name == "OutSegs");
        Ok(sent.context("the kernel does not count segments")?.1.parse()?)
    }

    /// Returns how many of the calls have failed.
    async fn step(&self, calls: &[(usize, Bytes)]) -> anyhow::Result<u64> {
        let responses = match self {
            Self::Lanebreak(endpoint) => {
                let step =
                    endpoint.step(calls.iter().map(|(peer, body)| (address(*peer), "echo", body.clone())));
                Vec::from_iter(step.await.into_iter().map(Result::ok))
            }
            Self::Tcp(connections) => {
                try_join_all(calls.iter().map(|(peer, body)| call_by_tcp(*peer, &connections[*peer], body)))
                    .await?
            }
        };
        let is_right =
            responses.iter().zip(calls).all(|(it, (_, body))| it.as_ref().is_none_or(|it| it == body));
        ensure!(is_right, "a response was wrong");
        Ok(responses.iter().filter(|response| response.is_none()).count() as u64)
    }
}

async fn call_by_tcp(
    peer: usize,
    connection: &Mutex<Option<TcpStream>>,
    body: &[u8],
) -> io::Result<Option<Bytes>> {
    let mut connection = connection.lock().await;
    let stream = match &mut *connection {
        Some(stream) => stream,
        none => none.insert(without_delay(TcpStream::connect(address(peer)).await?)?),
    };
    stream.write_all(body).await?;
    let mut response = vec![0; body.len()];
    stream.read_exact(&mut response).await?;
    Ok(Some(response.into()))
}

fn without_delay(stream: TcpStream) -> io::Result<TcpStream> {
    stream.set_nodelay(true).map(|()| stream)
}

fn address(peer: usize) -> SocketAddr {
    (Ipv4Addr::from_bits((127 << 24) + (1 << 20) + 1 + peer as u32), PORT).into()
}

fn keep_to(cores: &[usize]) -> io::Result<()> {
    let mut mask = CpuSet::new();
    cores.iter().for_each(|&core| mask.set(core));
    Ok(sched_setaffinity(None, &mask)?)
}

/// It is killed when this is dropped.
struct Server(Child);

impl Server {
    fn spawn(transport: Transport, key: &Key) -> io::Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["lookups", "--serve", &format!("{transport:?}").to_lowercase()]);
        let mut server = Self(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?);
        writeln!(server.0.stdin.as_mut().expect("it is piped"), "{}", key.to_hex())?;
        match BufReader::new(server.0.stdout.as_mut().expect("it is piped")).read_line(&mut String::new())? {
            0 => Err(io::Error::other("the server has ended")),
            _ => Ok(server),
        }
    }

    fn cpu_us(&self) -> anyhow::Result<f64> {
        let of_thread = |thread: io::Result<std::fs::DirEntry>| {
            let times = std::fs::read_to_string(thread?.path().join("schedstat"))?;
            Ok(times.split(' ').next().unwrap_or_default().parse::<f64>()? / 1e3)
        };
        std::fs::read_dir(format!("/proc/{}/task", self.0.id()))?.map(of_thread).sum()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Reads a key, prints an empty line once it listens, and echoes until its input ends.
fn serve(transport: Transport) -> anyhow::Result<()> {
    let (mut lines, runtime) = (io::stdin().lines(), Runtime::new()?);
    let key: Key = lines.next().context("the parent process has ended")??.parse()?;
    let (address, _entered) = (SocketAddr::from((Ipv4Addr::UNSPECIFIED, PORT)), runtime.enter());
    let _endpoint = if transport == Transport::Tcp {
        runtime.spawn(echo_by_tcp(runtime.block_on(TcpListener::bind(address))?));
        None
    } else {
        let echo = Handler::tokio(async |request| Ok(request.into_body()));
        Some(Endpoint::builder().keys(key).handle("echo", echo).bind(address)?)
    };
    println!();
    lines.for_each(drop);
    Ok(())
}

async fn echo_by_tcp(listener: TcpListener) -> io::Result<()> {
    loop {
        let mut stream = without_delay(listener.accept().await?.0)?;
        tokio::spawn(async move {
            let mut request = vec![0; MAX_CALL_BYTES];
            while let length @ 1.. = stream.read(&mut request).await? {
                stream.write_all(&request[..length]).await?;
            }
            io::Result::Ok(())
        });
    }
}
