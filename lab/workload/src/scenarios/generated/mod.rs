//! Traffic that nobody designed. A seed draws a network, its conditions, and a mix of [`motifs`]. High ones add [`hardships`].
//!
//! Whatever is drawn is kept only if the whole still fits by the [`fluid`] model, so no call of it may fail.
//! A seed means the same only while the same things are drawn in the same order.

mod fluid;
mod hardships;
mod motifs;
#[cfg(test)]
mod tests;

use std::ops::Range;

use self::fluid::Fluid;
use self::hardships::{Hardship, SEEDS_EACH};
use self::motifs::{BULK, Motif, SHORT, Setting};
use super::builder::Builder;
use crate::{Action, Fault, Host, MS, SECOND, Target, Topology, Workload};

/// These seeds are run only to report, never to debug, so that they stay traffic that no fix was fitted to.
pub const RESERVED_SEEDS: Range<u64> = 1_000_000..SEEDS_EACH;

/// Every row starts within this time.
const SPAN_NS: u64 = 3 * SECOND;
/// A motif that does not fit is drawn again at half the size, up to this many times in all.
const TRIES: i32 = 12;

/// The workload of `seed`.
pub fn generate(seed: u64) -> Workload {
    let mut builder = Builder::new(seed, 1.0);
    let hardships = Hardship::draw(seed, &mut builder);
    draw(&mut builder, &hardships);
    builder.finish()
}

fn draw(builder: &mut Builder, hardships: &[Hardship]) {
    builder.workload.topology = topology(builder);
    let hub = Host(builder.rng.u32(..builder.workload.topology.hosts()));
    builder.workload.faults = conditions(builder, hub);
    for hardship in hardships {
        let Some(fault) = hardship.fault(builder, hub) else { continue };
        builder.workload.faults.retain(|other| other.action != fault.action);
        builder.workload.faults.push(fault);
    }

    let mut fluid = Fluid::new(&builder.workload);
    let whole = Setting { hub, span: 0..SPAN_NS, size: 1.0 };
    for motif in hardships.iter().filter_map(|hardship| hardship.motif()) {
        add(builder, &mut fluid, motif, whole.clone());
    }
    add(builder, &mut fluid, motifs::steps, whole.clone());
    let bulk = builder.pick(&BULK);
    add(builder, &mut fluid, bulk, whole);
    for _ in 0..builder.rng.u32(..6) {
        // Each has a hub and a time of its own, so hot hosts move, and peers meet for the first time under load.
        let motif = builder.pick(&[SHORT.as_slice(), &BULK].concat());
        let hub = if builder.rng.bool() { hub } else { builder.other_than(hub) };
        let span = stretch_of_time(builder);
        add(builder, &mut fluid, motif, Setting { hub, span, size: 1.0 });
    }
}

fn add(builder: &mut Builder, fluid: &mut Fluid, motif: Motif, setting: Setting) {
    let before = builder.workload.trace.len();
    for halvings in 0..TRIES {
        motif(builder, &Setting { size: 0.5_f64.powi(halvings), ..setting.clone() });
        if fluid.admit(&builder.workload.trace[before..]) {
            return;
        }
        builder.workload.trace.truncate(before);
    }
}

fn topology(builder: &mut Builder) -> Topology {
    let (racks, hosts_per_rack) = (builder.rng.u32(1..=3), builder.log_uniform(3, 21));
    let link_gbps = builder.pick(&[1.0, 2.5, 10.0, 10.0]);
    let oversubscription = builder.pick(&[1.0, 2.5, 4.0]);
    Topology {
        port_buffer_bytes: builder.pick(&[300_000, 1_000_000, 1_000_000, 2_000_000]),
        // The smaller is what most distributions allow.
        socket_buffer_bytes: builder.pick(&[212_992, 4 << 20, 4 << 20]),
        host_cores: builder.pick(&[1, 2, 4, 4]),
        ..Topology::new(
            racks,
            hosts_per_rack,
            link_gbps,
            link_gbps * f64::from(hosts_per_rack) / oversubscription,
        )
    }
}

/// Each of `busy`, `jitter` and `neighbour` is in a quarter of the seeds.
fn conditions(builder: &mut Builder, hub: Host) -> Vec<Fault> {
    let draw = |action| {
        let anywhere = builder.pick(&[Target::One(hub.0), Target::All]);
        let (target, value) = match action {
            Action::Busy => (anywhere, builder.pick(&[30, 70, 100])),
            Action::Jitter => (anywhere, builder.log_uniform(20, 10_000)),
            _ => (Target::One(hub.0), builder.rng.u32(1..=4)),
        };
        let span = if builder.rng.bool() { 0..SPAN_NS } else { stretch_of_time(builder) };
        let fault = Fault {
            at_ns: span.start,
            action,
            target,
            duration_ns: span.end - span.start,
            value: value.into(),
        };
        (builder.rng.u32(..4) == 0).then_some(fault)
    };
    [Action::Busy, Action::Jitter, Action::Neighbour].into_iter().filter_map(draw).collect()
}

fn stretch_of_time(builder: &mut Builder) -> Range<u64> {
    let length_ms = builder.rng.u64(300..=SPAN_NS / MS);
    let start_ms = builder.rng.u64(..=SPAN_NS / MS - length_ms);
    start_ms * MS..(start_ms + length_ms) * MS
}
