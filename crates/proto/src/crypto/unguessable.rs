//! A caller's nonces and a server's session names (rules S1 and S2).
//!
//! A member holds the cluster key, so it could enter two others' session if it could predict their nonce and name. Both
//! therefore come from a counter, under a key that never leaves this endpoint. Where the driver offers the kernel's randomness, they
//! come from that instead, so that two copies of a snapshot do not open equal sessions.

use aws_lc_rs::hmac;

use crate::units::SessionId;

/// As in FF1 (NIST SP 800-38G), which also permutes a small domain.
const FEISTEL_ROUNDS: u8 = 10;

/// Values that never repeat, and that cannot be predicted from each other.
pub(crate) struct Unguessable {
    key: hmac::Key,
    count: u64,
    entropy: Option<fn() -> [u8; 16]>,
}

impl Unguessable {
    pub fn new(key: [u8; 32]) -> Self {
        Self { key: hmac::Key::new(hmac::HMAC_SHA256, &key), count: 0, entropy: None }
    }

    /// With `entropy`, a value may repeat by chance. A serial number then does with odds of one in 2^55 for each other.
    pub fn with(self, entropy: Option<fn() -> [u8; 16]>) -> Self {
        Self { entropy, ..self }
    }

    /// A keyed hash of the count.
    pub fn nonce(&mut self) -> [u8; 16] {
        self.count += 1;
        self.entropy.map_or_else(|| self.hash(0, self.count), |draw| draw())
    }

    /// The server's part of a session's name. That is too short for a hash never to repeat, so it is a keyed permutation of the count.
    pub fn serial(&mut self) -> u64 {
        const LOW: u64 = (1 << (SessionId::SERIAL_BITS / 2)) - 1;
        const HIGH: u64 = ((1 << SessionId::SERIAL_BITS) - 1) & !LOW;
        if let Some(draw) = self.entropy {
            return u128::from_be_bytes(draw()) as u64 & (HIGH | LOW);
        }
        self.count += 1;
        (0..FEISTEL_ROUNDS).fold(self.count, |serial, round| {
            let (kept, changed) = if round % 2 == 0 { (LOW, HIGH) } else { (HIGH, LOW) };
            serial ^ u64::from_be_bytes(self.hash(round, serial & kept)) & changed
        })
    }

    fn hash<const N: usize>(&self, round: u8, value: u64) -> [u8; N] {
        let mut input = [round; 9];
        input[1..].copy_from_slice(&value.to_be_bytes());
        *hmac::sign(&self.key, &input).as_ref().first_chunk().expect("SHA-256 has 32 bytes")
    }
}
