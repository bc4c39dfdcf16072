//! What certificates cost beside a shared key: on a warm call, on a first call, and when a server restarts under many callers.
//! `unshare -Urn sh -c 'ip link set lo up; cargo run --offline --release -p lanebreak-bench --example certificates -- restart'`
//!
//! A pair key is for one caller and one address, and the server is on a wildcard. So 64 endpoints that each call it at 300 loopback
//! addresses cost it what 19,200 callers would.

use std::io::{BufRead, BufReader};
use std::net::{Ipv4Addr, SocketAddr};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::Context;
use clap::Parser;
use lanebreak::{Builder, Bytes, Endpoint, Handler, Key, Outcome};
use lanebreak_test_support::certificates::{Authority, Folder};
use rustix::time::{ClockId, clock_gettime};

const PORT: u16 = 7400;
const ENDPOINTS: u32 = 64;
const REQUEST: Bytes = Bytes::from_static(&[7; 100]);

#[derive(Parser)]
struct Arguments {
    task: Task,
    /// Use a shared key, and no certificates
    #[arg(long)]
    key: bool,
    #[arg(long, default_value_t = 19_200)]
    callers: u32,
    /// The server's cores, for `taskset`
    #[arg(long, default_value = "0-7")]
    cores: String,
}

#[derive(Clone, clap::ValueEnum)]
enum Task {
    Warm,
    First,
    Restart,
    #[value(hide = true)]
    Serve,
}

struct Rig {
    arguments: Arguments,
    files: [Folder; 2],
}

struct Server(Child);

impl Server {
    fn cpu_time(&self) -> anyhow::Result<Duration> {
        let of_thread = |path| fs::read_to_string(path).ok()?.split(' ').next()?.parse::<u64>().ok();
        let threads = fs::read_dir(format!("/proc/{}/task", self.0.id()))?.flatten();
        Ok(Duration::from_nanos(threads.filter_map(|it| of_thread(it.path().join("schedstat"))).sum()))
    }

    fn resident_megabytes(&self) -> anyhow::Result<u64> {
        let pages = fs::read_to_string(format!("/proc/{}/statm", self.0.id()))?;
        Ok(pages.split(' ').nth(1).context("no statm")?.parse::<u64>()? * 4_096 / 1_000_000)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

fn builder(uses_key: bool) -> Builder {
    if uses_key { Endpoint::builder().keys(Key::from([7; 32])) } else { Endpoint::builder() }
}

fn address(nth: u32) -> SocketAddr {
    (Ipv4Addr::from_bits(0x7f01_0001 + nth), PORT).into()
}

impl Rig {
    fn server(&self) -> anyhow::Result<Server> {
        let mut command = Command::new("taskset");
        command.args(["-c", &self.arguments.cores]).arg(env::current_exe()?).arg("serve");
        command.args(self.arguments.key.then_some("--key")).envs(self.files[0].variables());
        let mut server = Server(command.stdout(Stdio::piped()).spawn()?);
        BufReader::new(server.0.stdout.take().context("no pipe")?).lines().next().context("no server")??;
        Ok(server)
    }

    fn caller(&self, nth: u32) -> anyhow::Result<Endpoint> {
        let (builder, path) = (builder(self.arguments.key), |name| self.files[1].path(name));
        let builder = match self.arguments.key {
            true => builder,
            false => builder.certificate(path("tls.crt")).private_key(path("tls.key")).ca(path("ca.crt")),
        };
        Ok(builder.bind((Ipv4Addr::from_bits(0x7f02_0001 + nth), 0))?)
    }

    /// Lone calls, and steps of 32, one after another.
    fn warm(&self) -> anyhow::Result<()> {
        let (server, caller) = (self.server()?, self.caller(0)?);
        let own_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
        caller.connect(address(0)).wait()?;
        for width in [1, 32] {
            let (before, began, mut times) = (server.cpu_time()? + own_time()?, Instant::now(), Vec::new());
            while began.elapsed() < Duration::from_secs(3) {
                let began = Instant::now();
                for answer in caller.step((0..width).map(|_| (address(0), "echo", REQUEST))).wait() {
                    anyhow::ensure!(answer? == REQUEST);
                }
                times.push(began.elapsed());
            }
            let each = (server.cpu_time()? + own_time()? - before) / (times.len() as u32 * width);
            println!("steps of {width}: {}; CPU a call at both ends {each:.2?}", spread(&mut times));
        }
        Ok(())
    }

    fn first(&self) -> anyhow::Result<()> {
        let (server, caller) = (self.server()?, self.caller(0)?);
        caller.connect(address(0)).wait()?;
        let (before, mut times) = (server.cpu_time()?, Vec::new());
        for nth in 1..=1_000 {
            let began = Instant::now();
            anyhow::ensure!(caller.call(address(nth), "echo", REQUEST).wait()? == REQUEST);
            times.push(began.elapsed());
        }
        println!(
            "first calls: {}; the server's CPU for each {:.0?}",
            spread(&mut times),
            (server.cpu_time()? - before) / 1_000
        );
        Ok(())
    }

    /// Each caller makes a call a second. The server is killed, and another starts at once.
    fn restart(&self) -> anyhow::Result<()> {
        let (mut server, pairs) = (self.server()?, self.arguments.callers);
        let callers = (0..ENDPOINTS).map(|nth| self.caller(nth)).collect::<anyhow::Result<Vec<_>>>()?;
        let (runtime, record) = (tokio::runtime::Runtime::new()?, Arc::new(Mutex::new(Vec::new())));
        let start = tokio::time::Instant::now();
        for nth in 0..pairs {
            let (caller, record) = (callers[(nth % ENDPOINTS) as usize].clone(), record.clone());
            // They join over five seconds, and are spread evenly over each second.
            let first = start + Duration::from_secs((nth % 5).into()) + Duration::from_secs(1) * nth / pairs;
            runtime.spawn(async move {
                let mut seconds = tokio::time::interval_at(first, Duration::from_secs(1));
                loop {
                    seconds.tick().await;
                    let (began, record) = (Instant::now(), record.clone());
                    let call = caller.call(address(nth / ENDPOINTS), "echo", REQUEST);
                    tokio::spawn(async move {
                        let result =
                            call.await.map(|answer| answer == REQUEST).map_err(|error| error.outcome());
                        record.lock().unwrap().push((nth, began, Instant::now(), result));
                    });
                }
            });
        }
        thread::sleep(Duration::from_secs(10));
        let megabytes = server.resident_megabytes()?;
        drop(server);
        server = self.server()?;
        let back_at = Instant::now();
        thread::sleep(Duration::from_secs(10));
        let (cpu_time, record) = (server.cpu_time()?, record.lock().unwrap());
        anyhow::ensure!(record.iter().all(|it| it.3 != Ok(false)), "a wrong answer");
        let (mut served_after, mut slowest) = (vec![Duration::MAX; pairs as usize], Duration::ZERO);
        for &(nth, began, ended, _) in record.iter().filter(|it| it.3.is_ok() && it.1 >= back_at) {
            served_after[nth as usize] = served_after[nth as usize].min(ended - back_at);
            slowest = slowest.max(ended - began);
        }
        let failed = |from: Instant| record.iter().filter(|it| it.1 >= from && it.3.is_err()).count();
        let unknown = record.iter().filter(|it| it.3 == Err(Outcome::Unknown)).count();
        println!(
            "{pairs} callers, {megabytes} MB: served again after {}; slowest call {slowest:.0?}; of the calls begun since {} failed, \
             and of those a second later {}; {unknown} unknown in all; the server's CPU in 10 s {cpu_time:.2?}",
            spread(&mut served_after),
            failed(back_at),
            failed(back_at + Duration::from_secs(1)),
        );
        Ok(())
    }
}

fn spread(times: &mut [Duration]) -> String {
    times.sort_unstable();
    let [median, p99, most] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    format!("median {median:.2?}, P99 {p99:.2?}, most {most:.2?}")
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let task = match arguments.task {
        Task::Warm => Rig::warm,
        Task::First => Rig::first,
        Task::Restart => Rig::restart,
        Task::Serve => {
            let echo = Handler::inline(|request| Ok(request.body().clone()));
            let _endpoint =
                builder(arguments.key).handle("echo", echo).bind((Ipv4Addr::UNSPECIFIED, PORT))?;
            println!("listening");
            loop {
                thread::park();
            }
        }
    };
    let ca = Authority::new("root").intermediate("issuer");
    task(&Rig { arguments, files: ["server", "caller"].map(|name| ca.folder_for(name)) })
}
