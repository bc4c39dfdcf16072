use super::*;
use crate::Endpoint;

#[test]
fn a_flood_of_names_that_never_resolve_is_bounded_and_costs_no_peer_its_address() {
    let endpoint = Endpoint::builder().without_keys().bind("127.0.0.1:0").unwrap();
    let (names, peer) = (Names::new(endpoint.lanes().clone()), SocketAddr::from(([127, 0, 0, 1], 7_400)));
    names.name("peer:7400").unwrap().settle(Ok(vec![peer]));
    (0..3 * MAX_NAMES).for_each(|nth| _ = names.name(&format!("stranger-{nth}:7400")));
    assert!(names.known.read().unwrap().len() <= MAX_NAMES);
    assert_eq!(names.resolved("peer:7400").map(|(_, found)| found.address), Some(peer));
}
