//! Which handler serves which method.

use std::panic::catch_unwind;

use lanebreak_proto::{Method, Verdict};
use rustc_hash::FxHashMap;

use super::handler::{Handler, Permits};
use crate::lanes::roles::Access;

#[derive(Clone, Default)]
pub(crate) struct Routes {
    by_method: FxHashMap<Method, Handler>,
    others: Option<Handler>,
    /// Set while a drain waits for streams, to the length of a short request. Only their calls and withdrawals are taken then.
    pub draining: Option<usize>,
}

impl Routes {
    /// With `None`, for every method that has no handler.
    pub fn insert(&mut self, method: Option<Method>, handler: Handler) {
        let replaced = match method {
            Some(method) => self.by_method.insert(method, handler),
            None => self.others.replace(handler),
        };
        replaced.inspect(|replaced| replaced.retire());
    }

    pub fn handlers(&self) -> impl Iterator<Item = &Handler> {
        self.by_method.values().chain(&self.others)
    }

    /// The methods that take back what another call has begun.
    pub fn of_withdrawals(&self) -> Vec<Method> {
        self.by_method
            .iter()
            .filter_map(|(method, handler)| handler.retired.as_ref().map(|_| *method))
            .collect()
    }

    pub fn takes_inner_calls(&self, method: Method) -> bool {
        self.by_method.get(&method).is_some_and(|handler| handler.takes_inner_calls)
    }

    pub fn retire(&self) {
        self.handlers().for_each(Handler::retire);
    }

    /// A stream's calls never reach a plain handler, nor plain calls a stream's. A forbidden caller does not learn whether
    /// the method exists. `body` is `None` while a long request is still on its way.
    #[inline]
    pub(super) fn find(
        &self,
        access: &Access,
        method: Method,
        is_of_stream: bool,
        body: Option<&[u8]>,
    ) -> Result<&Handler, Verdict> {
        let handler = self.by_method.get(&method).or(self.others.as_ref());
        let is_permitted = match handler.and_then(|handler| handler.permits) {
            Some(Permits::Caller(permits)) => catch_unwind(|| permits(access, method)).unwrap_or(false),
            Some(Permits::Body(permits)) => {
                body.is_none_or(|body| catch_unwind(|| permits(access, method, body)).unwrap_or(false))
            }
            None => access.allows(method),
        };
        if !is_permitted {
            return Err(Verdict::Forbidden);
        }
        // A long request that is here was taken when it was announced, and so has begun.
        let is_new = |short_bytes| body.is_none_or(|body| body.len() <= short_bytes);
        if self.draining.is_some_and(is_new) && !is_of_stream && handler.is_none_or(|it| it.retired.is_none())
        {
            return Err(Verdict::Draining);
        }
        let handler =
            handler.map(|handler| handler.plain.as_deref().filter(|_| !is_of_stream).unwrap_or(handler));
        handler.filter(|handler| handler.serves_streams == is_of_stream).ok_or(Verdict::UnknownMethod)
    }
}
