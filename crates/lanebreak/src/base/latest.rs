//! A value that one thread at a time sets and any read, of which none waits for another, wherever that has stopped.
//!
//! It is a triple buffer that grows. Readers share the newest copy, and the writer takes any other that no reader is still in.

use std::iter::successors;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{OnceLock, RwLock, TryLockError, TryLockResult};

#[derive(Default)]
pub(crate) struct Latest<T> {
    first: Link<T>,
    newest: AtomicUsize,
}

/// One of a list of copies.
#[derive(Default)]
struct Link<T> {
    copy: RwLock<T>,
    next: OnceLock<Box<Link<T>>>,
}

impl<T: Clone + Default> Latest<T> {
    pub fn set(&self, value: T) {
        self.write(|copy| *copy = value);
    }

    /// The same, in place: `overwrite` is given some earlier value.
    pub fn write(&self, overwrite: impl FnOnce(&mut T)) {
        let (newest, mut link) = (self.newest.load(SeqCst), &self.first);
        for nth in 0.. {
            if nth != newest
                && let Some(mut copy) = if_free(link.copy.try_write())
            {
                overwrite(&mut copy);
                drop(copy);
                return self.newest.store(nth, SeqCst);
            }
            link = link.next.get_or_init(Box::default);
        }
    }

    pub fn get(&self) -> T {
        self.read(T::clone)
    }

    pub fn read<R>(&self, look: impl FnOnce(&T) -> R) -> R {
        loop {
            let nth = self.newest.load(SeqCst);
            let link = self.links().nth(nth).expect("the newest has been made");
            if let Some(copy) = if_free(link.copy.try_read()).filter(|_| nth == self.newest.load(SeqCst)) {
                return look(&copy);
            }
        }
    }

    fn links(&self) -> impl Iterator<Item = &Link<T>> {
        successors(Some(&self.first), |link| link.next.get().map(Box::as_ref))
    }
}

fn if_free<G>(attempt: TryLockResult<G>) -> Option<G> {
    match attempt {
        Ok(guard) => Some(guard),
        Err(TryLockError::Poisoned(guard)) => Some(guard.into_inner()),
        Err(TryLockError::WouldBlock) => None,
    }
}

#[cfg(test)]
#[path = "latest_tests.rs"]
mod tests;
