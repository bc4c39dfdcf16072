//! Hellos that wait their turn.
//!
//! A hello costs several times what a call does, and after a restart every peer sends one at once. So they are
//! taken out of the socket as fast as they come, and answered one at a time between the calls of peers that are
//! in session already.

use std::collections::VecDeque;
use std::net::SocketAddr;

use lanebreak_proto::{HelloPacket, as_hello};

/// More are answered as they come, which slows the lane until the socket sheds the excess.
const MOST_WAITING: usize = 16_384;
/// While the socket has more, a hello is answered only once in this many turns.
const BUSY_TURNS: u32 = 8;

#[derive(Default)]
pub(super) struct Hellos {
    waiting: VecDeque<(SocketAddr, HelloPacket)>,
    turns_passed: u32,
}

impl Hellos {
    /// Keeps the packet for later if it is a hello, and says whether it did.
    pub fn hold(&mut self, from: SocketAddr, packet: &[u8]) -> bool {
        let hello = as_hello(packet).filter(|_| self.waiting.len() < MOST_WAITING);
        self.waiting.extend(hello.map(|&hello| (from, hello)));
        hello.is_some()
    }

    /// The hello to answer in this turn.
    pub fn next(&mut self, socket_is_empty: bool) -> Option<(SocketAddr, HelloPacket)> {
        self.turns_passed = if socket_is_empty { 0 } else { (self.turns_passed + 1) % BUSY_TURNS };
        (self.turns_passed == 0).then(|| self.waiting.pop_front())?
    }
}

#[cfg(test)]
#[path = "hellos_tests.rs"]
mod tests;
