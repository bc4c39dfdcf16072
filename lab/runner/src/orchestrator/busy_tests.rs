use std::fs;

use super::*;

/// The processor time that the one busy thread uses in the next half second.
fn used_in_half_a_second() -> Duration {
    let used = || {
        let threads = fs::read_dir("/proc/self/task").unwrap().map(|thread| thread.unwrap().path());
        let mut busy = threads
            .filter(|it| fs::read_to_string(it.join("comm")).is_ok_and(|name| name.starts_with("busy ")));
        let statistics = fs::read_to_string(busy.next().unwrap().join("schedstat")).unwrap();
        Duration::from_nanos(statistics.split(' ').next().unwrap().parse().unwrap())
    };
    thread::sleep(Duration::from_millis(100));
    let (before, began) = (used(), Instant::now());
    thread::sleep(Duration::from_millis(500));
    (used() - before).mul_f64(0.5 / began.elapsed().as_secs_f64())
}

#[test]
fn a_shared_core_is_wanted_by_the_largest_share_in_force_and_no_more() {
    let core = rustix::thread::sched_getcpu();
    let mut busy = BusyCores::start([(0, vec![core]), (1, vec![core])].into_iter()).unwrap();
    busy.set(&[(0, 20.0), (1, 20.0)]);
    busy.set(&[(1, 0.0)]);
    let used = used_in_half_a_second();
    assert!((10..150).contains(&used.as_millis()), "20% of half a second was {used:?}");
    busy.set(&[(0, 0.0)]);
    assert!(used_in_half_a_second() < Duration::from_millis(1));
}
