use super::*;

#[test]
fn what_a_burst_adds_goes_again_but_not_what_steady_traffic_needs() {
    const BYTES: usize = 8_192;
    for (in_use, kept) in [(1, KEPT_BYTES / BYTES..=KEPT_BYTES / BYTES), (100, 101..=202)] {
        let mut pool = Pool::default();
        let mut messages: VecDeque<_> = (0..500).map(|_| pool.take(BYTES)).collect();
        messages.drain(..500 - in_use);
        for _ in 0..200_000 {
            messages.push_back(pool.take(BYTES));
            messages.pop_front();
        }
        let buffers = pool.class(BYTES).0.len();
        assert!(kept.contains(&buffers), "{buffers} for {in_use} in use");
    }
}
