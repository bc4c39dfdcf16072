//! A hello that has had no welcome yet (rules S1 to S6).
//!
//! One exchange serves for first contact, for checking a quiet session and for confirming a restart: a hello names the session that
//! we have, if any, and the welcome names the one to use.

use std::net::SocketAddr;
use std::sync::Arc;

use zerocopy::IntoBytes;

use super::directory::{Directory, Session};
use super::server_clock::ServerClock;
use crate::VERSION;
use crate::config::Config;
use crate::crypto::{Keys, expand};
use crate::express::bundles::outbox::Outbox;
use crate::failure::Refusal;
use crate::path::Path;
use crate::units::{SessionId, Time, WireAddress};
use crate::wire::bundle::{BUNDLES, Welcome, offered};
use crate::wire::handshake::{Hello, Preamble, Reject};
use crate::wire::terms::{RawTerms, Terms};
use crate::wire::{Dropped, Sealed, Transmit, kind};

pub struct Handshake {
    pub nonce: [u8; 16],
    pub began: Time,
    pub hellos: u32,
    /// What to tell calls whose time runs out meanwhile.
    pub trouble: Refusal,
    previous: Option<Arc<Session>>,
}

impl Handshake {
    pub fn new(now: Time, nonce: [u8; 16], previous: Option<Arc<Session>>) -> Self {
        Self { nonce, began: now, hellos: 0, trouble: Refusal::Unreachable, previous }
    }

    pub fn send_hello(
        &mut self,
        now: Time,
        peer: SocketAddr,
        (config, keys, directory): (&Config, &Keys, &Directory),
        outbox: &mut Outbox,
    ) {
        let hello = Hello {
            preamble: Preamble { kind: kind::HELLO, version: VERSION, nonce: self.nonce },
            key: keys.first().id.0.into(),
            sent_at: Path::FIRST.pack(now.0).into(),
            previous: self.previous.as_ref().map_or(0, |session| session.name.0).into(),
            parameters: config.parameters_for(peer),
            server: peer.into(),
            features: offered(config.features),
            ports: config.ports.map(Into::into),
            terms: RawTerms::new(Terms { packet_bytes: 0, is_marked: true }, false),
            caller: expand::<8>(&directory.identity, &[WireAddress::from(peer).as_bytes()]).into(),
            previous_check: 0.into(),
        };
        let (transmit, trailer) =
            (Transmit::control(None, peer, Path::FIRST, 0), keys.first().sign(hello.as_bytes()));
        // A full queue loses the hello as the network might.
        _ = outbox.send_handshake(transmit, &[hello.as_bytes(), &trailer]);
        self.hellos += 1;
    }

    /// Anyone could forge a reject, so it only words the error of calls that no welcome saves.
    pub fn on_reject(&mut self, reject: &Reject) {
        self.trouble = match (reject.kind, reject.version) {
            (kind::MISDIRECTED, _) => Refusal::UnknownAddress,
            (_, VERSION) => Refusal::KeyMismatch,
            (_, theirs) => Refusal::VersionMismatch { theirs },
        };
    }

    /// The session that a welcome names, which may be the previous one, and when its hello left.
    pub fn on_welcome(
        &self,
        now: Time,
        peer: SocketAddr,
        packet: &[u8],
        keys: &Keys,
    ) -> Result<(Arc<Session>, Time), Dropped> {
        let welcome = Sealed::<Welcome>::parse(packet)?.header;
        if !keys.first().verify(packet) {
            return Err(Dropped::Unauthentic);
        }
        let name = SessionId(welcome.session.get());
        if welcome.features.common(BUNDLES) != BUNDLES || name.0 == 0 {
            return Err(Dropped::Malformed);
        }
        welcome.parameters.validate()?;
        let session = self.previous.clone().filter(|previous| previous.name == name).unwrap_or_else(|| {
            Arc::new(Session {
                name,
                incarnation: crate::express::Incarnation(welcome.incarnation),
                key: keys.first().id,
                secret: keys
                    .first()
                    .secret(peer.into(), &self.nonce, &welcome.incarnation, name.0)
                    .with(welcome.features.data_width()),
                theirs: welcome.parameters,
                token: welcome.sighting.token,
                clock: ServerClock::new(now, welcome.clock.into()),
                trust: Default::default(),
                opened: 0.into(),
                is_superseded: false.into(),
            })
        });
        let sent_at = Time(Path::unpack(welcome.sent_at.get()).1).clamp(self.began, now.max(self.began));
        session.trust.prove(sent_at);
        session.clock.on_reading(now, welcome.clock.into());
        Ok((session, sent_at))
    }
}
