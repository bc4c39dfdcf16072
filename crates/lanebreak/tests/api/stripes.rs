//! One message on several threads and ports at each end.

use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex};

use lanebreak::internal::{BuilderExt, Tuning};
use lanebreak::{Lane, ReceiveBuffer, Scatter};

use super::*;

const LENGTH: usize = 12_000_003;

fn striping(threads: usize) -> Endpoint {
    bind(
        echo_builder()
            .threads(Lane::Bulk, threads)
            .tuning(Tuning { always_stripes: true, ..Tuning::default() }),
    )
}

/// Memory in two runs that does not show both at once. Its channel closes when it is dropped.
struct Halves {
    bytes: Vec<u8>,
    _alive: Sender<()>,
}

impl ReceiveBuffer for Halves {
    fn capacity_bytes(&mut self) -> usize {
        LENGTH
    }

    fn run_at(&mut self, offset: usize) -> &mut [u8] {
        &mut self.bytes[offset..if offset < LENGTH / 2 { LENGTH / 2 } else { LENGTH }]
    }
}

impl AsRef<[u8]> for Halves {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[test]
fn a_striped_message_arrives_whole_in_any_kind_of_buffer_whatever_threads_each_end_has() {
    let message = payload(LENGTH);
    for (callers, servers) in [(4, 4), (1, 8), (3, 5), (8, 2)] {
        let (caller, server) = (striping(callers), striping(servers));
        assert!(caller.call(server.address(), "echo", message.clone()).wait().unwrap() == message);

        let pages = Scatter::from_iter(message.chunks(4_096).map(|page| vec![0; page.len()]));
        let (pages, _) = caller.call_into(server.address(), "echo", message.clone(), pages).wait().unwrap();
        assert!(pages.into_buffers().concat() == message);

        let halves = Halves { bytes: vec![0; LENGTH], _alive: mpsc::channel().0 };
        let (halves, _) = caller.call_into(server.address(), "echo", message.clone(), halves).wait().unwrap();
        assert!(halves.bytes == message);
        eventually("both had stripes", || {
            [&caller, &server].iter().all(|it| it.stats().counters.chunks_striped > 1_000)
        });
    }
}

#[test]
fn a_call_that_is_dropped_amid_its_stripes_gives_back_its_request_and_its_buffer() {
    let (caller, server) = (striping(4), striping(4));
    for round in 0..40 {
        let ((alive, gone), receiver) = (mpsc::channel(), [&caller, &server][round % 2]);
        let [request, buffer] =
            [alive.clone(), alive].map(|_alive| Halves { bytes: vec![1; LENGTH], _alive });
        let before = receiver.stats().counters.chunks_striped;
        let call = caller.call_into(server.address(), "echo", Bytes::from_owner(request), buffer);
        eventually("stripes began", || receiver.stats().counters.chunks_striped > before);
        drop(call);
        eventually("both came back", || gone.try_recv() == Err(mpsc::TryRecvError::Disconnected));
    }
    eventually("no memory is held", || server.stats().held_bytes == 0);
}

#[test]
fn a_close_amid_stripes_gives_back_all_that_was_lent_though_the_endpoint_is_kept() {
    for round in 0..20 {
        let (alive, gone) = mpsc::channel();
        let [request, buffer, response] =
            [alive.clone(), alive.clone(), alive].map(|_alive| Halves { bytes: vec![1; LENGTH], _alive });
        let (caller, server) = (striping(4), striping(4));
        let response = Arc::new(Mutex::new(Bytes::from_owner(response)));
        let unsent = response.clone();
        server.handle("lend", Handler::inline(move |_| Ok(std::mem::take(&mut response.lock().unwrap()))));
        let call = caller.call_into(server.address(), "lend", Bytes::from_owner(request), buffer);
        eventually("stripes began", || {
            [&caller, &server][round % 2].stats().counters.bulk_bytes_received > 500_000
        });
        caller.close();
        server.close();
        drop((call, std::mem::take(&mut *unsent.lock().unwrap())));
        eventually("all came back", || gone.try_recv() == Err(mpsc::TryRecvError::Disconnected));
    }
}
