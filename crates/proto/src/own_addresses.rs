//! Whether a caller believes that it is where a server says it saw it (rule V3).
//!
//! An outsider can copy a packet with a forged source, and pass on the token that goes there. A router that translates
//! addresses does just the same. But the outsider cannot hold back the true packet, so a caller believes in a translation only once it
//! has waited in vain for better. It then remembers the translated IP address, and never waits for that one again.
//! A session that has been seen at the caller's very own address has no such router, so it believes in no other host's.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use crate::units::{Time, WireAddress};

/// How long a call waits for a better address, which is far longer than any ordinary round trip. One with a short timeout
/// waits only `1 / PATIENCE_PARTS` of its time.
const PATIENCE: Duration = Duration::from_millis(100);
const PATIENCE_PARTS: u32 = 4;
/// The most translated addresses that are remembered. No one gateway has more.
const MAX_TRANSLATIONS: usize = 64;

/// The IP addresses that routers give this caller, oldest first. Both lanes use them.
#[derive(Debug, Default)]
pub(crate) struct OwnAddresses(Mutex<VecDeque<[u8; 16]>>);

/// What a caller knows when a server tells it an address.
pub(crate) struct Evidence {
    /// Where the server's packet arrived. The IP address is unspecified if the kernel does not tell.
    pub arrived_at: SocketAddr,
    /// The session's server is known to see our ports as they are.
    pub keeps_ports: bool,
    /// The caller has waited for as long as [`is_out_of_patience`] asks.
    pub has_waited: bool,
}

/// Whether a call with this `deadline`, which has got nothing `since` then, has waited for long enough.
pub(crate) fn is_out_of_patience(now: Time, since: Time, deadline: Time) -> bool {
    now >= patient_until(since, deadline)
}

/// When it will have.
pub(crate) fn patient_until(since: Time, deadline: Time) -> Time {
    since + PATIENCE.min((deadline - since) / PATIENCE_PARTS)
}

impl OwnAddresses {
    pub fn believes(
        &self,
        seen: WireAddress,
        Evidence { arrived_at, keeps_ports, has_waited }: Evidence,
    ) -> bool {
        let own = WireAddress::from(arrived_at);
        if seen == own || arrived_at.ip().is_unspecified() {
            return true;
        }
        if keeps_ports && seen.ip != own.ip {
            return false;
        }
        let mut translations = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let is_our_ip = translations.contains(&seen.ip);
        if has_waited && !is_our_ip {
            if translations.len() == MAX_TRANSLATIONS {
                translations.pop_front();
            }
            translations.push_back(seen.ip);
        }
        has_waited || is_our_ip && !keeps_ports
    }
}
