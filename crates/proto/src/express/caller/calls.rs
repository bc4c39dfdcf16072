//! The calls that have yet to end. A call is only its token and its terms here: all else is its bundle's.

use bytes::Bytes;
use slotmap::SlotMap;

use super::bundle::{BundleKey, TOO_LATE_PARTS};
use crate::counters::Counters;
use crate::crypto::RoleId;
use crate::express::interface::CallTerms;
use crate::express::{CallHandle, NewCall, Timing};
use crate::failure::Failure;
use crate::units::{Method, Time};

/// A call to start, with what the layers above have chosen for it.
#[derive(Debug)]
pub struct Call {
    /// Its `backup` is ignored.
    pub request: NewCall,
    /// Chooses the key. Without one, the address does (rule K8).
    pub role: Option<RoleId>,
    /// When its address was looked up, or [`Time::NEVER`] for one that was given as such (rule S10).
    pub looked_up_at: Time,
    /// It is never sent, and ends with an empty response when it could have been.
    pub only_connects: bool,
}

impl Call {
    /// The last moment at which it may leave.
    pub fn leave_by(&self) -> Time {
        let timeout = self.request.timeout.min(crate::MAX_TIMEOUT);
        self.request.issued + (timeout - timeout / TOO_LATE_PARTS)
    }
}

impl From<NewCall> for Call {
    fn from(request: NewCall) -> Self {
        Self { request, role: None, looked_up_at: Time::NEVER, only_connects: false }
    }
}

/// A call that has ended, by its token.
pub type Ended<T> = (T, Result<Bytes, Failure>, Timing);

pub struct Open<T> {
    pub token: T,
    /// `None` until it joins one.
    pub bundle: Option<BundleKey>,
    pub method: Method,
    pub(in crate::express) terms: CallTerms,
}

pub struct Calls<T> {
    pub open: SlotMap<CallHandle, Open<T>>,
    pub ended: Vec<Ended<T>>,
}

impl<T> Default for Calls<T> {
    fn default() -> Self {
        Self { open: SlotMap::with_key(), ended: Vec::new() }
    }
}

impl<T> Calls<T> {
    #[inline]
    pub fn begin(&mut self, token: T, call: &NewCall) -> CallHandle {
        self.open.insert(Open { token, bundle: None, method: call.true_method(), terms: call.terms() })
    }

    /// Ends a call, unless it has ended. One that is in a bundle must be ended through that.
    #[inline]
    pub fn end(
        &mut self,
        call: CallHandle,
        result: Result<Bytes, Failure>,
        timing: Timing,
        counters: &mut Counters,
    ) {
        if let Some(Open { token, terms, .. }) = self.open.remove(call) {
            counters.count_call(terms.inner, result.as_ref().err().map(Failure::outcome));
            self.ended.push((token, result, timing));
        }
    }
}
