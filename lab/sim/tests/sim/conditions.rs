//! Users' conditions take effect: late hosts, few cores, small sockets, limited switches, jitter and neighbours.

use lanebreak_sim::{Hosts, Options, simulate};
use lanebreak_workload::{
    Action, Fault, History, Host, MS, Outcome, Row, SECOND, Target, Topology, US, Workload,
};

fn rack(trace: impl IntoIterator<Item = Row>) -> Workload {
    Workload { trace: Vec::from_iter(trace), ..Workload::new(Topology::new(1, 9, 10.0, 10.0)) }
}

/// Calls of 100 B to host 0, from the others in turn.
fn short_calls(count: u32, gap_ns: u64) -> Workload {
    rack((0..count).map(|row| Row::new(u64::from(row) * gap_ns, Host(1 + row % 8), Host(0), 100, 100)))
}

fn shard(start_ns: u64, bytes: u32) -> Row {
    Row::new(start_ns, Host(1), Host(0), bytes, 100)
}

fn with_fault(workload: &Workload, action: Action, value: f64, duration_ns: u64) -> Workload {
    Workload { faults: vec![Fault { value, ..Fault::outage(0, action, 0, duration_ns) }], ..workload.clone() }
}

fn run(workload: &Workload, hosts: Hosts) -> History {
    simulate(workload, Options { hosts, warm: true, stand_ins: true, ..Options::default() }, |_| ()).unwrap()
}

/// In the order of the rows, all of which must succeed.
fn latencies_us(workload: &Workload, hosts: Hosts) -> Vec<u64> {
    let calls = run(workload, hosts).calls;
    assert!(calls.iter().all(|call| call.outcome == Outcome::Ok));
    workload.trace.iter().zip(calls).map(|(row, call)| (call.ended_ns.unwrap() - row.start_ns) / US).collect()
}

fn percentile_us(workload: &Workload, hosts: Hosts, percent: usize) -> u64 {
    let mut latencies = latencies_us(workload, hosts);
    latencies.sort_unstable();
    latencies[(latencies.len() - 1) * percent / 100]
}

#[test]
fn a_lone_call_between_plain_hosts_waits_for_two_or_three_wakings() {
    let [plain, tuned] =
        [Hosts::Plain, Hosts::Tuned].map(|hosts| percentile_us(&short_calls(200, 5 * MS), hosts, 50));
    assert!((114..300).contains(&plain) && tuned < 15, "{plain} and {tuned} us");
}

#[test]
fn busy_cores_put_ticks_into_the_tail_of_either_kind_of_host() {
    let calm = short_calls(2_000, 500 * US);
    let busy = with_fault(&calm, Action::Busy, 100.0, SECOND);
    assert!(percentile_us(&calm, Hosts::Plain, 99) < 1_000);
    assert!([Hosts::Plain, Hosts::Tuned].into_iter().all(|hosts| percentile_us(&busy, hosts, 99) > 1_500));
}

#[test]
fn a_host_works_no_faster_than_its_cores() {
    let finish_us = |host_cores, gap_ns| {
        let mut workload = short_calls(2_000, gap_ns);
        workload.topology = Topology { host_cores, link_gbps: 100.0, ..workload.topology };
        percentile_us(&workload, Hosts::Plain, 100)
    };
    // Every call is a task and a packet each way.
    assert!(finish_us(1, 0) > 8_000 && finish_us(1, 0) > finish_us(4, 0));
    assert!(finish_us(1, 2 * US) > 2 * finish_us(4, 2 * US));
}

#[test]
fn the_first_shard_of_a_plain_host_pays_for_cold_pages() {
    let workload = rack([0, 200 * MS].map(|start_ns| shard(start_ns, 16_000_000)));
    let [first, second] = latencies_us(&workload, Hosts::Plain)[..] else { unreachable!() };
    // Its one bulk thread needs 6.4 ms for the bytes, and 8.2 ms for the faults.
    assert!(first > second + 1_000 && first > 14_600 && second < 25_000, "{first} and {second} us");
}

#[test]
fn a_small_socket_overflows_while_its_thread_is_away() {
    let drops = |socket_buffer_bytes| {
        let mut workload = with_fault(&short_calls(40, 100 * US), Action::Pause, 0.0, 5 * MS);
        workload.topology.socket_buffer_bytes = socket_buffer_bytes;
        run(&workload, Hosts::Plain).counters.kernel_drops
    };
    assert!(drops(4 << 20) == 0 && drops(5_000) > 0);
}

#[test]
fn a_packet_counts_against_the_limit_of_each_switch_that_it_crosses() {
    let mut workload = rack([shard(0, 1_400_000)]);
    workload.topology.switch_packets_per_s = Some(20_000.0);
    for (racks, hosts_per_rack) in [(1, 2), (2, 1)] {
        workload.topology = Topology { racks, hosts_per_rack, ..workload.topology };
        let us = percentile_us(&workload, Hosts::Tuned, 100);
        assert!((48_000..96_000).contains(&us), "1,000 packets took {us} us");
    }
}

#[test]
fn jitter_delays_each_way_by_up_to_its_value() {
    let workload = with_fault(&short_calls(200, 5 * MS), Action::Jitter, 100.0, SECOND);
    let [median, most] = [50, 100].map(|percent| percentile_us(&workload, Hosts::Tuned, percent));
    assert!((85..135).contains(&median) && (170..320).contains(&most), "{median} and {most} us");
}

#[test]
fn a_neighbours_streams_fill_the_port_until_they_are_stopped() {
    let slow = |start_ns| Row { service_ns: 100 * MS, ..shard(start_ns, 3_000) };
    for streams in [1.0, 4.0] {
        let workload =
            with_fault(&rack([slow(100 * MS), shard(SECOND, 10)]), Action::Neighbour, streams, 300 * MS);
        let History { counters, ports, .. } = run(&workload, Hosts::Tuned);
        assert!((9.3..9.45).contains(&counters.neighbour_gbps.unwrap()), "{counters:?}");
        // One stream is no faster than the port.
        assert_eq!(counters.switch_drops > 0, streams > 1.0);
        assert!(ports.iter().flat_map(|port| &port.samples).all(|sample| sample.at_ns < 301 * MS));
    }
}

#[test]
fn a_seed_replays_late_hosts_exactly_through_a_kill_and_a_pause() {
    let mut workload = with_fault(&short_calls(500, 200 * US), Action::Busy, 50.0, SECOND);
    workload.faults[0].target = Target::All;
    workload.faults.extend(
        [(Action::Kill, 1), (Action::Pause, 0)]
            .map(|(action, host)| Fault::outage(20 * MS, action, host, 10 * MS)),
    );
    let history = run(&workload, Hosts::Plain);
    assert_eq!(history, run(&workload, Hosts::Plain));
    assert_eq!(lanebreak_workload::Report::new(&workload, &history).exit_code(), 0);
}

#[test]
fn a_message_that_only_crosses_a_long_cable_stalls_for_that_long() {
    let mut workload = short_calls(1, 0);
    workload.topology.delay_ns = Some(10 * MS);
    let counters = run(&workload, Hosts::Tuned).counters;
    assert!(
        counters.longest_stall_ms >= Some(20.0) && counters.longest_held_back_ms == Some(0.0),
        "{counters:?}"
    );
}

/// A window that every loss cut would carry about 100 Mbit/s here. The link takes 0.35 s.
#[test]
fn random_loss_on_a_long_path_makes_no_shard_late() {
    let mut workload = with_fault(&rack([shard(0, 40_000_000)]), Action::Loss, 1.0, 2 * SECOND);
    workload.topology = Topology { link_gbps: 1.0, delay_ns: Some(250 * US), ..workload.topology };
    let latency_us = latencies_us(&workload, Hosts::Plain)[0];
    assert!(latency_us < 1_400_000, "{latency_us} us");
}
