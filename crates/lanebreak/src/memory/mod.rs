//! Buffers for long messages.
//!
//! Fresh memory costs more to fault in than to fill, and freeing it stalls a thread for milliseconds. So a
//! buffer comes back to a shelf when its message is dropped, and workers do all freeing.
//!
//! No huge pages are asked for. Under a hypervisor one can take 20 ms to fault in, and the process's other threads then
//! queue behind it for the memory lock. Small pages spread the same cost over the packets that fill them.

mod lent;
mod room;

use std::ops::{DerefMut, Range};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use lanebreak_proto::{Buffer, Memory, Payload};
use memmap2::MmapMut;

pub(crate) use self::lent::Lent;
pub use self::room::{Room, Scatter};
use crate::workers::Workers;

/// A buffer that has not been used for this long goes back to the system.
const KEEP_FOR: Duration = Duration::from_secs(10);
/// From this size on, a buffer is mapped, so that nothing has to clear it at once, and is freed by a worker.
const LARGE_BYTES: usize = 1 << 20;

type Block = Box<dyn DerefMut<Target = [u8]> + Send>;

fn new_block(capacity: usize) -> Block {
    match (capacity >= LARGE_BYTES).then(|| MmapMut::map_anon(capacity)) {
        Some(Ok(map)) => Box::new(map),
        _ => Box::new(vec![0; capacity]),
    }
}

/// The memory that is not in use.
pub(crate) struct Shelves {
    limit_bytes: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// A shelf for each power of two, with the time at which each block was put there. The last on a shelf was used
    /// most recently, and is the warmest.
    blocks: [Vec<(Block, Instant)>; 32],
    /// Of all the blocks.
    bytes: usize,
}

impl Shelves {
    /// Keeps up to `limit_bytes`.
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, state: Mutex::default() }
    }

    /// Frees the blocks that have long been unused.
    pub fn trim(&self) {
        let mut state = self.state();
        let old = |(_, since): &mut (Block, Instant)| since.elapsed() > KEEP_FOR;
        let freed: Vec<_> = state.blocks.iter_mut().flat_map(|shelf| shelf.extract_if(.., old)).collect();
        state.bytes -= freed.iter().map(|(block, _)| block.len()).sum::<usize>();
        // The blocks are unmapped as this function returns, and the lanes must not wait for the lock meanwhile.
        drop(state);
    }

    /// A block that has held such a message before.
    fn take(&self, bytes: usize) -> Option<Block> {
        let mut state = self.state();
        let (block, _) = state.blocks[shelf_for(bytes)].pop()?;
        state.bytes -= block.len();
        Some(block)
    }

    /// Keeps a block for the next message. Returns it if there is no place for it, and the caller must free it.
    fn put(&self, block: Block) -> Option<Block> {
        let mut state = self.state();
        if state.bytes + block.len() > self.limit_bytes {
            return Some(block);
        }
        state.bytes += block.len();
        state.blocks[shelf_for(block.len())].push((block, Instant::now()));
        None
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The shelf with the smallest blocks that hold so much.
fn shelf_for(bytes: usize) -> usize {
    bytes.next_power_of_two().ilog2() as usize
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
        let block = self.0.shelves.take(bytes).or_else(|| Some(new_block(bytes.next_power_of_two())));
        Box::new(Pooled { block, length: bytes, home: Arc::downgrade(&self.0) })
    }

    fn release(&mut self, message: Payload) {
        if message.len() >= LARGE_BYTES {
            self.0.workers.run(move || drop(message));
        }
    }
}

/// A buffer that goes home when it is dropped.
struct Pooled {
    /// `None` only while it is being dropped.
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
