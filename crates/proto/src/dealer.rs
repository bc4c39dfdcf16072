//! Chooses the serving partition of each new session: the one that has the fewest (rule W8).
//!
//! What must stay true: a hello reaches the partition that has its session. One that names a `previous` session goes by that
//! name. Copies of any other have only their nonce in common, so the choice is remembered by a hash of the nonce.

use std::time::Duration;

use zerocopy::FromBytes;

use crate::driver::MAX_EXPRESS_PARTITIONS;
use crate::route::{Destination, Route};
use crate::units::{SessionId, Time};
use crate::wire::handshake::Hello;

/// Hellos whose nonces collide share a choice, and so fall at random. That is even enough among so many sessions, and a flood
/// of forged hellos can neither take memory nor displace a choice.
const CHOICES: usize = 4_096;
/// A choice is kept this long after its latest hello, as a silent session is (rule S3).
const KEPT_FOR: Duration = Duration::from_secs(60);

/// Deals the hellos of one endpoint. It sees them before they are checked, so it only ever chooses a partition.
#[derive(Default)]
pub struct Dealer {
    /// Empty until the first hello.
    choices: Vec<Choice>,
    /// A partition reports a new session only after its next pass. So within one second, each has at least as many as it had
    /// when it was last chosen, and one more.
    at_least: [usize; MAX_EXPRESS_PARTITIONS],
    second: u32,
}

#[derive(Clone, Copy, Default)]
struct Choice {
    kept_until_second: u32,
    partition: u8,
}

impl Dealer {
    /// Where `hello` goes, among `each` serving partitions that have so many `sessions`.
    pub fn deal(
        &mut self,
        now: Time,
        hello: &[u8],
        each: usize,
        sessions: impl Fn(usize) -> usize,
    ) -> Destination {
        let Ok((Hello { preamble, previous, .. }, _)) = Hello::ref_from_prefix(hello) else {
            return Destination::of(hello);
        };
        if previous.get() != 0 {
            return Destination::Server(Route::of(SessionId(previous.get())));
        }
        let second = (now - Time(0)).as_secs() as u32;
        if second > self.second {
            (self.second, self.at_least) = (second, Default::default());
        }
        self.choices.resize(CHOICES, Choice::default());
        // The first byte is the route, and the rest are random.
        let [route, .., high, low] = preamble.nonce;
        let choice = &mut self.choices[usize::from(u16::from_be_bytes([high, low])) % CHOICES];
        if second >= choice.kept_until_second {
            let loads =
                (0..each).map(|partition| (sessions(partition).max(self.at_least[partition]), partition));
            let (load, partition) = loads.min().unwrap_or_default();
            (self.at_least[partition], choice.partition) = (load + 1, partition as u8);
        }
        choice.kept_until_second = second + KEPT_FOR.as_secs() as u32 + 1;
        Destination::Server(Route(route).served_by(choice.partition, each))
    }
}

#[cfg(test)]
#[path = "dealer_tests.rs"]
mod tests;
