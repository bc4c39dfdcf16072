//! Uses shared cells again once nobody else holds them, so that a short call allocates nothing.

use std::collections::VecDeque;
use std::sync::Arc;

const MAX_KEPT: usize = 4_096;

pub(crate) struct Recycler<T> {
    /// Oldest first. Some are still in use.
    lent: VecDeque<Arc<T>>,
}

impl<T: Default> Recycler<T> {
    pub const fn new() -> Self {
        Self { lent: VecDeque::new() }
    }

    /// A cell in its default state. Only for types that hold nothing of note once their users have done.
    pub fn take(&mut self) -> Arc<T> {
        for _ in 0..self.lent.len().min(4) {
            let free =
                self.lent.front_mut().and_then(Arc::get_mut).map(|cell| *cell = T::default()).is_some();
            self.lent.rotate_left(1);
            if let Some(cell) = self.lent.back().filter(|_| free) {
                return cell.clone();
            }
        }
        if self.lent.len() == MAX_KEPT {
            self.lent.pop_front();
        }
        let cell = Arc::<T>::default();
        self.lent.push_back(cell.clone());
        cell
    }
}
