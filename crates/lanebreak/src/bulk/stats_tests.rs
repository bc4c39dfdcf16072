use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use crate::Endpoint;

/// So neither can a reader that has stopped hold up the scheduler.
#[test]
fn reading_the_stats_does_not_take_the_scheduler() {
    let endpoint = Endpoint::builder().without_keys().bind("127.0.0.1:0").unwrap();
    let (reader, (tell, told)) = (endpoint.clone(), mpsc::channel());
    let scheduler = endpoint.lanes().bulk.shared.scheduler.lock().unwrap();
    thread::spawn(move || tell.send(reader.stats()).is_ok());
    let stats = told.recv_timeout(Duration::from_secs(10)).expect("the reader hung");
    assert_eq!(stats.credit_cap_bytes, scheduler.cap_bytes());
}
