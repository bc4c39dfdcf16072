//! The end of a round: what the client may do, and what it remembers.

use std::collections::BTreeMap;
use std::time::Duration;

use super::known::Distrust;
use super::{Known, Round, Survey, Tidings};
use crate::ownership::agreement::{Hold, Standing};
use crate::ownership::view::Seat;
use crate::ownership::{Agreement, HANDOVER, Permit, Run};

/// How many servers are remembered that no longer answer.
const MAX_SILENT: usize = 64;

impl Survey {
    pub(super) fn conclude(
        &mut self,
        round: &Round,
        tidings: BTreeMap<Run, Tidings>,
        now: Duration,
    ) -> Agreement {
        for (run, Tidings { news, tellers }) in tidings {
            let Some(Known { distrust, status, .. }) = self.known.get_mut(&run) else { continue };
            // News of the client's own view takes no key that it would ask this server for.
            if !news.has_gaps && news.views.iter().all(|view| *view == round.view) {
                *distrust = Distrust::default();
            } else if tellers.iter().any(|(run, term)| distrust.heard.get(run) != Some(term)) {
                (distrust.heard, distrust.rises_until) = (tellers, Some(now + HANDOVER));
            }
            if distrust.rises_until.is_some() {
                distrust.floor = status.stamp;
            }
            distrust.rises_until.take_if(|until| *until <= round.pass_began);
        }
        let is_in_ours = |it: &Known| it.view() == Some(&round.view);
        if round.is_claiming || self.present().next().is_some() && self.present().all(is_in_ours) {
            self.claimed = Some(round.view.clone());
        }
        let matters = |address, known: &Known| {
            round.listed.iter().any(|it| it.addresses.contains(address))
                || known.view().is_some() && !is_in_ours(known)
        };
        let parties = round.answering.iter().filter(|(address, run)| matters(address, &self.known[run]));
        self.parties = parties.map(|(&address, &run)| (address, Some(run))).collect();
        let mut silent = Vec::from_iter(self.known.values().map(|it| (it.answered_in, it.run())));
        silent.retain(|&(pass, _)| pass != self.passes);
        silent.sort_unstable();
        for (_, run) in silent.into_iter().rev().skip(MAX_SILENT) {
            self.known.remove(&run);
        }
        self.agreement(round, now)
    }

    fn agreement(&self, round: &Round, now: Duration) -> Agreement {
        let standings = round.listed.iter().filter_map(|listed| {
            let known = &self.known[&round.holder(listed)?.0];
            let is_foreign = known.view().is_some_and(|view| !self.is_kin(round, view));
            Some(Standing {
                member: listed.member,
                permit: Permit {
                    run: known.run(),
                    checked_at: known.status.stamp,
                    floor: if is_foreign { known.status.stamp } else { known.distrust.floor },
                },
                is_informed: known.view().is_some() && !known.is_behind,
                may_change: known.status.may_change,
            })
        });
        let mut views = vec![round.view.clone()];
        for view in self.present().filter_map(Known::view) {
            if !views.contains(view) {
                views.push(view.clone());
            }
        }
        let answers =
            |member| round.listed.iter().any(|it| it.member == member && round.holder(it).is_some());
        let has_unseated =
            views.iter().flat_map(|view| &view.seats).any(|it| it.holder.is_none() && answers(it.member));
        Agreement {
            asked_at: round.pass_began,
            standings: standings.collect(),
            views,
            holds: self.holds(round, now),
            claimable_at: self.time_to_claim(round).map(|wait| now + wait),
            is_unclaimed: has_unseated || self.claimed.as_ref() != Some(&round.view),
        }
    }

    /// Rule 5.
    fn holds(&self, round: &Round, now: Duration) -> Vec<Hold> {
        let is_absent = |seat: &&Seat| match seat.holder {
            // Nobody reaches a run whose address another has taken.
            Some((run, address)) => !self.answers(run) && !round.answering.contains_key(&address),
            None => !round.listed.iter().any(|it| it.member == seat.member && round.holder(it).is_some()),
        };
        let mut left = Vec::new();
        for (view, remaining) in self.present().flat_map(Known::views_just_left) {
            match left.iter_mut().find(|(other, _)| *other == view) {
                Some((_, longest)) => *longest = remaining.max(*longest),
                None => left.push((view, remaining)),
            }
        }
        let holds = left.into_iter().map(|(view, remaining)| Hold {
            until: now + remaining,
            absent: view.map(|view| (view.clone(), view.seats.iter().filter(is_absent).copied().collect())),
        });
        holds.filter(|hold| hold.absent.as_ref().is_none_or(|(_, seats)| !seats.is_empty())).collect()
    }
}
