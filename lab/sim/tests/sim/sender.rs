//! A sender's threads share one link: its queue (rule G8), and the proof that it is overloaded (rule A4).

use lanebreak_sim::{Options, simulate};
use lanebreak_test_support::expect_failure;
use lanebreak_workload::{Host, MS, Report, Row, Topology, Workload, scenarios};

#[test]
fn with_no_rate_known_a_short_call_hardly_waits_behind_its_own_hosts_bulk() {
    let workload = scenarios::find("scatter").unwrap().build(1, 1.0);
    let options = Options { seed: 1, stand_ins: true, no_link_rate: true, ..Options::default() };
    let figures = Report::new(&workload, &simulate(&workload, options, |_| ()).unwrap()).figures;
    let (_, over_unloaded) = figures.worst_short_calls().unwrap();
    assert!(over_unloaded < 10.0, "{over_unloaded}");
}

/// The link carries 10 of the 16, and no thread alone has more than would fit.
#[test]
fn four_threads_withdraw_at_once_what_their_link_cannot_carry() {
    let mut workload = Workload::new(Topology { lane_threads: 4, ..Topology::new(1, 17, 0.2, 0.2) });
    workload.trace.extend((1..=16).map(|host| Row::new(0, Host(0), Host(host), 4_000_000, 100)));
    let calls = simulate(&workload, Options { stand_ins: true, ..Options::default() }, |_| ()).unwrap().calls;
    let failed = Vec::from_iter(calls.iter().filter(|call| call.outcome.is_error()));
    assert!(failed.len() == 6 && failed.iter().all(|call| call.ended_ns < Some(250 * MS)), "{failed:?}");
}

/// Host 0 moves a shard to or from each of 50 hosts, through a narrower hop with a deep queue and no priorities or marks, as a VM's
/// tunnel is. Returns the P90 of its short calls meanwhile.
fn short_calls_beside_shards_in_a_tunnel_ns((request, response): (u32, u32)) -> u64 {
    let mut workload = Workload::new(Topology {
        uplink_buffer_bytes: 16_000_000,
        ecn_threshold_bytes: 16_000_000,
        delay_ns: Some(MS / 2),
        ..Topology::new(2, 50, 10.0, 1.2)
    });
    let short = |at_ms: u32| Row::new(u64::from(at_ms) * MS, Host(0), Host(50 + at_ms % 50), 500, 500);
    workload.trace.extend((0..200).map(short));
    workload.trace.extend((50..100).map(|host| Row::new(200 * MS, Host(0), Host(host), request, response)));
    workload.trace.extend((200..800).map(short));
    let options =
        Options { seed: 1, stand_ins: true, no_priorities: true, no_link_rate: true, ..Options::default() };
    let calls = simulate(&workload, options, |_| ()).unwrap().calls;
    assert!(calls.iter().all(|call| !call.outcome.is_error()));
    let mut times =
        Vec::from_iter(calls[250..].iter().map(|it| it.ended_ns.unwrap() - it.issued_ns.unwrap()));
    times.sort_unstable();
    times[times.len() * 9 / 10]
}

/// The unloaded round trip is 3 ms.
#[test]
fn short_calls_pass_the_shards_that_their_host_pulls_through_a_tunnel() {
    let p90_ns = short_calls_beside_shards_in_a_tunnel_ns((100, 2_000_000));
    assert!(p90_ns < 30 * MS, "{p90_ns}");
}

#[test]
fn short_calls_pass_the_shards_that_their_host_pushes_through_a_tunnel() {
    let p90_ns = short_calls_beside_shards_in_a_tunnel_ns((2_000_000, 100));
    expect_failure("bug-a-pusher-fills-a-queue-that-it-cannot-see", "short calls take", || {
        assert!(p90_ns < 30 * MS, "short calls take {p90_ns} ns");
    });
}
