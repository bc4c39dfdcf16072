//! Buffers for long messages.
//!
//! Fresh memory costs more to fault in than to fill, and freeing it stalls a thread for milliseconds. So a
//! buffer is a piece of the endpoint's reserve, if it has one with room. Other buffers come back to a shelf
//! when their message is dropped, a worker keeps a spare one ready, and workers do all freeing.

mod lent;
mod pages;
mod reserve;

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use lanebreak_proto::{Buffer, Memory};

pub(crate) use self::lent::Lent;
use self::pages::{Block, LARGE_BYTES, fault_in, new_block};
use self::reserve::Reserve;
use crate::workers::Workers;

/// A buffer that has not been used for this long goes back to the system.
const KEEP_FOR: Duration = Duration::from_secs(10);

/// The memory that is not in use.
pub(crate) struct Shelves {
    limit_bytes: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    reserve: Reserve,
    /// A shelf for each power of two, with the time at which each block was put there. The last on a shelf was used
    /// most recently, and is the warmest.
    blocks: [Vec<(Block, Instant)>; 32],
    /// For which shelves a spare is being made.
    ordered: [bool; 32],
    /// Of all the blocks.
    bytes: usize,
}

/// The memory behind one buffer.
enum Room {
    Reserved(BytesMut),
    Block(Block),
}

impl Shelves {
    /// Faults the reserve in. Blocks are kept for as much as it leaves of `limit_bytes`.
    pub fn new(limit_bytes: usize, reserve_bytes: usize) -> Self {
        let state = State { reserve: Reserve::new(reserve_bytes), ..State::default() };
        Self { limit_bytes: limit_bytes.saturating_sub(reserve_bytes), state: Mutex::new(state) }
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

    /// Room that is ready for a message, and whether to make a spare block for the next one like it.
    fn take(&self, bytes: usize) -> (Option<Room>, bool) {
        let (shelf, mut guard) = (shelf_for(bytes), self.state());
        let state = &mut *guard;
        let room = state.reserve.take(bytes).map(Room::Reserved).or_else(|| {
            let (block, _) = state.blocks[shelf].pop()?;
            state.bytes -= block.len();
            Some(Room::Block(block))
        });
        let wants_spare = bytes.next_power_of_two() >= LARGE_BYTES
            && state.blocks[shelf].is_empty()
            && !state.ordered[shelf]
            && !state.reserve.has_room_for(bytes);
        state.ordered[shelf] |= wants_spare;
        (room, wants_spare)
    }

    fn make_spare(&self, bytes: usize) {
        let mut spare = new_block(bytes.next_power_of_two());
        fault_in(&mut spare[..bytes]);
        self.put(Room::Block(spare));
        self.state().ordered[shelf_for(bytes)] = false;
    }

    /// Puts room back for the next message. Returns a block that there is no place for, which the caller must free.
    fn put(&self, room: Room) -> Option<Block> {
        let mut state = self.state();
        match room {
            Room::Reserved(piece) => state.reserve.put(piece),
            Room::Block(block) if state.bytes + block.len() > self.limit_bytes => return Some(block),
            Room::Block(block) => {
                state.bytes += block.len();
                state.blocks[shelf_for(block.len())].push((block, Instant::now()));
            }
        }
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
        let (ready, wants_spare) = self.0.shelves.take(bytes);
        if wants_spare {
            let shelves = self.0.shelves.clone();
            self.0.workers.run(move || shelves.make_spare(bytes));
        }
        let room = ready.unwrap_or_else(|| Room::Block(new_block(bytes.next_power_of_two())));
        Box::new(Pooled { room, length: bytes, home: Arc::downgrade(&self.0) })
    }

    fn release(&mut self, message: Bytes) {
        if message.len() >= LARGE_BYTES {
            self.0.workers.run(move || drop(message));
        }
    }
}

/// A buffer that goes home when it is dropped.
struct Pooled {
    room: Room,
    length: usize,
    home: Weak<Stock>,
}

impl Buffer for Pooled {
    fn capacity(&self) -> usize {
        self.length
    }

    fn window(&mut self, range: Range<usize>) -> &mut [u8] {
        match &mut self.room {
            Room::Reserved(piece) => &mut piece[range],
            Room::Block(block) => &mut block[range],
        }
    }

    fn finish(mut self: Box<Self>, length: usize) -> Bytes {
        self.length = length;
        Bytes::from_owner(*self)
    }
}

impl AsRef<[u8]> for Pooled {
    fn as_ref(&self) -> &[u8] {
        match &self.room {
            Room::Reserved(piece) => &piece[..self.length],
            Room::Block(block) => &block[..self.length],
        }
    }
}

impl Drop for Pooled {
    fn drop(&mut self) {
        let room = std::mem::replace(&mut self.room, Room::Reserved(BytesMut::new()));
        if let Some(home) = self.home.upgrade()
            && let Some(surplus) = home.shelves.put(room)
        {
            home.workers.run(move || drop(surplus));
        }
    }
}
