//! Checks that no key and nonce ever seal two different packets (rule K4). It knows the wire only from `docs/protocol.md`.

use rustc_hash::FxHashMap;

/// What names a packet's key, and its number under that key.
type Nonce = (u8, [u8; 16]);

/// The trailer of each sealed packet that has been sent, by its nonce.
#[derive(Default)]
pub(super) struct Nonces(FxHashMap<Nonce, [u8; 16]>);

impl Nonces {
    pub fn check(&mut self, packet: &[u8]) {
        let field =
            |start: usize| *packet[start..].first_chunk::<16>().expect("a sealed packet has a header");
        let nonce = match packet[0] {
            kind @ (0x05 | 0x06) => {
                let mut session_and_number = field(1);
                // The path is no part of the number.
                session_and_number[8] &= 0x1f;
                (kind, session_and_number)
            }
            // A GRANT and a DONE share a key, and so do DATA and a MARKER.
            kind @ 0x10..=0x13 => (kind & !1, field(2)),
            _ => return,
        };
        let trailer = field(packet.len() - 16);
        assert_eq!(*self.0.entry(nonce).or_insert(trailer), trailer, "two packets have the nonce {nonce:?}");
    }
}
