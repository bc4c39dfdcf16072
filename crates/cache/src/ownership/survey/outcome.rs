//! The end of a round: what the client may do, and what it remembers.

use std::collections::BTreeMap;
use std::time::Duration;

use super::known::Distrust;
use super::{Known, Round, Survey, Tidings};
use crate::ownership::agreement::{Hold, Settling, Standing};
use crate::ownership::view::Seat;
use crate::ownership::{Agreement, HANDOVER, Permit, Run, Stamp, View};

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
        for listed in round.listed.iter().filter(|_| self.is_of_service) {
            let Some(known) = round.holder(listed).and_then(|(run, _)| self.known.get_mut(&run)) else {
                continue;
            };
            let since = self.vigil.has_had_its_keys_since(listed.member);
            let (floor, earlier) = (known.status.spell.floor, known.attested.filter(|it| it.0 == since));
            known.attested = Some((since.min(round.began), earlier.map_or(floor, |it| it.1.min(floor))));
        }
        let is_in_ours = |it: &Known| it.view() == Some(&round.view);
        if round.is_claiming || self.present().next().is_some() && self.present().all(is_in_ours) {
            self.claimed = Some(round.view.clone());
        }
        let matters = |address, known: &Known| {
            round.listed.iter().any(|it| it.addresses.contains(address))
                || known.view().is_some() && !is_in_ours(known)
                || round.view.spares(known.run())
        };
        let parties = round.answering.iter().filter(|(address, run)| matters(address, &self.known[run]));
        self.parties = parties.map(|(&address, &run)| (address, Some(run))).collect();
        let mut silent = Vec::from_iter(self.known.values().map(|it| (it.answered_in, it.run())));
        silent.retain(|&(pass, _)| pass != self.passes);
        silent.sort_unstable();
        for (_, run) in silent.into_iter().rev().skip(crate::ownership::bound(MAX_SILENT)) {
            self.known.remove(&run);
        }
        self.agreement(round, now)
    }

    fn agreement(&self, round: &Round, now: Duration) -> Agreement {
        let standings = round.listed.iter().filter_map(|listed| {
            let known = &self.known[&round.holder(listed)?.0];
            let is_foreign = known.view().is_some_and(|view| !self.is_kin(round, view));
            let floor = if is_foreign { known.status.stamp } else { known.distrust.floor };
            let settles_at = self.is_of_service.then(|| self.vigil.since(listed.member) + HANDOVER);
            Some(Standing {
                member: listed.member,
                permit: permit(known, floor),
                attested_since: known.attested.map(|(_, since)| since).unwrap_or_default(),
                settling: settles_at.filter(|&at| at > now).and_then(|until| settling(known, until)),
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
        let spared = round.answering.iter().filter(|(_, run)| views.iter().any(|view| view.spares(**run)));
        Agreement {
            spared: spared
                .map(|(&address, run)| (address, permit(&self.known[run], Stamp::default())))
                .collect(),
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
        // Nobody reaches a run whose address another has taken.
        let is_silent = |(run, address)| !self.answers(run) && !round.answering.contains_key(&address);
        let is_absent = |teller: &Known, view: &View, seat: &Seat| match seat.holder {
            Some(holder) => is_silent(holder),
            // A vacant seat's keys are with whomever its name leads to, which may be another server for another client.
            None => {
                let filled =
                    round.listed.iter().find(|it| it.member == seat.member && round.holder(it).is_some());
                filled.is_none_or(|it| {
                    it.is_replaceable && teller.last_holder(view, seat.member).is_none_or(is_silent)
                })
            }
        };
        let mut left: Vec<(Option<&View>, Duration, &Known)> = Vec::new();
        for teller in self.present() {
            for (view, remaining) in teller.views_just_left() {
                match left.iter_mut().find(|(other, ..)| *other == view) {
                    Some(known) if teller.term() > known.2.term() => {
                        *known = (view, remaining.max(known.1), teller)
                    }
                    Some((_, longest, _)) => *longest = remaining.max(*longest),
                    None => left.push((view, remaining, teller)),
                }
            }
        }
        let holds = left.into_iter().map(|(view, remaining, teller)| Hold {
            until: now + remaining,
            absent: view.map(|view| {
                (
                    view.clone(),
                    view.seated_or_spared().filter(|seat| is_absent(teller, view, seat)).copied().collect(),
                )
            }),
        });
        holds.filter(|hold| hold.absent.as_ref().is_none_or(|(_, seats)| !seats.is_empty())).collect()
    }
}

fn permit(server: &Known, floor: Stamp) -> Permit {
    Permit { run: server.run(), checked_at: server.status.stamp, floor }
}

/// Rule 6, for a client whose own vigil will have lasted a handover only at `until`.
fn settling(server: &Known, until: Duration) -> Option<Settling> {
    let (settled_in, views) = (server.status.spell.settled_in, &server.record.views);
    let count = server.term().saturating_sub(settled_in) as usize + 1;
    let since_then = views.len().checked_sub(count).filter(|_| settled_in > 0).map(|first| &views[first..]);
    since_then.is_none_or(|views| views.len() > 1).then(|| Settling {
        until,
        views: since_then.map(|views| views.iter().map(|(view, _)| view.clone()).collect()),
    })
}
