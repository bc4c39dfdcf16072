//! An endpoint with its one completion queue, from its opening until it is freed.

use std::ffi::{CString, c_char, c_int, c_void};
use std::mem::{ManuallyDrop, MaybeUninit};
use std::os::fd::{AsFd, AsRawFd};
use std::ptr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Release;
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use futures_util::future::{join, join_all};
use lanebreak::fork::{Process, outside_fork};
use lanebreak::{Endpoint, Handler, Job, Reader};
use lanebreak_completion::{HeldSignals, Loans, Operation};
use tokio::task::JoinSet;

use crate::arguments::{array, required, text};
use crate::error::{self, Result, guard, invalid, lb_error, setup};
use crate::requests::{Incoming, lb_job, lb_request};
use crate::runtime::Runtime;
use crate::settings::{self, Settings, lb_setting};
use crate::threads::{block_signals, open_aside};
use crate::{grpc, streams, tasks};

/// cbindgen:ignore
pub type Queue = lanebreak_completion::Queue<Event>;

#[allow(clippy::large_enum_variant, reason = "a box would cost each request an allocation")]
pub enum Event {
    Done,
    /// A lent response has been returned. It may have been a part of its request, which is kept until then.
    Returned {
        _request: Box<Incoming>,
    },
    /// Its token is the position of its method.
    Call(Job),
    /// It has the token, unless that has been withdrawn.
    Stream(Arc<streams::Waiter>),
}

/// One UDP address that both calls and serves.
pub struct lb_endpoint {
    pub endpoint: Endpoint,
    pub queue: Arc<Queue>,
    pub runtime: Runtime,
    pub grpc: Option<grpc::Serving>,
    pub streams: Option<streams::Serving>,
    /// It is set before anything is closed.
    pub is_closed: Arc<AtomicBool>,
    address: CString,
    methods: Vec<Arc<str>>,
    gives_jobs: bool,
    /// A program that only makes blocking calls never polls, so the queue reads no replies until the first submission.
    reply_reader: Once,
    owner: Owner,
}

impl lb_endpoint {
    pub fn checked(this: Option<&Self>) -> Result<&Self> {
        required(this, "endpoint").and_then(|this| this.owner.check().map(|()| this))
    }

    pub fn read_replies(&self) {
        // Without descriptors to spare, the endpoint's own thread reads.
        self.reply_reader
            .call_once(|| _ = Reader::of_replies(&self.endpoint).and_then(|it| self.queue.read_with(it)));
    }

    fn open(address: &str, settings: Settings) -> Result<Self> {
        let Settings {
            mut builder,
            methods,
            stream_methods,
            max_streams,
            fails_fast,
            gives_jobs,
            serves_grpc,
        } = settings;
        let queue = Queue::new().map_err(setup)?;
        for (position, method) in (0..).zip(&methods) {
            let queue = Arc::downgrade(&queue);
            let enqueue = move |job| _ = queue.upgrade().map(|queue| queue.post(position, Event::Call(job)));
            builder = builder.handle(method.as_str(), Handler::queued(enqueue));
        }
        let runtime = Runtime::default();
        let spawner = || runtime.handle().map(|runtime| move |future| tasks::spawn(&runtime, future));
        let grpc = serves_grpc.then(|| grpc::Serving::new(&queue, builder.memory_limit()));
        if let Some(grpc) = &grpc {
            builder = builder.handle(lanebreak_grpc::unary::METHOD, grpc.server.handler_with(spawner()?));
        }
        let streams =
            (!stream_methods.is_empty()).then(|| streams::Serving::new(&queue, &stream_methods, max_streams));
        for (streams, method) in streams.iter().cycle().zip(&stream_methods) {
            builder = builder.handle(method.as_str(), streams.server.handler_with(spawner()?));
        }
        let endpoint = builder.on_thread_start(|_| block_signals()).bind(address).map_err(setup)?;
        if !methods.is_empty() || grpc.is_some() || streams.is_some() {
            Reader::of_requests(&endpoint).and_then(|reader| queue.read_with(reader)).map_err(setup)?;
        }
        let address = CString::new(endpoint.address().to_string()).map_err(setup)?;
        let endpoint = match fails_fast {
            Some(true) => endpoint.fail_fast(),
            Some(false) => endpoint.wait_for_ready(),
            None => endpoint,
        };
        Ok(Self {
            endpoint,
            queue,
            runtime,
            grpc,
            streams,
            is_closed: Arc::default(),
            address,
            methods: methods.into_iter().map(Arc::from).collect(),
            gives_jobs,
            reply_reader: Once::new(),
            owner: Owner::this_process(),
        })
    }

    /// `None` for a request whose caller has given up, and for a stream's token that nobody awaits any more.
    fn complete(&self, token: u64, event: Option<Event>) -> Option<lb_completion> {
        let token = if let Some(Event::Stream(waiter)) = &event { waiter.take_token()? } else { token };
        let Some(Event::Call(job)) = event else {
            return Some(lb_completion { token, request: ptr::null_mut(), job: None });
        };
        let job = lb_job {
            job,
            method: self.methods[token as usize].clone(),
            queue: Arc::downgrade(&self.queue),
            owner: self.owner,
        };
        Some(match self.gives_jobs {
            true => lb_completion { token: 0, request: ptr::null_mut(), job: Some(Box::new(job)) },
            false => {
                lb_completion { token: 0, request: job.start(lanebreak::Job::start_in_place)?, job: None }
            }
        })
    }

    fn drain(&self, limit: Option<Duration>, token: u64) -> Result<()> {
        let grpc = self.grpc.as_ref().map(|it| it.server.clone());
        let streams = self.streams.as_ref().map(|it| it.server.clone());
        let mut cutting = JoinSet::new();
        if let Some(limit) = limit {
            let (grpc, streams) = (grpc.clone(), streams.clone());
            let cut = async move {
                let of_grpc = join_all(grpc.iter().map(|it| it.drain_within(limit)));
                join(of_grpc, join_all(streams.iter().map(|it| it.drain_within(limit)))).await;
            };
            cutting.spawn_on(cut, &self.runtime.handle()?);
        }
        let draining = self.endpoint.drain_after(async move {
            let emptied = join(
                join_all(grpc.iter().map(|it| it.drain())),
                join_all(streams.iter().map(|it| it.drain())),
            );
            tokio::select! {
                biased;
                _ = emptied => {}
                Some(_) = cutting.join_next() => {}
            }
            Event::Done
        });
        self.queue.submit(token, Operation::new(Loans::default(), draining));
        Ok(())
    }

    fn close(&self) {
        self.is_closed.store(true, Release);
        self.streams.iter().for_each(streams::Serving::refuse_all);
        self.endpoint.close();
        self.runtime.close();
        self.queue.close();
    }
}

impl Drop for lb_endpoint {
    fn drop(&mut self) {
        self.close();
        while !self.queue.has_ended() {
            self.queue.drain(usize::MAX, Duration::MAX);
        }
        // The process may be about to exit.
        lanebreak_log::flush(Duration::from_millis(50));
    }
}

/// The process that made something. A child of `fork` lacks its threads, so it may neither use nor drop that.
#[derive(Clone, Copy)]
pub struct Owner(Process);

impl Owner {
    pub fn this_process() -> Self {
        Self(Process::current())
    }

    pub fn check(self) -> Result<()> {
        let mistake =
            || invalid("this was made before a fork, and its threads are gone: make another in the child");
        if self.0 == Process::current() { Ok(()) } else { Err(mistake()) }
    }

    /// Gives `value` back, unless this is a child.
    pub fn claim<T>(self, value: T) -> Result<T> {
        let value = ManuallyDrop::new(value);
        self.check().map(|()| ManuallyDrop::into_inner(value))
    }

    pub fn free<T>(self, value: T) {
        outside_fork(|| error::free(self.claim(value)));
    }
}

/// Either something that was submitted has completed, or a request has arrived.
#[repr(C)]
pub struct lb_completion {
    /// As it was submitted. Its results are written, and all that it was lent is yours again.
    pub token: u64,
    /// If this is not NULL, the token means nothing. The request counts as executed from now on, and must be answered once.
    pub request: *mut lb_request,
    /// With the setting "jobs", this comes in place of a request, and must be given to lb_start once.
    pub job: Option<Box<lb_job>>,
}

/// Starts an endpoint on `address`, "HOST:PORT", and the port after it. "0.0.0.0:0" suits one that only calls.
/// Unless a setting says otherwise, its keys are in the file that LANEBREAK_KEY_FILE names.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_open(
    address: *const c_char,
    settings: *const lb_setting,
    count: usize,
    endpoint: Option<&mut MaybeUninit<Option<Box<lb_endpoint>>>>,
) -> Option<Box<lb_error>> {
    guard(|| {
        let place = required(endpoint, "endpoint")?.write(None);
        // SAFETY: the caller's pointers are null or valid.
        let (address, pairs) = unsafe {
            let pair = |it: &lb_setting| {
                Ok((text(it.name, "a setting's name")?, text(it.value, "a setting's value")?))
            };
            let pairs = (*array(settings, count, "settings")?).iter().map(pair);
            (text(address, "address")?, pairs.collect::<Result<Vec<_>>>()?)
        };
        *place = Some(open_aside(|| {
            settings::start_log()?;
            lb_endpoint::open(address, Settings::parse(&pairs)?)
        })?);
        Ok(())
    })
}

/// The address that the endpoint is bound to, which lasts until lb_free. NULL for NULL.
#[unsafe(no_mangle)]
pub extern "C" fn lb_address(endpoint: Option<&lb_endpoint>) -> *const c_char {
    endpoint.map_or(ptr::null(), |endpoint| endpoint.address.as_ptr())
}

/// A descriptor that becomes readable when lb_poll may have something, for a level- or edge-triggered event loop.
/// Do not read or close it. -1 for NULL.
#[unsafe(no_mangle)]
pub extern "C" fn lb_descriptor(endpoint: Option<&lb_endpoint>) -> c_int {
    endpoint.map_or(-1, |endpoint| endpoint.queue.as_fd().as_raw_fd())
}

/// Reads packets, writes up to `capacity` completions, and sets `count`. If there is none it waits for `timeout_ms`, or with
/// -1 for ever. A signal ends that wait early, with a count of 0. Several threads may poll at once. It fails with
/// LB_KIND_CLOSED after lb_close and the last completion.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_poll(
    endpoint: Option<&lb_endpoint>,
    completions: *mut lb_completion,
    capacity: usize,
    timeout_ms: c_int,
    count: Option<&mut MaybeUninit<usize>>,
) -> Option<Box<lb_error>> {
    guard(|| {
        let (count, this) = (required(count, "count")?.write(0), lb_endpoint::checked(endpoint)?);
        if array(completions, capacity, "completions")?.is_empty() {
            return Err(invalid("capacity is 0: give room for a completion"));
        }
        let (began, timeout) =
            (Instant::now(), timeout_ms.try_into().map_or(Duration::MAX, Duration::from_millis));
        let signals = (!timeout.is_zero()).then(HeldSignals::on_this_thread);
        while *count == 0 {
            let left = timeout.saturating_sub(began.elapsed());
            let events = match &signals {
                Some(signals) => this.queue.drain_until_signal(capacity, left, signals),
                None => this.queue.drain(capacity, left),
            };
            if events.is_empty() {
                return if this.queue.has_ended() { Err(error::closed()) } else { Ok(()) };
            }
            for completion in events.into_iter().filter_map(|(token, event)| this.complete(token, event)) {
                // SAFETY: the caller has room for `capacity`, and there are no more events than that.
                unsafe { completions.add(*count).write(completion) };
                *count += 1;
            }
        }
        Ok(())
    })
}

/// Runs `work(argument)`, and only then sends the calls and answers that it has made. Those for one peer share their packets,
/// which costs both ends much less. `work` must neither wait for any of them, nor throw.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lb_together(
    work: Option<unsafe extern "C" fn(*mut c_void)>,
    argument: *mut c_void,
) -> Option<Box<lb_error>> {
    // SAFETY: the caller's function is null, or takes its argument.
    guard(|| required(work, "work").map(|work| lanebreak::together(|| unsafe { work(argument) })))
}

/// Cancels whatever is under way with this token. It still completes, soon and without a word from any peer. Unless all of its
/// calls had ended, each then has the error LB_KIND_CANCELLED.
#[unsafe(no_mangle)]
pub extern "C" fn lb_cancel(endpoint: Option<&lb_endpoint>, token: u64) -> Option<Box<lb_error>> {
    guard(|| lb_endpoint::checked(endpoint).map(|this| this.queue.cancel(token)))
}

/// Answers new requests and streams "not executed" from now on, and completes when those that had begun have ended.
#[unsafe(no_mangle)]
pub extern "C" fn lb_drain(endpoint: Option<&lb_endpoint>, token: u64) -> Option<Box<lb_error>> {
    guard(|| lb_endpoint::checked(endpoint)?.drain(None, token))
}

/// Like lb_drain, but the streams and gRPC calls that are left after `timeout_us` are cut short. Their outcome is unknown.
#[unsafe(no_mangle)]
pub extern "C" fn lb_drain_within(
    endpoint: Option<&lb_endpoint>,
    timeout_us: u64,
    token: u64,
) -> Option<Box<lb_error>> {
    guard(|| lb_endpoint::checked(endpoint)?.drain(Some(Duration::from_micros(timeout_us)), token))
}

/// Ends every call of ours, stops serving and frees the ports. What was submitted still completes. To be kind to callers, drain first.
#[unsafe(no_mangle)]
pub extern "C" fn lb_close(endpoint: Option<&lb_endpoint>) {
    guard(|| lb_endpoint::checked(endpoint).map(lb_endpoint::close));
}

/// Closes the endpoint and frees it. No other thread may be using it. All results are then written, and all that was lent is
/// yours again. NULL is ignored.
#[unsafe(no_mangle)]
pub extern "C" fn lb_free(endpoint: Option<Box<lb_endpoint>>) {
    if let Some(endpoint) = endpoint {
        endpoint.owner.free(endpoint);
    }
}
