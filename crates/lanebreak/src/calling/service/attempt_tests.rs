use lanebreak_proto::{MAX_TIMEOUT, Method};

use super::*;
use crate::lanes::slot::Slot;
use crate::{Bytes, Endpoint, Service};

#[test]
fn a_call_waits_for_the_buffer_that_its_last_try_still_has() {
    let endpoint = Endpoint::builder().without_keys().bind("127.0.0.1:0").unwrap();
    let service = Service::new([endpoint.address().to_string()]).unwrap();
    let (partition, now) = (endpoint.lanes().caller(), endpoint.lanes().clock.now());
    // The call is made a minute from now, so that no stall of the machine uses up its time.
    let issued = now + 30 * MAX_TIMEOUT;
    let call = NewCall::new(endpoint.address(), Method::named("get"), Bytes::new().into(), issued);
    let home = Arc::new(Home::new(Some(Box::new(vec![0; 8]))));
    let last_try = returning_buffer::lend(&home);
    let (choice, buffer) = (service.any().for_call(&call), Some(home));
    let attempt = Attempt { choice, partition, call, buffer, member: 0, load: None, untrusted_at: None };

    let ending = Ending::new(Slot::until(issued + MAX_TIMEOUT));
    let Progress::Waiting(attempt, ending) = Box::new(attempt).advance(ending) else {
        panic!("it did not wait")
    };
    drop(last_try);
    let Progress::Ready(call, _) = attempt.advance(ending) else { panic!("it was not sent again") };
    assert_eq!(call.into.map(|buffer| buffer.capacity()), Some(8));
}
