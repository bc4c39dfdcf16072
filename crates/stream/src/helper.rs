//! The one thread that an endpoint's streams need. It makes the calls of its trunks, and keeps their timers at both ends.
//!
//! So no stream depends on the application's runtime, or on its being polled. The first stream starts the thread. It ends when the
//! endpoint closes, and drops its tasks then.

use std::sync::{Arc, Mutex, OnceLock};
use std::thread;

use lanebreak::layers::Host;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use crate::lock;

#[derive(Default)]
struct Helper(OnceLock<Handle>);

pub fn runtime_of(host: &Host) -> Handle {
    host.extension::<Helper>().0.get_or_init(|| start(host)).clone()
}

fn start(host: &Host) -> Handle {
    let runtime = Builder::new_current_thread().enable_time().build().expect("timers need no descriptor");
    let (handle, (life, death)) = (runtime.handle().clone(), oneshot::channel::<()>());
    let work = Arc::new(Mutex::new(Some((runtime, death))));
    let run = move || {
        let Some((runtime, death)) = lock(&work).take() else { return };
        lanebreak::layers::this_thread_has_no_io_driver();
        _ = runtime.block_on(death);
    };
    host.on_close(|| drop(life));
    // A worker starts it, so that it has a worker's priority and cores. If the system has no thread to give, the worker stands in.
    host.run_on_worker(move || {
        if thread::Builder::new().name("lb-streams".into()).spawn(run.clone()).is_err() {
            run();
        }
    });
    handle
}
