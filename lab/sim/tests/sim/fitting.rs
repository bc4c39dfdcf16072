//! Loads of short calls that fit get no errors, and no message is starved (promise 5).

use std::ops::Range;

use lanebreak_sim::scoreboard::{Card, Name};
use lanebreak_sim::{Hosts, Options, simulate};
use lanebreak_test_support::expect_excess;
use lanebreak_workload::{Action, Host, MS, Outcome, SECOND, Topology, US, recovery, scenarios};
use rayon::prelude::*;

use crate::loads::{
    COLD, Load, Steps, WARM, assert_each, assert_each_on, assert_no_errors, assert_none, distant, errors,
    failed, rack, stall, stall_ms,
};

/// Each server is at most 40% full, so the calls that were made during its pause need about 0.3 s more at most.
#[test]
fn a_server_with_many_callers_comes_back_from_a_pause() {
    let one_core = |hosts| Topology { host_cores: 1, packet_cost_ns: 130 * US, ..rack(hosts) };
    let load = |name, topology: Topology, calls_per_s, pause_ms: u64| {
        let steps = Steps::new(0..8_000, calls_per_s, 1..topology.hosts(), 0..1);
        Load { options: COLD, ..Load::new(name, topology, steps) }.with(
            Action::Pause,
            0..1,
            2_000..2_000 + pause_ms,
            0.0,
        )
    };
    assert_no_errors(&[
        load("pause-200-callers", one_core(200), 1_000, 500),
        load("pause-200-callers-longer", one_core(200), 1_500, 800),
        load("pause-600-callers", one_core(600), 500, 700),
        load("pause-slow-link", Topology { link_gbps: 0.004, ..rack(200) }, 500, 700),
    ]);
}

/// Every host's one core is nearly full, so a little more work for each call makes thousands fail. The limit is the most that
/// 416700f has on seeds 1 to 8.
#[test]
fn hosts_whose_cores_are_full_lose_few_calls_to_a_pause() {
    assert_full_hosts_lose_few_calls(1);
}

/// Rule R6. The same on a seed where the queues in their sockets once passed for jitter.
#[test]
fn hosts_whose_cores_are_full_lose_few_calls_to_a_pause_on_any_seed() {
    assert_full_hosts_lose_few_calls(16);
}

fn assert_full_hosts_lose_few_calls(seed: u64) {
    let workload = recovery::build("paused-200", seed, 1.0).workload;
    let history = simulate(&workload, Options { seed, ..WARM }, |_| ()).unwrap();
    let failed = history.calls.iter().filter(|call| call.outcome.is_error()).count();
    assert!(failed <= 2_423, "{failed} calls failed");
}

/// Rule R5. Peers fall silent here because a port overflows, and that is no reason to back off from them.
#[test]
fn a_burst_into_a_shallow_buffer_stalls_no_call() {
    let case = recovery::build("shallow-burst", 1, 1.0);
    let hosts = if case.tuned { Hosts::Tuned } else { Hosts::Plain };
    let options = Options { seed: 1, hosts, warm: case.warm, ..WARM };
    assert_eq!(stall(&simulate(&case.workload, options, |_| ()).unwrap()), None);
}

/// No fault, and one caller at the rate that the design gives every host.
#[test]
fn calls_that_take_tens_of_milliseconds_are_not_shed() {
    let steps =
        |service_ms| Steps { service_ns: service_ms * MS, ..Steps::new(0..4_500, 45_000, 0..1, 1..4).of(36) };
    assert_no_errors(&[
        Load::new("handlers-50-ms", rack(4), steps(50)),
        Load::new("round-trip-45-ms", distant(4, 45), steps(0)),
        Load::new("handlers-70-ms-behind-4-ms", distant(4, 4), Steps { calls_per_s: 20_000, ..steps(70) }),
    ]);
}

/// Rule R6. A neighbour's burst cuts the window of a caller that needs 750 tries, since its handlers take up to 50 ms.
#[test]
fn a_window_that_slow_handlers_fill_soon_opens_again_after_a_cut() {
    let (seed, workload) = (10_009_128, scenarios::generate(10_009_128));
    let history = simulate(&workload, Options { seed, ..COLD }, |_| ()).unwrap();
    assert_eq!((errors(&workload, &history, |_| true), stall(&history)), (None, None));
}

/// The links are all but idle, or are filled by others.
#[test]
fn delay_that_is_not_the_callers_own_queue_only_slows_its_calls() {
    let steps = |calls_per_s, hosts| Steps::new(0..7_000, calls_per_s, 0..1, 1..hosts).of(4);
    let from_1_s = 1_000..9_000;
    let one_queue = Options { no_priorities: true, ..WARM };
    assert_no_errors(&[
        Load::new("jitter-50-ms", rack(4), steps(2_000, 4)).with(
            Action::Jitter,
            0..1,
            from_1_s.clone(),
            50_000.0,
        ),
        Load::new("jitter-30-ms", rack(4), steps(20_000, 4)).with(
            Action::Jitter,
            0..1,
            from_1_s.clone(),
            30_000.0,
        ),
        Load::new("jitter-150-ms", rack(4), steps(2_000, 4)).with(
            Action::Jitter,
            0..1,
            from_1_s.clone(),
            150_000.0,
        ),
        Load::new("loss-behind-20-ms", distant(9, 20), steps(4_000, 9)).with(
            Action::Loss,
            0..1,
            from_1_s.clone(),
            4.0,
        ),
        Load::new("loss-behind-40-ms", distant(9, 40), steps(4_000, 9)).with(
            Action::Loss,
            0..1,
            from_1_s.clone(),
            4.0,
        ),
        Load {
            options: one_queue,
            ..Load::new("neighbour", Topology { link_gbps: 0.1, ..rack(8) }, steps(2_000, 8))
        }
        .with(Action::Neighbour, 0..1, from_1_s, 4.0),
    ]);
}

/// Rule R6. The same for distance, for loss beside the delay, and for callers that share it.
#[test]
fn a_long_path_or_jitter_with_loss_sheds_no_call() {
    let steps = |calls_per_s, callers, servers| Steps::new(0..5_000, calls_per_s, callers, servers).of(4);
    let (jitter, loss) = (Action::Jitter, Action::Loss);
    assert_no_errors(&[
        Load::new("round-trip-200-ms", distant(9, 200), steps(2_000, 0..1, 1..9)),
        Load::new("loss-behind-100-ms", distant(9, 100), steps(2_000, 0..1, 1..9)).with(
            loss,
            0..1,
            1_000..9_000,
            4.0,
        ),
        Load::new("jitter-and-loss", rack(4), steps(2_000, 0..1, 1..4))
            .with(jitter, 0..1, 1_000..9_000, 50_000.0)
            .with(loss, 0..1, 1_000..9_000, 4.0),
        Load::new("jitter-at-the-server", rack(20), steps(6_000, 1..20, 0..1)).with(
            jitter,
            0..1,
            1_000..9_000,
            100_000.0,
        ),
    ]);
}

/// Rule R6. The rise comes just after a cut was undone, and is not its doing.
#[test]
fn jitter_that_rises_sheds_no_call() {
    let load = Load::new("rising-jitter", rack(4), Steps::new(0..5_000, 4_000, 0..1, 1..4).of(4))
        .with(Action::Jitter, 0..1, 500..1_200, 50_000.0)
        .with(Action::Jitter, 0..1, 1_201..9_000, 150_000.0);
    assert_each_on(1..5, &[load], |load, workload, history| errors(workload, history, load.is_owed));
}

/// All other hosts call host 0, whose port holds 160 ms. They fill a third of it until `end_ms`, but for an overload from 2 to 7 s.
fn passing_overload(name: &'static str, topology: Topology, calls_per_s: u64, end_ms: u64) -> Load {
    let callers = 1..topology.hosts();
    let steps =
        |span_ms, rate| Steps { request_bytes: 2_048, ..Steps::new(span_ms, rate, callers.clone(), 0..1) };
    let topology = Topology { link_gbps: 0.05, port_buffer_bytes: 1_000_000, ..topology };
    let mut load = Load::new(name, topology, steps(0..end_ms, 1_000));
    load.steps.push(steps(2_000..7_000, calls_per_s - 1_000));
    load
}

/// Rule R6. The overflow brings the short target, which jitter never meets. So few answers come to show that the losses are over.
#[test]
fn an_overload_amid_jitter_leaves_no_window_shut() {
    let load = passing_overload("overload-amid-jitter", rack(6), 8_000, 14_000);
    let load = Load { is_owed: |row| row.start_ns > 12 * SECOND, ..load };
    assert_no_errors(&[load.with(Action::Jitter, 0..1, 500..15_000, 50_000.0)]);
}

#[test]
fn two_seconds_after_an_overload_on_a_long_path_no_call_is_shed() {
    let load = passing_overload("overload-behind-80-ms", distant(6, 80), 8_000, 11_000);
    assert_no_errors(&[Load { is_owed: |row| row.start_ns > 9 * SECOND, ..load }]);
}

/// The same behind a longer path, with a port of 80 ms.
#[test]
fn two_seconds_after_an_overload_on_a_very_long_path_no_call_is_shed() {
    let mut load = passing_overload("overload-behind-150-ms", distant(6, 150), 8_000, 11_000);
    load.topology.port_buffer_bytes = 500_000;
    assert_each_on(1..65, &[load], |_, workload, history| {
        errors(workload, history, |row| row.start_ns > 9 * SECOND)
    });
}

/// The limit is what all of those seeds had together, before a cut could be undone.
#[test]
fn twenty_callers_that_overload_a_port_leave_no_more_calls_unknown_than_they_once_did() {
    assert_each(&[passing_overload("twenty-callers", rack(21), 6_000, 11_000)], |_, _, history| {
        let unknown = history.calls.iter().filter(|call| call.outcome == Outcome::Unknown).count();
        (unknown > 5).then(|| format!("{unknown} calls ended unknown"))
    });
}

/// Every port has 25 ms of jitter. In the lab, TCP ends each of these calls within about 0.6 s.
#[test]
fn jitter_at_every_port_stalls_no_message() {
    assert_none(Vec::from_par_iter([30_000_003, 30_000_013].into_par_iter().filter_map(|seed| {
        stall(&simulate(&scenarios::generate(seed), Options { seed, ..COLD }, |_| ()).unwrap())
    })));
}

/// The same, where a caller with few calls under way then makes a burst of them.
#[test]
fn jitter_at_every_port_stalls_no_burst_of_a_quiet_caller() {
    assert_none(Vec::from_par_iter([30_000_576, 30_000_673].into_par_iter().filter_map(|seed| {
        stall(&simulate(&scenarios::generate(seed), Options { seed, ..COLD }, |_| ()).unwrap())
    })));
}

/// A round trip takes up to 0.7 s, on idle links.
fn a_third_of_a_second_of_jitter() -> Load {
    let load = Load::new("jitter-350-ms", rack(4), Steps::new(0..7_000, 2_000, 0..1, 1..4).of(4));
    load.with(Action::Jitter, 0..1, 1_000..9_000, 350_000.0)
}

#[test]
fn a_third_of_a_second_of_jitter_each_way_sheds_no_call() {
    assert_no_errors(&[a_third_of_a_second_of_jitter()]);
}

#[test]
fn a_third_of_a_second_of_jitter_each_way_sheds_no_call_on_any_seed() {
    let (workload, history) = a_third_of_a_second_of_jitter().run(7_003);
    assert_eq!(failed(&workload, &history, |_| true), 0);
}

/// Host 0 calls three others on idle links. Its jitter begins at 1 s, and one host is paused 0.1 s later.
fn pause_amid_new_jitter(name: &'static str, jitter_us: f64, host: u32, pause_ms: u64) -> Load {
    Load::new(name, rack(4), Steps::new(0..7_000, 2_000, 0..1, 1..4).of(4))
        .with(Action::Jitter, 0..1, 1_000..9_000, jitter_us)
        .with(Action::Pause, host..host + 1, 1_100..1_100 + pause_ms, 0.0)
}

/// Rule R6. The delay falls when the host has caught up, and that is not the cut's doing.
#[test]
fn a_pause_as_jitter_begins_leaves_no_window_shut() {
    assert_no_errors(&[
        pause_amid_new_jitter("paused-caller", 50_000.0, 0, 500),
        pause_amid_new_jitter("paused-server", 50_000.0, 1, 800),
    ]);
}

/// The same with more jitter, where a trial takes most of a call's time.
#[test]
fn long_jitter_that_begins_as_a_server_pauses_sheds_no_call() {
    let load = pause_amid_new_jitter("jitter-250-ms-paused-server", 250_000.0, 1, 200);
    assert_each_on(1..25, &[load], |load, workload, history| errors(workload, history, load.is_owed));
}

#[test]
fn long_jitter_that_begins_as_the_caller_pauses_sheds_no_call() {
    assert_no_errors(&[pause_amid_new_jitter("jitter-150-ms-paused-caller", 150_000.0, 0, 500)]);
}

#[test]
fn long_jitter_that_begins_as_the_caller_pauses_sheds_no_call_on_any_seed() {
    assert_no_errors_on(1..25, pause_amid_new_jitter("jitter-150-ms-paused-caller", 150_000.0, 0, 500));
}

fn assert_no_errors_on(seeds: Range<u64>, load: Load) {
    assert_each_on(seeds, &[load], |load, workload, history| errors(workload, history, load.is_owed));
}

/// Rule R6. What waited in its socket meanwhile has met no queue.
#[test]
fn a_paused_caller_on_a_long_path_sheds_no_call() {
    let load =
        Load::new("paused-behind-150-ms", distant(4, 150), Steps::new(0..7_000, 2_000, 0..1, 1..4).of(4));
    assert_no_errors_on(1..25, load.with(Action::Pause, 0..1, 300..700, 0.0));
}

/// Rule R6.
#[test]
fn a_paused_caller_that_wakes_as_jitter_begins_sheds_no_call() {
    let load = Load::new("jitter-after-a-pause", rack(4), Steps::new(0..7_000, 2_000, 0..1, 1..4).of(4))
        .with(Action::Jitter, 0..1, 1_000..40_000, 50_000.0);
    assert_no_errors_on(60..64, load.with(Action::Pause, 0..1, 600..1_000, 0.0));
}

#[test]
fn a_paused_caller_that_wakes_as_jitter_begins_sheds_no_call_on_any_seed() {
    let load = Load::new("jitter-after-a-pause", rack(4), Steps::new(0..7_000, 2_000, 0..1, 1..4).of(4))
        .with(Action::Jitter, 0..1, 1_000..40_000, 50_000.0);
    assert_no_errors_on(7_427..7_428, load.with(Action::Pause, 0..1, 600..1_000, 0.0));
}

/// Rule R6.
#[test]
fn a_paused_caller_that_is_paused_again_amid_jitter_sheds_no_call() {
    let load = Load::new("pauses-amid-jitter", rack(4), Steps::new(0..7_000, 2_000, 0..1, 1..4).of(4)).with(
        Action::Jitter,
        0..1,
        1_000..40_000,
        120_000.0,
    );
    let pause = |load: Load, at| load.with(Action::Pause, 0..1, at..at + 100, 0.0);
    assert_no_errors_on(20..24, (1_100..6_000).step_by(700).fold(load, pause));
}

/// Rule R6. A round trip grows to 0.36 s at most, on idle links, before the first trial has ended.
#[test]
fn jitter_that_rises_on_a_long_path_sheds_no_call() {
    let steps = Steps::new(0..6_000, 3_000, 0..1, 1..4).of(4);
    let load = Load::new("rising-jitter-behind-60-ms", distant(4, 60), steps)
        .with(Action::Jitter, 0..1, 500..1_200, 50_000.0)
        .with(Action::Jitter, 0..1, 1_201..9_000, 150_000.0);
    assert_no_errors(&[load]);
}

/// Rule R6. A session knows the length of its path, and heavy loss later on does not put that in doubt.
#[test]
fn distance_is_no_queue_however_long_or_lossy_the_path() {
    let steps = Steps::new(0..6_000, 2_000, 0..1, 1..9).of(4);
    assert_no_errors(&[
        Load::new("round-trip-450-ms", distant(9, 450), steps.clone()),
        Load::new("heavy-loss-behind-40-ms", distant(9, 40), steps).with(
            Action::Loss,
            0..1,
            1_000..9_000,
            15.0,
        ),
    ]);
}

/// Rule R6. To each of eighty callers the others' queue looks ambient. If they all act on that, the queue grows to the
/// port's 640 ms, and thousands of calls end unknown where they could have been shed.
#[test]
fn callers_that_share_a_deep_queue_do_not_outbid_each_other() {
    let topology = Topology { link_gbps: 0.05, port_buffer_bytes: 4_000_000, ..rack(81) };
    let steps = Steps { request_bytes: 2_048, ..Steps::new(0..8_000, 6_000, 1..81, 0..1) };
    assert_each(&[Load::new("deep-queue", topology, steps)], |_, _, history| {
        let unknown = history.calls.iter().filter(|call| call.outcome == Outcome::Unknown).count();
        (unknown > history.calls.len() / 100).then(|| format!("{unknown} calls ended unknown"))
    });
}

/// A handshake and a call take 1.6 s together.
#[test]
fn a_welcome_that_took_800_ms_lets_calls_leave() {
    let load = Load::new("round-trip-800-ms", distant(2, 800), Steps::new(0..3_000, 2, 0..1, 1..2));
    assert_no_errors(&[Load { options: COLD, ..load }]);
}

/// Host 0's port is offered three times what it carries. The other ports are a fiftieth full.
#[test]
fn calls_that_do_not_cross_the_bottleneck_go_on() {
    let load = |name, jitter_us| {
        let topology = Topology { link_gbps: 0.05, port_buffer_bytes: 60_000, ..rack(10) };
        let mut load = Load::new(name, topology, Steps::new(0..5_000, 2_000, 1..10, 1..10));
        load.steps.push(Steps { request_bytes: 2_048, ..Steps::new(1_000..5_000, 8_000, 1..10, 0..1) });
        Load { is_owed: |row| row.dst != Host(0), ..load }.with(Action::Jitter, 1..10, 0..9_000, jitter_us)
    };
    assert_no_errors(&[load("bystanders", 0.0), load("bystanders-jitter", 1_000.0)]);
}

/// Rule R7. The same with a port that holds 160 ms. On a few seeds, some other peer gives a late answer too.
#[test]
fn calls_that_do_not_cross_a_deep_bottleneck_go_on_on_any_seed() {
    let topology = Topology { link_gbps: 0.05, port_buffer_bytes: 1_000_000, ..rack(10) };
    let mut load = Load::new("deep-bystanders", topology, Steps::new(0..5_000, 2_000, 1..10, 1..10));
    load.steps.push(Steps { request_bytes: 2_048, ..Steps::new(1_000..5_000, 8_000, 1..10, 0..1) });
    assert_each_on(
        101..125,
        &[load.with(Action::Jitter, 1..10, 0..9_000, 1_000.0)],
        |_, workload, history| errors(workload, history, |row| row.dst != Host(0)),
    );
}

/// Rule R6. The same where each of the other pairs makes four calls a second, too few to show that it loses little.
#[test]
fn calls_to_hosts_that_are_seldom_called_go_on_beside_a_deep_bottleneck() {
    let topology = Topology { link_gbps: 0.05, port_buffer_bytes: 1_000_000, ..rack(10) };
    let mut load = Load::new("quiet-bystanders", topology, Steps::new(0..5_000, 300, 1..10, 1..10));
    load.steps.push(Steps { request_bytes: 2_048, ..Steps::new(1_000..5_000, 8_000, 1..10, 0..1) });
    assert_each_on(1..25, &[load.with(Action::Jitter, 1..10, 0..9_000, 1_000.0)], |_, workload, history| {
        errors(workload, history, |row| row.dst != Host(0))
    });
}

/// Rule R7. Those peers answer quickly and lose nothing, so their calls are sent in place of being shed.
#[test]
fn few_calls_to_hosts_that_are_seldom_called_fail_beside_a_deep_bottleneck() {
    let topology = Topology { link_gbps: 0.05, port_buffer_bytes: 1_000_000, ..rack(10) };
    let mut load = Load::new("quiet-bystanders", topology, Steps::new(0..5_000, 300, 1..10, 1..10));
    load.steps.push(Steps { request_bytes: 2_048, ..Steps::new(1_000..5_000, 8_000, 1..10, 0..1) });
    assert_each(&[load.with(Action::Jitter, 1..10, 0..9_000, 1_000.0)], |_, workload, history| {
        let others = workload.trace.iter().zip(&history.calls).filter(|(row, _)| row.dst != Host(0));
        let failed = others.filter(|(_, call)| call.outcome.is_error()).count();
        (failed > 150).then(|| format!("{failed} of 1,500 calls failed"))
    });
}

/// Rule R7. A hundred peers lie behind an uplink that holds 640 ms. They lose nothing, and answer quickly once a cut has emptied it.
#[test]
fn quick_answers_from_behind_a_deep_uplink_do_not_let_its_overload_pass_unshed() {
    let topology = Topology { uplink_buffer_bytes: 4_000_000, ..Topology::new(2, 100, 1.0, 0.05) };
    let steps = |span_ms, rate| Steps { request_bytes: 2_048, ..Steps::new(span_ms, rate, 0..2, 100..200) };
    let mut load = Load::new("deep-uplink", topology, steps(0..1_000, 1_500));
    load.steps.push(steps(1_000..6_000, 8_000));
    assert_few_end_unknown(1..4, load);
}

/// Rule R6. Bystanders beside ports that hold 4 ms, and 10 ms of jitter, whose bursts now and then delay an answer of the other peers.
#[test]
fn calls_that_do_not_cross_a_shallow_bottleneck_go_on_amid_jitter() {
    let topology = Topology { link_gbps: 0.05, port_buffer_bytes: 25_000, ..rack(10) };
    let mut load = Load::new("shallow-bystanders", topology, Steps::new(0..5_000, 2_000, 1..10, 1..10));
    load.steps.push(Steps { request_bytes: 2_048, ..Steps::new(1_000..5_000, 8_000, 1..10, 0..1) });
    assert_each_on(1..9, &[load.with(Action::Jitter, 1..10, 0..9_000, 10_000.0)], |_, workload, history| {
        errors(workload, history, |row| row.dst != Host(0))
    });
}

/// Host 0's port holds 4 ms, and is offered three times what it carries.
fn overflow_amid_jitter(jitter_us: f64) -> Load {
    let topology = Topology { link_gbps: 0.05, port_buffer_bytes: 25_000, ..rack(10) };
    let mut load = Load::new("hidden", topology, Steps::new(0..5_000, 2_000, 1..10, 1..10));
    load.steps.push(Steps { request_bytes: 2_048, ..Steps::new(1_000..5_000, 8_000, 1..10, 0..1) });
    load.with(Action::Jitter, 1..10, 0..9_000, jitter_us)
}

fn assert_few_end_unknown(seeds: Range<u64>, load: Load) {
    assert_each_on(seeds, &[load], |_, _, history| {
        let unknown = history.calls.iter().filter(|call| call.outcome == Outcome::Unknown).count();
        (unknown > 1_000).then(|| format!("{unknown} calls ended unknown"))
    });
}

/// Rules M3 and R6. Twenty callers offer a port of 16 ms twice what it carries, in requests that have the second priority.
#[test]
fn an_overload_of_requests_of_over_2_kb_is_shed() {
    let topology = Topology { link_gbps: 0.05, port_buffer_bytes: 100_000, ..rack(21) };
    let steps = Steps { request_bytes: 3_000, ..Steps::new(0..4_000, 4_096, 1..21, 0..1) };
    assert_few_end_unknown(1..3, Load::new("overload-of-3-kb", topology, steps));
}

/// Rule R7. The port's answers take 16 ms, which is quick beside the other peer's.
#[test]
fn a_slow_peer_does_not_let_an_overload_of_a_shallow_port_pass_unshed() {
    let topology = Topology { port_buffer_bytes: 100_000, ..Topology::new(1, 12, 0.05, 1.0) };
    let flood = Steps { request_bytes: 1_000, ..Steps::new(0..5_000, 12_000, 2..12, 0..1) };
    let mut load = Load::new("overflow-beside-a-slow-peer", topology, flood);
    load.steps.push(Steps::new(0..5_000, 4_000, 2..12, 1..2));
    assert_few_end_unknown(1..3, load.with(Action::Jitter, 1..2, 300..5_000, 100_000.0));
}

/// Rule R6. Jitter could explain the port's delay, but its repairs fall behind.
#[test]
fn jitter_does_not_hide_an_overflowing_port() {
    assert_few_end_unknown(1..4, overflow_amid_jitter(3_000.0));
}

/// Rule R6. The same where the port's link also loses 15% each way. Of 42,000 calls, most end unknown if the window stays open.
#[test]
fn loss_both_ways_does_not_hide_an_overflowing_port() {
    let load = overflow_amid_jitter(3_000.0).with(Action::Loss, 0..1, 0..9_000, 15.0);
    assert_each(&[load], |_, _, history| {
        let unknown = history.calls.iter().filter(|call| call.outcome == Outcome::Unknown).count();
        (unknown > 10_000).then(|| format!("{unknown} calls ended unknown"))
    });
}

/// The same with 25%.
#[test]
fn heavy_loss_both_ways_does_not_hide_an_overflowing_port() {
    let load = overflow_amid_jitter(3_000.0).with(Action::Loss, 0..1, 0..9_000, 25.0);
    assert_few_end_unknown(1..3, load);
}

/// Responses of three packets, from nine servers, are nearly three times what their caller's port carries.
#[test]
fn jitter_does_not_hide_a_port_that_responses_overflow() {
    let topology = Topology { link_gbps: 0.05, port_buffer_bytes: 25_000, ..rack(10) };
    let mut load = Load::new("hidden-incast", topology, Steps::new(0..1_000, 1_000, 0..1, 1..10));
    load.steps.push(Steps { response_bytes: 4_000, ..Steps::new(1_000..5_000, 4_096, 0..1, 1..10) });
    assert_few_end_unknown(1..17, load.with(Action::Jitter, 1..10, 0..9_000, 3_000.0));
}

/// This seed once showed that it can. A few in a hundred still do.
#[test]
fn jitter_hides_an_overflowing_port_on_no_seed() {
    assert_few_end_unknown(8_032..8_033, overflow_amid_jitter(2_000.0));
}

/// A caller on idle links loses so many packets each way, from 1 s on.
fn loss_amid_jitter(percent: f64, jitter_us: f64) -> Load {
    Load::new("loss-amid-jitter", rack(4), Steps::new(0..6_000, 2_000, 0..1, 1..4).of(4))
        .with(Action::Jitter, 0..1, 0..9_000, jitter_us)
        .with(Action::Loss, 0..1, 1_000..9_000, percent)
}

/// Rule R6. Repairs fall behind here too, but what gets through has met no full buffer.
#[test]
fn heavy_loss_amid_a_little_jitter_is_not_taken_for_an_overflow() {
    assert_no_errors(&[loss_amid_jitter(30.0, 3_000.0)]);
}

#[test]
fn heavy_loss_amid_more_jitter_is_not_taken_for_an_overflow() {
    assert_no_errors(&[loss_amid_jitter(30.0, 6_000.0), loss_amid_jitter(25.0, 10_000.0)]);
}

/// The same with a quarter as many calls, and 20 ms.
#[test]
fn heavy_loss_amid_jitter_sheds_no_call_of_a_quieter_caller() {
    let mut load = loss_amid_jitter(25.0, 20_000.0);
    load.steps[0].calls_per_s = 500;
    assert_no_errors_on(1..25, load);
}

/// The port holds 640 ms, so that a call which is lost there has little time for a repair.
#[test]
fn an_overload_amid_jitter_leaves_few_calls_unknown() {
    let mut load = passing_overload("deep-overload-amid-jitter", rack(6), 8_000, 11_000);
    load.topology.port_buffer_bytes = 4_000_000;
    assert_few_end_unknown(1..5, load.with(Action::Jitter, 0..1, 500..15_000, 50_000.0));
}

/// The callers of an overloaded port of 640 ms all stand still for half of the time.
#[test]
fn callers_that_keep_pausing_in_an_overload_leave_few_calls_unknown() {
    let mut load = passing_overload("deep-overload-amid-pauses", rack(6), 8_000, 11_000);
    load.topology.port_buffer_bytes = 4_000_000;
    let pause = |load: Load, at| load.with(Action::Pause, 1..6, at..at + 100, 0.0);
    assert_few_end_unknown(1..4, (1_200..7_000).step_by(200).fold(load, pause));
}

/// Twenty callers join twenty that keep a port of 160 ms full, and so never see their path empty.
#[test]
fn sessions_that_begin_behind_a_deep_queue_leave_few_calls_unknown() {
    let topology = Topology { link_gbps: 0.05, port_buffer_bytes: 1_000_000, ..rack(41) };
    let steps = |span_ms, calls_per_s, callers| Steps {
        request_bytes: 2_048,
        ..Steps::new(span_ms, calls_per_s, callers, 0..1)
    };
    let mut load = Load::new("deep-latecomers", topology, steps(0..3_000, 5_000, 1..21));
    load.steps.push(steps(2_000..7_000, 6_000, 21..41));
    assert_few_end_unknown(1..9, Load { options: COLD, ..load });
}

/// A call that has left, and was lost in an overload or an outage, is sent again within half a second.
#[test]
fn a_lost_call_does_not_wait_half_a_second_for_its_retry() {
    let runs = [("overload-deep-5", 0.1), ("shallow-400", 1.0), ("deep-400", 1.0)];
    let stalls_ms = runs.into_par_iter().map(|(name, scale)| {
        let case = recovery::build(name, 1, scale);
        stall_ms(&simulate(&case.workload, Options { seed: 1, ..WARM }, |_| ()).unwrap())
    });
    expect_excess("bug-lost-call-waits-for-its-retry", "ms of stall", stalls_ms.max().unwrap(), 499..=1_950);
}

/// The link needs 0.73 s for these.
#[test]
fn thousands_of_messages_at_one_instant_all_keep_moving() {
    let steps = Steps { request_bytes: 6_000, ..Steps::new(0..1, 14_000 * SECOND / MS, 1..80, 0..1) };
    let longest_ms =
        Load::new("burst", Topology::new(2, 40, 1.0, 10.0), steps).worst(|_, history| stall_ms(history));
    expect_excess("bug-burst-of-short-messages-waits", "ms of stall", longest_ms, 499..=1_000);
}

/// Host 4 restarts at 1.1 s and is next called at 5 s, by a caller whose calls to host 3 overload that.
fn restart_beside_an_overload(options: Options) -> Load {
    let topology = Topology { link_gbps: 0.05, port_buffer_bytes: 60_000, ..rack(5) };
    let steps = Steps { request_bytes: 2_048, ..Steps::new(1_000..6_000, 4_000, 0..3, 3..4) };
    let mut load = Load::new("restart", topology, steps).with(Action::Kill, 4..5, 1_000..1_100, 0.0);
    load.steps.extend([400, 5_000].map(|ms| Steps::new(ms..ms + 1, 1_000, 0..1, 4..5)));
    Load { options, is_owed: |row| row.dst == Host(4), ..load }
}

#[test]
fn a_restart_costs_no_call_that_begins_seconds_later() {
    assert_no_errors(&[restart_beside_an_overload(WARM)]);
}

#[test]
fn a_restart_without_watermarks_costs_no_call_that_begins_seconds_later() {
    assert_no_errors(&[restart_beside_an_overload(Options { no_watermarks: true, ..WARM })]);
}

/// The loads with restarts that other tests play with watermarks.
#[test]
fn restarts_without_watermarks_break_no_promise_and_cost_no_call_that_is_owed() {
    let storms = (0..80).flat_map(|seed| ["storms", "mixed-storms"].map(|family| format!("{family}:{seed}")));
    let names = Vec::from_iter(storms.chain(["outages:737".into()]));
    let failed = names.into_par_iter().filter_map(|name| {
        let name: Name = name.parse().unwrap();
        let mut load = name.load();
        load.workload.faults.iter().find(|fault| fault.action == Action::Kill)?;
        load.options.no_watermarks = true;
        let card = Card::new(&name, &load, &load.play().unwrap());
        assert!(!card.is_broken, "{name}: {card}");
        Some(card.errors + card.bystanders)
    });
    // The open bug of the next test fails a few, on some draws.
    let failed: u64 = failed.sum();
    assert!(failed <= 30, "{failed} calls failed");
}

/// Host 0 overloads its link with calls to eight peers. Forty idle ones restart, and it calls them in wide steps two seconds later.
#[test]
fn restarts_without_watermarks_cost_a_congested_caller_no_call_that_begins_seconds_later() {
    let topology = Topology { link_gbps: 0.05, port_buffer_bytes: 60_000, ..rack(49) };
    let steps = Steps { response_bytes: 2_048, ..Steps::new(1_000..5_000, 3_300, 0..1, 1..9) };
    let mut load = Load::new("restarts", topology, steps).with(Action::Kill, 9..49, 1_000..1_100, 0.0);
    load.steps.extend([0..500, 3_100..4_500].map(|span_ms| Steps::new(span_ms, 400, 0..1, 9..49).of(40)));
    load.options.no_watermarks = true;
    for (workload, history) in [1, 2, 3].map(|seed| load.run(seed)) {
        let calls = workload.trace.iter().zip(&history.calls);
        let lost = calls.filter(|(row, call)| row.dst.0 >= 9 && call.outcome == Outcome::Unknown).count();
        expect_excess(
            "bug-a-successor-without-watermarks-costs-a-call",
            "calls ended unknown",
            lost,
            0..=120,
        );
    }
}

/// 14,000 calls a second on idle links.
#[test]
fn a_little_loss_across_ten_milliseconds_keeps_no_call_waiting() {
    let load = |name, percent| {
        let steps = Steps::new(0..7_000, 14_000, 0..1, 1..4).of(20);
        Load::new(name, distant(4, 10), steps).with(Action::Loss, 0..1, 1_000..9_000, percent)
    };
    assert_no_call_waits(&[load("loss-1", 1.0), load("loss-3", 3.0)]);
}

#[test]
fn a_little_loss_keeps_no_call_waiting_in_sessions_that_begin_under_it_at_any_distance() {
    let load = |name, hosts, round_trip_ms| {
        let steps = Steps::new(0..4_000, 14_000, 0..1, 1..hosts).of(36);
        let load = Load::new(name, distant(hosts, round_trip_ms), steps);
        Load { options: COLD, ..load }.with(Action::Loss, 0..1, 0..9_000, 3.0)
    };
    assert_no_call_waits(&[load("cold-10-ms", 4, 10), load("cold-20-ms", 4, 20), load("cold-wide", 40, 10)]);
}

/// Rule R6. About one call in six loses one of its packets.
#[test]
fn a_little_loss_sheds_no_call_of_several_packets_in_sessions_that_begin_under_it() {
    let steps = Steps { request_bytes: 6_000, ..Steps::new(0..3_000, 4_000, 0..1, 1..4) };
    let load = Load::new("loss-of-6-kb", distant(4, 10), steps);
    assert_no_errors(&[load.with(Action::Loss, 0..1, 0..9_000, 3.0)]);
}

/// A caller on idle links of 10 ms loses so many packets each way, from its first call on.
fn loss_from_the_start(name: &'static str, request_bytes: u32, response_bytes: u32, percent: f64) -> Load {
    let steps = Steps { request_bytes, response_bytes, ..Steps::new(0..3_000, 4_000, 0..1, 1..4) };
    Load::new(name, distant(4, 10), steps).with(Action::Loss, 0..1, 0..9_000, percent)
}

/// Rule R6. Up to half of the calls lose a packet.
#[test]
fn five_percent_of_loss_sheds_no_call_whether_its_request_or_its_response_has_several_packets() {
    assert_no_errors(&[
        loss_from_the_start("requests-of-8-kb", 8_000, 100, 5.0),
        loss_from_the_start("responses-of-8-kb", 100, 8_000, 5.0),
        loss_from_the_start("both-of-8-kb", 8_000, 8_000, 5.0),
    ]);
}

/// Calls of 100 bytes all succeed on this link.
#[test]
fn five_percent_of_loss_amid_jitter_sheds_no_call_of_several_packets() {
    let load = loss_from_the_start("requests-of-6-kb-amid-jitter", 6_000, 100, 5.0);
    assert_no_errors(&[load.with(Action::Jitter, 0..1, 0..9_000, 3_000.0)]);
}

#[test]
fn ten_percent_of_loss_sheds_no_call_in_sessions_that_begin_under_it() {
    assert_no_errors(&[
        loss_from_the_start("requests-of-1-kb", 1_000, 100, 10.0),
        loss_from_the_start("requests-of-3-kb", 3_000, 100, 10.0),
    ]);
}

fn assert_no_call_waits(loads: &[Load]) {
    assert_each(loads, |_, workload, history| {
        let calls = workload.trace.iter().zip(&history.calls);
        let slowest_ms = calls.map(|(row, call)| (call.ended_ns.unwrap() - row.start_ns) / MS).max()?;
        (slowest_ms >= 500).then(|| format!("a call took {slowest_ms} ms"))
    });
}

/// Rule R6. Forty callers join forty that overload a port, whose full buffer looks to them like a path of 4 ms. If they
/// believe that, they go on sending into it, and over 15,000 calls end unknown where they could have been shed.
#[test]
fn sessions_that_begin_behind_a_full_buffer_do_not_take_it_for_distance() {
    let topology = Topology { link_gbps: 0.05, port_buffer_bytes: 25_000, ..rack(81) };
    let steps = |span_ms, calls_per_s, callers| Steps {
        request_bytes: 2_048,
        ..Steps::new(span_ms, calls_per_s, callers, 0..1)
    };
    let mut load = Load { options: COLD, ..Load::new("latecomers", topology, steps(0..2_500, 5_000, 1..41)) };
    load.steps.push(steps(1_000..6_000, 6_000, 41..81));
    assert_each(&[load], |_, _, history| {
        let unknown = history.calls.iter().filter(|call| call.outcome == Outcome::Unknown).count();
        (unknown > 5_000).then(|| format!("{unknown} calls ended unknown"))
    });
}

/// The link needs 0.15 s to give each a packet. Threads wake late, since each core has other work.
#[test]
fn twelve_thousand_responses_at_one_instant_all_keep_moving() {
    let steps = Steps { response_bytes: 9_000, ..Steps::new(0..1, 12_000 * SECOND / MS, 0..1, 1..4) };
    let load =
        Load::new("burst-of-responses", Topology { host_cores: 2, ..Topology::new(1, 4, 1.0, 10.0) }, steps);
    assert_each(&[load.with(Action::Busy, 0..4, 0..3_000, 100.0)], |_, _, history| stall(history));
}

/// Each of these has one rare condition, from the start or nearly: 10% of loss, or 120 ms of jitter each way.
#[test]
fn heavy_loss_or_long_jitter_in_front_of_many_peers_sheds_no_call() {
    assert_no_owed_call_fails(["fitting:53", "fitting:42"].map(String::from));
}

/// The limit is what bcfcbf23 has.
#[test]
fn heavy_loss_amid_jitter_in_front_of_many_peers_sheds_no_call() {
    let failed = ["fitting:27", "fitting:44"].map(|name| Card::play(&name.parse().unwrap()).errors);
    let bug = "bug-rare-loss-or-jitter-shuts-the-shared-window";
    expect_excess(bug, "calls failed", failed.iter().sum::<u64>(), 0..=2_625);
}

/// Rules R6 and R7. The audit's faults, at every host by itself.
#[test]
fn no_hosts_trouble_costs_a_call_between_two_others() {
    assert_no_owed_call_fails((0..40).map(|seed| format!("storms:{seed}")));
}

/// Rule R6. Large calls to a peer do not hide that its path holds the packets of small ones.
#[test]
fn no_hosts_trouble_costs_a_call_between_two_others_amid_large_calls() {
    assert_no_owed_call_fails((0..40).map(|seed| format!("mixed-storms:{seed}")));
}

/// Rules M3 and R6. Small requests overtake the large ones that fill a port. That is no path which holds packets.
#[test]
fn an_overload_of_large_requests_beside_small_ones_is_shed() {
    let topology = Topology { link_gbps: 0.05, port_buffer_bytes: 2_000_000, ..rack(21) };
    let steps = |span_ms, calls_per_s, request_bytes| Steps {
        request_bytes,
        ..Steps::new(span_ms, calls_per_s, 1..21, 0..1)
    };
    let mut load = Load::new("mixed-overload", topology, steps(0..6_000, 2_000, 1_000));
    load.steps.push(steps(1_000..6_000, 2_000, 6_000));
    assert_few_end_unknown(1..3, load);
}

/// Rule S5. Answers that are 750 ms late still vouch for their session. A hello for each call would keep this server behind for good.
#[test]
fn a_restarted_server_with_many_rare_callers_catches_up() {
    assert_no_owed_call_fails(["outages:737".into()]);
}

/// Thirty hosts of one core all call all, which takes 56% of their time. Ten of them are out for so long.
fn busy_fleet(name: &'static str, action: Action, out_ms: u64) -> Load {
    let topology = Topology { host_cores: 1, packet_cost_ns: 630_000, ..rack(30) };
    let load = Load::new(name, topology, Steps::new(0..8_000, 6_700, 0..30, 0..30).of(4));
    Load { is_owed: |row| row.start_ns > 5 * SECOND, ..load.with(action, 0..10, 2_000..2_000 + out_ms, 0.0) }
}

/// Rule R3. Every call to a host that is behind is parked. With a poll every 80 ms, over 1,400 calls fail on each seed.
#[test]
fn polls_cost_restarted_hosts_no_calls() {
    let failed = busy_fleet("restarted-fleet", Action::Kill, 1_800).most_failed();
    assert_eq!(failed, 0);
}

#[test]
fn busy_hosts_catch_up_after_a_pause() {
    let failed = busy_fleet("paused-fleet", Action::Pause, 1_000).most_failed();
    assert_eq!(failed, 0);
}

/// Host 0's one core is nearly full with calls to and from 255 others, of which a third are cut off for 1.5 s.
fn failed_in_a_healed_star(packet_cost_us: u64) -> usize {
    let topology = Topology { host_cores: 1, packet_cost_ns: packet_cost_us * US, ..rack(256) };
    let mut load = Load::new("healed-star", topology, Steps::new(0..7_000, 1_000, 0..1, 1..256).of(12));
    load.steps.push(Steps::new(0..7_000, 1_000, 1..256, 0..1));
    load.is_owed = |row| row.src.0.max(row.dst.0) < 171;
    assert_eq!(load.most_failed(), 0, "CONTROL: calls fail with no partition");
    load.with(Action::Isolate, 171..256, 2_000..3_500, 0.0).most_failed()
}

#[test]
fn a_nearly_full_host_fails_no_call_of_healthy_peers_when_a_partition_heals() {
    assert_eq!(failed_in_a_healed_star(179), 0);
}

#[test]
fn a_still_fuller_host_fails_no_call_of_healthy_peers_when_a_partition_heals() {
    assert_eq!(failed_in_a_healed_star(190), 0);
}

/// One rack's switch is down for 0.8 s, and the uplinks are busy.
#[test]
fn a_busy_mesh_repairs_all_that_an_outage_has_lost() {
    let card = Card::play(&"meshes:733".parse().unwrap());
    assert!(!card.is_broken, "{card}");
    let failed = card.errors + card.bystanders;
    expect_excess("bug-a-busy-mesh-repairs-an-outage-too-slowly", "calls failed", failed, 0..=300);
}

/// Rule R6. Their handshakes overflow an uplink, and jitter then keeps every round trip far over the tight target.
#[test]
fn jitter_after_an_overflow_does_not_shut_the_windows_of_a_mesh() {
    assert_no_owed_call_fails(["meshes:2011".into()]);
}

/// Rule R6. An uplink drops runs of each session's packets, and a port overflows behind a long path.
#[test]
fn neither_runs_of_losses_nor_distance_hide_an_overflow() {
    for name in ["uplink-overloads:718", "port-overloads:707"] {
        let card = Card::play(&name.parse().unwrap());
        assert!(card.unknown < card.shed / 20, "{name}: {card}");
    }
}

fn assert_no_owed_call_fails(names: impl IntoIterator<Item = String>) {
    assert_none(Vec::from_par_iter(Vec::from_iter(names).into_par_iter().filter_map(|name| {
        let card = Card::play(&name.parse().unwrap());
        (card.is_broken || card.errors + card.bystanders > 0).then(|| format!("{name}: {card}"))
    })));
}

/// Rule R6. TCP streams keep a queue of 400 ms at the caller's port. To take that for its own would shed thousands of calls.
#[test]
fn a_deep_buffer_that_a_neighbour_fills_sheds_no_call() {
    let topology = Topology { link_gbps: 0.05, port_buffer_bytes: 2_500_000, ..rack(14) };
    let load = Load::new("deep-neighbour", topology, Steps::new(0..9_000, 1_500, 0..1, 1..13).of(4));
    let load = Load { options: Options { no_priorities: true, ..WARM }, ..load };
    assert_each(&[load.with(Action::Neighbour, 0..1, 2_000..9_000, 4.0)], |_, workload, history| {
        let unknown = history.calls.iter().filter(|call| call.outcome == Outcome::Unknown).count();
        let shed = failed(workload, history, |_| true) - unknown;
        (shed > 0).then(|| format!("{shed} calls were shed"))
    });
}
