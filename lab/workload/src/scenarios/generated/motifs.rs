//! The shapes of traffic that a generated workload mixes. Each draws its own hosts, rates and sizes.

use std::ops::Range;

use super::fluid::LONGEST_SERVICE_NS;
use crate::scenarios::builder::{Builder, Direction, MB, Popularity, whole_microseconds};
use crate::{Host, MS, Row, SECOND, US};

const LONGEST_BYTES: u32 = 64 * MB;

/// Appends its rows to the trace.
pub(super) type Motif = fn(&mut Builder, &Setting);

pub(super) const SHORT: [Motif; 3] = [steps, barriers, bursts];
pub(super) const BULK: [Motif; 5] = [incasts, incasts, scatters, shuffles, mixed_sizes];

#[derive(Clone)]
pub(super) struct Setting {
    /// The host that the motif converges on, or spreads from.
    pub hub: Host,
    pub span: Range<u64>,
    /// From 1 down: shrinks the rate of short calls, or the length of long messages.
    pub size: f64,
}

/// Steps from the hub and perhaps from others, to servers whose popularity is drawn again now and then.
pub(super) fn steps(builder: &mut Builder, setting: &Setting) {
    let callers = if builder.rng.bool() { vec![setting.hub] } else { crowd(builder, setting.hub, true) };
    let (widest, calls) = (builder.log_uniform(4, 301), ShortCalls::draw(builder, 20 * MS));
    let steps_per_s =
        (f64::from(builder.log_uniform(3_000, 40_000)) / f64::from(widest)).clamp(50.0, 1_500.0);
    let (skew, epoch_ns) = (1.5 * builder.rng.f64(), u64::from(builder.log_uniform(100, 3_000)) * MS);
    for epoch_start_ns in setting.span.clone().step_by(epoch_ns as usize) {
        let servers = Popularity::zipf(0..builder.workload.topology.hosts(), skew, &mut builder.rng);
        let epoch = epoch_start_ns..setting.span.end.min(epoch_start_ns + epoch_ns);
        for start_ns in builder.poisson(steps_per_s * setting.size, epoch) {
            let (src, fan_out, step) =
                (builder.pick(&callers), builder.rng.u32(widest / 2..=widest), builder.next_step());
            for _ in 0..fan_out {
                let dst = servers.draw_other_than(src, &mut builder.rng);
                calls.add(builder, start_ns, Some(step), src, dst);
            }
        }
    }
}

/// At one instant, again and again, each of a crowd runs a step: to the hub alone, or to all the others.
fn barriers(builder: &mut Builder, setting: &Setting) {
    let (members, calls) = (crowd(builder, setting.hub, false), ShortCalls::draw(builder, 20 * MS));
    let servers = match builder.rng.bool() {
        true => vec![setting.hub; builder.log_uniform(1, 37) as usize],
        false => [members.as_slice(), &[setting.hub]].concat(),
    };
    let period_ns = (f64::from(builder.log_uniform(20, 500)) / setting.size) as u64 * MS;
    for start_ns in builder.every(period_ns, setting.span.clone()) {
        for &src in &members {
            let step = builder.next_step();
            servers
                .iter()
                .filter(|&&dst| dst != src)
                .for_each(|&dst| calls.add(builder, start_ns, Some(step), src, dst));
        }
    }
}

/// Thousands of single calls within a few milliseconds, to the hub or from it.
fn bursts(builder: &mut Builder, setting: &Setting) {
    let (peers, calls) = (crowd(builder, setting.hub, false), ShortCalls::draw(builder, LONGEST_SERVICE_NS));
    let is_inward = builder.rng.bool();
    for start_ns in instants(builder, setting) {
        let length_ns = (u64::from(builder.log_uniform(1, 20_000)) * US).min(setting.span.end - start_ns);
        for _ in 0..(f64::from(builder.log_uniform(100, 5_000)) * setting.size) as u32 {
            let peer = builder.pick(&peers);
            let (src, dst) = if is_inward { (peer, setting.hub) } else { (setting.hub, peer) };
            let at_ns = whole_microseconds(start_ns + builder.rng.u64(..length_ns));
            calls.add(builder, at_ns, None, src, dst);
        }
    }
}

fn incasts(builder: &mut Builder, setting: &Setting) {
    let senders = crowd(builder, setting.hub, false);
    let pairs =
        senders.iter().cycle().take(builder.log_uniform(4, 101) as usize).map(|&from| (from, setting.hub));
    waves(builder, setting, &Vec::from_iter(pairs));
}

fn scatters(builder: &mut Builder, setting: &Setting) {
    let pairs = Vec::from_iter(crowd(builder, setting.hub, false).into_iter().map(|to| (setting.hub, to)));
    waves(builder, setting, &pairs);
}

fn shuffles(builder: &mut Builder, setting: &Setting) {
    let members = crowd(builder, setting.hub, true);
    let pairs = members.iter().flat_map(|&from| members.iter().map(move |&to| (from, to)));
    waves(builder, setting, &Vec::from_iter(pairs.filter(|(from, to)| from != to)));
}

/// Each pair moves a shard at one instant, a few times over. The shards are alike, or differ up to thirty times.
fn waves(builder: &mut Builder, setting: &Setting, pairs: &[(Host, Host)]) {
    let direction = builder.pick(&[Direction::Push, Direction::Pull]);
    let most = builder.pick(&[MB, 16 * MB, LONGEST_BYTES, LONGEST_BYTES]);
    let most = (f64::from(most) * setting.size) as u32;
    let least = builder.pick(&[most, most, most / 30]).max(1);
    let slowest_ns = builder.pick(&[0, 0, LONGEST_SERVICE_NS]);
    for start_ns in instants(builder, setting) {
        for &(from, to) in pairs {
            let (bytes, service_ns) = (builder.log_uniform(least, most), service_ns(builder, slowest_ns));
            builder.add(Row { service_ns, ..direction.call(start_ns, from, to, bytes) });
        }
    }
}

/// A Poisson stream within a crowd, of every length in either direction, and now and then in both.
fn mixed_sizes(builder: &mut Builder, setting: &Setting) {
    let (members, slowest_ns) = (crowd(builder, setting.hub, true), builder.pick(&[0, LONGEST_SERVICE_NS]));
    let (most, per_second) =
        ((f64::from(LONGEST_BYTES) * setting.size) as u32, builder.log_uniform(50, 1_000));
    for start_ns in builder.poisson(per_second.into(), setting.span.clone()) {
        let src = builder.pick(&members);
        let dst =
            if src == setting.hub || builder.rng.bool() { builder.other_than(src) } else { setting.hub };
        let limits = builder.pick(&[[most, 100], [most, 100], [100, most], [100, most], [most, most]]);
        let [request, response] = limits.map(|limit| builder.log_uniform(1, limit));
        let service_ns = service_ns(builder, slowest_ns);
        builder.add(Row { service_ns, ..Row::new(start_ns, src, dst, request, response) });
    }
}

/// The sizes and the handlers of one motif's short calls.
#[derive(Clone, Copy)]
struct ShortCalls {
    least_bytes: u32,
    most_bytes: u32,
    slowest_ns: u64,
}

impl ShortCalls {
    fn draw(builder: &mut Builder, slowest_ns: u64) -> Self {
        let (least_bytes, most_bytes) = builder.pick(&[(1, 200), (1, 2_048), (100, 2_048), (2_048, 2_048)]);
        Self { least_bytes, most_bytes, slowest_ns: builder.pick(&[0, 0, 0, 0, slowest_ns]) }
    }

    fn add(self, builder: &mut Builder, start_ns: u64, step: Option<i64>, src: Host, dst: Host) {
        let [request, response] = [(); 2].map(|()| builder.rng.u32(self.least_bytes..=self.most_bytes));
        let service_ns = service_ns(builder, self.slowest_ns);
        builder.add(Row { step, service_ns, ..Row::new(start_ns, src, dst, request, response) });
    }
}

/// One handler in ten is slow, unless `slowest_ns` is 0.
fn service_ns(builder: &mut Builder, slowest_ns: u64) -> u64 {
    let is_slow = slowest_ns > 0 && builder.rng.u32(..10) == 0;
    if is_slow { u64::from(builder.log_uniform(10, (slowest_ns / US) as u32)) * US } else { 0 }
}

/// From one to all of the other hosts, and the hub too if asked.
pub(super) fn crowd(builder: &mut Builder, hub: Host, with_hub: bool) -> Vec<Host> {
    let mut others =
        Vec::from_iter((0..builder.workload.topology.hosts()).map(Host).filter(|&host| host != hub));
    builder.rng.shuffle(&mut others);
    others.truncate(builder.rng.usize(1..=others.len()));
    others.extend(with_hub.then_some(hub));
    others
}

/// A few evenly spaced instants, and at least one.
fn instants(builder: &mut Builder, Setting { span, .. }: &Setting) -> Vec<u64> {
    let period_ns = builder.rng.u64(SECOND / 2..3 * SECOND / 2);
    let first_ns = span.start + builder.rng.u64(..period_ns.min(span.end - span.start));
    builder.every(period_ns, first_ns..span.end)
}
