//! An uplink's paths divide its rate, and one of them can fail.

use lanebreak_sim::{Options, simulate};
use lanebreak_switch::model::{FAULTY_PATH, Fabric, Flow};
use lanebreak_workload::{Action, Fault, Host, MS, Outcome, Row, Topology, Workload};

/// When each row ended. All must succeed.
fn ends_ns(workload: &Workload) -> Vec<u64> {
    let calls = simulate(workload, Options { warm: true, stand_ins: true, ..Options::default() }, |_| ())
        .unwrap()
        .calls;
    assert!(calls.iter().all(|call| call.outcome == Outcome::Ok));
    calls.iter().map(|call| call.ended_ns.unwrap()).collect()
}

#[test]
fn one_message_gets_one_paths_share_of_the_uplink() {
    let end_ns = |paths| {
        let trace = vec![Row::new(0, Host(0), Host(1), 2_000_000, 100)];
        ends_ns(&Workload { trace, ..Workload::new(Topology { paths, ..Topology::new(2, 1, 10.0, 4.0) }) })[0]
    };
    assert!(end_ns(1) < 16 * MS && end_ns(4) > 16 * MS);
}

/// The second world is large enough to be split into regions.
#[test]
fn a_cut_path_delays_exactly_the_calls_that_use_it_to_leave_or_enter_its_rack() {
    for racks in [4, 70] {
        let topology = Topology { paths: 4, ..Topology::new(racks, 8, 10.0, 100.0) };
        let last_rack = topology.hosts() - 8;
        let trace: Vec<_> = (0..8)
            .flat_map(|n| [(n, last_rack + n), (last_rack + (n + 1) % 8, n), (8 + n, 16 + n)])
            .zip(1..)
            .map(|((src, dst), nth)| Row::new(nth * 20 * MS, Host(src), Host(dst), 100, 100))
            .collect();
        let cut = Fault { value: 100.0, ..Fault::outage(0, Action::PathLoss, racks - 1, 600 * MS) };
        let workload = Workload { trace, faults: vec![cut], ..Workload::new(topology) };

        let is_cut = |from: Host, to: Host| {
            let flow = Flow { source: from.index(), destination: to.index(), ..Flow::default() };
            from.max(to).0 >= last_rack
                && Fabric { paths: 4, ..Fabric::default() }.path_of(flow) == FAULTY_PATH
        };
        let expected = Vec::from_iter(
            workload.trace.iter().map(|row| is_cut(row.src, row.dst) || is_cut(row.dst, row.src)),
        );
        let delayed = workload
            .trace
            .iter()
            .zip(ends_ns(&workload))
            .map(|(row, end_ns)| end_ns > row.start_ns + MS / 10);
        assert!(expected.contains(&true));
        assert_eq!(Vec::from_iter(delayed), expected, "{racks} racks");
    }
}
