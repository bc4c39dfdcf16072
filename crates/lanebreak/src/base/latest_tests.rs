use std::thread;

use super::*;

#[test]
fn readers_see_no_older_value_than_has_been_set_or_seen() {
    const LAST: usize = 200_000;
    let (latest, known) = (Latest::<usize>::default(), AtomicUsize::new(0));
    let read = || {
        for _ in 0..LAST {
            let (before, seen) = (known.load(SeqCst), latest.get());
            assert!(seen >= before, "{seen} after {before}");
            known.fetch_max(seen, SeqCst);
        }
    };
    thread::scope(|scope| {
        (0..2).for_each(|_| _ = scope.spawn(read));
        for value in 1..=LAST {
            latest.set(value);
            known.fetch_max(value, SeqCst);
        }
    });
    assert_eq!(latest.get(), LAST);
}

#[test]
fn readers_may_stop_in_any_number_of_copies_and_those_are_used_again() {
    fn stop_readers(latest: &Latest<usize>, count: usize) {
        latest.set(count);
        latest.read(|&seen| {
            (count > 0).then(|| stop_readers(latest, count - 1));
            assert_eq!((seen, latest.get()), (count, 0));
        });
    }
    let latest = Latest::default();
    (0..100).for_each(|_| stop_readers(&latest, 9));
    assert!(latest.links().count() <= 11);
}
