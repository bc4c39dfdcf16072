//! What senders send: chunks, which are opened into their places, and the signals `BUSY` and `READY`.
//!
//! Nothing is believed until its packet has been opened. Besides its bytes, each chunk tells how long its path is,
//! and that its sender is alive.

use std::time::Duration;

use super::inbound::{Inbound, NUDGE_AFTER};
use super::ledger::Arrival;
use super::{InboundKey, Receiver};
use crate::Stall;
use crate::bulk::Shared;
use crate::bulk::memory::fetch_ahead;
use crate::handoff::Report;
use crate::rtt::MAX_RTT;
use crate::units::{GrantNumber, Priority, Tag, Time};
use crate::wire::bulk::{Header, Packet};
use crate::wire::{Dropped, kind};

impl Receiver {
    /// Takes a chunk that has `waited` in the socket, and that a switch may have `marked`.
    pub fn handle_data(
        &mut self,
        now: Time,
        packet: &Packet<'_>,
        marked: bool,
        waited: Duration,
        shared: &mut Shared,
    ) -> Result<(), Dropped> {
        let header = packet.header;
        let key = self.find(header.tag())?;
        let message = &mut self.messages[key];
        if !message.ledger.wants(header.grant(), header.chunk()) {
            return Err(Dropped::Replayed);
        }
        // A forgery scribbles only on a chunk that is still missing, and so will be written again.
        let place = message.storage.window(message.identity.layout.bytes(header.chunk()));
        fetch_ahead(place);
        packet.open(&message.identity.data, place)?;

        let arrival = message.ledger.arrive(now, header.grant(), header.chunk());
        if let Arrival::Late(_) = arrival {
            message.ledger.reopen_behind(now, header.grant(), header.chunk(), header.held());
        }
        if now != message.progress_at {
            shared.stalls.extend(Stall::worth_telling(message.identity.peer, now - message.progress_at));
            message.progress_at = now;
        }
        shared.counters.bulk_bytes_received += packet.body.len() as u64;
        shared.counters.chunks_marked += u64::from(marked);
        shared.counters.chunks_late += u64::from(matches!(arrival, Arrival::Late(_) | Arrival::Overdue));
        self.budget.on_data(packet.body.len(), marked);
        if let Some(issued) = arrival.answers_grant_of() {
            self.time_round_trip(now, key, header, issued, waited);
        }
        self.hear_from_sender(now, key, header, arrival, marked);

        if self.messages[key].ledger.missing() == 0
            && let Some(Inbound { identity, ledger, storage, .. }) = self.remove(now, key, shared)
        {
            shared.send_bare(&identity, kind::DONE, ledger.next_number());
            shared.report(&identity, Report::Received(storage.finish(identity.layout.length)));
        }
        Ok(())
    }

    /// Takes from a chunk what it shows about its sender: that it lives, whether it is busy, and how clear its path is.
    fn hear_from_sender(
        &mut self,
        now: Time,
        key: InboundKey,
        header: &Header,
        arrival: Arrival,
        marked: bool,
    ) {
        let message = &mut self.messages[key];
        let Some(path) = self.paths.get_mut(&message.identity.peer) else { return };
        path.on_data(marked);
        if let Some(issued) = arrival.answers_grant_of() {
            path.on_answer(now, issued);
            self.clog.on_answer(issued, header.priority());
        }
        message.knocks.on_data();
        (path.answered_at, message.misses) = (now, 0);
        self.delays.on_data(now, header.priority());
        if arrival == Arrival::Late(None) && message.is_answering() {
            self.delays.on_reordering();
        }
        match header.sender_is_busy() {
            true => message.park(header.grant()),
            false if header.is_nudge() => message.unpark(header.grant()),
            false => {}
        }
        message.nudge_at = path.next_nudge(now + NUDGE_AFTER);
        // Only a chunk at a scheduled level shows that ordinary grants would get through.
        if header.priority() < Priority::TOP {
            (path.heard_at, message.strikes) = (now, 0);
            self.gate.open();
            if self.some_await_a_try {
                self.follow_a_try(now);
            }
        } else if message.strikes > 0 {
            if header.priority() == Priority::TOP {
                self.gate.on_top_answer(now);
            }
            self.try_scheduled_soon(now, key);
        }
        if header.is_nudge() {
            self.on_nudge_answered(now, self.messages[key].identity.peer);
        }
    }

    /// Takes the first answer to a grant that was made at `issued`. The time that the grant spent at its sender,
    /// and the answer in our socket, is no part of the round trip.
    fn time_round_trip(
        &mut self,
        now: Time,
        key: InboundKey,
        header: &Header,
        issued: Time,
        waited: Duration,
    ) {
        let identity = &self.messages[key].identity;
        let Some(path) = self.paths.get_mut(&identity.peer) else { return };
        let rtt =
            (now - issued).saturating_sub(header.held() + waited).clamp(Duration::from_micros(1), MAX_RTT);
        let base = match path.base_rtt {
            Some(_) if self.budget.has_cut_in_vain() => rtt,
            Some(base) => base.min(rtt),
            None => self.delays.first_base(rtt, identity.round_trip),
        };
        path.base_rtt = Some(base);
        // A nudge passes the queues that other grants wait in, so the budget learns nothing from it.
        if header.is_nudge() {
            self.delays.on_nudge_answer(now - issued, base);
        } else {
            self.delays.on_answer(now - issued, rtt, base);
            self.budget.on_answer(now, issued, base, rtt - base);
        }
    }

    /// Takes `BUSY` or `READY` (rule G8).
    pub fn handle_signal(
        &mut self,
        now: Time,
        packet: &Packet<'_>,
        shared: &mut Shared,
    ) -> Result<(), Dropped> {
        let key = self.find(packet.header.tag())?;
        let message = &mut self.messages[key];
        packet.open(&message.identity.data, &mut [])?;
        let number = packet.header.grant();
        if packet.header.kind == kind::READY {
            message.unpark(number);
            let Some(path) = self.paths.get_mut(&message.identity.peer) else { return Ok(()) };
            (path.heard_at, path.answered_at) = (now, now);
            if message.knocks.on_ready(number) {
                message.ledger.void_from(GrantNumber(0));
                message.nudge_at = message.nudge_at.min(now);
                self.on_nudge_answered(now, self.messages[key].identity.peer);
            }
        } else if number >= message.ready_below && message.ledger.void_from(number) > 0 {
            message.park(number);
            shared.counters.credit_returned += 1;
        }
        Ok(())
    }

    /// Finds the message that a packet is for, and leaves it to be settled later.
    fn find(&mut self, tag: Tag) -> Result<InboundKey, Dropped> {
        let key = *self.by_tag.get(&tag).ok_or(Dropped::Stray)?;
        self.settle_later(key);
        Ok(key)
    }
}
