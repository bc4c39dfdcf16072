//! A request from when C is given it until C answers it.

use std::ffi::c_char;
use std::ptr;
use std::sync::{Arc, Weak};
use std::task::{Context, Wake, Waker};
use std::time::Instant;

use lanebreak::{Bytes, Job, Request, Responder, Status};
use lanebreak_completion::{Loans, Operation};

use crate::arguments::{lb_bytes, required, text};
use crate::endpoint::{Event, Owner, Queue};
use crate::error::{self, Result, guard, lb_error};

/// A whole request. It lasts until it is answered, which any thread may do, but only one may use it at a time.
/// Each way to answer frees it even if it fails, and the caller then learns that the handler gave no answer.
#[repr(C)]
pub struct lb_request {
    pub method: *const c_char,
    pub body: lb_bytes,
    pub metadata: lb_bytes,
    /// The address of the caller's endpoint.
    pub peer: *const c_char,
    /// The name that this endpoint's keys give to the caller's key, or "".
    pub role: *const c_char,
    /// For how long after lb_poll the caller still waits.
    pub time_left_us: u64,
    /// The SPIFFE ID in the caller's certificate, or else its first DNS name, or "" for a caller with a shared key.
    pub identity: *const c_char,
}

/// C has a pointer to its first field.
#[repr(C)]
pub struct Incoming {
    view: lb_request,
    /// The view's text.
    _text: String,
    request: Request,
    /// `None` once it has been answered.
    responder: Option<Responder>,
    queue: Weak<Queue>,
    owner: Owner,
}

/// A request that has not been executed yet.
pub struct lb_job {
    pub job: Job,
    pub method: Arc<str>,
    pub queue: Weak<Queue>,
    pub owner: Owner,
}

/// Frees a job, and gives its request, which counts as executed from now on. NULL if it is too late for that, and for NULL.
#[unsafe(no_mangle)]
pub extern "C" fn lb_start(job: Option<Box<lb_job>>) -> *mut lb_request {
    let mut request = None;
    guard(|| {
        required(job, "job").and_then(|job| job.owner.claim(job)).map(|job| request = job.start(Job::start))
    });
    request.unwrap_or(ptr::null_mut())
}

impl lb_job {
    /// Gives the request to C, if `start` allows. A program that starts its jobs itself may copy each request first, as Go does.
    pub fn start(self, start: fn(Job) -> Option<(Request, Responder)>) -> Option<*mut lb_request> {
        let Self { job, method, queue, owner } = self;
        queue.upgrade().filter(|queue| !queue.is_closed())?;
        let (request, responder) = start(job)?;
        let (role, identity) = (request.role().unwrap_or(""), request.identity().unwrap_or(""));
        let _text = format!("{method}\0{role}\0{identity}\0{}\0", request.peer());
        let mut parts = _text.split_inclusive('\0');
        let [method, role, identity, peer] =
            std::array::from_fn(|_| parts.next().unwrap_or("\0").as_ptr().cast());
        let (body, metadata) = (lb_bytes::of(request.body()), lb_bytes::of(request.metadata()));
        let time_left_us = request.deadline().saturating_duration_since(Instant::now()).as_micros() as u64;
        let view = lb_request { method, body, metadata, peer, role, time_left_us, identity };
        Some(
            Box::into_raw(Box::new(Incoming {
                view,
                _text,
                request,
                responder: Some(responder),
                queue,
                owner,
            }))
            .cast(),
        )
    }
}

impl Incoming {
    unsafe fn take(request: *mut lb_request) -> Result<Box<Self>> {
        // SAFETY: the caller's pointer is null, or comes from `lb_job::start`.
        let this: Box<Self> =
            unsafe { Box::from_raw(required(ptr::NonNull::new(request), "request")?.as_ptr().cast()) };
        this.owner.claim(this)
    }

    fn responder(&mut self) -> Responder {
        self.responder.take().expect("C loses a request by answering it")
    }
}

/// Answers with a copy of `response`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_respond(request: *mut lb_request, response: lb_bytes) -> Option<Box<lb_error>> {
    guard(|| {
        // SAFETY: the caller's pointers are null or valid.
        let (mut request, response) = unsafe { (Incoming::take(request)?, response.slice("response")?) };
        request.responder().respond(Ok(Bytes::copy_from_slice(response)));
        Ok(())
    })
}

/// Answers with no copy. Unless this fails, `response` is lent until lb_poll gives `token`. It may lie in the request's body.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_respond_lent(
    request: *mut lb_request,
    response: lb_bytes,
    token: u64,
) -> Option<Box<lb_error>> {
    guard(|| {
        let mut loans = Loans::default();
        // SAFETY: the caller's pointers are null or valid, and it leaves alone what it has lent.
        let (mut request, response) =
            unsafe { (Incoming::take(request)?, loans.payload(&[response.memory("response")?])) };
        let queue = request.queue.upgrade().filter(|queue| !queue.is_closed()).ok_or_else(error::closed)?;
        let responder = request.responder();
        // It is submitted first, so that a close which comes in between waits for the loan.
        queue.submit(token, Operation::new(loans, std::future::ready(Event::Returned { _request: request })));
        responder.respond_gathered(response);
        Ok(())
    })
}

// SAFETY: the view points only into the other fields, which any thread may have.
unsafe impl Send for Incoming {}

/// Answers with an error. The meaning of `code` is your own, and 0 is none. The first 1,024 bytes of `message` travel.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_fail(
    request: *mut lb_request,
    code: u16,
    message: *const c_char,
) -> Option<Box<lb_error>> {
    guard(|| {
        // SAFETY: the caller's pointers are null or valid.
        let (mut request, message) = unsafe { (Incoming::take(request)?, text(message, "message")?) };
        request.responder().respond(Err(Status::new(code, message).into()));
        Ok(())
    })
}

/// Answers "not executed", for a request whose time ran out before its handler could begin. If this gives false, the request is
/// still yours and must run: it is a one-way message, whose sender has been told so. False for NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_expire(request: *mut lb_request) -> bool {
    let mut has_expired = false;
    guard(|| {
        // SAFETY: the caller's pointer is null or valid.
        let mut request = unsafe { Incoming::take(request) }?;
        request.responder = request.responder().expire();
        has_expired = request.responder.is_none();
        if !has_expired {
            Box::leak(request);
        }
        Ok(())
    });
    has_expired
}

/// Whether the caller has cancelled, or its time has run out. A long-running handler should look now and then. False for NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_is_cancelled(request: *const lb_request) -> bool {
    // SAFETY: the caller's pointer is null, or comes from `lb_job::start`.
    unsafe { request.cast::<Incoming>().as_ref() }.is_some_and(|request| request.request.is_cancelled())
}

/// Whether this is a one-way message. Its sender has been told that it runs, so its time does not run out. False for NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_is_one_way(request: *const lb_request) -> bool {
    // SAFETY: the caller's pointer is null, or comes from `lb_job::start`.
    let request = unsafe { request.cast::<Incoming>().as_ref() };
    request.and_then(|request| request.responder.as_ref()).is_some_and(Responder::is_one_way)
}

/// Has lb_poll give `token` if the caller gives up before the request is answered, and otherwise never. The request must still
/// be answered. This replaces any earlier watch of it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_watch(request: *mut lb_request, token: u64) -> Option<Box<lb_error>> {
    guard(|| {
        // SAFETY: the caller's pointer is null, or comes from `lb_job::start`.
        let request = required(unsafe { request.cast::<Incoming>().as_mut() }, "request")?;
        request.owner.check()?;
        let waker = Watch::waker(request.queue.clone(), token);
        let context = &mut Context::from_waker(&waker);
        if request.responder.as_mut().is_some_and(|it| it.poll_cancelled(context).is_ready()) {
            waker.wake();
        }
        Ok(())
    })
}

pub struct Watch {
    queue: Weak<Queue>,
    token: u64,
    once: std::sync::Once,
}

impl Watch {
    /// Posts `token` when it is first woken.
    pub fn waker(queue: Weak<Queue>, token: u64) -> Waker {
        Waker::from(Arc::new(Self { queue, token, once: std::sync::Once::new() }))
    }
}

impl Wake for Watch {
    fn wake(self: Arc<Self>) {
        self.once.call_once(|| _ = self.queue.upgrade().map(|queue| queue.post(self.token, Event::Done)));
    }
}
