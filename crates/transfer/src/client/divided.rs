//! One buffer that several messages are received into at once, each through a window of its own.
//!
//! No two windows overlap, and nothing else touches the buffer while there is one.
#![allow(unsafe_code)]

use std::ops::Range;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};

/// A buffer whose parts can be lent to other threads. It lives until the last of them is back.
pub(crate) struct Divided<B>(Arc<Shared<B>>);

/// Sole access to a part of a [`Divided`] buffer.
pub(crate) struct Window<B> {
    shared: Arc<Shared<B>>,
    range: Range<usize>,
}

struct Shared<B> {
    memory: *mut [u8],
    state: Mutex<State<B>>,
    returned: Condvar,
}

struct State<B> {
    /// From `Box::into_raw`, or null once taken. It is not kept as a `Box`, since moving one asserts sole access to
    /// its contents, and `memory` may point into those.
    buffer: *mut B,
    lent: Vec<Range<usize>>,
}

// SAFETY: `memory` is plain bytes, which only windows reach, and no two windows overlap. No thread ever gets a `&B`:
// the buffer is only moved out or dropped, and `B: Send` allows both on any thread.
unsafe impl<B: Send> Send for Shared<B> {}
// SAFETY: as above, and `state` is behind its lock.
unsafe impl<B: Send> Sync for Shared<B> {}

impl<B: AsMut<[u8]>> Divided<B> {
    /// Takes `buffer` over.
    pub fn new(buffer: B) -> Self {
        let buffer = Box::into_raw(Box::new(buffer));
        // SAFETY: the box is ours, and is not used again until every window is gone.
        let memory = std::ptr::from_mut(unsafe { &mut *buffer }.as_mut());
        let state = Mutex::new(State { buffer, lent: Vec::new() });
        Self(Arc::new(Shared { memory, state, returned: Condvar::new() }))
    }

    /// The buffer's length.
    pub fn bytes(&self) -> usize {
        self.0.memory.len()
    }

    /// Lends `range`, once every window that overlaps it has been dropped.
    ///
    /// # Panics
    ///
    /// If the range is empty, or not within the buffer.
    pub fn window(&self, range: Range<usize>) -> Window<B> {
        assert!(range.start < range.end && range.end <= self.bytes(), "a window lies within its buffer");
        let overlaps = |other: &Range<usize>| other.start < range.end && range.start < other.end;
        self.0.when_none_is_lent(overlaps).lent.push(range.clone());
        Window { shared: self.0.clone(), range }
    }

    /// Gives the buffer back, once every window has been dropped.
    pub fn into_inner(self) -> B {
        self.0.when_none_is_lent(|_| true).take_buffer().expect("only this takes the buffer")
    }
}

impl<B> Shared<B> {
    fn state(&self) -> MutexGuard<'_, State<B>> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn when_none_is_lent(&self, counts: impl Fn(&Range<usize>) -> bool) -> MutexGuard<'_, State<B>> {
        let waited = self.returned.wait_while(self.state(), |state| state.lent.iter().any(&counts));
        waited.unwrap_or_else(PoisonError::into_inner)
    }
}

impl<B> State<B> {
    /// Call this only when there is no window, and no way left to make one.
    fn take_buffer(&mut self) -> Option<B> {
        let buffer = std::mem::replace(&mut self.buffer, std::ptr::null_mut());
        // SAFETY: it came from `Box::into_raw`, and nothing points into it any more.
        (!buffer.is_null()).then(|| *unsafe { Box::from_raw(buffer) })
    }
}

impl<B> Drop for State<B> {
    fn drop(&mut self) {
        self.take_buffer();
    }
}

impl<B> Window<B> {
    fn memory(&self) -> *mut [u8] {
        let start = self.shared.memory.cast::<u8>().wrapping_add(self.range.start);
        std::ptr::slice_from_raw_parts_mut(start, self.range.len())
    }
}

impl<B> AsRef<[u8]> for Window<B> {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: the range is within the buffer, which outlives this window, and is lent to no other.
        unsafe { &*self.memory() }
    }
}

impl<B> AsMut<[u8]> for Window<B> {
    fn as_mut(&mut self) -> &mut [u8] {
        // SAFETY: as for `as_ref`.
        unsafe { &mut *self.memory() }
    }
}

impl<B> Drop for Window<B> {
    fn drop(&mut self) {
        self.shared.state().lent.retain(|lent| *lent != self.range);
        self.shared.returned.notify_all();
    }
}

#[cfg(test)]
#[path = "divided_tests.rs"]
mod tests;
