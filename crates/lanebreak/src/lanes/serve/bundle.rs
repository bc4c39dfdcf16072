//! What the requests that arrived together share: who sent them, until when they may run, and where their answers go.
//!
//! What must stay true: a request is either started or refused, never both. Whoever [claims](Bundle::claim) it first decides.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};
use std::task::Waker;
use std::time::Duration;

use lanebreak_proto::{Accepted, BundleId, Mask};
use lanebreak_proto::{Answer, CallerId, RequestId, Time, Verdict, pop_and_rewind};
use smallvec::SmallVec;

use crate::base::callbacks::{self, Guarded};
use crate::base::watchdog::Deadline;
use crate::lanes::express::{Command, Lanes, Partition};
use crate::lanes::roles::Access;

/// A refusal gets this long to reach its caller, or one part in [`MARGIN_PARTS`] of the request's time if that is less.
const MAX_MARGIN: Duration = Duration::from_millis(50);
const MARGIN_PARTS: u32 = 8;
/// A bundle that lives longer than this is entered in the [`Index`], so that it hides no later ones that have ended.
const INDEX_AFTER: Duration = Duration::from_millis(20);

/// What a request that has this much `time` keeps for its answer's way back.
pub(super) fn margin(time: Duration) -> Duration {
    MAX_MARGIN.min(time / MARGIN_PARTS)
}

/// Who is woken by a cancellation, each with its request's index.
type Wakers = SmallVec<[(u8, Guarded<Waker>); 1]>;

#[derive(derive_more::Debug)]
#[debug("{id:?} from {peer}")]
pub(crate) struct Bundle {
    pub partition: Arc<Partition>,
    pub id: BundleId,
    pub peer: SocketAddr,
    pub caller: CallerId,
    pub access: Access,
    pub read_at: Time,
    pub start_by: Time,
    pub deadline: Time,
    /// A bit for each request that has been started, or refused while it waited.
    claimed: AtomicU32,
    /// A bit for each request whose caller no longer wants the answer.
    cancelled: AtomicU32,
    wakers: Mutex<Wakers>,
    /// Its key there, once it is in an index.
    indexed: OnceLock<Box<(Arc<Index>, Key)>>,
}

impl Bundle {
    #[inline]
    pub fn new(accepted: &Accepted, access: Access, partition: Arc<Partition>) -> Self {
        let &Accepted { id, peer, caller, read_at, start_by, deadline, .. } = accepted;
        let (claimed, cancelled, wakers, indexed) = Default::default();
        Self {
            partition,
            id,
            peer,
            caller,
            access,
            read_at,
            start_by,
            deadline,
            claimed,
            cancelled,
            wakers,
            indexed,
        }
    }

    #[inline]
    pub fn lanes(&self) -> &Arc<Lanes> {
        self.partition.lanes()
    }

    /// Returns `true` to the first who asks, who alone may start or refuse the request.
    #[inline]
    pub fn claim(&self, index: u8) -> bool {
        self.claimed.fetch_or(1 << index, AcqRel) & 1 << index == 0
    }

    #[inline]
    pub fn is_cancelled(&self, index: u8) -> bool {
        self.cancelled.load(Acquire) & 1 << index != 0
    }

    pub fn cancel(&self, index: u8) {
        self.cancelled.fetch_or(1 << index, AcqRel);
        self.take_waker(index).into_iter().for_each(|waker| callbacks::wake(waker.into_inner()));
    }

    /// Has `waker` woken if the request is cancelled from now on.
    pub fn watch(&self, index: u8, waker: &Waker) {
        if !self.wakers().iter().any(|(of, known)| *of == index && known.will_wake(waker)) {
            // Wakers are cloned and dropped without the lock.
            let (waker, _replaced) = (Guarded::new(waker.clone()), self.take_waker(index));
            self.wakers().push((index, waker));
        }
    }

    pub fn take_waker(&self, index: u8) -> Option<Guarded<Waker>> {
        let mut wakers = self.wakers();
        let at = wakers.iter().position(|&(of, _)| of == index)?;
        Some(wakers.swap_remove(at).1)
    }

    /// Answers a request that has waited so long for its handler.
    pub fn answer(&self, index: u8, queued: Duration, answer: Answer) {
        self.partition.submit(Command::Answer(self.id.request(index.into()), queued, answer));
    }

    /// Refuses a request, unless it has been claimed.
    pub fn refuse(&self, index: u8, verdict: Verdict) {
        if self.claim(index) {
            self.answer(index, self.lanes().clock.now() - self.read_at, Answer::Verdict(verdict));
        }
    }

    /// Has a request refused if it has not started when its time is nearly up. Whoever comes to start it would refuse it too, but
    /// only after its caller had given up, with "unknown".
    pub fn refuse_when_late(self: &Arc<Self>, index: u8) {
        self.lanes().express.watchdog.watch(self, index.into());
    }

    fn wakers(&self) -> MutexGuard<'_, Wakers> {
        self.wakers.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Deadline for Bundle {
    fn overdue_at(&self, index: usize) -> Option<Time> {
        let is_waiting = self.claimed.load(Acquire) & 1 << index == 0;
        is_waiting.then(|| self.start_by - margin(self.start_by - self.read_at))
    }

    fn expire(&self, index: usize) {
        self.refuse(index as u8, Verdict::Expired);
    }

    fn is_alarming(&self) -> bool {
        false
    }
}

impl Drop for Bundle {
    #[inline]
    fn drop(&mut self) {
        if let Some((index, key)) = self.indexed.get().map(Box::as_ref) {
            index.bundles().remove(key);
        }
    }
}

/// A bundle's calls may be accepted in several parts, so each part has a serial number too.
type Key = (BundleId, u64);

/// The bundles that have lived long, or were alive at a cancellation. Each takes itself out.
#[derive(Default)]
struct Index {
    bundles: Mutex<BTreeMap<Key, Weak<Bundle>>>,
    serials: AtomicU64,
}

impl Index {
    fn bundles(&self) -> MutexGuard<'_, BTreeMap<Key, Weak<Bundle>>> {
        self.bundles.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Finds a partition's live bundles, to cancel their requests. A bundle that ends at once is never searched for or hashed.
#[derive(Default)]
pub(super) struct Live {
    /// Those that are not in the index, each with when it was read.
    latest: VecDeque<(Time, Weak<Bundle>)>,
    index: Arc<Index>,
}

impl Live {
    #[inline]
    pub fn add(&mut self, bundle: &Arc<Bundle>) {
        self.latest.push_back((bundle.read_at, Arc::downgrade(bundle)));
    }

    /// Frees what is left of the bundles that have ended.
    #[inline]
    pub fn tidy(&mut self, now: Time) {
        while let Some((read_at, first)) = self.latest.front()
            && (first.strong_count() == 0 || now - *read_at > INDEX_AFTER)
        {
            if let Some(bundle) = pop_and_rewind(&mut self.latest).and_then(|(_, first)| first.upgrade()) {
                let key = (bundle.id, self.index.serials.fetch_add(1, Relaxed));
                bundle.indexed.get_or_init(|| Box::new((self.index.clone(), key)));
                self.index.bundles().insert(key, Arc::downgrade(&bundle));
            }
        }
    }

    /// Whatever may have this request.
    pub fn find(&mut self, request: RequestId) -> SmallVec<[Arc<Bundle>; 1]> {
        self.tidy(Time::NEVER);
        let id = BundleId::of(request);
        self.index.bundles().range((id, 0)..=(id, u64::MAX)).filter_map(|(_, it)| it.upgrade()).collect()
    }
}

impl Drop for Live {
    fn drop(&mut self) {
        self.tidy(Time::NEVER);
        let all = std::mem::take(&mut *self.index.bundles());
        for bundle in all.values().filter_map(Weak::upgrade) {
            (0..Mask::CALLS).for_each(|index| bundle.cancel(index as u8));
        }
    }
}
