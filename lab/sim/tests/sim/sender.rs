//! A sender's threads share one link: its queue (rule G8), and the proof that it is overloaded (rule A4).

use lanebreak_sim::{Options, simulate};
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
