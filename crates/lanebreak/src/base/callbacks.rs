//! Runs the application's code where the application did not ask for it: its destructors, wakers and hooks.
//!
//! What must stay true: none of it runs while this thread holds a partition's lock, since it may use the endpoint or
//! close it. And a panic in it goes no further, since the thread may be serving others.

use std::cell::{Cell, RefCell};
use std::ops::Deref;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::task::Waker;

use bytes::Bytes;
use lanebreak_proto::{Payload, Pool};

thread_local! {
    /// How many [`Deferral`]s this thread has.
    static DEFERRALS: Cell<usize> = const { Cell::new(0) };
    static DEFERRED: RefCell<Vec<Box<dyn FnOnce()>>> = const { RefCell::new(Vec::new()) };
    static COPIES: RefCell<Pool> = RefCell::default();
}

/// Runs `callback` now, and lets no panic out. The panic hook has reported it.
pub(crate) fn contain(callback: impl FnOnce()) {
    let _ = catch_unwind(AssertUnwindSafe(callback));
}

/// Drops each of the application's `values`, and lets no panic out.
pub(crate) fn clear<T>(values: &mut Vec<T>) {
    while !values.is_empty() {
        contain(|| while values.pop().is_some() {});
    }
}

/// Like [`contain`], but during a [`Deferral`] it waits for the end of that.
pub(crate) fn run(callback: impl FnOnce() + 'static) {
    let mut callback = Some(callback);
    if are_deferred() {
        // It fails only in a thread that is ending.
        let _ = DEFERRED
            .try_with(|deferred| deferred.borrow_mut().extend(callback.take().map(|it| Box::new(it) as _)));
    }
    callback.into_iter().for_each(contain);
}

pub(crate) fn wake(waker: Waker) {
    run(move || waker.wake());
}

pub(crate) fn are_deferred() -> bool {
    DEFERRALS.get() > 0
}

/// Puts off this thread's callbacks until it is dropped. It must outlive the lock that it is for.
pub(crate) struct Deferral(());

impl Deferral {
    pub fn begin() -> Self {
        DEFERRALS.set(DEFERRALS.get() + 1);
        Self(())
    }
}

impl Drop for Deferral {
    fn drop(&mut self) {
        DEFERRALS.set(DEFERRALS.get() - 1);
        if !are_deferred() && DEFERRED.try_with(|deferred| !deferred.borrow().is_empty()) == Ok(true) {
            DEFERRED.try_with(RefCell::take).unwrap_or_default().into_iter().for_each(contain);
        }
    }
}

/// A value of the application's, which may be dropped anywhere: its destructor is [`run`] as a callback.
pub(crate) struct Guarded<T: 'static>(Option<T>);

impl<T> Guarded<T> {
    pub fn new(value: T) -> Self {
        Self(Some(value))
    }

    pub fn get(&self) -> &T {
        self.0.as_ref().expect("it is taken only at the end")
    }

    pub fn into_inner(mut self) -> T {
        self.0.take().expect("it is taken only once")
    }
}

impl<T> Deref for Guarded<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.get()
    }
}

impl AsRef<[u8]> for Guarded<Bytes> {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl<T> Drop for Guarded<T> {
    fn drop(&mut self) {
        if let Some(value) = self.0.take() {
            run(move || drop(value));
        }
    }
}

/// The same message, which the lanes may drop anywhere. Any [`Bytes`] may have an owner with a destructor, unless it
/// is unique. A message of up to `short_bytes` is copied, which needs no allocation, and a longer one is [`Guarded`].
pub(crate) fn guard_message(message: Payload, short_bytes: usize) -> Payload {
    if message.pieces().iter().all(Bytes::is_unique) {
        return message;
    }
    let (length, is_lent) = (message.len(), message.is_lent());
    // Each piece is let go of by itself, since a second panic during the first would abort the process.
    let pieces = message.into_pieces().map(Guarded::new);
    if length > short_bytes {
        return pieces.map(Bytes::from_owner).collect::<Payload>().lent(is_lent);
    }
    let pooled = (length > 0).then(|| COPIES.try_with(|pool| pool.borrow_mut().take(length)).ok());
    let mut copy = pooled.flatten().unwrap_or_default();
    pieces.for_each(|piece| copy.extend_from_slice(&piece));
    copy.into()
}
