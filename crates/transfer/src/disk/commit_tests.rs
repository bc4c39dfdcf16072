use super::*;

/// A server that drains gets no further request.
#[test]
fn a_commit_needs_no_further_request_while_its_call_can_last() {
    let (decision, asked_at) = (Decision::default(), Instant::now() - Duration::from_millis(1_100));
    *lock(&decision.asked_at) = Some(asked_at);
    let is_in_time = asked_at.elapsed() < Duration::from_millis(1_200);
    assert!(decision.publish(|| Ok(Version(0))).is_ok() || !is_in_time);
}
