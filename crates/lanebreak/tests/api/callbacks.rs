//! The application's destructors, wakers and buffers can neither deadlock an endpoint nor close it.

use std::pin::pin;
use std::sync::{Arc, mpsc};
use std::task::{Context, Wake, Waker};
use std::thread;

use lanebreak::{Payload, ReceiveBuffer};
use lanebreak_test_support::in_own_process;

use crate::*;

/// Those of a short message and a long one.
const LENGTHS: [usize; 2] = [5, 100_000];

/// Memory whose owner does something when it is dropped, as a lease of a pool's buffer does.
struct Lease(Vec<u8>, Box<dyn FnMut() + Send + Sync>);

impl Lease {
    fn new(length: usize, on_drop: impl FnMut() + Send + Sync + 'static) -> Self {
        Self(vec![1; length], Box::new(on_drop))
    }
}

impl AsRef<[u8]> for Lease {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl ReceiveBuffer for Lease {
    fn capacity_bytes(&mut self) -> usize {
        self.0.len()
    }

    fn run_at(&mut self, offset: usize) -> &mut [u8] {
        &mut self.0[offset..]
    }

    fn is_quick_to_drop(&self) -> bool {
        true
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        (self.1)();
    }
}

/// A buffer that does something whenever it is written to.
struct Watched<F>(Vec<u8>, F);

impl<F: FnMut() + Send + 'static> ReceiveBuffer for Watched<F> {
    fn capacity_bytes(&mut self) -> usize {
        self.0.len()
    }

    fn run_at(&mut self, offset: usize) -> &mut [u8] {
        (self.1)();
        &mut self.0[offset..]
    }
}

/// A panic without the hook, which can take seconds to print a backtrace.
fn fail() {
    std::panic::resume_unwind(Box::new("as the test intends"))
}

fn does_not_hang(work: impl FnOnce() + Send + 'static) {
    let (done, is_done) = mpsc::channel();
    thread::spawn(move || (work(), done.send(())));
    is_done.recv_timeout(Duration::from_secs(20)).expect("it hung or panicked");
}

fn still_work(client: &Endpoint, server: &Endpoint) {
    for length in LENGTHS.repeat(2) {
        assert!(client.call(server.address(), "echo", payload(length)).wait() == Ok(payload(length)));
    }
}

#[test]
fn a_request_may_hold_the_last_handle_of_its_endpoint() {
    does_not_hang(|| {
        let nap = Handler::blocking(|_| (thread::sleep(Duration::from_millis(3)), Ok(Bytes::new())).1);
        let server = bind(builder().handle("nap", nap));
        for length in LENGTHS.repeat(10) {
            let client = bind(builder());
            (0..5).for_each(|_| _ = client.call(server.address(), "nap", "").wait());
            let kept = client.clone();
            let request = Bytes::from_owner(Lease::new(length, move || _ = &kept));
            let call = client.call(server.address(), "nap", request);
            drop(client);
            let _ = call.wait();
        }
    });
}

#[test]
fn the_destructor_of_a_request_a_buffer_or_a_handler_may_use_the_endpoint() {
    does_not_hang(|| {
        let (client, (dropped, was_dropped)) = (bind(builder()), mpsc::channel());
        let (_socket, dead) = silent_peer();
        let lease = |length| {
            let (client, dropped) = (client.clone(), dropped.clone());
            Lease::new(length, move || _ = dropped.send(client.stats()))
        };
        let hasty = client.with_timeout(Duration::from_millis(10));
        for length in LENGTHS {
            hasty.call(dead, "echo", Bytes::from_owner(lease(length))).wait().unwrap_err();
            assert!(hasty.call_into(dead, "echo", "", lease(length)).wait().is_err());
        }
        let held = lease(0);
        client.handle("replaced", Handler::inline(move |_| Ok(Bytes::copy_from_slice(held.as_ref()))));
        client.handle("replaced", Handler::inline(|_| Ok(Bytes::new())));
        assert_eq!(was_dropped.iter().take(5).count(), 5);
    });
}

#[test]
fn a_response_that_panics_when_it_is_dropped_harms_no_call() {
    let lease = Handler::blocking(|request| Ok(Bytes::from_owner(Lease::new(request.body().len(), fail))));
    let (server, client) = (bind(echo_builder().handle("lease", lease)), bind(builder()));
    for length in LENGTHS {
        assert!(client.call(server.address(), "lease", payload(length)).wait() == Ok(vec![1; length].into()));
        still_work(&client, &server);
    }
}

#[test]
fn many_destructors_that_panic_neither_abort_the_process_nor_keep_a_port() {
    in_own_process(|| {
        let (server, (_socket, dead)) = (bind(echo_builder()), silent_peer());
        let handler = || {
            let held = Lease::new(0, fail);
            Handler::inline(move |_| Ok(Bytes::copy_from_slice(held.as_ref())))
        };
        let client = bind(builder().handle("one", handler()).handle("two", handler()));
        let calls = |caller: &Endpoint| {
            let pieces =
                |length| Payload::from_iter([length; 2].map(|n| Bytes::from_owner(Lease::new(n, fail))));
            LENGTHS.map(|length| caller.call_into(dead, "echo", pieces(length), Lease::new(length, fail)))
        };
        let (expiring, cut_off) = (calls(&client.with_timeout(Duration::from_millis(10))), calls(&client));
        expiring.into_iter().for_each(|call| assert!(call.wait().is_err()));
        still_work(&client, &server);
        client.close();
        cut_off.into_iter().for_each(|call| assert!(call.wait().is_err()));
        builder().bind(client.address()).unwrap();
    });
}

#[test]
fn a_buffer_may_use_the_endpoint_while_it_is_filled() {
    does_not_hang(|| {
        let (server, client) = (bind(echo_builder()), bind(builder()));
        for length in LENGTHS {
            let used = client.clone();
            let buffer = Watched(vec![0; length], move || _ = used.stats());
            let (buffer, _) =
                client.call_into(server.address(), "echo", payload(length), buffer).wait().unwrap();
            assert!(buffer.0 == payload(length));
        }
    });
}

#[test]
fn a_buffer_that_panics_while_it_is_filled_panics_only_its_waiter() {
    let (server, client) = (bind(echo_builder()), bind(builder()));
    for length in LENGTHS {
        let call =
            client.call_into(server.address(), "echo", payload(length), Watched(vec![0; length], fail));
        assert!(thread::spawn(move || call.wait().is_ok()).join().is_err());
        still_work(&client, &server);
    }
}

struct Panics(mpsc::Sender<()>);

impl Wake for Panics {
    fn wake(self: Arc<Self>) {
        let _ = self.0.send(());
        fail();
    }
}

#[test]
fn a_waker_that_panics_closes_neither_a_caller_nor_a_server() {
    let ((woken, was_woken), (held, responders)) = (mpsc::channel(), mpsc::channel());
    let hold = Handler::deferred(move |_, responder| held.send(responder).unwrap());
    let (server, client) = (bind(echo_builder().handle("hold", hold)), bind(builder()));
    let waker = Waker::from(Arc::new(Panics(woken)));
    let mut call = pin!(client.with_timeout(Duration::from_millis(500)).call(server.address(), "hold", ""));
    assert!(call.as_mut().poll(&mut Context::from_waker(&waker)).is_pending());
    let mut responder = responders.recv().unwrap();
    assert!(responder.poll_cancelled(&mut Context::from_waker(&waker)).is_pending());
    (0..2).for_each(|_| was_woken.recv_timeout(Duration::from_secs(20)).unwrap());
    still_work(&client, &server);
}

#[test]
fn a_hook_that_panics_leaves_its_worker_working() {
    let echo = Handler::blocking(|request| Ok(request.into_body()));
    let hook = |role| {
        if role == lanebreak::Role::Worker {
            fail()
        }
    };
    let server = bind(builder().handle("echo", echo).on_thread_start(hook));
    still_work(&bind(builder()), &server);
}

#[test]
fn scattered_buffers_that_all_panic_when_they_are_dropped_do_not_abort_the_process() {
    struct Page(Lease);
    impl AsMut<[u8]> for Page {
        fn as_mut(&mut self) -> &mut [u8] {
            &mut self.0.0
        }
    }
    in_own_process(|| {
        let (client, (_socket, dead), (dropped, was_dropped)) =
            (bind(builder()), silent_peer(), mpsc::channel());
        let page = |dropped: mpsc::Sender<()>| Page(Lease::new(5, move || (_ = dropped.send(()), fail()).1));
        let pages = lanebreak::Scatter::from_iter(std::iter::repeat_n(dropped, 3).map(page));
        drop(client.call_into(dead, "echo", "", pages));
        assert_eq!(was_dropped.iter().count(), 3);
    });
}
