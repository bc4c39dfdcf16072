//! A puller's serving of the version that it pulls, during the pull and for as long afterwards as others need it.
//!
//! A peer shows the pass that the source has given it for this offer, so a puller serves only those whom the source does.
//! It names a piece by a number, and never by a path. So it can get nothing else.

use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use atomic_waker::AtomicWaker;
use lanebreak::{Endpoint, Handler, Request, block_for};

use super::holder::{self, Holder, for_pullers};
use super::listener::{Listener, Listening};
use super::members::{JOIN_EVERY, join_interval};
use super::wire::{self, Introductions, NEWS, OF_A_PULLER, Token};
use crate::client::link::Link;
use crate::common::error::{ServerError, answering};
use crate::lock;

/// A host that has been asked for no piece for so long is not missed, even if some others still pull.
const UNASKED_FOR: Duration = Duration::from_secs(2);
const LINGER_AT_MOST: Duration = Duration::from_secs(60);

/// What one endpoint shares.
type Shared = Mutex<Vec<(Arc<Holder>, Arc<Listener>)>>;

/// Serves a holder's pieces until it is dropped.
pub struct Sharing {
    endpoint: Endpoint,
    holder: Arc<Holder>,
    listener: Arc<Listener>,
}

impl Sharing {
    pub fn begin(endpoint: &Endpoint, holder: &Arc<Holder>, listener: &Arc<Listener>) -> Self {
        let shared = endpoint.extension::<Shared>();
        lock(&shared).push((holder.clone(), listener.clone()));
        let find = move |pass: Token, request: &Request| {
            lock(&shared).iter().rfind(|(_, it)| it.admission.offer.pass_for(request) == pass).cloned()
        };
        let find_to_tell = find.clone();
        endpoint.handle(
            NEWS,
            for_pullers(Handler::inline(answering(move |request| {
                let (pass, _) = wire::decode(request.body())?;
                let (holder, listener) = find_to_tell(pass, request).ok_or(ServerError::Stale)?;
                holder.note_a_request();
                Ok(wire::encode(&listener.news()))
            }))),
        );
        let find_holder = move |pass, request: &Request| Some(find(pass, request)?.0);
        for (method, handler) in holder::handlers(OF_A_PULLER, Arc::default(), find_holder) {
            endpoint.handle(method, handler);
        }
        Self { endpoint: endpoint.clone(), holder: holder.clone(), listener: listener.clone() }
    }

    /// Goes on in the background, if other hosts were pulling too.
    pub fn linger(self, link: &Link<'_>, listening: Listening) -> Share {
        let (share, source) = (Share(Arc::default()), link.peer);
        let end = End(share.0.clone());
        let (began, request) = (Instant::now(), wire::encode(&(self.listener.admission.offer, false)));
        self.listener.on_commit();
        if !self.listener.acquaintances().are_any() {
            // Otherwise the next host to come would wait for this one.
            self.endpoint.send(source, wire::JOIN, request);
            return share;
        }
        let serve = move || {
            let mut join_at = began;
            let mut others_pull = || {
                if Instant::now() < join_at {
                    return true;
                }
                let answer = self
                    .endpoint
                    .with_timeout(4 * JOIN_EVERY)
                    .call(source, wire::JOIN, request.clone())
                    .wait();
                let Ok((crowd, _)) = wire::decode::<Introductions>(&answer.unwrap_or_default()) else {
                    return true;
                };
                join_at = Instant::now() + join_interval(crowd.others);
                crowd.others_pulling > 0
            };
            let is_asked =
                || self.holder.given_at().map_or(began, |at| at.max(began)).elapsed() < UNASKED_FOR;
            while others_pull() && is_asked() && began.elapsed() < LINGER_AT_MOST {
                std::thread::sleep(JOIN_EVERY);
                self.holder.make_offers();
            }
            drop((self, listening, end));
        };
        // Without a thread it stops now, which costs the others only time.
        let _ = std::thread::Builder::new().name("lb-share".into()).spawn(serve);
        share
    }
}

impl Drop for Sharing {
    fn drop(&mut self) {
        lock(&self.endpoint.extension::<Shared>()).retain(|(_, it)| !Arc::ptr_eq(it, &self.listener));
    }
}

/// Tells when a host that has pulled a folder may leave. It is also a future for that moment.
///
/// Until then the endpoint serves the folder to hosts that still pull it, whether or not this is kept. It is at most a minute.
/// A host that leaves sooner costs the others only time.
#[derive(Debug)]
pub struct Share(Arc<Signal>);

#[derive(Debug, Default)]
struct Signal {
    has_ended: AtomicBool,
    waiter: AtomicWaker,
}

struct End(Arc<Signal>);

impl Drop for End {
    fn drop(&mut self) {
        self.0.has_ended.store(true, SeqCst);
        self.0.waiter.wake();
    }
}

impl Share {
    /// Whether no other host needs this one any more.
    pub fn may_leave(&self) -> bool {
        self.0.has_ended.load(SeqCst)
    }

    /// Blocks this thread until the host [may leave](Self::may_leave).
    pub fn wait(mut self) {
        block_for(Pin::new(&mut self), Duration::MAX);
    }
}

impl Future for Share {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        self.0.waiter.register(context.waker());
        if self.may_leave() { Poll::Ready(()) } else { Poll::Pending }
    }
}
