use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use super::*;
use crate::Endpoint;

/// Stops in the middle of reading the stats for as long as `meanwhile` runs.
fn while_reading<T>(stats: &Latest<Stats>, meanwhile: impl FnOnce() -> T) -> T {
    stats.read(|_| meanwhile())
}

#[test]
fn a_thread_that_stops_while_it_reads_the_stats_holds_up_no_call() {
    let endpoint = Endpoint::builder().without_keys().bind("127.0.0.1:0").unwrap();
    let (client, (tell, told)) = (endpoint.clone(), mpsc::channel());
    while_reading(&endpoint.lanes().caller().shared().stats, || {
        thread::spawn(move || tell.send(client.call(client.address(), "none", "").wait()));
        told.recv_timeout(Duration::from_secs(10)).expect("the call hung").unwrap_err();
    });
}

#[test]
fn a_thread_that_stops_while_it_reads_the_stats_holds_up_no_other_reader() {
    let endpoint = Endpoint::builder().without_keys().bind("127.0.0.1:0").unwrap();
    let (reader, (tell, told)) = (endpoint.clone(), mpsc::channel());
    while_reading(&endpoint.lanes().caller().shared().stats, || {
        thread::spawn(move || tell.send(reader.stats()).is_ok());
        told.recv_timeout(Duration::from_secs(10)).expect("the other reader hung");
    });
}
