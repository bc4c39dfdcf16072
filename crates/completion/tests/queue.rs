//! The completion queue, over real endpoints.

#![allow(unsafe_code, reason = "memory is lent as raw pointers")]

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use lanebreak::{Endpoint, Handler, Reader, Responder};
use lanebreak_completion::{Loans, Operation, Queue, Room};
use rustix::event::Timespec;
use rustix::event::epoll::{self, EventData, EventFlags};

const LONG: Duration = Duration::from_secs(30);

/// An endpoint that echoes, and hands over the responders of the method `hold`.
fn endpoint() -> (Endpoint, mpsc::Receiver<Responder>) {
    let (held, responders) = mpsc::channel();
    let builder = Endpoint::builder().without_keys();
    let builder = builder.handle("echo", Handler::inline(|request| Ok(request.into_body())));
    let builder =
        builder.handle("hold", Handler::deferred(move |_, responder| held.send(responder).unwrap()));
    (builder.bind("127.0.0.1:0").unwrap(), responders)
}

#[test]
fn a_loop_that_watches_for_edges_gets_each_completion_once_however_few_it_takes() {
    let ((endpoint, _), queue) = (endpoint(), Queue::new().unwrap());
    queue.read_with(Reader::of_replies(&endpoint).unwrap()).unwrap();
    let edges = epoll::create(epoll::CreateFlags::CLOEXEC).unwrap();
    epoll::add(&edges, &queue, EventData::new_u64(0), EventFlags::IN | EventFlags::ET).unwrap();
    for token in 0..500_u64 {
        let call = endpoint.call(endpoint.address(), "echo", token.to_string());
        queue.submit(token, Operation::new(Loans::default(), call));
    }
    let mut completions = Vec::new();
    while completions.len() < 500 {
        let (mut events, timeout) = ([std::mem::MaybeUninit::uninit()], Timespec::try_from(LONG).unwrap());
        assert_eq!(epoll::wait(&edges, &mut events, Some(&timeout)).unwrap().0.len(), 1);
        completions.extend(queue.drain(3, Duration::ZERO));
    }
    completions.sort_by_key(|&(token, _)| token);
    assert_eq!(
        completions,
        Vec::from_iter((0..500_u64).map(|token| (token, Some(Ok(token.to_string().into())))))
    );
}

#[test]
fn an_operation_completes_only_once_its_memory_is_back() {
    for cancels in [false, true] {
        let (queue, mut loans, mut memory) = (Queue::new().unwrap(), Loans::default(), vec![7; 100_000]);
        // SAFETY: the memory outlives the payload.
        let payload = unsafe { loans.payload(&[&raw mut memory[..]]) };
        let work = async move { if cancels { std::future::pending().await } else { "done" } };
        assert!(!queue.submit(1, Operation::new(loans, work)));
        queue.cancel(1);
        assert_eq!(queue.drain(9, Duration::from_millis(20)), []);
        drop(payload);
        assert_eq!(queue.drain(9, LONG), [(1, (!cancels).then_some("done"))]);
    }
}

#[test]
fn a_cancelled_call_returns_its_buffer_without_its_peer_and_spares_other_tokens() {
    let ((endpoint, responders), queue) = (endpoint(), Queue::new().unwrap());
    let mut buffers = [vec![0; 100_000], vec![0; 100_000]];
    let held = [0, 1].map(|index| {
        let mut loans = Loans::default();
        // SAFETY: the buffer is left alone until its completion.
        let room = Room::from_iter(unsafe { loans.writable(&[&raw mut buffers[index][..]]) }.unwrap());
        let call = endpoint.call_into(endpoint.address(), "hold", "", room);
        queue.submit(index as u64, Operation::new(loans, async { call.await.unwrap().1 }));
        responders.recv().unwrap()
    });
    queue.cancel(0);
    assert_eq!(queue.drain(9, LONG), [(0, None)]);
    held.into_iter().for_each(|responder| responder.respond(Ok(vec![1; 100_000].into())));
    assert_eq!(queue.drain(9, LONG), [(1, Some(100_000))]);
    assert_eq!(buffers, [vec![0; 100_000], vec![1; 100_000]]);
}

#[test]
fn neither_operations_nor_requests_wait_behind_a_backlog_of_the_other() {
    let queue = Queue::new().unwrap();
    let post: &dyn Fn(u64) = &|token| queue.post(token, ());
    let submit: &dyn Fn(u64) = &|token| _ = queue.submit(token, Operation::new(Loans::default(), async {}));
    for (many, one) in [(post, submit), (submit, post)] {
        (1..1_000).for_each(many);
        one(0);
        assert!([(); 2].map(|()| queue.drain(1, LONG)[0].0).contains(&0));
        assert_eq!(queue.drain(usize::MAX, LONG).len(), 998);
    }
}

#[test]
fn a_pool_shares_the_completions_and_leaves_after_the_last_once_the_queue_is_closed() {
    let ((endpoint, _responders), queue) = (endpoint(), Queue::new().unwrap());
    queue.read_with(Reader::of_replies(&endpoint).unwrap()).unwrap();
    let pool = [(); 4].map(|()| Arc::clone(&queue)).map(|queue| {
        thread::spawn(move || {
            Vec::from_iter(std::iter::from_fn(|| Some(queue.drain(1, Duration::MAX).pop()?.0)))
        })
    });
    for token in 0..2_000 {
        let call = endpoint.call(endpoint.address(), if token % 100 == 0 { "hold" } else { "echo" }, "");
        queue.submit(token, Operation::new(Loans::default(), call));
    }
    queue.close();
    queue.post(9_999, Ok("too late".into()));
    endpoint.close();
    let mut tokens = pool.map(|thread| thread.join().unwrap()).concat();
    tokens.sort_unstable();
    assert_eq!(tokens, Vec::from_iter(0..2_000));
}

#[test]
fn calls_that_are_made_together_leave_at_the_end_even_after_a_panic() {
    let (endpoint, responders) = endpoint();
    endpoint.ping(endpoint.address(), "").wait().unwrap();
    let mut calls = Vec::new();
    let call_and_panic = || {
        calls.extend((0..9).map(|_| endpoint.call(endpoint.address(), "hold", "")));
        panic!("on purpose")
    };
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| lanebreak::together(call_and_panic)))
        .unwrap_err();
    let held = [(); 9].map(|()| responders.recv_timeout(LONG).unwrap());
    lanebreak::together(|| held.map(|responder| responder.respond(Ok("done".into()))));
    assert!(calls.into_iter().all(|call| call.wait().unwrap() == "done"));
}
