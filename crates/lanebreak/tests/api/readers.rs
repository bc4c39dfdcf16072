//! An event loop or a pool of threads that is not Tokio's can read its own packets, and need not.

use std::os::fd::AsFd;
use std::pin::pin;
use std::sync::{Arc, mpsc};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, ThreadId};

use lanebreak::Reader;
use lanebreak_completion::Queue;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::*;

/// Tells which thread woke it.
struct Witness(mpsc::Sender<ThreadId>);

impl Wake for Witness {
    fn wake(self: Arc<Self>) {
        let _ = self.0.send(thread::current().id());
    }
}

fn becomes_readable(reader: &Reader, millis: i64) -> bool {
    let timeout = Timespec { tv_sec: millis / 1_000, tv_nsec: millis % 1_000 * 1_000_000 };
    poll(&mut [PollFd::new(&reader.as_fd(), PollFlags::IN)], Some(&timeout)) == Ok(1)
}

/// Makes a call as an event loop would, which reads only if it has a `reader`. Returns the thread that ended it.
fn call_from_a_loop(client: &Endpoint, server: &Endpoint, reader: Option<&Reader>) -> Option<ThreadId> {
    let (witness, wakers) = mpsc::channel();
    let (waker, mut call) =
        (Waker::from(Arc::new(Witness(witness))), pin!(client.call(server.address(), "echo", "hi")));
    let mut woken_by = None;
    loop {
        if let Poll::Ready(response) =
            Reader::relied_on(|| call.as_mut().poll(&mut Context::from_waker(&waker)))
        {
            assert_eq!(response.unwrap(), "hi");
            return woken_by;
        }
        woken_by = std::iter::repeat_with(|| match reader {
            Some(reader) => {
                assert!(!becomes_readable(reader, 10) || reader.read());
                wakers.try_recv().ok()
            }
            None => wakers.recv().ok(),
        })
        .find_map(|thread| thread);
    }
}

#[test]
fn an_event_loop_reads_its_own_replies_and_gets_them_back_after_an_absence() {
    let (server, client) = (bind(echo_builder()), bind(builder()));
    let (reader, here) = (Reader::of_replies(&client).unwrap(), Some(thread::current().id()));
    for _ in 0..3 {
        eventually("the loop reads ten replies in a row", || {
            (0..10).all(|_| call_from_a_loop(&client, &server, Some(&reader)) == here)
        });
        assert_ne!(call_from_a_loop(&client, &server, None), here);
    }
}

#[test]
fn threads_read_their_own_requests_and_all_leave_when_the_endpoint_closes() {
    let name = Handler::inline(|_| Ok(thread::current().name().unwrap().to_owned().into()));
    let (server, client) = (bind(builder().handle("name", name)), bind(builder()));
    let reader = Reader::of_requests(&server).unwrap();
    let ask = || client.call(server.address(), "name", "").wait().unwrap();
    assert_eq!(ask(), "lb-express");
    let pool = Queue::<()>::new().unwrap();
    pool.read_with(reader).unwrap();
    let threads = [(); 4].map(|()| pool.clone()).map(|queue| {
        thread::Builder::new().name("pool".into()).spawn(move || drop(queue.drain(1, Duration::MAX))).unwrap()
    });
    eventually("the pool reads ten requests in a row", || (0..10).all(|_| ask() == "pool"));
    server.close();
    pool.close();
    threads.into_iter().for_each(|thread| thread.join().unwrap());
}

#[test]
fn a_reader_hears_of_the_close_and_does_not_keep_the_ports() {
    for polling in [lanebreak::Polling::Briefly, lanebreak::Polling::Yielding] {
        let endpoint =
            builder().polling(lanebreak::Lane::Express, polling).bind(address::own_address()).unwrap();
        let reader = Reader::of_requests(&endpoint).unwrap();
        assert!(reader.read() && !becomes_readable(&reader, 0));
        endpoint.close();
        assert!(becomes_readable(&reader, 0) && !reader.read());
        builder().bind(endpoint.address()).unwrap();
    }
}
