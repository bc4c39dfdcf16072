//! The server: a few handlers around a [`Store`] and its [`Tickets`].
//!
//! Handlers that only read run in the express lane. Those that may free a value run on [`writers`], and free it
//! after they have let go of the lock, because unmapping megabytes would hold up every lookup.

mod headroom;
mod store;
#[cfg(test)]
mod tests;
mod tickets;
mod writers;

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use bytes::Bytes;
use lanebreak::{Access, Builder, Handler, HandlerError, MAX_MESSAGE_BYTES, Method, Request};

use self::headroom::Headroom;
use self::store::{Entry, Store};
use self::tickets::Tickets;
use crate::epoch::{Epoch, EpochId, LEASE, Member, Standing};
use crate::{Stats, lock, wire};

/// The least memory that an endpoint accepts for messages in flight.
const MIN_MOVING_BYTES: usize = 1 << 20;

/// What a policy calls the right to store values.
const STORE: Method = Method::named("cache.store");

type Reply = Result<Bytes, HandlerError>;

/// A cache's contents, which an endpoint serves. Clones share them.
#[derive(Clone)]
pub struct Server(Arc<Cache>);

impl Server {
    /// An empty cache that holds `memory_bytes`.
    pub fn new(memory_bytes: usize) -> Self {
        Self(Arc::new(Cache {
            store: Mutex::new(Store::new(memory_bytes)),
            tickets: Mutex::default(),
            current: Mutex::new(Current::new(Epoch::default())),
            headroom: Headroom::start(memory_bytes),
        }))
    }

    /// Makes `builder`'s endpoint serve this cache. It takes over [`Builder::handle_others`].
    ///
    /// By default there is a lane thread for every four cores, up to eight. They sleep when they have no work.
    pub fn serve(&self, builder: Builder, lane_threads: Option<usize>) -> Builder {
        wire::name_methods();
        let serve = |method: fn(&Cache, Request) -> Reply| {
            let cache = self.0.clone();
            move |request| method(&cache, request)
        };
        let lane_threads = lane_threads.unwrap_or_else(crate::parallelism);
        // An endpoint lets one caller have half of its memory, and one client may ask for all that there is.
        let memory_bytes = self.stats().capacity_bytes as usize;
        let moving_bytes = lane_threads.max(2) * memory_bytes.clamp(MIN_MOVING_BYTES, MAX_MESSAGE_BYTES);
        builder
            .lane_threads(lane_threads)
            .memory_bytes(moving_bytes)
            .handle(wire::LOOK_UP, Handler::inline(serve(Cache::look_up)))
            .handle(wire::GET, Handler::inline(serve(Cache::get)))
            .handle(wire::OFFER, Handler::inline(serve(Cache::offer)).permit_if(may_write))
            .handle(wire::STATS, Handler::inline(serve(|cache, _| Ok(lock(&cache.store).stats().write()))))
            .handle(wire::EPOCH, Handler::inline(serve(Cache::epoch)).permit_if(|_, _, _| true))
            .handle_others(writers::handler(lane_threads + 1, serve(Cache::write)).permit_if(may_write))
    }

    /// What it holds, and what it has done.
    pub fn stats(&self) -> Stats {
        lock(&self.0.store).stats()
    }
}

struct Cache {
    store: Mutex<Store>,
    /// Held throughout each change of the store, and taken first.
    tickets: Mutex<Tickets>,
    /// Taken after `tickets`.
    current: Mutex<Current>,
    headroom: Headroom,
}

/// The epoch that the server is in.
struct Current {
    id: EpochId,
    epoch: Epoch,
    entered_at: Instant,
}

impl Current {
    fn new(epoch: Epoch) -> Self {
        Self { id: epoch.id(), epoch, entered_at: Instant::now() }
    }

    fn standing(&self) -> Standing {
        Standing { id: self.id, is_new: !self.epoch.previous.is_empty() && self.entered_at.elapsed() < LEASE }
    }
}

impl Cache {
    fn look_up(&self, request: Request) -> Reply {
        let keys = wire::read_keys(request.body())?;
        let mut store = lock(&self.store);
        let lengths = keys.iter().map(|key| store.look_up(key).unwrap_or(0) as u32);
        Ok(lengths.flat_map(u32::to_be_bytes).collect())
    }

    fn get(&self, request: Request) -> Reply {
        Ok(lock(&self.store).get(request.body()).cloned().unwrap_or_default())
    }

    fn offer(&self, request: Request) -> Reply {
        let keys = wire::read_keys(request.body())?;
        let mut tickets = lock(&self.tickets);
        tickets.renew_if_forked();
        Ok(keys.iter().flat_map(|key| tickets.issue(request.peer(), key).0.to_be_bytes()).collect())
    }

    fn epoch(&self, request: Request) -> Reply {
        let current = lock(&self.current);
        let epoch = if request.body().is_empty() { Vec::new() } else { current.epoch.write() };
        Ok([current.standing().write(), epoch].concat().into())
    }

    /// Forgets each key that comes back from a server that has left, since it may have changed there. A server that has missed
    /// an epoch cannot tell which those are, and forgets all.
    fn enter(&self, request: Request) -> Reply {
        let parsed =
            request.body().split_first_chunk().and_then(|(us, rest)| Some((*us, Epoch::read(rest)?)));
        let (us, epoch) = parsed.ok_or("the epoch is malformed")?;
        let (us, next) = (Member(u64::from_be_bytes(us)), Current::new(epoch));
        let (mut tickets, mut current) = (lock(&self.tickets), lock(&self.current));
        if next.id > current.id {
            let staying = BTreeSet::from_iter(&next.epoch.members);
            let left = Vec::from_iter(next.epoch.previous.iter().filter(|it| !staying.contains(it)));
            let was_member = next.epoch.previous.is_empty() || next.epoch.previous.contains(&us);
            if !was_member || !next.epoch.follows(&current.epoch) {
                self.clear(&mut tickets);
            } else if !left.is_empty() {
                let comes_back = |key: &[u8]| left.iter().any(|other| other.bid(key) >= us.bid(key));
                tickets.outdate_if(comes_back);
                free_later(lock(&self.store).remove_if(comes_back));
            }
            *current = Current { entered_at: Instant::now(), ..next };
        }
        Ok(current.standing().write().into())
    }

    fn write(&self, request: Request) -> Reply {
        match request.method() {
            wire::DELETE => self.delete(request),
            wire::CLEAR => {
                self.clear(&mut lock(&self.tickets));
                Ok(Bytes::new())
            }
            wire::ENTER => self.enter(request),
            _ => self.put(request),
        }
    }

    fn put(&self, request: Request) -> Reply {
        const NO_TICKET: &str = "this cache has no such method or ticket; if it has restarted, store again";
        let ticket = request.method();
        let key = lock(&self.tickets).key_of(ticket).ok_or(NO_TICKET)?;
        let entry = Entry::new(&key, request.body(), request.pinned_bytes());
        // Only now, since the key may have changed while the value was copied.
        let mut tickets = lock(&self.tickets);
        let is_current = tickets.is_current(&key, ticket);
        let redeemed = tickets.redeem(ticket).ok_or(NO_TICKET)?;
        if !is_current {
            // It is as if the value had come just before what replaced it.
            return Ok(Bytes::new());
        }
        let mut store = lock(&self.store);
        let (evicted, free_bytes) = (store.insert(redeemed, entry)?, store.free_bytes());
        drop(store);
        tickets.outdate(&key, Some(ticket));
        drop(tickets);
        self.headroom.report(free_bytes);
        drop(evicted);
        Ok(Bytes::new())
    }

    fn clear(&self, tickets: &mut Tickets) {
        tickets.outdate_if(|_| true);
        free_later(lock(&self.store).clear());
    }

    fn delete(&self, request: Request) -> Reply {
        let keys = wire::read_keys(request.body())?;
        let removed = keys.iter().map(|key| {
            let mut tickets = lock(&self.tickets);
            tickets.outdate(key, None);
            lock(&self.store).remove(key)
        });
        Ok(removed.map(|entry| u8::from(entry.is_some())).collect())
    }
}

/// Freeing gigabytes takes longer than a client waits. If no thread can be started, they are freed here.
fn free_later(entries: impl Send + 'static) {
    let _ = std::thread::Builder::new().name("cache-clear".into()).spawn(move || drop(entries));
}

/// An offer, the value that goes to its ticket's method, and the start of an epoch are one permission.
fn may_write(access: &Access, method: Method, _: &[u8]) -> bool {
    access.allows(if matches!(method, wire::DELETE | wire::CLEAR) { method } else { STORE })
}
