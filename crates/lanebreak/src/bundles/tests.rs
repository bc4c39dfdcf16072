use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use lanebreak_proto::{Fault, Key};
use tokio::sync::mpsc;

use super::*;

const ECHO: Method = Method::named("echo");
const LATER: Method = Method::named("later");
const FAIL: Method = Method::named("fail");
const PANIC: Method = Method::named("panic");
const TIMEOUT: Duration = Duration::from_secs(2);

fn start(keys: &Keys, shards: usize, handler: &Handler) -> (SocketAddr, Vec<Shard>) {
    let bound = bind(([127, 0, 0, 1], 0).into(), keys, shards).unwrap();
    (bound[0].address(), bound.into_iter().map(|shard| shard.start(handler.clone()).unwrap()).collect())
}

fn call(peer: SocketAddr, method: Method, body: Vec<u8>) -> Call {
    Call { peer, method, body: body.into() }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_call_of_every_shard_runs_once_and_gets_its_own_result() {
    static RUNS: AtomicUsize = AtomicUsize::new(0);
    let handler: Handler = Arc::new(|Request { method, body, .. }| {
        RUNS.fetch_add(1, Relaxed);
        Box::pin(async move {
            match method {
                LATER => tokio::task::yield_now().await,
                FAIL => return Err(Status::new(7, "no")),
                PANIC => std::panic::resume_unwind(Box::new(())),
                _ => {}
            }
            Ok(body)
        })
    });
    let keys = Keys::from(Key::generate());
    let ((server, _serving), (_, callers)) = (start(&keys, 4, &handler), start(&keys, 8, &handler));
    for (shard, bytes) in callers.iter().zip([0, 1, 100, 1_400, 1_500, 3_000, 8_000, 8_192]) {
        let body = Vec::from_iter((0..bytes).map(|place| place as u8));
        let calls = [LATER, FAIL, ECHO, PANIC].map(|method| call(server, method, body.clone()));
        let expected = [
            Ok(body.clone().into()),
            Err(Failure::Executed(Fault::Handler(Status::new(7, "no")))),
            Ok(body.into()),
            Err(Failure::of_verdict(lanebreak_proto::Verdict::Panicked, server)),
        ];
        assert_eq!(shard.step(calls, TIMEOUT).await, expected);
    }
    assert_eq!(RUNS.load(Relaxed), 32);
}

#[tokio::test]
async fn dropping_a_step_drops_its_handlers() {
    let (events, mut seen) = mpsc::unbounded_channel();
    let handler: Handler = Arc::new(move |_| {
        let (alive, dropped) = tokio::sync::oneshot::channel::<()>();
        events.send(dropped).unwrap();
        Box::pin(async move {
            let _alive = alive;
            std::future::pending().await
        })
    });
    let (address, shards) = start(&Keys::from(Key::generate()), 1, &handler);
    let step = shards[0].step([call(address, ECHO, Vec::new())], TIMEOUT);
    let dropped = seen.recv().await.unwrap();
    drop(step);
    assert!(dropped.await.is_err());
    while shards[0].counters()[0].calls_executed + shards[0].counters()[0].calls_unknown == 0 {
        tokio::task::yield_now().await;
    }
    assert_eq!(shards[0].counters()[0].calls_executed, 1, "its deadline ended it, and not the cancellation");
}
