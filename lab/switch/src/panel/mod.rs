//! A switch's front panel: a memory-mapped file with the fault settings going in and the statistics coming out.
//!
//! The file outlives the switch. So a killed switch loses no figures, and the next one finds the same faults in
//! force and goes on counting. Every word but the count of deliveries has one writer.

mod statistics;
mod tally;
mod words;

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

pub use statistics::{Counter, Lag, LaneLag, PortId, QueueSample, Statistics};
pub(crate) use tally::{Delay, Tally};
use words::SharedWords;

use crate::config::Partition;
use crate::model::{FAULTY_PATH, Fabric, Fault, Faults, PRIORITIES};
use crate::{Delivery, Lane};

/// A sample is its port, its time and its depths.
const SAMPLE_WORDS: usize = 2 + PRIORITIES;
const MAX_SAMPLES: usize = 1 << 20;
/// A delivery is its two hosts and its time.
const DELIVERY_WORDS: usize = 2;
const MAX_DELIVERIES: usize = 1 << 24;

/// The faults and statistics of one rack's switch, shared between processes.
#[derive(Debug)]
pub struct Panel {
    words: SharedWords,
    layout: Layout,
    fabric: Fabric,
    rack: usize,
}

/// Where each part of the file is, in words.
#[derive(Debug)]
struct Layout {
    tallies: Range<usize>,
    faults: Range<usize>,
    jitters: Range<usize>,
    path_loss: usize,
    lag_from_ns: usize,
    peaks: Range<usize>,
    starts: usize,
    sample_count: usize,
    delivery_count: usize,
    deliveries: Range<usize>,
    samples: Range<usize>,
}

impl Layout {
    fn new(fabric: &Fabric) -> Self {
        let mut end = 0_usize;
        // Parts begin on cache lines of their own.
        let mut part = |words: usize| {
            let start = end.next_multiple_of(16);
            end = start + words;
            start..end
        };
        Self {
            tallies: part((Partition::MAX + 1) * Tally::WORDS),
            faults: part(fabric.hosts_per_rack * Fault::ALL.len()),
            jitters: part(fabric.hosts_per_rack),
            path_loss: part(1).start,
            lag_from_ns: part(1).start,
            peaks: part(PortId::all(fabric, 0).len()),
            starts: part(1).start,
            sample_count: part(1).start,
            delivery_count: part(1).start,
            deliveries: part(MAX_DELIVERIES * DELIVERY_WORDS),
            samples: part(MAX_SAMPLES * SAMPLE_WORDS),
        }
    }

    fn file_bytes(&self) -> u64 {
        (self.samples.end * size_of::<AtomicU64>()) as u64
    }
}

impl Panel {
    /// Makes a blank panel for `rack`. The file is sparse. Put it in memory (`/dev/shm`), where writing to it
    /// never waits for a disk.
    pub fn create(path: &Path, fabric: &Fabric, rack: usize) -> io::Result<Self> {
        File::create(path)?.set_len(Layout::new(fabric).file_bytes())?;
        Self::open(path, fabric, rack)
    }

    pub(crate) fn open(path: &Path, fabric: &Fabric, rack: usize) -> io::Result<Self> {
        let (file, layout) = (File::options().read(true).write(true).open(path)?, Layout::new(fabric));
        if file.metadata()?.len() != layout.file_bytes() {
            return Err(io::Error::other(format!("{} is not a panel for this network", path.display())));
        }
        Ok(Self { words: SharedWords::map(&file)?, layout, fabric: *fabric, rack })
    }

    /// How many times a switch has become ready on this panel. Wait for it to grow after starting one.
    pub fn starts(&self) -> u64 {
        self.words[self.layout.starts].load(Acquire)
    }

    /// From now on, `fault` hits `percent` of the packets at the port of `host`, each way. 0 ends it.
    ///
    /// # Panics
    ///
    /// If `host` is in another rack.
    pub fn set_fault(&self, host: usize, fault: Fault, percent: f64) {
        assert_eq!(self.fabric.rack_of(host), self.rack, "host {host} is not in this panel's rack");
        self.fault_words(host)[fault as usize].store(percent.to_bits(), Release);
    }

    /// From now on, the port of `host` delays each packet by up to `most_ns`, each way and in order. 0 ends it.
    ///
    /// # Panics
    ///
    /// If `host` is in another rack.
    pub fn set_jitter(&self, host: usize, most_ns: u64) {
        assert_eq!(self.fabric.rack_of(host), self.rack, "host {host} is not in this panel's rack");
        self.jitter_word(host).store(most_ns, Release);
    }

    /// From now on, the uplink's [`FAULTY_PATH`] loses `percent` of its packets, each way. 0 ends it.
    pub fn set_path_loss(&self, percent: f64) {
        self.words[self.layout.path_loss].store(percent.to_bits(), Release);
    }

    /// Leaves the batches that are relayed before `at_ns`, on `CLOCK_MONOTONIC`, out of the lag. Takes back nothing
    /// that has been counted.
    pub fn measure_lag_from(&self, at_ns: u64) {
        self.words[self.layout.lag_from_ns].store(at_ns, Release);
    }

    /// What the switch has seen so far. Kernel drops and queue samples lag by up to 50 ms.
    pub fn statistics(&self) -> Statistics {
        let tallies: Vec<_> = self.tallies().collect();
        let lag = |lane: Lane| {
            let tallies = &tallies[Partition { lane, number: 0 }.index()..][..Partition::MAX_IN_LANE];
            LaneLag {
                reading: Tally::lag(tallies, Delay::Reading),
                sending: Tally::lag(tallies, Delay::Sending),
            }
        };
        let ports = PortId::all(&self.fabric, self.rack);
        Statistics {
            counters: std::array::from_fn(|counter| tallies.iter().map(|tally| tally.count(counter)).sum()),
            peak_bytes: ports.iter().map(|&port| (port, self.peak_word(port).load(Relaxed))).collect(),
            queues: self.samples(&ports),
            deliveries: self.deliveries(),
            express_lag: lag(Lane::Express),
            bulk_lag: lag(Lane::Bulk),
        }
    }

    pub(crate) fn announce_start(&self) {
        self.words[self.layout.starts].fetch_add(1, Release);
    }

    pub(crate) fn measures_lag(&self, now_ns: u64) -> bool {
        now_ns >= self.words[self.layout.lag_from_ns].load(Acquire)
    }

    pub(crate) fn faults(&self, port: PortId) -> Faults {
        let mut faults = Faults::default();
        let mut set = |fault, word: &AtomicU64| faults.set(fault, f64::from_bits(word.load(Acquire)));
        match port {
            PortId::HostLink(host) | PortId::Downlink(host) => {
                Fault::ALL.into_iter().zip(self.fault_words(host)).for_each(|(fault, word)| set(fault, word));
            }
            PortId::UplinkOut(_, FAULTY_PATH) | PortId::UplinkIn(_, FAULTY_PATH) => {
                set(Fault::Loss, &self.words[self.layout.path_loss]);
            }
            PortId::UplinkOut(..) | PortId::UplinkIn(..) => {}
        }
        faults
    }

    pub(crate) fn jitter_ns(&self, port: PortId) -> u64 {
        match port {
            PortId::HostLink(host) | PortId::Downlink(host) => self.jitter_word(host).load(Acquire),
            PortId::UplinkOut(..) | PortId::UplinkIn(..) => 0,
        }
    }

    pub(crate) fn tally(&self, partition: Partition) -> Tally<'_> {
        self.tallies().nth(partition.index()).expect("every partition has a tally")
    }

    pub(crate) fn monitor_tally(&self) -> Tally<'_> {
        self.tallies().nth(Partition::MAX).expect("the last tally is the monitor's")
    }

    pub(crate) fn raise_peak(&self, port: PortId, bytes: u64) {
        self.peak_word(port).fetch_max(bytes, Relaxed);
    }

    /// The count is written last, so a sample cut short by a kill is never read.
    pub(crate) fn append(&self, sample: &QueueSample) {
        let count = &self.words[self.layout.sample_count];
        let Some(words) = self.sample_words().nth(count.load(Relaxed) as usize) else { return };
        let values =
            [sample.port.index(&self.fabric) as u64, sample.at_ns].into_iter().chain(sample.depth_bytes);
        words.iter().zip(values).for_each(|(word, value)| word.store(value, Relaxed));
        count.fetch_add(1, Release);
    }

    /// For any thread. The time is written last, so a delivery cut short by a kill is never read.
    pub(crate) fn note_delivery(&self, Delivery { source, destination, at_ns }: Delivery) {
        let number = self.words[self.layout.delivery_count].fetch_add(1, Relaxed) as usize;
        if let Some([hosts, time]) = self.delivery_words().get(number) {
            hosts.store((source as u64) << 32 | destination as u64, Relaxed);
            time.store(at_ns, Release);
        }
    }

    fn deliveries(&self) -> Option<Vec<Delivery>> {
        let count = self.words[self.layout.delivery_count].load(Relaxed) as usize;
        let read = |[hosts, time]: &[AtomicU64; DELIVERY_WORDS]| {
            let (at_ns, hosts) = (time.load(Acquire), hosts.load(Relaxed));
            (at_ns > 0).then_some(Delivery {
                source: (hosts >> 32) as usize,
                destination: hosts as u32 as usize,
                at_ns,
            })
        };
        Some(self.delivery_words().get(..count)?.iter().filter_map(read).collect())
    }

    fn delivery_words(&self) -> &[[AtomicU64; DELIVERY_WORDS]] {
        self.words[self.layout.deliveries.clone()].as_chunks().0
    }

    fn samples(&self, ports: &[PortId]) -> Vec<QueueSample> {
        let count = self.words[self.layout.sample_count].load(Acquire) as usize;
        let read = |words: &[AtomicU64]| QueueSample {
            port: ports[words[0].load(Relaxed) as usize],
            at_ns: words[1].load(Relaxed),
            depth_bytes: std::array::from_fn(|priority| words[2 + priority].load(Relaxed)),
        };
        self.sample_words().take(count).map(read).collect()
    }

    fn tallies(&self) -> impl Iterator<Item = Tally<'_>> {
        self.words[self.layout.tallies.clone()].chunks_exact(Tally::WORDS).map(Tally)
    }

    fn sample_words(&self) -> impl Iterator<Item = &[AtomicU64]> {
        self.words[self.layout.samples.clone()].chunks_exact(SAMPLE_WORDS)
    }

    fn fault_words(&self, host: usize) -> &[AtomicU64] {
        let first = host % self.fabric.hosts_per_rack * Fault::ALL.len();
        &self.words[self.layout.faults.start + first..][..Fault::ALL.len()]
    }

    fn jitter_word(&self, host: usize) -> &AtomicU64 {
        &self.words[self.layout.jitters.start + host % self.fabric.hosts_per_rack]
    }

    fn peak_word(&self, port: PortId) -> &AtomicU64 {
        &self.words[self.layout.peaks.start + port.index(&self.fabric)]
    }
}
