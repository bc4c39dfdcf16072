//! A port's queues over time, for the report: the fullest moment of each interval in which a packet waited.

use lanebreak_switch::model::PRIORITIES;
use lanebreak_workload::{MS, PortSamples, QueueSample};

/// Finer than the report draws.
const INTERVALS: u64 = 800;
/// A trace whose rows all start at once has no length to divide.
const MIN_SPAN_NS: u64 = 100 * MS;

#[derive(Clone)]
pub(super) struct Depths {
    interval_ns: u64,
    /// Of the last sample's interval.
    end_ns: u64,
    deepest_bytes: u64,
    samples: Vec<QueueSample>,
}

impl Depths {
    pub fn new(span_ns: u64) -> Self {
        Self {
            interval_ns: span_ns.max(MIN_SPAN_NS) / INTERVALS,
            end_ns: 0,
            deepest_bytes: 0,
            samples: Vec::new(),
        }
    }

    pub fn observe(&mut self, at_ns: u64, by_priority: [u64; PRIORITIES]) {
        let depth_bytes = by_priority.iter().sum();
        if at_ns >= self.end_ns {
            self.end_ns = (at_ns + 1).next_multiple_of(self.interval_ns);
        } else if depth_bytes > self.deepest_bytes {
            self.samples.pop();
        } else {
            return;
        }
        self.deepest_bytes = depth_bytes;
        self.samples.push(QueueSample { at_ns, bytes: by_priority.map(|bytes| bytes as u32) });
    }

    pub fn into_samples(self, name: String) -> PortSamples {
        PortSamples { name, samples: self.samples }
    }
}
