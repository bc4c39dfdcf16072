//! A call that waits for its service does not start once its key has been removed.

use std::future::{Ready, ready};
use std::sync::Arc;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll};

use http::{Request, Response};
use lanebreak::{Endpoint, Key};
use lanebreak_grpc::Server;
use tokio::sync::mpsc;
use tonic::Status;
use tonic::body::Body;
use tower::ServiceExt;

use crate::support::{channel_to, get, h2_server, plain, serve, soon};

/// The endpoint that serves it loses its key just as it becomes ready.
#[derive(Clone, Default)]
struct Late {
    endpoint: Arc<OnceLock<Endpoint>>,
    has_run: Arc<AtomicBool>,
}

impl tower::Service<Request<Body>> for Late {
    type Response = Response<Body>;
    type Error = Status;
    type Future = Ready<Result<Response<Body>, Status>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<Result<(), Status>> {
        self.endpoint.get().unwrap().set_keys(Key::generate());
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, _: Request<Body>) -> Self::Future {
        self.has_run.store(true, SeqCst);
        ready(Ok(Response::default()))
    }
}

#[tokio::test]
async fn a_service_that_is_ready_only_after_the_keys_removal_is_not_called() {
    let late = Late::default();
    let endpoint = late.endpoint.get_or_init(|| serve(Server::new(late.clone())));
    assert!(soon(get(&channel_to(endpoint), "/m")).await.is_err());
    assert!(!late.has_run.load(SeqCst));
    endpoint.close();
}

#[tokio::test]
async fn proxy_out_passes_on_no_call_whose_key_was_removed_while_it_connected() {
    let (endpoint, (ended, mut ends)) = (Arc::<OnceLock<Endpoint>>::default(), mpsc::unbounded_channel());
    let upstream = plain(h2_server(async |_, mut reply| reply.send_response(Response::new(()), true)).await);
    let serving = endpoint.clone();
    let proxy = tower::service_fn(move |request| {
        serving.get().unwrap().set_keys(Key::generate());
        let (forwarding, ended) = (upstream.clone().oneshot(request), ended.clone());
        // On a task of its own, so that the end of its stream does not stop it.
        tokio::spawn(async move { ended.send(forwarding.await.map(drop)) });
        std::future::pending::<Result<Response<Body>, Status>>()
    });
    let endpoint = endpoint.get_or_init(|| serve(Server::new(proxy)));
    assert!(soon(get(&channel_to(endpoint), "/m")).await.is_err());
    let refusal = soon(ends.recv()).await.unwrap().expect_err("the server answered it");
    assert!(refusal.message().contains("lost its key"), "{refusal}");
    endpoint.close();
}
