//! How a server answers a hello: with the session that the caller has already, or with a new one (rule S4).
//!
//! Anyone can replay a hello. So a hello never displaces a confirmed session, and never revives an old name.
//! Anyone on the path can redirect one. So only the server that it names welcomes it (rule S7).

use std::net::SocketAddr;
use std::time::Duration;

use zerocopy::{FromBytes, IntoBytes};

use super::session::Session;
use super::{FORGET_AFTER, Server};
use crate::CALL_LIFETIME;
use crate::express::Shared;
use crate::express::channel::{Channel, Side};
use crate::path::Path;
use crate::route::Route;
use crate::units::{SessionId, Time};
use crate::wire::frame::Reading;
use crate::wire::handshake::{Hello, Preamble, Reject, Welcome};
use crate::wire::{Dropped, Sealed, VERSION, kind};

/// A session that has been silent for this long is no longer validated. It will soon be forgotten, and a
/// call that was sent to it just then would end in doubt.
const VALID_FOR: Duration = Duration::from_secs(50);
/// A hello that names a live session, but comes from another address, may be an attacker's copy. A welcome to
/// a new session would make the real caller give up the old one's calls. So such a hello is ignored until its
/// caller has been sending hellos for this long, which happens only if the caller really has moved.
const MOVED_AFTER: Duration = Duration::from_millis(100);
/// How many hellos are remembered. When the oldest makes way, its session goes too unless it is confirmed.
const MAX_HELLOS: usize = 16_384;
const MAX_SESSIONS: usize = 1 << 18;

/// A hello's nonce and the address that it came from, which its caller's copies of it have in common.
pub(super) type HelloId = ([u8; 16], SocketAddr);

impl Server {
    /// Welcomes a hello to the session that it names, or that a copy of it opened, or else to a new one.
    pub fn handle_hello<T>(
        &mut self,
        now: Time,
        (from, to): (SocketAddr, SocketAddr),
        packet: &[u8],
        shared: &mut Shared<T>,
    ) -> Result<(), Dropped> {
        let (from, path) = origin(from, packet);
        let hello = hello_for_us((from, to), path, packet, shared)?;
        let named = self.sessions.get(&SessionId(hello.previous.get()));
        if named.is_some_and(|session| session.channel.peer != from) && hello.waited() < MOVED_AFTER {
            return Err(Dropped::Replayed);
        }
        let is_valid = |id: &SessionId| {
            self.sessions.get(id).is_some_and(|session| {
                let channel = &session.channel;
                channel.peer == from
                    && channel.key.0 == hello.key.get()
                    && now < session.heard_at + VALID_FOR
                    && session.is_usable(now + FORGET_AFTER)
            })
        };
        let previous = Some(SessionId(hello.previous.get())).filter(is_valid);
        let opened = self.hellos.get(&(hello.preamble.nonce, from)).copied().filter(is_valid);
        if opened.is_some_and(|id| self.sessions[&id].is_confirmed) {
            // This is a copy of a hello whose caller has had its welcome. After a rush of hellos, most of
            // those still in the socket are such copies, and answering them would be wasted work.
            return Err(Dropped::Replayed);
        }
        let id = match previous.or(opened) {
            Some(id) => id,
            None => self.open_session(now, (from, to), hello, shared)?,
        };
        self.sessions.entry(id).and_modify(|session| session.is_awaited = true);
        // A hello to an alias has come through a relay, from an address that its caller does not know.
        let is_tied = previous.is_none() && hello.server == to.into() && !hello.wants_untied();
        self.welcome(now, (id, is_tied), hello, path, shared)
    }

    /// A welcome that `is_tied` to the address that its hello came from is of no use at any other (rule S8).
    fn welcome<T>(
        &self,
        now: Time,
        (id, is_tied): (SessionId, bool),
        hello: &Hello,
        path: Path,
        shared: &mut Shared<T>,
    ) -> Result<(), Dropped> {
        let channel = &self.sessions[&id].channel;
        let welcome = Welcome {
            preamble: Preamble { kind: kind::WELCOME, ..hello.preamble },
            sent_at: hello.sent_at,
            session: id.0.into(),
            incarnation: self.incarnation,
            parameters: channel.ours,
            clock: Reading::of(now),
            features: hello.features.common(shared.config.features),
        };
        let signed = welcome.as_bytes();
        let credential = shared.keys.find(channel.key).ok_or(Dropped::Unauthentic)?;
        let trailer =
            if is_tied { credential.sign_for(signed, channel.peer.ip()) } else { credential.sign(signed) };
        shared.outbox.push_handshake(channel.local, (channel.peer, path), &[signed, &trailer])
    }

    /// The only place where a session is made, and always under a new name (rule S2).
    fn open_session<T>(
        &mut self,
        now: Time,
        (from, to): (SocketAddr, SocketAddr),
        hello: &Hello,
        shared: &mut Shared<T>,
    ) -> Result<SessionId, Dropped> {
        let hello_id = (hello.preamble.nonce, from);
        if self.hello_order.len() >= MAX_HELLOS / shared.config.partitions
            && let Some(oldest) = self.hello_order.pop_front().and_then(|id| self.hellos.remove(&id))
            && self.sessions.get(&oldest).is_some_and(|session| !session.is_confirmed)
        {
            self.forget(now, oldest, shared);
        }
        if self.sessions.len() >= MAX_SESSIONS / shared.config.partitions {
            return Err(Dropped::NoRoom);
        }
        let credential = shared.keys.find(hello.key.into()).ok_or(Dropped::Unauthentic)?;
        let id = Route(hello.preamble.nonce[0]).name(self.names.serial());
        let keyed = (credential.id, credential.secret(hello.server, &hello_id.0, &self.incarnation, id.0));
        let ours = shared.config.parameters_for(from);
        let channel = Channel::new(Side::Server, id, (Some(to.ip()), from), keyed, ours, hello.parameters);
        let session = self.sessions.entry(id).or_insert(Box::new(Session::new(now, channel, hello_id.0)));
        self.timers.set(id, &mut session.due, now + CALL_LIFETIME);
        self.hellos.insert(hello_id, id);
        self.hello_order.push_back(hello_id);
        shared.counters.sessions_opened += 1;
        Ok(id)
    }
}

/// Where the sender of a hello listens, and the path that the hello took. A session is tied to that address, whichever
/// port its packets come from (rule P1). Another version's hello is taken to have come by the first path.
fn origin(source: SocketAddr, packet: &[u8]) -> (SocketAddr, Path) {
    let hello = Hello::ref_from_prefix(packet).ok().filter(|(hello, _)| hello.preamble.version == VERSION);
    let path = hello.map_or(Path::FIRST, |(hello, _)| Path::unpack(hello.sent_at.get()).0);
    (path.listener(source), path)
}

/// Parses and checks a hello. One with another version, an unknown key or another server's address is answered
/// by a hint that says so.
fn hello_for_us<'a, T>(
    (from, to): (SocketAddr, SocketAddr),
    path: Path,
    packet: &'a [u8],
    shared: &mut Shared<T>,
) -> Result<&'a Hello, Dropped> {
    let (preamble, _) = Preamble::ref_from_prefix(packet).map_err(|_| Dropped::Malformed)?;
    let mut reject = |kind, dropped| {
        let reject = Reject { kind, version: VERSION, nonce: preamble.nonce };
        shared.outbox.push_handshake(Some(to.ip()), (from, path), &[reject.as_bytes()]).and(Err(dropped))
    };
    if preamble.version != VERSION {
        return reject(kind::REJECT, Dropped::Unauthentic);
    }
    let hello = Sealed::<Hello>::parse(packet)?.header;
    let Some(credential) = shared.keys.find(hello.key.into()) else {
        return reject(kind::REJECT, Dropped::Unauthentic);
    };
    if !credential.verify(packet) {
        return Err(Dropped::Unauthentic);
    }
    if ![to].iter().chain(&shared.config.aliases).any(|&ours| hello.server == ours.into()) {
        return reject(kind::MISDIRECTED, Dropped::Stray);
    }
    hello.parameters.validate().map(|()| hello)
}
