//! The few threads that change the store.
//!
//! They copy values, and `malloc` keeps freed memory for each thread that has used it. With a thread for each
//! request, that could be many times the cache's capacity.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, LazyLock, Mutex, mpsc};

use lanebreak::fork::Process;
use lanebreak::{Handler, Job, Request};

use super::{Reply, lock};

/// Makes handlers that share `threads`. Those end when all is dropped. If none can be started, every request is refused.
pub(super) fn pool<W: Fn(Request) -> Reply + Send + Sync + 'static>(
    threads: usize,
    write: W,
) -> impl Fn() -> Handler {
    let (write, process) = (Arc::new(write), Process::current());
    let sender = start(threads, write.clone());
    // The endpoint may be bound in a child of `fork`, which has none of its parent's threads.
    let sender = Arc::new(LazyLock::new(move || {
        if process == Process::current() {
            return sender;
        }
        // One of those may have held the channel's lock.
        std::mem::forget(sender);
        start(threads, write)
    }));
    move || {
        let sender = sender.clone();
        Handler::queued(move |job| drop(sender.send(job)))
    }
}

fn start(threads: usize, write: Arc<impl Fn(Request) -> Reply + Send + Sync + 'static>) -> mpsc::Sender<Job> {
    let (sender, jobs) = mpsc::channel::<Job>();
    let shared = Arc::new((Mutex::new(jobs), write));
    for shared in std::iter::repeat_n(shared, threads) {
        let _ = std::thread::Builder::new().name("lb-cache".into()).spawn(move || {
            let (jobs, write) = &*shared;
            let next = || lock(jobs).recv().ok();
            for (request, responder) in std::iter::from_fn(next).filter_map(Job::start) {
                let _ = catch_unwind(AssertUnwindSafe(|| responder.respond(write(request))));
            }
        });
    }
    sender
}
