//! What the lab may use of this machine.
//!
//! Two labs that poll on the same core would each wait milliseconds for the other, so a lab claims its cores
//! first, and one that finds them taken lets all its threads sleep. A claim is the name of an abstract Unix
//! socket: it needs no file and no privilege, and ends with its process.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use rustix::param::clock_ticks_per_second;
use rustix::thread::{CpuSet, sched_getaffinity};

/// With fewer cores than this, no thread gets one to itself.
const CORES_TO_POLL: usize = 8;
/// With fewer cores than this, the built-in scenarios are scaled down.
const CORES_FOR_FULL_SCALE: usize = 24;

/// How long the lab watches the cores for other work before it starts its own.
const WATCH_FOR: Duration = Duration::from_millis(200);

/// A name that no other process holds for as long as this lives.
#[derive(Debug)]
pub struct Claim {
    _socket: UnixDatagram,
}

impl Claim {
    /// Takes the name, unless it is held.
    pub fn take(name: &str) -> Option<Self> {
        let address = SocketAddr::from_abstract_name(format!("lanebreak-lab-{name}")).ok()?;
        UnixDatagram::bind_addr(&address).ok().map(|socket| Self { _socket: socket })
    }
}

/// The cores in this process's affinity mask, and whether the lab has them to itself.
#[derive(Debug)]
pub struct Machine {
    cores: Vec<usize>,
    claims: Option<Vec<Claim>>,
}

impl Machine {
    /// Reads the affinity mask and claims its cores, all or none.
    pub fn claim() -> io::Result<Self> {
        let mask = sched_getaffinity(None)?;
        let cores: Vec<usize> = (0..CpuSet::MAX_CPU).filter(|&core| mask.is_set(core)).collect();
        let claims = cores.iter().map(|core| Claim::take(&format!("core-{core}"))).collect();
        Ok(Self { cores, claims })
    }

    /// The cores, in ascending order.
    pub fn cores(&self) -> &[usize] {
        &self.cores
    }

    /// Whether threads may be given cores to poll on.
    pub fn can_poll(&self) -> bool {
        self.claims.is_some() && self.cores.len() >= CORES_TO_POLL
    }

    /// The fraction of a built-in scenario's link rate and load that this machine can be asked to carry.
    pub fn scale(&self) -> f64 {
        match self.cores.len() {
            cores if !self.can_poll() => cores.min(CORES_TO_POLL) as f64 / 40.0,
            cores if cores < CORES_FOR_FULL_SCALE => cores as f64 / 32.0,
            _ => 1.0,
        }
    }

    /// Watches for a moment, and returns how many cores' worth of time other programs took on these cores.
    pub fn cores_in_other_use(&self) -> io::Result<f64> {
        let (began, before) = (Instant::now(), self.busy_ticks()?);
        thread::sleep(WATCH_FOR);
        let busy_seconds = (self.busy_ticks()? - before) as f64 / clock_ticks_per_second() as f64;
        Ok(busy_seconds / began.elapsed().as_secs_f64())
    }

    /// The user, nice and system time of these cores since boot.
    fn busy_ticks(&self) -> io::Result<u64> {
        let busy = |line: &str| {
            let mut fields = line.strip_prefix("cpu")?.split(' ');
            let ours = self.cores.contains(&fields.next()?.parse().ok()?);
            ours.then(|| fields.take(3).filter_map(|ticks| ticks.parse::<u64>().ok()).sum::<u64>())
        };
        Ok(fs::read_to_string("/proc/stat")?.lines().filter_map(busy).sum())
    }

    /// Why timings taken here meet no target, if so.
    pub fn warning(&self) -> Option<String> {
        let cores = self.cores.len();
        if cores < CORES_TO_POLL {
            Some(format!(
                "This machine is too small: with {cores} cores, every thread sleeps between packets."
            ))
        } else if self.claims.is_none() {
            Some("Another lab is using this machine's cores, so every thread of this one sleeps.".into())
        } else if cores < CORES_FOR_FULL_SCALE {
            Some(format!(
                "This machine is too small: it has {cores} cores of the {CORES_FOR_FULL_SCALE} wanted."
            ))
        } else {
            None
        }
    }
}
