//! The peers that a shard calls, and how it gets a channel to each.
//!
//! A shard takes its channel from another shard's session where it can, and makes a handshake only where it must.

use std::net::SocketAddr;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use slotmap::SlotMap;
use smallvec::SmallVec;
use zerocopy::FromBytes;

use super::admission::PathState;
use super::bundle::{BundleKey, PeerKey};
use super::directory::{Directory, Session};
use super::gate::Gate;
use super::handshake::Handshake;
use super::link::Link;
use crate::config::Config;
use crate::crypto::{Keys, Unguessable, expand};
use crate::express::bundles::channel_of;
use crate::express::bundles::outbox::{Channels, Outbox};
use crate::express::channel::Channel;
use crate::route::Route;
use crate::units::{SessionId, Time};
use crate::wire::Dropped;
use crate::wire::handshake::Preamble;

pub struct Peer {
    pub address: SocketAddr,
    pub link: Option<Box<Link>>,
    pub handshake: Option<Box<Handshake>>,
    /// The bundles that wait to leave, oldest first. Some may have ended.
    pub unsent: SmallVec<[BundleKey; 2]>,
    /// The bundles that wait for a lost channel's watermark. Some may have ended.
    pub lost: Vec<BundleKey>,
    /// How many of its bundles have not ended.
    pub bundles: usize,
    /// When its timer fires.
    pub due: Time,
    pub gate: Gate,
    pub path: PathState,
}

pub struct Peers {
    pub all: SlotMap<PeerKey, Peer>,
    pub config: Config,
    keys: Keys,
    directory: Arc<Directory>,
    nonces: Unguessable,
    by_address: FxHashMap<SocketAddr, PeerKey>,
    by_channel: FxHashMap<SessionId, PeerKey>,
    by_nonce: FxHashMap<[u8; 16], PeerKey>,
}

/// What a welcome has brought.
pub struct Welcomed {
    pub peer: PeerKey,
    /// When the hello left that it answers, and when the first did.
    pub sent_at: Time,
    pub began: Time,
    /// The channel that the peer had, if the welcome has named another session.
    pub replaced: Option<Box<Link>>,
}

impl Peers {
    pub fn new(config: Config, keys: Keys, seed: &[u8; 32], directory: Arc<Directory>) -> Self {
        let (nonces, (by_address, by_channel, by_nonce)) =
            (Unguessable::new(expand(seed, &[b"nonces"])), Default::default());
        Self { all: SlotMap::with_key(), config, keys, directory, nonces, by_address, by_channel, by_nonce }
    }

    #[inline]
    pub fn find_or_add(&mut self, address: SocketAddr) -> PeerKey {
        *self.by_address.entry(address).or_insert_with(|| {
            let (link, handshake, unsent, lost, bundles) = Default::default();
            self.all.insert(Peer {
                address,
                link,
                handshake,
                unsent,
                lost,
                bundles,
                due: Time::NEVER,
                gate: Gate::default(),
                path: PathState::default(),
            })
        })
    }

    pub fn find(&self, address: SocketAddr) -> Option<PeerKey> {
        self.by_address.get(&address).copied()
    }

    #[inline]
    pub fn of_channel(&self, name: SessionId) -> Result<PeerKey, Dropped> {
        self.by_channel.get(&name).copied().ok_or(Dropped::Stray)
    }

    pub fn channels(&self) -> usize {
        self.by_channel.len()
    }

    /// The peer whose hello a welcome or a reject answers.
    pub fn of_handshake(&self, packet: &[u8]) -> Result<PeerKey, Dropped> {
        let (preamble, _) = Preamble::ref_from_prefix(packet).map_err(|_| Dropped::Malformed)?;
        self.by_nonce.get(&preamble.nonce).copied().ok_or(Dropped::Stray)
    }

    /// Takes a channel of the session that another shard has with the peer, if that is no worse than this shard's own and no call
    /// depends on its own.
    pub fn adopt_session(&mut self, now: Time, key: PeerKey, outbox: &mut Outbox) {
        let Peer { address, link, handshake, .. } = &mut self.all[key];
        if handshake.is_some() || link.as_ref().is_some_and(|link| link.bundles().len() > 0) {
            return;
        }
        let is_usable = |it: &Arc<Session>| {
            it.is_unused_by(self.config.partition) && (link.is_none() || it.trust.holds(now))
        };
        match (self.directory.find(*address).filter(is_usable), link) {
            (Some(session), _) => _ = self.open_channel(now, key, session, outbox),
            (None, Some(link)) => link.stays |= link.is_superseded(),
            (None, None) => {}
        }
    }

    /// Sends a hello, and begins a handshake for it if there is none.
    pub fn send_hello(&mut self, now: Time, key: PeerKey, outbox: &mut Outbox) -> &Handshake {
        let Peer { address, link, handshake, .. } = &mut self.all[key];
        let handshake = handshake.get_or_insert_with(|| {
            let nonce = Route::new(self.config.partition, 0).nonce(self.nonces.nonce());
            self.by_nonce.insert(nonce, key);
            Box::new(Handshake::new(now, nonce, link.as_ref().map(|link| link.session.clone())))
        });
        handshake.send_hello(now, *address, (&self.config, &self.keys, &self.directory), outbox);
        handshake
    }

    pub fn on_welcome(&mut self, now: Time, packet: &[u8], outbox: &mut Outbox) -> Result<Welcomed, Dropped> {
        let key = self.of_handshake(packet)?;
        let Peer { address, link, handshake, .. } = &mut self.all[key];
        let (address, handshake) = (*address, handshake.as_ref().ok_or(Dropped::Stray)?);
        let ((session, sent_at), began) =
            (handshake.on_welcome(now, address, packet, &self.keys)?, handshake.began);
        let replaced = match link {
            Some(link) if Arc::ptr_eq(&link.session, &session) => {
                (link.is_doubted, link.heard_at) = (false, now);
                None
            }
            _ => self
                .open_channel(now, key, session.clone(), outbox)
                .inspect(|_| self.directory.insert(address, &session))?,
        };
        self.end_handshake(key);
        Ok(Welcomed { peer: key, sent_at, began, replaced })
    }

    /// Returns the channel that the new one replaces.
    fn open_channel(
        &mut self,
        now: Time,
        key: PeerKey,
        session: Arc<Session>,
        outbox: &mut Outbox,
    ) -> Result<Option<Box<Link>>, Dropped> {
        // Two servers may pick the same name (rule S2).
        let (name, _) = channel_of(session.name, &session.secret, self.config.partition);
        if self.by_channel.contains_key(&name) {
            return Err(Dropped::Malformed);
        }
        let link = Link::open(now, self.all[key].address, session, (&self.config, &self.directory))
            .ok_or(Dropped::Stray)?;
        let replaced = self.take_link(key, outbox);
        self.by_channel.insert(name, key);
        self.all[key].link = Some(Box::new(link));
        Ok(replaced)
    }

    fn take_link(&mut self, key: PeerKey, outbox: &mut Outbox) -> Option<Box<Link>> {
        let link = self.all[key].link.take()?;
        self.by_channel.remove(&link.channel.id);
        outbox.forget(link.channel.id);
        Some(link)
    }

    pub fn end_handshake(&mut self, key: PeerKey) {
        if let Some(handshake) = self.all[key].handshake.take() {
            self.by_nonce.remove(&handshake.nonce);
        }
    }

    /// For a peer that has no bundles.
    pub fn remove(&mut self, key: PeerKey, outbox: &mut Outbox) {
        self.end_handshake(key);
        drop(self.take_link(key, outbox));
        if let Some(Peer { address, .. }) = self.all.remove(key) {
            self.by_address.remove(&address);
            self.directory.tidy(address);
        }
    }
}

impl Channels for Peers {
    fn channel(&mut self, name: SessionId) -> Option<&mut Channel> {
        Some(&mut self.all[*self.by_channel.get(&name)?].link.as_mut()?.channel)
    }
}
