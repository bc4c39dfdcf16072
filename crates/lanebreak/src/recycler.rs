//! Uses shared cells again once nobody else holds them, so that a short call allocates nothing.

use std::collections::VecDeque;
use std::sync::Arc;

const MAX_KEPT: usize = 4_096;
/// How many of the oldest cells to try before allocating.
const TRIES: usize = 4;

/// Only for types that hold nothing of note once their users have done.
pub(crate) struct Recycler<T> {
    /// Reset as they were given back. The memory is then in this core's cache, and taking one waits for no other.
    clean: Vec<Arc<T>>,
    /// Oldest first. Others may still hold them.
    shared: VecDeque<Arc<T>>,
}

impl<T: Default> Recycler<T> {
    pub const fn new() -> Self {
        Self { clean: Vec::new(), shared: VecDeque::new() }
    }

    /// A cell in its default state.
    pub fn take(&mut self) -> Arc<T> {
        for _ in 0..TRIES {
            match self.clean.pop() {
                Some(cell) => return cell,
                None => self.shared.pop_front().map(|cell| self.give_back(cell)),
            };
        }
        self.clean.pop().unwrap_or_default()
    }

    /// Keeps a cell for when nobody else holds it.
    pub fn give_back(&mut self, mut cell: Arc<T>) {
        match Arc::get_mut(&mut cell) {
            Some(contents) if self.clean.len() < MAX_KEPT => {
                *contents = T::default();
                self.clean.push(cell);
            }
            None if self.shared.len() < MAX_KEPT => self.shared.push_back(cell),
            _ => {}
        }
    }
}
