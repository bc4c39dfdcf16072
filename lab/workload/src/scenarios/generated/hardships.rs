//! What the seeds from ten million on add to their world: loads and conditions that are ordinary, and yet hard.
//!
//! A lower seed has none, and draws nothing here, so it keeps its meaning.

use super::fluid::LONGEST_SERVICE_NS;
use super::motifs::{Motif, Setting, crowd};
use super::{SPAN_NS, stretch_of_time};
use crate::scenarios::builder::{Builder, Direction};
use crate::{Action, Fault, Host, MS, Row, Target, US};

/// Each hardship has a range of so many seeds to itself. In the seeds beyond those, they mix.
pub(super) const SEEDS_EACH: u64 = 10_000_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Hardship {
    SlowHandlers,
    Pages,
    Jitter,
    Loss,
    Pauses,
}

impl Hardship {
    const ALL: [Self; 5] = [Self::SlowHandlers, Self::Pages, Self::Jitter, Self::Loss, Self::Pauses];

    pub fn draw(seed: u64, builder: &mut Builder) -> Vec<Self> {
        let Some(range) = (seed / SEEDS_EACH).checked_sub(1) else { return Vec::new() };
        match Self::ALL.get(range as usize) {
            Some(&only) => vec![only],
            None => Self::ALL.into_iter().filter(|_| builder.rng.bool()).collect(),
        }
    }

    /// The traffic that it adds.
    pub fn motif(self) -> Option<Motif> {
        match self {
            Self::SlowHandlers => Some(slow_calls),
            Self::Pages => Some(pages),
            Self::Jitter | Self::Loss | Self::Pauses => None,
        }
    }

    /// The fault that it adds, in place of any other with the same action.
    pub fn fault(self, builder: &mut Builder, hub: Host) -> Option<Fault> {
        let other = builder.other_than(hub);
        let target = builder.pick(&[Target::One(hub.0), Target::One(other.0), Target::All]);
        let lasting = if builder.rng.bool() { 0..SPAN_NS } else { stretch_of_time(builder) };
        let (action, value, span) = match self {
            Self::SlowHandlers | Self::Pages => return None,
            Self::Jitter => (Action::Jitter, builder.log_uniform(10_000, 30_000).into(), lasting),
            Self::Loss => (Action::Loss, builder.pick(&[0.1, 0.3, 1.0, 2.0]), lasting),
            Self::Pauses => {
                let [start_ns, length_ns] = [0..2_600, 20..300].map(|ms| builder.rng.u64(ms) * MS);
                (Action::Pause, 0.0, start_ns..start_ns + length_ns)
            }
        };
        Some(Fault { at_ns: span.start, action, target, duration_ns: span.end - span.start, value })
    }
}

/// A steady stream of short calls from the hub or to it, whose handlers all take their time.
fn slow_calls(builder: &mut Builder, setting: &Setting) {
    let (peers, is_inward) = (crowd(builder, setting.hub, false), builder.rng.bool());
    let slowest_us = builder.log_uniform(5_000, (LONGEST_SERVICE_NS / US) as u32);
    let per_second = f64::from(builder.log_uniform(5_000, 45_000)) * setting.size;
    for start_ns in builder.poisson(per_second, setting.span.clone()) {
        let peer = builder.pick(&peers);
        let (src, dst) = if is_inward { (peer, setting.hub) } else { (setting.hub, peer) };
        let [request, response] = [(); 2].map(|()| builder.log_uniform(1, Row::SHORT_BYTES));
        let service_ns = u64::from(builder.rng.u32(slowest_us / 2..=slowest_us)) * US;
        builder.add(Row { service_ns, ..Row::new(start_ns, src, dst, request, response) });
    }
}

/// Small long messages of one size converge on the hub, a batch at a time, at a good part of its link's rate.
fn pages(builder: &mut Builder, setting: &Setting) {
    let (holders, direction) =
        (crowd(builder, setting.hub, false), builder.pick(&[Direction::Push, Direction::Pull]));
    let (bytes, batch) = (builder.log_uniform(4_000, 256_000), builder.log_uniform(1, 500));
    let bytes_per_s = builder.pick(&[0.2, 0.4, 0.6]) * builder.workload.topology.link_gbps * 1e9 / 8.0;
    let batches_per_s = bytes_per_s * setting.size / f64::from(bytes * batch);
    for start_ns in builder.poisson(batches_per_s, setting.span.clone()) {
        for _ in 0..batch {
            let holder = builder.pick(&holders);
            builder.add(direction.call(start_ns, holder, setting.hub, bytes));
        }
    }
}
