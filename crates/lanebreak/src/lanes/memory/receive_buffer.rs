//! A caller's own memory for a response: one buffer, or many.

use std::panic::{AssertUnwindSafe, catch_unwind};

use lanebreak_proto::{Payload, PieceEnds};

/// Memory that a response can be written into: anything that is `AsMut<[u8]>`, or a [`Scatter`] of such buffers.
///
/// A type that wraps another `ReceiveBuffer` should pass on all four methods. The defaults are right for any buffer, but slower.
pub trait ReceiveBuffer: Send + 'static {
    /// The longest response that fits. It must not change during a call.
    fn capacity_bytes(&mut self) -> usize;

    /// The memory from `offset`, which is below the capacity, as far as it is contiguous: at least one byte.
    /// If it panics, so does whoever takes the call's result.
    fn run_at(&mut self, offset: usize) -> &mut [u8];

    /// All of the memory at once, in order, so that several threads can fill it. The default gives only the first run, and
    /// threads take turns to write a response that is longer than that.
    fn runs(&mut self) -> Vec<&mut [u8]> {
        vec![self.run_at(0)]
    }

    /// Whether dropping it is quick and never blocks. After a call has failed, a lane then drops it at once. Otherwise
    /// a worker thread does, which on a busy host may be much later. An endpoint that is lent such a buffer has its
    /// bulk threads scheduled promptly from then on, so that they give way less to other threads.
    fn is_quick_to_drop(&self) -> bool {
        false
    }
}

impl<B: AsMut<[u8]> + Send + 'static> ReceiveBuffer for B {
    fn capacity_bytes(&mut self) -> usize {
        self.as_mut().len()
    }

    fn run_at(&mut self, offset: usize) -> &mut [u8] {
        &mut self.as_mut()[offset..]
    }
}

/// Buffers that a response fills one after another, such as the pages of a KV cache. Collect them into this.
///
/// ```
/// use lanebreak::{Endpoint, Handler, Payload, Scatter};
///
/// # fn main() -> Result<(), Box<dyn std::error::Error>> {
/// let echo = Handler::deferred(|request, responder| {
///     responder.respond_gathered(Payload::from_iter(["you said: ".into(), request.into_body()]))
/// });
/// let endpoint = Endpoint::builder().without_keys().handle("echo", echo).bind("127.0.0.1:0")?;
///
/// let (request, pages) = (Payload::from_iter(["gat", "her"]), Scatter::from_iter([[0; 8]; 2]));
/// let (pages, length) = endpoint.call_into(endpoint.address(), "echo", request, pages).wait()?;
/// assert_eq!((length, pages.into_buffers()), (16, vec![*b"you said", *b": gather"]));
/// # Ok(()) }
/// ```
#[derive(Debug)]
pub struct Scatter<B> {
    buffers: Vec<B>,
    ends: PieceEnds,
}

impl<B> Scatter<B> {
    /// The buffers, in the order that they were given.
    pub fn into_buffers(mut self) -> Vec<B> {
        std::mem::take(&mut self.buffers)
    }
}

impl<B> Drop for Scatter<B> {
    /// One by one, since a second panic during the first would abort the process.
    fn drop(&mut self) {
        self.buffers.drain(..).for_each(|buffer| crate::base::callbacks::contain(|| drop(buffer)));
    }
}

impl<B: AsMut<[u8]>> FromIterator<B> for Scatter<B> {
    fn from_iter<I: IntoIterator<Item = B>>(buffers: I) -> Self {
        let mut buffers = Vec::from_iter(buffers);
        Self { ends: buffers.iter_mut().map(|buffer| buffer.as_mut().len()).collect(), buffers }
    }
}

impl<B: AsMut<[u8]> + Send + 'static> ReceiveBuffer for Scatter<B> {
    fn capacity_bytes(&mut self) -> usize {
        self.ends.total_bytes()
    }

    fn run_at(&mut self, offset: usize) -> &mut [u8] {
        self.ends
            .find(offset)
            .map_or(&mut [], |(buffer, within)| &mut self.buffers[buffer].as_mut()[within..])
    }

    fn runs(&mut self) -> Vec<&mut [u8]> {
        self.buffers.iter_mut().map(B::as_mut).collect()
    }
}

/// Whether a response in `buffer` could overwrite any byte of `request`. A buffer that panics is taken to.
pub(crate) fn overlaps(buffer: &mut impl ReceiveBuffer, request: &Payload) -> bool {
    let list_runs = || {
        let (capacity, mut offset, mut runs) = (buffer.capacity_bytes(), 0, Vec::new());
        while offset < capacity {
            let run = buffer.run_at(offset);
            assert!(!run.is_empty(), "`run_at` must give at least one byte below the capacity");
            offset += run.len();
            runs.push(run.as_ptr_range());
        }
        runs
    };
    let Ok(mut runs) = catch_unwind(AssertUnwindSafe(list_runs)) else { return true };
    runs.sort_unstable_by_key(|run| run.start);
    request.pieces().iter().map(|piece| piece.as_ptr_range()).any(|piece| {
        let first_to_end_later = runs.partition_point(|run| run.end <= piece.start);
        runs.get(first_to_end_later).is_some_and(|run| run.start < piece.end)
    })
}
