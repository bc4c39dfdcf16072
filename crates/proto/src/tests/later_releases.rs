//! An endpoint of a later release and one of this release call each other (rule W11).
//!
//! The later one offers a made-up feature. All that it sends is opened, given more than this release knows, and sealed again.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use zerocopy::{FromBytes, IntoBytes};

use super::network::*;
use crate::crypto::{Purpose, Salt, Secret, TRAILER_BYTES};
use crate::express::channel_of;
use crate::units::{Leg, MessageId, Seq, SessionId};
use crate::wire::handshake::{Hello, Welcome};
use crate::wire::{Sealed, SessionHeader, bulk, kind};
use crate::*;

const MADE_UP: u32 = 1 << 20;
/// A frame of type 200.
const UNKNOWN_FRAME: &[u8] = b"\xc8\x00\x05later";
const LENGTHS: [usize; 4] = [0, 100, 5_000, 300_000];

/// Rewrites the packets of the hosts that are of the later release.
#[derive(Default)]
struct Later {
    hosts: Vec<usize>,
    secrets: Vec<(SessionId, Secret)>,
    /// The kinds of packet that it has rewritten.
    kinds: BTreeSet<u8>,
}

impl Later {
    fn rewrite(&mut self, packet: &mut Packet) {
        let (keys, kind) = (Keys::from(key(1)), packet.bytes[0]);
        if kind == kind::WELCOME {
            let welcome = Sealed::<Welcome>::parse(&packet.bytes).unwrap().header;
            let (nonce, session) = (&welcome.preamble.nonce, welcome.session.get());
            let secret = keys.first().secret(packet.from.into(), nonce, &welcome.incarnation, session);
            self.secrets.push(channel_of(SessionId(session), &secret, 0));
        }
        if !self.hosts.contains(&host_at(packet.from)) {
            return;
        }
        self.kinds.insert(kind);
        packet.bytes = match kind {
            kind::HELLO | kind::WELCOME => {
                let signed = [&packet.bytes[..packet.bytes.len() - TRAILER_BYTES], UNKNOWN_FRAME].concat();
                [&signed[..], &keys.first().sign(&signed)].concat()
            }
            kind::FROM_CALLER | kind::FROM_SERVER => self.rewrite_express(&packet.bytes),
            _ => self.rewrite_bulk(&packet.bytes),
        };
    }

    /// Puts an unknown frame before each known one, and a further field at the end of each that has no data.
    fn rewrite_express(&self, bytes: &[u8]) -> Vec<u8> {
        let Sealed { header, body, trailer } = Sealed::<SessionHeader>::parse(bytes).unwrap();
        let secret = &self.secrets.iter().find(|(id, _)| id.0 == header.session.get()).unwrap().1;
        let purpose =
            if header.kind == kind::FROM_CALLER { Purpose::FromCaller } else { Purpose::FromServer };
        let (cipher, number) = (secret.cipher(purpose(0)), Path::unpack(header.number.get()).1);
        let (mut frames, mut out) = (body.to_vec(), header.as_bytes().to_vec());
        assert!(cipher.open((header.salt, number), header.as_bytes(), body, trailer, &mut frames));
        let mut rest = &frames[..];
        while let [frame_type @ 1..=u8::MAX, high, low, tail @ ..] = rest {
            let fields;
            (fields, rest) = tail.split_at(u16::from_be_bytes([*high, *low]).into());
            let further: &[u8] = if matches!(frame_type, 2..=5 | 17 | 19 | 20 | 22) { b"more" } else { b"" };
            let length = ((fields.len() + further.len()) as u16).to_be_bytes();
            out.extend([UNKNOWN_FRAME, &[*frame_type], &length, fields, further].concat());
        }
        out.extend([0; TRAILER_BYTES]);
        cipher.seal((header.salt, number), &mut out, size_of::<SessionHeader>());
        out
    }

    /// Puts an unknown frame after the body.
    fn rewrite_bulk(&self, bytes: &[u8]) -> Vec<u8> {
        let packet = bulk::Packet::parse(bytes).unwrap();
        let messages = self.secrets.iter().flat_map(|&(session, ref secret)| {
            let legs = (0..LENGTHS.len() as u64).flat_map(|seq| [(seq, Leg::Request), (seq, Leg::Response)]);
            legs.map(move |(seq, leg)| (secret, MessageId { session, seq: Seq(seq), leg }))
        });
        let (secret, id) = { messages }.find(|(secret, id)| secret.tag(*id) == packet.header.tag()).unwrap();
        let purpose =
            if matches!(bytes[0], kind::GRANT | kind::DONE) { Purpose::Grants } else { Purpose::Data };
        let (cipher, mut body) = (secret.cipher(purpose(id)), packet.body.to_vec());
        packet.open(&cipher, &mut body).unwrap();
        let mut out = vec![0; bytes.len() + UNKNOWN_FRAME.len()];
        packet.header.seal(&cipher, Salt::draw(), &[&body, UNKNOWN_FRAME].concat(), &mut out);
        out
    }
}

fn with_later(hosts: &[usize]) -> (Network, Rc<RefCell<Later>>) {
    let mut network = Network::new(2);
    network.config.features = Features::from_bits(MADE_UP);
    hosts.iter().for_each(|&host| network.restart(host));
    let later = Rc::new(RefCell::new(Later { hosts: hosts.to_vec(), ..Later::default() }));
    let rewriter = later.clone();
    network.script = Box::new(move |packet| {
        rewriter.borrow_mut().rewrite(packet);
        on_time()
    });
    (network, later)
}

#[test]
fn an_endpoint_with_a_later_feature_and_one_without_call_each_other_in_both_lanes() {
    let (mut network, later) = with_later(&[1]);
    for length in LENGTHS {
        network.echo(0, 1, length);
        network.echo(1, 0, length);
    }
    let (express, bulk) = (network.hosts[0].express.counters(), network.hosts[0].bulk.counters());
    assert_eq!(
        [express.dropped_malformed, express.retransmits, bulk.dropped_malformed, bulk.chunks_lost],
        [0; 4]
    );
    let kinds = [
        kind::HELLO,
        kind::WELCOME,
        kind::FROM_CALLER,
        kind::FROM_SERVER,
        kind::GRANT,
        kind::DONE,
        kind::DATA,
    ];
    assert!(later.borrow().kinds.is_superset(&kinds.into()));
    network.assert_nothing_is_left();
}

#[test]
fn a_session_has_the_features_that_both_of_its_ends_offer() {
    for (hosts, agreed) in [(&[0][..], 0), (&[1], 0), (&[0, 1], MADE_UP)] {
        let (mut network, _) = with_later(hosts);
        network.echo(0, 1, 100);
        let (welcome, _) = Welcome::ref_from_prefix(&network.sent[1].bytes).unwrap();
        assert_eq!(welcome.features, Features::from_bits(agreed));
    }
}

#[test]
fn an_outsider_cannot_take_a_feature_out_of_a_hello() {
    let (mut network, _) = with_later(&[0, 1]);
    network.script = Box::new(|packet| {
        Hello::mut_from_prefix(&mut packet.bytes).unwrap().0.features = Features::default();
        on_time()
    });
    let call = network.call(0, 1, ECHO, payload(10));
    assert_eq!(network.finish(call), Err(Failure::NotExecuted(Refusal::Unreachable)));
}

/// Rule K4.
#[test]
fn the_wide_cipher_is_used_only_if_both_ends_offer_it() {
    for (offers, is_wide) in [([0, 0], false), ([1, 0], false), ([0, 1], false), ([1, 1], true)] {
        let (mut network, later) = with_later(&[]);
        for (host, bits) in offers.into_iter().enumerate() {
            network.config.features = Features::from_bits(bits);
            network.restart(host);
        }
        network.echo(0, 1, 100_000);
        let (session, secret) = later.borrow().secrets[0].clone();
        let request = Purpose::Data(MessageId { session, seq: Seq(0), leg: Leg::Request });
        let data = network.sent.iter().find(|packet| packet.bytes[0] == kind::DATA).unwrap();
        let opens = [Features::default(), Features::WIDE_CIPHER].map(|features| {
            let cipher = secret.clone().with(features.data_width()).cipher(request);
            bulk::Packet::parse(&data.bytes).unwrap().open(&cipher, &mut []).is_ok()
        });
        assert_eq!(opens, [!is_wide, is_wide]);
    }
}
