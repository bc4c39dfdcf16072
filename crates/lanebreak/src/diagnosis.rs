//! What every endpoint answers about itself, to callers that hold its key.

use crate::serve::Routes;
use crate::{Bytes, Call, Endpoint, Handler, ToPeer};

const PING: &str = "lanebreak.ping";

pub(crate) fn add_routes(routes: &mut Routes) {
    routes.insert(Some(PING.into()), Handler::inline(|request| Ok(request.into_body())));
}

impl Endpoint {
    /// Sends `payload` to `peer`, which sends it back. Every endpoint answers this, unless it is draining.
    #[must_use = "dropping a call cancels it"]
    pub fn ping(&self, peer: impl ToPeer, payload: impl Into<Bytes>) -> Call {
        self.call(peer, PING, payload)
    }
}
