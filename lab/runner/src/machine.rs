//! What the lab may use of this machine.
//!
//! Two labs that poll on the same core would each wait milliseconds for the other, so a lab claims its cores
//! first, and one that finds them taken lets all its threads sleep. A claim is the name of an abstract Unix
//! socket: it needs no file and no privilege, and ends with its process.

use std::collections::BTreeMap;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::Duration;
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
struct Claim {
    _socket: UnixDatagram,
}

impl Claim {
    /// Takes the name, unless it is held.
    fn take(name: &str) -> Option<Self> {
        let address = SocketAddr::from_abstract_name(format!("lanebreak-runner-{name}")).ok()?;
        UnixDatagram::bind_addr(&address).ok().map(|socket| Self { _socket: socket })
    }
}

/// The cores in this process's affinity mask, and whether the lab has them to itself.
#[derive(Debug)]
pub struct Machine {
    cores: Vec<usize>,
    claims: Option<Vec<Claim>>,
    occupied: Vec<usize>,
}

impl Machine {
    /// Reads the affinity mask and claims its cores, all or none.
    pub fn claim() -> io::Result<Self> {
        let mask = sched_getaffinity(None)?;
        let cores: Vec<usize> = (0..CpuSet::MAX_CPU).filter(|&core| mask.is_set(core)).collect();
        let claims = cores.iter().map(|core| Claim::take(&format!("core-{core}"))).collect();
        let mut machine = Self { cores, claims, occupied: Vec::new() };
        if machine.can_poll() {
            machine.occupied = watch_for_other_work(&machine.cores)?;
        }
        Ok(machine)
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
            cores if !self.can_poll() => cores.min(CORES_TO_POLL) as f64 / 80.0,
            cores if cores < CORES_FOR_FULL_SCALE => cores as f64 / 32.0,
            _ => 1.0,
        }
    }

    /// The cores on which other programs were working when the lab began.
    pub fn occupied_cores(&self) -> &[usize] {
        &self.occupied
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
        } else if !self.occupied.is_empty() {
            Some(format!("This machine is not idle: other programs were using cores {:?}.", self.occupied))
        } else {
            None
        }
    }
}

/// The cores that are busy for more than a third of the watch.
fn watch_for_other_work(cores: &[usize]) -> io::Result<Vec<usize>> {
    let before = busy_ticks()?;
    thread::sleep(WATCH_FOR);
    let (after, watch_ticks) =
        (busy_ticks()?, WATCH_FOR.as_millis() as u64 * clock_ticks_per_second() / 1000);
    let is_busy = |core: &usize| {
        after.get(core).zip(before.get(core)).is_some_and(|(now, then)| 3 * (now - then) > watch_ticks)
    };
    Ok(cores.iter().copied().filter(is_busy).collect())
}

/// Each core's user, nice and system time since boot.
fn busy_ticks() -> io::Result<BTreeMap<usize, u64>> {
    let parse = |line: &str| {
        let mut fields = line.strip_prefix("cpu")?.split(' ');
        Some((
            fields.next()?.parse().ok()?,
            fields.take(3).filter_map(|ticks| ticks.parse::<u64>().ok()).sum(),
        ))
    };
    Ok(fs::read_to_string("/proc/stat")?.lines().filter_map(parse).collect())
}
