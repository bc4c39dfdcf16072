//! The tokens that a caller has been given for its addresses in one session (rule V2).

use std::sync::Arc;

use crate::own_addresses::OwnAddresses;
use crate::path::Path;
use crate::units::Time;
use crate::wire::challenge::Token;

/// A caller asks for a challenge after so many packets in a row have had no answer, or after `ASK_AFTER_ANSWERS` show that
/// it is staying on a path. Asking on each new path would add to the congestion that causes most timeouts. The larger count
/// holds under congestion, unless there is a NAT whose mapping could have changed.
const ASK_AFTER_UNANSWERED: [u64; 2] = [3, 6];
const ASK_AFTER_ANSWERS: u8 = 16;

pub(super) struct Tokens {
    pub own_addresses: Arc<OwnAddresses>,
    pub by_path: [Token; Path::COUNT],
    /// The number of the first packet that left after the latest of them came. A challenge to an earlier one may be stale.
    pub since: u64,
    /// The server has seen us at the very address that we have.
    pub keeps_ports: bool,
    /// When the session was opened, or last brought a packet.
    pub heard_at: Time,
    /// When a call first ran out of patience, with no packet since.
    pub stuck_since: Time,
    /// The number of the first packet that left after the server's latest came.
    pub unanswered_from: u64,
    /// The caller's window showed congestion at the session's latest timeout.
    pub is_congested: bool,
    /// The answers in a row to packets on paths that have no token.
    borrowed_answers: u8,
}

impl Tokens {
    pub fn new(now: Time, own_addresses: Arc<OwnAddresses>) -> Self {
        Self {
            own_addresses,
            by_path: Default::default(),
            since: 0,
            keeps_ports: false,
            heard_at: now,
            stuck_since: Time::NEVER,
            unanswered_from: 0,
            is_congested: false,
            borrowed_answers: 0,
        }
    }

    /// The token for the packet with this `number`. On a path that has none, that is another path's, and answers keep to
    /// their old address. To show none asks for a challenge, which waits until there is a need or a calm.
    pub fn to_show(&self, path: Path, number: u64) -> Token {
        let asks = number - self.unanswered_from
            >= ASK_AFTER_UNANSWERED[usize::from(self.keeps_ports && self.is_congested)]
            || self.borrowed_answers >= ASK_AFTER_ANSWERS;
        match self.by_path[path.index()] {
            Token::NONE if !asks => {
                self.by_path.into_iter().find(|&token| token != Token::NONE).unwrap_or_default()
            }
            own => own,
        }
    }

    /// Takes a sealed packet that answers one on `path`.
    pub fn on_packet(&mut self, now: Time, path: Path, next_number: u64) {
        (self.unanswered_from, self.stuck_since) = (next_number, Time::NEVER);
        let is_borrowing = self.by_path[path.index()] == Token::NONE;
        self.borrowed_answers = if is_borrowing { self.borrowed_answers.saturating_add(1) } else { 0 };
        self.heard_at = now;
    }
}
