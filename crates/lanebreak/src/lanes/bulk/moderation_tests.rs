use super::*;

/// After a hundred lone chunks, so far apart.
fn after_chunks(gap: Duration) -> (Moderation, Time) {
    let mut moderation = Moderation::default();
    (1..=100).for_each(|nth| moderation.on_lone_chunk(Time(0) + nth * gap));
    (moderation, Time(0) + 100 * gap)
}

#[test]
fn a_trickle_of_chunks_wakes_the_thread_for_each() {
    let (moderation, now) = after_chunks(2 * POLL_EVERY);
    assert_eq!(moderation.poll_at(now), None);
}

#[test]
fn a_stream_of_chunks_is_looked_for_until_it_has_stopped() {
    let (moderation, now) = after_chunks(POLL_EVERY / 4);
    assert_eq!(moderation.poll_at(now), Some(now + POLL_EVERY));
    assert_eq!(moderation.poll_at(now + PERIOD), None);
}
