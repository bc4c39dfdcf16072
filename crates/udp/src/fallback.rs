//! What a socket does without, where the kernel is old or a sandbox refuses an option.
//!
//! No option is needed to exchange packets, so a refusal is noted and never fails a bind.

use std::fmt;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;

/// One thing that a socket asked for and lacks. Its text says what that costs, and what to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum Fallback {
    SmallBuffers,
    NoOffloads,
    NoSorting,
    NoEcn,
    NoArrivalTimes,
    NoLocalAddresses,
    MayFragment,
    MayLackIpv4,
}

impl Fallback {
    const ALL: [Self; 8] = [
        Self::SmallBuffers,
        Self::NoOffloads,
        Self::NoSorting,
        Self::NoEcn,
        Self::NoArrivalTimes,
        Self::NoLocalAddresses,
        Self::MayFragment,
        Self::MayLackIpv4,
    ];
}

impl fmt::Display for Fallback {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::SmallBuffers => {
                "small socket buffers, which slow bulk and lose bursts of calls: set net.core.rmem_max and \
                 net.core.wmem_max to 4194304 on the host, and allow SO_RCVBUF and SO_SNDBUF"
            }
            Self::NoOffloads => {
                "no offloads, so bulk takes several times the CPU: allow UDP_SEGMENT and UDP_GRO, and turn on the \
                 interface's checksum offload"
            }
            Self::NoSorting => {
                "one socket and one thread for each lane, which limits the rate: allow SO_REUSEPORT and \
                 SO_ATTACH_REUSEPORT_CBPF"
            }
            Self::NoEcn => "no ECN, so only loss shows congestion: allow IP_RECVTOS and IPV6_RECVTCLASS",
            Self::NoArrivalTimes => {
                "no times of arrival, so a wait for a core looks like a queue in the network: allow SO_TIMESTAMPNS"
            }
            Self::NoLocalAddresses => {
                "not knowing which address was called, so only aliases are served: bind one address instead of a \
                 wildcard, or allow IP_PKTINFO and IPV6_RECVPKTINFO"
            }
            Self::MayFragment => {
                "packets that the kernel may fragment if the MTU is wrong: allow IP_MTU_DISCOVER and IPV6_MTU_DISCOVER"
            }
            Self::MayLackIpv4 => "the host's default for whether [::] takes IPv4 too: allow IPV6_V6ONLY",
        })
    }
}

/// A set of them.
#[derive(Debug, Default)]
pub(crate) struct Fallbacks(AtomicU16);

impl Fallbacks {
    pub fn add_if(&self, lacks: bool, fallback: Fallback) {
        self.0.fetch_or(u16::from(lacks) << fallback as u16, Relaxed);
    }

    pub fn iter(&self) -> impl Iterator<Item = Fallback> + use<> {
        let bits = self.0.load(Relaxed);
        Fallback::ALL.into_iter().filter(move |&fallback| bits >> fallback as u16 & 1 == 1)
    }
}

impl Fallback {
    /// Warns through `tracing`, once in a process however many sockets it has.
    pub fn warn(self) {
        static WARNED: AtomicU16 = AtomicU16::new(0);
        if WARNED.fetch_or(1 << self as u16, Relaxed) >> self as u16 & 1 == 0 {
            tracing::warn!(target: "lanebreak", "falling back to {self}");
        }
    }
}
