//! A tower service that is not ready has not been called, and its caller is told so.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::task::{Context, Poll};

use atomic_waker::AtomicWaker;
use lanebreak::{Call, HandlerError, Outcome, Request};
use tokio::runtime::Runtime;
use tower::Service;

use crate::*;

/// A service that is not ready until it is opened.
#[derive(Clone, Default)]
struct Gate(Arc<Inside>);

#[derive(Default)]
struct Inside {
    readiness: std::sync::OnceLock<Result<(), &'static str>>,
    waker: AtomicWaker,
    asked: AtomicUsize,
    called: AtomicUsize,
}

impl Service<Request> for Gate {
    type Response = Bytes;
    type Error = HandlerError;
    type Future = std::future::Ready<Result<Bytes, HandlerError>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), HandlerError>> {
        self.0.waker.register(context.waker());
        self.0.asked.fetch_add(1, SeqCst);
        self.0.readiness.get().map_or(Poll::Pending, |readiness| Poll::Ready(readiness.map_err(Into::into)))
    }

    fn call(&mut self, request: Request) -> Self::Future {
        self.0.called.fetch_add(1, SeqCst);
        std::future::ready(Ok(request.into_body()))
    }
}

/// A server whose runtime runs only when the test lets it, and a call that waits there for the service.
struct Scene {
    runtime: Runtime,
    gate: Gate,
    server: Endpoint,
    _client: Endpoint,
}

impl Scene {
    fn new(timeout: Duration) -> (Self, Call) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (gate, client) = (Gate::default(), bind(builder()));
        let server = runtime.block_on(async { bind(builder().handle("work", Handler::tower(gate.clone()))) });
        let call = client.with_timeout(timeout).call(server.address(), "work", "hello");
        let scene = Self { runtime, gate, server, _client: client };
        eventually("the service is asked", || (scene.run(), scene.gate.0.asked.load(SeqCst) > 0).1);
        (scene, call)
    }

    fn run(&self) {
        self.runtime.block_on(async { tokio::time::sleep(Duration::from_millis(5)).await });
    }

    /// Returns how often the service has been called, once the runtime has seen that it is ready.
    fn open(&self, readiness: Result<(), &'static str>) -> usize {
        self.gate.0.readiness.set(readiness).unwrap();
        self.gate.0.waker.wake();
        self.run();
        self.gate.0.called.load(SeqCst)
    }
}

#[test]
fn a_service_that_becomes_ready_in_time_is_called() {
    let (scene, call) = Scene::new(Duration::MAX);
    assert_eq!(scene.open(Ok(())), 1);
    assert_eq!(call.wait().unwrap(), "hello");
}

#[test]
fn a_service_that_becomes_ready_after_the_deadline_is_not_called() {
    let (scene, call) = Scene::new(Duration::from_millis(500));
    call.wait().unwrap_err();
    eventually("the server's time is up", || scene.server.stats().unfinished_calls == 0);
    assert_eq!(scene.open(Ok(())), 0);
}

#[test]
fn a_service_that_becomes_ready_after_a_close_is_not_called() {
    let (scene, _call) = Scene::new(Duration::MAX);
    scene.server.close();
    assert_eq!(scene.open(Ok(())), 0);
}

#[test]
fn a_call_that_is_cancelled_before_its_service_is_ready_is_not_executed() {
    let (scene, call) = Scene::new(Duration::MAX);
    call.cancel();
    assert_eq!(scene.runtime.block_on(call).unwrap_err().outcome(), Outcome::NotExecuted);
}

#[test]
fn a_call_whose_service_fails_to_become_ready_is_not_executed() {
    let (scene, call) = Scene::new(Duration::MAX);
    assert_eq!(scene.open(Err("its worker has gone")), 0);
    assert_eq!(call.wait().unwrap_err().outcome(), Outcome::NotExecuted);
}
