//! How a caller gets a session, and learns that it has lost one.
//!
//! One exchange serves for first contact, for checking a silent session and for confirming a restart: a hello
//! names the session that we have, if any, and the welcome names the one to use (rules S1 to S6).

use std::net::SocketAddr;
use std::time::Duration;

use zerocopy::{FromBytes, IntoBytes};

use super::session::Session;
use super::{Caller, Timer};
use crate::crypto::KeyId;
use crate::express::Shared;
use crate::express::channel::{Channel, Side};
use crate::failure::{Doubt, Failure, Refusal};
use crate::units::{SessionId, Time};
use crate::wire::handshake::{Hello, Preamble, Reject, Reset, Welcome};
use crate::wire::{Dropped, Sealed, VERSION, kind, to_micros};

/// The wait for a welcome when the round trip is not known.
const FIRST_WAIT: Duration = Duration::from_millis(2);

/// A copy of our hello that comes from another address can reach another of the server's threads, which names
/// a new session. Believing that would end the old session's calls in doubt. So the right thread gets this long, or the first wait if that
/// is longer, to vouch for the old session before a welcome to a new one is believed (rule S6).
const TIME_TO_VOUCH: Duration = Duration::from_millis(10);

/// Ties a welcome to its hello.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Nonce(pub [u8; 16]);

/// A hello that has had no welcome yet.
pub(super) struct Greeting {
    pub due: Time,
    /// What to tell calls whose time runs out meanwhile.
    pub trouble: Refusal,
    nonce: Nonce,
    key: KeyId,
    previous: Option<SessionId>,
    began: Time,
    first_wait: Duration,
    tries: u32,
}

impl<T> Caller<T> {
    /// Starts greeting a peer, unless that is under way.
    pub(super) fn greet(&mut self, now: Time, address: SocketAddr, shared: &mut Shared<T>) {
        let Some(peer) = self.peers.get_mut(&address).filter(|peer| peer.greeting.is_none()) else { return };
        let key = shared.keys.first().id;
        let session = peer.session.and_then(|id| self.sessions.get(&id));
        let nonce = Nonce(u128::from_be_bytes(self.last_nonce.0).wrapping_add(1).to_be_bytes());
        self.last_nonce = nonce;
        peer.greeting = Some(Box::new(Greeting {
            due: Time::NEVER,
            trouble: Refusal::Unreachable,
            nonce,
            key,
            previous: session.filter(|session| session.channel.key == key).map(|session| session.channel.id),
            first_wait: session.map_or(FIRST_WAIT, |session| self.patience.before_probe(session.rtt, 0)),
            began: now,
            tries: 0,
        }));
        self.greetings.insert(nonce, address);
        self.send_hello(now, address, shared);
    }

    /// Repeats a hello that has had no welcome, unless no call needs it any more or the key has changed.
    pub(super) fn greet_again(&mut self, now: Time, nonce: Nonce, shared: &mut Shared<T>) {
        let Some(&address) = self.greetings.get(&nonce) else { return };
        let Some(peer) = self.peers.get_mut(&address) else { return };
        let session = peer.session.and_then(|id| self.sessions.get(&id));
        let wanted = !peer.waiting.is_empty() || session.is_some_and(|session| session.calls().len() > 0);
        if wanted && peer.greeting.as_ref().is_some_and(|greeting| greeting.key == shared.keys.first().id) {
            return self.send_hello(now, address, shared);
        }
        peer.greeting = None;
        self.greetings.remove(&nonce);
        self.launch_waiting(now, address, shared);
        self.tidy_peer(address);
    }

    fn send_hello(&mut self, now: Time, address: SocketAddr, shared: &mut Shared<T>) {
        let Some(greeting) = self.peers.get_mut(&address).and_then(|peer| peer.greeting.as_mut()) else {
            return;
        };
        let hello = Hello {
            preamble: Preamble { kind: kind::HELLO, version: VERSION, nonce: greeting.nonce.0 },
            key: greeting.key.0.into(),
            sent_at: now.0.into(),
            previous: greeting.previous.map_or(0, |id| id.0).into(),
            terms: shared.config.terms_for(address),
            waited_us: to_micros(now - greeting.began),
            server: address.into(),
        };
        let trailer = shared.keys.first().sign(hello.as_bytes());
        // A full queue loses the hello as the network might.
        let _ = shared.outbox.push_handshake(None, address, &[hello.as_bytes(), &trailer]);
        shared.counters.hellos_sent += 1;
        let wait = self.patience.back_off(greeting.first_wait, greeting.tries);
        self.timers.set(Timer::Greeting(greeting.nonce), &mut greeting.due, now + wait);
        greeting.tries += 1;
    }

    pub fn handle_welcome(
        &mut self,
        now: Time,
        packet: &[u8],
        shared: &mut Shared<T>,
    ) -> Result<(), Dropped> {
        let welcome = Sealed::<Welcome>::parse(packet)?.header;
        let nonce = Nonce(welcome.preamble.nonce);
        let address = *self.greetings.get(&nonce).ok_or(Dropped::Stray)?;
        let peer = self.peers.get_mut(&address).ok_or(Dropped::Stray)?;
        let greeting = peer.greeting.as_deref_mut().ok_or(Dropped::Stray)?;
        let Greeting { key, previous, began, first_wait, .. } = *greeting;
        let credential = shared.keys.find(key).filter(|credential| credential.verify(packet));
        let credential = credential.ok_or(Dropped::Unauthentic)?;
        let (id, sent_at) = (SessionId(welcome.session.get()), Time(welcome.sent_at.get()).min(now));
        welcome.terms.validate()?;
        if previous != Some(id) && (id.0 == 0 || self.sessions.contains_key(&id)) {
            return Err(Dropped::Malformed);
        }
        let believed_at = began + TIME_TO_VOUCH.max(first_wait);
        if previous.is_some_and(|previous| previous != id) && now < believed_at {
            self.timers.set(Timer::Greeting(nonce), &mut greeting.due, believed_at);
            return Ok(());
        }
        peer.greeting = None;
        self.greetings.remove(&nonce);

        if previous == Some(id) {
            // If we have forgotten the session meanwhile, we no longer know its next number and cannot use
            // it. Any call that waits then starts another greeting, which asks for a new session.
            if let Some(session) = self.sessions.get_mut(&id) {
                session.prove(sent_at);
                shared.counters.sessions_confirmed += 1;
            }
        } else {
            let keyed = (key, credential.secret(address.into(), &nonce.0, &welcome.incarnation, id.0));
            let ours = shared.config.terms_for(address);
            let channel = Channel::new(Side::Caller, id, (None, address), keyed, ours, welcome.terms);
            let session = Box::new(Session::new(now, channel, sent_at, shared.config.link));
            let session = self.sessions.entry(id).or_insert(session);
            session.touch(now, &mut self.timers);
            peer.session = Some(id);
            shared.counters.sessions_opened += 1;
            if let Some(lost) = previous {
                self.lose_session(now, lost, shared);
            }
        }
        self.launch_waiting(now, address, shared);
        self.tidy_peer(address);
        Ok(())
    }

    /// Nobody can say any more what became of this session's calls, and they never move to another (rule O1).
    fn lose_session(&mut self, now: Time, id: SessionId, shared: &mut Shared<T>) {
        let Some(session) = self.sessions.get(&id) else { return };
        for handle in session.calls().collect::<Vec<_>>() {
            self.end(now, handle, Err(Failure::Unknown(Doubt::SessionLost)), shared);
        }
        self.sessions.remove(&id);
        shared.counters.sessions_lost += 1;
    }

    /// Anyone could forge a reject, so it only changes the error that waiting calls get at their deadlines.
    pub fn handle_reject(&mut self, packet: &[u8]) -> Result<(), Dropped> {
        let reject = Reject::ref_from_bytes(packet).map_err(|_| Dropped::Malformed)?;
        let address = self.greetings.get(&Nonce(reject.nonce)).ok_or(Dropped::Stray)?;
        let greeting =
            self.peers.get_mut(address).and_then(|peer| peer.greeting.as_mut()).ok_or(Dropped::Stray)?;
        greeting.trouble = match (reject.kind, reject.version) {
            (kind::MISDIRECTED, _) => Refusal::UnknownAddress,
            (_, VERSION) => Refusal::KeyMismatch,
            (_, theirs) => Refusal::VersionMismatch { theirs },
        };
        Ok(())
    }

    /// Anyone could forge a reset, so it only makes us check the session by a hello.
    pub fn handle_reset(&mut self, now: Time, packet: &[u8], shared: &mut Shared<T>) -> Result<(), Dropped> {
        let reset = Reset::ref_from_bytes(packet).map_err(|_| Dropped::Malformed)?;
        let id = SessionId(reset.session.get());
        let session = self.sessions.get_mut(&id).ok_or(Dropped::Stray)?;
        session.proven_at = None;
        let (address, in_use) = (session.channel.peer, session.calls().len() > 0);
        if in_use && self.peers.get(&address).is_some_and(|peer| peer.session == Some(id)) {
            self.greet(now, address, shared);
        }
        Ok(())
    }
}
