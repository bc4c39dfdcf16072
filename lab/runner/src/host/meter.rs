//! What a host has used since the trace's zero. It is written to the host's page as the run goes, so that a kill
//! takes little of it.

use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use super::Timing;
use crate::clock::processor_ns;
use crate::ledger::{Ledger, Page, Stage};
use crate::transport::Transport;

/// A host that is killed takes at most this much of its counters with it.
const PUBLISH_EVERY: Duration = Duration::from_millis(250);

/// Returns when the run is over.
pub fn publish_until_stop(ledger: &Ledger, page: &Page, timing: &Timing, transport: &impl Transport) {
    ledger.notices.stage.wait_for(Stage::Run);
    let (clock, status) = (ledger.clock(), page.status);
    thread::sleep(clock.until(0));
    let earlier_drops = status.kernel_drops.load(Relaxed);
    let (mut used_ns, mut stopping) = (processor_ns(), false);
    while !stopping {
        // No stretch crosses the edge of a quiet phase.
        let now_ns = clock.now_ns();
        let quiet = timing.quiet_ns.iter().find(|phase| now_ns < phase.end);
        let is_quiet = quiet.is_some_and(|phase| phase.start <= now_ns);
        let edge = quiet.map(|phase| clock.until(if is_quiet { phase.end } else { phase.start }));
        let stretch = edge.map_or(PUBLISH_EVERY, |edge| edge.min(PUBLISH_EVERY));
        stopping = ledger.notices.stage.wait_briefly_for(Stage::Stop, stretch);

        let spent_ns = processor_ns() - used_ns;
        used_ns += spent_ns;
        status.cpu_ns.fetch_add(spent_ns, Relaxed);
        status.quiet_cpu_ns.fetch_add(if is_quiet { spent_ns } else { 0 }, Relaxed);
        status.kernel_drops.store(earlier_drops + transport.kernel_drops(), Relaxed);
    }
    page.write_counts(&transport.counts());
}
