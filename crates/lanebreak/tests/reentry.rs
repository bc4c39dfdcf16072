//! Waiting and closing from places where the endpoint is at work already.

use std::pin::{Pin, pin};
use std::sync::{Arc, mpsc};
use std::task::{Context, Poll, Wake, Waker};
use std::thread;
use std::time::Duration;

use lanebreak::{Endpoint, Handler, Key};

fn pair() -> (Endpoint, Endpoint) {
    let key = Key::generate();
    let bind = |builder: lanebreak::Builder| builder.keys(key.clone()).bind("127.0.0.1:0").unwrap();
    let nap = |request: lanebreak::Request| {
        thread::sleep(Duration::from_millis(request.body()[0].into()));
        Ok(request.into_body())
    };
    (bind(Endpoint::builder().handle("nap", Handler::blocking(nap))), bind(Endpoint::builder()))
}

fn ends_in_time(work: impl FnOnce() + Send + 'static) -> bool {
    let (done, is_done) = mpsc::channel();
    thread::spawn(move || (work(), done.send(())));
    is_done.recv_timeout(Duration::from_secs(3)).is_ok()
}

/// What `futures::executor::block_on` and `pollster` do.
fn park_on<F: Future>(future: F) -> F::Output {
    struct Unpark(thread::Thread);
    impl Wake for Unpark {
        fn wake(self: Arc<Self>) {
            self.0.unpark();
        }
    }
    let (waker, mut future) = (Waker::from(Arc::new(Unpark(thread::current()))), pin!(future));
    loop {
        match future.as_mut().poll(&mut Context::from_waker(&waker)) {
            Poll::Ready(output) => return output,
            Poll::Pending => thread::park(),
        }
    }
}

#[test]
fn a_call_ends_on_another_executor_inside_a_tokio_task() {
    let (server, client) = pair();
    assert!(ends_in_time(move || {
        let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build().unwrap();
        let task = runtime.spawn(async move { park_on(client.call(server.address(), "nap", vec![10])) });
        runtime.block_on(task).unwrap().unwrap();
    }));
}

#[test]
fn a_wait_inside_a_wait_does_not_swallow_its_waking() {
    let (server, client) = pair();
    assert!(ends_in_time(move || {
        let mut first = client.call(server.address(), "nap", vec![10]);
        let mut second = Some(client.call(server.address(), "nap", vec![50]));
        let both = std::future::poll_fn(|context| {
            let polled = Pin::new(&mut first).poll(context);
            let _response = second.take().map(|call| call.wait().unwrap());
            polled
        });
        lanebreak::block_for(pin!(both), Duration::MAX).unwrap().unwrap();
    }));
}

#[test]
fn an_answer_that_was_given_before_a_close_is_sent() {
    let key = Key::generate();
    let (answered, was_answered) = mpsc::channel();
    let last = move |_, responder: lanebreak::Responder| {
        responder.respond(Ok("bye".into()));
        answered.send(()).unwrap();
        thread::sleep(Duration::from_millis(1));
    };
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build().unwrap();
    let echo = runtime
        .block_on(async { Handler::tokio(|request: lanebreak::Request| async { Ok(request.into_body()) }) });
    let client = Endpoint::builder().keys(key.clone()).bind("127.0.0.1:0").unwrap();
    let mut lost = 0;
    for _ in 0..20 {
        let builder = Endpoint::builder().keys(key.clone()).handle("echo", echo.clone());
        let server = builder.handle("last", Handler::deferred(last.clone())).bind("127.0.0.1:0").unwrap();
        (0..20).for_each(|_| _ = client.call(server.address(), "echo", "").wait().unwrap());
        let call = client.call(server.address(), "last", "");
        was_answered.recv().unwrap();
        server.close();
        lost += usize::from(call.wait().is_err());
    }
    assert_eq!(lost, 0);
}
