//! A call into each kind of buffer.

#![allow(
    unsafe_code,
    reason = "only raw pointers can make one piece of memory both a request and its buffer"
)]

use lanebreak::{Bytes, CallError, Endpoint, ReceiveBuffer, Scatter, ToPeer};
use lanebreak_completion::{Loans, Operation, Room};

use crate::case::Buffer;
use crate::scene::PATIENCE;

/// No chunk's length divides it.
const RUN_BYTES: usize = 10_007;

/// It leaves `runs` to its default.
struct OneRunAtATime(Vec<Vec<u8>>);

impl ReceiveBuffer for OneRunAtATime {
    fn capacity_bytes(&mut self) -> usize {
        self.0.len() * RUN_BYTES
    }

    fn run_at(&mut self, offset: usize) -> &mut [u8] {
        &mut self.0[offset / RUN_BYTES][offset % RUN_BYTES..]
    }
}

/// Calls `get` with a buffer of this `kind` and at least this `capacity`, and returns the response.
pub fn call(
    caller: &Endpoint,
    peer: &dyn ToPeer,
    request: Bytes,
    (kind, capacity): (Buffer, usize),
) -> Result<Vec<u8>, CallError> {
    let runs = || vec![vec![1; RUN_BYTES]; capacity.div_ceil(RUN_BYTES)];
    let (mut memory, length) = match kind {
        Buffer::None => return caller.call(peer, "get", request).wait().map(Vec::from),
        Buffer::Whole => caller.call_into(peer, "get", request, vec![1; capacity]).wait()?,
        Buffer::Scattered => {
            let (buffer, length) =
                caller.call_into(peer, "get", request, Scatter::from_iter(runs())).wait()?;
            (buffer.into_buffers().concat(), length)
        }
        Buffer::OneRunAtATime => {
            let (buffer, length) = caller.call_into(peer, "get", request, OneRunAtATime(runs())).wait()?;
            (buffer.0.concat(), length)
        }
        Buffer::OwnRequest => call_into_own_request(caller, peer, &request, capacity)?,
    };
    memory.truncate(length);
    Ok(memory)
}

fn call_into_own_request(
    caller: &Endpoint,
    peer: &dyn ToPeer,
    request: &[u8],
    capacity: usize,
) -> Result<(Vec<u8>, usize), CallError> {
    let (mut memory, mut loans) = (request.to_vec(), Loans::<()>::default());
    memory.resize(capacity.max(request.len()), 1);
    let start = memory.as_mut_ptr();
    let run = |length| [std::ptr::slice_from_raw_parts_mut(start, length)];
    // SAFETY: `memory` is left alone until the operation has completed, and is never freed if it does not.
    let (request, room) =
        unsafe { (loans.payload(&run(request.len())), loans.writable(&run(memory.len())).unwrap()) };
    let call = caller.call_into(peer, "get", request, Room::from_iter(room));
    let mut operation = Operation::new(loans, async { call.await.map(|(_, length)| length) });
    if !operation.wait(PATIENCE) {
        memory.leak();
        panic!("the lanes never gave the memory back");
    }
    Ok((memory, operation.take_output().unwrap()?))
}
