//! What an endpoint's calls do about a peer that is away, and what is known of one.

use std::net::SocketAddr;
use std::time::Duration;

use crate::Endpoint;
use crate::lanes::express::dialled;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Patience {
    FailsFast,
    /// It fails fast only for a suspect, so that a service's member can restart.
    Usual,
    WaitsForReady,
}

impl Endpoint {
    /// The same endpoint, with calls that wait until their deadline for a [suspect](Self::suspects) peer to return. By default they
    /// end at once, "not executed".
    #[must_use]
    pub fn wait_for_ready(&self) -> Self {
        self.with_patience(Patience::WaitsForReady)
    }

    /// The same endpoint, with calls that wait for no peer that is known to be away. As by default, they end at once, "not
    /// executed", if it is [suspect](Self::suspects). They also do if it is a [service](crate::Service)'s member that is draining
    /// or has just fallen silent.
    #[must_use]
    pub fn fail_fast(&self) -> Self {
        self.with_patience(Patience::FailsFast)
    }

    /// [`wait_for_ready`](Self::wait_for_ready), unless [`fail_fast`](Self::fail_fast) was asked for. It is for a layer that has
    /// promised to outlast an outage.
    #[doc(hidden)]
    #[must_use]
    pub fn waiting_by_default(&self) -> Self {
        if self.patience == Patience::Usual { self.wait_for_ready() } else { self.clone() }
    }

    /// The peers that have answered nothing for two seconds of trying, in order. One answer clears a peer.
    pub fn suspects(&self) -> Vec<SocketAddr> {
        self.lanes().suspects()
    }

    /// For how long `peer` has been tried in vain, without this process's own pauses. It is zero for one that answers, or that nobody
    /// has tried, and at least two seconds for a suspect. The default express lane tells only of suspects.
    #[doc(hidden)]
    pub fn silence(&self, peer: SocketAddr) -> Duration {
        self.lanes().silence(dialled(peer))
    }

    fn with_patience(&self, patience: Patience) -> Self {
        let mut endpoint = self.clone();
        endpoint.patience = patience;
        endpoint
    }
}
