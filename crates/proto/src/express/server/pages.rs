//! The responses of one bundle that its server sends as pages (rules E2 and E3).

use std::ops::Range;
use std::time::Duration;

use smallvec::SmallVec;

use super::served::{Asked, Served, Way};
use crate::express::page::{Leaving, PROMPT};
use crate::payload::Payload;
use crate::units::{Seq, Time};
use crate::wire::bundle::Mask;

/// A bundle has this once its caller has offered to take pages.
#[derive(Default)]
pub struct Pages {
    /// So many bytes of each response may follow at once.
    credit: usize,
    /// The calls whose pages are kept.
    pub calls: Mask,
    kept: SmallVec<[Page; 2]>,
}

struct Page {
    index: usize,
    response: Leaving,
    /// How long its request waited for its handler, and for its answer.
    queued: Duration,
    served: Duration,
    asked_at: Time,
}

impl Pages {
    /// Takes out the response of the call at `index`, if that is a page, with how long its request was queued.
    pub fn take(&mut self, index: usize) -> Option<(Payload, Duration)> {
        let Page { response, queued, .. } =
            self.kept.swap_remove(self.kept.iter().position(|it| it.index == index)?);
        self.calls -= Mask::of(index);
        Some((response.message, queued))
    }

    /// The memory that it takes, beside the responses themselves.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.kept.capacity() * size_of::<Page>()
    }

    /// When bytes of these `calls` were last asked for.
    pub fn asked_at(&self, calls: Mask) -> Option<Time> {
        self.kept.iter().filter(|page| calls.has(page.index)).map(|page| page.asked_at).max()
    }
}

impl Page {
    fn send(
        &mut self,
        (first, asked): (Seq, Asked),
        bytes: Range<usize>,
        Way { channel, cx }: &mut Way<'_, '_>,
    ) {
        let echo = asked.echo(cx.now, self.queued, self.served);
        self.response.send((channel, first, self.index), (bytes, Some(echo)), (cx.outbox, cx.counters));
        self.asked_at = cx.now;
    }
}

impl Served {
    /// Takes a grant for these `bytes` of each response in `calls`. For calls that have yet to be answered, it is their credit.
    pub fn grant(&mut self, calls: Mask, bytes: Range<usize>, way: &mut Way<'_, '_>) {
        let pages = self.in_bulk.pages.get_or_insert_default();
        if !(calls & self.running).is_empty() && bytes.start == 0 {
            pages.credit = bytes.end;
        }
        for page in pages.kept.iter_mut().filter(|page| calls.has(page.index) && !bytes.is_empty()) {
            page.send((self.first, self.asked), bytes.clone(), way);
        }
    }

    /// Answers a running call by a page. Gives the `response` back if it has to take the bulk lane.
    pub fn respond_by_page(
        &mut self,
        (index, response, queued): (usize, Payload, Duration),
        way: &mut Way<'_, '_>,
    ) -> Option<Payload> {
        let Some(pages) = self.in_bulk.pages.as_mut().filter(|_| way.channel.is_validated()) else {
            return Some(response);
        };
        way.channel.prepare_for(response.len(), way.cx.config);
        let (served, asked_at) = (way.cx.now - self.accepted_at, way.cx.now);
        let mut page = match Leaving::new(response) {
            Ok(response) => Page { index, response, queued, served, asked_at },
            Err(response) => return Some(response),
        };
        page.send((self.first, self.asked), 0..if served <= PROMPT { pages.credit } else { 0 }, way);
        pages.kept.push(page);
        pages.calls |= Mask::of(index);
        self.in_bulk.sending |= Mask::of(index);
        self.running -= Mask::of(index);
        None
    }

    /// Has the bulk lane send those of these `calls` that are pages.
    pub fn give_up_pages(&mut self, calls: Mask, way: &mut Way<'_, '_>) {
        for index in calls.indexes() {
            if let Some((response, queued)) = self.in_bulk.pages.as_mut().and_then(|pages| pages.take(index))
            {
                self.send_in_bulk((index, response, queued), false, way);
            }
        }
    }
}
