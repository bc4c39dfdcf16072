use lanebreak_proto::{MAX_TIMEOUT, Method};

use super::*;
use crate::lanes::memory::Loan;
use crate::lanes::slot::Slot;
use crate::{Bytes, Endpoint, Service};

#[test]
fn a_call_waits_for_the_buffer_that_its_last_try_still_has() {
    let endpoint = Endpoint::builder().without_keys().bind("127.0.0.1:0").unwrap();
    let service = Service::new([endpoint.address().to_string()]).unwrap();
    let (partition, now) = (endpoint.lanes().caller(), endpoint.lanes().clock.now());
    // The call is made a minute from now, so that no stall of the machine uses up its time.
    let issued = now + 30 * MAX_TIMEOUT;
    let ending = Ending::new(Slot::until(issued + MAX_TIMEOUT));
    let last_try = NewCall {
        into: Some(Loan::begin(vec![0; 8], ending.slot(), endpoint.lanes().workers.clone())),
        ..NewCall::new(endpoint.address(), Method::named("get"), Bytes::new().into(), issued)
    };
    let (choice, kept) = (service.any().for_call(&last_try), KeptCall::copy_of(&last_try, ending.slot()));
    let attempt = Attempt { choice, partition, kept, member: 0, load: None, untrusted_at: None };

    let Progress::Waiting(attempt, ending) = Box::new(attempt).advance(ending) else {
        panic!("it did not wait")
    };
    drop(last_try);
    let Progress::Ready(call, _) = attempt.advance(ending) else { panic!("it was not sent again") };
    assert_eq!(call.into.map(|buffer| buffer.capacity()), Some(8));
}
