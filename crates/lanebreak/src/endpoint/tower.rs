//! `tower::Service` on both sides, with the feature `tower`: a [`Client`] to call with, and [`Handler::tower`] to serve.

use std::future::poll_fn;
use std::task::{Context, Poll};

use bytes::Bytes;
use tower_service::Service;

use crate::lanes::serve::Ready;
use crate::{Call, CallError, Endpoint, Handler, HandlerError, Method, Payload, Request, Target};

/// What a [`Client`] sends. Whatever converts into [`Bytes`] converts into this.
#[derive(Clone, Debug)]
pub struct Message {
    /// The request.
    pub body: Payload,
    /// Its [metadata](Endpoint::with_metadata), for a layer to set. If it is empty, the endpoint's is sent.
    pub metadata: Bytes,
}

impl<B: Into<Bytes>> From<B> for Message {
    fn from(body: B) -> Self {
        Self { body: body.into().into(), metadata: Bytes::new() }
    }
}

/// One method of one peer, as a service. It is always ready: an overload fails a call instead.
///
/// A layer that retries should do so only after [`Outcome::NotExecuted`](crate::Outcome), unless the method may run twice.
#[derive(Clone, Debug)]
pub struct Client<P> {
    endpoint: Endpoint,
    peer: P,
    method: Method,
}

impl<P: Target> Client<P> {
    /// Calls `method` of `peer` from `endpoint`.
    pub fn new(endpoint: &Endpoint, peer: P, method: impl Into<Method>) -> Self {
        Self { endpoint: endpoint.clone(), peer, method: method.into() }
    }
}

impl<P: Target + Clone> Service<Message> for Client<P> {
    type Response = Bytes;
    type Error = CallError;
    type Future = Call;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), CallError>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, Message { body, metadata }: Message) -> Call {
        let with_metadata = (!metadata.is_empty()).then(|| self.endpoint.with_metadata(metadata));
        with_metadata.as_ref().unwrap_or(&self.endpoint).call(self.peer.clone(), self.method, body)
    }
}

impl Handler {
    /// Serves with a clone of `service` for each request, once that is ready. It runs as [`Handler::tokio`] does.
    ///
    /// Until then the request waits in the [queue](crate::Builder::handler_queue). One that is cancelled meanwhile, or
    /// whose service fails to become ready, is "not executed".
    ///
    /// # Panics
    ///
    /// Outside a Tokio runtime.
    pub fn tower<S>(service: S) -> Self
    where
        S: Service<Request, Response: Into<Bytes>, Error: Into<HandlerError>, Future: Send>,
        S: Clone + Send + Sync + 'static,
    {
        Self::once_ready(move || {
            let mut service = service.clone();
            async move {
                poll_fn(|context| service.poll_ready(context)).await.map_err(Into::into)?;
                let ready: Ready = Box::new(move |request| {
                    Box::pin(async move { service.call(request).await.map(Into::into).map_err(Into::into) })
                });
                Ok(ready)
            }
        })
    }
}
