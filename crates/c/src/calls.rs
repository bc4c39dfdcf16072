//! Calls and steps. A mistake in any call stops the step before the first has left.

use std::ffi::{CString, c_char};
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::ptr;
use std::time::Duration;

use lanebreak::{Bytes, Choice, Endpoint, MAX_TIMEOUT, Method, Payload, Peer, Step, ToPeer, WithBackup};
use lanebreak_completion::{Kind, Loans, Operation, Room};

use crate::arguments::{array, lb_buffer, lb_bytes, optional_text, required, text};
use crate::endpoint::{Event, lb_endpoint};
use crate::error::{Result, guard, invalid, lb_error, lb_outcome};
use crate::service::lb_service;

/// The longest timeout. The rest of a call's two seconds is for its end to reach its caller.
pub const LB_MAX_TIMEOUT_US: u64 = 1_900_000;
const _: () = assert!(LB_MAX_TIMEOUT_US as u128 == MAX_TIMEOUT.as_micros());

/// Calls the member of `service` that owns `key`.
pub const LB_BY_KEY: u32 = 1;
/// With LB_BY_KEY: moves to the key's next member, instead of waiting for an owner that drains or restarts.
pub const LB_OR_NEXT: u32 = 2;
/// Hedges the call with another member of `service`. Only for methods that may run twice.
pub const LB_WITH_BACKUP: u32 = 4;

/// One call. It needs a method, and a peer or a service. Leave the rest zero unless you need it.
#[repr(C)]
pub struct lb_call {
    /// "HOST:PORT". With a service, it names the one member to call.
    pub peer: *const c_char,
    pub method: *const c_char,
    /// Lent if it has more than 8,192 bytes.
    pub request: lb_bytes,
    /// Reaches the handler beside the request.
    pub metadata: lb_bytes,
    /// Unless its data is NULL, it is lent, and the response is written to its start. It may overlap only its own request.
    pub into: lb_buffer,
    /// A second peer, which is called too if the first is late. Only for methods that may run twice, and not with `into`.
    pub backup: *const c_char,
    /// With no peer and without LB_BY_KEY, the call goes to any lightly loaded member.
    pub service: *const lb_service,
    pub key: lb_bytes,
    /// LB_BY_KEY, LB_OR_NEXT and LB_WITH_BACKUP.
    pub flags: u32,
}

/// How a call ended. What it points to lasts until lb_results_free.
#[repr(C)]
pub struct lb_result {
    /// NULL if there is a response.
    pub error: Option<Box<lb_error>>,
    /// It lies in the call's `into`, if that was given.
    pub response: lb_bytes,
    /// For a lone call to a service, with no `into` and no backup: the address of the member that had it last. Otherwise NULL.
    pub peer: *const c_char,
    pub memory: Option<Box<lb_memory>>,
}

/// The library's own memory behind a result.
pub struct lb_memory(Bytes, Option<CString>);

impl lb_result {
    pub fn of(response: Bytes, peer: Option<SocketAddr>) -> Self {
        let memory = Box::new(lb_memory(response, peer.and_then(|peer| CString::new(peer.to_string()).ok())));
        let peer = memory.1.as_ref().map_or(ptr::null(), |peer| peer.as_ptr());
        Self { error: None, response: lb_bytes::of(&memory.0), peer, memory: Some(memory) }
    }

    pub fn empty(error: Option<Box<lb_error>>) -> Self {
        Self { error, response: lb_bytes::of(&[]), peer: ptr::null(), memory: None }
    }
}

/// The caller's array of results. Those that have not been written when this is dropped say that their calls were cancelled.
pub struct Results {
    array: *mut [lb_result],
    written: usize,
}

// SAFETY: the array is lent, so nothing else uses it.
unsafe impl Send for Results {}

impl Results {
    /// The array must stay valid until this is dropped.
    pub unsafe fn new(array: *mut [lb_result]) -> Self {
        Self { array, written: 0 }
    }

    pub fn push(&mut self, result: lb_result) {
        assert!(self.written < self.array.len());
        // SAFETY: it lies within the array.
        unsafe { self.array.cast::<lb_result>().add(self.written).write(result) };
        self.written += 1;
    }
}

impl Drop for Results {
    fn drop(&mut self) {
        while self.written < self.array.len() {
            let why = "outcome unknown: the call was cancelled";
            self.push(lb_result::empty(Some(lb_error::new(Kind::Cancelled, lb_outcome::Unknown, why))));
        }
    }
}

pub enum Target<'a> {
    Named(&'a str, Option<&'a str>),
    Member(Choice),
    Members(WithBackup),
}

impl lanebreak::Target for Target<'_> {
    fn peers(&self) -> (Peer<'_>, Option<Peer<'_>>) {
        match self {
            Self::Named(peer, backup) => (peer.to_peer(), backup.map(str::to_peer)),
            Self::Member(choice) => (choice.to_peer(), None),
            Self::Members(members) => members.peers(),
        }
    }
}

impl Target<'_> {
    /// For a call that cannot be hedged.
    pub fn only_peer(&self) -> Result<&dyn ToPeer> {
        match self {
            Self::Named(peer, None) => Ok(peer),
            Self::Member(choice) => Ok(choice),
            _ => Err(invalid("a call into a buffer cannot have a backup")),
        }
    }
}

impl lb_call {
    pub unsafe fn target(&self) -> Result<Target<'_>> {
        // SAFETY: the caller's pointers are null or valid.
        let (peer, backup, service, key) = unsafe {
            (
                optional_text(self.peer, "peer")?,
                optional_text(self.backup, "backup")?,
                self.service.as_ref(),
                self.key.slice("key")?,
            )
        };
        let Some(lb_service { service, owner }) = service else {
            if self.flags != 0 || !key.is_empty() {
                return Err(invalid("a call with flags or a key needs a service"));
            }
            return Ok(Target::Named(required(peer, "peer")?, backup));
        };
        owner.check()?;
        let choice = match (peer, backup, self.flags & !LB_WITH_BACKUP, key) {
            (None, None, 0, []) => service.any(),
            (Some(member), None, 0, []) => service.member(member),
            (None, None, LB_BY_KEY, key) => service.by_key(key),
            (None, None, flags, key) if flags == LB_BY_KEY | LB_OR_NEXT => service.by_key(key).or_next(),
            _ => {
                return Err(invalid(
                    "a call to a service names a member, or has LB_BY_KEY and a key, or neither, and the service finds any backup",
                ));
            }
        };
        Ok(if self.flags & LB_WITH_BACKUP == 0 {
            Target::Member(choice)
        } else {
            Target::Members(choice.with_backup())
        })
    }

    unsafe fn check(&self, loans: &mut Loans) -> Result<Checked<'_>> {
        let into = lb_bytes { data: self.into.data, length: self.into.capacity }.memory("into")?;
        // SAFETY: the caller's pointers are null or valid, and it leaves alone what it has lent.
        let call = unsafe {
            Checked {
                target: self.target()?,
                method: text(self.method, "method")?.into(),
                request: loans.payload(&[self.request.memory("request")?]),
                metadata: Bytes::copy_from_slice(self.metadata.slice("metadata")?),
                room: if self.into.data.is_null() {
                    None
                } else {
                    Some(Room::from_iter(loans.writable(&[into])?))
                },
            }
        };
        if call.room.is_some() {
            call.target.only_peer()?;
        }
        Ok(call)
    }
}

struct Checked<'a> {
    target: Target<'a>,
    method: Method,
    request: Payload,
    metadata: Bytes,
    room: Option<Room>,
}

unsafe fn start(
    endpoint: &Endpoint,
    calls: *const lb_call,
    results: *mut lb_result,
    count: usize,
    timeout_us: u64,
) -> Result<Operation<Event>> {
    let (results, mut loans) = (array(results, count, "results")?, Loans::default());
    // SAFETY: the caller's pointers are null or valid.
    let (calls, checked) = unsafe {
        let calls = &*array(calls, count, "calls")?;
        (calls, calls.iter().map(|call| call.check(&mut loans)).collect::<Result<Vec<_>>>()?)
    };
    let mut rooms = 0..;
    for call in &checked {
        loans.check_request(&call.request, call.room.as_ref().and_then(|_| rooms.next()))?;
    }
    // For each call its method, and the address of its buffer or else 0.
    let places = Vec::from_iter(
        calls.iter().zip(&checked).map(|(call, it)| (it.method, call.into.data.expose_provenance())),
    );

    let endpoint =
        endpoint.with_timeout(if timeout_us == 0 { MAX_TIMEOUT } else { Duration::from_micros(timeout_us) });
    let (mut plain, filling): (Vec<_>, Vec<_>) = checked.into_iter().partition(|call| call.room.is_none());
    let names_peer = matches!(plain[..], [Checked { target: Target::Member(_), .. }]);
    // A lone call is no step, and so is never reported as a slow one.
    let lone = plain
        .pop_if(|_| count == 1)
        .map(|it| endpoint.with_metadata(it.metadata).call(it.target, it.method, it.request));
    let mut plain = match plain.len() {
        0 => Step::from_iter([]),
        _ => endpoint.step(plain.into_iter().map(|it| (it.target, it.method, it.request, it.metadata))),
    };
    let filling = Vec::from_iter(filling.into_iter().filter_map(|it| {
        Some(endpoint.with_metadata(it.metadata).call_into(
            it.target.only_peer().ok()?,
            it.method,
            it.request,
            it.room?,
        ))
    }));
    let mut stopwatch = plain.take_stopwatch();
    filling.iter().filter(|_| count > 1).for_each(|call| stopwatch.include(call));

    // SAFETY: the caller lends the array until the operation completes, by when its work has been dropped.
    let mut results = unsafe { Results::new(results) };
    Ok(Operation::new(loans, async move {
        let (responses, peer) = match lone {
            Some(mut call) => (vec![(&mut call).await], call.peer().filter(|_| names_peer)),
            None => (plain.await, None),
        };
        let mut lengths = Vec::with_capacity(filling.len());
        for call in filling {
            lengths.push(call.await.map(|(_, length)| length));
        }
        stopwatch.took_all();
        let (mut responses, mut lengths) = (responses.into_iter(), lengths.into_iter());
        for (method, address) in places {
            let data = ptr::with_exposed_provenance(address);
            let filled = |length| lb_result { response: lb_bytes { data, length }, ..lb_result::empty(None) };
            let result = match address {
                0 => responses.next().map(|it| it.map(|response| lb_result::of(response, peer))),
                _ => lengths.next().map(|it| it.map(filled)),
            };
            let failed = |error| lb_result {
                error: Some(lb_error::of_call(&error, method)),
                ..lb_result::of(Bytes::new(), peer)
            };
            results.push(result.expect("each call was started").unwrap_or_else(failed));
        }
        Event::Done
    }))
}

/// Makes `count` calls at once, which may be one, and blocks until all have ended. Each has its own result: one failure stops
/// no other. They end within `timeout_us`, or within two seconds if that is 0 or longer.
/// If this returns an error, no call was made and no result written.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_step(
    endpoint: Option<&lb_endpoint>,
    calls: *const lb_call,
    results: *mut lb_result,
    count: usize,
    timeout_us: u64,
) -> Option<Box<lb_error>> {
    guard(|| {
        let this = lb_endpoint::checked(endpoint)?;
        // SAFETY: the caller's pointers are null or valid.
        unsafe { start(&this.endpoint, calls, results, count, timeout_us) }?.wait(Duration::MAX);
        Ok(())
    })
}

/// Like lb_step, but it returns at once. Unless it fails, lb_poll gives `token` once. Until then `results` is lent, and so are
/// the calls' buffers.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_submit(
    endpoint: Option<&lb_endpoint>,
    calls: *const lb_call,
    results: *mut lb_result,
    count: usize,
    timeout_us: u64,
    token: u64,
) -> Option<Box<lb_error>> {
    guard(|| {
        let this = lb_endpoint::checked(endpoint)?;
        this.read_replies();
        // SAFETY: the caller's pointers are null or valid.
        this.queue.submit(token, unsafe { start(&this.endpoint, calls, results, count, timeout_us) }?);
        Ok(())
    })
}

/// Like lb_submit, but it first polls for up to 0.2 ms, as lb_step would before it slept. If that sets `has_completed`, no
/// completion follows. It is for runtimes with coroutines, where a quick reply then needs no thread to be woken.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_step_or_submit(
    endpoint: Option<&lb_endpoint>,
    calls: *const lb_call,
    results: *mut lb_result,
    count: usize,
    timeout_us: u64,
    token: u64,
    has_completed: Option<&mut MaybeUninit<bool>>,
) -> Option<Box<lb_error>> {
    guard(|| {
        let (has_completed, this) =
            (required(has_completed, "has_completed")?.write(false), lb_endpoint::checked(endpoint)?);
        this.read_replies();
        // SAFETY: the caller's pointers are null or valid.
        let mut operation = unsafe { start(&this.endpoint, calls, results, count, timeout_us) }?;
        // A wait polls, if polling has been paying, whenever it has any time at all.
        *has_completed = operation.wait(Duration::from_nanos(1));
        if !*has_completed {
            this.queue.submit(token, operation);
        }
        Ok(())
    })
}

/// Frees what these results point to, errors included, and leaves them empty. A result of all zeros is ignored.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_results_free(results: *mut lb_result, count: usize) {
    guard(|| {
        // SAFETY: the caller's pointer is null or valid.
        unsafe { &mut *array(results, count, "results")? }.fill_with(|| lb_result::empty(None));
        Ok(())
    });
}
