//! A lock that nobody waits for. Whoever finds it held asks its holder for one more turn, as in flat combining.
//!
//! What must stay true: work that is posted before [`TurnLock::take_or_ask`] is seen by a turn that begins afterwards.
//! Either the poster gets the lock, or the holder learns from [`Held::release`] that it has been asked.
//! `tests/hand_over.rs` checks that under every interleaving.

use std::ops::{Deref, DerefMut};
use std::sync::PoisonError;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};

use super::sync::{AtomicU8, Mutex, MutexGuard};

const FREE: u8 = 0;
const HELD: u8 = 1;
/// Held, and somebody wants another turn.
const ASKED: u8 = 2;

pub(super) struct TurnLock<T> {
    word: AtomicU8,
    /// Only the holder of `word` locks this, so it is never contended. It stands in for unsafe code.
    contents: Mutex<T>,
}

/// If this is dropped without [`release`](Self::release), a request for another turn is forgotten.
pub(super) struct Held<'a, T> {
    // Dropped in this order.
    contents: MutexGuard<'a, T>,
    word: Word<'a>,
}

struct Word<'a>(&'a AtomicU8);

impl<T> TurnLock<T> {
    pub fn new(contents: T) -> Self {
        Self { word: AtomicU8::new(FREE), contents: Mutex::new(contents) }
    }

    pub fn try_take(&self) -> Option<Held<'_, T>> {
        let taken = self.word.load(Relaxed) == FREE
            && self.word.compare_exchange(FREE, HELD, Acquire, Relaxed).is_ok();
        taken.then(|| self.held())
    }

    /// Takes the lock, or else makes sure that its holder will take another turn.
    pub fn take_or_ask(&self) -> Option<Held<'_, T>> {
        // It writes even if the holder has been asked already, since the write is what publishes the work.
        let before =
            self.word.fetch_update(AcqRel, Relaxed, |word| Some(if word == FREE { HELD } else { ASKED }));
        (before == Ok(FREE)).then(|| self.held())
    }

    fn held(&self) -> Held<'_, T> {
        Held {
            contents: self.contents.lock().unwrap_or_else(PoisonError::into_inner),
            word: Word(&self.word),
        }
    }
}

impl<T> Held<'_, T> {
    /// Returns whether another turn has been asked for, which this thread must now take or pass on.
    #[must_use]
    pub fn release(self) -> bool {
        let Self { contents, word } = self;
        drop(contents);
        let asked = word.0.swap(FREE, AcqRel) == ASKED;
        std::mem::forget(word);
        asked
    }
}

impl Drop for Word<'_> {
    fn drop(&mut self) {
        self.0.swap(FREE, AcqRel);
    }
}

impl<T> Deref for Held<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.contents
    }
}

impl<T> DerefMut for Held<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.contents
    }
}
