use super::find;
use crate::{Host, Load, MS, Row, Workload};

fn build(name: &str) -> Workload {
    find(name).unwrap().build(1, 1.0)
}

fn in_phase(workload: &Workload, load: Load) -> Vec<Row> {
    let phase = workload.phases.iter().find(|phase| phase.load == load).unwrap();
    workload
        .trace
        .iter()
        .filter(|row| (phase.start_ns..phase.end_ns).contains(&row.start_ns))
        .copied()
        .collect()
}

fn assert_near(actual: f64, expected: f64, tolerance: f64) {
    assert!((actual / expected - 1.0).abs() < tolerance, "{actual} is not near {expected}");
}

fn request_gbps(rows: &[Row], seconds: f64) -> f64 {
    rows.iter().map(|row| f64::from(row.request_bytes)).sum::<f64>() * 8e-9 / seconds
}

#[test]
fn a_seed_always_gives_the_same_workload_and_another_seed_another() {
    assert!(build("steps") == build("steps"));
    assert!(build("steps").trace != find("steps").unwrap().build(2, 1.0).trace);
}

#[test]
fn small_scenarios_come_back_from_their_files_unchanged() {
    for name in ["starve", "crash", "overload", "mixed", "uplink", "frozen", "cut", "barrier"] {
        let (workload, dir) = (build(name), tempfile::tempdir().unwrap());
        workload.write(dir.path()).unwrap();
        let read = Workload::read(dir.path()).unwrap();
        assert!(Workload { built_in: Some(name), folder: None, ..read } == workload, "{name}");
    }
}

#[test]
fn an_incast_has_eight_waves_of_25_senders_a_rack_beside_45_thousand_calls_a_second() {
    for name in ["incast", "incast-pull", "steps"] {
        let workload = build(name);
        let shards: Vec<_> = workload.trace.iter().filter(|row| !row.is_short()).collect();
        assert_eq!(shards.len(), 8 * 50);
        assert!(shards.iter().all(|row| row.size() == 16_000_000 && row.receiver() == Host(0)));
        assert_eq!(shards.iter().filter(|row| row.src.max(row.dst) < Host(40)).count(), 8 * 25);
        assert_eq!(shards[50].start_ns - shards[49].start_ns, 900 * MS);
        assert_near(in_phase(&workload, Load::Quiet).len() as f64, 45_000.0, 0.1);
    }
}

#[test]
fn in_steps_few_twelve_servers_hold_the_fifty_shards_of_a_wave() {
    let shards = Vec::from_iter(build("steps-few").trace.into_iter().filter(|row| !row.is_short()));
    assert_eq!(shards.len(), 8 * 50);
    assert!((1..=12).all(|host| shards[..50].iter().filter(|row| row.dst == Host(host)).count() >= 4));
}

#[test]
fn the_steady_load_of_relapse_takes_sixty_percent_of_a_switch() {
    let Workload { topology, trace, .. } = build("relapse");
    let steady = trace.iter().filter(|row| row.start_ns >= 1000 * MS);
    let calls = steady.filter(|row| topology.rack_of(row.src) == 0 || topology.rack_of(row.dst) == 0);
    assert_near(2.0 * calls.count() as f64 / 7.0, 0.6 * topology.switch_packets_per_s.unwrap(), 0.02);
}

#[test]
fn scaling_down_shrinks_links_shards_and_rates_alike() {
    let workload = find("incast").unwrap().build(1, 0.1);
    assert_eq!(workload.topology.link_gbps, 1.0);
    assert_eq!(workload.trace.iter().map(Row::size).max(), Some(1_600_000));
    assert_near(in_phase(&workload, Load::Quiet).len() as f64, 4_500.0, 0.1);
}

#[test]
fn starve_and_mixed_offer_the_load_that_they_claim() {
    assert_near(request_gbps(&build("starve").trace, 3.0), 9.3 + 0.17, 0.02);
    assert_near(request_gbps(&in_phase(&build("mixed"), Load::Flood), 15.0), 7.4, 0.05);
}

#[test]
fn the_lone_phase_of_mixed_covers_every_doubling() {
    let lone = in_phase(&build("mixed"), Load::Lone);
    for doubling in 6..24 {
        assert!(lone.iter().filter(|row| row.size().ilog2() == doubling).count() >= 10, "2^{doubling}");
    }
}

#[test]
fn a_fleet_host_makes_45_thousand_calls_a_second_and_the_hottest_serves_ten_times_that() {
    let flood = in_phase(&build("fleet-600"), Load::Flood);
    let mean = flood.len() as f64 / 600.0;
    let mut served = [0_u32; 600];
    flood.iter().for_each(|row| served[row.dst.index()] += 1);
    assert_near(mean / 0.02, 45_000.0, 0.05);
    assert_near(f64::from(*served.iter().max().unwrap()), 10.0 * mean, 0.1);
}

#[test]
fn chaos_has_over_a_thousand_outages() {
    assert!(build("chaos").faults.len() > 1000);
}
