//! The family in which every host has troubles of its own, as in the audit through a relay. The links are all but idle,
//! so no host's trouble may cost a call between two others, even in the same step.

use std::ops::Range;

use lanebreak_workload::Action::{Busy, Duplicate, Isolate, Jitter, Kill, Loss, Pause, Reorder};
use lanebreak_workload::{DEADLINE_NS, Host, MS, Topology};

use super::draw::{Draw, Steps, THROUGHOUT};
use crate::script::{Hold, OneWayCut};

const END_MS: u64 = 8_000;
/// A call that is made this long before an outage ends, or this long after a restart, must succeed.
const MARGIN_MS: u64 = 1_000;

pub(super) fn storms(draw: &mut Draw) {
    let (hosts, delay_ns) = (draw.count(4, 24), draw.delay_ns(10.0, 5e3));
    draw.network(Topology { delay_ns, ..Topology::new(1, hosts, 10.0, 100.0) });
    let (width, bytes) = (draw.count(1, 24), [draw.count(100, 2_000), draw.count(100, 2_000)]);
    let calls_per_s = draw.between(500.0, 8_000.0);
    draw.steps(Steps { width, bytes, ..Steps::new(0..END_MS, calls_per_s, 0..hosts, 0..hosts) });
    let jitter_us = draw.between(50.0, 5e3);
    draw.fault(Jitter, 0..hosts, THROUGHOUT, jitter_us);
    if draw.one_in(3) {
        draw.fault(Busy, 0..hosts, THROUGHOUT, 100.0);
    }
    let excused_ms = Vec::from_iter((0..hosts).map(|host| {
        weather(draw, host);
        outage(draw, host)
    }));
    draw.sheds_whole_steps = false;
    draw.is_exposed = Box::new(move |row| {
        [row.src, row.dst].iter().any(|host| excused_ms[host.index()].contains(&(row.start_ns / MS)))
    });
}

/// A storm in which some calls are large or long, and some handlers slow. In half of them the calls begin amid the outages.
pub(super) fn mixed_storms(draw: &mut Draw) {
    storms(draw);
    let Draw { rng, workload, .. } = draw;
    let first_ns = if rng.bool() { rng.u64(..END_MS / 2) * MS } else { 0 };
    workload.trace.retain(|row| row.start_ns >= first_ns);
    for row in &mut workload.trace {
        [row.request_bytes, row.response_bytes] = [(); 2].map(|()| match rng.u32(..20) {
            0 => rng.u32(100..40_000),
            1 => 8_000,
            _ => rng.u32(100..2_048),
        });
        row.service_ns = if rng.u32(..30) == 0 { rng.u64(1..200) * MS } else { 0 };
    }
}

/// Gives a host one outage, and returns when its calls are made if that excuses their failure.
fn outage(draw: &mut Draw, host: u32) -> Range<u64> {
    let start_ms = draw.rng.u64(500..END_MS - 2_000);
    let end_ms = start_ms + draw.pick(&[10, 100, 600, 1_300, 2_600]);
    let (target, span_ns, first_ms) =
        (host..host + 1, start_ms * MS..end_ms * MS, start_ms.saturating_sub(DEADLINE_NS / MS));
    let others = (0..draw.workload.topology.hosts()).map(Host);
    let cut = |from, to| OneWayCut { from, to, span_ns: span_ns.clone() };
    match draw.rng.u32(..7) {
        0 => {
            draw.fault(Kill, target, start_ms..end_ms, 0.0);
            return first_ms..end_ms.max(start_ms + MARGIN_MS);
        }
        1 => draw.fault(Pause, target, start_ms..end_ms, 0.0),
        2 => draw.fault(Isolate, target, start_ms..end_ms, 0.0),
        3 => draw.one_way_cuts.extend(others.map(|other| cut(Host(host), other))),
        4 => draw.one_way_cuts.extend(others.map(|other| cut(other, Host(host)))),
        _ => draw.holds.push(Hold { host: Host(host), span_ns }),
    }
    first_ms..if end_ms > start_ms + MARGIN_MS { end_ms - MARGIN_MS } else { 0 }
}

fn weather(draw: &mut Draw, host: u32) {
    let mut end_ms = 0;
    while end_ms < END_MS {
        let start_ms = end_ms + draw.rng.u64(1..3_000);
        end_ms = start_ms + draw.rng.u64(500..3_000);
        let (action, most_percent) =
            draw.pick(&[(Loss, 5.0), (Loss, 5.0), (Duplicate, 50.0), (Reorder, 30.0)]);
        let percent = most_percent * draw.rng.f64();
        draw.fault(action, host..host + 1, start_ms..end_ms, percent);
    }
}
