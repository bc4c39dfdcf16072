//! One host pulls shards as thousands of pages, each just too long to be a short message.

use std::sync::LazyLock;

use lanebreak_sim::{Hosts, Options, simulate};
use lanebreak_test_support::expect_excess;
use lanebreak_workload::{
    Action, Fault, History, Host, MS, Outcome, Row, SECOND, Target, Topology, US, Workload, scenarios,
};
use rayon::prelude::*;

const PAGES_WAIT: &str = "bug-pages-wait-at-a-caller-that-is-behind";
const PAGE_BYTES: u32 = 20_000;

/// For 3 s, host 0 asks so many `stores`, from `first` on, for `gbps` of pages: a `shard` of them at a time, within
/// 20 ms. Beside that it makes a short call every millisecond, to the host after the stores.
fn pages(topology: Topology, (first, stores): (u32, u32), gbps: f64, shard: u32) -> Workload {
    let mut workload = Workload::new(topology);
    let period_ns = (f64::from(shard * PAGE_BYTES) * 8.0 / gbps) as usize;
    for start_ns in (200 * MS..3 * SECOND).step_by(period_ns) {
        workload.trace.extend((0..shard).map(|nth| {
            let at_ns = start_ns + u64::from(nth) * 20 * MS / u64::from(shard);
            Row::new(at_ns, Host(0), Host(first + nth % stores), 100, PAGE_BYTES)
        }));
    }
    let short = |nth: u64| Row::new(nth * MS, Host(0), Host(first + stores), 1_000, 1_000);
    workload.trace.extend((0..3_000).map(short));
    workload.trace.sort_by_key(|row| row.start_ns);
    workload
}

fn run(workload: &Workload, options: Options) -> History {
    simulate(workload, Options { warm: true, stand_ins: true, ..options }, |_| ()).unwrap()
}

/// How many calls failed, and the longest that a message went without a new byte.
fn errors_and_stall_ms(history: &History) -> (usize, u64) {
    let errors = history.calls.iter().filter(|call| call.outcome.is_error()).count();
    (errors, history.counters.longest_stall_ms.unwrap() as u64)
}

/// Of the short calls or else of the pages, in order of length.
fn times_ns(workload: &Workload, history: &History, short: bool) -> Vec<u64> {
    let calls = workload.trace.iter().zip(&history.calls).filter(|(row, _)| row.is_short() == short);
    let mut times = Vec::from_iter(calls.map(|(row, call)| call.ended_ns.unwrap() - row.start_ns));
    times.sort_unstable();
    times
}

/// The load is 60% of the link, and the host keeps up with it. So it must work off what one pause of 0.2 s leaves.
#[test]
fn a_backlog_of_pages_does_not_feed_itself() {
    let topology = Topology { host_cores: 1, port_buffer_bytes: 500_000, ..Topology::new(1, 12, 3.0, 40.0) };
    let calm = pages(topology, (1, 5), 1.8, 800);
    let paused =
        Workload { faults: vec![Fault::outage(500 * MS, Action::Pause, 0, 200 * MS)], ..calm.clone() };
    for seed in 1..=3 {
        let [before, after] = [&calm, &paused].map(|workload| {
            let history = run(workload, Options { hosts: Hosts::Plain, seed, ..Options::default() });
            (errors_and_stall_ms(&history), times_ns(workload, &history, false).last().unwrap() / MS)
        });
        assert!(
            matches!(before, ((0, _), ..200)),
            "CONTROL: the load does not fit without a pause: {before:?}"
        );
        let ((errors, stall_ms), slowest_ms) = after;
        assert!(
            errors == 0 && stall_ms < 500 && slowest_ms < 1_000,
            "{errors} errors, a stall of {stall_ms} ms, slowest page {slowest_ms} ms (unpaused: {} ms), seed {seed}",
            before.1
        );
    }
}

/// Host 0 has half of one core, which is too little for its pages. Beside them it makes calls with such `short_bytes`.
fn flood_at_a_busy_host(gbps: f64, short_bytes: u32) -> Workload {
    let topology = Topology { host_cores: 1, port_buffer_bytes: 500_000, ..Topology::new(1, 7, 10.0, 40.0) };
    let mut workload = pages(topology, (1, 5), gbps, 400);
    for row in workload.trace.iter_mut().filter(|row| row.is_short()) {
        (row.dst, row.request_bytes) = (Host(1), short_bytes);
    }
    workload.faults.push(Fault { value: 100.0, ..Fault::outage(0, Action::Busy, 0, 6 * SECOND) });
    workload
}

fn flood_at_a_busy_caller(gbps: f64, short_bytes: u32) -> (Workload, History) {
    let workload = flood_at_a_busy_host(gbps, short_bytes);
    let history = run(&workload, Options { hosts: Hosts::Plain, ..Options::default() });
    (workload, history)
}

/// About a quarter more than that host carries.
const FLOOD_GBPS: f64 = 6.2;
static FLOOD: LazyLock<(Workload, History)> = LazyLock::new(|| flood_at_a_busy_caller(FLOOD_GBPS, 1_000));

/// Rule R8. The short calls go to one of the stores.
#[test]
fn a_caller_that_is_behind_a_flood_of_pages_fails_none_and_holds_no_short_call_back() {
    let (workload, history) = &*FLOOD;
    let [page_ms, short_ms] =
        [false, true].map(|short| times_ns(workload, history, short).last().unwrap() / MS);
    assert!(page_ms > 600, "CONTROL: the caller keeps up, and its slowest page takes {page_ms} ms");
    assert_eq!(errors_and_stall_ms(history).0, 0);
    assert!(history.counters.details["pulls_held"] > 0);
    assert!(short_ms < 200, "a short call took {short_ms} ms");
}

/// Section E. The bulk lane alone carries three quarters of this.
#[test]
fn a_busy_caller_keeps_up_with_a_flood_that_travels_as_pages() {
    let (workload, history) = flood_at_a_busy_caller(4.4, 1_000);
    let slowest_ms = [false, true].map(|short| times_ns(&workload, &history, short).last().unwrap() / MS);
    assert!(errors_and_stall_ms(&history).0 == 0 && slowest_ms[0].max(slowest_ms[1]) < 100, "{slowest_ms:?}");
    assert!(history.counters.details["pages_received"] > 70_000);
}

fn assert_sheds_unsent_and_finishes_as_many(overloaded: &History, before: &History) {
    let count = |history: &History, outcome| history.calls.iter().filter(|it| it.outcome == outcome).count();
    let [finished, shed] = [Outcome::Ok, Outcome::NotExecuted].map(|outcome| count(overloaded, outcome));
    let wasted = overloaded.calls.len() - finished - shed;
    let told = format!("{finished} finished, {shed} were shed, and {wasted} failed otherwise");
    assert!(finished >= count(before, Outcome::Ok) && 20 * wasted < shed, "{told}");
}

/// Rule R8.
#[test]
fn a_caller_that_cannot_carry_its_pages_sheds_them_unsent_and_finishes_as_many_as_before() {
    assert_sheds_unsent_and_finishes_as_many(&flood_at_a_busy_caller(2.0 * FLOOD_GBPS, 1_000).1, &FLOOD.1);
}

/// Rule R8.
#[test]
fn a_caller_sheds_a_lighter_overload_of_pages_unsent_too() {
    let [before, overloaded] = [4.4, 8.8].map(|gbps| flood_at_a_busy_caller(gbps, 1_000).1);
    assert_sheds_unsent_and_finishes_as_many(&overloaded, &before);
}

/// Rule R8. The path is too long for pages.
#[test]
fn a_caller_holds_pulls_back_from_the_bulk_lane_too() {
    let [before, overloaded] = [4.4, 8.8].map(|gbps| {
        let mut workload = flood_at_a_busy_host(gbps, 1_000);
        workload.topology.delay_ns = Some(300 * US);
        run(&workload, Options { hosts: Hosts::Plain, ..Options::default() })
    });
    assert_eq!((errors_and_stall_ms(&before).0, overloaded.counters.details["pages_received"]), (0, 0));
    assert_sheds_unsent_and_finishes_as_many(&overloaded, &before);
}

#[test]
fn no_page_waits_half_a_second_at_a_caller_that_is_behind() {
    let stall_ms = errors_and_stall_ms(&FLOOD.1).1;
    expect_excess(PAGES_WAIT, "ms of stall", stall_ms, 499..=1_500);
}

/// A call of over 2 KB has the pages' method.
#[test]
fn a_flood_of_pages_fails_no_call_if_their_method_has_short_responses_too() {
    for gbps in [4.4, FLOOD_GBPS] {
        assert_eq!(errors_and_stall_ms(&flood_at_a_busy_caller(gbps, 2_100).1).0, 0, "{gbps} Gbit/s");
    }
}

/// Rule R8. The slow peer needs 160 pulls out, and five others bring bursts that crowd the caller.
#[test]
fn a_crowd_from_other_peers_holds_back_no_pull_of_a_slow_handler() {
    let mut workload = Workload::new(Topology { host_cores: 1, ..Topology::new(1, 8, 10.0, 10.0) });
    let slow =
        |nth: u64| Row { service_ns: 400 * MS, ..Row::new(nth * 2_500 * US, Host(0), Host(6), 100, 30_000) };
    workload.trace.extend((0..1_400).map(slow));
    for at_ms in [1_000, 1_450, 1_900, 2_350] {
        let page = |nth: u32| {
            Row::new(at_ms * MS + u64::from(nth) * 5 * US, Host(0), Host(1 + nth % 5), 100, 100_000)
        };
        workload.trace.extend((0..4_000).map(page));
    }
    workload.trace.sort_by_key(|row| row.start_ns);
    workload.faults.push(Fault { value: 30.0, ..Fault::outage(0, Action::Busy, 0, 5 * SECOND) });
    let history = run(&workload, Options { hosts: Hosts::Plain, seed: 1, ..Options::default() });
    assert_eq!(errors_and_stall_ms(&history).0, 0);
    let slow = workload.trace.iter().zip(&history.calls).filter(|(row, _)| row.service_ns > 0);
    let slowest_ms = slow.map(|(row, call)| (call.ended_ns.unwrap() - row.start_ns) / MS).max().unwrap();
    assert!(slowest_ms < 600, "a call of 400 ms took {slowest_ms}");
}

/// Rule R8.
#[test]
fn a_server_that_cannot_carry_the_pages_pushed_to_it_finishes_as_many_as_before() {
    let [usual, overloaded] = [2.5, 7.5].map(|gbps| {
        let mut workload = flood_at_a_busy_host(gbps, 1_000);
        for row in workload.trace.iter_mut().filter(|row| !row.is_short()) {
            *row = Row::new(row.start_ns, row.dst, row.src, PAGE_BYTES, 100);
        }
        let history = run(&workload, Options { hosts: Hosts::Plain, ..Options::default() });
        history.calls.len() - errors_and_stall_ms(&history).0
    });
    assert!(overloaded >= usual, "{overloaded} calls finished, for {usual} at a third of the load");
}

/// Rules B5, G6 and R3. Fairness grants and polls are work that only a backlog brings. This one lasts a second.
#[test]
fn a_host_that_is_behind_does_little_more_for_each_page() {
    const PAGES: u32 = 12_000;
    for seed in 1..=2 {
        let mut workload = Workload::new(Topology { host_cores: 1, ..Topology::new(1, 6, 3.0, 40.0) });
        let page = |nth| Row::new(u64::from(nth) * 10 * US, Host(0), Host(1 + nth % 5), 100, PAGE_BYTES);
        workload.trace.extend((0..PAGES).map(page));
        workload.faults.push(Fault { value: 30.0, ..Fault::outage(0, Action::Busy, 0, 2 * SECOND) });
        let history = run(&workload, Options { hosts: Hosts::Plain, seed, ..Options::default() });
        let (errors, stall_ms) = errors_and_stall_ms(&history);
        assert!(errors == 0 && stall_ms < 500, "{errors} errors, and a stall of {stall_ms} ms");
        let each = |counter| history.counters.details[counter] as f64 / f64::from(PAGES);
        let (turns, polls) = (each("fairness_grants_sent"), each("probes_sent"));
        assert!(turns < 1.8 && polls < 2.5, "{turns:.1} turns and {polls:.1} polls for each page");
    }
}

/// The receiver knows its own link's rate, as it does of any real NIC, but its 50 stores are behind a slower uplink.
#[test]
fn waiting_pages_do_not_fill_a_slower_bottleneck_at_the_top_priority() {
    let topology = Topology { port_buffer_bytes: 500_000, ..Topology::new(2, 51, 25.0, 1.0) };
    let workload = pages(topology, (51, 50), 0.7, 5_000);
    let [unknown, known] = [true, false].map(|no_link_rate| {
        let history = run(&workload, Options { hosts: Hosts::Tuned, no_link_rate, ..Options::default() });
        let short = times_ns(&workload, &history, true);
        // The first calls are over before the first page is asked for.
        let (unloaded_us, p99_us) = (short[0] / US, short[short.len() * 99 / 100] / US);
        let (errors, stall_ms) = errors_and_stall_ms(&history);
        let told = format!(
            "short P99 {p99_us} us, unloaded {unloaded_us} us, {errors} errors, a stall of {stall_ms} ms, {} drops",
            history.counters.switch_drops
        );
        println!("{told}");
        (p99_us < 10 * unloaded_us && errors == 0 && stall_ms < 500, told)
    });
    assert!(unknown.0, "CONTROL: with no known rate, {}", unknown.1);
    assert!(known.0, "{}", known.1);
}

/// The uplink has a twentieth of the least rate that fairness grants take a share of. The pages are 70% of it.
#[test]
fn waiting_pages_do_not_fail_calls_behind_a_very_slow_bottleneck() {
    let topology = Topology { port_buffer_bytes: 500_000, ..Topology::new(2, 51, 25.0, 0.05) };
    let workload = pages(topology, (51, 50), 0.7 * 0.05, 250);
    let play = |no_link_rate, seed| {
        let options = Options { hosts: Hosts::Tuned, no_link_rate, seed, ..Options::default() };
        errors_and_stall_ms(&run(&workload, options))
    };
    let unknown = play(true, Options::default().seed);
    assert!(matches!(unknown, (0, ..500)), "CONTROL: with no known rate, {unknown:?}");
    for (errors, stall_ms) in Vec::from_par_iter((0..48).into_par_iter().map(|seed| play(false, seed))) {
        assert!(errors == 0 && stall_ms < 500, "{errors} errors, and a stall of {stall_ms} ms");
    }
}

/// Pages for 80% of a link of 3 Gbit/s with a port of 500 KB, and two messages of 48 MB that have to pass them.
fn pages_and_long_messages(host_cores: u64, delay_ns: Option<u64>) -> Workload {
    let topology =
        Topology { host_cores, delay_ns, port_buffer_bytes: 500_000, ..Topology::new(1, 12, 3.0, 40.0) };
    let mut workload = pages(topology, (1, 5), 2.4, 800);
    workload.trace.extend([400, 2_100].map(|ms| Row::new(ms * MS, Host(0), Host(11), 100, 48_000_000)));
    workload.trace.sort_by_key(|row| row.start_ns);
    workload
}

fn beside_long_messages(host_cores: u64, delay_ns: Option<u64>, seed: u64) -> History {
    run(
        &pages_and_long_messages(host_cores, delay_ns),
        Options { hosts: Hosts::Plain, seed, ..Options::default() },
    )
}

/// Rule B4. The one core is often late, so the cap is many times the port. The load is 640,000 chunks.
#[test]
fn a_late_host_fails_no_page_and_loses_under_a_fiftieth_of_what_it_grants() {
    let history = beside_long_messages(1, None, 1);
    let ((errors, stall_ms), drops) = (errors_and_stall_ms(&history), history.counters.switch_drops);
    assert!(errors == 0 && stall_ms < 500 && drops < 12_800, "{errors} errors, {stall_ms} ms, {drops} drops");
}

/// Rule B4. The path holds one and a half times what the port does. A single seed may pass by chance.
#[test]
fn grants_do_not_overflow_a_port_that_is_smaller_than_the_path() {
    let histories = [1, 2, 3, 4].map(|seed| beside_long_messages(4, Some(500 * US), seed));
    assert_eq!(histories.each_ref().map(|history| errors_and_stall_ms(history).0), [0; 4]);
    let drops = histories.iter().map(|history| history.counters.switch_drops).max().unwrap();
    expect_excess("bug-grants-overflow-the-port", "drops", drops, 399..=1_000);
}

/// The load of the lab's `a_flood_of_pages_beside_long_messages_does_not_collapse`, on hosts that can surely carry it.
#[test]
fn a_flood_of_pages_beside_long_messages_fails_no_call() {
    let mut workload = pages_and_long_messages(4, None);
    workload.trace.retain(|row| !row.is_short());
    for step in 0..375 {
        let short = |nth: u32| Row::new(step as u64 * 8 * MS, Host(0), Host(1 + nth % 11), 100, 1_000);
        workload.trace.extend((0..30).map(|nth| Row { step: Some(step), ..short(nth) }));
    }
    workload.trace.sort_by_key(|row| row.start_ns);
    let history = run(&workload, Options { hosts: Hosts::Plain, seed: 1, ..Options::default() });
    assert_eq!(errors_and_stall_ms(&history).0, 0);
}

/// With one core the receiver is at the edge of what it can take, as the lab's switch is on real processes.
#[test]
fn a_receiver_that_falls_behind_steady_pushes_does_not_collapse() {
    let mut workload = scenarios::find("starve").unwrap().build(1, 1.0);
    workload.topology.host_cores = 1;
    let history = run(&workload, Options { hosts: Hosts::Plain, seed: 1, ..Options::default() });
    let (errors, stall_ms) = errors_and_stall_ms(&history);
    assert!(errors == 0 && stall_ms < 500, "{errors} errors, and a stall of {stall_ms} ms");
}

/// The same where each host gets a quarter of one core, as when all 22 share a few.
#[test]
fn steady_pushes_among_hosts_that_are_short_of_cores_fail_no_call() {
    let mut workload = scenarios::find("starve").unwrap().build(1, 1.0);
    workload.topology.host_cores = 1;
    let busy = Fault::outage(0, Action::Busy, 0, 6 * SECOND);
    workload.faults.push(Fault { target: Target::All, value: 300.0, ..busy });
    let history = run(&workload, Options { hosts: Hosts::Plain, seed: 1, ..Options::default() });
    let bug = "bug-steady-pushes-collapse-a-busy-receiver";
    expect_excess(bug, "calls failed", errors_and_stall_ms(&history).0, 0..=16_000);
}

/// Rules B1 and B4. Every host has half of its cores' time, so chunks come in clumps. Those are marked, though the link has room.
#[test]
fn marks_do_not_keep_a_busy_receivers_link_idle() {
    let mut workload = scenarios::find("starve").unwrap().build(1, 1.2);
    workload.topology.ecn_threshold_bytes = 65_000;
    let busy = Fault::outage(0, Action::Busy, 0, 6 * SECOND);
    workload.faults.push(Fault { target: Target::All, value: 100.0, ..busy });
    let history = run(&workload, Options { hosts: Hosts::Tuned, seed: 1, ..Options::default() });
    let (errors, stall_ms) = errors_and_stall_ms(&history);
    assert!(stall_ms < 500, "a stall of {stall_ms} ms");
    assert!(errors == 0, "{errors} calls failed");
}

/// Host 0 has a burst of messages with a few stores, and makes short calls, while other threads want its cores and its
/// port has jitter. So it is CPU-limited (rule B5).
struct Burst {
    topology: Topology,
    stores: u32,
    /// So many messages of so many bytes, which begin within so long.
    messages: (u32, u32, u64),
    is_pull: bool,
    busy_percent: f64,
    jitter_us: f64,
    loss_percent: f64,
    seed: u64,
}

impl Burst {
    /// One rack, or else the stores are in a second behind an uplink of `gbps`.
    fn topology(racks: u32, gbps: f64, host_cores: u64, port_buffer_bytes: u64) -> Topology {
        let (link, uplink) = if racks == 1 { (gbps, 40.0) } else { (10.0, gbps) };
        Topology { host_cores, port_buffer_bytes, ..Topology::new(racks, 12, link, uplink) }
    }

    fn pulls_across_jitter(topology: Topology, stores: u32, messages: (u32, u32, u64), seed: u64) -> Self {
        let (busy_percent, jitter_us, loss_percent) = (60.0, 25_000.0, 0.0);
        Self { topology, stores, messages, is_pull: true, busy_percent, jitter_us, loss_percent, seed }
    }

    fn assert_keeps_moving(self) {
        let (first, (count, bytes, within_ns)) =
            (if self.topology.racks == 1 { 1 } else { 12 }, self.messages);
        let mut workload = Workload::new(self.topology);
        workload.trace.extend((0..count).map(|nth| {
            let at_ns = 50 * MS + u64::from(nth) * (within_ns / US) / u64::from(count) * US;
            match Host(first + nth % self.stores) {
                store if self.is_pull => Row::new(at_ns, Host(0), store, 100, bytes),
                store => Row::new(at_ns, store, Host(0), bytes, 100),
            }
        }));
        let short = |nth: u32| Row::new(u64::from(nth) * 4 * MS, Host(0), Host(first + nth % 11), 500, 500);
        workload.trace.extend((0..300).map(short));
        workload.trace.sort_by_key(|row| row.start_ns);
        let faults = [
            (Action::Busy, self.busy_percent),
            (Action::Loss, self.loss_percent),
            (Action::Jitter, self.jitter_us),
        ];
        let lasting = |(action, value)| Fault { value, ..Fault::outage(0, action, 0, 3 * SECOND) };
        workload.faults.extend(faults.into_iter().filter(|&(_, value)| value > 0.0).map(lasting));
        let history = run(&workload, Options { hosts: Hosts::Plain, seed: self.seed, ..Options::default() });
        let (errors, stall_ms) = errors_and_stall_ms(&history);
        assert!(errors == 0, "{errors} errors");
        assert!(stall_ms < 500, "a stall of {stall_ms} ms");
    }
}

/// Rule B5. Nothing would teach it the ambient delay again, and its cap would cover a tenth of the round trip.
#[test]
fn a_pressed_host_does_not_forget_the_jitter_of_its_path() {
    let burst =
        Burst::pulls_across_jitter(Burst::topology(2, 3.0, 1, 2_000_000), 2, (2_908, 64_000, 20 * MS), 327);
    Burst { busy_percent: 30.0, jitter_us: 1_000.0, loss_percent: 0.5, ..burst }.assert_keeps_moving();
}

/// Rule B5. It was CPU-limited before it had learned all of the jitter, so every flow seems to be queued.
#[test]
fn a_pressed_host_does_not_hold_its_flows_back_for_jitter() {
    let burst =
        Burst::pulls_across_jitter(Burst::topology(1, 1.0, 1, 2_000_000), 2, (3_088, 17_000, 20 * MS), 1_513);
    Burst { is_pull: false, ..burst }.assert_keeps_moving();
}

/// Rule G6.
#[test]
fn a_pressed_hosts_turns_leave_time_for_a_long_round_trip() {
    for seed in 16..20 {
        Burst::pulls_across_jitter(Burst::topology(1, 3.0, 1, 2_000_000), 5, (6_000, 20_000, 100 * MS), seed)
            .assert_keeps_moving();
    }
}

/// Rule G6.
#[test]
fn thousands_of_messages_at_once_keep_moving_at_a_busy_host_amid_jitter() {
    for seed in [28, 26, 6, 5, 270, 0, 1, 2, 3, 4] {
        Burst::pulls_across_jitter(Burst::topology(2, 3.0, 1, 100_000), 5, (9_000, 17_000, 100 * MS), seed)
            .assert_keeps_moving();
    }
}

/// Rules G6 and B1. A round trip is as long as the time between fairness grants, and a few losses leave the windows too small.
#[test]
fn thousands_of_messages_at_one_instant_keep_moving_at_a_busy_host_amid_jitter() {
    for seed in [111, 112] {
        let burst =
            Burst::pulls_across_jitter(Burst::topology(1, 3.0, 1, 2_000_000), 11, (7_454, 30_000, 0), seed);
        Burst { busy_percent: 100.0, ..burst }.assert_keeps_moving();
    }
}
