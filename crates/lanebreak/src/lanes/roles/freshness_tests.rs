use std::thread;

use super::*;

#[test]
fn calls_wait_for_a_reading_that_is_sure_to_come_however_late_it_is() {
    let clock = Clock::start();
    let freshness = Freshness::new(clock);
    freshness.hold();
    thread::scope(|scope| {
        let call = scope.spawn(|| freshness.wait());
        thread::sleep(3 * MAX_WAIT);
        let has_started = call.is_finished();
        // It stays fresh even if this thread is late.
        freshness.confirm(clock.now() + 100 * FRESH_FOR);
        assert!(!has_started);
    });
}
