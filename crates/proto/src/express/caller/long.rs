//! The long messages of a bundle at its caller, and the buffers that its calls have lent for their responses (rules M2, A3 and A4).
//!
//! A long request is the only call of its bundle, whose block is its head. Any call may get a long response, and stays open until
//! the bulk lane has fetched that.
//!
//! What must stay true: once a call has ended or been cancelled, neither lane keeps its request or its buffer beyond the orders of
//! that pass. [`Caller::settle_long`] sees to that, whatever ended the call.

use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;

use super::bundle::{Bundle, BundleKey, Stage};
use super::link::Link;
use super::pulls::Claim;
use super::pushes::Slot;
use super::{Caller, LOST};
use crate::bulk_address;
use crate::config::Config;
use crate::express::NewCall;
use crate::express::block::{Extent, long_request, page_request, put_request, requests};
use crate::express::caller::rto::Rto;
use crate::express::channel::Channel;
use crate::express::head::CHEAP_BYTES;
use crate::express::outbox::Outbox;
use crate::express::outbox::orders::{Orders, announce, layout};
use crate::express::page::{Leaving, MAX_LONE_PUSH_BYTES, MAX_PUSH_BYTES, PROMPT, Shard};
use crate::failure::{Failure, Fault, Refusal};
use crate::handoff::{Leg, MessageId, Order, PeersMessage, Report, ToBulk, ToExpress};
use crate::memory::Buffer;
use crate::payload::{Payload, WeakPayload};
use crate::units::{Method, Priority, Seq, Time};
use crate::wire::Dropped;
use crate::wire::bundle::{Frame, Mask, Says};

/// An unfinished request is withdrawn when one part in so many of its time is left. It can hardly succeed by then, and the
/// server's verdict lets it end "not executed" rather than in doubt (rule D1).
const LAST_CHANCE_PARTS: u32 = 128;
/// The same at a crowded server. Threads that lack cores would miss so brief a chance.
const CROWDED_LAST_CHANCE_PARTS: u32 = 16;

const INTERRUPTED: Failure = Failure::Executed(Fault::Interrupted);

/// What a bundle needs only if one of its calls has a long message or a buffer.
#[derive(Default)]
pub struct Long {
    push: Option<Push>,
    pub claim: Claim,
    /// The buffers that are still here, by their calls' indexes.
    into: SmallVec<[(usize, Box<dyn Buffer>); 1]>,
    /// The calls that were cancelled, and so have had their buffers back.
    withdrawn: Mask,
    /// The responses that are arriving and are too long to be pages, by their calls' indexes.
    shards: Vec<(usize, Shard)>,
    /// The calls whose responses are arriving, as pages or in the bulk lane, and that lane's name for the response of the bundle's first call.
    receiving: Option<(Mask, PeersMessage)>,
    /// The calls whose long responses have come whole, which their server is told in batches.
    received: Mask,
    /// Those of them that its channel has counted.
    counted: Mask,
    /// Those of them that their server has been told of.
    told: Mask,
}

struct Push {
    method: Method,
    one_way: bool,
    request: Request,
    /// An idempotent call's copy of its request, for a successor of the server that has had all of it (rule S6).
    spare: Option<Payload>,
    slot: Option<Slot>,
    /// Its server takes so long a message whole.
    is_whole: bool,
    /// Why this end has cancelled it, unless the application did.
    why: Option<Refusal>,
    /// The request has been let go of before its last chunk had left.
    is_cut_short: bool,
}

enum Request {
    Unsent(Payload),
    /// The bulk lane has it, by this name. A successor would need all of it again (rule S8).
    Sending(WeakPayload, PeersMessage),
    /// It is a page, which is kept until its call ends.
    Paging(Leaving, Extent),
    Gone,
}

impl Long {
    /// The calls whose responses are arriving.
    pub fn receiving(&self) -> Mask {
        self.receiving.map_or(Mask::NONE, |(calls, _)| calls)
    }

    /// Those of them that the bulk lane is fetching.
    fn in_bulk(&self) -> Mask {
        self.receiving() - self.claim.paging()
    }

    /// Takes a call whose response has come whole.
    pub fn on_received(&mut self, index: usize) {
        self.receiving.iter_mut().for_each(|(calls, _)| *calls -= Mask::of(index));
        self.received |= Mask::of(index);
    }

    /// Tells the server of the responses that have come, if it has not been told. The bundle's calls start at `first`.
    pub fn acknowledge(&mut self, (channel, first): (&Channel, Seq), outbox: &mut Outbox) {
        if std::mem::replace(&mut self.told, self.received) != self.received {
            let ack = Frame { first, mask: self.received, says: Says::Ack { end: first } };
            outbox.say(channel.id, Priority::TOP, ack);
        }
    }

    /// Has the next [`Self::acknowledge`] tell of all responses that have come.
    pub fn doubt_acknowledgement(&mut self) {
        self.told = Mask::NONE;
    }

    fn is_sending(&self) -> bool {
        self.push.as_ref().is_some_and(|push| push.request.is_sending())
    }

    /// The result of a call that the lane ends with `result`. A short response goes into the call's buffer, if it has one.
    #[cold]
    pub fn conclude(&mut self, index: usize, result: Result<Bytes, Failure>) -> Result<Bytes, Failure> {
        match result {
            Ok(response) => Ok(match self.take_buffer(index, response.len())? {
                Some(mut buffer) => {
                    buffer.write(0, &response);
                    buffer.finish(response.len())
                }
                None => response,
            }),
            Err(Failure::NotExecuted(Refusal::Cancelled)) => {
                let why = self.push.as_mut().and_then(|push| push.why.take());
                Err(Failure::NotExecuted(why.unwrap_or(Refusal::Cancelled)))
            }
            Err(failure) => Err(failure),
        }
    }

    /// Gives an unsent `call` its buffer back, and its request if that is long.
    pub fn give_back(&mut self, index: usize, call: &mut NewCall) {
        let at = self.into.iter().position(|&(other, _)| other == index);
        call.into = at.map(|at| self.into.swap_remove(at).1);
        // The push stays, so that its slot is given back.
        if let Some(Push { method, request, .. }) = &mut self.push
            && let Request::Unsent(body) = std::mem::replace(request, Request::Gone)
        {
            (call.method, call.body) = (*method, body);
        }
    }

    /// Where a response of so many bytes is to go.
    fn take_buffer(
        &mut self,
        index: usize,
        response_bytes: usize,
    ) -> Result<Option<Box<dyn Buffer>>, Failure> {
        let at = self.into.iter().position(|&(other, _)| other == index);
        match at.map(|at| self.into.swap_remove(at).1) {
            _ if self.withdrawn.has(index) => Err(INTERRUPTED),
            Some(buffer) if buffer.capacity() < response_bytes => {
                Err(Failure::Executed(Fault::BufferTooSmall {
                    response_bytes,
                    buffer_bytes: buffer.capacity(),
                }))
            }
            buffer => Ok(buffer),
        }
    }

    /// If the bundle is a long request's, sets that going as the call `seq`, and returns the block to send. It is a page if its server
    /// takes those, and has then `leased` so many bytes.
    #[cold]
    pub fn depart(
        &mut self,
        (channel, config): (&Channel, &Config),
        (seq, deadline, is_lone): (Seq, Time, bool),
        leased: Option<usize>,
        orders: &mut Orders,
    ) -> Option<Bytes> {
        let push = self.push.as_mut()?;
        let Request::Unsent(message) = std::mem::replace(&mut push.request, Request::Gone) else {
            return None;
        };
        if channel.theirs.head_bytes(message.len()) == message.len() {
            push.is_whole = true;
            let mut block = Default::default();
            put_request(&mut block, Some(push.method), (push.one_way, false), &message);
            return Some(block.freeze());
        }
        let (head, extent) = announce(channel, config, &message);
        let block = long_request(push.method, push.one_way, (&head, extent));
        let most_bytes = if is_lone { MAX_LONE_PUSH_BYTES } else { MAX_PUSH_BYTES };
        // Only a head that probes repeat can take a page to the bulk lane.
        let may_page = leased.is_some() && extent.length <= most_bytes && block.len() < CHEAP_BYTES / 2;
        match if may_page { Leaving::new(message) } else { Err(message) } {
            Ok(page) => {
                push.request = Request::Paging(page, extent);
                leased.map(|leased| page_request(block, leased.min(extent.length)))
            }
            Err(message) => {
                push.send_in_bulk(channel, (seq, deadline, is_lone), (message, extent), orders);
                Some(block)
            }
        }
    }

    /// Its request, if that is leaving as a page.
    pub fn page(&mut self) -> Option<&mut Leaving> {
        if let Request::Paging(page, _) = &mut self.push.as_mut()?.request { Some(page) } else { None }
    }

    /// Gives that page to the bulk lane, as the call `seq` with this `deadline`.
    pub fn hand_over(&mut self, channel: &Channel, (seq, deadline): (Seq, Time), orders: &mut Orders) {
        let Some(push) = &mut self.push else { return };
        match std::mem::replace(&mut push.request, Request::Gone) {
            Request::Paging(page, extent) => {
                push.send_in_bulk(channel, (seq, deadline, false), (page.message, extent), orders);
            }
            other => push.request = other,
        }
    }
}

impl Push {
    fn send_in_bulk(
        &mut self,
        channel: &Channel,
        (seq, deadline, is_lone): (Seq, Time, bool),
        (mut message, extent): (Payload, Extent),
        orders: &mut Orders,
    ) {
        self.request = Request::Sending(message.downgrade(), channel.message(seq, Leg::Request));
        orders.send(channel, (seq, Leg::Request), (deadline, is_lone), (message, extent));
    }
}

impl Request {
    /// Whether some of it has yet to leave.
    fn is_sending(&self) -> bool {
        match self {
            Self::Sending(..) => true,
            Self::Paging(page, _) => !page.has_sent_end(),
            Self::Unsent(_) | Self::Gone => false,
        }
    }
}

impl Bundle {
    /// Whether its request is long.
    #[inline]
    pub fn is_push(&self) -> bool {
        self.long.as_ref().is_some_and(|long| long.push.is_some())
    }

    /// Takes the request of the bundle's only call. No other call joins it.
    #[cold]
    pub fn hold_long_request(&mut self, call: &mut NewCall) {
        let spare = self.class.is_idempotent.then(|| call.body.clone());
        let (method, one_way, request) =
            (call.method, call.one_way, Request::Unsent(std::mem::take(&mut call.body)));
        self.long.get_or_insert_default().push = Some(Push {
            method,
            one_way,
            request,
            spare,
            slot: None,
            is_whole: false,
            why: None,
            is_cut_short: false,
        });
        self.stage = Stage::Returned(Bytes::new());
    }

    pub fn hold_slot(&mut self, slot: Slot) {
        if let Some(push) = self.long.as_mut().and_then(|long| long.push.as_mut()) {
            push.slot = Some(slot);
        }
    }

    /// Takes the buffer of the call that has joined last.
    #[cold]
    pub fn hold_buffer(&mut self, buffer: Box<dyn Buffer>) {
        let index = self.calls() - 1;
        self.long.get_or_insert_default().into.push((index, buffer));
    }

    /// When to withdraw its request, if that is still being sent.
    #[inline]
    pub fn last_chance(&self, link: &Link) -> Time {
        let parts = if link.is_crowded { CROWDED_LAST_CHANCE_PARTS } else { LAST_CHANCE_PARTS };
        match &self.long {
            Some(long) if long.is_sending() => self.class.deadline - self.class.timeout / parts,
            _ => Time::NEVER,
        }
    }
}

impl<T> Caller<T> {
    /// Takes out what the bulk lane is to do. It must get that in this sequence, and before the packets of the pass leave.
    pub fn orders(&mut self) -> impl ExactSizeIterator<Item = ToBulk> {
        self.orders.drain()
    }

    /// Takes the head of the long response of one `call`.
    #[cold]
    pub(super) fn take_head(
        &mut self,
        (now, served): (Time, Duration),
        key: BundleKey,
        call: Mask,
        (head, extent): (&[u8], Extent),
    ) -> Result<(), Dropped> {
        let bundle = &mut self.bundles[key];
        let (Stage::Sent(flight), Some(link)) = (&bundle.stage, &mut self.peers.all[bundle.peer].link) else {
            return Ok(());
        };
        let index = call.indexes().next().filter(|_| call.len() == 1).ok_or(Dropped::Malformed)?;
        let (seq, layout) = (Seq(flight.first.0 + index as u64), layout(&link.channel, head, extent)?);
        let message = link.channel.describe(seq, Leg::Response, layout, bundle.class.deadline);
        link.pulls.are_slow = served > PROMPT;
        bundle.timing.answered_at = None;
        let page = bundle.long.as_mut().and_then(|long| long.claim.page(index));
        if page.is_some_and(|page| page.length() != extent.length) {
            return Err(Dropped::Malformed);
        }
        let into = match bundle.long.as_mut().and_then(|long| long.claim.take_page(index)) {
            Some(page) => page.into_buffer(),
            None => match self.begin_response(now, key, index, extent.length) {
                Some(into) => into,
                None => return Ok(()),
            },
        };
        if let (Some(long), Some(shard)) =
            (&mut self.bundles[key].long, self.peers.directory.intake.begin(extent.length))
        {
            long.shards.push((index, shard));
        }
        self.orders.receive(message, head, into);
        self.free_if_ended(key, false);
        Ok(())
    }

    /// Counts the call at `index` as receiving a response of this `length`, and returns its buffer if it has one. `None` if the call
    /// has had to end.
    pub(super) fn begin_response(
        &mut self,
        now: Time,
        key: BundleKey,
        index: usize,
        length: usize,
    ) -> Option<Option<Box<dyn Buffer>>> {
        let (bundle, call) = (&mut self.bundles[key], Mask::of(index));
        let (Stage::Sent(flight), Some(link)) = (&bundle.stage, &self.peers.all[bundle.peer].link) else {
            return None;
        };
        if let Some(Ok((method, _, body))) = requests(&flight.block).nth(index) {
            self.peers.directory.expectations.on_long_response(now, method.opened(body), length);
        }
        let long = bundle.long.get_or_insert_default();
        long.receiving = Some((long.receiving() | call, link.channel.message(flight.first, Leg::Response)));
        let failure = match long.take_buffer(index, length) {
            Ok(into) if !bundle.cancelled.has(index) => {
                let left = (bundle.open - long.receiving()).len();
                self.hold_slots(key, |slots| slots.at_most(left as u32));
                return Some(into);
            }
            Ok(_) => INTERRUPTED,
            Err(failure) => failure,
        };
        self.fail(key, call, &failure);
        None
    }

    /// Takes a report from the bulk lane.
    pub fn handle_report(&mut self, now: Time, ToExpress { peer, id, report }: ToExpress) {
        let link = self.peers.of_channel(id.session).ok().and_then(|key| self.peers.all[key].link.as_deref());
        let found = link
            .filter(|link| link.channel.peer == peer)
            .and_then(|link| Some((link, link.find_call(id.seq, |key| self.bundles[key].calls())?)));
        let Some((link, (key, index))) = found else { return self.drop_report(report) };
        let bundle = &mut self.bundles[key];
        let (Some(long), Stage::Sent(flight)) = (&mut bundle.long, &mut bundle.stage) else {
            return self.drop_report(report);
        };
        let port = bulk_address(peer).port();
        if let (Leg::Request, Some(push)) = (id.leg, &mut long.push) {
            match report {
                Report::CutShort => push.is_cut_short = !bundle.cancelled.is_empty(),
                Report::Withdrawn { retry_after } => {
                    push.request = Request::Gone;
                    let is_blocked = !link.channel.has_chunks && is_blocked(link, now, flight.left_at);
                    let why = if is_blocked {
                        Refusal::Blocked { port }
                    } else {
                        Refusal::Overloaded { retry_after }
                    };
                    // The server may have had all of it. Only the server can say "not executed" (rule O4).
                    return self.withdraw(now, key, why);
                }
                _ => {
                    push.request = Request::Gone;
                    flight.on_request_sent(now);
                    let (peer, took) = (bundle.peer, now - flight.left_at);
                    self.on_push_sent(peer, took);
                    self.free_if_ended(key, false);
                    self.set_timer(now, key);
                }
            }
            return;
        }
        if !long.in_bulk().has(index) {
            return self.drop_report(report);
        }
        if let Report::Received(response) = &report {
            long.on_received(index);
            let is_crowded = link.channel.flows.get().is_some_and(|flows| flows.is_crowded());
            let took = (now - flight.left_at).saturating_sub(bundle.timing.served);
            self.pulls.on_response(now, took, is_crowded);
            self.peers.directory.intake.on_message(now, took, &link.channel);
            let would_lapse = !self.pulls.is_holding() && self.pulls.window.would_lapse(response.len(), took);
            self.peers.all[bundle.peer].link.iter_mut().for_each(|link| link.pulls.have_lapsed = would_lapse);
        }
        let result = match report {
            Report::Received(response) => Ok(response),
            Report::Blocked => Err(Fault::ResponseBlocked { port }),
            Report::TooLarge => Err(Fault::ResponseTooLarge),
            _ => Err(Fault::ResponseRefused),
        };
        bundle.end_call(index, result.map_err(Failure::Executed), &mut self.calls, &mut self.counters);
        self.on_long_response(now, key);
    }

    fn drop_report(&mut self, report: Report) {
        if let Report::Received(response) = report {
            self.orders.discard(response);
        }
    }

    /// Cancels a long request, which ends as `why` says if it did not run.
    pub(super) fn withdraw(&mut self, now: Time, key: BundleKey, why: Refusal) {
        let bundle = &mut self.bundles[key];
        if let Some(push) =
            bundle.long.as_mut().and_then(|long| long.push.as_mut()).filter(|_| bundle.cancelled.is_empty())
        {
            push.why = Some(why);
        }
        self.cancel_calls(now, key, Mask::of(0));
    }

    /// Ends those calls of a bundle at its deadline of which the bulk lane knows more than that they have timed out (rule O5).
    #[cold]
    pub(super) fn explain_deadline(&mut self, now: Time, key: BundleKey) {
        let bundle = &mut self.bundles[key];
        let (Some(long), Stage::Sent(flight), Some(link)) =
            (&bundle.long, &bundle.stage, &self.peers.all[bundle.peer].link)
        else {
            return;
        };
        // A poll's answer, the longest wait until the next poll, and that one's answer.
        let round_trip = link.channel.path_round_trip();
        let proof_lasts: Duration = 2 * round_trip + Rto::longest(round_trip);
        let is_answering = link.heard_at > flight.left_at.max(now - proof_lasts);
        let (calls, failure) = match &long.push {
            // A server that still answers would have given the same reason a round trip later.
            Some(push) if push.is_cut_short => (
                bundle.open,
                Failure::NotExecuted(if is_answering { Refusal::Cancelled } else { Refusal::Unreachable }),
            ),
            _ if is_answering && is_blocked(link, now, flight.left_at) => {
                let port = bulk_address(link.channel.peer).port();
                (long.in_bulk(), Failure::Executed(Fault::ResponseBlocked { port }))
            }
            _ => return,
        };
        bundle.fail(calls, &failure, &mut self.calls, &mut self.counters);
    }

    /// Brings the bulk lane into line with a bundle whose calls have ended, been cancelled or been taken back from a lost channel.
    /// Returns whether its server is to be told at once of the calls that have ended.
    #[cold]
    pub(super) fn settle_long(&mut self, key: BundleKey) -> bool {
        let bundle = &mut self.bundles[key];
        let Some(mut long) = bundle.long.take() else { return false };
        let has_returned = matches!(bundle.stage, Stage::Returned(_));
        // A call whose response has begun has run.
        bundle.fail(long.receiving() & bundle.cancelled, &INTERRUPTED, &mut self.calls, &mut self.counters);
        if has_returned {
            bundle.fail(long.receiving(), &LOST, &mut self.calls, &mut self.counters);
        }
        let is_wanted = (bundle.open - bundle.cancelled).has(0) && !long.receiving().has(0);
        if let Some(Push { request, spare, slot, is_whole, is_cut_short, .. }) = &mut long.push {
            *request = match std::mem::replace(request, Request::Gone) {
                Request::Unsent(message) if !is_wanted => {
                    self.orders.discard(message);
                    Request::Gone
                }
                Request::Sending(message, name) if !is_wanted || has_returned => {
                    let message = is_wanted.then(|| message.upgrade()).flatten();
                    self.orders.push(Order::StopSending(name));
                    message.map_or(Request::Gone, Request::Unsent)
                }
                Request::Paging(page, _) if !is_wanted => {
                    *is_cut_short = !page.has_sent_end() && !bundle.cancelled.is_empty();
                    Request::Gone
                }
                Request::Paging(page, _) if has_returned => Request::Unsent(page.message),
                request => request,
            };
            spare.take_if(|_| !is_wanted).into_iter().for_each(|spare| self.orders.discard(spare));
            if let (Request::Gone, Some(spare), true) = (&request, &spare, has_returned && !*is_whole) {
                *request = Request::Unsent(spare.clone());
            }
            if let Some(slot) =
                slot.take_if(|_| !matches!(request, Request::Unsent(_)) && !request.is_sending())
            {
                self.pushes.leave(slot, bundle.timing.left_at);
            }
            // A request that went whole is in the block.
            if has_returned && !*is_whole && matches!(request, Request::Gone) {
                let failure = Failure::NotExecuted(Refusal::Unreachable);
                bundle.fail(bundle.open, &failure, &mut self.calls, &mut self.counters);
            }
        }
        let wanted = bundle.open - bundle.cancelled;
        long.withdrawn |= long.into.iter().map(|&(index, _)| index).collect::<Mask>() - wanted;
        long.into.retain(|(index, _)| wanted.has(*index));
        let (unwanted, in_bulk) = (long.receiving() - wanted, long.in_bulk());
        if let Some((receiving, (peer, first))) = &mut long.receiving {
            for index in (unwanted & in_bulk).indexes() {
                let id = MessageId { seq: Seq(first.seq.0 + index as u64), ..*first };
                self.orders.push(Order::StopReceiving((*peer, id)));
            }
            *receiving -= unwanted;
        }
        let receiving = long.receiving();
        long.claim.pages.retain(|(index, _)| receiving.has(*index));
        long.shards.retain(|(index, _)| receiving.has(*index));
        if has_returned {
            long.claim.void_credit();
        }
        let mut is_due = !unwanted.is_empty();
        if let (Stage::Sent(flight), Some(link)) = (&mut bundle.stage, &mut self.peers.all[bundle.peer].link)
        {
            flight.set_in_bulk(long.is_sending(), long.in_bulk(), bundle.open);
            let fresh = long.received - std::mem::replace(&mut long.counted, long.received);
            is_due |= link.count_long_responses(fresh.len(), !long.receiving().is_empty());
            let done = long.received | unwanted;
            if is_due && !done.is_empty() && !bundle.open.is_empty() {
                let ack = Frame { first: flight.first, mask: done, says: Says::Ack { end: flight.first } };
                self.outbox.say(link.channel.id, Priority::TOP, ack);
                long.told = long.received;
            }
        }
        self.pulls.recount((bundle.peer, &mut long.claim), (bundle.open, receiving));
        bundle.long = Some(long);
        is_due
    }
}

/// Whether the channel's bulk lane has heard nothing at all of its server, since a call `left_at` then.
fn is_blocked(link: &Link, now: Time, left_at: Time) -> bool {
    link.channel.flows.get().is_some_and(|flows| flows.is_blocked(now, left_at))
}
