//! A request that is taken where it is read, although its work has yet to wait for a runtime.
//!
//! What must stay true: it counts as waiting until that runtime comes to it. So a late runtime still sheds load, and is not ready.

use std::sync::Arc;

use super::accounting::Charge;
use super::{Bundle, Job, Request, Responder};
use crate::lanes::health::Unfinished;
use crate::lanes::host::Host;

/// A request's place in the handlers' queue.
pub struct Turn {
    _charge: Option<Charge>,
    unfinished: Option<Unfinished>,
    bundle: Arc<Bundle>,
}

impl Turn {
    /// For the runtime, once it has come to the work. Returns whether that may start, which it may not after a close.
    #[must_use]
    pub fn take(self) -> bool {
        self.unfinished.into_iter().for_each(Unfinished::finish);
        !self.bundle.lanes().is_closed()
    }
}

impl Job {
    /// Like [`start`](Self::start), for a layer that may answer before the request's work has begun.
    #[doc(hidden)]
    pub fn start_early(mut self) -> Option<(Request, Responder, Turn)> {
        let unfinished = self.responder.unfinished.take();
        let (request, mut responder) = self.start()?;
        responder.charge().set_waiting(true);
        let (_charge, bundle) = (responder.charge.take(), responder.bundle.clone());
        Some((request, responder, Turn { _charge, unfinished, bundle }))
    }
}

impl Responder {
    /// The endpoint that has the request.
    #[doc(hidden)]
    pub fn host(&self) -> Host<'_> {
        Host(self.bundle.lanes())
    }
}
