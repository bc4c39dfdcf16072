use std::cell::RefCell;
use std::thread::sleep;
use std::time::Duration;

use lanebreak::{Endpoint, Key};

use super::*;
use crate::client::handle::Controls;

const SMALLEST_PIECE_BYTES: u64 = 16 << 10;

/// Each piece takes the next of these times, and then gets through or not. It notes when each began and ended.
struct Script<'a> {
    pieces: &'a [(Duration, bool)],
    times: &'a RefCell<Vec<Range<Instant>>>,
}

impl Direction for Script<'_> {
    fn hash_request(&self, _: &Link<'_>, _: Range<u64>) -> Vec<u8> {
        unreachable!("the draft is empty")
    }

    fn own_hash(&mut self, _: &Range<u64>) -> Result<Bytes, AttemptError> {
        unreachable!("the draft is empty")
    }

    fn start_move(&self, _: &Link<'_>, _: Range<u64>) -> Result<Pending, AttemptError> {
        let ((takes, gets_through), now) = (self.pieces[self.times.borrow().len()], Instant::now());
        self.times.borrow_mut().push(now..now + takes);
        Ok(Box::pin(async move {
            sleep(takes);
            let timed_out = lanebreak::Failure::Unknown(lanebreak::Doubt::TimedOut);
            gets_through.then(Bytes::new).ok_or(lanebreak::CallError::new(None, timed_out))
        }))
    }
}

#[test]
fn a_pass_whose_smallest_piece_was_lost_rests_after_one_that_gets_through_slowly() {
    let (key, controls, times) = (Key::generate(), Controls::default(), RefCell::default());
    let [client, server] =
        [(); 2].map(|()| Endpoint::builder().keys(key.clone()).bind("127.0.0.1:0").unwrap());
    let mut link = Link::new(&client, &server.address().to_string(), "object", &controls).unwrap();
    let (at_once, lost_for, slow) = (Duration::ZERO, Duration::from_secs(1), Duration::from_millis(601));
    // The first three bring it down to one smallest piece at a time.
    let pieces = [
        (at_once, false),
        (at_once, false),
        (at_once, false),
        (lost_for, false),
        (slow, true),
        (at_once, true),
    ];
    assert!(run(&mut link, Script { pieces: &pieces, times: &times }, 2 * SMALLEST_PIECE_BYTES, 0).is_ok());
    let [.., slow_one, next] = &times.borrow()[..] else { unreachable!() };
    assert!(next.start >= slow_one.end + lost_for, "it did not rest");
}
