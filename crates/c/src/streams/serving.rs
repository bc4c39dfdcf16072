//! A stream that is served, from its arrival until C accepts it.

use std::collections::{HashMap, VecDeque};
use std::ffi::{CString, c_char};
use std::mem::MaybeUninit;
use std::sync::{Arc, Mutex, Weak};
use std::time::Instant;

use lanebreak::{Bytes, HandlerError, Method};
use lanebreak_stream::{Exchange, NotStarted, Server};
use tokio::sync::oneshot;

use super::ends::{Reading, Verdict, lb_stream};
use crate::arguments::{lb_bytes, required};
use crate::endpoint::{Event, Queue, lb_endpoint};
use crate::error::guard;
use crate::{lock, tasks};

/// With the setting "serve_stream", lb_poll gives this token once for each stream that lb_stream_accept has.
pub const LB_STREAM_TOKEN: u64 = 0xffff_ffff_ffff_fffe;

/// What a client has said as it opened a stream. It lasts until lb_stream_free.
#[repr(C)]
pub struct lb_opening {
    pub method: *const c_char,
    pub metadata: lb_bytes,
    /// The name that this endpoint's keys give to the client's key, or "".
    pub role: *const c_char,
    /// The SPIFFE ID in the client's certificate, or else its first DNS name, or "" for a client with a shared key.
    pub identity: *const c_char,
    /// For how long after lb_stream_accept the stream may last, or 0 if it has no timeout.
    pub time_left_us: u64,
}

/// What an `lb_opening` points to.
/// cbindgen:ignore
pub type Viewed = ([CString; 3], Bytes);

/// The stream's handler owns it, so that one which ends while it waits keeps nothing.
type Offer = Mutex<Option<(Exchange, Verdict)>>;

/// An endpoint's server of streams, and those that C has yet to accept.
pub struct Serving {
    pub server: Server,
    names: HashMap<Method, CString>,
    waiting: Arc<Mutex<VecDeque<Weak<Offer>>>>,
}

impl Serving {
    pub fn new(queue: &Arc<Queue>, methods: &[String], max_streams: Option<u32>) -> Self {
        let (queue, waiting) = (Arc::downgrade(queue), Arc::<Mutex<VecDeque<_>>>::default());
        let arrived = waiting.clone();
        let server = Server::new(move |exchange| {
            let (verdict, result) = oneshot::channel();
            let offer = Arc::new(Offer::new(Some((exchange, verdict))));
            lock(&arrived).push_back(Arc::downgrade(&offer));
            queue.upgrade().inspect(|queue| queue.post(LB_STREAM_TOKEN, Event::Done));
            async move {
                let _offer = offer;
                result.await.unwrap_or_else(|_| Err(HandlerError::from("the handler gave no answer")))
            }
        });
        let server = max_streams.into_iter().fold(server, Server::max_streams);
        let named =
            |name: &String| (Method::from(name.as_str()), CString::new(name.as_str()).unwrap_or_default());
        Self { server, names: methods.iter().map(named).collect(), waiting }
    }

    /// Tells the clients of the streams that wait that those were not executed.
    pub fn refuse_all(&self) {
        let waiting = std::mem::take(&mut *lock(&self.waiting));
        for (_, verdict) in waiting.into_iter().filter_map(take) {
            let _ = tasks::settle(|| verdict.send(Err(NotStarted::Draining.into())));
        }
    }

    fn accept(&self, queue: &Arc<Queue>, token: u64) -> Option<(Box<lb_stream>, lb_opening)> {
        let next = lock(&self.waiting).pop_front();
        let (Exchange { access, method, metadata, deadline, requests, responses, client, .. }, verdict) =
            take(next?)?;
        let time_left = deadline.map(|at| at.saturating_duration_since(Instant::now()));
        if client.is_lost() || time_left.is_some_and(|left| left.is_zero()) {
            let _ = tasks::settle(|| verdict.send(Err(NotStarted::Overloaded.into())));
            return None;
        }
        let [role, identity] =
            [access.role(), access.identity()].map(|it| CString::new(it.unwrap_or("")).unwrap_or_default());
        let texts = [self.names[&method].clone(), role, identity];
        let opening = lb_opening {
            method: texts[0].as_ptr(),
            metadata: lb_bytes::of(&metadata),
            role: texts[1].as_ptr(),
            identity: texts[2].as_ptr(),
            time_left_us: time_left.map_or(0, |left| left.as_micros() as u64 + 1),
        };
        let (reading, served) = (Reading::Open(requests, Bytes::new()), Some((verdict, (texts, metadata))));
        let stream = lb_stream::new(reading, Some(responses), served, method, queue);
        (!stream.watch(token)).then_some((stream, opening))
    }
}

fn take(offer: Weak<Offer>) -> Option<(Exchange, Verdict)> {
    lock(&*offer.upgrade()?).take()
}

/// Gives the next stream that is served, which counts as executed from now on, and fills `opening`. NULL if there is none, or its
/// client has given up. lb_poll gives `token` if the stream is cut short before it is finished, failed or freed, and otherwise never.
#[unsafe(no_mangle)]
pub extern "C" fn lb_stream_accept(
    endpoint: Option<&lb_endpoint>,
    token: u64,
    opening: Option<&mut MaybeUninit<lb_opening>>,
) -> Option<Box<lb_stream>> {
    let mut accepted = None;
    guard(|| {
        let (this, place) = (lb_endpoint::checked(endpoint)?, required(opening, "opening")?);
        if let Some((stream, opening)) = this.streams.as_ref().and_then(|it| it.accept(&this.queue, token)) {
            place.write(opening);
            accepted = Some(stream);
        }
        Ok(())
    });
    accepted
}
