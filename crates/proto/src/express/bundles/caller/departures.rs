//! When a bundle leaves: at once, after a welcome, or again after its server has restarted (rules S5, S6 and S8).

use zerocopy::FromBytes;

use super::bundle::{Bundle, BundleKey, PeerKey, Stage};
use super::flight::Flight;
use super::link::Link;
use super::peers::{Peer, Welcomed};
use crate::express::caller::budget::Earning;
use crate::failure::{Failure, Refusal};
use crate::units::{Seq, SessionId, Time};
use crate::wire::Dropped;
use crate::wire::handshake::{Reject, Reset};

use super::{CANCELLED, Caller, FORGET_AFTER, LOST, Recipient, Timer, sender};

impl<T> Caller<T> {
    /// Sends the peer's bundles that its session can be trusted with `as_of` then, and asks for a welcome for the rest (rule S5).
    pub(super) fn send_unsent(
        &mut self,
        now: Time,
        (key, as_of): (PeerKey, Time),
        may_leave: &mut impl FnMut(&T, Recipient) -> bool,
    ) {
        let Some(peer) = self.peers.all.get_mut(key).filter(|peer| !peer.unsent.is_empty()) else { return };

        let mut unsent = std::mem::take(&mut peer.unsent);
        if peer.link.as_ref().is_none_or(|link| !link.is_trusted(as_of) || link.is_superseded()) {
            self.peers.adopt_session(now, key, &mut self.outbox);
        }
        let link = self.peers.all[key].link.as_deref();
        let (is_known, is_trusted) =
            (link.is_some_and(|link| !link.is_doubted), link.is_some_and(|link| link.is_trusted(as_of)));
        let (mut needs_welcome, mut needs_room) = (false, false);
        unsent.retain(|&mut key| {
            let Some(bundle) = self.bundles.get(key) else { return false };
            let has_session = is_trusted || is_known && bundle.class.is_idempotent;
            let is_full = self.peers.all[bundle.peer].link.as_deref().is_some_and(Link::is_full);
            let is_ready = has_session && !is_full && now < bundle.leave_by();
            let waits = !is_ready || !self.outbox.has_room();
            needs_welcome |= !has_session;
            needs_room |= is_ready && waits;
            if !waits {
                let server =
                    self.peers.all[bundle.peer].link.as_ref().expect("it is known").session.recipient(now);
                let withdrawn = bundle.calls_at(|call| !may_leave(&self.calls.open[call].token, server));
                self.fail(key, withdrawn, &Failure::NotExecuted(Refusal::Expired));
                if !self.bundles.contains_key(key) {
                    return false;
                }
                self.send(now, key);
            }
            self.set_timer(now, key);
            waits
        });
        if needs_room {
            self.ready.push(key);
        }
        let peer = &mut self.peers.all[key];
        peer.unsent = unsent;
        self.timers.advance(Timer::Peer(key), &mut peer.due, now + FORGET_AFTER);
        if needs_welcome && peer.handshake.is_none() {
            self.send_hello(now, key);
        }
    }

    fn send(&mut self, now: Time, key: BundleKey) {
        let bundle = &mut self.bundles[key];
        let link = self.peers.all[bundle.peer].link.as_mut().expect("it is known");
        let (first, mut block) = (link.number(key, bundle.calls()), bundle.take_block());
        if let Some(long) = &mut bundle.long {
            let terms = (first, bundle.class.deadline, self.calls.open.len() == 1);
            block =
                long.depart((&link.channel, &self.peers.config), terms, &mut self.orders).unwrap_or(block);
        }
        link.channel.prepare_for(block.len(), &self.peers.config);
        bundle.timing.left_at.get_or_insert(now);
        bundle.stage =
            Stage::Sent(Flight::start(first, block, &mut sender(now, bundle, link, &mut self.outbox)));
        self.free_if_ended(key, false);
    }

    pub(super) fn send_hello(&mut self, now: Time, key: PeerKey) {
        let retries = self.peers.send_hello(now, key, &mut self.outbox).hellos;
        self.counters.hellos_sent += 1;
        let at = self.rto.due(self.rto.timeout(), now, retries);
        self.timers.set(Timer::Peer(key), &mut self.peers.all[key].due, at);
    }

    pub(super) fn handle_welcome(&mut self, now: Time, packet: &[u8]) -> Result<(), Dropped> {
        let Welcomed { peer, sent_at, began, replaced } =
            self.peers.on_welcome(now, packet, &mut self.outbox)?;
        self.rto.sample(now, now - sent_at);
        self.hello_budget.earn(if sent_at > began { Earning::Repair } else { Earning::FirstTry });
        if let Some(link) = replaced {
            self.counters.sessions_lost += 1;
            link.bundles().for_each(|bundle| self.lose(now, bundle, &link));
        }
        // Behind a long queue every welcome is old when it arrives. It still speaks for the calls that have waited for it.
        self.welcomed.push((peer, sent_at));
        Ok(())
    }

    pub(super) fn handle_reject(&mut self, packet: &[u8]) -> Result<(), Dropped> {
        let reject = Reject::ref_from_bytes(packet).map_err(|_| Dropped::Malformed)?;
        let peer = self.peers.of_handshake(packet)?;
        self.peers.all[peer].handshake.as_mut().ok_or(Dropped::Stray)?.on_reject(reject);
        Ok(())
    }

    /// Anyone could forge a reset, so it only makes us check the session by a hello (rule S6).
    pub(super) fn handle_reset(&mut self, now: Time, packet: &[u8]) -> Result<(), Dropped> {
        let reset = Reset::ref_from_bytes(packet).map_err(|_| Dropped::Malformed)?;
        let key = self.peers.of_channel(SessionId(reset.session.get()))?;
        let Peer { link: Some(link), handshake, bundles, .. } = &mut self.peers.all[key] else {
            return Err(Dropped::Stray);
        };
        let is_news = !std::mem::replace(&mut link.is_doubted, true);
        link.session.trust.withdraw();
        if *bundles > 0 && (is_news || handshake.is_none()) {
            self.send_hello(now, key);
        }
        Ok(())
    }

    /// Takes a bundle whose `link` a welcome has replaced.
    fn lose(&mut self, now: Time, key: BundleKey, link: &Link) {
        let bundle = &mut self.bundles[key];
        let Stage::Sent(Flight { first, .. }) = bundle.stage else { return };
        let (block, channel, check) = (bundle.take_block(), link.channel.id, link.session.secret.check());
        bundle.stage = Stage::Lost { block, first, channel, check };
        if bundle.class.is_idempotent {
            bundle.may_have_run = true;
            return self.take_back(key);
        }
        let lost = &mut self.peers.all[bundle.peer].lost;
        lost.retain(|&other| self.bundles.contains_key(other));
        lost.push(key);
        self.review_bundle(now, key);
    }

    /// Has a lost bundle leave again, without its cancelled calls.
    fn take_back(&mut self, key: BundleKey) {
        let bundle = &mut self.bundles[key];
        bundle.stage = Stage::Returned(bundle.take_block());
        self.peers.all[bundle.peer].unsent.push(key);
        self.ready.push(bundle.peer);
        self.counters.calls_moved += (bundle.open - bundle.cancelled).len() as u64;
        let cancelled = bundle.cancelled;
        self.fail(key, cancelled, &CANCELLED);
    }

    /// Moves the peer's bundles that never ran in the lost `channel`, and ends its others (rule S8).
    pub(super) fn on_watermark(&mut self, peer: PeerKey, lost: SessionId, watermark: Option<Seq>) {
        for key in std::mem::take(&mut self.peers.all[peer].lost) {
            let Some(&Bundle { stage: Stage::Lost { first, channel, .. }, open, .. }) = self.bundles.get(key)
            else {
                continue;
            };
            match watermark {
                _ if channel != lost => self.peers.all[peer].lost.push(key),
                Some(watermark) if first >= watermark => self.take_back(key),
                _ => self.fail(key, open, &LOST),
            }
        }
    }
}
