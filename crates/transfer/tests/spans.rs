//! A file of its own, because the subscriber is the whole process's.

use std::io::{Read, Seek};
use std::sync::Arc;

use lanebreak::{Endpoint, Key};
use lanebreak_transfer::{BuilderExt, EndpointExt, MemoryStore};
use tracing::Level;
use tracing_subscriber::fmt::format::FmtSpan;

#[test]
fn a_transfer_has_a_span_around_those_of_its_calls() {
    let log = Arc::new(tempfile::tempfile().unwrap());
    let subscriber = tracing_subscriber::fmt().with_max_level(Level::DEBUG).with_span_events(FmtSpan::CLOSE);
    subscriber.with_ansi(false).with_writer(log.clone()).init();
    let builder = || Endpoint::builder().keys(Key::from([7; 32]));
    let server = builder().serve(MemoryStore::new(1 << 20)).bind("127.0.0.1:0").unwrap();
    let (client, to) = (builder().bind("127.0.0.1:0").unwrap(), server.address());
    client.push(to, "a", "abc").wait().unwrap();

    let (mut log, mut text) = (&*log, String::new());
    log.rewind().and_then(|()| log.read_to_string(&mut text)).unwrap();
    assert!(text.contains(&format!("transfer{{peer=\"{to}\" name=\"a\"}}:call{{")), "{text}");
}
