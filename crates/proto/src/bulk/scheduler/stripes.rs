//! Which stripe each run of grants goes to, and by which path (rule G10).
//!
//! Stripes share their message's place in line and its flow's window, so they take no more of a bottleneck than it would.
//! Each takes a path of its own while that answers, and the flow's otherwise.

use std::time::Duration;

use super::{ACTIVE_FLOWS, Scheduler};
use crate::flows::Flows;
use crate::path::Path;
use crate::units::{Chunk, Chunks, Priority, Rate, Stripe, Tag, Time};
use crate::wire::Transmit;
use crate::wire::bulk::Grant;

/// Half of what clouds allow one flow. Below this, neither a thread nor such a limit is the bottleneck.
const LEAST_GBPS: f64 = 2.5;
/// One thread and one flow fill a link that is known to be no faster than this.
const SLOW_LINK_GBPS: f64 = 10.0;
/// So many senders at once bring threads and flows enough.
const MANY_SENDERS: usize = 4;
/// Above this there is only a stripe for each thread, and at least so many, since a second path for each costs processor time.
/// A loss brings in the rest: a policer's burst passes for such a rate.
const FAST_GBPS: f64 = 25.0;
const LEAST_STRIPES: usize = 4;
/// A stripe has a run at least this often, or once a round trip. Nothing else overtakes the chunks that it has lost.
const LONGEST_REST: Duration = Duration::from_micros(500);
/// A path is bad if its stripe has had so many losses beyond twice those of the first, whose path it would share instead.
/// Congestion strikes all alike.
const LOSSES_OF_A_BAD_PATH: u32 = 3;
/// It must also have had a loss for every so many runs. A policer takes far fewer, and resting would only load the others.
const RUNS_A_LOSS: u32 = 8;

/// The stripes of one message.
#[derive(Debug, Default)]
pub(super) struct Stripes {
    /// When each was last chosen, and the path that it was given in place of the `settled` one.
    chosen: [(Time, Option<Path>); Stripe::COUNT],
    settled: Path,
    runs: [u32; Stripe::COUNT],
    losses: [u32; Stripe::COUNT],
}

impl Stripes {
    /// The path for a scheduled grant of a `stripe`, for which its flow has chosen `path`. The flow's trials stand.
    pub fn path(&self, stripe: Stripe, path: Path) -> Path {
        self.chosen[stripe.index()].1.filter(|_| path == self.settled).unwrap_or(path)
    }

    pub fn on_loss(&mut self, now: Time, stripe: Stripe, flows: &Flows) {
        self.losses[stripe.index()] += 1;
        let of_first = self.losses[Stripe::FIRST.index()];
        let least = (2 * of_first + LOSSES_OF_A_BAD_PATH).max(self.runs[stripe.index()] / RUNS_A_LOSS);
        let is_bad = self.losses[stripe.index()] >= least;
        if let Some(path) = self.chosen[stripe.index()].1.filter(|_| is_bad) {
            flows.rest(now, path);
        }
    }
}

impl Scheduler {
    /// Chooses the stripe for a message's next run. It goes by the least credit, its thread's and then its own, so a slow one gets less.
    pub(super) fn choose_stripe(&mut self, now: Time, tag: Tag) -> Option<()> {
        self.messages.get(&tag)?.stripes.as_ref()?;
        let (gains, threads) = (self.gains_by_stripes(), self.readers.len());
        // Threads that all have a flow gain nothing by sharing them. Each flow then only takes a path of its own.
        let is_wide = gains && (self.always_stripes || self.candidates.len() < threads.max(2));
        let is_fast = self.controller.estimate().rate > Some(Rate::from_gbps(FAST_GBPS));
        let message = self.messages.get_mut(&tag)?;
        let (flow, Stripes { chosen, settled, runs, losses }) =
            (self.flows.get_mut(&message.flow)?, message.stripes.as_deref_mut()?);
        let count =
            if is_fast && *losses == [0; Stripe::COUNT] { threads.max(LEAST_STRIPES) } else { Stripe::COUNT };
        if std::mem::replace(settled, flow.steering.settled()) != *settled {
            losses[Stripe::FIRST.index()] = 0;
        }
        let (credit, rested_by) =
            (message.board.in_flight_by_stripe(), now - flow.rtt.upper().max(LONGEST_REST));
        let stripe = Stripe::all().take(if is_wide { count } else { 1 }).min_by_key(|stripe| {
            let of_thread =
                Stripe::all().filter(|other| other.partition(tag, threads) == stripe.partition(tag, threads));
            let (of_thread, (at, _)) =
                (of_thread.map(|it| credit[it.index()]).sum::<usize>(), chosen[stripe.index()]);
            let own = credit[stripe.index()];
            (if at < rested_by && own > 0 { (0, 0) } else { (of_thread, own) }, at)
        })?;
        message.board.stripe = stripe;
        runs[stripe.index()] += 1;

        let index = if is_wide { stripe.index() } else { message.flow.1 };
        let (flows, own) = (&message.identity.flows, self.paths.beside(*settled, index).filter(|_| gains));
        let path = own.filter(|&path| flows.suits_stripes(now, path));
        if let Some(own) = own.filter(|&own| path.is_none() && flows.may_try(now, own)) {
            self.stripe_probes.push_back((tag, stripe, own));
        }
        if std::mem::replace(&mut chosen[stripe.index()], (now, path)).1 != path && credit[stripe.index()] > 0
        {
            flow.split_at = Some(now);
        }
        Some(())
    }

    /// Takes a message's probe timeout. A marker speaks only for its stripe, so each other that has credit gets a probe too.
    pub(super) fn probe_stripes(&mut self, now: Time, tag: Tag) -> Option<()> {
        let message = self.messages.get_mut(&tag)?;
        let (chosen, flow) = (&mut message.stripes.as_mut()?.chosen, self.flows.get_mut(&message.flow)?);
        let credit = message.board.in_flight_by_stripe();
        for stripe in Stripe::all().filter(|stripe| credit[stripe.index()] > 0) {
            self.stripe_probes.extend((stripe != Stripe::FIRST).then_some((
                tag,
                stripe,
                flow.steering.current(),
            )));
            if let Some(path) = chosen[stripe.index()].1.take() {
                message.identity.flows.on_silence(now, path);
                flow.split_at = Some(now);
            }
        }
        Some(())
    }

    pub(super) fn write_stripe_probe(&mut self, buffer: &mut [u8]) -> Option<Transmit> {
        loop {
            let (tag, stripe, path) = self.stripe_probes.pop_front()?;
            let Some(message) = self.messages.get_mut(&tag) else { continue };
            self.counters.packets_sent += 1;
            let (number, chunks) =
                (message.board.take_number().on(stripe), Chunks { first: Chunk(0), bits: 0 });
            return Some(message.write_grant(Grant::new(number, chunks, Priority::SCHEDULED, path), buffer));
        }
    }

    fn gains_by_stripes(&self) -> bool {
        let peers = || self.candidates.iter().take(ACTIVE_FLOWS).map(|best| self.messages[&best.tag].flow.0);
        let senders =
            peers().enumerate().filter(|&(at, peer)| peers().take(at).all(|earlier| earlier != peer));
        self.always_stripes
            || self.known_rate.is_none_or(|rate| rate > Rate::from_gbps(SLOW_LINK_GBPS))
                && self.controller.estimate().rate.is_some_and(|rate| rate > Rate::from_gbps(LEAST_GBPS))
                && senders.count() < MANY_SENDERS
    }
}
