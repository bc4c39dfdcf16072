//! A peer of host 0 that holds the cluster key and follows no rules: it seals whatever it is told to.

use zerocopy::IntoBytes;

use crate::config::Config;
use crate::crypto::{Keys, Purpose, Salt, Secret, TRAILER_BYTES};
use crate::express::channel_of;
use crate::handoff::{Leg, MessageId};
use crate::tests::network::{Network, Packet, US, address, key};
use crate::units::{Seq, SessionId, Tag, Time};
use crate::wire::bulk::{self, BARE_BYTES, Grant, Header, Layout};
use crate::wire::bundle::{Frame, MAX_FRAME_BYTES};
use crate::wire::challenge::{Sighting, Token};
use crate::wire::handshake::{Hello, Preamble, Watermark, Welcome};
use crate::wire::terms::{RawTerms, Terms};
use crate::wire::{Parameters, Sealed, SessionHeader, VERSION, kind};
use crate::{MAX_BATCH_BYTES, bulk_address};

/// Where the member is. No host of the network is.
pub const MEMBER: usize = 9;
/// For a packet to arrive and its answer to be sent.
const MOMENT: std::time::Duration = US;

pub const USUAL_TERMS: Terms = Terms { packet_bytes: 1_472, is_marked: true };

pub fn usual_parameters() -> Parameters {
    Config::default().parameters_for(address(0))
}

/// The member's end of one session.
pub struct Member {
    pub id: SessionId,
    pub parameters: Parameters,
    pub next_number: u64,
    /// How many packets it claims to have missed.
    pub missed: u16,
    pub token: Token,
    pub terms: RawTerms,
    is_caller: bool,
    pub secret: Secret,
}

impl Member {
    /// Asks host 0 for a session.
    pub fn start_handshake(network: &mut Network, nonce: u8, parameters: Parameters) -> Option<Self> {
        let (keys, nonce) = (Keys::from(key(1)), [nonce; 16]);
        let hello = Hello {
            preamble: Preamble { kind: kind::HELLO, version: VERSION, nonce },
            key: keys.first().id.0.into(),
            sent_at: 0.into(),
            previous: 0.into(),
            parameters,
            ports: [7400, 7401].map(Into::into),
            terms: RawTerms::default(),
            caller: 0.into(),
            previous_check: 0.into(),
            previous_channel: 0.into(),
            server: address(0).into(),
            features: Default::default(),
        };
        send(network, [hello.as_bytes(), &keys.first().sign(hello.as_bytes())].concat());
        network.run(MOMENT);
        let welcome = *Sealed::<Welcome>::parse(latest(network, kind::WELCOME).next()?).ok()?.header;
        (welcome.preamble.nonce == nonce).then(|| Self::new(&welcome, parameters, true))
    }

    /// Answers the latest hello of host 0 with a session of this name.
    pub fn welcome(network: &mut Network, id: SessionId, parameters: Parameters) -> Option<Self> {
        network.run(MOMENT);
        let hello = *Sealed::<Hello>::parse(latest(network, kind::HELLO).next()?).ok()?.header;
        let welcome = Welcome {
            preamble: Preamble { kind: kind::WELCOME, ..hello.preamble },
            sent_at: hello.sent_at,
            session: id.0.into(),
            incarnation: [7; 8],
            address_age_ms: 0.into(),
            watermark: Watermark::new(Some(Seq(1)), true),
            parameters,
            clock: Time(0).into(),
            terms: RawTerms::default(),
            sighting: Sighting { address: address(0).into(), token: Token(1.into()) },
            features: Default::default(),
        };
        send(network, [welcome.as_bytes(), &Keys::from(key(1)).first().sign(welcome.as_bytes())].concat());
        Some(Self::new(&welcome, parameters, false))
    }

    fn new(welcome: &Welcome, parameters: Parameters, is_caller: bool) -> Self {
        Self::posing(if is_caller { 0 } else { MEMBER }, welcome, parameters, is_caller)
    }

    /// One end of the session that `welcome` would open with host `server`.
    pub fn posing(server: usize, welcome: &Welcome, parameters: Parameters, is_caller: bool) -> Self {
        let (id, server) = (SessionId(welcome.session.get()), address(server).into());
        let secret =
            Keys::from(key(1)).first().secret(server, &welcome.preamble.nonce, &welcome.incarnation, id.0);
        let (id, secret) = channel_of(id, &secret, 0);
        Self {
            id,
            parameters,
            next_number: 0,
            missed: 0,
            token: welcome.sighting.token,
            terms: RawTerms::new(USUAL_TERMS, false),
            is_caller,
            secret,
        }
    }

    pub fn is_caller(&self) -> bool {
        self.is_caller
    }

    /// Sends a frame, in as many packets as its data needs.
    pub fn say(&mut self, network: &mut Network, mut frame: Frame, mut data: &[u8]) {
        let mut body = [0; 1_400];
        loop {
            let written = frame.write(&mut data, &mut body);
            self.say_raw(network, &body[..written]);
            if data.is_empty() {
                return;
            }
        }
    }

    /// Sends frames that have no data, a full packet at a time.
    pub fn say_all(&mut self, network: &mut Network, frames: impl IntoIterator<Item = Frame>) {
        let (mut body, mut length) = ([0; 1_400], 0);
        for mut frame in frames {
            if length + MAX_FRAME_BYTES > body.len() {
                self.say_raw(network, &body[..std::mem::take(&mut length)]);
            }
            length += frame.write(&mut &[][..], &mut body[length..]);
        }
        self.say_raw(network, &body[..length]);
    }

    pub fn say_raw(&mut self, network: &mut Network, body: &[u8]) {
        let number = self.next_number;
        self.next_number = number.wrapping_add(1);
        let (kind, purpose) = match self.is_caller {
            true => (kind::FROM_CALLER, Purpose::FromCaller(number >> 24)),
            false => (kind::FROM_SERVER, Purpose::FromServer(number >> 24)),
        };
        let header = SessionHeader {
            kind,
            session: self.id.0.into(),
            number: number.into(),
            missed: self.missed.into(),
            token: self.token,
            terms: self.terms,
            salt: Salt::default(),
        };
        let mut packet = [header.as_bytes(), body, &[0; TRAILER_BYTES]].concat();
        self.secret.cipher(purpose).seal((header.salt, number), &mut packet, size_of::<SessionHeader>());
        send(network, packet);
    }

    /// The message of call `seq` that the member sends, or that it receives.
    pub fn message(&self, seq: Seq, we_send_it: bool) -> MessageId {
        let leg = if we_send_it == self.is_caller { Leg::Request } else { Leg::Response };
        MessageId { session: self.id, seq, leg }
    }

    pub fn tag(&self, message: MessageId) -> Tag {
        self.secret.tag(message)
    }

    pub fn grant(&self, network: &mut Network, seq: Seq, grant: &Grant) {
        let (message, mut packet) = (self.message(seq, false), [0; bulk::GRANT_BYTES]);
        let length = grant.seal(
            self.tag(message),
            &self.secret.cipher(Purpose::Grants(message)),
            Salt::default(),
            &mut packet,
        );
        send(network, packet[..length].to_vec());
    }

    /// Sends any bulk packet, under the key that its kind calls for.
    pub fn send_bulk(&self, network: &mut Network, message: MessageId, header: Header, body: &[u8]) {
        let from_receiver = matches!(header.kind, kind::GRANT | kind::DONE);
        let purpose = if from_receiver { Purpose::Grants(message) } else { Purpose::Data(message) };
        let mut packet = vec![0; BARE_BYTES + body.len()];
        header.seal(&self.secret.cipher(purpose), Salt::default(), body, &mut packet);
        send(network, packet);
    }

    /// The grants that host 0 has made for a message, latest first.
    pub fn grants(
        &self,
        network: &Network,
        message: MessageId,
        layout: Layout,
    ) -> impl Iterator<Item = Grant> {
        let (tag, cipher) = (self.tag(message), self.secret.cipher(Purpose::Grants(message)));
        latest(network, kind::GRANT)
            .filter_map(|bytes| bulk::Packet::parse(bytes).ok())
            .filter(move |packet| packet.header.tag() == tag)
            .filter_map(move |packet| Grant::open(&packet, &cipher, layout).ok())
    }
}

/// The packets of one kind that have been sent to the member, latest first.
pub fn latest(network: &Network, kind: u8) -> impl Iterator<Item = &[u8]> {
    let ours = network.sent.iter().rev().filter(|packet| packet.to.ip() == address(MEMBER).ip());
    ours.map(|packet| &packet.bytes[..]).filter(move |bytes| bytes[0] == kind)
}

/// Sends to the lane of host 0 that the packet's kind belongs in.
pub fn send(network: &mut Network, bytes: Vec<u8>) {
    assert!(bytes.len() <= MAX_BATCH_BYTES);
    let [from, to] =
        [MEMBER, 0].map(address).map(|it| if bytes[0] < kind::GRANT { it } else { bulk_address(it) });
    network.inject(Packet::new(from, to, bytes), network.now);
}
