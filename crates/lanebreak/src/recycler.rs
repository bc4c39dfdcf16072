//! Uses shared cells again once nobody else holds them, so that a short call allocates nothing.

use std::collections::VecDeque;
use std::sync::Arc;

const MAX_KEPT: usize = 4_096;
/// How many of the oldest cells to try before allocating.
const TRIES: usize = 4;

/// A cell may be kept for long before it is reset, so its users must leave nothing large or scarce in it.
pub(crate) struct Recycler<T> {
    /// Cells that nobody else holds. Each was reset when it was given back, which brought its memory into
    /// this core's cache, so taking one does not wait for another core.
    clean: Vec<Arc<T>>,
    /// Oldest first. Others may still hold them.
    shared: VecDeque<Arc<T>>,
}

impl<T: Default> Recycler<T> {
    pub const fn new() -> Self {
        Self { clean: Vec::new(), shared: VecDeque::new() }
    }

    /// A cell in its default state, to be given back later.
    pub fn take(&mut self) -> Arc<T> {
        for _ in 0..TRIES {
            match self.clean.pop() {
                Some(cell) => return cell,
                None => self.shared.pop_front().map(|cell| self.give_back(cell)),
            };
        }
        self.clean.pop().unwrap_or_default()
    }

    /// A cell in its default state, which is used again once its borrowers have dropped it.
    pub fn lend(&mut self) -> Arc<T> {
        let cell = self.take();
        self.give_back(cell.clone());
        cell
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
