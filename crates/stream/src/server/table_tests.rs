use std::task::{Context, Wake};

use futures_util::FutureExt;
use tokio::sync::Semaphore;

use super::*;
use crate::Receiver;
use crate::wire::{PIECE_BYTES, Piece};

/// A stream, its handler's requests, and its client's side of them.
fn stream() -> (Stream, Receiver, Outgoing) {
    let (requests, place) = (Pipe::default(), Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap());
    let client = "127.0.0.1:1".parse().unwrap();
    let stream = Stream::new(client, requests.clone(), Pipe::default(), Instant::now(), Arc::new(place));
    (stream, Receiver::new(requests), Outgoing::default())
}

/// Pushes a chunk of one more piece of an endless item, and says whether there is room for another.
async fn push_piece(stream: &Stream, outgoing: &mut Outgoing) -> Result<bool, Refused> {
    let (offset, piece) = (outgoing.end(), Piece { bytes: vec![1; PIECE_BYTES].into(), continues: true });
    outgoing.replace(&Chunk { pieces: vec![piece], end: None });
    Ok(wire::decode_room(stream.push(offset, &outgoing.part(offset, usize::MAX).unwrap()).await?)?)
}

/// Passing the requests on puts the start of their item back, after the client has been told that there is room.
#[tokio::test]
async fn room_that_was_promised_for_a_chunk_is_not_taken_back() {
    let (stream, mut requests, mut outgoing) = stream();
    for _ in 0..40 {
        assert!(push_piece(&stream, &mut outgoing).await.unwrap());
        assert!(requests.recv().now_or_never().is_none());
    }
    assert!(requests.rewind());
    assert!(!push_piece(&stream, &mut outgoing).await.expect("it was told that there was room"));
    assert!(matches!(push_piece(&stream, &mut outgoing).await, Err(Refused::NoRoom)));
}

#[tokio::test]
async fn a_client_that_ignores_a_full_window_is_refused() {
    let (stream, _unread, mut outgoing) = stream();
    while push_piece(&stream, &mut outgoing).await.unwrap() {}
    assert!(matches!(push_piece(&stream, &mut outgoing).await, Err(Refused::NoRoom)));
}

/// Or a pause that begins as its hold ends would leave too little time for a handshake and two pings on a long path.
#[tokio::test]
async fn the_hold_of_an_open_is_no_silence_once_its_client_has_called_again() {
    let (table, (stream, ..), opened_at) = (Arc::new(Table::default()), stream(), Instant::now());
    let key = Key { client: ClientId { caller: CallerId(1), role: 0 }, id: StreamId(1) };
    tokio::time::sleep(HOLD / 10).await;
    table.keep(key, stream, Task::spawn(async {}), Deadline(None));
    assert!(table.clients()[&key.client].streams[&key.id].heard.when() <= opened_at);
    assert!(table.find(key, opened_at).unwrap().heard.when() >= opened_at + HOLD / 10);
}

#[tokio::test]
async fn an_open_that_is_late_counts_from_its_clients_last_news_and_no_other_clients() {
    let (table, opened_at) = (Arc::new(Table::default()), Instant::now() - SILENCE);
    let keep = |client, id| {
        let (key, (mut stream, ..)) =
            (Key { client: ClientId { caller: CallerId(client), role: 0 }, id: StreamId(id) }, stream());
        stream.heard = Heard::at(opened_at).into();
        table.keep(key, stream, Task::spawn(async {}), Deadline(None));
        (key, table.clients()[&key.client].streams[&key.id].heard.when())
    };
    table.find(keep(1, 1).0, opened_at + SILENCE).unwrap();
    assert_eq!(keep(1, 2).1, opened_at + SILENCE - HOLD);
    assert_eq!(keep(2, 3).1, opened_at);
}

/// On another thread, a handler that stops with its requests can be that quick.
#[test]
fn a_handler_that_returns_as_soon_as_its_stream_is_broken_off_does_not_make_its_responses_look_whole() {
    struct Returns(Pipe);

    impl Wake for Returns {
        fn wake(self: Arc<Self>) {
            self.0.add([], Some(Ok(Bytes::new())));
        }
    }

    let (stream, mut requests, _) = stream();
    let handler = Arc::new(Returns(stream.responses.clone())).into();
    assert!(requests.poll_recv(&mut Context::from_waker(&handler)).is_pending());
    stream.break_off();
    assert!(stream.responses.take(1).end.unwrap().is_err(), "the responses ended cleanly");
}
