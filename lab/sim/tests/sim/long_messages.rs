//! Long messages that fit get no errors, and none waits 500 ms (the promise Moves). Hosts have no settings.

use lanebreak_sim::{Hosts, Options, simulate};
use lanebreak_test_support::expect_excess;
use lanebreak_workload::{
    Action, Fault, History, Host, MS, Row, SECOND, Target, Topology, US, Workload, scenarios,
};
use rayon::prelude::*;

const SLOW_SENDERS: &str = "bug-slow-senders-keep-a-fast-one-out";
const MB: u32 = 1_000_000;

fn run(workload: &Workload, seed: u64) -> History {
    let options = Options { seed, hosts: Hosts::Plain, warm: true, stand_ins: true, ..Options::default() };
    simulate(workload, options, |_| ()).unwrap()
}

fn errors(history: &History) -> usize {
    history.calls.iter().filter(|call| call.outcome.is_error()).count()
}

/// Runs every case, and fails with what each has to complain of.
fn judge<C: Sync>(cases: &[C], complaint: impl Fn(&C) -> Option<String> + Sync + Send) {
    let complaints: Vec<_> = cases.par_iter().filter_map(complaint).collect();
    assert!(complaints.is_empty(), "{} of {}: {}", complaints.len(), cases.len(), complaints.join("; "));
}

fn call(start_ns: u64, peer: u32, bytes: u32, is_pull: bool) -> Row {
    match is_pull {
        true => Row::new(start_ns, Host(0), Host(peer), 100, bytes),
        false => Row::new(start_ns, Host(peer), Host(0), bytes, 100),
    }
}

/// Twenty hosts bring host 0 `gbps` in messages of 128 KB, over a link of 10 Gbit/s. `long` starts at 0.2 s.
fn beside_steady_traffic(gbps: f64, long: Row, is_pull: bool, seed: u64) -> Option<String> {
    let mut workload = Workload::new(Topology::new(1, 22, 10.0, 100.0));
    let (mut chance, mut at_ns) = (fastrand::Rng::with_seed(seed), 0.0);
    while at_ns < 2.3e9 {
        workload.trace.push(call(at_ns as u64 / US * US, chance.u32(1..21), 128_000, is_pull));
        at_ns -= 128_000.0 * 8.0 / gbps * (1.0 - chance.f64()).ln();
    }
    workload.trace.push(Row { start_ns: 200 * MS, ..long });
    workload.trace.sort_by_key(|row| row.start_ns);
    let failed = errors(&run(&workload, seed));
    (failed > 0).then(|| format!("{} MB beside {gbps} Gbit/s: {failed} failed", long.size() / MB))
}

/// In the first case the capacity that the others leave over is enough by itself.
#[test]
fn a_long_message_is_not_starved_by_steady_shorter_ones() {
    let cases = [(8.0, 256, false, 1), (8.0, 256, true, 2), (9.0, 128, false, 3), (9.0, 128, true, 4)];
    judge(&cases, |&(gbps, mb, is_pull, seed)| {
        beside_steady_traffic(gbps, call(0, 21, mb * MB, is_pull), is_pull, seed)
    });
}

/// Host 0 pulls `count` shards of 32 MB at once over 1 Gbit/s, of which each takes 0.27 s. Returns how many came.
fn pulls_amid_noise(count: u32, loss_percent: f64, jitter_us: f64, seed: u64) -> usize {
    let mut workload = Workload::new(Topology { delay_ns: Some(50 * US), ..Topology::new(1, 6, 1.0, 10.0) });
    workload.trace.extend((0..count).map(|row| call(0, 1 + row % 5, 32 * MB, true)));
    let lasting = |(action, value)| Fault { value, ..Fault::outage(0, action, 0, 3 * SECOND) };
    workload.faults.extend([(Action::Loss, loss_percent), (Action::Jitter, jitter_us)].map(lasting));
    count as usize - errors(&run(&workload, seed))
}

/// TCP with BBR takes 0.35 to 0.45 s for one such pull.
#[test]
fn random_loss_amid_jitter_refuses_no_pull_that_fits() {
    let cases = [(1, 1.0, 3_000.0), (1, 2.0, 3_000.0), (1, 2.0, 1_000.0), (3, 1.0, 1_000.0)];
    let cases = Vec::from_iter(cases.into_iter().flat_map(|case| (1..=3).map(move |seed| (case, seed))));
    judge(&cases, |&((count, loss, jitter_us), seed)| {
        let came = pulls_amid_noise(count, loss, jitter_us, seed);
        (came < count as usize).then(|| format!("{came} of {count} came ({loss}%, {jitter_us} us)"))
    });
}

/// The hosts have two cores, which other threads want all of, and small sockets. The link needs 0.3 s.
#[test]
fn busy_hosts_amid_loss_refuse_no_long_message_that_fits() {
    judge(&Vec::from_iter(0..24_u32), |&case| {
        let topology =
            Topology { host_cores: 2, socket_buffer_bytes: 212_992, ..Topology::new(1, 6, 1.0, 10.0) };
        let mut workload = Workload::new(Topology { delay_ns: Some(75 * US), ..topology });
        let (count, is_pull) = ([1, 4, 16][case as usize % 3], case % 2 == 0);
        workload.trace.extend((0..count).map(|row| call(50 * MS, 1 + row % 5, 32 * MB / count, is_pull)));
        let lasting = |(action, value)| Fault { value, ..Fault::outage(0, action, 0, 3 * SECOND) };
        let loss_percent = f64::from(1 + case / 12);
        workload.faults.extend([(Action::Loss, loss_percent), (Action::Jitter, 2_500.0)].map(lasting));
        workload.faults.push(Fault { target: Target::All, ..lasting((Action::Busy, 100.0)) });
        let failed = errors(&run(&workload, case.into()));
        (failed > 0).then(|| format!("{failed} of {count} failed in case {case}"))
    });
}

/// The link carries six in time, and TCP three within 1.2 s.
#[test]
fn an_overload_amid_loss_and_jitter_finishes_what_fits() {
    judge(&[1, 2, 3], |&seed| {
        let came = pulls_amid_noise(20, 1.0, 1_000.0, seed);
        (came < 4).then(|| format!("{came} of 20 came"))
    });
}

/// The request needs 55 ms of the link, and its handler 750 ms.
#[test]
fn a_long_request_is_let_in_soon_enough_for_its_handler() {
    judge(&[(9.0, 1), (9.0, 2), (9.3, 3)], |&(gbps, seed)| {
        beside_steady_traffic(gbps, Row { service_ns: 750 * MS, ..call(0, 21, 64 * MB, false) }, false, seed)
    });
}

/// Requests of 250 KB keep a link of 400 Mbit/s full. At some lengths, a plan finds the long one with a little more than that left.
#[test]
fn the_tail_of_a_long_request_is_let_in_soon_enough_for_its_handler() {
    judge(&Vec::from_iter((8_250_000..8_300_000).step_by(2_500)), |&bytes| {
        let mut workload = Workload::new(Topology::new(1, 3, 0.4, 10.0));
        let shorter = (0..400_u64).map(|nth| call(nth.saturating_sub(12) * 5_300 * US, 1, 250_000, false));
        workload.trace.extend(shorter.chain([Row { service_ns: SECOND, ..call(200 * MS, 2, bytes, false) }]));
        workload.trace.sort_by_key(|row| row.start_ns);
        let failed = errors(&run(&workload, 1));
        (failed > 0).then(|| format!("{bytes} B: {failed} failed"))
    });
}

/// So many senders in another rack keep an uplink of `gbps` full with messages of `bytes`. Their backlog of 0.4 s does
/// not grow. The `long` one is from the receiver's own rack, and needs under 0.2 s of its link.
fn beside_a_slow_uplink(gbps: f64, senders: u32, bytes: u32, long: u32, is_pull: bool) -> Workload {
    let mut workload = Workload::new(Topology::new(2, 16, 10.0, gbps));
    let each_ns = (f64::from(bytes) * 8.0 / gbps) as u64;
    let starts = (0..2_600 * MS / each_ns).map(|nth| (nth * each_ns).saturating_sub(400 * MS) * 10 / 9);
    let slow = starts.zip(0..).map(|(at_ns, nth)| call(at_ns / US * US, 16 + nth % senders, bytes, is_pull));
    workload.trace.extend(slow.chain([call(300 * MS, 1, long, is_pull)]));
    workload.trace.sort_by_key(|row| row.start_ns);
    workload
}

/// Rule B6.
#[test]
fn senders_behind_a_slow_uplink_do_not_keep_out_a_message_from_a_near_one() {
    let cases = [(0.1, 16, 64, false), (0.1, 1, 200, true), (0.05, 4, 32, true), (0.3, 16, 200, false)];
    judge(&cases, |&(gbps, senders, mb, is_pull)| {
        let failed = errors(&run(&beside_a_slow_uplink(gbps, senders, 300_000, mb * MB, is_pull), 1));
        (failed > 0).then(|| format!("{mb} MB beside {senders} behind {gbps} Gbit/s: {failed} failed"))
    });
}

/// Sixteen senders have a backlog of 1.2 s behind an uplink of `gbps`, and keep it up. Near senders each have one message,
/// which together need 0.6 s of a link of 3 Gbit/s.
fn beside_a_long_backlog(gbps: f64, bytes: u32, near: u32, port_buffer_bytes: u64) -> Workload {
    let mut workload = Workload::new(Topology { port_buffer_bytes, ..Topology::new(2, 16, 3.0, gbps) });
    let each_ns = (f64::from(bytes) * 8.0 / gbps) as u64;
    let starts = (0..3 * SECOND / each_ns).map(|nth| (nth * each_ns).saturating_sub(1_200 * MS) * 10 / 9);
    let slow = starts.zip(0..).map(|(at_ns, nth)| call(at_ns / US * US, 16 + nth % 16, bytes, true));
    let fast = (1..=near).map(|peer| call((300 + 30 * u64::from(peer)) * MS, peer, 224 * MB / near, true));
    workload.trace.extend(slow.chain(fast));
    workload.trace.sort_by_key(|row| row.start_ns);
    workload
}

/// Rules A2 and B6. A sixteenth of the probing flow's rate is more than all of the slow link, so newcomers must not pass by that.
/// The last case also needs the probing flow to keep its own queue short.
#[test]
fn a_scout_does_not_cost_senders_behind_a_slow_uplink_their_calls() {
    judge(&[(0.1, 100_000, 1), (0.05, 300_000, 1), (0.02, 300_000, 1)], |&case| {
        let (failed, drops) = cost_of_a_scout(case, 1);
        (failed > 0 || drops > 0)
            .then(|| format!("{failed} failed behind {} Gbit/s, with {drops} drops", case.0))
    });
}

/// Rules A2 and B6. The last of the probing flow's credit must not pass for the slow link's rate.
#[test]
fn a_scout_does_not_cost_senders_behind_a_slow_uplink_their_calls_on_any_seed() {
    let cases = [(0.1, 100_000, 1), (0.05, 300_000, 1), (0.02, 300_000, 1)];
    let runs = Vec::from_iter((1..9).flat_map(|seed| cases.map(|case| (case, seed))));
    let (failed, drops): (Vec<_>, Vec<_>) =
        runs.into_par_iter().map(|(case, seed)| cost_of_a_scout(case, seed)).unzip();
    assert_eq!((failed.iter().sum::<usize>(), drops.iter().sum::<u64>()), (0, 0), "failed calls, and drops");
}

/// Rules A2 and B6. Only about one draw in ten shows it, so further seeds are played until one does.
#[test]
fn eight_near_senders_do_not_cost_those_behind_a_slow_uplink_their_calls_on_any_seed() {
    let mut batches = (1..200).step_by(8).map(|first| {
        let costs = (first..first + 8).into_par_iter().map(|seed| cost_of_a_scout((0.1, 100_000, 8), seed));
        let (failed, drops) = costs.reduce(|| (0, 0), |a, b| (a.0 + b.0, a.1 + b.1));
        assert!(drops <= 60_000, "{drops} drops");
        failed
    });
    expect_excess(SLOW_SENDERS, "calls failed", batches.find(|&failed| failed > 0).unwrap_or(0), 0..=250);
}

/// The calls that fail, and the packets that are dropped.
fn cost_of_a_scout((gbps, bytes, near): (f64, u32, u32), seed: u64) -> (usize, u64) {
    let history = run(&beside_a_long_backlog(gbps, bytes, near, 1_000_000), seed);
    (errors(&history), history.counters.switch_drops)
}

/// Rule B6.
#[test]
fn several_near_senders_do_not_cost_those_behind_a_slow_uplink_their_calls() {
    let failed = [100_000, 250_000, 1_000_000].into_par_iter().map(|port_buffer_bytes| {
        let mut workload = beside_a_long_backlog(0.05, 100_000, 8, port_buffer_bytes);
        let failed = errors(&run(&workload, 1));
        workload.trace.retain(|row| row.size() < MB);
        assert_eq!(errors(&run(&workload, 1)), 0, "CONTROL: they fail even alone");
        failed
    });
    assert_eq!(failed.sum::<usize>(), 0, "calls failed");
}

/// Rule B6. Both ends of the long message wait for their cores, and its sender has a little jitter.
#[test]
fn senders_behind_a_slow_uplink_keep_out_no_message_between_busy_hosts() {
    let mut workload = beside_a_slow_uplink(0.1, 16, 300_000, 64 * MB, false);
    workload.topology.crowded_cores = true;
    let lasting = |(action, host)| Fault { value: 300.0, ..Fault::outage(0, action, host, 3 * SECOND) };
    workload.faults.extend([(Action::Busy, 0), (Action::Busy, 1), (Action::Jitter, 1)].map(lasting));
    let failed = (1..=12_u64).into_par_iter().map(|seed| errors(&run(&workload, seed))).sum::<usize>();
    expect_excess(SLOW_SENDERS, "calls failed", failed, 0..=1);
}

/// Rules B2 and G6. The first sender's jitter is longer than the smaller port, which holds 1.6 ms.
#[test]
fn a_sender_with_jitter_keeps_moving_beside_one_without() {
    let wait = |port_buffer_bytes, seed| {
        let topology = Topology { port_buffer_bytes, host_cores: 1, ..Topology::new(1, 8, 0.5, 10.0) };
        let mut workload = Workload::new(topology);
        workload.trace.extend((0..400).map(|_| call(0, 1, 165_000, false)));
        workload.trace.push(call(300 * MS, 2, 55 * MB, false));
        workload.faults.push(Fault { value: 10_000.0, ..Fault::outage(0, Action::Jitter, 1, 3 * SECOND) });
        crate::loads::stall_ms(&run(&workload, seed))
    };
    assert!(wait(4_000_000, 1) < 500, "CONTROL: it waits at a deep port too");
    let longest_ms = [1, 2, 3].into_par_iter().map(|seed| wait(100_000, seed)).max().unwrap();
    expect_excess("bug-a-full-port-shuts-out-a-sender-with-jitter", "ms of stall", longest_ms, 499..=1_400);
}

fn assert_generated_load_has_no_errors(seed: u64) {
    let history =
        simulate(&scenarios::generate(seed), Options { seed, ..crate::loads::COLD }, |_| ()).unwrap();
    let failed = errors(&history);
    assert!(failed == 0, "{failed} calls failed");
}

/// Plays a generated load on so many `draws`, from its own seed on.
fn assert_generated_load_has_no_errors_on(load: u64, draws: u64) {
    judge(&Vec::from_iter(load..load + draws), |&seed| {
        let options = Options { seed, ..crate::loads::COLD };
        let failed = errors(&simulate(&scenarios::generate(load), options, |_| ()).unwrap());
        (failed > 0).then(|| format!("{failed} calls failed with seed {seed}"))
    });
}

/// Rules B4 and B5. The neighbour keeps 14 ms of queue, and the host is CPU-limited before it has learned that.
#[test]
fn long_messages_get_through_beside_a_neighbour_at_a_busy_host() {
    assert_generated_load_has_no_errors_on(10_009_310, 32);
}

/// Rules B4 and B5. The neighbour begins with the messages, and its queue grows to 30 ms. Half of the link carries them in 0.7 s.
#[test]
fn long_messages_get_through_at_a_busy_host_beside_a_neighbour_whose_queue_grows() {
    let failed = |is_busy: bool, seed| {
        let topology =
            Topology { port_buffer_bytes: 4_000_000, host_cores: 1, ..Topology::new(1, 8, 1.0, 10.0) };
        let mut workload = Workload::new(topology);
        workload.trace.extend((0..200).map(|row| call(0, 1 + row % 5, 200_000, false)));
        let lasting = |action, value| Fault { value, ..Fault::outage(0, action, 0, 3 * SECOND) };
        workload.faults.push(lasting(Action::Neighbour, 1.0));
        workload.faults.extend(is_busy.then(|| lasting(Action::Busy, 100.0)));
        let failed = errors(&run(&workload, seed));
        (failed > 0).then(|| format!("{failed} calls failed"))
    };
    for (is_busy, seeds) in [(false, 1..9), (true, 1..4)] {
        judge(&Vec::from_iter(seeds), |&seed| failed(is_busy, seed));
    }
}

/// Rule B1. The neighbour's queue lies around the threshold for marks, and one sender of eleven has 17 ms of jitter.
#[test]
fn long_messages_get_through_beside_a_neighbour_from_a_sender_with_jitter() {
    assert_generated_load_has_no_errors_on(30_009_396, 16);
}

/// Rule R6. Every port has 24 ms of jitter, and the neighbour's start overflows one of them.
#[test]
fn calls_get_through_beside_a_neighbour_amid_jitter() {
    assert_generated_load_has_no_errors(30_020_244);
}

/// The same load with other draws.
#[test]
fn calls_get_through_beside_a_neighbour_amid_jitter_on_any_draw() {
    let workload = scenarios::generate(30_020_244);
    let breaches = |seeds: std::ops::Range<u64>| {
        Vec::from_par_iter(seeds.into_par_iter().filter_map(|seed| {
            let history = simulate(&workload, Options { seed, ..crate::loads::COLD }, |_| ()).unwrap();
            Some((errors(&history), crate::loads::stall_ms(&history)))
                .filter(|&(failed, ms)| failed > 0 || ms >= 500)
        }))
    };
    let first = breaches(1..25);
    assert!(
        first.iter().all(|&(failed, ms)| failed == 0 && ms < 1_000),
        "(failed calls, ms of stall): {first:?}"
    );
    // Only one draw in dozens shows it, so further seeds are played until one does.
    let further = (25..400).step_by(8).map(|seed| breaches(seed..seed + 8).len());
    let draws = std::iter::once(first.len()).chain(further).find(|&draws| draws > 0).unwrap_or(0);
    expect_excess("bug-a-neighbour-amid-jitter-can-stall-a-call", "draws stall or fail a call", draws, 0..=3);
}

/// Rule B6. Three messages that cannot fit share the link with those that do. They wait less only because the others'
/// senders have jitter.
#[test]
fn a_message_that_cannot_fit_does_not_take_the_link_from_senders_with_jitter() {
    judge(&[(14, 3, true), (14, 3, false), (17, 1, false)], |&(count, senders, is_pull)| {
        let mut workload = Workload::new(Topology::new(1, 12, 0.3, 10.0));
        workload.trace.extend((0..count).map(|row| call(0, 1 + row % senders, 48 * MB / count, is_pull)));
        workload.trace.extend((9..12).map(|peer| call(0, peer, 100 * MB, is_pull)));
        let jitter = |host| Fault { value: 3_000.0, ..Fault::outage(0, Action::Jitter, host, 3 * SECOND) };
        workload.faults.extend((1..=senders).map(jitter));
        let failed = errors(&run(&workload, 1)) - 3;
        (failed > 0).then(|| format!("{failed} of {count} failed"))
    });
}

/// Rule B6. The jitter at the receiver's port is longer than the slow link's queue.
#[test]
fn senders_behind_a_slow_uplink_keep_out_no_message_amid_jitter_and_loss() {
    let failed = [(0.05, MB), (0.1, MB), (1.0, MB), (1.0, 300_000)].into_par_iter().map(|(gbps, bytes)| {
        let mut workload = beside_a_slow_uplink(gbps, 16, bytes, 200 * MB, true);
        let lasting = |(action, value)| Fault { value, ..Fault::outage(0, action, 0, 3 * SECOND) };
        workload.faults.extend([(Action::Loss, 1.0), (Action::Jitter, 2_000.0)].map(lasting));
        let failed = errors(&run(&workload, 1));
        workload.trace.retain(|row| row.size() > MB);
        assert_eq!(errors(&run(&workload, 1)), 0, "CONTROL: it does not come even alone");
        failed
    });
    expect_excess(SLOW_SENDERS, "calls failed", failed.sum::<usize>(), 0..=4);
}

/// The link of 10 Gbit/s carries them all in 0.86 s.
#[test]
fn ten_thousand_messages_from_one_sender_all_keep_moving() {
    judge(&[(false, 1), (true, 2)], |&(is_pull, seed)| {
        let mut workload = Workload::new(Topology::new(1, 40, 10.0, 10.0));
        workload.trace.extend((0..10_000).map(|row| match is_pull {
            true => Row::new(0, Host(1 + row % 39), Host(0), 100, 100_000),
            false => Row::new(0, Host(0), Host(1 + row % 39), 100_000, 100),
        }));
        let history = run(&workload, seed);
        let (failed, stall_ms) = (errors(&history), history.counters.longest_stall_ms.unwrap());
        (failed > 0 || stall_ms >= 500.0).then(|| format!("a wait of {stall_ms:.0} ms, and {failed} errors"))
    });
}

/// Host 0 pulls `count` pages of 18 KB at once over 1 Gbit/s. Fairness grants are 200 ms apart behind such a backlog.
fn judge_backlog_amid_loss(count: u32, loss_percent: f64) {
    let mut workload = Workload::new(Topology::new(1, 6, 1.0, 10.0));
    workload.trace.extend((0..count).map(|row| call(0, 1 + row % 5, 18_000, true)));
    workload.faults.push(Fault { value: loss_percent, ..Fault::outage(0, Action::Loss, 0, 3 * SECOND) });
    judge(&[1, 2, 3, 4], |&seed| {
        let history = run(&workload, seed);
        let (failed, stall_ms) = (errors(&history), history.counters.longest_stall_ms.unwrap());
        (failed > 0 || stall_ms >= 500.0).then(|| format!("a wait of {stall_ms:.0} ms, and {failed} errors"))
    });
}

/// Rule G6. Some messages lose three in a row.
#[test]
fn a_message_whose_turns_are_lost_does_not_wait_a_second_round() {
    judge_backlog_amid_loss(6_000, 3.0);
}

/// Rule G6. Some lose five.
#[test]
fn turns_keep_a_backlog_moving_amid_heavy_loss() {
    judge_backlog_amid_loss(5_000, 8.0);
}

/// Rule G6. A repeat goes first, and must not take its flow's other fairness grants with it. A lost answer is found by a poll.
#[test]
fn repeated_turns_do_not_keep_other_flows_waiting() {
    judge(&[(6_107, 5.0, 3, 20), (6_616, 8.0, 5, 38), (3_728, 5.0, 5, 57)], |&(count, loss, peers, seed)| {
        let mut workload = Workload::new(Topology::new(1, 6, 1.0, 10.0));
        workload.trace.extend((0..count).map(|row| call(0, 1 + row % peers, 18_000, false)));
        workload.faults.push(Fault { value: loss, ..Fault::outage(0, Action::Loss, 0, 5 * SECOND) });
        let history = run(&workload, seed);
        let (failed, stall_ms) = (errors(&history), history.counters.longest_stall_ms.unwrap());
        (failed > 0 || stall_ms >= 500.0).then(|| format!("a wait of {stall_ms:.0} ms, and {failed} errors"))
    });
}

/// Rule G6. Half of the backlog is of a sender that is killed.
#[test]
fn the_turns_of_a_dead_sender_do_not_hold_up_those_of_the_living() {
    let mut workload = Workload::new(Topology::new(1, 6, 1.0, 10.0));
    let sender = |row: u32| if row % 2 == 1 { 5 } else { 1 + row / 2 % 4 };
    workload.trace.extend((0..4_000).map(|row| call(0, sender(row), 35_000, false)));
    workload.faults.push(Fault::outage(100 * MS, Action::Kill, 5, 3 * SECOND));
    let stall_ms = run(&workload, 1).counters.longest_stall_ms.unwrap();
    assert!(stall_ms < 500.0, "a wait of {stall_ms:.0} ms");
}

/// The living have one message in every `part`, and need under 0.8 s of the link.
fn backlog_whose_sender_dies(&(count, part, at_ms, seed): &(u32, u32, u64, u64)) -> Option<String> {
    let mut workload = Workload::new(Topology::new(1, 6, 1.0, 10.0));
    let sender = |row: u32| if row.is_multiple_of(part) { 1 + row / part % 4 } else { 5 };
    workload.trace.extend((0..count).map(|row| call(0, sender(row), 35_000, false)));
    workload.faults.push(Fault::outage(at_ms * MS, Action::Kill, 5, 3 * SECOND));
    let history = run(&workload, seed);
    let (failed, stall_ms) = (errors(&history), history.counters.longest_stall_ms.unwrap());
    (failed > 0 || stall_ms >= 500.0).then(|| format!("a wait of {stall_ms:.0} ms, and {failed} errors"))
}

/// Rule G6.
#[test]
fn a_sender_that_dies_with_most_of_a_standing_backlog_holds_up_nobody() {
    let cases = [
        (5_000, 2, 200, 1),
        (5_000, 2, 300, 1),
        (6_000, 3, 100, 1),
        (8_000, 4, 200, 1),
        (8_000, 4, 111, 227),
        (8_000, 4, 138, 107),
    ];
    judge(&cases, backlog_whose_sender_dies);
}

/// Rule G6. It dies with a thousand fairness grants unanswered, just after it was last heard.
#[test]
fn a_sender_that_dies_when_its_backlog_is_overdue_holds_up_nobody() {
    judge(&[(6_000, 3, 301, 146), (6_000, 3, 310, 206), (8_000, 4, 275, 1_047)], backlog_whose_sender_dies);
}

/// Rule B1. The receiver's link loses 7% of its packets each way, amid 1 ms of jitter.
#[test]
fn a_crowd_amid_heavy_loss_and_jitter_fails_no_call() {
    let load = "crowds:242".parse::<lanebreak_sim::scoreboard::Name>().unwrap().load();
    judge(&Vec::from_iter(242..250), |&seed| {
        let failed = errors(&simulate(&load.workload, Options { seed, ..load.options }, |_| ()).unwrap());
        (failed > 0).then(|| format!("{failed} calls failed"))
    });
}

/// Rule B2. A CPU quota stops the receiver for over half of the time, and its senders have 25 ms of jitter.
#[test]
fn a_receivers_pauses_do_not_end_its_startup_for_good() {
    let mut workload =
        Workload::new(Topology { port_buffer_bytes: 300_000, ..Topology::new(1, 11, 10.0, 10.0) });
    for at_ms in [100, 1_300] {
        workload.trace.extend((0..105).map(|nth| call(at_ms * MS, 1 + nth % 10, 118_000, true)));
    }
    let jitter = |host| Fault { value: 25_000.0, ..Fault::outage(0, Action::Jitter, host, 4 * SECOND) };
    let pause = |nth: u64| Fault::outage((92 + 100 * nth) * MS, Action::Pause, 0, 53 * MS);
    workload.faults.extend((1..=10).map(jitter).chain((0..33).map(pause)));
    judge(&Vec::from_iter(101..149), |&seed| {
        let failed = errors(&run(&workload, seed));
        (failed > 0).then(|| format!("{failed} calls failed"))
    });
}
