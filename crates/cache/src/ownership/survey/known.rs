//! What a client knows of one server, and what one server could tell another.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use crate::ownership::messages::{MAX_VIEWS, News, Record, Status, Term};
use crate::ownership::view::Seat;
use crate::ownership::{HANDOVER, Member, Run, Stamp, View};

#[derive(Clone)]
pub(super) struct Known {
    pub status: Status,
    /// When that came, by the client's clock.
    pub heard_at: Duration,
    pub record: Record,
    /// The client's pass in which it was first found in a view.
    pub seated_in: Option<u64>,
    /// The last pass in which it answered.
    pub answered_in: u64,
    /// It lacked some news in that pass.
    pub is_behind: bool,
    pub distrust: Distrust,
    /// The start of the client's vigil, and the lowest floor of this server's spells in it. The client needs no other's word for that time.
    pub attested: Option<(Duration, Stamp)>,
}

/// News that a client may not deliver, it takes upon itself: it wants no value that was stored before, until another has delivered it.
#[derive(Clone, Default)]
pub(super) struct Distrust {
    pub heard: BTreeMap<Run, Term>,
    /// Until then, clients that have yet to hear the news may store more.
    pub rises_until: Option<Duration>,
    pub floor: Stamp,
}

impl Known {
    pub fn new(status: Status) -> Self {
        let (record, seated_in, answered_in, is_behind, distrust) = Default::default();
        Self {
            status,
            record,
            seated_in,
            answered_in,
            is_behind,
            distrust,
            attested: None,
            heard_at: Duration::ZERO,
        }
    }

    pub fn run(&self) -> Run {
        self.status.version.run
    }

    pub fn term(&self) -> Term {
        self.status.version.term
    }

    pub fn view(&self) -> Option<&View> {
        self.record.view()
    }

    /// Those that its view gives it, or spares it in.
    pub fn own_seats(&self) -> impl Iterator<Item = &Seat> {
        self.view().into_iter().flat_map(View::seated_or_spared).filter(|seat| seat.run() == Some(self.run()))
    }

    /// How long it has been in its view.
    pub fn age(&self) -> Option<Duration> {
        self.record.views.last().map(|&(_, entered_at)| self.status.now.saturating_sub(entered_at))
    }

    /// The views that it left less than a handover ago, with what remains of that. `None` stands for those that it has forgotten.
    pub fn views_just_left(&self) -> impl Iterator<Item = (Option<&View>, Duration)> {
        let views = &self.record.views;
        let has_forgotten = self.term() > views.len() as Term;
        let left = [None].into_iter().chain(views.iter().map(|(view, _)| Some(view)));
        left.zip(views)
            .skip(usize::from(!has_forgotten))
            .map(|(view, &(_, left_at))| {
                (view, HANDOVER.saturating_sub(self.status.now.saturating_sub(left_at)))
            })
            .filter(|(_, remaining)| !remaining.is_zero())
    }

    /// Who had the seat of `member` in `view`, which is one of its own, or else last had it before.
    pub fn last_holder(&self, view: &View, member: Member) -> Option<(Run, SocketAddr)> {
        let latest_first = self.record.views.iter().rev().map(|(view, _)| view);
        let earlier = latest_first.skip_while(|&it| !std::ptr::eq(it, view));
        earlier.map_while(|view| view.seat(member)).find_map(|seat| seat.holder)
    }

    /// Whether it has yet to hear of `other` as that is now.
    pub fn lags_behind(&self, other: &Self) -> bool {
        self.run() != other.run()
            && (self.heard_of(other) < other.term() || self.record.left_behind.contains(&other.run()))
    }

    /// The views in which `other` may have taken changes that this one has not heard of. `answers` says who can be asked.
    pub fn news_from(&self, other: &Self, clients_view: &View, answers: impl Fn(Run) -> bool) -> News {
        if !self.lags_behind(other) {
            return News::default();
        }
        let unheard = other.term().saturating_sub(self.heard_of(other));
        let is_back = answers(other.run()) && self.record.left_behind.contains(&other.run());
        let count = other.term().min(unheard + Term::from(is_back)) as usize;
        let seats = |view: &View, run| view.runs().any(|it| it == run);
        let theirs = || other.record.views.iter().rev().map(|(view, _)| view);
        let is_about_us = |view: &&View| {
            seats(view, self.run())
                || view.is_part_of(clients_view)
                || self.view().is_some_and(|it| view.is_part_of(it))
        };
        let ours = Vec::from_iter(theirs().filter(is_about_us).chain(self.view()).map(|view| view.lineage));
        let latest = |count| {
            theirs().take(count).filter(|&view| ours.contains(&view.lineage) && Some(view) != self.view())
        };
        let is_witness = |run| self.view().is_some_and(|view| seats(view, run));
        // A silent stranger in a new view may have entered later ones.
        let has_stranger = latest(unheard as usize).flat_map(|view| &view.seats).any(|seat| {
            let is_vacant =
                self.view().and_then(|view| view.seat(seat.member)).is_some_and(|it| it.holder.is_none());
            let has_returned = |run| is_vacant && self.record.heard.contains_key(&run);
            seat.run().is_some_and(|run| !answers(run) && !is_witness(run) && !has_returned(run))
        });
        // Another cache's views take no keys, but a witness that has been in one can no more vouch than one that has restarted.
        let is_needed =
            self.status.has_lapsed && is_witness(other.run()) || self.record.awaited.contains(&other.run());
        let has_strayed =
            is_needed && theirs().take(unheard as usize).any(|view| !ours.contains(&view.lineage));
        News {
            has_gaps: count > other.record.views.len() || has_stranger || has_strayed,
            views: latest(count).cloned().collect(),
        }
    }

    fn heard_of(&self, other: &Self) -> Term {
        self.record.heard.get(&other.run()).copied().unwrap_or(0)
    }
}

impl News {
    pub(super) fn is_empty(&self) -> bool {
        self.views.is_empty() && !self.has_gaps
    }

    pub(super) fn add(&mut self, more: Self) {
        for view in more.views {
            if !self.views.contains(&view) {
                self.views.push(view);
            }
        }
        if self.has_gaps || more.has_gaps || self.views.len() > MAX_VIEWS {
            *self = Self { views: Vec::new(), has_gaps: true };
        }
    }
}
