//! Another language's memory, lent to the lanes with no copy.

#![allow(unsafe_code, reason = "the memory comes as raw pointers")]

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Poll, Waker};

use atomic_waker::AtomicWaker;
use lanebreak::{Bytes, Payload, ReceiveBuffer, Scatter};

/// Up to this size, which is that of a short message, a copy costs less than a loan.
pub const COPY_BYTES: usize = 8_192;

/// The memory that one operation has lent.
///
/// Its *keeper*, `K`, is for whatever keeps the memory valid. It is dropped, on any thread, once this and every loan have been.
#[derive(Default)]
pub struct Loans<K = ()> {
    outstanding: Option<Arc<Outstanding<K>>>,
    /// By where each run of memory to fill starts: where it ends, and the number of the response that it is for. They
    /// never overlap, since two lanes may write at once.
    rooms: BTreeMap<usize, (usize, usize)>,
    responses: usize,
}

#[derive(Default)]
struct Outstanding<K: ?Sized> {
    count: AtomicUsize,
    waker: AtomicWaker,
    keeper: K,
}

/// Memory that a response would fill while something else uses it. The text is for the user.
#[derive(Debug, PartialEq, Eq)]
pub struct Overlap(pub &'static str);

impl<K: Default + Send + Sync + 'static> Loans<K> {
    /// The keeper, which is made when it is first needed.
    pub fn keeper(&mut self) -> &K {
        &self.outstanding.get_or_insert_default().keeper
    }

    /// A message that is made of these runs. One of up to [`COPY_BYTES`] is copied, and any other is [lent](Payload::is_lent).
    ///
    /// # Safety
    ///
    /// The runs must be valid slices, and stay so and unchanged for as long as they are lent.
    pub unsafe fn payload(&mut self, runs: &[*mut [u8]]) -> Payload {
        let bytes = runs.iter().map(|run| run.len()).fold(0, usize::saturating_add);
        if bytes > COPY_BYTES {
            return runs.iter().map(|&run| Bytes::from_owner(self.lend(run))).collect::<Payload>().lent(true);
        }
        let mut copy = Vec::with_capacity(bytes);
        // SAFETY: the caller says that they are valid.
        runs.iter().for_each(|&run| copy.extend_from_slice(unsafe { &*run }));
        copy.into()
    }

    /// Lends these runs for one response to fill. Collect them into a [`Room`].
    ///
    /// # Safety
    ///
    /// The runs must be valid, writable slices, which nothing else uses for as long as they are lent.
    pub unsafe fn writable(&mut self, runs: &[*mut [u8]]) -> Result<Vec<Writable>, Overlap> {
        for &run in runs.iter().filter(|run| !run.is_empty()) {
            if self.responses_in(run).next().is_some() {
                return Err(Overlap("two buffers to fill overlap: give each its own memory"));
            }
            self.rooms.insert(run.addr(), (run.addr() + run.len(), self.responses));
        }
        self.responses += 1;
        Ok(runs.iter().map(|&run| Writable(self.lend(run))).collect())
    }

    fn lend(&mut self, memory: *mut [u8]) -> Loan {
        let outstanding = self.outstanding.get_or_insert_default().clone();
        outstanding.count.fetch_add(1, SeqCst);
        Loan { memory, outstanding }
    }
}

impl<K> Loans<K> {
    /// Fails if any response but its `own` would overwrite `request`. Its own begins only once it has arrived, and a call
    /// that may be sent again after that has a copy.
    /// Responses are numbered from 0, in the order in which their memory was lent.
    pub fn check_request(&self, request: &Payload, own: Option<usize>) -> Result<(), Overlap> {
        if request
            .pieces()
            .iter()
            .flat_map(|piece| self.responses_in(&**piece))
            .all(|number| Some(number) == own)
        {
            return Ok(());
        }
        Err(Overlap("a request and another call's buffer to fill overlap: give each its own memory"))
    }

    /// Whether anything has been lent or kept.
    pub fn has_lent(&self) -> bool {
        self.outstanding.is_some()
    }

    /// The keeper, if there is one and the lanes have let go of all the memory.
    pub fn idle_keeper(&self) -> Option<&K> {
        self.outstanding.as_ref().filter(|it| it.count.load(SeqCst) == 0).map(|it| &it.keeper)
    }

    pub(crate) fn poll_returned(&self, waker: &Waker) -> Poll<()> {
        let Some(outstanding) = &self.outstanding else { return Poll::Ready(()) };
        outstanding.waker.register(waker);
        if outstanding.count.load(SeqCst) == 0 { Poll::Ready(()) } else { Poll::Pending }
    }

    /// The number of each response that would be written to `memory`.
    fn responses_in(&self, memory: *const [u8]) -> impl Iterator<Item = usize> {
        let (start, end) = (memory.addr(), memory.addr() + memory.len());
        let earlier = self.rooms.range(..end).rev().map(|(_, &room)| room);
        earlier.take_while(move |&(room_end, _)| start < room_end.min(end)).map(|(_, number)| number)
    }
}

/// One run of memory, while the lanes have it.
struct Loan {
    memory: *mut [u8],
    outstanding: Arc<Outstanding<dyn Send + Sync>>,
}

// SAFETY: the memory is plain bytes, which any thread may use.
unsafe impl Send for Loan {}

impl AsRef<[u8]> for Loan {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: whoever lent the memory keeps it valid for as long as this loan is outstanding.
        unsafe { &*self.memory }
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        if self.outstanding.count.fetch_sub(1, SeqCst) == 1 {
            self.outstanding.waker.wake();
        }
    }
}

/// The loan of a writable buffer.
pub struct Writable(Loan);

impl AsMut<[u8]> for Writable {
    fn as_mut(&mut self) -> &mut [u8] {
        // SAFETY: as for `Loan::as_ref`, and it was lent as writable.
        unsafe { &mut *self.0.memory }
    }
}

/// The memory for one response. A call ends only when it has been dropped, so that must not wait for another thread.
pub struct Room(Scatter<Writable>);

#[deny(clippy::missing_trait_methods, reason = "a wrapper passes every method on")]
impl ReceiveBuffer for Room {
    fn capacity_bytes(&mut self) -> usize {
        self.0.capacity_bytes()
    }

    fn run_at(&mut self, offset: usize) -> &mut [u8] {
        self.0.run_at(offset)
    }

    fn runs(&mut self) -> Vec<&mut [u8]> {
        self.0.runs()
    }

    fn is_quick_to_drop(&self) -> bool {
        true
    }
}

impl FromIterator<Writable> for Room {
    fn from_iter<I: IntoIterator<Item = Writable>>(runs: I) -> Self {
        Self(runs.into_iter().collect())
    }
}
