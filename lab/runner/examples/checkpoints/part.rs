//! What each process does, and on which cores.

use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{LazyLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use lanebreak::{Builder, Bytes, Endpoint, Key, Lane, Polling, Role};
use lanebreak_switch::{self as switch, AddressPlan, Config, Threads, Waiting};
use lanebreak_transfer::{BuilderExt, EndpointExt, Transfer};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};

use crate::caller;
use crate::sink::Sink;

/// Two in each rack, of which the second also pushes.
pub const CALLERS: [usize; 4] = [1, 2, 41, 42];
/// Three for each switch, two for the receiver and two for each caller.
const POLLING_THREADS: usize = 16;
/// Each host's object starts this much further into the pool than the last, so that no two are alike.
const STAGGER_BYTES: usize = 4_099;

/// How many lines of input have come. The lone phase is 1 and the flood 2.
pub static PHASE: AtomicUsize = AtomicUsize::new(0);

#[derive(Clone, Serialize, Deserialize)]
pub struct Setup {
    pub plan: AddressPlan,
    pub folder: PathBuf,
    pub object_bytes: usize,
    pub gbps: f64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Part {
    Switch(usize),
    Receiver,
    Host { host: usize, pushes: bool },
}

#[derive(Serialize, Deserialize)]
pub struct Pushed {
    pub took: Duration,
    pub longest_pause: Duration,
}

impl Setup {
    pub fn panel(&self, rack: usize) -> PathBuf {
        self.folder.join(format!("panel-{rack}"))
    }

    pub fn fill_pool(&self) -> io::Result<()> {
        let (mut file, mut block) = (File::create(self.folder.join("pool"))?, vec![0; 1 << 20]);
        for _ in 0..(self.object_bytes + self.plan.fabric().hosts() * STAGGER_BYTES).div_ceil(block.len()) {
            fastrand::fill(&mut block);
            file.write_all(&block)?;
        }
        file.sync_all()
    }

    /// The object of each host.
    #[allow(unsafe_code)]
    fn objects(&self) -> io::Result<Vec<Bytes>> {
        // SAFETY: the file is in a folder of our own, and nothing writes to it once the processes have started.
        let pool = Bytes::from_owner(unsafe { memmap2::Mmap::map(&File::open(self.folder.join("pool"))?) }?);
        let starts = (0..self.plan.fabric().hosts()).map(|host| host * STAGGER_BYTES);
        Ok(starts.map(|start| pool.slice(start..start + self.object_bytes)).collect())
    }

    /// `seat` gives the threads that poll.
    fn builder(&self, seat: impl Fn(Role) -> Option<usize> + Send + Sync + 'static) -> Builder {
        let polling =
            |role| if seat(role).is_some() && has_cores() { Polling::Forever } else { Polling::Briefly };
        Endpoint::builder()
            .keys(Key::from([7; 32]))
            .link_gbps(self.gbps)
            .polling(Lane::Express, polling(Role::Express(0)))
            .polling(Lane::Bulk, polling(Role::Bulk(0)))
            .on_thread_start(move |role| sit(seat(role)))
    }
}

impl Part {
    pub fn play(self, setup: &Setup) -> anyhow::Result<()> {
        sit(None);
        let (sender, phases) = mpsc::channel();
        thread::spawn(move || {
            io::stdin().lines().for_each(|_| _ = sender.send(PHASE.fetch_add(1, Relaxed)));
            std::process::exit(0);
        });
        match self {
            Self::Switch(rack) => run_switch(setup, rack),
            Self::Receiver => {
                let builder = setup.builder(|role| {
                    [Role::Express(0), Role::Bulk(0)].iter().position(|&r| r == role).map(|nth| 6 + nth)
                });
                let builder = setup.plan.aliases(0).fold(builder, Builder::alias);
                let _endpoint = builder.serve(Sink(setup.objects()?)).bind(setup.plan.bind_address(0))?;
                say(&())?;
                phases.iter().for_each(drop);
                Ok(())
            }
            Self::Host { host, pushes } => run_host(setup, host, pushes, &phases),
        }
    }
}

fn run_switch(setup: &Setup, rack: usize) -> anyhow::Result<()> {
    let threads =
        |count| Threads { count, waiting: if has_cores() { Waiting::Poll } else { Waiting::Sleep } };
    let config = Config {
        express: threads(2),
        bulk: threads(1),
        ..Config::new(setup.plan.clone(), rack, setup.panel(rack))
    };
    say(&())?;
    match switch::run(&config, |role| match role {
        switch::Role::Express(nth) => sit(Some(3 * rack + nth)),
        switch::Role::Bulk(_) => sit(Some(3 * rack + 2)),
        switch::Role::Monitor => sit(None),
    })? {}
}

fn run_host(setup: &Setup, host: usize, pushes: bool, phases: &mpsc::Receiver<usize>) -> anyhow::Result<()> {
    let seat = CALLERS.iter().position(|&caller| caller == host).map(|nth| 8 + 2 * nth);
    let endpoint = setup
        .builder(move |role| seat.filter(|_| role == Role::Express(0)))
        .bind(setup.plan.bind_address(host))?;
    let (receiver, object, gbps) =
        (setup.plan.peer_address(host, 0), setup.objects()?.swap_remove(host), setup.gbps);
    endpoint.connect(receiver).wait()?;
    say(&())?;
    phases.recv()?;
    let calls = seat.map(|seat| {
        let endpoint = endpoint.clone();
        thread::spawn(move || {
            sit(Some(seat + 1));
            caller::run(&endpoint, receiver, gbps)
        })
    });
    phases.recv()?;
    if pushes {
        say(&follow(endpoint.push(receiver, &host.to_string(), object))?)?;
    }
    calls.map_or(Ok(()), |calls| say(&calls.join().expect("calling does not panic")?))?;
    phases.iter().for_each(drop);
    Ok(())
}

fn follow(mut push: Transfer<()>) -> anyhow::Result<Pushed> {
    let began = Instant::now();
    let (mut progress, mut moved_at, mut longest_pause) = (push.progress(), began, Duration::ZERO);
    while push.try_result().transpose()?.is_none() {
        thread::sleep(Duration::from_millis(10));
        longest_pause = longest_pause.max(moved_at.elapsed());
        if push.progress() != progress {
            (progress, moved_at) = (push.progress(), Instant::now());
        }
    }
    Ok(Pushed { took: began.elapsed(), longest_pause })
}

fn say(news: &impl Serialize) -> anyhow::Result<()> {
    Ok(writeln!(io::stdout(), "{}", serde_json::to_string(news)?)?)
}

/// Read before any thread is pinned.
static CORES: LazyLock<Vec<usize>> = LazyLock::new(|| {
    sched_getaffinity(None)
        .map_or(Vec::new(), |mask| (0..CpuSet::MAX_CPU).filter(|&core| mask.is_set(core)).collect())
});

pub fn has_cores() -> bool {
    CORES.len() >= POLLING_THREADS + 8
}

/// Moves this thread to a core of its own, counted from the last, or with `None` to those that the rest share.
pub fn sit(seat: Option<usize>) {
    if has_cores() {
        let (shared, own) = CORES.split_at(CORES.len() - POLLING_THREADS);
        let mut mask = CpuSet::new();
        seat.map_or(shared, |seat| &own[POLLING_THREADS - 1 - seat..][..1])
            .iter()
            .for_each(|&core| mask.set(core));
        // An unpinned thread is only noisier.
        let _ = sched_setaffinity(None, &mask);
    }
}
