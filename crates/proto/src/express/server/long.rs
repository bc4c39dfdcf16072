//! The long messages of one bundle at its server: a request that the bulk lane is fetching, and the responses that it is sending.
//!
//! What must stay true: whatever the bulk lane has been asked to do is finished or called off when the bundle is freed.

use bytes::Bytes;

use super::crowd::Ticket;
use super::pages::Pages;
use crate::express::channel::Channel;
use crate::express::outbox::orders::Orders;
use crate::express::page::{Arriving, Shard};
use crate::handoff::{Leg, Order};
use crate::units::{Method, Seq, Time};
use crate::wire::bulk::Layout;
use crate::wire::bundle::Mask;

/// Roughly what the bulk lane keeps for a message that is waiting its turn.
pub const IN_BULK_BYTES: usize = 4_096;

/// A long request that has been announced, and is not yet whole. It is the first call of its bundle.
pub struct Push {
    pub method: Method,
    pub one_way: bool,
    pub is_idempotent: bool,
    /// The latest that its caller has stated (rule D2).
    pub start_by: Time,
    pub _ticket: Ticket,
    pub _shard: Option<Shard>,
    /// `None` once the bulk lane has it.
    pub page: Option<Box<Page>>,
}

/// A request that its caller has offered as a page. If that has been given up, it waits to be announced for the bulk lane.
pub struct Page {
    pub arriving: Arriving,
    /// What the bulk lane would need to take it over.
    pub head: Bytes,
    pub layout: Layout,
    /// How often its caller has been told to give it to the bulk lane.
    pub fetches: u8,
    /// When its latest chunk came.
    pub heard_at: Time,
    /// It is among those that may need a repair.
    pub is_doubted: bool,
}

impl Push {
    /// The memory that it takes, and the bytes of it that count against the window for pages.
    #[inline]
    pub fn bytes(&self) -> (usize, usize) {
        match &self.page {
            Some(page) if page.arriving.granted() > 0 => {
                (IN_BULK_BYTES + page.arriving.length(), page.arriving.owed())
            }
            _ => (IN_BULK_BYTES, 0),
        }
    }
}

#[derive(Default)]
pub struct InBulk {
    pub push: Option<Box<Push>>,
    /// The calls whose responses are being sent, by the bulk lane or as pages.
    pub sending: Mask,
    pub pages: Option<Box<Pages>>,
    /// Its request had a page's length, and came so quickly that its caller's next may be one.
    pub earns_lease: bool,
}

impl InBulk {
    /// The call whose request is arriving, if any.
    pub fn arriving(&self) -> Mask {
        if self.push.is_some() { Mask::of(0) } else { Mask::NONE }
    }

    /// Its request, if that is arriving as a page.
    #[inline]
    pub fn page(&mut self) -> Option<&mut Page> {
        self.push.as_mut()?.page.as_deref_mut()
    }

    /// Calls off the messages of these `calls`, of the bundle that begins with `first`.
    #[inline]
    pub fn stop(&mut self, (first, calls): (Seq, Mask), channel: &Channel, orders: &mut Orders) {
        if self.push.take_if(|_| calls.has(0)).is_some_and(|push| push.page.is_none()) {
            orders.push(Order::StopReceiving(channel.message(first, Leg::Request)));
        }
        for index in (self.sending & calls).indexes() {
            if self.pages.as_mut().and_then(|pages| pages.take(index)).is_none() {
                orders.push(Order::StopSending(channel.message(Seq(first.0 + index as u64), Leg::Response)));
            }
        }
        self.sending -= calls;
    }
}
