use super::*;

#[test]
fn every_ratio_is_over_a_rival_that_runs() {
    for experiment in Experiment::all() {
        let mut rivals = experiment.ratios.iter().filter_map(|ratio| ratio.rival);
        assert!(rivals.all(|rival| experiment.rivals.contains(&rival)), "{}", experiment.name);
    }
}

#[test]
fn pushed_shards_leave_the_caller_and_a_flood_lasts_as_long_as_they_must_fill_its_link() {
    let (workload, _) =
        Experiment::named("push").workload(Size { seed: 1, scale: 1.0, quick: true }).unwrap();
    let shards = Vec::from_iter(workload.trace.iter().filter(|row| !row.is_short()));
    assert_eq!(shards.len(), 100);
    assert!(shards.iter().all(|row| row.src == CALLER && row.request_bytes == 16_000_000));
    let floods = workload.phases.iter().filter(|phase| phase.load == Load::Flood);
    assert_eq!(
        Vec::from_iter(floods.map(|flood| (flood.start_ns / MS, flood.end_ns / MS))),
        [(1500, 2140), (2400, 3040)]
    );
}

#[test]
fn a_faster_port_gets_more_waves_beside_the_same_steps() {
    let [usual, fast] = ["fifo", "fifo-40"].map(|name| {
        let (workload, _) =
            Experiment::named(name).workload(Size { seed: 1, scale: 1.0, quick: true }).unwrap();
        let short = workload.trace.iter().filter(|row| row.is_short()).count();
        (workload.topology.link_gbps, short, workload.trace.len() - short)
    });
    assert_eq!(fast, (40.0, usual.1, 4 * usual.2));
}
