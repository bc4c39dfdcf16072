//! The pool of large buffers, for arriving messages and for the pieces that transfers read from files.
//!
//! Fresh memory costs more to fault in than to fill. So a buffer goes back to the free list of its size when its
//! message is dropped. The free lists never hold more than their limit, and nothing is freed under their lock.

use std::convert::Infallible;
use std::ops::DerefMut;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::thread;
use std::time::{Duration, Instant};

use crate::base::workers::Workers;

/// A block that has not been used for this long goes back to the system.
const KEEP_FOR: Duration = Duration::from_secs(10);

/// Memory of any origin, a power of two long.
pub type Block = Box<dyn DerefMut<Target = [u8]> + Send>;

/// Clones share their free lists.
#[derive(Clone)]
pub struct BufferPool(Arc<Shared>);

struct Shared {
    limit_bytes: usize,
    free_lists: Mutex<FreeLists>,
    /// They do all of its freeing, if it has any.
    workers: Option<Workers>,
}

#[derive(Default)]
struct FreeLists {
    /// A list for each power of two, with the time at which each block came back. The last is the warmest.
    by_size: [Vec<(Block, Instant)>; 32],
    bytes: usize,
    /// Set while a thread waits to trim them. Dropping it wakes that thread.
    trimmer: Option<Sender<Infallible>>,
}

/// A buffer that returns to its pool when it is dropped. It may hold an earlier message.
pub struct Pooled {
    /// `None` only while it is being dropped.
    block: Option<Block>,
    pub(super) length: usize,
    pool: Weak<Shared>,
}

impl BufferPool {
    /// Keeps up to `limit_bytes`, each block for ten seconds.
    pub fn new(limit_bytes: usize) -> Self {
        Self::with_workers(limit_bytes, None)
    }

    pub(super) fn with_workers(limit_bytes: usize, workers: Option<Workers>) -> Self {
        Self(Arc::new(Shared { limit_bytes, free_lists: Mutex::default(), workers }))
    }

    /// A buffer of this `length`. If none is free, `allocate` is asked for a block of a given capacity.
    pub fn take<E>(
        &self,
        length: usize,
        allocate: impl FnOnce(usize) -> Result<Block, E>,
    ) -> Result<Pooled, E> {
        let capacity = length.next_power_of_two();
        let warm = self.0.lock().pop(capacity);
        let block = warm.map_or_else(|| allocate(capacity), Ok)?;
        Ok(Pooled { block: Some(block), length, pool: Arc::downgrade(&self.0) })
    }
}

impl Shared {
    fn put(self: Arc<Self>, block: Block) {
        let mut lists = self.lock();
        if lists.bytes + block.len() > self.limit_bytes {
            drop(lists);
            self.workers.as_ref().inspect(|workers| workers.run(move || drop(block)));
            return;
        }
        lists.bytes += block.len();
        lists.by_size[block.len().ilog2() as usize].push((block, Instant::now()));
        if lists.trimmer.is_some() {
            return;
        }
        let ((trimmer, dropped), pool) = (mpsc::channel(), Arc::downgrade(&self));
        lists.trimmer = Some(trimmer);
        drop(lists);
        let trim = move || trim_until_empty(&pool, &dropped);
        if let Some(workers) = &self.workers {
            workers.run(trim);
        } else if thread::Builder::new().name("lb-trim".into()).spawn(trim).is_err() {
            self.lock().trimmer = None;
        }
    }

    /// Frees the blocks that have long been unused. Returns how long until the next is, unless none is left.
    fn trim(&self) -> Option<Duration> {
        let mut lists = self.lock();
        let is_old = |(_, since): &mut (Block, Instant)| since.elapsed() >= KEEP_FOR;
        let old: Vec<_> = lists.by_size.iter_mut().flat_map(|list| list.extract_if(.., is_old)).collect();
        lists.bytes -= old.iter().map(|(block, _)| block.len()).sum::<usize>();
        let oldest = lists.by_size.iter().filter_map(|list| Some(list.first()?.1)).min();
        lists.trimmer.take_if(|_| oldest.is_none());
        // The blocks are unmapped as this function returns, and the lanes must not wait for the lock meanwhile.
        drop(lists);
        oldest.map(|since| KEEP_FOR.saturating_sub(since.elapsed()))
    }

    fn lock(&self) -> MutexGuard<'_, FreeLists> {
        self.free_lists.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// It also returns as soon as the pool is `dropped`. Blocks that fall due close together are freed together.
fn trim_until_empty(pool: &Weak<Shared>, dropped: &Receiver<Infallible>) {
    while let Some(wait) = pool.upgrade().and_then(|pool| pool.trim()) {
        let _ = dropped.recv_timeout(wait.max(KEEP_FOR / 100));
    }
}

impl FreeLists {
    fn pop(&mut self, capacity: usize) -> Option<Block> {
        let (block, _) = self.by_size[capacity.ilog2() as usize].pop()?;
        self.bytes -= capacity;
        Some(block)
    }
}

impl AsRef<[u8]> for Pooled {
    fn as_ref(&self) -> &[u8] {
        self.block.as_ref().map_or(&[], |block| &block[..self.length])
    }
}

impl AsMut<[u8]> for Pooled {
    fn as_mut(&mut self) -> &mut [u8] {
        self.block.as_mut().map_or(&mut [], |block| &mut block[..self.length])
    }
}

impl Drop for Pooled {
    fn drop(&mut self) {
        if let Some((pool, block)) = self.pool.upgrade().zip(self.block.take()) {
            pool.put(block);
        }
    }
}

#[cfg(test)]
#[path = "pool_tests.rs"]
mod tests;
