//! The cell that a call's result passes through, from the express lane to whoever waits for it.
//!
//! The lane's side is an [`Ending`], which fills the slot even if it is only dropped. So no call can hang.

use std::any::Any;
use std::cell::RefCell;
use std::net::SocketAddr;
use std::ops::Deref;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::task::Waker;

use atomic_waker::AtomicWaker;
use bytes::Bytes;
use lanebreak_proto::{Doubt, Failure, Refusal};

use crate::CallError;
use crate::recycler::Recycler;

/// The fields that a lane writes come first, so that ending a call moves few cache lines between cores.
#[derive(Default)]
#[repr(C)]
pub(crate) struct Slot {
    /// Until this is set only the lanes touch `contents`, and after it only the waiter.
    ended: AtomicBool,
    /// Nobody will take the contents.
    abandoned: AtomicBool,
    cancelled: AtomicBool,
    /// Whether there has been a waker to wake.
    watched: AtomicBool,
    contents: Mutex<Contents>,
    waker: AtomicWaker,
    /// Set once the peer's name, if any, is resolved.
    pub peer: OnceLock<SocketAddr>,
}

#[derive(Default)]
struct Contents {
    result: Option<Result<Bytes, Box<Failure>>>,
    /// The caller's own buffer, filled.
    buffer: Option<Box<dyn Any + Send>>,
}

thread_local!(static SLOTS: RefCell<Recycler<Slot>> = const { RefCell::new(Recycler::new()) });

impl Slot {
    /// An empty slot, from this thread's stock if it has one.
    pub fn take() -> Arc<Self> {
        SLOTS.try_with(|slots| slots.borrow_mut().take()).unwrap_or_default()
    }

    /// Tells this slot from every other that is in use.
    pub fn key(self: &Arc<Self>) -> usize {
        Arc::as_ptr(self).addr()
    }

    /// Has `waker` woken when the call ends. Returns whether it has already.
    pub fn watch(&self, waker: &Waker) -> bool {
        self.waker.register(waker);
        self.watched.store(true, SeqCst);
        self.ended.load(SeqCst)
    }

    pub fn has_ended(&self) -> bool {
        self.ended.load(Acquire)
    }

    pub fn take_result(&self) -> Option<Result<Bytes, CallError>> {
        let result = self.has_ended().then(|| self.contents().result.take())??;
        Some(result.map_err(|failure| CallError { peer: self.peer.get().copied(), failure: *failure }))
    }

    /// Keeps the caller's filled buffer for it, or drops the buffer if the call has failed meanwhile.
    pub fn put_buffer(&self, buffer: Box<dyn Any + Send>) {
        let mut contents = self.contents();
        // The result is stored a moment before `ended` is set, and may be taken out at any time after.
        if contents.result.is_none() && !self.has_ended() {
            contents.buffer = Some(buffer);
        }
    }

    pub fn take_buffer(&self) -> Option<Box<dyn Any + Send>> {
        self.contents().buffer.take()
    }

    /// Notes that the call should stop. Returns its peer, unless that is yet to be resolved.
    pub fn cancel(&self) -> Option<SocketAddr> {
        self.cancelled.store(true, SeqCst);
        // Either this sees the address, or the lookup that sets the address then sees the flag.
        std::sync::atomic::fence(SeqCst);
        self.peer.get().copied()
    }

    pub fn is_cancelled(&self) -> bool {
        self.cancelled.load(SeqCst)
    }

    /// The waiter has gone. Whichever of it and the lane is last empties the slot, since a large response
    /// could otherwise stay in it for as long as the slot lies unused.
    pub fn abandon(&self) {
        self.abandoned.store(true, SeqCst);
        self.waker.take();
        if self.ended.load(SeqCst) {
            self.empty();
        }
    }

    fn empty(&self) {
        let contents = std::mem::take(&mut *self.contents());
        drop(contents);
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The waiter's hold on a slot, which goes back to the thread's stock when this is dropped.
pub(crate) struct Taken(Option<Arc<Slot>>);

impl Taken {
    pub fn new(slot: Arc<Slot>) -> Self {
        Self(Some(slot))
    }
}

impl Deref for Taken {
    type Target = Arc<Slot>;

    fn deref(&self) -> &Arc<Slot> {
        self.0.as_ref().expect("it is held until this is dropped")
    }
}

impl Drop for Taken {
    fn drop(&mut self) {
        // While the thread ends there is nowhere to keep it.
        let _ = SLOTS.try_with(|slots| self.0.take().map(|slot| slots.borrow_mut().give_back(slot)));
    }
}

/// The duty to end one call.
pub(crate) struct Ending {
    slot: Arc<Slot>,
    /// The protocol has the call, so it may have left.
    started: bool,
}

impl Ending {
    pub fn new(slot: Arc<Slot>) -> Self {
        Self { slot, started: false }
    }

    pub fn started(mut self) -> Self {
        self.started = true;
        self
    }

    pub fn slot(&self) -> &Arc<Slot> {
        &self.slot
    }

    pub fn addressed_to(self, peer: SocketAddr) -> Self {
        let _ = self.slot.peer.set(peer);
        self
    }

    pub fn end(self, result: Result<Bytes, Failure>) {
        self.fill(result);
    }

    fn fill(&self, result: Result<Bytes, Failure>) {
        let mut contents = self.slot.contents();
        contents.buffer.take_if(|_| result.is_err());
        contents.result = Some(result.map_err(Box::new));
        drop(contents);
        self.slot.ended.store(true, SeqCst);
        if self.slot.abandoned.load(SeqCst) {
            self.slot.empty();
        }
        if self.slot.watched.load(SeqCst) {
            self.slot.waker.wake();
        }
    }
}

impl Drop for Ending {
    fn drop(&mut self) {
        if !self.slot.has_ended() {
            self.fill(Err(match self.started {
                true => Failure::Unknown(Doubt::Closed),
                false => Failure::NotExecuted(Refusal::Closed),
            }));
        }
    }
}

#[cfg(test)]
#[path = "slot_tests.rs"]
mod tests;
