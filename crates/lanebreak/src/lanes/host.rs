//! What a layer keeps with an endpoint, which it reaches from the calling side and from the serving side alike.

use std::any::Any;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crate::Method;
use crate::lanes::express::Lanes;
use crate::lanes::operations::{Kind, Operation};

type Hook = Box<dyn FnOnce() + Send>;

/// An endpoint, as a layer sees it. It does not keep the endpoint open.
pub struct Host<'a>(pub(crate) &'a Lanes);

/// What the layers have left with one endpoint.
#[derive(Default)]
pub(crate) struct Layers {
    /// At most one value of each type.
    extensions: Mutex<Vec<Arc<dyn Any + Send + Sync>>>,
    /// The hooks that wait for the close, and whether that has begun.
    closing: Mutex<(Vec<Hook>, bool)>,
}

impl Layers {
    pub fn begin_close(&self) {
        let (hooks, _) = std::mem::replace(&mut *lock(&self.closing), (Vec::new(), true));
        hooks.into_iter().rev().for_each(|hook| hook());
    }

    /// Once the application has let go of the endpoint.
    pub fn drop_extensions(&self) {
        let _extensions = std::mem::take(&mut *lock(&self.extensions));
    }
}

impl Host<'_> {
    /// The one `T` that all clones of this endpoint share. A `T` that held one of those would keep the endpoint open.
    pub fn extension<T: Default + Send + Sync + 'static>(&self) -> Arc<T> {
        let mut extensions = lock(&self.0.layers.extensions);
        let known = extensions.iter().find(|it| it.is::<T>()).and_then(|it| it.clone().downcast().ok());
        known.unwrap_or_else(|| {
            let new = Arc::<T>::default();
            extensions.push(new.clone());
            new
        })
    }

    /// Runs `job` on one of the threads that run blocking handlers.
    pub fn run_on_worker(&self, job: impl FnOnce() + Send + 'static) {
        self.0.workers.run(job);
    }

    /// Runs `hook` as the endpoint begins to close, when [urgent](crate::Endpoint::urgent) calls still leave, or now if it has begun.
    /// The latest hook runs first. It may run on any thread, so it must not wait for long.
    pub fn on_close(&self, hook: impl FnOnce() + Send + 'static) {
        let mut closing = lock(&self.0.layers.closing);
        if !closing.1 {
            return closing.0.push(Box::new(hook));
        }
        drop(closing);
        hook();
    }

    /// For the metrics: this endpoint begins to serve a stream.
    pub fn begin_served_stream(&self, method: Method) -> Operation {
        self.0.operations.begin(Kind::ServedStream, Some(method))
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
