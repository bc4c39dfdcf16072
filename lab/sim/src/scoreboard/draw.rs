//! A load in the making: the dice, and the pieces that the families build their loads from.

use std::ops::Range;

use fastrand::Rng;
use lanebreak_workload::{Action, Fault, Host, MS, Row, Target, Topology, US, Workload};

use super::Load;
use crate::script::{Hold, OneWayCut};
use crate::{Hosts, Options};

/// A fault that lasts this long outlasts every call.
pub(super) const THROUGHOUT: Range<u64> = 0..12_000;
/// The request that asks for a long message, or the response to one.
const TOKEN_BYTES: u32 = 100;

pub(super) struct Draw {
    pub rng: Rng,
    pub workload: Workload,
    pub options: Options,
    /// Whether a call may fail.
    pub is_exposed: Box<dyn Fn(&Row) -> bool>,
    pub sheds_whole_steps: bool,
    pub one_way_cuts: Vec<OneWayCut>,
    pub holds: Vec<Hold>,
}

/// Steps at random times, from any of `callers` to any of `servers`.
#[derive(Clone)]
pub(super) struct Steps {
    pub span_ms: Range<u64>,
    pub calls_per_s: f64,
    pub width: u32,
    pub callers: Range<u32>,
    pub servers: Range<u32>,
    /// Of a request, and of a response.
    pub bytes: [u32; 2],
    pub service_ns: u64,
}

impl Steps {
    /// Single calls of 100 B each way.
    pub fn new(span_ms: Range<u64>, calls_per_s: f64, callers: Range<u32>, servers: Range<u32>) -> Self {
        Self { span_ms, calls_per_s, width: 1, callers, servers, bytes: [100; 2], service_ns: 0 }
    }
}

impl Draw {
    pub fn new(family: &str, seed: u64) -> Self {
        let salt = family.bytes().fold(0, |salt: u64, byte| salt.wrapping_mul(257) ^ u64::from(byte));
        Self {
            rng: Rng::with_seed(salt ^ seed.wrapping_mul(0x9e37_79b9_7f4a_7c15)),
            workload: Workload::new(Topology::new(1, 2, 10.0, 100.0)),
            options: Options { seed, hosts: Hosts::Plain, stand_ins: true, ..Options::default() },
            is_exposed: Box::new(|_| false),
            sheds_whole_steps: true,
            one_way_cuts: Vec::new(),
            holds: Vec::new(),
        }
    }

    pub fn finish(self) -> Load {
        let Self { mut workload, options, is_exposed, sheds_whole_steps, one_way_cuts, holds, .. } = self;
        workload.trace.sort_by_key(|row| row.start_ns);
        workload.faults.sort_by_key(|fault| fault.at_ns);
        let exposed = workload.trace.iter().map(is_exposed).collect();
        Load { workload, options, exposed, sheds_whole_steps, one_way_cuts, holds }
    }

    /// A number whose logarithm is uniform.
    pub fn between(&mut self, least: f64, most: f64) -> f64 {
        least * (most / least).powf(self.rng.f64())
    }

    /// A whole number whose logarithm is about uniform, up to and including `most`.
    pub fn count(&mut self, least: u32, most: u32) -> u32 {
        self.between(least.into(), f64::from(most) + 1.0) as u32
    }

    pub fn millis(&mut self, least: u32, most: u32) -> u64 {
        self.count(least, most).into()
    }

    pub fn one_in(&mut self, odds: u32) -> bool {
        self.rng.u32(..odds) == 0
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())]
    }

    /// Sets the network. Half of all networks are a cloud's, with no priorities and no ECN, and half start warm.
    pub fn network(&mut self, topology: Topology) {
        self.workload.topology = topology;
        let (is_cloud, warm) = (self.one_in(2), self.one_in(2));
        self.options = Options { no_priorities: is_cloud, no_ecn: is_cloud, warm, ..self.options };
    }

    /// The delay of each link, for a round trip within a rack of so many microseconds.
    pub fn delay_ns(&mut self, least_us: f64, most_us: f64) -> Option<u64> {
        Some((self.between(least_us, most_us) * US as f64 / 4.0) as u64)
    }

    /// A fault on each of `targets`.
    pub fn fault(&mut self, action: Action, targets: Range<u32>, span_ms: Range<u64>, value: f64) {
        let (at_ns, duration_ns) = (span_ms.start * MS, (span_ms.end - span_ms.start) * MS);
        let fault = |target| Fault { at_ns, action, target: Target::One(target), duration_ns, value };
        self.workload.faults.extend(targets.map(fault));
    }

    /// Makes the threads of `hosts` late until `end_ms`: other threads want their cores, or a CPU quota stops them for a
    /// part of every 100 ms. Returns the share of time that is left to them.
    pub fn late_threads(&mut self, hosts: Range<u32>, end_ms: u64) -> f64 {
        if self.one_in(3) {
            let stopped_ms = self.millis(10, 70);
            for host in hosts {
                for at_ms in (self.rng.u64(..100)..end_ms).step_by(100) {
                    self.fault(Action::Pause, host..host + 1, at_ms..at_ms + stopped_ms, 0.0);
                }
            }
            return 1.0 - stopped_ms as f64 / 100.0;
        }
        let percent = self.pick(&[30.0, 70.0, 100.0, 100.0]);
        self.fault(Action::Busy, hosts, 0..end_ms, percent);
        100.0 / (100.0 + percent)
    }

    pub fn steps(&mut self, steps: Steps) {
        let Steps { span_ms, calls_per_s, width, bytes: [request, response], service_ns, .. } = steps;
        let Self { rng, workload: Workload { trace, .. }, .. } = self;
        for _ in 0..((span_ms.end - span_ms.start) as f64 / 1e3 * calls_per_s) as u32 / width {
            let start_ns = rng.u64(span_ms.start * 1_000..span_ms.end * 1_000) * US;
            let (src, step) = (rng.u32(steps.callers.clone()), Some(trace.len() as i64));
            let others = std::iter::repeat_with(|| rng.u32(steps.servers.clone())).filter(|&dst| dst != src);
            let call = |dst| Row::new(start_ns, Host(src), Host(dst), request, response);
            trace.extend(others.take(width as usize).map(|dst| Row { step, service_ns, ..call(dst) }));
        }
    }

    /// One long message, as a response if it `is_pulled`, and otherwise as a request.
    pub fn message(&mut self, start_ns: u64, [from, to]: [u32; 2], bytes: u32, is_pulled: bool) {
        let start_ns = start_ns - start_ns % US;
        self.workload.trace.push(match is_pulled {
            true => Row::new(start_ns, Host(to), Host(from), TOKEN_BYTES, bytes),
            false => Row::new(start_ns, Host(from), Host(to), bytes, TOKEN_BYTES),
        });
    }
}
