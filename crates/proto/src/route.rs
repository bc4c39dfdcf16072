//! Which of an endpoint's partitions a packet belongs to (rule W8).
//!
//! An endpoint may be several [`Express`](crate::Express) machines, each of which only calls or only serves. Byte 2 of
//! every express packet is its session's *route*, of which each end chooses its own half. The route is under the packet's
//! tag, and no address goes into it, so a session stays in its partition whichever port its packets come from.

use crate::units::SessionId;
use crate::wire::kind;

/// The low four bits name the caller's partition. The high four name the server's: at random in a nonce, and as
/// [dealt](crate::Dealer) in a session's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route(pub(crate) u8);

/// Which half of an endpoint takes a packet, and by what route.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Destination {
    Caller(Route),
    Server(Route),
}

impl Route {
    /// Where the route lies in a packet: the first byte of a nonce, and the second of a session's name.
    pub const OFFSET: usize = 2;
    /// The bits of a route that each end has.
    pub const BITS: u32 = 4;
    /// The first byte of a hello, which is for a server.
    pub const HELLO: u8 = kind::HELLO;
    /// The first byte of a test of a path, which is for a server too.
    pub const TEST: u8 = kind::TEST;
    /// The first byte of its answer.
    pub const TESTED: u8 = kind::TESTED;
    /// The first byte of every other packet for a server.
    pub const FROM_CALLER: u8 = kind::FROM_CALLER;

    pub(crate) fn new(caller_partition: u8, random: u8) -> Self {
        Self(random << Self::BITS | caller_partition)
    }

    pub(crate) fn of(session: SessionId) -> Self {
        Self(session.0.to_be_bytes()[1])
    }

    /// The same route, but to this one among `each` serving partitions. The bits that so few do not need stay random, for a
    /// successor that has more.
    pub(crate) fn served_by(self, partition: u8, each: usize) -> Self {
        let mask = ((each - 1) as u8) << Self::BITS;
        Self(self.0 & !mask | partition << Self::BITS & mask)
    }

    /// Makes `random` a nonce with this route.
    pub(crate) fn nonce(self, mut random: [u8; 16]) -> [u8; 16] {
        random[0] = self.0;
        random
    }

    /// The name of the session that has this route and the server's `serial` number. It is never zero.
    pub(crate) fn name(self, serial: u64) -> SessionId {
        let mut name = (serial | 1 << SessionId::SERIAL_BITS).to_be_bytes();
        (name[0], name[1]) = (name[1], self.0);
        SessionId(u64::from_be_bytes(name))
    }
}

impl Destination {
    /// A packet that is too short to have a route goes to a partition that will find it malformed.
    pub fn of(packet: &[u8]) -> Self {
        match *packet {
            [kind::HELLO | kind::FROM_CALLER | kind::TEST, _, route, ..] => Self::Server(Route(route)),
            [_, _, route, ..] => Self::Caller(Route(route)),
            _ => Self::Caller(Route(0)),
        }
    }

    /// The partition's place among `each` that call, followed by `each` that serve. `each` is a power of two.
    pub fn partition(self, each: usize) -> usize {
        match self {
            Self::Caller(Route(route)) => usize::from(route) % each,
            Self::Server(Route(route)) => each + usize::from(route >> Route::BITS) % each,
        }
    }
}
