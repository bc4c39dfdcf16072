use super::*;

fn host(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

/// Whom a new puller asks while no offer comes. Host 0 is the source.
fn asked_among(others: usize) -> Vec<SocketAddr> {
    let (mut crowd, mut now) = (Crowd::new(host(0)), Instant::now());
    let some = (1..=12).map(host).take(others).collect();
    crowd.meet(Introductions { some, others, others_pulling: others }, now);
    while let Some(next) = crowd.next_to_ask(now) {
        crowd.asked.push(next);
        now += ASK_EVERY;
    }
    crowd.asked
}

#[test]
fn the_source_is_asked_by_all_of_a_small_crowd_and_by_no_more_of_a_large_one() {
    let askers = |hosts: usize| (0..hosts).filter(|_| asked_among(hosts - 1).contains(&host(0))).count();
    assert_eq!([askers(1), askers(24)], [1, 24]);
    assert!((1..3 * ASKERS_OF_THE_SOURCE).contains(&askers(2_400)));
}
