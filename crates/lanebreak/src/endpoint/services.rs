//! What a service does with the help of an endpoint.

use crate::{BindError, CallError, Choice, Endpoint, Service};

impl Service {
    /// Has `endpoint` call the members, whoever they are at the time, with its key that is named `role`.
    /// See [`Endpoint::call_as`].
    pub fn call_as(&self, endpoint: &Endpoint, role: &str) -> Result<(), BindError> {
        self.give_role(endpoint.lanes(), role)
    }
}

impl Choice {
    /// Tells the service of a failure that it has not seen itself, as when a server says in a response that it is draining.
    /// Calls avoid the error's peer for a tenth of a second, and then until it answers a ping from `endpoint`.
    pub fn avoid(&self, endpoint: &Endpoint, error: &CallError) {
        self.avoid_until_pinged(endpoint.lanes(), error);
    }
}
