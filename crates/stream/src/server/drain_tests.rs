use std::sync::mpsc;
use std::task::{Context, Waker};

use super::*;

#[test]
fn a_stream_that_opens_as_a_drain_begins_is_not_told_of_an_overload() {
    let (opening, servers) = mpsc::channel::<Server>();
    let opener = std::thread::spawn(move || {
        let first_refusal =
            |server: Server| std::iter::repeat_with(|| server.take_place()).find_map(Result::err);
        Vec::from_iter(servers.into_iter().filter_map(first_refusal))
    });
    for _ in 0..500 {
        let server = Server::new(|_| async { Ok(()) });
        opening.send(server.clone()).unwrap();
        std::thread::sleep(Duration::from_micros(100));
        let _ = std::pin::pin!(server.drain()).poll(&mut Context::from_waker(Waker::noop()));
    }
    drop(opening);
    let mut refusals = opener.join().unwrap();
    refusals.retain(|refusal| *refusal != Refusal::Draining);
    assert_eq!(refusals, []);
}
