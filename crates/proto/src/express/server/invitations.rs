//! Policy: which invitations a server accepts, and so sends a response whole though it is not short (rule M2).
//!
//! Such a response passes the pacer and the queue limit of the bulk lane. A session invites only one at a time, so it paces
//! itself. Many sessions together would not, so each partition obliges one.

use std::time::Duration;

use crate::units::{SessionId, Time};
use crate::wire::MAX_HEAD_BYTES;

/// Another session is obliged only this long after the last. A crowd so gets 80 Mbit/s of a partition without grants.
const HELD_FOR: Duration = Duration::from_millis(4);

/// The session that was last obliged, and when.
#[derive(Debug, Default)]
pub(super) struct Invitations(Option<(SessionId, Time)>);

impl Invitations {
    /// Whether to send a `session` a response of this `length` whole.
    pub fn accept(&mut self, now: Time, session: SessionId, length: usize) -> bool {
        let accepts = length <= MAX_HEAD_BYTES
            && self.0.is_none_or(|(last, at)| last == session || now >= at + HELD_FOR);
        if accepts {
            self.0 = Some((session, now));
        }
        accepts
    }
}
