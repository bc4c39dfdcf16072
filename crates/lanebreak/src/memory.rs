//! Buffers for long messages.
//!
//! Fresh memory costs more to fault in than to fill, and freeing it stalls a thread for milliseconds. So buffers
//! come back to a pool when their message is dropped, a worker keeps a spare one ready, and workers do all freeing.

use std::ops::{DerefMut, Range};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use lanebreak_proto::{Buffer, Memory};
use memmap2::{Advice, MmapMut};

use crate::slot::Slot;
use crate::workers::Workers;

/// From this size on, memory is mapped in huge pages, made ready ahead, and freed by a worker.
const LARGE_BYTES: usize = 1 << 20;
const PAGE_BYTES: usize = 4_096;
/// A buffer that has not been used for this long goes back to the system.
const KEEP_FOR: Duration = Duration::from_secs(10);

type Block = Box<dyn DerefMut<Target = [u8]> + Send>;

/// The buffers that are not in use.
pub(crate) struct Shelves {
    limit_bytes: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By the logarithm of their size. The last was used most recently, and is the warmest.
    blocks: [Vec<(Block, Instant)>; 32],
    /// For which sizes a spare is being made.
    ordered: [bool; 32],
    bytes: usize,
}

impl Shelves {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, state: Mutex::default() }
    }

    /// Frees what has long been unused.
    pub fn trim(&self) {
        let mut state = self.state();
        let old = |(_, since): &mut (Block, Instant)| since.elapsed() > KEEP_FOR;
        let freed: Vec<_> = state.blocks.iter_mut().flat_map(|shelf| shelf.extract_if(.., old)).collect();
        state.bytes -= freed.iter().map(|(block, _)| block.len()).sum::<usize>();
        drop(state);
    }

    /// Gives the block back if there is no room for it.
    fn put(&self, block: Block) -> Option<Block> {
        let mut state = self.state();
        if state.bytes + block.len() > self.limit_bytes {
            return Some(block);
        }
        state.bytes += block.len();
        state.blocks[block.len().ilog2() as usize].push((block, Instant::now()));
        None
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// What a bulk lane draws its buffers from.
pub(crate) struct Pool(Arc<Stock>);

struct Stock {
    shelves: Arc<Shelves>,
    workers: Workers,
}

impl Pool {
    pub fn new(shelves: Arc<Shelves>, workers: Workers) -> Self {
        Self(Arc::new(Stock { shelves, workers }))
    }
}

impl Memory for Pool {
    fn allocate(&mut self, bytes: usize) -> Box<dyn Buffer> {
        let (capacity, shelves) = (bytes.next_power_of_two(), &self.0.shelves);
        let size = capacity.ilog2() as usize;
        let mut state = shelves.state();
        let kept = state.blocks[size].pop().map(|(block, _)| block);
        state.bytes -= kept.as_ref().map_or(0, |block| block.len());
        let wants_spare = capacity >= LARGE_BYTES && state.blocks[size].is_empty() && !state.ordered[size];
        state.ordered[size] |= wants_spare;
        drop(state);

        if wants_spare {
            let shelves = shelves.clone();
            self.0.workers.run(move || {
                let mut spare = new_block(capacity);
                spare[..bytes].iter_mut().step_by(PAGE_BYTES).for_each(|byte| *byte = 1);
                shelves.put(spare);
                shelves.state().ordered[size] = false;
            });
        }
        let block = Some(kept.unwrap_or_else(|| new_block(capacity)));
        Box::new(Pooled { block, length: bytes, home: Arc::downgrade(&self.0) })
    }

    fn release(&mut self, message: Bytes) {
        if message.len() >= LARGE_BYTES {
            self.0.workers.run(move || drop(message));
        }
    }
}

fn new_block(capacity: usize) -> Block {
    match (capacity >= LARGE_BYTES).then(|| MmapMut::map_anon(capacity)) {
        Some(Ok(map)) => {
            // Without huge pages it is only slower.
            let _ = map.advise(Advice::HugePage);
            Box::new(map)
        }
        _ => Box::new(vec![0; capacity]),
    }
}

/// A buffer that goes home when it is dropped.
struct Pooled {
    block: Option<Block>,
    length: usize,
    home: Weak<Stock>,
}

impl Buffer for Pooled {
    fn capacity(&self) -> usize {
        self.length
    }

    fn window(&mut self, range: Range<usize>) -> &mut [u8] {
        self.block.as_mut().map_or(&mut [], |block| &mut block[range])
    }

    fn finish(mut self: Box<Self>, length: usize) -> Bytes {
        self.length = length;
        Bytes::from_owner(*self)
    }
}

impl AsRef<[u8]> for Pooled {
    fn as_ref(&self) -> &[u8] {
        self.block.as_ref().map_or(&[], |block| &block[..self.length])
    }
}

impl Drop for Pooled {
    fn drop(&mut self) {
        if let Some(home) = self.home.upgrade()
            && let Some(surplus) = self.block.take().and_then(|block| home.shelves.put(block))
        {
            home.workers.run(move || drop(surplus));
        }
    }
}

/// A caller's own buffer, while the lanes have it. It goes back through the call's slot.
pub(crate) struct Lent<B: Send + 'static> {
    buffer: Option<B>,
    capacity: usize,
    /// `None` once the buffer is in it.
    slot: Option<Arc<Slot>>,
    length: usize,
    workers: Workers,
}

impl<B: AsMut<[u8]> + Send> Lent<B> {
    pub fn new(mut buffer: B, slot: Arc<Slot>, workers: Workers) -> Self {
        Self { capacity: buffer.as_mut().len(), buffer: Some(buffer), slot: Some(slot), length: 0, workers }
    }

    /// The buffer and the length of the response in it, from the slot of a call that succeeded.
    pub fn reclaim(slot: &Slot) -> (B, usize) {
        let lent = slot.take_buffer().and_then(|lent| lent.downcast::<Self>().ok());
        let filled = lent.and_then(|mut lent| Some((lent.buffer.take()?, lent.length)));
        filled.expect("a call into a buffer succeeds only once that buffer is back")
    }
}

impl<B: AsMut<[u8]> + Send> Buffer for Lent<B> {
    fn capacity(&self) -> usize {
        self.capacity
    }

    fn window(&mut self, range: Range<usize>) -> &mut [u8] {
        self.buffer.as_mut().map_or(&mut [], |buffer| &mut buffer.as_mut()[range])
    }

    fn finish(mut self: Box<Self>, length: usize) -> Bytes {
        self.length = length;
        if let Some(slot) = self.slot.take() {
            slot.put_buffer(self);
        }
        Bytes::new()
    }
}

impl<B: Send> Drop for Lent<B> {
    fn drop(&mut self) {
        if let Some(buffer) = self.buffer.take() {
            self.workers.run(move || drop(buffer));
        }
    }
}
