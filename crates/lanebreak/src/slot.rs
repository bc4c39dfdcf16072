//! The cell that a call's result passes through, from the express lane to whoever waits for it.
//!
//! The lane's side is an [`Ending`], which fills the slot even if it is only dropped. So no call can hang.

use std::any::Any;
use std::cell::RefCell;
use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use atomic_waker::AtomicWaker;
use bytes::Bytes;
use lanebreak_proto::{CallHandle, Doubt, Failure, Refusal};

use crate::CallError;
use crate::recycler::Recycler;

#[derive(Default)]
pub(crate) struct Slot {
    /// Until this is set only the lanes touch `contents`, and after it only the waiter.
    ended: AtomicBool,
    /// Nobody will take the contents.
    abandoned: AtomicBool,
    cancelled: AtomicBool,
    /// Set once the peer's name, if any, is resolved.
    pub peer: OnceLock<SocketAddr>,
    /// Which express thread has the call, and by what handle.
    started: OnceLock<(usize, CallHandle)>,
    contents: Mutex<Contents>,
    pub waker: AtomicWaker,
}

#[derive(Default)]
struct Contents {
    result: Option<Result<Bytes, CallError>>,
    /// The caller's own buffer, filled.
    buffer: Option<Box<dyn Any + Send>>,
}

impl Slot {
    pub fn take() -> Arc<Self> {
        thread_local!(static SLOTS: RefCell<Recycler<Slot>> = const { RefCell::new(Recycler::new()) });
        SLOTS.try_with(|slots| slots.borrow_mut().take()).unwrap_or_default()
    }

    pub fn has_ended(&self) -> bool {
        self.ended.load(Acquire)
    }

    pub fn take_result(&self) -> Option<Result<Bytes, CallError>> {
        self.has_ended().then(|| self.contents().result.take())?
    }

    /// A buffer that is filled just after its call has failed is dropped here.
    pub fn put_buffer(&self, buffer: Box<dyn Any + Send>) {
        let mut contents = self.contents();
        if !self.has_ended() {
            contents.buffer = Some(buffer);
        }
    }

    pub fn take_buffer(&self) -> Option<Box<dyn Any + Send>> {
        self.contents().buffer.take()
    }

    /// Asks that the call stop. Returns where to say so, unless the lane has yet to see the call and will find out then.
    pub fn cancel(&self) -> Option<(usize, CallHandle)> {
        self.cancelled.store(true, SeqCst);
        std::sync::atomic::fence(SeqCst);
        self.started.get().copied()
    }

    pub fn is_cancelled(&self) -> bool {
        self.cancelled.load(SeqCst)
    }

    /// The lane has the call. Returns whether it was cancelled meanwhile.
    pub fn start(&self, shard: usize, handle: CallHandle) -> bool {
        let _ = self.started.set((shard, handle));
        std::sync::atomic::fence(SeqCst);
        self.is_cancelled()
    }

    /// The waiter has gone. Whichever side is last empties the slot, which may not be used again for a long time.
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

/// The duty to end one call.
pub(crate) struct Ending {
    slot: Arc<Slot>,
}

impl Ending {
    pub fn new(slot: Arc<Slot>) -> Self {
        Self { slot }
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
        let peer = self.slot.peer.get().copied();
        contents.result = Some(result.map_err(|failure| CallError { peer, failure }));
        drop(contents);
        self.slot.ended.store(true, SeqCst);
        if self.slot.abandoned.load(SeqCst) {
            self.slot.empty();
        }
        self.slot.waker.wake();
    }
}

impl Drop for Ending {
    fn drop(&mut self) {
        if !self.slot.has_ended() {
            self.fill(Err(match self.slot.started.get() {
                Some(_) => Failure::Unknown(Doubt::Closed),
                None => Failure::NotExecuted(Refusal::Closed),
            }));
        }
    }
}
