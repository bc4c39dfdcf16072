use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use super::*;
use crate::Endpoint;

/// Stops in the middle of reading the stats for as long as `meanwhile` runs.
fn while_reading<T>(figures: &Figures, meanwhile: impl FnOnce() -> T) -> T {
    let Latest { copies, newest, one_reader } = &figures.stats;
    let _held = (one_reader.lock(), copies[newest.load(SeqCst)].lock());
    meanwhile()
}

#[test]
fn a_thread_that_stops_while_it_reads_the_stats_holds_up_no_call() {
    let endpoint = Endpoint::builder().without_keys().bind("127.0.0.1:0").unwrap();
    let (client, (tell, told)) = (endpoint.clone(), mpsc::channel());
    while_reading(&endpoint.lanes().caller().shared().figures, || {
        thread::spawn(move || tell.send(client.call(client.address(), "none", "").wait()));
        told.recv_timeout(Duration::from_secs(10)).expect("the call hung").unwrap_err();
    });
}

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
