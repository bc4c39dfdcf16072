//! The requests that reach a channel as pages: their chunks, their credit and their repair (rules E6 and E7).
//!
//! What must stay true: a request is the bulk lane's or is a page, and never both. One that has been handed over stays there.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::{Context, Inbound};
use crate::express::page::{Arriving, MAX_LEASE_BYTES, NEAR, Repair};
use crate::express::server::long::{Carriage, Page};
use crate::express::server::room::Tally;
use crate::express::server::served::{Asked, Served, Way};
use crate::express::server::work::BundleId;
use crate::handoff::Leg;
use crate::units::{Priority, Seq, Time};
use crate::wire::Dropped;
use crate::wire::bulk::Layout;
use crate::wire::bundle::{Echo, Frame, Mask, Place, Says};
use crate::wire::fields::{Gap, Stamp};

impl Inbound {
    /// Takes the `head` of a request that its caller offers as a page, and of which so many `leased` bytes follow. `None` if it has
    /// to take the bulk lane.
    pub(super) fn take_page(
        &self,
        (first, deadline): (Seq, Time),
        (head, layout): (Bytes, Layout),
        leased: usize,
        cx: &mut Context<'_>,
    ) -> Option<Box<Page>> {
        let (id, length, tally) = (BundleId { channel: self.channel.id, first }, layout.length, self.tally());
        let fits = length <= cx.config.max_page_bytes()
            && leased <= MAX_LEASE_BYTES
            && cx.room.may_accept(Tally { bytes: tally.bytes + length, ..tally });
        (fits && (leased >= length || cx.takes_pages())).then_some(())?;
        if leased > 0 {
            cx.credit.on_asked(cx.now, id);
        }
        if leased < length {
            cx.credit.want(cx.now, id, (deadline, length - leased));
        }
        let arriving = Arriving::new(length, None, (leased, cx.now));
        Some(Page { arriving, head, layout, has_lapsed: false }.into())
    }

    /// Takes a chunk of a request, which has `waited` in the socket. The last that a grant has asked for has an `echo`.
    pub(super) fn take_chunk(
        &mut self,
        first: Seq,
        (place, echo): (Place, Option<Echo>),
        (data, waited): (&[u8], Duration),
        cx: &mut Context<'_>,
    ) -> Result<(), Dropped> {
        if let Some(Echo { stamp, waited: there, held, .. }) = echo {
            let asked_at = stamp.before(cx.now);
            let elsewhere = waited + there + held + self.channel.path_round_trip();
            cx.intake.rest(cx.credit.window.on_delay(
                cx.now,
                asked_at,
                (cx.now - asked_at).saturating_sub(elsewhere),
            ));
        }
        self.has_lapsed = false;
        let whole = self.change(first, cx, |served, way| {
            // The lease of a head that was lost has gone with it.
            let page =
                served.in_bulk.page().filter(|page| place.offset + data.len() <= page.arriving.granted())?;
            let owed = page.arriving.owed();
            if let Err(dropped) = page.arriving.add(place, data, &mut *way.cx.credit.memory) {
                return Some(Err(dropped));
            }
            way.cx.counters.page_bytes_received += (owed - page.arriving.owed()) as u64;
            page.arriving.is_whole().then(|| served.in_bulk.take_page(Carriage::Bulk))?.map(Ok)
        });
        if let Some(page) = whole.flatten().transpose()? {
            cx.counters.pages_received += 1;
            self.channel.flows.get().inspect(|flows| flows.on_full_chunk(cx.now));
            // A verdict on its announcement would cross its start.
            cx.work
                .announced
                .retain(|announced| announced.id != BundleId { channel: self.channel.id, first });
            self.finish_push(first, page.arriving.finish(), cx);
        }
        Ok(())
    }

    /// Gives a page what the window allows while so many bytes are `owed`, or with `None` hands it over. Returns whether it wants no more.
    pub fn grant_page(&mut self, first: Seq, owed: Option<usize>, cx: &mut Context<'_>) -> bool {
        // A dead caller would hold up all others, once for each of its pages. Amid a crowd it is only late.
        let owed = owed.filter(|_| !self.has_lapsed || cx.crowd.is_limited(cx.now));
        let is_sated = self.change(first, cx, |served, way| {
            let (page, now) = (served.in_bulk.page()?, way.cx.now);
            let Some(owed) = owed else {
                served.hand_over(way);
                return None;
            };
            let bytes = way.cx.credit.window.allow(owed, page.arriving.wanted());
            if bytes > 0 {
                way.cx.counters.grants_sent += 1;
                page.has_lapsed = false;
                grant(first, [page.arriving.grant(now, bytes)], way);
            }
            Some(page.arriving.wanted() == 0)
        });
        is_sated.flatten().unwrap_or(true)
    }

    /// Takes back what is left of the credit that a page was given `at` that time, unless it has had more since.
    pub fn lapse(&mut self, first: Seq, at: Time, cx: &mut Context<'_>) {
        let has_lapsed = self.change(first, cx, |served, _| {
            let page = served.in_bulk.page().filter(|page| page.arriving.granted_at() == at)?;
            page.has_lapsed = page.arriving.owed() > 0;
            Some(page.has_lapsed)
        });
        self.has_lapsed |= has_lapsed == Some(Some(true));
    }

    /// Takes a probe of a bundle. Its caller has sent all that it was asked for well before that, so the rest is lost.
    #[cold]
    pub(super) fn repair_page(&mut self, first: Seq, asked: Asked, cx: &mut Context<'_>) {
        self.change(first, cx, |served, way| {
            if served.in_bulk.push.as_ref().is_some_and(|push| matches!(push.carriage, Carriage::HandedOver))
            {
                fetch(first, way);
            }
            let (page, now) = (served.in_bulk.page()?, way.cx.now);
            let granted_at = page.arriving.granted_at();
            match page.arriving.repair(now, asked.read_at - asked.waited - NEAR) {
                Repair::Needless => return None,
                Repair::Holes(holes) => {
                    way.cx.counters.pages_repaired += 1;
                    page.has_lapsed = false;
                    grant(first, holes, way);
                }
                Repair::GiveUp => served.hand_over(way),
            }
            way.cx.intake.rest(way.cx.credit.window.on_loss(now, granted_at));
            Some(())
        });
    }
}

impl Served {
    /// Has the bulk lane fetch all of its request, if that is a page.
    fn hand_over(&mut self, way: &mut Way<'_, '_>) {
        if let Some(page) = self.in_bulk.take_page(Carriage::HandedOver) {
            let message = way.channel.describe(self.first, Leg::Request, page.layout, self.deadline);
            way.cx.work.orders.receive(message, &page.head, None);
            fetch(self.first, way);
        }
    }

    /// Follows the answer to a long request by a lease, if its caller's next may be a page.
    #[cold]
    pub(super) fn offer_pages(&self, way: &mut Way<'_, '_>) {
        let Way { channel, cx } = way;
        let has_bulk_lane = channel.flows.get().is_some_and(|flows| flows.has_had_chunks());
        if has_bulk_lane && channel.path_round_trip() < NEAR && cx.takes_pages() {
            let lease = Frame::apart(Says::Lease(cx.credit.lease(cx.now, channel.id)));
            cx.outbox.reply(channel, |outbox| outbox.say(channel.id, Priority::TOP, lease));
        }
    }
}

impl Context<'_> {
    fn takes_pages(&self) -> bool {
        self.intake.is_open(self.now, self.crowd.is_limited(self.now))
    }
}

/// Asks for these `ranges` of a request.
fn grant(first: Seq, ranges: impl IntoIterator<Item = Range<usize>>, way: &mut Way<'_, '_>) {
    way.cx.credit.on_asked(way.cx.now, BundleId { channel: way.channel.id, first });
    for Range { start: from, end: to } in ranges {
        say(first, Says::Grant { stamp: Stamp::of(way.cx.now), from, to }, way);
    }
}

/// Tells the caller to give a request to its bulk lane.
pub(super) fn fetch(first: Seq, way: &mut Way<'_, '_>) {
    say(first, Says::Fetch(Stamp::of(way.cx.now), Gap::ALL), way);
}

fn say(first: Seq, says: Says, Way { channel, cx }: &mut Way<'_, '_>) {
    cx.outbox.reply(channel, |outbox| {
        outbox.say(channel.id, Priority::TOP, Frame { first, mask: Mask::of(0), says })
    });
}
