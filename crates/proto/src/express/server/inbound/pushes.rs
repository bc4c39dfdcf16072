//! The requests that reach a channel as pages: their chunks, their credit and their repair (rules E6 and E7).
//!
//! What must stay true: a request is the bulk lane's or is a page, and never both. A page that has been given up never becomes
//! whole, and the bulk lane asks for it only once its caller has said that its own bulk lane has it.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::{Context, Inbound};
use crate::express::block::is_page;
use crate::express::page::{Arriving, BACKLOG_AFTER, MAX_LEASE_BYTES, NEAR, REORDERED_BY, Repair};
use crate::express::server::long::Page;
use crate::express::server::room::Tally;
use crate::express::server::served::{Served, Way};
use crate::express::server::work::BundleId;
use crate::handoff::Leg;
use crate::units::{Priority, Seq, Time};
use crate::wire::Dropped;
use crate::wire::bulk::Layout;
use crate::wire::bundle::{Echo, Frame, Mask, Place, Says};
use crate::wire::fields::{Gap, Stamp};

/// After so many fetches of one page, only its caller's probes draw more.
const MAX_FETCHES: u8 = 4;

impl Inbound {
    /// Takes the `head` of a request that its caller offers as a page, and of which so many `leased` bytes follow. The page is
    /// given up at once if it has to take the bulk lane.
    pub(super) fn take_page(
        &self,
        (first, deadline): (Seq, Time),
        (head, layout): (Bytes, Layout),
        leased: usize,
        cx: &mut Context<'_>,
    ) -> Box<Page> {
        let (id, length, tally) = (BundleId { channel: self.channel.id, first }, layout.length, self.tally());
        let fits = length <= cx.config.max_page_bytes()
            && leased <= MAX_LEASE_BYTES
            && cx.room.may_accept(Tally { bytes: tally.bytes + length, ..tally });
        let is_taken = fits && (leased >= length || cx.takes_pages());
        let mut arriving = Arriving::new(length, None, (if is_taken { leased } else { 0 }, cx.now));
        if !is_taken {
            arriving.give_up();
        }
        if arriving.owed() > 0 {
            cx.credit.on_asked(cx.now, id);
        }
        if arriving.wanted() > 0 {
            cx.credit.want(cx.now, id, (deadline, arriving.wanted()));
        }
        Page { arriving, head, layout, fetches: 0, heard_at: cx.now, is_doubted: false }.into()
    }

    /// Whether a bundle's request is a page that has yet to come.
    pub fn has_page(&self, first: Seq) -> bool {
        self.bundles
            .get(first)
            .and_then(|served| served.in_bulk.push.as_ref())
            .is_some_and(|it| it.page.is_some())
    }

    /// Takes a copy of the start of a `block` that has been recorded. If that announces a page anew as an ordinary long request,
    /// has the bulk lane fetch all of it.
    pub(super) fn hand_over_page(&mut self, first: Seq, block: &[u8], cx: &mut Context<'_>) {
        if is_page(block) || !self.has_page(first) {
            return;
        }
        self.change(first, cx, |served, way| {
            let page = served.in_bulk.push.as_mut()?.page.take()?;
            let message = way.channel.describe(first, Leg::Request, page.layout, served.deadline);
            way.cx.work.orders.receive(message, &page.head, None);
            Some(())
        });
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
            self.echoed_grant = self.echoed_grant.max(asked_at);
            let elsewhere = waited + there + held + self.channel.path_round_trip();
            cx.intake.rest(cx.credit.window.on_delay(
                cx.now,
                asked_at,
                (cx.now - asked_at).saturating_sub(elsewhere),
            ));
        }
        let whole = self.change(first, cx, |served, way| {
            // The lease of a head that was lost has gone with it.
            let page =
                served.in_bulk.page().filter(|page| place.offset + data.len() <= page.arriving.granted())?;
            let owed = page.arriving.owed();
            if let Err(dropped) = page.arriving.add(place, data, &mut *way.cx.credit.memory) {
                return Some(Err(dropped));
            }
            way.cx.counters.page_bytes_received += (owed - page.arriving.owed()) as u64;
            page.heard_at = way.cx.now;
            let ends_repair =
                echo.is_some_and(|echo| echo.stamp.before(way.cx.now) >= page.arriving.granted_at());
            if place.offset + data.len() == place.length || ends_repair && page.arriving.wanted() == 0 {
                page.doubt(first, way);
            }
            page.arriving.is_whole().then(|| served.in_bulk.push.as_mut()?.page.take())?.map(Ok)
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

    /// Gives a page what the window allows while so many bytes are `owed`, or with `None` gives it up. Returns whether it wants no more.
    pub fn grant_page(&mut self, first: Seq, owed: Option<usize>, cx: &mut Context<'_>) -> bool {
        let is_sated = self.change(first, cx, |served, way| {
            let (page, now) = (served.in_bulk.page().filter(|page| page.arriving.wanted() > 0)?, way.cx.now);
            let Some(owed) = owed else {
                page.arriving.give_up();
                served.fetch_if_given_up(way);
                return None;
            };
            let bytes = way.cx.credit.window.allow(owed, page.arriving.wanted());
            if bytes > 0 {
                way.cx.counters.grants_sent += 1;
                grant(first, [page.arriving.grant(now, bytes)], way);
            }
            Some(page.arriving.wanted() == 0)
        });
        is_sated.flatten().unwrap_or(true)
    }

    /// Whether to go on waiting for what was asked of a page `at` that time. If that `has_lapsed`, the page is given up.
    pub fn awaits(&mut self, first: Seq, (at, has_lapsed): (Time, bool), cx: &mut Context<'_>) -> bool {
        // As in RACK (RFC 8985), the answer to a later grant shows a loss.
        let was_passed = self.echoed_grant > at + REORDERED_BY;
        let awaits = self.change(first, cx, |served, way| {
            let page = served.in_bulk.page().filter(|page| page.fetches < MAX_FETCHES)?;
            if !page.arriving.is_given_up() {
                (page.arriving.granted_at() == at && page.arriving.owed() > 0).then_some(())?;
                if has_lapsed {
                    page.arriving.give_up();
                    // A dead or slow caller would hold up all others, once for each of its pages.
                    way.cx.intake.on_wait(way.cx.now, BACKLOG_AFTER);
                } else if was_passed && !page.is_doubted {
                    page.doubt(first, way);
                    return None;
                }
            }
            if has_lapsed {
                served.fetch_if_given_up(way);
            }
            Some(!has_lapsed)
        });
        awaits.flatten().unwrap_or(false)
    }

    /// Takes a probe of a page's bundle. Its caller has nothing more to send.
    #[cold]
    pub(super) fn hear_probe_of_page(&mut self, first: Seq, cx: &mut Context<'_>) {
        self.change(first, cx, |served, way| {
            served.in_bulk.page().into_iter().for_each(|page| page.doubt(first, way));
            served.fetch_if_given_up(way);
        });
    }

    /// Asks again for what a page has lacked `since` then, unless it has been granted more or is still arriving.
    #[cold]
    pub fn repair_page(&mut self, first: Seq, since: Time, cx: &mut Context<'_>) {
        self.change(first, cx, |served, way| {
            let (page, now) =
                (served.in_bulk.page().filter(|page| !page.arriving.is_given_up())?, way.cx.now);
            page.is_doubted = false;
            if page.heard_at > since {
                page.doubt(first, way);
                return None;
            }
            let granted_at = page.arriving.granted_at();
            match page.arriving.repair(now, since) {
                Repair::Needless => return None,
                Repair::Holes(holes) => {
                    way.cx.counters.pages_repaired += 1;
                    grant(first, holes, way);
                }
                Repair::GiveUp => served.fetch_if_given_up(way),
            }
            way.cx.intake.rest(way.cx.credit.window.on_loss(now, granted_at));
            Some(())
        });
    }
}

impl Page {
    /// Has it repaired soon, unless all that it has been granted comes meanwhile. It is the request of the bundle at `first`.
    fn doubt(&mut self, first: Seq, way: &mut Way<'_, '_>) {
        if self.arriving.owed() > 0 && !std::mem::replace(&mut self.is_doubted, true) {
            way.cx.credit.doubt(way.cx.now, BundleId { channel: way.channel.id, first });
        }
    }
}

impl Served {
    /// Tells its caller to give its request to the bulk lane, if that is a page which has been given up.
    pub(super) fn fetch_if_given_up(&mut self, way: &mut Way<'_, '_>) {
        let Some(page) = self.in_bulk.page().filter(|page| page.arriving.is_given_up()) else { return };
        page.fetches = page.fetches.saturating_add(1);
        if page.fetches < MAX_FETCHES {
            way.cx.credit.on_asked(way.cx.now, BundleId { channel: way.channel.id, first: self.first });
        }
        say(self.first, Says::Fetch(Stamp::of(way.cx.now), Gap::ALL), way);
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
        self.intake.is_open(self.now, false)
    }
}

/// Asks for these `ranges` of a request.
fn grant(first: Seq, ranges: impl IntoIterator<Item = Range<usize>>, way: &mut Way<'_, '_>) {
    way.cx.credit.on_asked(way.cx.now, BundleId { channel: way.channel.id, first });
    for Range { start: from, end: to } in ranges {
        say(first, Says::Grant { stamp: Stamp::of(way.cx.now), from, to }, way);
    }
}

fn say(first: Seq, says: Says, Way { channel, cx }: &mut Way<'_, '_>) {
    cx.outbox.reply(channel, |outbox| {
        outbox.say(channel.id, Priority::TOP, Frame { first, mask: Mask::of(0), says })
    });
}
