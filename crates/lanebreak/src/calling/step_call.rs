//! The two ways to write one call of a step.

use bytes::Bytes;

use crate::{Method, Payload, Target};

/// One call of a [step](crate::Endpoint::step): `(peer, method, request)`, or `(peer, method, request, metadata)`.
/// A call's own [metadata](crate::Endpoint::with_metadata) takes the place of the endpoint's.
pub trait StepCall {
    /// Whom it is for.
    type Target: Target;

    /// Its parts.
    fn into_parts(self) -> (Self::Target, Method, Payload, Option<Bytes>);
}

impl<P: Target, M: Into<Method>, B: Into<Payload>> StepCall for (P, M, B) {
    type Target = P;

    fn into_parts(self) -> (P, Method, Payload, Option<Bytes>) {
        (self.0, self.1.into(), self.2.into(), None)
    }
}

impl<P: Target, M: Into<Method>, B: Into<Payload>, D: Into<Bytes>> StepCall for (P, M, B, D) {
    type Target = P;

    fn into_parts(self) -> (P, Method, Payload, Option<Bytes>) {
        (self.0, self.1.into(), self.2.into(), Some(self.3.into()))
    }
}
