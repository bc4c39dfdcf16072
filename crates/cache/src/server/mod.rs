//! The server: five handlers around a [`Store`] and its [`Tickets`].
//!
//! Handlers that only read run in the express lane. Those that may free a value run on [`writers`], and free it
//! after they have let go of the lock, because unmapping megabytes would hold up every lookup.

mod headroom;
mod store;
#[cfg(test)]
mod tests;
mod tickets;
mod writers;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use lanebreak::{Builder, Handler, HandlerError, MAX_MESSAGE_BYTES, Request};

use self::headroom::Headroom;
use self::store::{Entry, Store};
use self::tickets::Tickets;
use crate::wire;

/// The least memory that an endpoint accepts for messages in flight.
const MIN_MOVING_BYTES: usize = 1 << 20;

type Reply = Result<Bytes, HandlerError>;

/// Makes `builder`'s endpoint a cache that holds `memory_bytes`. It takes over [`Builder::handle_others`].
///
/// By default there is a lane thread for every four cores, up to eight. They sleep when they have no work.
pub fn server(builder: Builder, memory_bytes: usize, lane_threads: Option<usize>) -> Builder {
    let cache = Arc::new(Cache {
        store: Mutex::new(Store::new(memory_bytes)),
        tickets: Mutex::default(),
        headroom: Headroom::start(memory_bytes),
    });
    let serve = |method: fn(&Cache, Request) -> Reply| {
        let cache = cache.clone();
        move |request| method(&cache, request)
    };
    let lane_threads = lane_threads.unwrap_or_else(crate::parallelism);
    // An endpoint lets one caller have half of its memory, and one client may ask for all that there is.
    let moving_bytes = lane_threads.max(2) * memory_bytes.clamp(MIN_MOVING_BYTES, MAX_MESSAGE_BYTES);
    builder
        .lane_threads(lane_threads)
        .memory_bytes(moving_bytes)
        .handle(wire::LOOK_UP, Handler::inline(serve(Cache::look_up)))
        .handle(wire::GET, Handler::inline(serve(Cache::get)))
        .handle(wire::OFFER, Handler::inline(serve(Cache::offer)))
        .handle_others(writers::handler(lane_threads + 1, serve(Cache::write)))
}

struct Cache {
    store: Mutex<Store>,
    tickets: Mutex<Tickets>,
    headroom: Headroom,
}

impl Cache {
    fn look_up(&self, request: Request) -> Reply {
        let keys = wire::read_keys(request.body())?;
        let mut store = lock(&self.store);
        let lengths = keys.iter().map(|key| store.get(key).map_or(0, |value| value.len() as u32));
        Ok(lengths.flat_map(u32::to_be_bytes).collect())
    }

    fn get(&self, request: Request) -> Reply {
        Ok(lock(&self.store).get(request.body()).cloned().unwrap_or_default())
    }

    fn offer(&self, request: Request) -> Reply {
        let keys = wire::read_keys(request.body())?;
        let mut tickets = lock(&self.tickets);
        Ok(keys.iter().flat_map(|key| tickets.issue(request.peer(), key).0.to_be_bytes()).collect())
    }

    fn write(&self, request: Request) -> Reply {
        if request.method() == wire::DELETE { self.delete(request) } else { self.put(request) }
    }

    fn put(&self, request: Request) -> Reply {
        let key = lock(&self.tickets).redeem(request.method());
        let key = key.ok_or("this cache has no such method or ticket; if it has restarted, store again")?;
        let entry = Entry::new(&key, request.into_body());
        let mut store = lock(&self.store);
        let (evicted, free_bytes) = (store.insert(key, entry)?, store.free_bytes());
        drop(store);
        self.headroom.report(free_bytes);
        drop(evicted);
        Ok(Bytes::new())
    }

    fn delete(&self, request: Request) -> Reply {
        let keys = wire::read_keys(request.body())?;
        let removed = keys.iter().map(|key| lock(&self.store).remove(key));
        Ok(removed.map(|entry| u8::from(entry.is_some())).collect())
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
