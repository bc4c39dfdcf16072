//! An endpoint's sessions as a server: how they are named, dealt to shards, and forgotten.
//!
//! What must stay true: a session's name is never used twice (rule S2), and each of its channels is opened at most once. A shard
//! may drop a channel only once its session is forgotten, since the channel has the duplicate table.
//!
//! A session is *unconfirmed* until its first channel is opened, since anyone can replay a hello. Only unconfirmed sessions
//! displace each other (rule S4).

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::crypto::{KeyId, Secret, Unguessable};
use crate::express::CHANNELS;
use crate::express::CallerId;
use crate::express::idle::expire_at;
use crate::express::watermarks::{Slot, Watermarks};
use crate::path::Path;
use crate::route::Route;
use crate::units::{Seq, SessionId, Time};
use crate::wire::handshake::Hello;
use crate::wire::{Dropped, Parameters};

/// A silent session is forgotten within this time (rule S3).
const FORGET_AFTER: Duration = Duration::from_secs(60);
/// After this much silence a hello gets a new session, since the old one might be forgotten under its first call.
const VALID_FOR: Duration = Duration::from_secs(50);
/// Shards write a session's time this seldom, so that they do not contend for it.
const HEARD_WITHIN: Duration = Duration::from_secs(1);
const MAX_SESSIONS: usize = 1 << 18;
pub const MAX_UNCONFIRMED: usize = 16_384;

/// What a session's channels have in common.
pub struct Session {
    pub name: SessionId,
    pub key: KeyId,
    pub secret: Secret,
    pub caller: CallerId,
    /// What its hello said, and the path that it took.
    pub theirs: Parameters,
    pub ports: [u16; 2],
    pub path: Path,
    /// A hash of its nonce.
    nonce: u64,
    /// Where the hello came from, and where to.
    pub addresses: (SocketAddr, IpAddr),
    /// When it was first welcomed.
    pub welcomed_at: Time,
    /// [`Time::NEVER`] once the session is forgotten.
    heard_at: AtomicU64,
}

impl Session {
    pub fn new(
        now: Time,
        (name, key, secret): (SessionId, KeyId, Secret),
        hello: &Hello,
        addresses: (SocketAddr, IpAddr),
    ) -> Self {
        Self {
            name,
            key,
            secret,
            caller: CallerId(hello.caller.get()),
            theirs: hello.parameters,
            ports: hello.ports.map(u16::from),
            path: Path::unpack(hello.sent_at.get()).0,
            nonce: 0,
            addresses,
            welcomed_at: now,
            heard_at: now.0.into(),
        }
    }

    /// The local address and the caller's name with which each channel begins. A caller keeps that name on every path and in every
    /// session, though routers change its ports.
    pub fn first_addresses(&self) -> (Option<IpAddr>, SocketAddr) {
        let ((mut peer, local), [express_port, _]) = (self.addresses, self.ports);
        peer.set_port(if express_port == 0 { peer.port() } else { express_port });
        (Some(local), peer)
    }

    /// Notes an authentic packet. Returns `false` if the session is forgotten.
    #[inline]
    pub fn touch(&self, now: Time) -> bool {
        let heard_at = self.heard_at();
        (if now > heard_at + HEARD_WITHIN { Time(self.heard_at.fetch_max(now.0, Relaxed)) } else { heard_at })
            != Time::NEVER
    }

    pub fn is_forgotten(&self) -> bool {
        self.heard_at() == Time::NEVER
    }

    /// When it is to be forgotten, unless it is heard from. That has passed if it is forgotten.
    pub fn expires_at(&self) -> Time {
        Some(self.heard_at()).filter(|&at| at != Time::NEVER).map_or(Time(0), expiry)
    }

    fn heard_at(&self) -> Time {
        Time(self.heard_at.load(Relaxed))
    }
}

fn expiry(heard_at: Time) -> Time {
    expire_at(heard_at + FORGET_AFTER)
}

pub struct Sessions {
    names: Unguessable,
    /// By their names without their routes.
    all: FxHashMap<SessionId, Entry>,
    /// The session that each hello opened, so that a copy of it opens no other. A member chooses its nonces, so their hash is keyed.
    by_nonce: FxHashMap<u64, SessionId>,
    hasher: RandomState,
    /// The sessions that are unconfirmed, oldest first, among others that no longer are.
    newcomers: VecDeque<SessionId>,
    unconfirmed: usize,
    /// How many sessions have been dealt each value of a route's top bits.
    dealt: [usize; CHANNELS as usize],
    /// Where a successor finds which channels each session has opened.
    file: Option<Arc<Watermarks>>,
    /// How many have been forgotten that no shard has counted yet.
    pub forgotten: u64,
}

struct Entry {
    session: Arc<Session>,
    /// A bit for each channel that has been opened. A successor finds it as the watermark of `slot`.
    opened: u16,
    slot: Option<Slot>,
}

impl Sessions {
    pub fn new(names: Unguessable, file: Option<Arc<Watermarks>>) -> Self {
        let (all, by_nonce, hasher, newcomers, unconfirmed, dealt) = Default::default();
        Self { names, all, by_nonce, hasher, newcomers, unconfirmed, dealt, file, forgotten: 0 }
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// The session to which a channel of this name would belong.
    pub fn of_channel(&self, name: SessionId) -> Option<&Arc<Session>> {
        Some(&self.all.get(&name.without_route())?.session)
    }

    /// The live session that a hello names, or that a copy of it has opened.
    pub fn of_hello(&self, now: Time, hello: &Hello, key: KeyId) -> Result<Option<SessionId>, Dropped> {
        let valid = |name: SessionId| {
            self.all.get(&name.without_route()).filter(|Entry { session, .. }| {
                (session.name, session.key) == (name, key) && now < session.heard_at() + VALID_FOR
            })
        };
        match self.by_nonce.get(&self.hasher.hash_one(hello.preamble.nonce)).and_then(|&name| valid(name)) {
            // Its caller has had a welcome. After a rush of hellos, most of those that are still in the socket are such copies.
            Some(Entry { opened: 1.., .. }) => Err(Dropped::Replayed),
            opened => Ok(valid(SessionId(hello.previous.get())).or(opened).map(|entry| entry.session.name)),
        }
    }

    /// A name for a new session, which is dealt to the route that has the fewest, of those whose top bits are `in_use`. It may
    /// displace an unconfirmed session.
    pub fn next_name(&mut self, hello: &Hello, in_use: impl Fn(usize) -> bool) -> Result<SessionId, Dropped> {
        if self.unconfirmed >= MAX_UNCONFIRMED
            && let Some(oldest) = self.oldest_unconfirmed()
        {
            self.forget(&oldest);
        }
        if self.all.len() >= MAX_SESSIONS {
            return Err(Dropped::NoRoom);
        }
        let routes = (0..CHANNELS).filter(|&bits| in_use(bits.into()));
        let dealt = routes.min_by_key(|&bits| self.dealt[usize::from(bits)]).unwrap_or_default();
        let route = Route::new(hello.preamble.nonce[0] % CHANNELS, dealt);
        let mut names = std::iter::repeat_with(|| route.name(self.names.serial()));
        names.find(|name| !self.all.contains_key(&name.without_route())).ok_or(Dropped::NoRoom)
    }

    pub fn insert(&mut self, now: Time, mut session: Session, hello: &Hello) {
        session.nonce = self.hasher.hash_one(hello.preamble.nonce);
        let (name, check) = (session.name, session.secret.check());
        let slot = self.file.as_ref().and_then(|file| file.open(now, name.without_route(), !check));
        self.by_nonce.insert(session.nonce, name);
        self.all.insert(name.without_route(), Entry { session: session.into(), opened: 0, slot });
        self.newcomers.push_back(name.without_route());
        self.unconfirmed += 1;
        self.dealt[dealt_of(name)] += 1;
    }

    /// The channels that have been opened in the session of this channel.
    pub fn opened(&self, channel: SessionId) -> Option<u16> {
        Some(self.all.get(&channel.without_route())?.opened)
    }

    /// Whether a successor will find which of this session's channels were opened.
    pub fn has_slot(&self, name: SessionId) -> bool {
        self.all.get(&name.without_route()).is_some_and(|entry| entry.slot.is_some())
    }

    pub fn note_opened(&mut self, channel: SessionId) {
        let Some(entry) = self.all.get_mut(&channel.without_route()) else { return };
        self.unconfirmed -= usize::from(entry.opened == 0);
        entry.opened |= bit_of(channel);
        if let Some((file, slot)) = self.file.as_ref().zip(entry.slot) {
            file.raise(slot, Seq(entry.opened.into()));
        }
    }

    /// Forgets `session` if it has expired.
    pub fn review(&mut self, now: Time, session: &Session) {
        let expire = |heard_at| (now >= expiry(Time(heard_at))).then_some(Time::NEVER.0);
        if session.heard_at.fetch_update(Relaxed, Relaxed, expire).is_ok() {
            self.forget(session);
        }
    }

    /// Forgets up to so many unconfirmed sessions that have expired, and returns when the next one will. The others have channels,
    /// whose shards review them.
    pub fn review_unconfirmed(&mut self, now: Time, most: usize) -> Time {
        for _ in 0..most {
            let Some(oldest) = self.oldest_unconfirmed().filter(|it| now >= it.expires_at()) else { break };
            self.forget(&oldest);
        }
        self.oldest_unconfirmed().map_or(Time::NEVER, |oldest| oldest.expires_at())
    }

    fn oldest_unconfirmed(&mut self) -> Option<Arc<Session>> {
        while let Some(name) = self.newcomers.front() {
            if let Some(Entry { session, opened: 0, .. }) = self.all.get(name) {
                return Some(session.clone());
            }
            self.newcomers.pop_front();
        }
        self.newcomers.shrink_to_fit();
        None
    }

    /// Whether any session that was welcomed `within` so long before `time` is unconfirmed.
    pub fn has_unconfirmed(&self, within: Duration, time: Time) -> bool {
        let entries = self.newcomers.iter().rev().filter_map(|name| self.all.get(name));
        entries
            .filter(|entry| entry.opened == 0)
            .take(1)
            .any(|entry| entry.session.heard_at() + within > time)
    }

    /// Forgets the sessions whose key is not `held` (rule K8).
    pub fn expel(&mut self, is_held: impl Fn(KeyId) -> bool) {
        let sessions = self.all.values().map(|entry| &entry.session);
        for session in Vec::from_iter(sessions.filter(|session| !is_held(session.key)).cloned()) {
            self.forget(&session);
        }
    }

    fn forget(&mut self, session: &Session) {
        session.heard_at.store(Time::NEVER.0, Relaxed);
        let Some(Entry { opened, slot, .. }) = self.all.remove(&session.name.without_route()) else { return };
        if let Some((file, slot)) = self.file.as_ref().zip(slot) {
            file.forget(slot);
        }
        if self.by_nonce.get(&session.nonce) == Some(&session.name) {
            self.by_nonce.remove(&session.nonce);
        }
        self.unconfirmed -= usize::from(opened == 0);
        self.dealt[dealt_of(session.name)] -= 1;
        self.forgotten += 1;
    }

    /// Leaves the file to a successor, as it is.
    pub fn release_file(&mut self) {
        self.file = None;
    }
}

fn dealt_of(session: SessionId) -> usize {
    (Route::of(session).0 >> Route::BITS).into()
}

/// Which of its session's channels has this name.
pub fn index_of(channel: SessionId) -> u8 {
    Route::of(channel).0 % CHANNELS
}

pub fn bit_of(channel: SessionId) -> u16 {
    1 << index_of(channel)
}
