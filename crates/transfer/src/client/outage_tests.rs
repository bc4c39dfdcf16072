use super::*;
use crate::client::waiting::STALLED_AFTER;

#[test]
fn a_transfer_that_has_begun_anew_is_not_judged_by_how_far_it_once_got() {
    let outage = Outage::default();
    for done_bytes in [1_000].into_iter().chain(1..100) {
        lock(&outage.returns).furthest_at = Instant::now() - STALLED_AFTER;
        assert!(!outage.is_in_vain(done_bytes), "{done_bytes}");
    }
}
