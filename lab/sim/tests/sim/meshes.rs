//! Hosts that all move pages to and from each other, with little processor time.

use lanebreak_sim::{Options, simulate};
use lanebreak_test_support::expect_excess;
use lanebreak_workload::{Action, Fault, History, Host, Row, SECOND, Target, Topology, Workload};

use crate::loads::{WARM, rack};

const BUG: &str = "bug-a-mesh-of-pages-spends-its-cores-on-messages-that-wait";
const HOSTS: u32 = 8;
/// For each host.
const BATCHES: usize = 6;
const BATCH_BYTES: u32 = 8_000_000;

/// Within 3 s, each host pulls or pushes its batches of pages of 16 KB to 1 MB, as in `lanebreak figures pages-mesh`.
fn mesh_of_pages(percent_of_a_core: f64) -> History {
    let mut workload = Workload::new(Topology { host_cores: 1, crowded_cores: true, ..rack(HOSTS) });
    let mut chance = fastrand::Rng::with_seed(1);
    for host in (0..HOSTS).flat_map(|host| std::iter::repeat_n(host, BATCHES)) {
        let (start_ns, peer) = (chance.u64(..3 * SECOND), (host + chance.u32(1..HOSTS)) % HOSTS);
        let page_bytes = 16_000 << chance.u32(0..=6);
        let (request, response) = if chance.bool() { (100, page_bytes) } else { (page_bytes, 100) };
        let page = |_| Row::new(start_ns, Host(host), Host(peer), request, response);
        workload.trace.extend((0..BATCH_BYTES / page_bytes).map(page));
    }
    workload.trace.sort_by_key(|row| row.start_ns);
    let quota = Fault::outage(0, Action::Quota, 0, 60 * SECOND);
    workload.faults.push(Fault { target: Target::All, value: percent_of_a_core, ..quota });
    simulate(&workload, Options { seed: 1, ..WARM }, |_| ()).unwrap()
}

/// P22. With whole cores, the load takes about four fifths of the processor time that the quotas allow in its 3 s.
#[test]
fn a_mesh_of_pages_does_not_spend_its_time_on_the_messages_that_wait() {
    let failed = |history: &History| history.calls.iter().filter(|call| call.outcome.is_error()).count();
    let calm = mesh_of_pages(100.0);
    assert_eq!(failed(&calm), 0);
    let short = mesh_of_pages(16.0);
    let upkeep = |history: &History| {
        ["fairness_grants_sent", "probes_sent", "bulk_probes_sent"].map(|name| history.counters.details[name])
    };
    let for_each_call = upkeep(&short).iter().sum::<u64>() as f64 / short.calls.len() as f64;
    expect_excess(BUG, "fairness grants, polls and probes for each call", for_each_call, 2.0..=12.0);
    expect_excess(BUG, "calls failed", failed(&short), 0..=4_000);
}
