//! A unary call's request, from its arrival until C frees it.

use std::collections::VecDeque;
use std::ffi::{c_char, c_int};
use std::fmt::Display;
use std::io::Write;
use std::ptr;
use std::sync::{Arc, Mutex};
use std::task::Context;
use std::time::Instant;

use lanebreak::Bytes;
use lanebreak_grpc::unary::{self, Request, Responder};
use lanebreak_grpc::{IDENTITY_KEY, ROLE_KEY, Server};

use super::lines;
use crate::arguments::{lb_bytes, required, text};
use crate::endpoint::{Event, Owner, Queue, lb_endpoint};
use crate::error::{Result, guard, invalid, lb_error};
use crate::requests::Watch;
use crate::{lock, tasks};

/// With the setting "grpc", lb_poll gives this token once for each request that lb_grpc_take has.
pub const LB_GRPC_TOKEN: u64 = 0xffff_ffff_ffff_ffff;

/// Enough for most addresses as text, and four NULs.
const ADDRESS_BYTES: usize = 56;

/// A unary call of gRPC, in the terms of lb_grpc_submit. It lasts until lb_grpc_free. Any thread may use it, but only one at a time.
#[repr(C)]
pub struct lb_grpc_request {
    pub method: *const c_char,
    pub headers: lb_bytes,
    pub message: lb_bytes,
    /// The address of the caller's endpoint.
    pub peer: *const c_char,
    /// The name that this endpoint's keys give to the caller's key, or "".
    pub role: *const c_char,
    /// For how long after lb_grpc_take the caller still waits, or 0 if it has no deadline.
    pub time_left_us: u64,
    /// The SPIFFE ID in the caller's certificate, or else its first DNS name, or "" for a caller with a shared key.
    pub identity: *const c_char,
}

/// C has a pointer to its first field.
#[repr(C)]
struct Taken {
    view: lb_grpc_request,
    _viewed: [Vec<u8>; 2],
    responder: Responder,
    owner: Owner,
}

/// An endpoint's gRPC server, and the requests that C has yet to take.
pub struct Serving {
    pub server: Server,
    waiting: Arc<Mutex<VecDeque<Request>>>,
}

impl Serving {
    pub fn new(queue: &Arc<Queue>, memory_bytes: usize) -> Self {
        let (queue, waiting) = (Arc::downgrade(queue), Arc::<Mutex<VecDeque<_>>>::default());
        let arrived = waiting.clone();
        let server = unary::serve(memory_bytes, move |request| {
            lock(&arrived).push_back(request);
            queue.upgrade().inspect(|queue| queue.post(LB_GRPC_TOKEN, Event::Done));
        });
        Self { server, waiting }
    }
}

impl Taken {
    fn next(endpoint: &lb_endpoint, token: u64) -> Option<Box<Self>> {
        let next = lock(&endpoint.grpc.as_ref()?.waiting).pop_front();
        let Request { method, headers, message, peer, deadline, mut responder, .. } = next?.unless_late()?;
        let time_left_us =
            deadline.map(|at| at.saturating_duration_since(Instant::now()).as_micros() as u64 + 1);
        let watch = Watch::waker(Arc::downgrade(&endpoint.queue), token);
        if responder.poll_cancelled(&mut Context::from_waker(&watch)).is_ready() {
            return None;
        }
        let [role, identity] = [ROLE_KEY, IDENTITY_KEY]
            .map(|key| headers.get(key).and_then(|it| it.to_str().ok()).unwrap_or(""));
        // One buffer has the headers, and then each text with its NUL.
        let room = lines::length(&headers) + method.len() + role.len() + identity.len() + ADDRESS_BYTES;
        let mut texts = Vec::with_capacity(room);
        lines::write(&headers, &mut texts);
        let starts = [&method as &dyn Display, &role, &identity, &peer].map(|text| {
            let start = texts.len();
            write!(texts, "{text}\0").expect("a vector takes every write");
            start
        });
        let [method, role, identity, peer] = starts.map(|start| texts[start..].as_ptr().cast());
        let bytes = [texts, message];
        let [headers, message] = [&bytes[0][..starts[0]], &bytes[1]].map(lb_bytes::of);
        let view = lb_grpc_request {
            method,
            headers,
            message,
            peer,
            role,
            time_left_us: time_left_us.unwrap_or(0),
            identity,
        };
        Some(Box::new(Self { view, _viewed: bytes, responder, owner: Owner::this_process() }))
    }
}

unsafe fn responder<'a>(request: *mut lb_grpc_request) -> Result<&'a mut Responder> {
    // SAFETY: the caller's pointer is null, or comes from `lb_grpc_take`.
    let taken = required(unsafe { request.cast::<Taken>().as_mut() }, "request")?;
    taken.owner.check().map(|()| &mut taken.responder)
}

/// Gives the next request. NULL if there is none, or its caller has given up. lb_poll gives `token` if the caller gives up
/// before the request is answered, and otherwise never.
#[unsafe(no_mangle)]
pub extern "C" fn lb_grpc_take(endpoint: Option<&lb_endpoint>, token: u64) -> *mut lb_grpc_request {
    let mut taken = None;
    guard(|| lb_endpoint::checked(endpoint).map(|this| taken = Taken::next(this, token)));
    taken.map_or(ptr::null_mut(), |taken| Box::into_raw(taken).cast())
}

/// Sends the response's headers ahead of the rest.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_grpc_send_headers(
    request: *mut lb_grpc_request,
    headers: lb_bytes,
) -> Option<Box<lb_error>> {
    guard(|| {
        // SAFETY: the caller's pointers are null or valid.
        let (responder, headers) = unsafe { (responder(request)?, headers.slice("headers")?) };
        lines::parse(headers).map(|headers| tasks::settle(|| responder.send_headers(headers)))
    })
}

/// Answers with `headers` unless some have been sent, a copy of `message`, which may be empty, and `trailers` that have the status.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_grpc_respond(
    request: *mut lb_grpc_request,
    headers: lb_bytes,
    message: lb_bytes,
    trailers: lb_bytes,
) -> Option<Box<lb_error>> {
    guard(|| {
        // SAFETY: the caller's pointers are null or valid.
        let (responder, headers, message, trailers) = unsafe {
            (
                responder(request)?,
                headers.slice("headers")?,
                message.slice("message")?,
                trailers.slice("trailers")?,
            )
        };
        let (headers, trailers) = (lines::parse(headers)?, lines::parse(trailers)?);
        tasks::settle(|| responder.respond(headers, Bytes::copy_from_slice(message), trailers));
        Ok(())
    })
}

/// Answers "not executed", with one of gRPC's codes for an error. It must come before any headers.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_grpc_refuse(
    request: *mut lb_grpc_request,
    code: c_int,
    message: *const c_char,
) -> Option<Box<lb_error>> {
    guard(|| {
        // SAFETY: the caller's pointers are null or valid.
        let (responder, message) = unsafe { (responder(request)?, text(message, "message")?) };
        (code > 0)
            .then(|| tasks::settle(|| responder.refuse(code, message)))
            .ok_or_else(|| invalid("the code is no error's"))
    })
}

/// Frees a request, which until then counts against the endpoint's memory. If it had no answer, its outcome is unknown.
/// NULL is ignored.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_grpc_free(request: *mut lb_grpc_request) {
    if !request.is_null() {
        // SAFETY: the caller's pointer comes from `lb_grpc_take`.
        let taken = unsafe { Box::from_raw(request.cast::<Taken>()) };
        taken.owner.free(taken);
    }
}
