//! A descriptor that an endpoint's close gives back, though others still refer to the endpoint.
//!
//! What must stay true: a descriptor stays open for as long as a thread may pass its number to the kernel, or that thread
//! could reach whatever took the number next. So each use holds it, and whoever lets go last closes it.

use std::sync::{Arc, Mutex, PoisonError, Weak};

use lanebreak_udp::{Inert, Socket};

pub(crate) struct Closable<T> {
    until_closed: Mutex<Option<Arc<T>>>,
    for_users: Weak<T>,
}

impl<T> Closable<T> {
    pub fn new(value: T) -> Self {
        let value = Arc::new(value);
        Self { for_users: Arc::downgrade(&value), until_closed: Some(value).into() }
    }

    pub fn closed() -> Self {
        Self { until_closed: None.into(), for_users: Weak::new() }
    }

    /// Holds it for one use, with no lock. `None` once it has been closed.
    pub fn get(&self) -> Option<Arc<T>> {
        self.for_users.upgrade()
    }

    /// Closes it now, or when its last use ends.
    pub fn close(&self) {
        self.until_closed.lock().unwrap_or_else(PoisonError::into_inner).take();
    }
}

impl Closable<Socket> {
    /// Like [`Self::close`], but the port is free now even if the socket is in use.
    pub fn release(&self, inert: &Closable<Inert>) {
        self.get().zip(inert.get()).inspect(|(socket, inert)| socket.release_to(inert));
        self.close();
    }
}

#[cfg(test)]
#[path = "closable_tests.rs"]
mod tests;
