//! One end of a stream: its items each way, and how it ends.
//!
//! What must stay true: each direction is locked only while it is polled, so any thread may cancel a stream that another waits for.

use std::ffi::{CString, c_char};
use std::future::poll_fn;
use std::mem::{self, MaybeUninit};
use std::pin::pin;
use std::ptr;
use std::sync::{Arc, Mutex, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::task::AtomicWaker;
use lanebreak::{Bytes, CallError, HandlerError, MAX_MESSAGE_BYTES, Method, Status};
use lanebreak_completion::Kind;
use lanebreak_stream::{Receiver, Sender};
use tokio::sync::oneshot;

use super::serving::Viewed;
use super::waiter::Waiter;
use crate::arguments::{lb_bytes, required, text};
use crate::endpoint::{Owner, Queue};
use crate::error::{Result, guard, invalid, lb_error, lb_outcome};
use crate::{lock, tasks};

/// In place of a token: block until there is progress.
pub const LB_BLOCK: u64 = 0;

/// How far lb_stream_receive or lb_stream_send has come.
#[derive(Clone, Copy)]
#[repr(C)]
pub enum lb_progress {
    /// An item has been received, or sent.
    Item = 1,
    /// Nothing has happened. lb_poll gives the token when it is worth trying again, unless a later try or lb_stream_free comes first.
    Waiting,
    /// No more items come, or can be sent.
    Ended,
}

/// cbindgen:ignore
pub type Verdict = oneshot::Sender<std::result::Result<(), HandlerError>>;

/// One end of a stream. It lasts until lb_stream_free. One thread may receive while another sends.
pub struct lb_stream {
    reading: Mutex<Reading>,
    /// `None` once no more may be sent.
    sender: Mutex<Option<Sender>>,
    receiving: Direction,
    sending: Direction,
    /// At a server, it has the token of lb_stream_accept.
    cut_short: Arc<Waiter>,
    /// Only a server's end has this, and it is empty once the handler has ended.
    verdict: Option<Mutex<Option<Verdict>>>,
    _viewed: Option<Viewed>,
    peer: OnceLock<CString>,
    method: Method,
    owner: Owner,
}

struct Direction {
    waiter: Arc<Waiter>,
    /// That of the latest try, for another thread that ends the stream.
    waker: AtomicWaker,
}

impl Direction {
    /// Polls once, or with LB_BLOCK until it is ready.
    fn attempt<T>(&self, token: u64, mut poll: impl FnMut(&mut Context) -> Poll<T>) -> Poll<T> {
        let poll = |context: &mut Context| {
            self.waker.register(context.waker());
            poll(context)
        };
        if token != LB_BLOCK {
            return self.waiter.attempt(token, poll);
        }
        self.waiter.withdraw();
        lanebreak::block_for(pin!(poll_fn(poll)), Duration::MAX).map_or(Poll::Pending, Poll::Ready)
    }
}

pub enum Reading {
    Opening(BoxFuture<'static, std::result::Result<Receiver, CallError>>),
    /// With the latest item, which C may be reading.
    Open(Receiver, Bytes),
    Failed(CallError),
    Cancelled {
        _latest: Bytes,
    },
}

impl lb_stream {
    pub fn new(
        reading: Reading,
        sender: Option<Sender>,
        served: Option<(Verdict, Viewed)>,
        method: Method,
        queue: &Arc<Queue>,
    ) -> Box<Self> {
        let (verdict, _viewed) = served.unzip();
        let (reading, sender, verdict) = (reading.into(), sender.into(), verdict.map(|it| Some(it).into()));
        let [receiving, sending] =
            [(); 2].map(|()| Direction { waiter: Waiter::new(queue), waker: AtomicWaker::new() });
        let (cut_short, peer, owner) = (Waiter::new(queue), OnceLock::new(), Owner::this_process());
        let this = Box::new(Self {
            reading,
            sender,
            receiving,
            sending,
            cut_short,
            verdict,
            _viewed,
            peer,
            method,
            owner,
        });
        // This sends a client's first call.
        let _ = this.poll_open(&mut lock(&this.reading), &mut Context::from_waker(std::task::Waker::noop()));
        this
    }

    fn checked(this: Option<&Self>) -> Result<&Self> {
        required(this, "stream").and_then(|this| this.owner.check().map(|()| this))
    }

    fn poll_open(&self, reading: &mut Reading, context: &mut Context) -> Poll<()> {
        if let Reading::Opening(opening) = reading {
            let opened = ready!(opening.as_mut().poll(context));
            *reading = opened.map_or_else(Reading::Failed, |items| Reading::Open(items, Bytes::new()));
        }
        if let Reading::Open(items, _) = reading
            && let Some(peer) = items.peer()
        {
            self.peer.get_or_init(|| CString::new(peer.to_string()).unwrap_or_default());
        }
        Poll::Ready(())
    }

    fn poll_receive(&self, context: &mut Context) -> Poll<Result<Option<lb_bytes>>> {
        let mut reading = lock(&self.reading);
        ready!(self.poll_open(&mut reading, context));
        let next = match &mut *reading {
            Reading::Open(items, latest) => {
                *latest = Bytes::new();
                ready!(items.poll_recv(context)).map(|item| {
                    *latest = item?;
                    Some(lb_bytes::of(latest))
                })
            }
            Reading::Failed(error) => Err(error.clone()),
            _ => {
                let why = "outcome unknown: the stream was cancelled";
                return Poll::Ready(Err(lb_error::new(Kind::Cancelled, lb_outcome::Unknown, why)));
            }
        };
        Poll::Ready(next.map_err(|error| lb_error::of_call(&error, self.method)))
    }

    /// Returns whether the item was sent.
    fn poll_send(&self, item: &[u8], context: &mut Context) -> Poll<bool> {
        tasks::settle(|| {
            let Some(sender) = &mut *lock(&self.sender) else { return Poll::Ready(false) };
            let has_room = ready!(pin!(sender.ready()).poll(context)).is_ok();
            Poll::Ready(has_room.then(|| sender.write([Bytes::copy_from_slice(item)], None)).is_some())
        })
    }

    /// Has lb_poll give `token` if a stream that is served is cut short. Returns whether it has been already.
    pub(super) fn watch(&self, token: u64) -> bool {
        let mut verdict = self.verdict.as_ref().map(lock);
        let verdict = verdict.as_deref_mut().and_then(Option::as_mut);
        verdict.is_some_and(|verdict| {
            self.cut_short.attempt(token, |context| verdict.poll_closed(context)).is_ready()
        })
    }

    fn end_sending(&self, result: std::result::Result<(), HandlerError>) {
        tasks::settle(|| {
            let sender = lock(&self.sender).take();
            match &self.verdict {
                Some(verdict) => drop(lock(verdict).take().map(|verdict| verdict.send(result))),
                None => sender.into_iter().filter(|_| result.is_ok()).for_each(Sender::finish),
            }
        });
        self.sending.waker.wake();
    }

    fn cancel(&self) {
        let mut reading = lock(&self.reading);
        let _latest = match &*reading {
            Reading::Open(_, latest) | Reading::Cancelled { _latest: latest } => latest.clone(),
            _ => Bytes::new(),
        };
        let before = mem::replace(&mut *reading, Reading::Cancelled { _latest });
        drop(reading);
        self.end_sending(Err("the handler gave no answer".into()));
        drop(before);
        self.receiving.waker.wake();
    }
}

impl Drop for lb_stream {
    fn drop(&mut self) {
        [&self.receiving.waiter, &self.sending.waiter, &self.cut_short]
            .into_iter()
            .for_each(|waiter| waiter.withdraw());
    }
}

/// Takes the next item, which lasts until the next try or lb_stream_free. LB_PROGRESS_ENDED says that the other end has finished
/// well. An error comes after all the items before it, and then comes again. It says whether the handler ran.
#[unsafe(no_mangle)]
pub extern "C" fn lb_stream_receive(
    stream: Option<&lb_stream>,
    item: Option<&mut MaybeUninit<lb_bytes>>,
    token: u64,
    progress: Option<&mut MaybeUninit<lb_progress>>,
) -> Option<Box<lb_error>> {
    guard(|| {
        let progress = required(progress, "progress")?.write(lb_progress::Ended);
        let (item, this) = (required(item, "item")?.write(lb_bytes::of(&[])), lb_stream::checked(stream)?);
        match this.receiving.attempt(token, |context| this.poll_receive(context))? {
            Poll::Ready(Some(next)) => (*item, *progress) = (next, lb_progress::Item),
            Poll::Ready(None) => {}
            Poll::Pending => *progress = lb_progress::Waiting,
        }
        Ok(())
    })
}

/// Sends a copy of `item`, once the reader is less than a few megabytes behind. After LB_PROGRESS_ENDED, a client's
/// lb_stream_receive says how the stream ended.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_stream_send(
    stream: Option<&lb_stream>,
    item: lb_bytes,
    token: u64,
    progress: Option<&mut MaybeUninit<lb_progress>>,
) -> Option<Box<lb_error>> {
    guard(|| {
        let (progress, this) =
            (required(progress, "progress")?.write(lb_progress::Ended), lb_stream::checked(stream)?);
        // SAFETY: the caller's pointer is null or valid.
        let item = unsafe { item_of(&item) }?;
        *progress = match this.sending.attempt(token, |context| this.poll_send(item, context)) {
            Poll::Ready(true) => lb_progress::Item,
            Poll::Ready(false) => lb_progress::Ended,
            Poll::Pending => lb_progress::Waiting,
        };
        Ok(())
    })
}

pub unsafe fn item_of(item: &lb_bytes) -> Result<&[u8]> {
    if item.length > MAX_MESSAGE_BYTES {
        return Err(invalid(format!("an item may have {MAX_MESSAGE_BYTES} bytes, not {}", item.length)));
    }
    // SAFETY: the caller's pointer is null or valid.
    unsafe { item.slice("item") }
}

/// Says that this end sends no more. At a server it also ends the stream, as a success.
#[unsafe(no_mangle)]
pub extern "C" fn lb_stream_finish(stream: Option<&lb_stream>) -> Option<Box<lb_error>> {
    guard(|| lb_stream::checked(stream).map(|this| this.end_sending(Ok(()))))
}

/// Ends a stream that is served, with an error as for lb_fail. Its client gets that after the items that were sent.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_stream_fail(
    stream: Option<&lb_stream>,
    code: u16,
    message: *const c_char,
) -> Option<Box<lb_error>> {
    guard(|| {
        // SAFETY: the caller's pointer is null or valid.
        let (this, message) = (lb_stream::checked(stream)?, unsafe { text(message, "message") }?);
        this.verdict.as_ref().ok_or_else(|| invalid("only a server fails a stream: a client cancels it"))?;
        this.end_sending(Err(Status::new(code, message).into()));
        Ok(())
    })
}

/// Cuts the stream short unless it has ended, and tells the other end. Whoever waits for it here is woken, and lb_stream_receive
/// fails with LB_KIND_CANCELLED from now on.
#[unsafe(no_mangle)]
pub extern "C" fn lb_stream_cancel(stream: Option<&lb_stream>) -> Option<Box<lb_error>> {
    guard(|| lb_stream::checked(stream).map(lb_stream::cancel))
}

/// The address of the other end, which lasts until lb_stream_free. For a service, that is the member that took the stream. A client
/// has NULL until lb_stream_receive has found its stream open. NULL for NULL.
#[unsafe(no_mangle)]
pub extern "C" fn lb_stream_peer(stream: Option<&lb_stream>) -> *const c_char {
    stream.and_then(|stream| stream.peer.get()).map_or(ptr::null(), |peer| peer.as_ptr())
}

/// Cancels the stream unless it has ended, and frees it. No other thread may be using it. An lb_poll that begins after this
/// gives none of the stream's tokens. NULL is ignored.
#[unsafe(no_mangle)]
pub extern "C" fn lb_stream_free(stream: Option<Box<lb_stream>>) {
    if let Some(stream) = stream {
        stream.owner.free(stream);
    }
}
