use std::sync::mpsc;
use std::time::Duration;

use super::*;

#[test]
fn a_stream_that_opens_as_a_drain_begins_is_not_told_of_an_overload() {
    let (opening, servers) = mpsc::channel::<Places>();
    let opener = std::thread::spawn(move || {
        let first_refusal = |places: Places| std::iter::repeat_with(|| places.take(1)).find_map(Result::err);
        Vec::from_iter(servers.into_iter().filter_map(first_refusal))
    });
    for _ in 0..500 {
        let places = Places::default();
        opening.send(places.clone()).unwrap();
        std::thread::sleep(Duration::from_micros(100));
        places.begin(Phase::Draining);
    }
    drop(opening);
    assert_eq!(opener.join().unwrap(), vec![Refusal::Draining; 500]);
}
