use super::*;

const EIGHT_PATHS: fn() -> Fabric = || Fabric { paths: 8, ..Fabric::default() };

fn flows() -> impl Iterator<Item = Flow> {
    let flow = |source, destination| Flow { source, destination, source_port: 0, destination_port: 0 };
    (0..100).flat_map(move |source| (100..180).map(move |destination| flow(source, destination)))
}

#[test]
fn the_paths_divide_the_uplinks_rate_and_each_has_a_ports_buffer() {
    let path = EIGHT_PATHS().uplink();
    assert_eq!((path.bits_per_second, path.buffer_bytes), (12_500_000_000, 4_000_000));
}

#[test]
fn flows_spread_evenly_over_the_paths() {
    let mut counts = [0; 8];
    flows().for_each(|flow| counts[EIGHT_PATHS().path_of(flow)] += 1);
    assert!(counts.iter().all(|count| (880..1_120).contains(count)), "{counts:?}");
}

#[test]
fn another_port_or_the_other_direction_draws_a_path_afresh() {
    let changes: [fn(Flow) -> Flow; 3] = [
        |flow| Flow { source_port: 2, ..flow },
        |flow| Flow { destination_port: 2, ..flow },
        |flow| Flow { source: flow.destination, destination: flow.source, ..flow },
    ];
    for change in changes {
        let stays = |&flow: &Flow| EIGHT_PATHS().path_of(flow) == EIGHT_PATHS().path_of(change(flow));
        assert!((880..1_120).contains(&flows().filter(stays).count()));
    }
}
