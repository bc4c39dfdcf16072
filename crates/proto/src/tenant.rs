//! What a server says of itself, so that a caller can tell whether the lookup of a name speaks for it (rule S10).

use std::net::IpAddr;
use std::time::Duration;

use crate::crypto::expand;
use crate::units::Time;

/// Beyond so many addresses that came after a server's start, the oldest is forgotten, and so counts as new again.
const MAX_LATER_ADDRESSES: usize = 64;

/// The server that has an address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tenant {
    /// Where it runs.
    pub host: HostId,
    /// It had had the address for at least this long when it sent its welcome.
    pub tenure: Duration,
}

/// A hash of the first label of a host's name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HostId(pub(crate) u32);

impl HostId {
    pub(crate) const BITS: u32 = 21;

    /// `name` may go on with a domain or a port.
    pub fn of(name: &str) -> Self {
        let label = name.split(['.', ':']).next().unwrap_or_default().to_ascii_lowercase();
        Self::from_low_bits(u64::from_be_bytes(expand(&[0; 32], &[label.as_bytes()])))
    }

    pub(crate) fn from_low_bits(bits: u64) -> Self {
        Self((bits % (1 << Self::BITS)) as u32)
    }
}

/// The addresses that a server's host has gained since its start, as a floating one is, with the time of the first hello to each.
#[derive(Default)]
pub(crate) struct LaterAddresses(Vec<(IpAddr, Time)>);

impl LaterAddresses {
    /// For how long the server has had `ip`, if it had the `first` ones from its start.
    pub fn tenure(&mut self, now: Time, ip: IpAddr, first: &[IpAddr]) -> Duration {
        let ip = ip.to_canonical();
        if ip.is_loopback() || first.contains(&ip) {
            return now - Time(0);
        }
        if let Some(&(_, since)) = self.0.iter().find(|&&(known, _)| known == ip) {
            return now - since;
        }
        self.0.truncate(MAX_LATER_ADDRESSES - 1);
        self.0.insert(0, (ip, now));
        Duration::ZERO
    }
}
