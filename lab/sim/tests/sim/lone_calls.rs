//! Each caller has one call open at a time, so its page comes without grants, or is granted whole (rules M2 and G3).

use lanebreak_sim::{Options, simulate};
use lanebreak_workload::{Action, Fault, Host, MS, Row, SECOND, Topology, US, Workload};
use rayon::prelude::*;

use crate::loads::{assert_none, errors, stall};

/// The uplink's port holds a quarter of a page. Each caller's first call shows it a short and sound path, and its second
/// leaves just after the loss and the jitter have begun.
#[test]
fn invited_pages_get_through_a_small_port_as_loss_and_jitter_begin() {
    const CALLERS: u32 = 50;
    let topology = Topology { uplink_buffer_bytes: 10_000, ..Topology::new(2, CALLERS, 25.0, 1.0) };
    let mut workload = Workload::new(topology);
    for caller in 0..CALLERS {
        let starts_ns = [u64::from(caller) * 5 * MS, 600 * MS + u64::from(caller) * 50 * US];
        let page = |at_ns| Row::new(at_ns, Host(caller), Host(CALLERS + caller), 100, 39_000);
        workload.trace.extend(starts_ns.map(page));
        let lasting =
            |(action, value)| Fault { value, ..Fault::outage(599 * MS, action, caller, 3 * SECOND) };
        workload.faults.extend([(Action::Loss, 5.0), (Action::Jitter, 30_000.0)].map(lasting));
    }
    workload.trace.sort_by_key(|row| row.start_ns);
    let breaches = |seed| {
        let options = Options { seed, warm: true, stand_ins: true, ..Options::default() };
        let history = simulate(&workload, options, |_| ()).unwrap();
        [errors(&workload, &history, |_| true), stall(&history)]
    };
    assert_none((1..9).into_par_iter().flat_map_iter(breaches).flatten().collect());
}
