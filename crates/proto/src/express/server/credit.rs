//! Which of the pages that are pushed to a serving shard gets credit next, and which caller may send some unasked (rules E6 and E7).

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use super::{BundleId, Server};
use crate::express::Read;
use crate::express::page::{
    BACKLOG_AFTER, DELAY_PER_BYTE, LAPSES_AFTER, LEASE_LASTS, MAX_LEASE_BYTES, Paging, REORDERED_BY, Window,
};
use crate::memory::{Heap, Memory};
use crate::units::{SessionId, Time};

pub struct Credit {
    pub window: Window,
    pub memory: Box<dyn Memory>,
    /// The pages that want credit. The first is the next. Some may have ended.
    waiting: BTreeSet<(Time, BundleId)>,
    /// The same by when they came. Some may no longer wait.
    entered: VecDeque<(Time, (Time, BundleId))>,
    /// The pages that have been given credit or fetched, and when.
    asked: VecDeque<(Time, BundleId)>,
    /// The pages that seem to have lost bytes, and since when. Those may only be late.
    doubted: VecDeque<(Time, BundleId)>,
    /// The channel that has pushed last, and until when a lease of its might still be used.
    pusher: (SessionId, Time),
    /// Until when any other's might.
    shared_until: Time,
}

impl Default for Credit {
    fn default() -> Self {
        let (window, waiting, entered, asked, doubted, shared_until) = Default::default();
        let (memory, pusher) = (Box::new(Heap), (SessionId(0), Time(0)));
        Self { window, memory, waiting, entered, asked, doubted, pusher, shared_until }
    }
}

impl Credit {
    /// Has a page with this `deadline` wait for so many `bytes`.
    pub fn want(&mut self, now: Time, id: BundleId, (deadline, bytes): (Time, usize)) {
        let place = (deadline + DELAY_PER_BYTE * bytes as u32, id);
        self.waiting.insert(place);
        self.entered.push_back((now, place));
    }

    /// Takes a page that has been given credit, or has been fetched.
    pub fn on_asked(&mut self, now: Time, id: BundleId) {
        self.asked.push_back((now, id));
    }

    /// Takes a page of which all that has been asked for should have come.
    pub fn doubt(&mut self, now: Time, id: BundleId) {
        self.doubted.push_back((now, id));
    }

    /// Takes a push by this `channel`, or its answer.
    pub fn on_push(&mut self, now: Time, channel: SessionId) {
        if self.pusher.0 != channel {
            self.shared_until = self.pusher.1;
        }
        self.pusher = (channel, now + LEASE_LASTS);
    }

    /// How many bytes the answer to a `channel`'s push leases. Only a shard's sole pusher gets any, or many could send at once.
    pub fn lease(&mut self, now: Time, channel: SessionId) -> usize {
        self.on_push(now, channel);
        let is_alone = now >= self.shared_until && self.waiting.is_empty();
        if is_alone { self.window.bytes().min(MAX_LEASE_BYTES) } else { 0 }
    }

    #[inline]
    pub fn poll_timeout(&self) -> Time {
        fn due<T>(queue: &VecDeque<(Time, T)>, after: Duration) -> Time {
            queue.front().map_or(Time::NEVER, |&(at, _)| at + after)
        }
        due(&self.asked, LAPSES_AFTER)
            .min(due(&self.entered, BACKLOG_AFTER))
            .min(due(&self.doubted, REORDERED_BY))
    }

    #[inline]
    pub fn is_idle(&self) -> bool {
        self.entered.is_empty() && self.waiting.is_empty() && self.asked.is_empty() && self.doubted.is_empty()
    }
}

impl Server {
    /// Has pages arrive in `memory`, and tells how many bytes the shard's socket holds.
    pub fn receive_pages_in(&mut self, memory: Box<dyn Memory>, socket_bytes: usize) {
        self.credit.memory = memory;
        self.credit.window.fit(socket_bytes);
    }

    /// What it expects of pages.
    #[inline]
    pub fn paging(&self) -> Paging {
        if self.account.tally().owed_bytes > 0 { Paging::Due } else { Paging::Idle }
    }

    /// Repairs the pages that have lost bytes, and gives up those whose credit has lapsed. Their chunks may only lie in the socket,
    /// unless that has been `read`.
    fn review_credit(&mut self, now: Time, read: Read) {
        while let Some((at, id)) =
            self.credit.doubted.pop_front_if(|(at, _)| read.fires(*at + REORDERED_BY).is_some())
        {
            self.with_inbound(now, id.channel, |inbound, cx| inbound.repair_page(id.first, at, cx));
        }
        while let Some(&(at, id)) = self.credit.asked.front() {
            let has_lapsed = read.fires(at + LAPSES_AFTER).is_some();
            if self.channels.get(&id.channel).is_some_and(|inbound| inbound.has_page(id.first))
                && self.with_inbound(now, id.channel, |inbound, cx| {
                    inbound.awaits(id.first, (at, has_lapsed), cx)
                }) == Some(true)
            {
                return;
            }
            self.credit.asked.pop_front();
        }
    }

    /// Gives the waiting pages what the window allows, or gives them up if the endpoint no longer takes pages.
    pub(super) fn give_credit(&mut self, now: Time, read: Read) {
        self.review_credit(now, read);
        let Credit { waiting, entered, .. } = &mut self.credit;
        while let Some((at, place)) =
            entered.pop_front_if(|(at, place)| now >= *at + BACKLOG_AFTER || !waiting.contains(place))
        {
            if waiting.contains(&place) {
                self.intake.on_wait(now, now - at);
            }
        }
        let (is_open, owed) = (self.intake.is_open(now, false), self.account.tally().owed_bytes);
        if self.credit.waiting.is_empty() || is_open && !self.credit.window.has_room(owed) {
            return;
        }
        if owed == 0 {
            self.credit.window.restart_if_idle(now);
        }
        while let Some(&(_, id)) = self.credit.waiting.first() {
            let owed = is_open.then(|| self.account.tally().owed_bytes);
            if self.with_inbound(now, id.channel, |inbound, cx| inbound.grant_page(id.first, owed, cx))
                == Some(false)
            {
                return;
            }
            self.credit.waiting.pop_first();
        }
    }
}
