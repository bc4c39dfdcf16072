//! Attacks, each directed by a string of bytes: the targets of `lab/fuzz/`, which the tests run too.
//!
//! Each panics if the attack did harm. In the two on a live endpoint, host 0 is the victim and host 1 is its honest
//! peer, and their calls to each other must all succeed.

pub(crate) mod input;
mod insider;
pub(super) mod member;
mod outsider;
mod parser;

#[cfg(test)]
mod replay;

pub use self::insider::attack_with_key;
pub use self::outsider::attack_without_key;
pub use self::parser::attack_parser;

use std::sync::LazyLock;

use bytes::Bytes;

use self::input::Input;
use super::network::{ECHO, MS, Network, US, payload};

/// The most things that one input may do, so that every run is short.
const MAX_STEPS: usize = 200;

/// Each honest request starts at a different place in this.
static POOL: LazyLock<Bytes> = LazyLock::new(|| payload(50_000));

/// The calls between the victim and its honest peer, each with its request.
#[derive(Default)]
struct HonestCalls(Vec<(usize, Bytes)>);

impl HonestCalls {
    fn start(&mut self, network: &mut Network, input: &mut Input<'_>) {
        let (from, length) = (input.below(2), input.pick(&[0, 100, 3_000, 9_000, 40_000]));
        let request = POOL.slice(self.0.len()..).slice(..length);
        self.0.push((network.call(from, 1 - from, ECHO, request.clone()), request));
    }

    fn assert_all_succeed(&self, network: &mut Network) {
        for (call, request) in &self.0 {
            let result = network.finish(*call);
            assert!(result.as_ref() == Ok(request), "an honest call ended in {:?}", result.err());
        }
    }
}

/// Lets time pass: from nothing to long enough for sessions to be forgotten.
fn wait(network: &mut Network, input: &mut Input<'_>) {
    network.run(input.pick(&[US, 12 * US, 30 * US, 200 * US, MS, 12 * MS, 40 * MS, 800 * MS, 61_000 * MS]));
}
