//! Keeps queues that are often empty from costing cache misses.

use std::collections::VecDeque;

/// Takes the first item. A queue that this empties starts again at the beginning of its memory. It would otherwise go
/// round all the room that its longest burst has left it, and each item would be a cache miss.
#[inline]
pub fn pop_and_rewind<T>(queue: &mut VecDeque<T>) -> Option<T> {
    let item = queue.pop_front();
    if queue.is_empty() {
        queue.clear();
    }
    item
}

/// Takes all items, in order. A pass has a dozen lists that are nearly always empty, and draining even an empty one runs code
/// that a thread which has just woken must first fetch.
#[inline(always)]
pub fn take_each<T>(list: &mut Vec<T>, take: impl FnMut(T)) {
    if !list.is_empty() {
        list.drain(..).for_each(take);
    }
}
