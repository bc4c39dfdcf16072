//! Two ends with no network between them, whose batches are lost, repeated, overtaken and cut anew.

use std::task::{Context, Poll, Waker};

use bytes::Bytes;

use super::*;
use crate::Receiver;
use crate::flow::{Incoming, Outgoing, WHOLE_FIRST_BYTES};
use crate::frame::{PIECE_BYTES, Piece, TRAILER_BYTES};
use crate::pipe::{Pipe, WINDOW_BYTES};
use crate::wire::{self, decode_batch, decode_first};

#[derive(Default)]
struct End {
    mux: Mux<()>,
    outboxes: Vec<Pipe>,
    readers: Vec<Receiver>,
}

impl End {
    fn with(streams: u64) -> Self {
        let mut end = Self::default();
        for id in 0..streams {
            let (outbox, inbox) = (Pipe::default(), Pipe::default());
            let flow = Flow::new(Outgoing::of_responses(outbox.clone()), Incoming::default(), inbox.clone());
            end.mux.insert(StreamId(id), flow, ());
            end.outboxes.push(outbox);
            end.readers.push(Receiver::new(inbox));
        }
        end
    }

    fn batch(&mut self, slot: Slot, most_bytes: usize) -> Bytes {
        (0..self.outboxes.len() as u64).for_each(|id| self.mux.review(StreamId(id)));
        let mut out = Writer::default();
        self.mux.write(slot, most_bytes, &mut out, &mut Wakes::default());
        assert!(out.len() <= if slot.is_long() { most_bytes } else { most_bytes.min(SHORT_BATCH_BYTES) });
        out.finish().joined()
    }

    fn receive(&mut self, batch: &[u8]) {
        for (id, mut frame) in decode_batch(batch).unwrap() {
            let flow = &mut self.mux.get(id).unwrap().flow;
            let end = flow.accept(&mut frame, None).unwrap();
            flow.inbox.add(frame.pieces, end);
        }
    }

    /// Moves all that the credit allows, with no loss.
    fn send_all(&mut self, to: &mut Self) {
        while Slot::all().any(|slot| {
            let batch = self.batch(slot, BATCH_WEIGHT);
            to.receive(&batch);
            self.mux.settle(slot, true, |_| ());
            !batch.is_empty()
        }) {}
    }

    fn read(&mut self, stream: usize) -> Poll<Option<Bytes>> {
        self.readers[stream].poll_recv(&mut Context::from_waker(Waker::noop())).map(Result::unwrap)
    }
}

fn item(stream: usize, number: usize) -> Bytes {
    let length = [0, 1, 127, 128, 129, 3_000, 5_000, PIECE_BYTES, 700_001, 10][(stream + 7 * number) % 10];
    Vec::from_iter((0..length).map(|at| (at + stream + 3 * number) as u8)).into()
}

#[test]
fn every_item_arrives_once_and_in_order_whatever_becomes_of_the_batches() {
    const STREAMS: usize = 5;
    const ITEMS: usize = 40;
    for seed in 0..20 {
        let (mut random, mut ends) =
            (fastrand::Rng::with_seed(seed), [(); 2].map(|()| End::with(STREAMS as u64)));
        let trailer = Bytes::from(vec![9; [0, 300, TRAILER_BYTES][seed as usize % 3]]);
        for (stream, outbox) in ends.iter().flat_map(|end| end.outboxes.iter().enumerate()) {
            let pieces = (0..ITEMS).flat_map(|number| Piece::all_of(item(stream, number)));
            outbox.add(pieces, Some(Ok(trailer.clone())));
        }
        let (mut read, mut strays) = ([[0; STREAMS]; 2], [Vec::new(), Vec::new()]);
        let mut arrived = [[None; Slot::COUNT]; 2];
        for turn in 0.. {
            assert!(turn < 100_000, "seed {seed} stopped at {read:?}");
            let (from, slot, stream) = (random.usize(..2), Slot(random.u8(..8)), random.usize(..STREAMS));
            if let Some(has_arrived) = arrived[from][slot.index()].take() {
                ends[from].mux.settle(slot, has_arrived, |_| ());
            }
            let batch = ends[from].batch(slot, 512 << random.u32(..12));
            // It arrives and its sender knows, or does not know, or it comes later if ever.
            let fate = random.u8(..4);
            if fate == 3 {
                strays[from].push(batch)
            } else {
                ends[1 - from].receive(&batch)
            }
            arrived[from][slot.index()] = Some(fate < 2);
            if strays[from].len() > 3 {
                ends[1 - from].receive(&strays[from].swap_remove(random.usize(..4)));
            }
            let count = &mut read[from][stream];
            while let Poll::Ready(next) = ends[from].read(stream)
                && *count <= ITEMS
            {
                assert!(next == (*count < ITEMS).then(|| item(stream, *count)), "seed {seed}, item {count}");
                *count += 1;
            }
            if read == [[ITEMS + 1; STREAMS]; 2] {
                break;
            }
        }
        assert!(ends.iter().flat_map(|end| &end.readers).all(|it| it.trailer() == Some(trailer.clone())));
    }
}

#[test]
fn a_token_passes_a_large_item_and_a_reader_that_has_stopped() {
    let (mut server, mut client) = (End::with(3), End::with(3));
    server.outboxes[0].add(Piece::all_of(vec![1; 4 * WINDOW_BYTES].into()), None);
    server.send_all(&mut client);
    assert!(client.readers[0].pipe.backlog().bytes <= WINDOW_BYTES + PIECE_BYTES);

    server.outboxes[1].add(Piece::all_of(vec![1; WINDOW_BYTES].into()), None);
    let _on_its_way = server.batch(Slot(4), BATCH_WEIGHT);
    server.outboxes[2].add(Piece::all_of("a token".into()), None);
    let batch = server.batch(Slot::FIRST, BATCH_WEIGHT);
    client.receive(&batch);
    assert_eq!((client.read(2), batch.len()), (Poll::Ready(Some("a token".into())), 19));
}

/// Passing the requests on puts the start of their item back, after the client has been given credit.
#[test]
fn credit_that_was_given_is_not_taken_back() {
    let (mut client, mut server) = (End::with(1), End::with(1));
    let item = Bytes::from(vec![1; 3 * WINDOW_BYTES]);
    client.outboxes[0].add(Piece::all_of(item.clone()), None);
    client.send_all(&mut server);
    assert!(server.read(0).is_pending());
    server.send_all(&mut client);
    assert!(server.readers[0].rewind());
    for _ in 0..2 {
        client.send_all(&mut server);
        if let Poll::Ready(whole) = server.read(0) {
            return assert!(whole == Some(item));
        }
        server.send_all(&mut client);
    }
    panic!("the item never came");
}

/// An `Open` and its answer are never sent again, and cannot be cut to suit a slow link.
#[test]
fn a_trailer_goes_with_a_streams_first_call_only_if_it_is_short() {
    for (length, goes_first) in [(0, true), (WHOLE_FIRST_BYTES / 2, true), (TRAILER_BYTES, false)] {
        let (mut outgoing, mut out) = (Outgoing::of_responses(Pipe::default()), Writer::default());
        outgoing.pipe.add(Piece::all_of("an item".into()), Some(Ok(vec![1; length].into())));
        outgoing.write_first(&mut out, &mut Wakes::default());
        assert!(out.len() <= if goes_first { WHOLE_FIRST_BYTES } else { SHORT_BATCH_BYTES });
        let mut frame = decode_first(&out.finish().joined()).unwrap();
        let end = Incoming::default().accept(&mut frame, None).unwrap();
        assert_eq!((frame.pieces.len(), end.is_some()), (1, goes_first), "{length} bytes");
    }
}

#[test]
fn no_bytes_make_a_reader_panic() {
    let (mut random, mut sender) = (fastrand::Rng::with_seed(1), End::with(3));
    sender.outboxes.iter().for_each(|it| it.add(Piece::all_of(item(3, 0)), Some(Ok("trailer".into()))));
    let batch = sender.batch(Slot::FIRST, BATCH_WEIGHT);
    let mut accepted = 0;
    for _ in 0..50_000 {
        let mut bytes = batch[..random.usize(1..=batch.len())].to_vec();
        let at = random.usize(..bytes.len().min(20));
        bytes[at] = random.u8(..);
        _ = (wire::Header::decode(&bytes), wire::Open::decode(&bytes));
        let mut incoming = Incoming::default();
        accepted += decode_batch(&bytes)
            .into_iter()
            .flatten()
            .flat_map(|(_, mut it)| incoming.accept(&mut it, None))
            .count();
    }
    assert!(accepted > 0);
}

#[test]
fn a_tell_or_its_answer_that_names_a_million_streams_is_no_more_work_than_a_full_one() {
    let chores = vec![(wire::Chore::Close, StreamId(1)); 1 << 20];
    let tell = wire::Header::default().tell(&chores).finish().joined();
    assert!(wire::Header::decode(&tell).is_err());
    assert_eq!(wire::decode_streams(&tell).count(), wire::CHORES_IN_A_TELL);
}

/// On another thread, a handler that stops with its requests can be that quick.
#[test]
fn a_handler_that_returns_as_soon_as_its_stream_is_broken_off_does_not_make_its_responses_look_whole() {
    struct Returns(Pipe);

    impl std::task::Wake for Returns {
        fn wake(self: std::sync::Arc<Self>) {
            self.0.add([], Some(Ok(Bytes::new())));
        }
    }

    let (mut requests, responses) = (Receiver::new(Pipe::default()), Pipe::default());
    let handler = std::sync::Arc::new(Returns(responses.clone())).into();
    assert!(requests.poll_recv(&mut Context::from_waker(&handler)).is_pending());
    crate::server::break_off(&requests.pipe, &responses, None);
    assert!(responses.end().unwrap().0.is_err(), "the responses ended cleanly");
}

/// A handler that stops with its requests could otherwise answer with a clean end, before the client has cancelled the stream.
#[test]
fn the_failure_of_the_requests_is_never_sent() {
    let ((mut sender, requests), mut out) = (crate::channel(), Writer::default());
    let mut flow =
        Flow::new(Outgoing::of_requests(requests.pipe.clone()), Incoming::default(), Pipe::default());
    sender.write(["an item".into()], None);
    assert!(flow.backlog_bytes().is_some());
    drop(sender);
    flow.outgoing.write_first(&mut out, &mut Wakes::default());
    assert!(decode_first(&out.finish().joined()).unwrap().pieces.iter().all(|piece| !piece.is_of_end));
    flow.settle(true);
    assert_eq!(flow.backlog_bytes(), None);
}
