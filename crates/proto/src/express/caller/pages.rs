//! The responses that reach a calling shard (a partition) as pages: their chunks, further credit and repair (rules E2 and E3).
//!
//! For example, a request leaves with a grant for 64 KB. The first chunk calls `begin_page`, `take_chunk` copies each chunk into
//! place, and `finish_page` ends the call. If the page is longer than its grant, `grant_pages` asks for the rest.
//!
//! A call whose page has begun counts as *receiving*, as one does whose response is in the bulk lane. So whatever ends the call also
//! frees its page.

use std::ops::Range;
use std::time::Duration;

use super::Caller;
use super::bundle::{Bundle, BundleKey, PeerKey, Stage};
use super::samples::Heard;
use crate::express::outbox::Outbox;
use crate::express::page::{Arriving, MAX_PAGE_BYTES, PROMPT, Repair};
use crate::has_outlived_its_call;
use crate::path::Path;
use crate::units::{Priority, Seq, SessionId, Time};
use crate::wire::Dropped;
use crate::wire::bundle::{Echo, Frame, Mask, Place, Says};
use crate::wire::fields::{Gap, Stamp};

impl<T> Caller<T> {
    /// Stores a chunk of the page that answers one `call`. The last chunk of each grant has an `echo` of that grant's timestamp.
    pub(super) fn take_chunk(
        &mut self,
        (now, arrived_at): (Time, Time),
        (peer, path): (PeerKey, Path),
        (first, call): (Seq, Mask),
        (place, echo, data): (Place, Option<Echo>, &[u8]),
    ) -> Result<(), Dropped> {
        let index = call.indexes().next().filter(|_| call.len() == 1).ok_or(Dropped::Malformed)?;
        let Some(link) = &self.peers.all[peer].link else { return Ok(()) };
        // A chunk with data samples the path's delay, even if its call has ended. An empty chunk does not.
        if let Some(echo) = echo.filter(|_| !data.is_empty()) {
            let asked_at = echo.stamp.before(now);
            let delay = (arrived_at - asked_at)
                .saturating_sub(echo.waited + echo.held + link.channel.path_round_trip());
            self.peers.directory.intake.rest(self.pulls.window.on_delay(now, asked_at, delay));
        }
        let Some(key) = link.find(first) else { return Ok(()) };
        if has_outlived_its_call(arrived_at, self.bundles[key].class.deadline) {
            return Ok(());
        }
        let has_page = self.bundles[key].long.as_mut().is_some_and(|long| long.claim.page(index).is_some());
        let is_first = !has_page && self.begin_page(now, key, (index, place.length), data.is_empty())?;
        let Some(Bundle { stage: Stage::Sent(flight), long: Some(long), .. }) = self.bundles.get_mut(key)
        else {
            return Ok(());
        };
        let Some(page) = long.claim.page(index) else { return Ok(()) };
        let owed = page.owed();
        page.add(place, data, &mut *self.pulls.memory)?;
        let (is_whole, is_owed, is_wanted, came) =
            (page.is_whole(), page.owed() > 0, page.wanted() > 0, owed - page.owed());
        self.pulls.on_arrival(&mut long.claim, came);
        self.counters.page_bytes_received += came as u64;
        flight.on_page(now, long.claim.is_owed());
        if let Some(echo) = echo {
            self.time_path((now, arrived_at), peer, call, (echo, Says::Chunk(place, None)));
            self.hear_of_page((now, arrived_at), (key, path), echo, if is_whole { call } else { Mask::NONE });
        }
        if is_whole {
            self.finish_page(now, key, index);
        } else if is_wanted && (is_first || echo.is_some()) {
            self.want_credit(now, key);
        } else if is_owed && place.offset + data.len() == place.length {
            // The probe's round trip gives a chunk that is only late the time to come.
            self.counters.probes_sent += 1;
            self.with_flight(now, key, |flight, sender| flight.probe(sender));
        }
        Ok(())
    }

    /// Sets up a page of this `length` when its first chunk arrives. That chunk `is_bare`, or empty, if the handler was too slow to
    /// use the request's credit (rule E2). Returns whether the page has begun.
    fn begin_page(
        &mut self,
        now: Time,
        key: BundleKey,
        (index, length): (usize, usize),
        is_bare: bool,
    ) -> Result<bool, Dropped> {
        let Bundle { long: Some(long), open, .. } = &self.bundles[key] else {
            return Err(Dropped::Malformed);
        };
        let (credit, granted_at) = long.claim.credit().ok_or(Dropped::Malformed)?;
        if !(1..=MAX_PAGE_BYTES).contains(&length) {
            return Err(Dropped::Malformed);
        }
        if !(*open - long.receiving()).has(index) {
            return Ok(false);
        }
        let Some(buffer) = self.begin_response(now, key, index, length) else { return Ok(false) };
        let mut page = Arriving::new(length, buffer, (if is_bare { 0 } else { credit }, granted_at));
        // The bulk lane keeps the endpoint's memory within its bound.
        if length > self.peers.config.max_page_bytes() {
            page.give_up();
        }
        if let Some(long) = &mut self.bundles[key].long {
            long.claim.pages.push((index, page));
        }
        self.recount_claim(key);
        Ok(true)
    }

    /// Samples the round trip from a grant's `echo`. If a page is now `whole`, the sample also goes to the gates and windows.
    fn hear_of_page(
        &mut self,
        (now, arrived_at): (Time, Time),
        (key, path): (BundleKey, Path),
        echo: Echo,
        whole: Mask,
    ) {
        let bundle = &mut self.bundles[key];
        let (Stage::Sent(flight), Some(link)) = (&bundle.stage, &mut self.peers.all[bundle.peer].link) else {
            return;
        };
        let asked_at = echo.stamp.before(now);
        link.pace.on_echo((asked_at, arrived_at), &echo);
        link.session.take_echo(now, (asked_at, arrived_at), &echo);
        (link.pulls.have_lapsed, link.pulls.are_slow) = (false, echo.served > PROMPT);
        bundle.timing.served = bundle.timing.served.max(echo.waited + echo.served);
        let heard = Heard { echo, waited: now - arrived_at, left_at: flight.left_at };
        let earning = flight.earning(asked_at, link.pace.lost_at);
        self.learn(now, key, (heard, path), earning);
        if !whole.is_empty() {
            self.sample_gates(now, key, heard, whole);
            self.sample_windows(now, key, 1, true);
        }
    }

    fn finish_page(&mut self, now: Time, key: BundleKey, index: usize) {
        let bundle = &mut self.bundles[key];
        let Some(long) = &mut bundle.long else { return };
        let Some(page) = long.claim.take_page(index) else { return };
        long.on_received(index);
        self.pulls.on_page(
            bundle
                .timing
                .left_at
                .map_or(Duration::ZERO, |at| (now - at).saturating_sub(bundle.timing.served)),
        );
        self.counters.pages_received += 1;
        bundle.end_call(index, Ok(page.finish()), &mut self.calls, &mut self.counters);
        self.on_long_response(now, key);
    }

    /// Gives a bundle's pages what the window allows. Returns whether they want no more.
    pub(super) fn grant_pages(&mut self, now: Time, key: BundleKey) -> bool {
        let Bundle { stage: Stage::Sent(flight), long: Some(long), peer, .. } = &mut self.bundles[key] else {
            return true;
        };
        let Some(link) = &self.peers.all[*peer].link else { return true };
        let (mut owed, mut has_granted, mut is_sated) = (self.pulls.owed(), false, true);
        for (index, page) in long.claim.pages.iter_mut().filter(|(_, page)| page.wanted() > 0) {
            let bytes = self.pulls.window.allow(owed, page.wanted());
            if bytes > 0 {
                let about = (link.channel.id, flight.first, Mask::of(*index));
                grant(now, about, (Priority::TOP, page.grant(now, bytes)), &mut self.outbox);
                (owed, has_granted) = (owed + bytes, true);
                self.counters.grants_sent += 1;
            }
            is_sated &= page.wanted() == 0;
        }
        if has_granted {
            flight.on_page(now, true);
            self.on_granted(now, key);
            self.set_timer(now, key);
        }
        is_sated
    }

    /// Has the bulk lane bring those of a bundle's pages that still want credit.
    pub(super) fn give_up_pages(&mut self, now: Time, key: BundleKey) {
        let Bundle { stage: Stage::Sent(flight), long: Some(long), peer, .. } = &mut self.bundles[key] else {
            return;
        };
        let Some(link) = &self.peers.all[*peer].link else { return };
        let wanting = long.claim.pages.iter_mut().filter(|(_, page)| page.wanted() > 0);
        let mask = Mask::from_iter(wanting.map(|(index, page)| {
            page.give_up();
            *index
        }));
        if !mask.is_empty() {
            let fetch = Frame { first: flight.first, mask, says: Says::Fetch(Stamp::of(now), Gap::ALL) };
            self.outbox.say(link.channel.id, Priority::TOP, fetch);
            flight.on_page(now, true);
            self.recount_claim(key);
            self.set_timer(now, key);
        }
    }

    /// Takes the calls that are `answered`, by a status which has followed all that was asked for by `asked_at`. Repairs their pages,
    /// and returns the calls whose answers are to be fetched, and whether bytes of any page are due.
    #[cold]
    pub(super) fn repair_pages(
        &mut self,
        now: Time,
        key: BundleKey,
        asked_at: Time,
        answered: Mask,
    ) -> (Mask, bool) {
        let Bundle { stage: Stage::Sent(flight), long: Some(long), peer, open, .. } = &mut self.bundles[key]
        else {
            return (answered, false);
        };
        let (Some(link), Some((credit, granted_at))) = (&self.peers.all[*peer].link, long.claim.credit())
        else {
            return (answered, false);
        };
        let (mut lacking, mut has_granted) = (answered, false);
        let mut has_lost = credit > 0 && !((answered & *open) - long.receiving()).is_empty();
        for (index, page) in long.claim.pages.iter_mut().filter(|(index, _)| answered.has(*index)) {
            let (call, was_owed) = (Mask::of(*index), page.owed() > 0);
            match page.repair(now, asked_at) {
                Repair::Needless => lacking -= call,
                Repair::Holes(holes) => {
                    let about = (link.channel.id, flight.first, call);
                    holes
                        .into_iter()
                        .for_each(|hole| grant(now, about, (Priority::TOP, hole), &mut self.outbox));
                    (lacking, has_lost, has_granted) = (lacking - call, true, true);
                    self.counters.pages_repaired += 1;
                }
                Repair::GiveUp => has_lost |= was_owed,
            }
        }
        let is_owed = long.claim.pages.iter().any(|(_, page)| page.owed() > 0);
        if has_lost {
            self.peers.directory.intake.rest(self.pulls.window.on_loss(now, granted_at));
        }
        if has_granted {
            self.on_granted(now, key)
        } else {
            self.recount_claim(key)
        }
        self.want_credit(now, key);
        (lacking, is_owed)
    }
}

/// Asks for these `bytes` of each page in a channel's bundle and mask.
pub fn grant(
    now: Time,
    (channel, first, mask): (SessionId, Seq, Mask),
    (priority, bytes): (Priority, Range<usize>),
    outbox: &mut Outbox,
) {
    let says = Says::Grant { stamp: Stamp::of(now), from: bytes.start, to: bytes.end };
    outbox.say(channel, priority, Frame { first, mask, says });
}
