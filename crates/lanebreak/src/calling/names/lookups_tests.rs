use super::*;
use crate::Endpoint;

#[test]
fn a_name_that_has_resolved_gets_a_thread_while_all_those_for_new_names_hang() {
    let endpoint = Endpoint::builder().without_keys().bind("127.0.0.1:0").unwrap();
    let lookups = Lookups::new(endpoint.lanes().clone());
    let [known, new] = ["known:7400", "new:7400"].map(|text| Name::new(text.into(), &lookups));
    known.settle(Ok(vec![endpoint.address()]));
    let mut state = State { queued: vec![known.clone(), new], threads: MAX_LOOKUPS, ..State::default() };
    assert!(state.take_next().is_some_and(|name| Arc::ptr_eq(&name, &known)));
    assert!(state.take_next().is_none());
    (state.queued, state.threads) = (vec![known], 2 * MAX_LOOKUPS);
    assert!(state.take_next().is_none());
}
