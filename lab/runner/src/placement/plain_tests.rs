use std::collections::BTreeSet;

use lanebreak_workload::Workload;

use crate::placement::{Load, Placement, Thread, Waiting};

fn place(scenario: &str, cores: usize, has_switches: bool) -> (Placement, Vec<Vec<usize>>) {
    let workload = Workload::load(scenario, 1, 0.1).unwrap();
    let mut load = Load::of(&workload, cores);
    let placement = Placement::plain(&Vec::from_iter(0..cores), &[], &mut load, has_switches);
    let sets = (0..workload.topology.hosts()).map(|host| placement.host_pool(host as usize).cores.clone());
    let sets = sets.collect();
    (placement, sets)
}

fn overlap(one: &[usize], other: &[usize]) -> bool {
    one.iter().any(|core| other.contains(core))
}

#[test]
fn on_32_cores_each_of_a_few_servers_has_two_to_itself_and_their_caller_six() {
    for has_switches in [true, false] {
        let (_, sets) = place("steps-few", 32, has_switches);
        assert_eq!(Vec::from_iter(sets.iter().map(Vec::len)), [vec![6], vec![2; 12]].concat());
        assert_eq!(BTreeSet::from_iter(sets.concat()).len(), 30);
    }
}

#[test]
fn no_host_may_use_a_core_on_which_a_switch_polls() {
    for (scenario, cores) in
        [("steps-few", 8), ("steps-few", 32), ("incast", 32), ("relapse", 32), ("crash", 11)]
    {
        let (placement, sets) = place(scenario, cores, true);
        assert_ne!(placement.seat(Thread::SwitchExpress(0, 0)).waiting, Waiting::Sleeps);
        assert!(placement.seats.values().all(|seat| !overlap(&seat.cores, &sets.concat())));
        assert!(sets.iter().all(|set| set.len() >= 2), "{scenario} on {cores} cores");
    }
}

#[test]
fn a_hub_keeps_its_cores_when_the_other_hosts_must_share() {
    let (_, sets) = place("steps", 32, true);
    assert_eq!(sets[0].len(), 6);
    assert!(sets[1..].iter().all(|set| !overlap(set, &sets[0])));
}

#[test]
fn bytes_are_compared_off_the_hosts_cores_when_some_are_spare() {
    let (placement, sets) = place("steps-few", 32, false);
    assert!(!overlap(&placement.checkers().cores, &sets.concat()));
}

#[test]
fn on_one_or_two_cores_every_host_has_them_all() {
    for cores in [1, 2] {
        assert!(place("steps-few", cores, false).1.iter().all(|set| set.len() == cores));
    }
}
