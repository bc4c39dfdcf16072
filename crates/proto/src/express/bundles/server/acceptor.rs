//! An endpoint's sessions as a server, which all of its serving shards share.
//!
//! What must stay true: a session's name is never used twice (rule S2), and each of its channels is opened at most once. A shard
//! may drop a channel only once its session is forgotten, since the channel has the duplicate table.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use rustc_hash::FxHashMap;
use zerocopy::IntoBytes;

use crate::config::Config;
use crate::crypto::{KeyId, Keys, Secret, TokenKey, Unguessable, expand};
use crate::express::CallerId;
use crate::express::bundles::outbox::Outbox;
use crate::express::bundles::{CHANNELS, channel_of};
use crate::express::channel::{Addressing, Channel};
use crate::express::return_address::ReturnAddress;
use crate::express::server::handshake::{hello_for_us, reply_to};
use crate::express::watermarks::{Slot, Watermarks};
use crate::path::Path;
use crate::route::Route;
use crate::units::{Seq, SessionId, Time};
use crate::wire::bundle::{BUNDLES, Welcome, offered};
use crate::wire::challenge::Sighting;
use crate::wire::handshake::{Hello, Preamble};
use crate::wire::{Dropped, kind};

/// A silent session is forgotten after this long (rule S3).
const FORGET_AFTER: Duration = Duration::from_secs(60);
/// After this much silence a hello gets a new session, since the old one might be forgotten under its first call.
const VALID_FOR: Duration = Duration::from_secs(50);
/// Shards write a session's time this seldom, so that they do not contend for it.
const HEARD_WITHIN: Duration = Duration::from_secs(1);
const MAX_SESSIONS: usize = 1 << 18;

/// Answers hellos, and keeps the sessions that they open.
pub struct Acceptor {
    config: Config,
    keys: Keys,
    incarnation: [u8; 8],
    tokens: TokenKey,
    /// The first has the sessions, and each of the next the channels of a shard. Any further ones are a predecessor's.
    watermarks: Vec<Option<Arc<Watermarks>>>,
    table: Mutex<Table>,
}

struct Table {
    names: Unguessable,
    /// By their names without their routes.
    sessions: FxHashMap<SessionId, Entry>,
    /// The session that each hello opened, so that a copy of it opens no other. A member chooses its nonces, so the hash is keyed.
    by_nonce: HashMap<[u8; 16], SessionId>,
    /// How many sessions have been dealt each value of a route's top bits.
    dealt: [usize; CHANNELS as usize],
}

struct Entry {
    session: Arc<Session>,
    /// A bit for each channel that has been opened. A successor finds it as the watermark of `slot`.
    opened: u64,
    slot: Option<Slot>,
}

/// What a session's channels have in common.
pub struct Session {
    pub name: SessionId,
    key: KeyId,
    secret: Secret,
    hello: Hello,
    /// Where the hello came from, and where to.
    addresses: (SocketAddr, SocketAddr),
    /// [`Time::NEVER`] once the session is forgotten.
    heard_at: AtomicU64,
}

impl Session {
    pub fn caller(&self) -> CallerId {
        CallerId(self.hello.caller.get())
    }

    /// Notes an authentic packet. Returns `false` if the session is forgotten.
    pub fn touch(&self, now: Time) -> bool {
        let heard_at = Time(self.heard_at.load(Relaxed));
        (if now > heard_at + HEARD_WITHIN { Time(self.heard_at.fetch_max(now.0, Relaxed)) } else { heard_at })
            != Time::NEVER
    }

    /// When it will be forgotten unless it is heard from. `None` once it is.
    pub fn expires_at(&self) -> Option<Time> {
        Some(Time(self.heard_at.load(Relaxed))).filter(|&at| at != Time::NEVER).map(|at| at + FORGET_AFTER)
    }

    fn is_valid(&self, now: Time, key: KeyId) -> bool {
        self.key == key && now < Time(self.heard_at.load(Relaxed)) + VALID_FOR
    }
}

impl Acceptor {
    /// A new incarnation. `seed` must be random, secret and never used again.
    ///
    /// `watermarks` has a place for the sessions, then one for each serving shard, and then any that a predecessor has left.
    pub fn new(
        config: Config,
        keys: Keys,
        seed: [u8; 32],
        watermarks: Vec<Option<Arc<Watermarks>>>,
    ) -> Arc<Self> {
        let (names, (sessions, by_nonce, dealt)) =
            (Unguessable::new(expand(&seed, &[b"names"])).with(config.entropy), Default::default());
        let (incarnation, tokens) = (expand(&seed, &[b"incarnation"]), TokenKey::new(&seed));
        let table = Mutex::new(Table { names, sessions, by_nonce, dealt });
        Arc::new(Self { config, keys, incarnation, tokens, watermarks, table })
    }

    pub(super) fn config(&self) -> &Config {
        &self.config
    }

    /// Welcomes a hello to the session that it names, or that a copy of it opened, or else to a new one (rule S4). Returns the
    /// session if it is new. Whoever gets it must [`review`](Self::review) it when it expires.
    pub(super) fn welcome(
        &self,
        now: Time,
        (from, to): (SocketAddr, SocketAddr),
        packet: &[u8],
        outbox: &mut Outbox,
    ) -> Result<Option<Arc<Session>>, Dropped> {
        let reply = reply_to((from, to), packet);
        let hint = |hint: &[u8]| outbox.send_handshake(reply, &[hint]);
        let hello = hello_for_us(to, packet, (&self.keys, &self.config.aliases), hint)?;
        let credential = self.keys.find(hello.key.into()).ok_or(Dropped::Unauthentic)?;
        if hello.features.common(BUNDLES) != BUNDLES {
            return Err(Dropped::Stray);
        }
        let (mut table, features) = (self.table(), hello.features.common(offered(self.config.features)));
        let names =
            [Some(SessionId(hello.previous.get())), table.by_nonce.get(&hello.preamble.nonce).copied()];
        let is_live = |name: &SessionId| {
            let session = table.sessions.get(&name.without_route()).map(|entry| &entry.session);
            session.is_some_and(|it| it.name == *name && it.is_valid(now, credential.id))
        };
        let (name, new) = match names.into_iter().flatten().find(is_live) {
            Some(name) => (name, None),
            None if table.sessions.len() >= MAX_SESSIONS => return Err(Dropped::NoRoom),
            None => {
                let name = table.next_name(hello);
                let secret =
                    credential.secret(hello.server, &hello.preamble.nonce, &self.incarnation, name.0);
                let secret = secret.with(features.data_width());
                let slot = self
                    .sessions_file()
                    .and_then(|file| file.open(now, name.without_route(), !secret.check()));
                let (key, hello, heard_at) = (credential.id, *hello, now.0.into());
                let session = Arc::new(Session { name, key, secret, hello, addresses: (from, to), heard_at });
                table
                    .sessions
                    .insert(name.without_route(), Entry { session: session.clone(), opened: 0, slot });
                table.by_nonce.insert(hello.preamble.nonce, name);
                (name, Some(session))
            }
        };
        drop(table);
        let welcome = Welcome {
            preamble: Preamble { kind: kind::WELCOME, ..hello.preamble },
            sent_at: hello.sent_at,
            session: name.0.into(),
            incarnation: self.incarnation,
            clock: now.into(),
            parameters: self.config.parameters_for(from),
            tenure_ms: 0.into(),
            features,
            sighting: Sighting {
                address: from.into(),
                token: self.tokens.token(name.without_route().0, from),
            },
            terms: hello.terms,
        };
        // A full queue loses the welcome as the network might.
        _ = outbox.send_handshake(reply, &[welcome.as_bytes(), &credential.sign(welcome.as_bytes())]);
        Ok(new)
    }

    /// The channel with this name as it would begin, if it is one of a live session's. It counts for nothing until it is
    /// [opened](Self::open), so that a forged packet uses nothing up.
    pub(super) fn prepare(&self, name: SessionId) -> Option<(Arc<Session>, Channel)> {
        let session = self.table().sessions.get(&name.without_route())?.session.clone();
        let (true_name, secret) = channel_of(session.name, &session.secret, index_of(name));
        let (Session { key, hello, .. }, (from, to)) = (&*session, session.addresses);
        let back = ReturnAddress::new(self.tokens.clone(), from, Path::unpack(hello.sent_at.get()).0);
        let [express_port, bulk_port] = hello.ports.map(u16::from);
        let addressing = Addressing::Server { back, bulk_port, keeps_ports: false };
        let peer = SocketAddr::new(from.ip(), if express_port == 0 { from.port() } else { express_port });
        let (ours, keyed) = (self.config.parameters_for(from), (*key, secret));
        let channel = Channel::new(addressing, name, (Some(to.ip()), peer), keyed, ours, hello.parameters);
        (true_name == name).then_some((session, channel))
    }

    /// Gives a channel to the shard that asks first, with a place for its watermark if there is one.
    pub(super) fn open(
        &self,
        now: Time,
        name: SessionId,
        shard: usize,
    ) -> Result<Option<(Arc<Watermarks>, Slot)>, Dropped> {
        let (mut table, bit) = (self.table(), 1 << index_of(name));
        let entry = table.sessions.get_mut(&name.without_route());
        let entry = entry.filter(|entry| entry.opened & bit == 0).ok_or(Dropped::Stray)?;
        let file = self.watermarks.get(1 + shard).cloned().flatten();
        let place =
            file.and_then(|file| Some((file.clone(), file.open(now, name, entry.session.secret.check())?)));
        // The bit comes second. With it and no slot, a successor could not say that nothing has run.
        entry.opened |= bit;
        if let Some((file, slot)) = self.sessions_file().zip(entry.slot) {
            file.raise(slot, Seq(entry.opened));
        }
        Ok(place)
    }

    /// The final watermark of a predecessor's channel, in the session with this `check` (rule S8).
    pub(super) fn inherited(&self, channel: SessionId, check: u64) -> Option<Seq> {
        let find =
            |name, check| self.watermarks.iter().flatten().find_map(|file| file.inherited(name, check));
        find(channel, check).or_else(|| {
            let Seq(opened) = find(channel.without_route(), !check)?;
            (opened & 1 << index_of(channel) == 0).then_some(Seq(0))
        })
    }

    /// Forgets the session that has this name, if it has expired. Otherwise returns when it will.
    pub(super) fn review(&self, now: Time, name: SessionId) -> Option<Time> {
        let mut table = self.table();
        let session = table.sessions.get(&name.without_route())?.session.clone();
        let forget = |heard_at| (now >= Time(heard_at) + FORGET_AFTER).then_some(Time::NEVER.0);
        if session.heard_at.fetch_update(Relaxed, Relaxed, forget).is_err() {
            return session.expires_at();
        }
        let slot = table.sessions.remove(&name.without_route()).and_then(|entry| entry.slot);
        if let Some((file, slot)) = self.sessions_file().zip(slot) {
            file.forget(slot);
        }
        if table.by_nonce.get(&session.hello.preamble.nonce) == Some(&session.name) {
            table.by_nonce.remove(&session.hello.preamble.nonce);
        }
        table.dealt[usize::from(Route::of(session.name).0 >> Route::BITS)] -= 1;
        None
    }

    /// How many sessions it has.
    pub fn sessions(&self) -> usize {
        self.table().sessions.len()
    }

    fn sessions_file(&self) -> Option<&Watermarks> {
        self.watermarks.first()?.as_deref()
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Table {
    /// Deals a new session to the route that has the fewest.
    fn next_name(&mut self, hello: &Hello) -> SessionId {
        let dealt = (0..CHANNELS).min_by_key(|&bits| self.dealt[usize::from(bits)]).unwrap_or_default();
        self.dealt[usize::from(dealt)] += 1;
        let route = Route::new(hello.preamble.nonce[0] % CHANNELS, dealt);
        let mut names = std::iter::repeat_with(|| route.name(self.names.serial()));
        names.find(|name| !self.sessions.contains_key(&name.without_route())).expect("it has no end")
    }
}

/// Which of its session's channels has this name.
fn index_of(channel: SessionId) -> u8 {
    Route::of(channel).0 % CHANNELS
}
