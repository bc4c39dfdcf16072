use super::fluid::Fluid;
use super::generate;
use super::hardships::SEEDS_EACH;
use crate::{Action, Fault, Host, MS, Row, SECOND, Topology, Workload};

/// Whether host 0 can take so many shards of 10 MB at once, on links of 1 Gbit/s.
fn fits(shards: u32, uplink_gbps: f64, faults: Vec<Fault>) -> bool {
    let workload = Workload { faults, ..Workload::new(Topology::new(2, 8, 1.0, uplink_gbps)) };
    let shard = |sender| Row::new(SECOND, Host(8 + sender), Host(0), 10_000_000, 1);
    Fluid::new(&workload).admit(&Vec::from_iter((0..shards).map(shard)))
}

#[test]
fn a_load_fits_only_with_room_to_spare_on_every_link_and_beside_its_neighbours() {
    // A shard takes 88 ms of the link, and half a second at 70% is 350 ms.
    assert!(fits(3, 8.0, vec![]) && !fits(5, 8.0, vec![]));
    assert!(!fits(3, 0.5, vec![]));
    for (action, value) in [(Action::Neighbour, 1.0), (Action::Jitter, 2_000.0)] {
        let faults = || vec![Fault { value, ..Fault::outage(0, action, 0, MS) }];
        assert!(fits(1, 8.0, faults()) && !fits(3, 8.0, faults()), "{action:?}");
    }
}

#[test]
fn a_seed_always_gives_the_same_valid_workload_with_both_steps_and_bulk() {
    for seed in 0..20 {
        let (workload, dir) = (generate(seed), tempfile::tempdir().unwrap());
        workload.write(dir.path()).unwrap();
        assert!(
            Workload { folder: None, ..Workload::read(dir.path()).unwrap() } == generate(seed),
            "seed {seed}"
        );
        assert!(workload.trace.iter().any(|row| row.step.is_some()), "seed {seed}");
        assert!(workload.trace.iter().any(|row| !row.is_short()), "seed {seed}");
        assert!(Fluid::new(&workload).admit(&workload.trace), "seed {seed}");
    }
}

#[test]
fn fifty_seeds_reach_every_size_direction_and_condition() {
    let workloads = Vec::from_iter((0..50).map(generate));
    let any = |holds: fn(&Row) -> bool| workloads.iter().flat_map(|workload| &workload.trace).any(holds);
    assert!(any(|row| row.request_bytes == 1) && any(|row| row.size() == 64_000_000));
    assert!(any(|row| row.request_bytes > 8_000_000) && any(|row| row.response_bytes > 8_000_000));
    assert!(any(|row| row.service_ns > 100 * MS) && any(|row| row.is_short() && row.step.is_none()));
    for action in [Action::Busy, Action::Jitter, Action::Neighbour] {
        let with =
            workloads.iter().filter(|workload| workload.faults.iter().any(|fault| fault.action == action));
        assert!((5..25).contains(&with.count()), "{action:?}");
    }
}

#[test]
fn each_range_of_high_seeds_draws_its_hardship_in_a_valid_workload_that_fits() {
    fn many(workload: &Workload, holds: fn(&Row) -> bool) -> bool {
        workload.trace.iter().filter(|row| holds(row)).count() > 3_000
    }
    let signs: [fn(&Workload) -> bool; 6] = [
        |it| many(it, |row| row.service_ns > 2 * MS),
        |it| many(it, |row| (4_000..256_000).contains(&row.size())),
        |it| it.faults.iter().any(|fault| fault.action == Action::Jitter && fault.value >= 10_000.0),
        |it| it.faults.iter().any(|fault| fault.action == Action::Loss),
        |it| it.faults.iter().any(|fault| fault.action == Action::Pause),
        |it| it.faults.len() > 1,
    ];
    for (range, shows) in (1..).zip(signs) {
        let workloads = Vec::from_iter((0..4).map(|seed| generate(range * SEEDS_EACH + seed)));
        assert!(workloads.iter().any(shows), "range {range}");
        for workload in workloads {
            let dir = tempfile::tempdir().unwrap();
            workload.write(dir.path()).unwrap();
            assert!(Workload::read(dir.path()).is_ok() && Fluid::new(&workload).admit(&workload.trace));
        }
    }
}
