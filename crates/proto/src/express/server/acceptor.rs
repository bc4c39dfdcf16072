//! What all of an endpoint's serving shards share: its keys, its sessions, its memory and its watermark files.
//!
//! What must stay true: once the acceptor has closed, no call runs in a channel that had not been opened by then (rule S3).

use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use zerocopy::IntoBytes;

use super::room::Memory;
use super::sessions::{Session, Sessions, bit_of, index_of};
use crate::CALL_LIFETIME;
use crate::config::Config;
use crate::counters::Counters;
use crate::crypto::{Keys, TokenKey, Unguessable, expand};
use crate::express::channel::{Addressing, Channel};
use crate::express::channel_of;
use crate::express::outbox::Outbox;
use crate::express::return_address::ReturnAddress;
use crate::express::server::handshake::{hello_for_us, reply_to};
use crate::express::watermarks::{Slot, Watermarks};
use crate::timers::TIMERS_PER_PASS;
use crate::units::{Seq, SessionId, Time};
use crate::wire::bundle::Mask;
use crate::wire::challenge::Sighting;
use crate::wire::handshake::{Hello, Preamble, Watermark, Welcome};
use crate::wire::{Dropped, kind};

/// A closed server reads on for so long at most, for callers that it has welcomed. That covers a far caller's round trip, or a
/// near one's retries and its wait behind a NAT.
const LINGER: Duration = Duration::from_millis(250);

/// Answers hellos, and keeps the sessions that they open.
pub struct Acceptor {
    config: Config,
    incarnation: [u8; 8],
    tokens: TokenKey,
    pub(super) memory: Arc<Memory>,
    address_age_of: OnceLock<Box<dyn Fn(IpAddr) -> Duration + Send + Sync>>,
    /// New sessions are dealt among the first so many shards.
    pub(super) shards_in_use: AtomicUsize,
    state: Mutex<State>,
}

struct State {
    keys: Keys,
    sessions: Sessions,
    /// The first has the sessions, and each of the next the channels of a shard. Any further ones are a predecessor's.
    watermarks: Vec<Option<Arc<Watermarks>>>,
    closed_at: Option<Time>,
}

impl State {
    /// The final watermark of the channel that a hello names, if that was a predecessor's (rule S8).
    fn inherited(&self, hello: &Hello) -> Option<Seq> {
        let (channel, check) = (SessionId(hello.previous_channel.get()), hello.previous_check.get());
        let find =
            |name, check| self.watermarks.iter().flatten().find_map(|file| file.inherited(name, check));
        find(channel, check).or_else(|| {
            let Seq(opened) = find(channel.without_route(), !check)?;
            (opened & u64::from(bit_of(channel)) == 0).then_some(Seq(0))
        })
    }
}

/// How a channel begins.
pub(super) enum Opening {
    /// With a place for its watermark, if there is one.
    Open(Option<Slot>),
    /// Only to be told goodbye.
    Closed,
}

impl Acceptor {
    /// A new incarnation. `seed` must be random, secret and never used again.
    ///
    /// `watermarks` has a place for the sessions, then one for each serving shard, and then any that a predecessor has left. Keep no
    /// other reference to them, so that they are free once every shard has closed.
    pub fn new(
        config: Config,
        keys: Keys,
        seed: [u8; 32],
        watermarks: Vec<Option<Arc<Watermarks>>>,
    ) -> Arc<Self> {
        let names = Unguessable::new(expand(&seed, &[b"names"])).with(config.entropy);
        let sessions = Sessions::new(names, watermarks.first().cloned().flatten());
        Arc::new(Self {
            incarnation: expand(&seed, &[b"incarnation"]),
            tokens: TokenKey::new(&seed),
            memory: Memory::new(config.held_bytes(1)),
            config,
            shards_in_use: usize::MAX.into(),
            address_age_of: OnceLock::new(),
            state: Mutex::new(State { keys, sessions, watermarks, closed_at: None }),
        })
    }

    /// Has `address_age_of` asked for how long the host has had the address at which a hello arrives (rule S10). The first one stays.
    pub fn ask_for_address_ages(&self, address_age_of: impl Fn(IpAddr) -> Duration + Send + Sync + 'static) {
        self.address_age_of.get_or_init(|| Box::new(address_age_of));
    }

    pub(super) fn config(&self) -> &Config {
        &self.config
    }

    /// Welcomes a hello to the session that it names, or that a copy of it opened, or else to a new one (rule S4). Returns when to
    /// [review the unconfirmed sessions](Self::review_unconfirmed).
    pub(super) fn welcome(
        &self,
        now: Time,
        (from, to): (SocketAddr, SocketAddr),
        packet: &[u8],
        (outbox, counters): (&mut Outbox, &mut Counters),
    ) -> Result<Time, Dropped> {
        let (reply, keys) = (reply_to((from, to), packet), self.state().keys.clone());
        let hint = |hint: &[u8]| outbox.send_handshake(reply, &[hint]);
        let hello = hello_for_us(to, packet, (&keys, &self.config.aliases), hint)?;
        let credential = keys.find(hello.key.into()).ok_or(Dropped::Unauthentic)?;
        let (features, mut state) = (hello.features.common(self.config.features), self.state());
        // The key may have been revoked meanwhile. And a closed server leaves its callers to its successor.
        if state.keys.find(credential.id).is_none() || state.closed_at.is_some() {
            return Err(Dropped::Stray);
        }
        let sessions = &mut state.sessions;
        let name = match sessions.of_hello(now, hello, credential.id)? {
            Some(name) => name,
            None => {
                let name = sessions.next_name(hello, |route| {
                    route % self.config.partitions < self.shards_in_use.load(Relaxed)
                })?;
                let secret =
                    credential.secret(hello.server, &hello.preamble.nonce, &self.incarnation, name.0);
                let named = (name, credential.id, secret.with(features.data_width()));
                sessions.insert(now, Session::new(now, named, hello, (from, to.ip())), hello);
                counters.sessions_opened += 1;
                name
            }
        };
        let review_at = sessions.review_unconfirmed(now, 0);
        counters.sessions_forgotten += std::mem::take(&mut sessions.forgotten);
        let is_kept = state.sessions.has_slot(name)
            && state.watermarks.iter().take(1 + self.config.partitions).all(Option::is_some);
        let has_lost = ![0, name.0].contains(&hello.previous.get());
        let watermark = Watermark::new(has_lost.then(|| state.inherited(hello)).flatten(), is_kept);
        drop(state);
        let welcome = Welcome {
            preamble: Preamble { kind: kind::WELCOME, ..hello.preamble },
            sent_at: hello.sent_at,
            session: name.0.into(),
            incarnation: self.incarnation,
            clock: now.into(),
            parameters: self.config.parameters_for(from),
            address_age_ms: u32::try_from(self.address_age(now, hello, to).as_millis())
                .unwrap_or(u32::MAX)
                .into(),
            features,
            sighting: Sighting {
                address: from.into(),
                token: self.tokens.token(name.without_route().0, from),
            },
            terms: hello.terms,
            watermark,
        };
        // A full queue loses the welcome as the network might.
        _ = outbox.send_handshake(reply, &[welcome.as_bytes(), &credential.sign(welcome.as_bytes())]);
        Ok(review_at)
    }

    /// For how long this server has had the address that a hello dialled, or less (rule S10).
    fn address_age(&self, now: Time, hello: &Hello, to: SocketAddr) -> Duration {
        match to.ip().to_canonical() {
            // An alias may have been pointed here just now.
            _ if hello.server != to.into() => Duration::ZERO,
            ip if ip.is_loopback() => now - Time(0),
            ip => self.address_age_of.get().map_or(Duration::ZERO, |address_age_of| address_age_of(ip)),
        }
    }

    /// Replaces the keys, unless these are older, and forgets the sessions whose key is no longer held (rule K8).
    pub(super) fn set_keys(&self, keys: Keys, counters: &mut Counters) {
        let state = &mut *self.state();
        if keys.serial >= state.keys.serial {
            state.keys = keys;
            state.sessions.expel(|key| state.keys.find(key).is_some());
            counters.sessions_forgotten += std::mem::take(&mut state.sessions.forgotten);
        }
    }

    /// The channel with this name as it would begin, if it is one of a live session's. It counts for nothing until it is
    /// [opened](Self::open), so that a forged packet uses nothing up.
    pub(super) fn prepare(&self, name: SessionId) -> Option<(Arc<Session>, Channel)> {
        let session = self.state().sessions.of_channel(name)?.clone();
        let channel = self.channel(&session, name);
        (channel.id == name).then_some((session, channel))
    }

    /// The channel of `session` that has the index in `name`, as it would begin.
    pub(super) fn channel(&self, session: &Session, name: SessionId) -> Channel {
        let (name, secret) = channel_of(session.name, &session.secret, index_of(name));
        let Session { key, theirs, ports: [_, bulk_port], path, addresses: (from, _), .. } = *session;
        let back = ReturnAddress::new(self.tokens.clone(), from, path);
        let addressing = Addressing::Server { back, bulk_port, keeps_ports: false };
        let ours = self.config.parameters_for(from);
        Channel::new(addressing, name, session.first_addresses(), (key, secret), ours, theirs)
    }

    /// The file for the watermarks of a shard's channels.
    pub(super) fn file_of(&self, shard: usize) -> Option<Arc<Watermarks>> {
        self.state().watermarks.get(1 + shard)?.clone()
    }

    /// Gives a channel to the shard that asks first, which has this `file`.
    pub(super) fn open(
        &self,
        now: Time,
        (name, session): (SessionId, &Session),
        file: Option<&Watermarks>,
    ) -> Result<Opening, Dropped> {
        let (check, mut state) = (session.secret.check(), self.state());
        state.sessions.opened(name).filter(|opened| opened & bit_of(name) == 0).ok_or(Dropped::Stray)?;
        let opening = match state.closed_at {
            Some(_) => Opening::Closed,
            None => Opening::Open(file.and_then(|file| file.open(now, name, check))),
        };
        // The bit comes second. With it and no slot, a successor could not say that nothing has run.
        state.sessions.note_opened(name);
        Ok(opening)
    }

    /// Forgets `session` if it has expired.
    pub(super) fn review(&self, now: Time, session: &Session, counters: &mut Counters) {
        let sessions = &mut self.state().sessions;
        sessions.review(now, session);
        counters.sessions_forgotten += std::mem::take(&mut sessions.forgotten);
    }

    /// Forgets a pass's worth of the unconfirmed sessions that have expired, and returns when the next one will.
    pub(super) fn review_unconfirmed(&self, now: Time, counters: &mut Counters) -> Time {
        let sessions = &mut self.state().sessions;
        let next = sessions.review_unconfirmed(now, TIMERS_PER_PASS);
        counters.sessions_forgotten += std::mem::take(&mut sessions.forgotten);
        next
    }

    /// Welcomes nobody from now on, and leaves its files to a successor.
    pub(super) fn close(&self, now: Time) {
        let mut state = self.state();
        state.closed_at.get_or_insert(now);
        state.sessions.release_file();
        state.watermarks.clear();
    }

    /// The indexes of the channels that have been opened in this one's session, or else all.
    pub(super) fn opened_beside(&self, channel: SessionId) -> Mask {
        self.state().sessions.opened(channel).map_or(Mask::ALL, |opened| Mask(opened.into()))
    }

    /// A hello pays only for its welcome (rule K7). So a session that is unconfirmed at the close is told goodbye only in answer to
    /// its first packet. While one is expected, this is until when.
    pub(super) fn lingers_until(&self) -> Option<Time> {
        let state = self.state();
        let closed_at = state.closed_at?;
        state.sessions.has_unconfirmed(CALL_LIFETIME, closed_at).then_some(closed_at + LINGER)
    }

    /// How many sessions it has.
    pub fn sessions(&self) -> usize {
        self.state().sessions.len()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
