//! A runtime on a thread of the library's own, for work that cannot wait for the application's.
//!
//! Its first use starts the thread, which ends when the helper is dropped.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;
use std::{io, thread};

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// How long its first user waits for the thread.
const STARTS_WITHIN: Duration = Duration::from_millis(500);

/// The thread lasts as long as the sender.
type Running = (Handle, oneshot::Sender<()>);

#[derive(Default)]
pub struct Helper(Mutex<State>);

#[derive(Default)]
enum State {
    #[default]
    Absent,
    Starting(mpsc::Receiver<Running>),
    Running(Running),
}

impl Helper {
    /// `None` while there is no thread. `parent` runs what starts it, on the thread whose priority and cores it is to have.
    pub fn runtime(&self, parent: impl FnOnce(Box<dyn FnOnce() + Send>)) -> Option<Handle> {
        let mut state = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        *state = match std::mem::take(&mut *state) {
            State::Absent => {
                let (tell, told) = mpsc::channel();
                parent(Box::new(|| _ = thread::Builder::new().name("lb-helper".into()).spawn(|| run(tell))));
                wait_for(told, STARTS_WITHIN)
            }
            State::Starting(told) => wait_for(told, Duration::ZERO),
            running => running,
        };
        if let State::Running((runtime, _)) = &*state { Some(runtime.clone()) } else { None }
    }
}

fn wait_for(told: mpsc::Receiver<Running>, limit: Duration) -> State {
    match told.recv_timeout(limit) {
        Ok(running) => State::Running(running),
        Err(RecvTimeoutError::Timeout) => State::Starting(told),
        Err(RecvTimeoutError::Disconnected) => State::Absent,
    }
}

fn run(tell: mpsc::Sender<Running>) -> io::Result<()> {
    lanebreak::layers::this_thread_has_no_io_driver();
    let (runtime, (life, death)) = (Builder::new_current_thread().enable_time().build()?, oneshot::channel());
    _ = tell.send((runtime.handle().clone(), life));
    _ = runtime.block_on(death);
    Ok(())
}
