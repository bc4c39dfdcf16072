//! When each host was dead, paused or cut off, and which stalls that excuses.

use std::ops::Range;

use crate::{Action, Event, Host, MS, Topology};

/// How long a host may take, after a pause, to read what waited in its sockets.
const WAKING_NS: u64 = 10 * MS;

/// The outages that each host suffered, sorted by their beginning.
pub(crate) struct Outages(Vec<Vec<Event>>);

impl Outages {
    pub fn new(topology: &Topology, events: &[Event]) -> Self {
        let mut by_host = vec![Vec::new(); topology.hosts() as usize];
        for event in events.iter().filter(|event| event.action.is_outage()) {
            for host in event.target.hosts(event.action, topology) {
                by_host[host.index()].push(*event);
            }
        }
        by_host.iter_mut().for_each(|events| events.sort_by_key(|event| event.began_ns));
        Self(by_host)
    }

    /// The outages of `host` that share an instant with `span`, its end included.
    pub fn during(&self, host: Host, span: Range<u64>) -> impl Iterator<Item = &Event> {
        let begun = self.0[host.index()].iter().take_while(move |event| event.began_ns <= span.end);
        begun.filter(move |event| event.ended_ns >= span.start)
    }
}

/// A stretch in which an unfinished message got no new byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stall {
    /// The host that noticed.
    pub host: Host,
    /// The message's other end.
    pub peer: Host,
    /// When the message got a new byte, or ended.
    pub ended_ns: u64,
    /// How long it had waited.
    pub length_ns: u64,
}

impl Stall {
    /// Its longest part during which both hosts were running and connected.
    fn unexcused_ns(&self, outages: &Outages) -> u64 {
        let span = self.ended_ns.saturating_sub(self.length_ns)..self.ended_ns;
        // What a host reads on waking may have been sent at any time during its pause, by a peer since killed.
        let waking = span.start.saturating_sub(WAKING_NS)..span.start;
        let pauses = outages.during(self.host, waking).filter(|event| event.action == Action::Pause);
        let sent_ns = pauses.map(|pause| pause.began_ns).fold(span.start, u64::min);
        let mut excuses: Vec<_> = outages
            .during(self.host, span.clone())
            .chain(outages.during(self.peer, sent_ns..span.end))
            .collect();
        excuses.sort_by_key(|event| event.began_ns);

        let (mut longest, mut healthy_since) = (0, span.start);
        for event in excuses {
            longest = longest.max(event.began_ns.saturating_sub(healthy_since));
            // A message does not outlive the process at either end of it.
            let back = if event.action == Action::Kill { u64::MAX } else { event.ended_ns };
            healthy_since = healthy_since.max(back);
        }
        longest.max(span.end.saturating_sub(healthy_since))
    }
}

/// The longest that an unfinished message between two running, connected hosts got no new byte.
pub fn longest_stall_ms(
    topology: &Topology,
    events: &[Event],
    stalls: impl IntoIterator<Item = Stall>,
) -> f64 {
    let outages = Outages::new(topology, events);
    let longest_ns = stalls.into_iter().map(|stall| stall.unexcused_ns(&outages)).max();
    longest_ns.unwrap_or(0) as f64 / MS as f64
}
