//! A lock that nobody sleeps on, with a queue of commands for its holder, as in flat combining.
//!
//! What must stay true: a command that is pushed before [`Combiner::lock_or_ask`] is seen by a pass that begins afterwards,
//! or is dropped because the combiner has closed. Either the pusher gets the lock, or the holder learns from
//! [`Held::release`] that it has been asked for another pass. `tests/hand_over.rs` checks that under every interleaving.

use std::sync::PoisonError;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};

use super::sync::{AtomicU8, Mutex, MutexGuard, Queue};

const FREE: u8 = 0;
const HELD: u8 = 1;
/// Held, and somebody wants another pass.
const ASKED: u8 = 2;
/// Nobody takes the lock again.
const CLOSED: u8 = 3;

pub(super) struct Combiner<S, C> {
    word: AtomicU8,
    /// Only the holder of `word` locks this, so it is never contended. It stands in for unsafe code.
    state: Mutex<Option<S>>,
    commands: Queue<C>,
}

/// If this is dropped without [`release`](Self::release), a request for another pass is forgotten.
pub(super) struct Held<'a, S> {
    // Dropped in this order.
    state: MutexGuard<'a, Option<S>>,
    word: Word<'a>,
}

struct Word<'a>(&'a AtomicU8);

impl<S, C> Combiner<S, C> {
    pub fn new(state: S) -> Self {
        Self { word: AtomicU8::new(FREE), state: Mutex::new(Some(state)), commands: Queue::new() }
    }

    pub fn push(&self, command: C) {
        self.commands.push(command);
    }

    pub fn has_commands(&self) -> bool {
        !self.commands.is_empty()
    }

    #[cfg(feature = "tokio")]
    pub fn count_commands(&self) -> usize {
        self.commands.len()
    }

    /// Takes the commands that are there now, so that a pass ends however fast more come.
    pub fn commands(&self) -> impl Iterator<Item = C> {
        std::iter::from_fn(|| self.commands.pop()).take(self.commands.len())
    }

    pub fn is_closed(&self) -> bool {
        self.word.load(Relaxed) == CLOSED
    }

    pub fn try_lock(&self) -> Option<Held<'_, S>> {
        let is_taken = self.word.load(Relaxed) == FREE
            && self.word.compare_exchange(FREE, HELD, Acquire, Relaxed).is_ok();
        is_taken.then(|| self.held())
    }

    /// Takes the lock, or else makes sure that its holder will make another pass. After the close, drops the commands.
    pub fn lock_or_ask(&self) -> Option<Held<'_, S>> {
        // It writes even if the word stays the same, since the write is what publishes the command.
        let ask = |word: u8| Some(if word == FREE { HELD } else { word.max(ASKED) });
        let before = self.word.fetch_update(AcqRel, Relaxed, ask);
        if before == Ok(CLOSED) {
            self.commands().for_each(drop);
        }
        (before == Ok(FREE)).then(|| self.held())
    }

    /// Takes the state out for good, and drops the commands that are left.
    pub fn close(&self, mut held: Held<'_, S>) -> S {
        let state = held.state.take().expect("only a close takes the state");
        held.unlock(CLOSED);
        self.commands().for_each(drop);
        state
    }

    fn held(&self) -> Held<'_, S> {
        Held { state: self.state.lock().unwrap_or_else(PoisonError::into_inner), word: Word(&self.word) }
    }
}

impl<S> Held<'_, S> {
    pub fn state(&mut self) -> &mut S {
        self.state.as_mut().expect("nobody gets the lock after the close")
    }

    /// Returns whether another pass has been asked for, which this thread must now make or pass on.
    #[must_use]
    pub fn release(self) -> bool {
        self.unlock(FREE) == ASKED
    }

    fn unlock(self, next: u8) -> u8 {
        let Self { state, word } = self;
        drop(state);
        std::mem::ManuallyDrop::new(word).0.swap(next, AcqRel)
    }
}

impl Drop for Word<'_> {
    fn drop(&mut self) {
        self.0.swap(FREE, AcqRel);
    }
}
