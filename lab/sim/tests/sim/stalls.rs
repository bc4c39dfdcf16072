//! Without faults, no message goes 100 ms without a byte, however the link is filled.

use std::sync::LazyLock;

use lanebreak_sim::{Options, simulate};
use lanebreak_test_support::expect_excess;
use lanebreak_workload::{Action, Fault, History, Host, Row, SECOND, Topology, US, Workload, scenarios};
use rayon::prelude::*;

/// What is promised, where the 100 ms are only an aim.
const PROMISED_MS: f64 = 500.0;

fn run_without_stalls(workload: &Workload, seed: u64) -> History {
    run_with_stalls_up_to(100.0, workload, seed)
}

fn run_with_stalls_up_to(limit_ms: f64, workload: &Workload, seed: u64) -> History {
    let history =
        simulate(workload, Options { seed, stand_ins: true, ..Options::default() }, |_| ()).unwrap();
    assert!(history.calls.iter().all(|call| !call.outcome.is_error()));
    let stall_ms = history.counters.longest_stall_ms.unwrap();
    assert!(stall_ms <= limit_ms, "{stall_ms} ms with seed {seed}");
    // These loads fit, so waiting at the caller is no excuse.
    let wait_ms = longest_wait_ms(workload, &history);
    assert!(wait_ms <= limit_ms, "a request took {wait_ms} ms with seed {seed}");
    history
}

/// From a short call's issue until its handler began.
fn longest_wait_ms(workload: &Workload, history: &History) -> f64 {
    let short = workload.trace.iter().enumerate().filter(|(_, row)| row.is_short());
    let mut ran_ns = vec![0; workload.trace.len()];
    history.executions.iter().for_each(|execution| ran_ns[execution.row] = execution.at_ns);
    short.map(|(number, row)| ran_ns[number] - row.start_ns).max().unwrap_or(0) as f64 / 1e6
}

/// The longest stall in each of two cases, which twenty seeds take in turn, and the mean of the drops. Every run keeps
/// the promises.
fn longest_stalls(workload: impl Fn(usize, u64) -> Workload + Sync) -> ([f64; 2], u64) {
    let run = |seed: u64| run_with_stalls_up_to(PROMISED_MS, &workload(seed as usize % 2, seed), seed);
    let runs = Vec::from_par_iter((1..=20_u64).into_par_iter().map(|seed| run(seed).counters));
    let stalls_ms = |first: usize| runs[first..].iter().step_by(2).map(|run| run.longest_stall_ms.unwrap());
    let drops = runs.iter().map(|run| run.switch_drops).sum::<u64>() / runs.len() as u64;
    ([1, 0].map(|first| stalls_ms(first).fold(0.0, f64::max)), drops)
}

fn assert_stalls_up_to(limits_ms: [f64; 2], stalls_ms: [f64; 2]) {
    assert!(
        std::iter::zip(stalls_ms, limits_ms).all(|(stall, limit)| stall <= limit),
        "stalls of {stalls_ms:?} ms"
    );
}

/// Rules R6 and G5.
#[test]
fn callers_that_fill_a_link_with_short_calls_share_the_wait() {
    let scenario = scenarios::find("saturate").unwrap();
    let run = |seed| {
        let workload = scenario.build(seed, 1.0);
        let history = run_with_stalls_up_to(PROMISED_MS, &workload, seed);
        assert!(history.counters.longest_stall_ms.unwrap() <= 100.0, "a stall with seed {seed}");
        longest_wait_ms(&workload, &history)
    };
    let mut waits_ms = Vec::from_par_iter((1..=5_u64).into_par_iter().map(run));
    let third_ms = waits_ms.remove(2);
    assert!(waits_ms.iter().all(|&ms| ms <= 100.0), "{waits_ms:?}");
    expect_excess("bug-crowded-links-miss-their-aims", "ms of a request's wait", third_ms, 100.0..=130.0);
}

/// How many long messages, of how many bytes, and the longest stall that is aimed at, in milliseconds.
const SHUT_OUT: [(u32, u32, f64); 2] = [(500, 30_000, 250.0), (2_000, 10_000, 400.0)];

fn shut_out(count: u32, bytes: u32, pulled: bool) -> Workload {
    let mut workload = scenarios::find("saturate").unwrap().build(1, 1.0);
    let at = workload.trace.iter().position(|row| row.request_bytes > Row::SHORT_BYTES).unwrap();
    let start_ns = workload.trace[at].start_ns;
    let long = |row: u32| match pulled {
        true => Row::new(start_ns, Host(0), Host(1 + row % 79), 100, bytes),
        false => Row::new(start_ns, Host(1 + row % 79), Host(0), bytes, 100),
    };
    workload.trace.splice(at..=at, (0..count).map(long));
    workload
}

/// Rules M3, G5 and G6. The link is overbooked by what fairness grants take, so this misses the aim and keeps the rule.
#[test]
fn long_messages_that_short_calls_shut_out_do_not_clog_the_port() {
    SHUT_OUT.into_par_iter().flat_map(|case| [(case, false), (case, true)]).for_each(|(case, pulled)| {
        let (count, bytes, limit_ms) = case;
        let drops = run_with_stalls_up_to(limit_ms, &shut_out(count, bytes, pulled), 1).counters.switch_drops;
        assert!(drops < 3_000, "{drops} drops beside {count} long messages with seed 1");
    });
}

/// The seeds take the four cases in turn.
static SHUT_OUT_STALLS: LazyLock<([f64; 2], u64)> =
    LazyLock::new(|| longest_stalls(|case, seed| shut_out(SHUT_OUT[case].0, SHUT_OUT[case].1, seed % 4 < 2)));

#[test]
fn long_messages_that_short_calls_shut_out_keep_moving_on_any_seed() {
    assert_stalls_up_to([PROMISED_MS; 2], SHUT_OUT_STALLS.0);
}

/// The limits are what 416700f has on those seeds.
#[test]
fn long_messages_that_short_calls_shut_out_stall_no_longer_than_they_once_did() {
    assert_stalls_up_to([193.7, 353.3], SHUT_OUT_STALLS.0);
}

/// Rules G5 and R5.
#[test]
fn ten_thousand_messages_that_come_together_all_keep_moving() {
    let mut workload = Workload::new(Topology::new(2, 40, 10.0, 100.0));
    workload.trace.extend((0..10_000).map(|row| Row::new(0, Host(1 + row % 79), Host(0), 30_000, 100)));
    run_without_stalls(&workload, 1);
}

/// Rule M3. Each of 399 sessions has too few calls to learn that its answers are queued, and not lost.
#[test]
fn large_heads_that_are_only_queued_at_a_busy_port_are_not_sent_again() {
    [false, true].into_par_iter().for_each(|pulled| {
        let mut workload = Workload::new(Topology::new(10, 40, 1.0, 10.0));
        workload.trace.extend((0..12_000).map(|row: u32| {
            let (start_ns, peer) = (u64::from(row / 40) * 3_160 * US, Host(1 + row % 399));
            match pulled {
                true => Row::new(start_ns, Host(0), peer, 100, 8_000),
                false => Row::new(start_ns, peer, Host(0), 8_000, 100),
            }
        }));
        let counters = run_without_stalls(&workload, 1).counters;
        // Heads of 100 bytes may be sent again, since that costs no more than asking. Those of 8,000 may not.
        // With nothing dropped, the copies that did not arrive as requests are responses.
        let requests = counters.details["requests_repeated"];
        let large_copies = if pulled { counters.details["retransmits"] - requests } else { requests };
        assert_eq!((counters.switch_drops, large_copies), (0, 0), "pulled: {pulled}");
    });
}

/// Operators read `retransmits` as loss.
#[test]
fn the_polls_of_responses_that_wait_their_turn_count_as_no_retransmissions() {
    let mut workload = Workload::new(Topology::new(1, 51, 1.0, 1.0));
    workload.trace.extend((1..=50).map(|host| Row::new(0, Host(0), Host(host), 100, 2_000_000)));
    let counters = run_without_stalls(&workload, 1).counters;
    assert!(counters.details["probes_sent"] > 250, "{counters:?}");
    assert_eq!((counters.switch_drops, counters.details["retransmits"]), (0, 0));
}

/// Rules G7 and G9. The link needs 1.55 s for these, so there is no time for chunks that are sent twice.
#[test]
fn one_sender_serves_hundreds_of_receivers_in_time() {
    let mut workload = Workload::new(Topology::new(8, 40, 1.0, 10.0));
    workload.trace.extend((1..=300).map(|host| Row::new(0, Host(0), Host(host), 600_000, 100)));
    workload.trace.extend(
        (0..3_000)
            .map(|row: u32| Row::new(u64::from(row) * 500 * US, Host(1 + row % 319), Host(0), 500, 500)),
    );
    run_without_stalls(&workload, 1);
}

/// Rule M3. These ride below the top level, and come in bursts that queue for half a millisecond.
#[test]
fn heads_that_their_probes_overtake_are_not_all_sent_twice() {
    let mut workload = Workload::new(Topology::new(2, 40, 1.0, 10.0));
    let call = |row: u32| Row::new(u64::from(row / 16) * 620 * US, Host(1 + row % 8), Host(0), 4_000, 100);
    workload.trace.extend((0..16_000).map(call));
    let history = run_without_stalls(&workload, 1);
    assert!(history.counters.details["retransmits"] < 1_600);
}

/// Rule G9. The grants for what comes in take more of the link than the pace leaves over.
#[test]
fn a_host_that_fills_its_link_both_ways_does_not_queue_its_grants() {
    let mut workload = Workload::new(Topology::new(2, 40, 0.1, 1.0));
    let both_ways =
        |host| [(host, 0), (0, host)].map(|(from, to)| Row::new(0, Host(from), Host(to), 325_000, 100));
    workload.trace.extend((30..80).flat_map(both_ways));
    run_without_stalls(&workload, 1);
}

/// How many messages, of how many bytes.
const SIXTY_RECEIVERS: [(u32, u32); 2] = [(1_000, 230_000), (300, 1_080_000)];

fn sixty_receivers(count: u32, bytes: u32) -> Workload {
    let mut workload = Workload::new(Topology::new(4, 20, 10.0, 2.0));
    let mut chance = fastrand::Rng::with_seed(1);
    workload.trace.extend((0..count).map(|_| Row::new(0, Host(0), Host(chance.u32(20..80)), bytes, 100)));
    workload
}

/// Rules G4 and A3. Their first budgets overflow the uplink, and none of them can see what the others still need.
#[test]
fn sixty_receivers_behind_one_slow_uplink_all_keep_moving_and_refuse_nothing() {
    let run = |(count, bytes)| run_with_stalls_up_to(PROMISED_MS, &sixty_receivers(count, bytes), 1).counters;
    let runs = Vec::from_par_iter(SIXTY_RECEIVERS.into_par_iter().map(run));
    assert!(runs.iter().all(|run| run.switch_drops < 5_000), "{runs:?}");
    let stall_ms = runs.iter().map(|run| run.longest_stall_ms.unwrap()).fold(0.0, f64::max);
    expect_excess("bug-crowded-links-miss-their-aims", "ms of stall", stall_ms, 100.0..=105.0);
}

static SIXTY_RECEIVERS_STALLS: LazyLock<([f64; 2], u64)> = LazyLock::new(|| {
    longest_stalls(|case, _| sixty_receivers(SIXTY_RECEIVERS[case].0, SIXTY_RECEIVERS[case].1))
});

#[test]
fn sixty_receivers_behind_one_slow_uplink_keep_moving_on_any_seed() {
    assert_stalls_up_to([PROMISED_MS; 2], SIXTY_RECEIVERS_STALLS.0);
}

/// Each run has about 200,000 chunks. One seed may drop ten times what another does, so the limit is on their mean.
#[test]
fn sixty_receivers_behind_one_slow_uplink_lose_under_a_tenth_of_their_chunks() {
    let drops = SIXTY_RECEIVERS_STALLS.1;
    assert!(drops < 20_000, "{drops} drops a run");
}

/// The limits are what 416700f has on those seeds.
#[test]
fn sixty_receivers_behind_one_slow_uplink_stall_no_longer_than_they_once_did() {
    let [first_ms, second_ms] = SIXTY_RECEIVERS_STALLS.0;
    let excess_ms = (first_ms - 52.1).max(second_ms - 235.1);
    expect_excess("bug-crowded-links-miss-their-aims", "ms more of stall", excess_ms, 0.0..=150.0);
}

/// It lasts over a second, and a packet for each message every 50 ms would take under a fifth of the link.
fn backlog(messages: u32) -> Workload {
    let mut workload = Workload::new(Topology::new(1, 6, 1.0, 10.0));
    let pull = |nth| Row::new(0, Host(0), Host(1 + nth % 5), 100, 160_000_000 / messages);
    workload.trace.extend((0..messages).map(pull));
    workload
}

/// Rule G6.
#[test]
fn a_message_behind_a_lasting_backlog_gets_a_packet_about_every_50_ms() {
    run_without_stalls(&backlog(30), 1);
    run_without_stalls(&backlog(750), 1);
}

#[test]
fn a_message_behind_a_lasting_backlog_at_a_busy_host_gets_a_packet_about_every_50_ms() {
    let mut workload = backlog(750);
    workload.faults.push(Fault { value: 30.0, ..Fault::outage(0, Action::Busy, 0, 2 * SECOND) });
    let stall_ms = run_with_stalls_up_to(PROMISED_MS, &workload, 1).counters.longest_stall_ms.unwrap();
    expect_excess("bug-turns-are-rare-behind-a-lasting-backlog", "ms of stall", stall_ms, 100.0..=400.0);
}
